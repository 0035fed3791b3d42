package score

import (
	"math"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

const (
	// usable is the part of a link that layers may count on; the rest is overhead.
	usable = 0.9
	// offAirMs is the most of a segment's delay that the origin may spend down
	// and the mesh still be expected to deliver it.
	offAirMs = 3000
)

// Owes reports whether a viewer who is in touch is owed a segment's base, given its download and the origin's downtime during the delay.
func Owes(base, download float64, downtime time.Duration) bool {
	return base <= usable*download && record.Millis(downtime) <= offAirMs
}

// window is a stretch of the run.
type window struct{ from, to float64 }

func (w window) length() float64 { return w.to - w.from }

func (w window) overlap(o window) float64 { return max(0, min(w.to, o.to)-max(w.from, o.from)) }

// flight returns the time in which a segment has to cross the mesh.
func flight(s *record.Segment) window { return window{s.HandedMs, s.DueMs} }

// stay returns the time that a viewer spent in the run.
func stay(v *record.Viewer) window { return window{v.JoinedMs, v.LeftMs} }

// downtime returns how much of a window the origin was down for.
func (s *scorer) downtime(w window) (ms float64) {
	for _, outage := range s.outages {
		ms += outage.overlap(w)
	}
	return ms
}

// inTouch reports whether a viewer was there, and not cut off, throughout a window.
func inTouch(v *record.Viewer, w window) bool {
	if w.from < v.JoinedMs || w.to > v.LeftMs {
		return false
	}
	for _, cut := range v.CutOff {
		if cut[0] < w.to && w.from < cut[1] {
			return false
		}
	}
	return true
}

// link returns a viewer's mean upload and its lowest download over a window.
func link(v *record.Viewer, w window) (upload, download float64) {
	download = math.Inf(1)
	until := math.Inf(1)
	for i := len(v.Rates) - 1; i >= 0; i-- {
		rate := v.Rates[i]
		if ms := w.overlap(window{rate.FromMs(), until}); ms > 0 {
			upload += rate.UploadKbps() * ms / w.length()
			download = min(download, rate.DownloadKbps())
		}
		until = rate.FromMs()
	}
	return upload, download
}

// capacity returns the layers of a ladder that a viewer's download had room for throughout
// a window, and its upload. A viewer with room for none, one who is not honest
// and one who was out of touch are not live, and have a cap of 0.
func (s *scorer) capacity(v *record.Viewer, w window, ladder *byLayers[float64]) (most int, upload float64) {
	blocked := s.blocked(v)
	if !inTouch(v, w) || v.Behaviour != scenario.Honest || blocked && !s.hasCDN(w) {
		return 0, 0
	}
	upload, download := link(v, w)
	if s.keepsUpload(v) {
		upload = 0
	}
	for most = len(s.Scenario.Stream.LayersKbps); most > 0 && ladder[most] > usable*download; {
		most--
	}
	if blocked && s.Scenario.CDN.Fill == scenario.FillBase {
		most = min(most, 1)
	}
	return most, upload
}

// keepsUpload reports whether a viewer shares nothing, by choice or for want of UDP.
func (s *scorer) keepsUpload(v *record.Viewer) bool {
	c := s.Scenario.Class(v.Class)
	return c != nil && (c.KeepsUpload || c.NAT == scenario.Blocked)
}

// told reports whether a viewer was in a state at any time in a window.
func told(v *record.Viewer, state mesh.State, w window) bool {
	for i := len(v.States) - 1; i >= 0; i-- {
		s := v.States[i]
		if s.AtMs <= w.to && s.State == state {
			return true
		}
		if s.AtMs <= w.from {
			break
		}
	}
	return false
}

// index returns where a segment is in the record, if it is there.
func (s *scorer) index(seq uint32) (int, bool) {
	i := int(seq) - int(s.Segments[0].Seq)
	return i, i >= 0 && i < len(s.Segments)
}
