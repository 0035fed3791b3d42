package congestion
import "layermesh/internal/core/knob"
var kCL = knob.F("CL", 0)
