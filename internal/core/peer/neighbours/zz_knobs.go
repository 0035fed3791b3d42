package neighbours
import "layermesh/internal/core/knob"
var kTHINP = knob.F("THINP", 0)
