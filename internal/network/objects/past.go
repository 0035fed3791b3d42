package objects

import (
	"encoding/binary"
	"time"

	"layermesh/internal/core/stream"
)

// A viewer who has rewound finds manifests and layers by their usual names, in a folder of their own, since caches keep those far longer.
//
//	/objects/TAG/past/2/1234.layer          the second layer of segment 1234
//	/objects/TAG/past/reach                 the [Reach]
//	/objects/TAG/past/passes/1234/PROOF     the [Passes] from that segment on
const (
	PastName  = "past/"
	ReachName = "reach"
	ReachLen  = 12
)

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
