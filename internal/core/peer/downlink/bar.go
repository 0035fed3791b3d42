package downlink

// What a ladder that follows the audience needs of a link, and what its changes mean for one.

import "layermesh/internal/core/stream"

const (
	// Each review has barWeight of the say in the bar, so that it is the mean of the last ten seconds or so.
	barWeight = 0.05
	// A link is trusted with layers that it has been carrying, if they grow to at most growth times its rate.
	growth = 1.2
)

// Review takes the number of layers that were last played. It is to be called twice a second.
func (d *Downlink) Review(played int) {
	all, carries := len(d.format.Ladder), d.carries()
	switch barred := d.Layers(d.format) < all && carries < boundless; {
	case barred && d.bar == 0:
		d.bar = carries
	case barred:
		d.bar += barWeight * (carries - d.bar)
	case played == all:
		d.bar = 0
	}
}

// Bar returns the video a second that the link carries, if that has kept the viewer from the top layer, and otherwise 0.
// A lightly used link seems to carry only a little more than it is given, so a ladder that heeded the rest would sink for ever.
func (d *Downlink) Bar() float64 {
	if d.bar == 0 && d.limit < boundless {
		return d.limit
	}
	return d.bar
}

// refit counts the layers of a new ladder that fit. For the same reason, one that has grown a little is tried before it is left.
func (d *Downlink) refit(f stream.Format) {
	rate := d.rate
	if need := f.Rate(d.layers); d.layers > 1 && need < growth*rate {
		rate = max(rate, need)
	}
	d.format = f
	d.setRate(rate)
}
