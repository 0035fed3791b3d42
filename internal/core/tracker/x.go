package tracker

import "layermesh/internal/core/trial"

var xJoins = trial.Get("joins", 0)
