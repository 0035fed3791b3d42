package knob

import "time"

func ms(n string, d float64) time.Duration { return time.Duration(Get(n, d) * 1e6) }

var (
	Until    = Get("until", 0)
	MostWait = ms("wait", 1000)
	BaseToo  = On("basetoo")
	StandPat = On("standpat")

	Ride      = int(Get("ride", 0))
	RideMs    = ms("ridems", 100)
	RideAge   = Get("rideage", 0.6)
	RidePrice = ms("rideprice", 0)
	PatAge    = Get("patage", 9)
	Gap       = ms("gap", 15)
	LeafGap   = ms("leafgap", 15)
	Copy      = int(Get("copy", 2))
	Begun     = int(Get("begun", 30))
	Joint     = ms("joint", 0)

	Pat      = Get("pat", 1)
	PatBase  = Get("patbase", 1)
	Aging    = Get("aging", 0)
	Last     = int(Get("last", 2))
	Gate     = ms("gate", 0)
	GateHold = int(Get("gatehold", 2))
	GateAge  = Get("gateage", 0.7)
	GateBase = On("gatebase")
	Price    = Get("price", 0)
	Cancel   = On("cancel")
	Least    = Get("least", 4)
	BlockMs  = Get("blockms", 90)
	PPS      = Get("pps", 4)
	Most     = Get("most", 18)
	Over     = int(Get("over", 0))
	MaxOpen  = Get("open", 0)
	SlicePk  = int(Get("slicepk", 4))
	Count    = map[string]float64{}
	Level    = Get("level", 0)
)
