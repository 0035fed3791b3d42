package dashboard

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"layermesh/internal/core/mesh"
)

// The causes that only a stream which is carried as it is can have.
const (
	StreamDiffers  Cause = "stream_differs"
	RenditionIdle  Cause = "rendition_idle"
	UploadShort    Cause = "upload_short"
	PartlyUnshared Cause = "partly_unshared"
	RolloutOff     Cause = "rollout_off"
)

// judgeAsIs takes the place of all that is about pictures. Whatever is wrong with the mesh, viewers still have the CDN, so nothing here is bad.
func judgeAsIs(f facts) (found []Finding) {
	a := f.AsIs
	if f.Status.IsUnwell() || f.Refusal != nil && !f.onAir() {
		return judgeOrigin(f)
	} else if a.Withheld != "" {
		return []Finding{finding(StreamDiffers, Warn, "Not shared", "Nothing is shared, since the stream differs between viewers: %s.", a.Withheld).
			so("Mark the advert breaks, or give the encoder a stream with no watermark. Sharing begins again once it has been the same for ten minutes.")}
	} else if len(a.Tracks) == 0 {
		return []Finding{unshared("Not shared", a.Note)}
	} else if !f.onAir() {
		level := Idle
		if slices.ContainsFunc(a.Tracks, func(t Track) bool { return t.signed > 0 }) {
			level = Warn
		}
		return append([]Finding{finding(FeedMissing, level, "No feed", "No files are arriving, so viewers have everything from the CDN.").
			so("Start `layermesh encode URL --as-is`, or see its log.")}, partly(a.Note)...)
	}
	var need float64
	for _, t := range a.Tracks {
		need += float64(t.Kbps) * mesh.Kbps
		found = append(found, judgeTrack(t, a.InBreak, found)...)
	}
	if need > f.UploadPart {
		found = append(found, finding(UploadShort, Warn, "Upload short", "This channel is sure of %.3g Mbps, and one copy of each rendition takes %.3g.", f.UploadPart/mesh.Mbps, need/mesh.Mbps).
			so("Raise upload_mbps, or the channel's upload_share. Until then, less may be saved."))
	}
	found = append(found, partly(a.Note)...)
	if a.Forgotten {
		found = append(found, finding(RolloutOff, Warn, "Turned off", "The disk was lost or restored, so the rollout is not known, and viewers have everything from the CDN.").
			so("Set it again, here or with `layermesh rollout`."))
	} else if a.Rollout == 0 {
		found = append(found, finding(RolloutOff, Idle, "Turned off", "The rollout is 0%%, so viewers have everything from the CDN.").so("Raise it here, or with `layermesh rollout`."))
	} else if f.Audience.Total == 0 {
		found = append(found, finding(NoAudience, Idle, "On air, no viewers", "No viewer has joined.").so("Attach the loader to your player, with this link."))
	}
	return found
}

func partly(note string) []Finding {
	if note == "" {
		return nil
	}
	return []Finding{unshared("Partly shared", note)}
}

func unshared(title, note string) Finding {
	return finding(PartlyUnshared, Warn, title, "%s", sentence(note)).so(`See "What is not shared" in docs/operators/as-is.md.`)
}

// judgeTrack adds what is wrong with one swarm to what has been found in others.
func judgeTrack(t Track, inBreak bool, known []Finding) (found []Finding) {
	switch {
	case t.Status.IsUnwell():
		return []Finding{finding(RenditionIdle, Warn, "Rendition not shared", "The swarm of %s is %s: %s.", t.Name, t.Status, t.Problem).about(t.Name).so("Wait a few seconds. If that lasts, it is replaced.")}
	case t.Status != OnAir && !inBreak && t.signed > 0:
		return []Finding{finding(RenditionIdle, Warn, "Rendition not shared", "No files of %s are being signed, so its viewers have them from the CDN.", t.Name).about(t.Name).so("See the encoder's log, and the origin's.")}
	}
	for _, f := range t.findings {
		isNew := !slices.ContainsFunc(known, func(other Finding) bool { return other.Cause == f.Cause })
		if isNew && slices.Contains([]Cause{MainEncoderLost, StandbyLost, TicketsLapsed, CannotConnect}, f.Cause) {
			f.Level = Warn
			found = append(found, f)
		}
	}
	return found
}

// ofLayers are the metrics that say nothing of a stream which is carried as it is.
var ofLayers = []string{
	"played_bytes_per_second", "mean_carried_bytes_per_second", "mean_shown_bytes_per_second", "watched_bytes_per_second", "saved_bytes_total", "cdn_base_bytes_total", "cdn_upper_bytes_total",
	"viewers", "viewers_by_layers", "viewers_unreached", "census_reports", "rendition_bytes_per_second", "ladder_bound", "segment_number",
}

// collectAsIs gives those that take their place.
func (d *Dashboard) collectAsIs(s Snapshot, out chan<- prometheus.Metric) {
	v, total := d.viewAsIs(s), d.asIs.total
	if v == nil {
		return
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	emit(out, gauge, "rollout_ratio", "The share of viewers who are to use the mesh.", float64(v.Rollout)/100)
	emit(out, counter, "file_bytes_total", "Bytes of the files that players had by way of the mesh, which the CDN would otherwise have sent.", total.Files)
	emit(out, counter, "cdn_range_bytes_total", "Bytes that the CDN did send viewers for those.", total.Ranges)
	emit(out, counter, "cdn_encoder_bytes_total", "Bytes that it sent the encoders.", total.Encoders)
	if v.Known && v.Showing.Number > 0 {
		emit(out, gauge, "cdn_saved_bytes", "What the CDN has been spared in the latest showing. It is negative for a loss, and absent while viewers cannot be counted.", v.Saved)
		emit(out, gauge, "cdn_saved_uncounted_seconds", "For how much of that showing the origin was away.", v.Showing.UncountedS)
	}
	for _, t := range v.Tracks {
		emit(out, gauge, "track_audience", "Viewers in each rendition's swarm.", float64(t.Audience), "track", t.Name)
		emit(out, gauge, "track_shared", "1 for each rendition whose files are being signed.", float64(oneIf(t.Status == OnAir)), "track", t.Name)
	}
}

// emit gives one metric, with the name and value of its label if it has one.
func emit(out chan<- prometheus.Metric, kind prometheus.ValueType, name, help string, v float64, label ...string) {
	half := len(label) / 2
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("layermesh_"+name, help, label[:half], nil), kind, v, label[half:]...)
}
