package fetch

import "layermesh/internal/core/trial"

var xSq = trial.Get("sq", 1)
var xSa = trial.Get("sa", 0.35)
var xBr = trial.On("br")
var xOld = trial.Get("old", 9)
