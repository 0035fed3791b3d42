package serving

// A standing request is for a piece of every segment, which is sent as soon as it comes. Any child may have one for manifests.
// One for blocks is a lane, and must be granted (grants.go).

import (
	"slices"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

var kWait = knob.F("wait", 0.6)
var kBase = int(knob.F("baseprio", 20))
var kUL = knob.F("ul", 40)
var lanePriority = int(knob.F("prio", 170))

const (
	// BacklogAge is the age from which a segment that has only just been heard of is left to plain requests.
	// A full tree could never catch up with it, and all the segments behind it would be late.
	BacklogAge = 0.45
	// A block goes ahead by half of a lead if it is to reach halfLead viewers beyond the child, and by nearly all of it if many more.
	// For the base that lead is baseLead segments, and for the other layers it is upperLead of priority.
	halfLead  = 3
	baseLead  = 4
	upperLead = 40
	// begunTurn is what a block of the base gains, in segments, by being under way.
	begunTurn = 0.4
)

// stand replaces a child's standing requests by those in a message.
func (s *Server) stand(now mesh.Time, c *Child, m *wire.Request) {
	s.passNew(now)
	crossed := m.Manifests != 0 && m.Manifests != c.manifests && s.Slot(m.Manifests) != nil
	if crossed && c.Offered == nil && !c.Throttled {
		m.Wants = append(m.Wants, wire.Want{Ref: wire.Ref{Seq: m.Manifests}})
	}
	c.manifests = m.Manifests
	if m.HasLanes {
		m.Lanes.From = min(m.Lanes.From, s.last+3) // or a child could keep lanes that are no longer counted
		s.grant(now, c, &m.Lanes)
	}
}

// passNew takes up the standing requests for the pieces that have come since it was last called. The origin chooses for itself who is sent a manifest.
func (s *Server) passNew(now mesh.Time) {
	for _, ref := range s.arrivals {
		slot := s.Slot(ref.Seq)
		for _, c := range s.children {
			switch {
			case slot == nil || c.Throttled:
			case ref.Piece != stream.ManifestPiece:
				s.forward(now, c, slot, ref.Piece)
			case c.manifests != 0 && c.manifests <= ref.Seq && c.Offered == nil:
				s.accept(now, c, slot, wire.Want{Ref: ref})
			}
		}
	}
	s.arrivals = s.arrivals[:0]
}

// forward queues a block for a child, if a lane carries it.
func (s *Server) forward(now mesh.Time, c *Child, slot *Slot, piece int) {
	if !c.lanes.carries(slot, piece) {
		return
	}
	r := request{Ref: wire.Ref{Seq: slot.Seq, Piece: piece}, child: c, slot: slot, size: slot.Len(piece), since: now, lane: true}
	r.priority = lanePriority + int(kUL*r.lead())
	if r.base() {
		r.priority -= kBase
	}
	s.queue = append(s.queue, r)
}

func (s *Server) queued(c *Child, ref wire.Ref) int {
	return slices.IndexFunc(s.queue, func(r request) bool { return r.child == c && r.Ref == ref })
}

// leaveOut drops a block that the child has had from elsewhere. What a lane saves by that can go on another's repair.
func (s *Server) leaveOut(c *Child, ref wire.Ref) {
	if slot := s.Slot(ref.Seq); slot != nil && slot.Upto(1).Has(ref.Piece) && c.lanes.carries(slot, ref.Piece) {
		s.grants.repairs += float64(slot.Len(ref.Piece))
	}
	c.lanes.cancel(ref)
	if i := s.queued(c, ref); i >= 0 {
		s.remove(i)
	}
}

// lead returns how far a request goes ahead for those that its child reaches, from 0 to 1.
func (r *request) lead() float64 {
	reach := float64(r.child.lanes.reach[r.slot.StripeOf(r.Piece)])
	return reach / (reach + halfLead)
}

func (r *request) base() bool { return r.held() && r.slot.LayerOf(r.Piece) == 0 }

// turn orders the blocks of the base, lowest first: the oldest, but those that have further to go before those that end at the child.
func (r *request) turn() float64 {
	turn := float64(r.Seq) - baseLead*r.lead()
	if r.sent > 0 {
		turn -= begunTurn
	}
	return turn
}

// firstOfBase returns the place of the request to serve while any lane has some of the base waiting, or else -1.
// Repairs take their turns among those, as far as there is upload to spare.
func (s *Server) firstOfBase(now mesh.Time) int {
	lane := s.earliest(now, func(r *request) bool { return r.lane })
	if lane < 0 {
		return -1
	}
	return s.earliest(now, func(r *request) bool {
		return r.lane || !r.standby && (r.sent > 0 || s.grants.repairs > 0) && s.Greed(r.child) <= fairGreed
	})
}

// earliest returns the place of the request for the base whose turn is first, among some, or -1.
func (s *Server) earliest(now mesh.Time, among func(*request) bool) int {
	first, turn := -1, 0.0
	for i := range s.queue {
		r := &s.queue[i]
		if r.child.ready <= now && among(r) && r.base() && (first < 0 || r.turn() < turn) {
			first, turn = i, r.turn()
		}
	}
	return first
}

// baseBacklog returns how long some of the base has been waiting on a lane, in segments. A child that states a pace waits by its own choice.
func (s *Server) baseBacklog(now mesh.Time) float64 {
	for i := range s.queue {
		if r := &s.queue[i]; r.lane && r.child.pace == 0 && r.base() {
			return float64(now-r.since) / float64(s.newest.Format.Segment)
		}
	}
	return 0
}

// begin notes that a lane's block is leaving.
func (s *Server) begin(now mesh.Time, r *request) {
	r.slot.Asked[r.slot.LayerOf(r.Piece)]++
	if r.child.Offered != nil {
		(*Offerer)(s).sendManifest(now, r.child, r.slot)
	}
}
