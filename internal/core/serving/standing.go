package serving

// A standing request is for a piece of every segment. When such a piece comes, it is treated as if the child had asked for it just then.
// Any child may have one for manifests. One for blocks is a lane, and must be granted (grants.go).

import (
	"math"
	"slices"

	"layermesh/internal/core/knob"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

var kLead = knob.F("lead", 0.8)

// stand replaces a child's standing requests by those in a message.
func (s *Server) stand(now mesh.Time, c *Child, m *wire.Request) {
	s.passNew(now)
	if m.Manifests != c.manifests && s.Slot(m.Manifests) != nil && m.Manifests != 0 && c.Offered == nil { // it has crossed with its first
		m.Wants = append(m.Wants, wire.Want{Ref: wire.Ref{Seq: m.Manifests}})
	}
	c.manifests = m.Manifests
	if m.HasLanes {
		s.grant(now, c, &m.Lanes)
	}
}

// passNew takes up the standing requests for the pieces that have come since it was last called.
func (s *Server) passNew(now mesh.Time) {
	for _, ref := range s.arrivals {
		slot := s.Slot(ref.Seq)
		if slot == nil || ref.Piece != stream.ManifestPiece && slot.LayerOf(ref.Piece) > 0 {
			continue
		}
		for _, c := range s.children {
			s.pass(now, c, slot, ref.Piece)
		}
	}
	s.arrivals = s.arrivals[:0]
}

// pass sends a child a manifest or a block of the base, if it stands for that. The origin chooses for itself what to send.
func (s *Server) pass(now mesh.Time, c *Child, slot *Slot, piece int) {
	ref := wire.Ref{Seq: slot.Seq, Piece: piece}
	switch {
	case c.Throttled:
	case piece == stream.ManifestPiece:
		if c.manifests != 0 && c.manifests <= slot.Seq && c.Offered == nil {
			s.accept(now, c, slot, wire.Want{Ref: ref})
		}
	case c.lanes.carries(slot.StripeOf(piece), slot.Seq) && !slices.Contains(c.lanes.cancelled[:], ref) && s.queued(c, ref) < 0:
		s.queue = append(s.queue, request{Ref: ref, child: c, slot: slot, size: slot.Len(piece), since: now, expiry: mesh.Never, lane: true})
	}
}

func (s *Server) queued(c *Child, ref wire.Ref) int {
	return slices.IndexFunc(s.queue, func(r request) bool { return r.child == c && r.Ref == ref })
}

// leaveOut keeps a lane from bringing a block that the child has had from elsewhere.
func (s *Server) leaveOut(c *Child, ref wire.Ref) {
	if slot := s.Slot(ref.Seq); slot != nil && slot.Base().Has(ref.Piece) && c.lanes.carries(slot.StripeOf(ref.Piece), ref.Seq) {
		s.grants.spare += float64(slot.Len(ref.Piece))
	}
	if i := s.queued(c, ref); i >= 0 {
		s.remove(i)
		return
	}
	copy(c.lanes.cancelled[1:], c.lanes.cancelled[:])
	c.lanes.cancelled[0] = ref
}

// turn orders the blocks of the base, lowest first: the oldest, but those that have further to go before those that end here.
func (r *request) turn() float64 {
	turn := float64(r.Seq)
	if r.held() {
		turn -= kLead * math.Log2(1+float64(r.child.lanes.feeds[r.slot.StripeOf(r.Piece)]))
	}
	if r.sent > 0 {
		turn -= kLead / 2
	}
	return turn
}

// firstOfBase returns the place of the request to serve while any lane has a block waiting, or else -1.
// Repairs take their turns among the lanes, unless those are behind.
func (s *Server) firstOfBase(now mesh.Time) int {
	lane, repair := -1, -1
	for i := range s.queue {
		switch r := &s.queue[i]; {
		case r.child.ready > now:
		case r.lane:
			if lane < 0 || r.turn() < s.queue[lane].turn() {
				lane = i
			}
		case !r.standby && r.held() && r.slot.LayerOf(r.Piece) == 0 && r.child.lanes.placed && s.Greed(r.child) <= fairGreed:
			if repair < 0 || r.turn() < s.queue[repair].turn() {
				repair = i
			}
		}
	}
	if lane >= 0 && repair >= 0 && s.queue[repair].turn() < s.queue[lane].turn() && (s.queue[repair].sent > 0 || s.grants.spare > 0) {
		return repair
	}
	return lane
}

// backlog returns how long the lanes have had blocks waiting, in segments.
func (s *Server) backlog(now mesh.Time) float64 {
	for i := range s.queue {
		if r := &s.queue[i]; r.lane && r.child.pace == 0 {
			return float64(now-r.since) / float64(s.newest.Format.Segment)
		}
	}
	return 0
}
