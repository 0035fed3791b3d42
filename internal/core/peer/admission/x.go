package admission

import "layermesh/internal/core/trial"

var (
	openCover = trial.Get("open", 1.035)
	benefit   = trial.Get("ben", 0.3)
	longTrial = trial.Get("long", 2)
	foresight = trial.Get("fore", 0)
	quitRate  = trial.Get("quit", 10)
	tooLate   = trial.Get("late", 0.55)
	shedRate  = trial.Get("shed", 2.2)
	leastRank = trial.Get("rank", 0.1)
	xBehind   = trial.Get("behind", 0)
	xDark   = trial.Get("dark", 2)
	xTimely   = trial.Get("timely", 0.45)
	xPic   = trial.Get("pic", 0)
)
var xForeLack = trial.Get("fl", 0.75)
var xRamp = trial.Get("ramp", 0.1)
var xEv = trial.Get("ev", 1.035)
