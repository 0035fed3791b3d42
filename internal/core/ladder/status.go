package ladder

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
	Resting   Why = "resting"   // the last rise was too much
	Limit     Why = "limit"     // the operator's
	Origin    Why = "origin"    // that one's upload
	Supply    Why = "supply"    // the viewers' uploads
	Downloads Why = "downloads" // theirs
)

// How close a rate must come to a limit, and to an estimate, for that to be the reason for it.
const atLimit, nearly = 1 - leastGain, 0.92

func (c *Controller) explain(a *audience, most int, in room) Why {
	present := c.status.Advice
	total := float64(present.Total())
	ideal := a.best(present, most, in.times(aimUse))
	switch short := total < nearly*float64(ideal.Total()); {
	case total >= atLimit*float64(most) && most < c.cfg.MostKbps:
		return Origin
	case total >= atLimit*float64(most):
		return Limit
	case nearly*a.served(present, 1, in.times(aimUse)) <= 1:
		return Supply
	case short && total >= nearly*float64(c.caution.most(c.reviewed, most)):
		return Resting
	case ideal.Total() > present.Total() && (c.regret > 0 || c.reviewed-c.changed < riseEvery):
		return Rising
	}
	return Downloads
}
