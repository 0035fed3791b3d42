package files

// At a short delay, a file is half way to its deadline before it has spread from the origin to a large audience, and uplinks
// stand idle meanwhile. But where upload is short, viewers must buy much of each file anyway. If those who share buy their part first,
// every block is a hop or two from the CDN. journal/slices.md has the measurements.

import (
	"layermesh/internal/core/stream"
)

const (
	// A viewer may seed if its player asks for each file within promptShare of a segment of its being signed.
	promptShare = 0.3
	// All of those do while the tide is under allSeed of the stream, and none from noneSeed. By then the rest could not use the upload that is freed.
	allSeed  = 0.65
	noneSeed = 0.95
)

// Seeds reports whether the viewer buys each file whole, to pass it on. It then takes nothing from the mesh.
func (s *Shelf) Seeds() bool { return s.seeds }

// early returns the blocks of a file to buy as soon as it is asked for: a viewer that shares does not wait for those that it will not ask of the mesh.
func (s *Shelf) early(w *want, v Viewer) stream.Set {
	f, aim := w.Format, s.Window.Aim(w.Seq)
	prompt := s.Clock.Age(w.asked, w.Manifest)*float64(f.Delay) < promptShare*float64(f.Segment)
	s.seeds = prompt && v.Shares && !v.Upstream && v.Tide < (allSeed+s.lot*(noneSeed-allSeed))*f.Rate(stream.MaxLayers)
	switch missing := w.missing(true); {
	case s.seeds:
		return missing.Hull()
	case v.Shares && aim > 0 && missing&^w.Upto(aim) != 0:
		return (missing&^w.Upto(aim) | w.end()).Hull()
	}
	return 0
}
