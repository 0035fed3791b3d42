package dashboard

import (
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"layermesh/internal/core/mesh"
)

func (d *Dashboard) metrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		prometheus.CollectorFunc(d.collect),
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
}

// collect reports the latest snapshot, so a scrape never waits for the mesh.
func (d *Dashboard) collect(out chan<- prometheus.Metric) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.history) == 0 {
		return
	}
	s, p := d.latest, d.history[len(d.history)-1]
	d.refresh(&s)
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	one := func(kind prometheus.ValueType, name, help string, v float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("layermesh_"+name, help, nil, nil), kind, v)
	}
	by := func(label, value, name, help string, v int) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("layermesh_"+name, help, []string{label}, nil), gauge, float64(v), value)
	}

	for _, status := range []Status{OnAir, NoFeed, Recovering, Failing} {
		is := 0
		if status == s.Status {
			is = 1
		}
		by("status", string(status), "status", "1 for the broadcast's present status.", is)
	}
	for state, n := range p.States {
		by("state", mesh.State(state).String(), "viewers", "Viewers in each state, estimated from a sample.", n)
	}
	for layers, n := range p.Layers {
		by("layers", strconv.Itoa(layers), "viewers_by_layers", "Viewers playing each number of layers.", n)
	}
	one(gauge, "relay_children", "Viewers that the listed relays serve over WebSockets.", float64(p.AtRelays))
	one(gauge, "relay_queued", "Viewers waiting for a place at those relays.", float64(p.QueuedAtRelays))
	one(gauge, "viewers_margin", "The margin of error of the sum of viewers, at 95%.", float64(p.Margin))
	one(gauge, "census_reports", "Fresh reports behind the two ratios. With none they are unknown, and absent.", float64(p.Reports))
	if p.Reports > 0 {
		one(gauge, "base_on_time_ratio", "The share of viewers, but for those joining, who played the last base segment.", p.BaseOnTime)
		one(gauge, "spare_capacity_ratio", "The share of viewers' upload that the base leaves free.", p.Spare)
	}
	one(gauge, "played_bytes_per_second", "What the audience is playing, at the ladder's nominal rates.", p.Played)
	one(gauge, "segment_number", "The newest segment announced.", float64(s.Seq))
	one(gauge, "origin_children", "Viewers that the origin feeds itself.", float64(s.Children))
	one(gauge, "origin_upload_limit_bytes_per_second", "The most that the origin may send.", s.UploadLimit)
	one(counter, "origin_sent_bytes_total", "All that the origin has sent.", float64(s.SentBytes))
	one(counter, "saved_bytes_total", "Bytes played that the origin did not have to send.", d.saved)
	one(counter, "joins_total", "Viewers that have joined through this tracker.", float64(s.Census.Joins))
}
