package fetch
import "layermesh/internal/core/knob"
var kNEED = knob.F("NEED", 0)
var kSIL = knob.F("SIL", 0)
var kQL = knob.F("QL", 0.9)
var kLOADW = knob.F("LOADW", 200)
var kNEEDEV = knob.F("NEEDEV", 250)
