package peer
import "layermesh/internal/core/knob"
var kLC = knob.F("LC", 1.85)
var kTC = knob.F("TC", 1.53)
var kTHINL = knob.F("THINL", 0)
