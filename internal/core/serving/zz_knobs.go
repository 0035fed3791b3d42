package serving
import "layermesh/internal/core/knob"
var kGSH = knob.F("GSH", 0.94)
var kRSH = knob.F("RSH", 0.15)
var kRBL = knob.F("RBL", 2)
var kLEAD = knob.F("LEAD", 4)
var kAGED = knob.F("AGED", 0)
var kOVER = knob.F("OVER", 3)
var kADV = knob.F("ADV", 0)
var kSHED = knob.F("SHED", 1)
var kPASS = knob.F("PASS", 0.6)
var kHS = knob.F("HS", 0.15)
var kTHINA = knob.F("THINA", 0)
