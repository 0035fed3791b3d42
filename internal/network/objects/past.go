package objects

import (
	"encoding/binary"
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// A viewer who has rewound finds manifests and layers by their usual names, in a folder of their own, since caches keep those far longer.
//
//	/objects/TAG/past/2/1234.layer          the second layer of segment 1234
//	/objects/TAG/past/reach                 the [Reach]
//	/objects/TAG/past/passes/1234/PROOF     the [Names.PastPasses] from that segment on
const (
	PastName  = "past/"
	ReachName = "reach"
	ReachLen  = 12
)

// PastTerm is how often the addresses of paid older video change. A cache fetches what is replayed again in each.
const PastTerm = 5 * time.Minute

// PastAt returns the names that are given out for older video at a time, and when they stop working.
// That is a term after the last is given out, so no replay is cut short by the change.
func (n Names) PastAt(t mesh.Time) (_ Names, end mesh.Time) {
	n.Secret = fmt.Appendf(nil, "past %d\x00%s", t/PastTerm, n.Secret)
	return n, t.Truncate(PastTerm) + 2*PastTerm
}

// PastPasses returns one for each of a range of segments, and so none for a segment that is still to be made.
func (n Names) PastPasses(first, last uint32) Passes { return n.passes(first, last, 1) }

// ForPast returns the one of [Names.PastPasses] that covers a segment, or nil.
func (p Passes) ForPast(seq uint32) Pass { return p.find(seq, 1) }

// Reach is how far a viewer may rewind: from the First segment of the match to the Last that has fallen due.
// Nobody signs it, so it is only a guide to what to ask for. The zero Reach has no segments.
type Reach struct {
	First, Last uint32
	Segment     time.Duration // the length of each
	// Doubtful says that the server is not sure of this, so it denies nothing by it. It is not sent.
	Doubtful bool
}

// Has reports whether a segment is within it.
func (r Reach) Has(seq uint32) bool { return r.First > 0 && seq >= r.First && seq <= r.Last }

// Encode returns it as it is sent.
func (r Reach) Encode() []byte {
	be := binary.BigEndian
	return be.AppendUint32(be.AppendUint32(be.AppendUint32(nil, r.First), r.Last), uint32(r.Segment.Milliseconds()))
}

// DecodeReach returns the zero Reach for anything that is malformed.
func DecodeReach(b []byte) Reach {
	if len(b) != ReachLen {
		return Reach{}
	}
	be := binary.BigEndian
	r := Reach{First: be.Uint32(b), Last: be.Uint32(b[4:]), Segment: time.Duration(be.Uint32(b[8:])) * time.Millisecond}
	if r.First == 0 || r.First > r.Last || r.Last > stream.MaxSeq || r.Segment == 0 || r.Segment > time.Minute {
		return Reach{}
	}
	return r
}
