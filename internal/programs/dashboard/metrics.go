package dashboard

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"layermesh/internal/core/mesh"
)

func (d *Dashboard) metrics() http.Handler {
	registry := processMetrics()
	registry.MustRegister(prometheus.CollectorFunc(d.collect))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

func processMetrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// collect reports the latest snapshot, so a scrape never waits for the mesh.
func (d *Dashboard) collect(out chan<- prometheus.Metric) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.history) == 0 {
		return
	}
	s, verdict := d.current()
	f, c, p := d.facts, s.Census, d.history[len(d.history)-1]
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	give := giver(s, out)
	one := func(kind prometheus.ValueType, name, help string, v float64) {
		give(kind, name, help, v)
	}
	by := func(label, value, name, help string, v int) {
		give(gauge, name, help, float64(v), label, value)
	}
	d.collectAsIs(s, out)

	for _, level := range levels {
		by("level", string(level), "verdict", "1 for how the broadcast is going, as the dashboard shows it.", oneIf(level == verdict.Level))
	}
	for _, cause := range Causes {
		found := slices.ContainsFunc(verdict.Findings, func(f Finding) bool { return f.Cause == cause })
		by("cause", string(cause), "problem", "1 for each reason that the dashboard is not green.", oneIf(found))
	}
	for _, status := range []Status{OnAir, NoFeed, OffAir, Recovering, Failing} {
		by("status", string(status), "status", "1 for the broadcast's present status.", oneIf(status == s.Status))
	}

	for state, n := range c.States {
		by("state", mesh.State(state).String(), "viewers", "Viewers in each state, estimated from a sample.", n)
	}
	for layers, n := range c.Layers[:len(s.Format.Ladder)+1] {
		by("layers", strconv.Itoa(layers), "viewers_by_layers", "The same viewers, by how many layers they play.", n)
	}
	one(gauge, "audience", "Viewers in the mesh and at relays, each counted once.", float64(p.Total))
	one(gauge, "viewers_unreached", "Viewers who have no picture because they cannot connect to anyone who has the stream.", float64(p.Unreached))
	one(gauge, "viewers_margin", "The margin of error of the sum of viewers, at 95%.", float64(p.Margin))
	one(gauge, "census_reports", "Fresh reports behind the two ratios. With none they are unknown, and absent.", float64(p.Reports))
	if p.OnTime != nil {
		one(gauge, "base_on_time_ratio", "The share of viewers, but for those joining, who played the last base segment.", *p.OnTime)
	}
	if p.Spare != nil {
		one(gauge, "spare_capacity_ratio", "The share of viewers' upload that the base leaves free.", *p.Spare)
	}
	one(gauge, "played_bytes_per_second", "What viewers in the mesh are playing, by the segments' sizes.", p.played(d.layout(s)))
	one(gauge, "mean_carried_bytes_per_second", "The same, for the mean viewer who has a picture.", p.Carried)
	one(gauge, "mean_shown_bytes_per_second", "The part of that which is its picture.", p.Shown)
	for j, kbps := range d.nominal(s).Renditions() {
		by("rendition", strconv.Itoa(j+1), "rendition_bytes_per_second", "The rate that each rendition may have, from the base up.", int(float64(kbps)*mesh.Kbps))
	}
	for bound := range bounds {
		by("by", bound, "ladder_bound", "1 for what keeps the ladder where it is.", oneIf(bound == s.bound()))
	}
	one(gauge, "watched_bytes_per_second", "What servers would send to give every viewer the one rendition that it shows.", p.Watched)
	one(counter, "saved_bytes_total", "Bytes watched that no origin, relay or CDN had to send.", d.savedTotal())
	if p.InSite != nil {
		one(gauge, "kept_in_site_ratio", "The share of the video that viewers receive which comes from their own sites.", *p.InSite)
		one(gauge, "kept_in_provider_ratio", "The same, from their own sites or providers.", *p.InProvider)
	}
	one(counter, "cdn_base_bytes_total", "Bytes of the base and of manifests that viewers say they have taken from the CDN.", c.Drawn.Base)
	one(counter, "cdn_upper_bytes_total", "The same, of the other layers.", c.Drawn.Upper)
	one(counter, "joins_total", "Viewers that have joined through this tracker.", float64(c.Joins))

	var relays, queued, sending int
	for _, r := range f.Relays {
		relays, queued = relays+oneIf(!r.Silent), queued+r.Queued
	}
	one(gauge, "relays", "Relays that are reporting.", float64(relays))
	one(gauge, "relay_children", "Viewers that those relays serve over HTTPS.", float64(p.AtRelays))
	one(gauge, "relay_queued", "Viewers waiting for a place at those relays.", float64(queued))
	one(gauge, "relay_upload_bytes_per_second", "What those relays are sending, in every way.", p.RelayUpload)

	for _, e := range f.Encoders {
		sending += oneIf(!e.Lost)
	}
	one(gauge, "encoders", "Encoders that are sending, a standby included.", float64(sending))
	one(counter, "feed_dropped_seconds_total", "Video that the main encoder threw away because it could not keep up.", d.encoders.aired.Dropped.Seconds())
	one(counter, "feed_frozen_seconds_total", "Time for which the main encoder's input had no new picture.", d.encoders.aired.Frozen.Seconds())
	one(counter, "feed_silent_seconds_total", "Time for which it had no sound.", d.encoders.aired.Silent.Seconds())

	for _, m := range f.Members {
		by("member", m.Address, "member_up", "1 for each member of the group that answers this one.", oneIf(m.Status != ""))
		by("member", m.Address, "member_leader", "1 for the member that leads the group.", oneIf(m.Leader))
	}
	one(gauge, "archive_bytes", "The disk that this origin's archive takes.", float64(s.Archive.Bytes))
	one(gauge, "archive_seconds", "How much of this broadcast it holds.", float64(s.Archive.Segments)*s.Format.Segment.Seconds())
	one(gauge, "segment_number", "The newest segment announced.", float64(s.Seq))
	one(gauge, "origin_children", "Viewers that this origin feeds itself.", float64(s.Children))
	one(gauge, "origin_upload_limit_bytes_per_second", "The most that this origin may send.", s.UploadLimit)
	one(counter, "origin_sent_bytes_total", "All that this origin has sent.", float64(s.SentBytes))
}

// giver returns what gives a metric, unless that says nothing of a snapshot's stream.
func giver(s Snapshot, out chan<- prometheus.Metric) func(kind prometheus.ValueType, name, help string, v float64, label ...string) {
	return func(kind prometheus.ValueType, name, help string, v float64, label ...string) {
		if s.AsIs == nil || !slices.Contains(ofLayers, name) {
			emit(out, kind, name, help, v, label...)
		}
	}
}

func oneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}
