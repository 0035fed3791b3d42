package fetch

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	// A request is overdue, and made again elsewhere, grace after the latest that
	// its parent should have answered. After abandonAfter it is forgotten.
	grace        = 250 * time.Millisecond
	abandonAfter = 3 * time.Second
)

// request is a piece that a parent has been asked for.
type request struct {
	wire.Ref
	parent      int
	size        int
	sending     time.Duration // how long that takes the parent
	at, overdue mesh.Time
	standby     bool
	patient     bool // it may queue for longer than usual
	failed      bool // it has been counted against the parent
	standing    bool // no message asked for it, so it cannot be timed, and takes no slot
	withdrawn   mesh.Time
	priority    uint8
	slices      assembly
}

// fail marks the request as overdue, and reports whether that is new.
func (r *request) fail() (first bool) {
	first, r.failed = !r.failed, true
	return first
}

// expire makes the request overdue by some time at the latest.
func (r *request) expire(by mesh.Time) { r.overdue = min(r.overdue, by) }

// extend gives the request longer.
func (r *request) extend(by time.Duration) {
	if r.overdue != mesh.Never {
		r.overdue += by
	}
}

// requests is those that are open, oldest first.
type requests struct {
	all    []request
	blocks [parents.Max]int // how many of each parent's are for blocks
}

func (rs *requests) add(r request) {
	if rs.all = append(rs.all, r); r.Piece != stream.ManifestPiece && !r.standing {
		rs.blocks[r.parent]++
	}
}

func (rs *requests) index(parent int, ref wire.Ref) int {
	for i := range rs.all {
		if r := &rs.all[i]; r.Ref == ref && r.parent == parent {
			return i
		}
	}
	return -1
}

// close removes a request and returns it, if there is one.
func (rs *requests) close(parent int, ref wire.Ref) (request, bool) {
	i := rs.index(parent, ref)
	if i < 0 {
		return request{}, false
	}
	r := rs.all[i]
	if rs.all = slices.Delete(rs.all, i, i+1); ref.Piece != stream.ManifestPiece && !r.standing {
		rs.blocks[parent]--
	}
	return r, true
}

func (rs *requests) closeAll(parent int) {
	rs.all, rs.blocks[parent] = slices.DeleteFunc(rs.all, func(r request) bool { return r.parent == parent }), 0
}

// patient returns how many of a parent's are.
func (rs *requests) patient(parent int) (n int) {
	for i := range rs.all {
		if r := &rs.all[i]; r.patient && r.parent == parent {
			n++
		}
	}
	return n
}

// askedOf returns the parents with which a request for a piece is open.
func (rs *requests) askedOf(ref wire.Ref) (set parents.Set) {
	for i := range rs.all {
		if rs.all[i].Ref == ref {
			set |= parents.Only(rs.all[i].parent)
		}
	}
	return set
}

// pending is the pieces of one segment for which requests are open.
type pending struct {
	open     stream.Set
	expected stream.Set // those of them that should come in time
	laned    stream.Set // the blocks that are left to lanes,
	late     stream.Set // and those of them that an idle parent may be asked for
}

// outlook is a ring of those, as long as the window, as of one round.
type outlook []pending

func (o *outlook) reset(segments int) { *o = append((*o)[:0], make([]pending, segments)...) }

func (o outlook) at(seq uint32) pending { return o[int(seq)&(len(o)-1)] }

func (o outlook) add(ref wire.Ref, expected bool) {
	p := &o[int(ref.Seq)&(len(o)-1)]
	if p.open |= stream.Only(ref.Piece); expected {
		p.expected |= stream.Only(ref.Piece)
	}
}

// await notes a block that its lane should bring in time.
func (o outlook) await(ref wire.Ref) {
	p := &o[int(ref.Seq)&(len(o)-1)]
	p.laned |= stream.Only(ref.Piece)
	p.expected |= stream.Only(ref.Piece)
}

// delay notes one that is late there.
func (o outlook) delay(ref wire.Ref) {
	p := &o[int(ref.Seq)&(len(o)-1)]
	p.laned |= stream.Only(ref.Piece)
	p.late |= stream.Only(ref.Piece)
}

// lacks reports whether some of a holding could be asked for, and was not on its way at the last round.
func (o outlook) lacks(h wire.Holding, slot *serving.Slot) bool {
	if slot != nil {
		h.Pieces &^= slot.Have
	} else {
		h.Pieces &= stream.Only(stream.ManifestPiece)
	}
	return len(o) == 0 || h.Pieces&^o.at(h.Seq).expected != 0
}
