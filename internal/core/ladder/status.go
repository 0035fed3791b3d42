package ladder

import "time"

// Status is what a controller advises, and why.
type Status struct {
	Advice  Rates // zero if the ladder is fixed, or not yet known
	Made    Rates // of the last segment, or zero before the first
	Ignored bool  // the encoder does not follow the advice
	Why     Why
	Supply  float64 // in kbit/s for each viewer, or 0 if that is not known
	Narrow  float64 // the part of the audience whose download does not carry all that is made
}

// Why is what keeps the ladder from being higher.
type Why string

// The reasons.
const (
	Unknown   Why = "unknown"   // too little is known of the audience, so it holds
	Rising    Why = "rising"    // nothing but the pace at which it rises
	Resting   Why = "resting"   // it has lately been too high
	Limit     Why = "limit"     // the operator's
	Origin    Why = "origin"    // that one's upload
	Supply    Why = "supply"    // the viewers' uploads
	Downloads Why = "downloads" // theirs
)

const (
	// A total is at its limit from atLimit of that, and as high as an estimate allows from nearly that.
	atLimit = 1 - leastGain
	nearly  = 0.9
	// One that could be higher is on its way up, unless it has stood still for stuckAfter.
	stuckAfter = 45 * time.Second
)

// explain compares the advice with the best that the supply and the downloads allow. It leaves the tide out, since that trails each rise.
func (c *Controller) explain(a *audience, most int, in room) Why {
	in = room{aimUse * in.mean, boundless.total}
	ideal := a.best(c.status.Advice, most, in)
	total := float64(c.status.Advice.Total())
	short, stuck := total < nearly*float64(ideal.Total()), c.reviewed-c.changed >= stuckAfter
	switch {
	case short && c.caution.resting(c.reviewed) && (stuck || total >= nearly*float64(c.caution.ceiling)):
		return Resting
	case short && !stuck:
		return Rising
	case total >= atLimit*float64(most):
		return c.limit(most)
	case short && a.tide*nearly*aimUse < total, !short && nearly*a.served(ideal, spareDownload, in) <= 1:
		return Supply
	case short && a.under(spareDownload*float64(ideal.Total())) <= a.under(spareDownload*total),
		short && c.unsettled(), !short && float64(ideal.Total()) >= atLimit*float64(most):
		return Rising
	}
	return Downloads
}

func (c *Controller) limit(most int) Why {
	if most < c.cfg.MostKbps {
		return Origin
	}
	return Limit
}
