package tide

func (e *Estimator) Trace() (y, use, late float64) { return e.tide.belief.Yield, e.use, e.parents.Lateness() }
