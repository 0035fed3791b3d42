package playout

import "layermesh/internal/core/trial"

var xWhole = trial.Get("whole", 1)
var xMost = trial.Get("most", 2)
var xMostly = trial.Get("mostly", 0.7)
