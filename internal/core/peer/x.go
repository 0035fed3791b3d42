package peer

import "layermesh/internal/core/trial"

var xLate = trial.On("late2")
