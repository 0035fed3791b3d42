package downlink

import "layermesh/internal/core/trial"

var xNn = trial.Get("nn", 0)
var xNs = trial.Get("ns", 0)
