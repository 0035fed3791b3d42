package downlink
import "layermesh/internal/core/knob"
var kNODL = knob.F("NODL", 0)
var kDLH = knob.F("DLH", 2)
