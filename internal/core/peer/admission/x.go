package admission

import "layermesh/internal/core/trial"

var (
	openCover = trial.Get("open", 1.035)
	benefit   = trial.Get("ben", 0.3)
	longTrial = trial.Get("long", 2)
	foresight = trial.Get("fore", 2.5)
	quitRate  = trial.Get("quit", 10)
	tooLate   = trial.Get("late", 0.62)
	shedRate  = trial.Get("shed", 3)
	leastRank = trial.Get("rank", 0.1)
	xBehind   = trial.Get("behind", 0)
	xDark   = trial.Get("dark", 2)
	xTimely   = trial.Get("timely", 9)
	xPic   = trial.Get("pic", 0)
)
var xForeLack = trial.Get("fl", 0.75)
