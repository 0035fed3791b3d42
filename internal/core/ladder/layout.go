package ladder

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Layout is how a segment's renditions are cut into layers.
type Layout struct {
	Kbps []int         // each layer's own rate
	Adds stream.Layers // as in [stream.Coding]
}

// LayoutOf returns a segment's, at the ladder's nominal rates.
func LayoutOf(m *stream.Manifest) Layout { return Layout{m.Format.Ladder, m.Run.Adds} }

// MadeLayout returns a segment's at the rates that it really has. A still picture takes far less than the ladder allows.
func MadeLayout(m *stream.Manifest) Layout {
	const least = 2 // or the layer would pass for omitted
	l := Layout{slices.Clone(m.Format.Ladder), m.Run.Adds}
	for j, size := range m.Sizes {
		if !l.Omits(j) {
			l.Kbps[j] = max(int(float64(size)/m.Length().Seconds()/mesh.Kbps), least)
		}
	}
	return l
}

// Omits is [stream.Format.Omits].
func (l Layout) Omits(layer int) bool { return stream.Format{Ladder: l.Kbps}.Omits(layer) }

// Like reports whether two layouts differ only in their rates.
func (l Layout) Like(other Layout) bool {
	like := l.Adds == other.Adds && len(l.Kbps) == len(other.Kbps)
	for j := range l.Kbps {
		like = like && l.Omits(j) == other.Omits(j)
	}
	return like
}

// Shown returns the kbit/s of the picture that so many layers give. The rest of them are carried, and not shown.
func (l Layout) Shown(layers int) (kbps int) {
	for j, own := range l.Kbps[:min(layers, len(l.Kbps))] {
		switch {
		case l.Omits(j):
		case l.Adds.Has(j):
			kbps += own
		default:
			kbps = own
		}
	}
	return kbps
}

// Renditions returns the kbit/s of each, from the base up.
func (l Layout) Renditions() (kbps []int) {
	for j := range l.Kbps {
		if !l.Omits(j) && !l.Adds.Has(j) {
			kbps = append(kbps, 0)
		}
		if len(kbps) > 0 {
			kbps[len(kbps)-1] = l.Shown(j + 1)
		}
	}
	return kbps
}

// Rates returns those of a layout that has a base. All that lies between the base and the top rendition is the middle.
func (l Layout) Rates() Rates {
	all := l.Renditions()
	r := Rates{Base: all[0]}
	for _, kbps := range all[1:] {
		r.Middle, r.Top = r.Middle+r.Top, kbps
	}
	return r
}
