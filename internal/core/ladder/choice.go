package ladder

import "math"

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
	// A top of fineTop is a fine picture, and the base is a poor one. So where there is room for that top and a middle of fairMiddle,
	// only fewestLeftOut may have less than that middle. A ladder that has a middle keeps to this while there is room for keptTop.
	fineTop       = 2750
	keptTop       = 2500
	fairMiddle    = 700
	fewestLeftOut = 0.03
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
	leftOut := a.leftOut(r, spare, middles[1], fewLeftOut)
	if a.ample {
		leftOut = max(leftOut, a.leftOut(r, spare, fairMiddle, fewestLeftOut))
	}
	return gain*min(a.served(r, spare, in), 1) - leftOutCost*leftOut
}

// leftOut returns the part of the audience that could take a rendition of some rate but gets less, beyond a few, or one viewer.
func (a *audience) leftOut(r Rates, spare float64, least int, few float64) float64 {
	needed := r.Total()
	if r.Middle >= least {
		needed = r.Base + r.Middle
	}
	part := a.under(spare*float64(needed)) - a.under(spareDownload*float64(r.Base+least))
	return max(part-max(few, 1/float64(max(a.voices, 1))), 0)
}

// affords reports whether there is room for a fine top and a fair middle, within a total.
func (a *audience) affords(present Rates, most int, in room) bool {
	both := Rates{Base: present.Base, Middle: fairMiddle, Top: fineTop}
	if present.Middle > 0 {
		both.Top = keptTop
	}
	return both.Total() <= most && a.served(both, spareDownload, in) >= 1
}

// Lasting returns the rates that a ladder keeps for good, if the mesh can carry all of a total. Under gives the
// part of the audience whose download does not carry a rate. A middle that is only just worth having takes minutes to be added, but then stays.
func Lasting(most int, under func(kbps float64) float64) Rates {
	const step = 20
	a, present := audience{voices: math.MaxInt32}, Rates{Base: First().Base, Middle: fairMiddle}
	for kbps := 0.0; kbps < 2*float64(most); kbps += step {
		a.limits = append(a.limits, say{kbps, under(kbps)})
	}
	a.ample = a.affords(present, most, boundless)
	return a.best(present, most, boundless)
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
