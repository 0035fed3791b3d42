package quality

import "layermesh/internal/core/trial"

var xHead = trial.Get("head", 2)
var xRush = trial.Get("rush", -1)
var xGive = trial.Get("give", 0.62)
var xGp = trial.Get("gp", 0.75)
var xSpare = trial.Get("spare", 1.12)
var xBack = trial.Get("back", 0.5)
var xRet = trial.Get("ret", 0)
var xKeep = trial.Get("keep", 0)
