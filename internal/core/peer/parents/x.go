package parents

import "layermesh/internal/core/trial"

var xUsual = trial.Get("usual", 1)
