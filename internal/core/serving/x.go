package serving

import ("os";"strconv")

func X(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil { return v }
	return d
}

var xG, xWay, xUp, xWatch, xRevoke, xFloor, xSum = X("G", 4), X("WAY", 0), X("UP", 255), X("WATCH", 0), X("REVOKE", 0), X("FLOOR", 1), X("SUM", 0)

var xL = int(X("L", 0))
func (c *Child) xr(k, bit int) int { if xL&bit != 0 && c.Upload > 1e8 { return 0 }; return int(c.lanes.reach[k]) }

var Liars = map[uint64]string{}
var Trace = X("TRACE",0) > 0
