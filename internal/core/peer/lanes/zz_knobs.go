package lanes
import "layermesh/internal/core/knob"
var kLEAF = knob.F("LEAF", 0.4)
var kGONE = knob.F("GONE", 0)
var kEARLY = knob.F("EARLY", 0)
var kOVER = knob.F("OVER", 3)
var kFLOOR = knob.F("FLOOR", 50)
var kFWID = knob.F("FWID", 0.15)
var kMARG = knob.F("MARG", 0.08)
var kIMP = knob.F("IMP", 500)
