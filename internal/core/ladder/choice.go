package ladder

import (
	"cmp"
	"math"
)

const (
	// A top rendition of under leastTop would look no better than the base.
	leastTop = 400
	// Tops are tried in steps of topStep, in whole tens of kbit/s.
	topStep = 1.01
	// A bit of the base is worth baseWorth of another rendition's, since it has the sound too, and more key frames.
	baseWorth = 0.8
	// A top is at least leastGap times its middle, or the two would look much alike.
	leastGap = 1.5
	// To add, drop or resize the middle must gain reshapeGain, since each narrow download then changes its picture.
	reshapeGain = 0.05
	// New rates leave a download that they count on spareDownload times what they need.
	spareDownload = 1.08
	// Up to fewLeftOut of the audience, or one viewer, may be left with the base, though they could take more. Each further
	// hundredth costs leftOutCost hundredths of the picture, so a fifth get a rendition, as phones on mobile data must.
	fewLeftOut  = 0.14
	leftOutCost = 6
)

// middles are the rates that a middle rendition may have.
var middles = []int{0, 500, 700, 1000, 1400}

// load returns the mean rate that the audience would fetch, and the mean logarithm of its pictures
// over the base's, if each viewer had the most that its download carries so many times over.
func (a *audience) load(r Rates, spare float64) (kbps, gain float64) {
	over := func(rendition int) float64 { return math.Log(float64(rendition) / (baseWorth * float64(r.Base))) }
	top := 1 - a.under(spare*float64(r.Total()))
	kbps, gain = float64(r.Base)+top*float64(r.Top), top*over(r.Top)
	if r.Middle > 0 {
		fetch := 1 - a.under(spare*float64(r.Base+r.Middle))
		kbps, gain = kbps+fetch*float64(r.Middle), gain+(fetch-top)*over(r.Middle)
	}
	return kbps, gain
}

// served returns the part of the upper renditions that there is room for, which is over 1 if there is some to spare.
func (a *audience) served(r Rates, spare float64, in room) float64 {
	kbps, _ := a.load(r, spare)
	base := float64(r.Base)
	return min(max(in.mean-base, 1)/max(kbps-base, 1), max(in.total-base, 1)/float64(max(r.Middle+r.Top, 1)))
}

// worth returns the gain of some rates, for those who would be served. Its unit is the geometric mean picture:
// a difference of 0.01 is one of 1%. So a few viewers who are left with the base outweigh a little more for the rest.
func (a *audience) worth(r Rates, spare float64, in room) float64 {
	_, gain := a.load(r, spare)
	few := max(fewLeftOut, 1/float64(max(a.voices, 1)))
	return gain*min(a.served(r, spare, in), 1) - leftOutCost*max(a.leftOut(r, spare)-few, 0)
}

// leftOut returns the part of the audience that can take no rendition above the base, but could take the least middle.
func (a *audience) leftOut(r Rates, spare float64) float64 {
	second := cmp.Or(r.Middle, r.Top)
	return a.under(spare*float64(r.Base+second)) - a.under(spareDownload*float64(r.Base+middles[1]))
}

// best returns the rates to have in place of the present ones, within a total. If no top fits that, it has the least. It has a middle only if there is room for all of it.
func (a *audience) best(present Rates, most int, in room) Rates {
	best, highest := Rates{Base: present.Base, Top: leastTop}, math.Inf(-1)
	for _, middle := range middles {
		r, cost := Rates{Base: present.Base, Middle: middle}, 0.0
		if middle != present.Middle {
			cost = reshapeGain
		}
		for top := float64(most - r.Base - middle); top >= max(leastTop, leastGap*float64(middle)); top /= topStep {
			r.Top = int(top) / 10 * 10
			if middle > 0 && a.served(r, spareDownload, in) < 1 {
				continue
			}
			if worth := a.worth(r, spareDownload, in) - cost; worth > highest {
				best, highest = r, worth
			}
		}
	}
	return best
}
