package seeder
import "layermesh/internal/core/knob"
var kLSH = knob.F("LSH", 0.62)
var kROOT = knob.F("ROOT", 1)
