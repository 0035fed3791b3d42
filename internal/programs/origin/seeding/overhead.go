package seeding

const (
	// videoCost is the most that a byte of video takes by UDP, with its headers and the adverts for it.
	videoCost = 1.15
	// mostAhead is how many bytes of video may have been served and not yet have left.
	mostAhead = 256 << 10
)

// overhead is what the origin sends by UDP that is not seeding: handshakes, and answers to checks and
// goodbyes. Strangers can call for any amount, so it comes out of the upload that is lent to them.
// The page and the tracker would otherwise take all of that, and leave it to come out of the reserve.
type overhead struct{ counted int64 }

// since returns how much there has been since the last call, given all that was ever sent and served.
func (c *overhead) since(sent, served int64) int {
	total := sent - int64(videoCost*float64(served))
	fresh := max(total-c.counted, 0)
	c.counted = min(c.counted+fresh, total+mostAhead)
	return int(fresh)
}
