package serving

// What lanes bring is queued as soon as it comes, and is sent in the order that gets it to the most viewers in time.

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// BacklogAge is the age from which a segment that has only just been heard of is left to plain requests.
	// A full tree could never catch up with it, and all the segments behind it would be late.
	BacklogAge = 0.45
	// A block goes ahead by half of a lead if it is to reach halfLead viewers beyond the child, and by nearly all of it if many more.
	// Among the base that lead is baseLead segments: a hop that waits near the top of a tree is paid for by all below.
	// With twice as much, those who feed nobody bear all of a busy moment's delay, and skip.
	halfLead = 3
	baseLead = 4
	// Against the other layers a lane has lanePriority, and a lead of priorityLead. They may pass it for passFor segments.
	lanePriority = 130
	priorityLead = 40
	passFor      = 0.6
	// begunTurn is what a block of the base gains, in segments, by being under way.
	begunTurn = 0.4
)

// forward queues a block for a child, if a lane carries it.
func (s *Server) forward(now mesh.Time, c *Child, slot *Slot, piece int) (carried bool) {
	if c.Throttled || !c.lanes.carries(slot, piece) {
		return false
	}
	r := request{Ref: wire.Ref{Seq: slot.Seq, Piece: piece}, child: c, slot: slot, size: slot.Len(piece), since: now, lane: true}
	r.priority = lanePriority + int(priorityLead*r.lead())
	s.queue = append(s.queue, r)
	return true
}

func (s *Server) queued(c *Child, ref wire.Ref) int {
	return slices.IndexFunc(s.queue, func(r request) bool { return r.child == c && r.Ref == ref })
}

// takeCancels acts on those among some wants, and returns the rest.
func (s *Server) takeCancels(c *Child, wants []wire.Want) []wire.Want {
	for _, w := range wants {
		if w.Cancel {
			s.leaveOut(c, w.Ref)
		}
	}
	return slices.DeleteFunc(wants, func(w wire.Want) bool { return w.Cancel })
}

// leaveOut drops a block that the child has had from elsewhere.
func (s *Server) leaveOut(c *Child, ref wire.Ref) {
	c.lanes.cancel(ref)
	if i := s.queued(c, ref); i >= 0 {
		s.remove(i)
	}
}

// lead returns how far a request goes ahead for those that its child reaches, from 0 to 1.
func (r *request) lead() float64 {
	reach := float64(r.child.xr(r.slot.StripeOf(r.Piece), 8))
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

// lanesFirst returns the request to serve, given the most valuable. While any lane has a block waiting, the base goes by turns,
// and repairs take theirs like the rest. The other layers' first copies may pass it for a moment.
func (s *Server) lanesFirst(now mesh.Time, best int) int {
	if s.grants.reviewed == 0 || !s.queue[best].base() && s.baseBacklog(now) < passFor {
		return best
	}
	if s.earliest(now, func(r *request) bool { return r.lane }) < 0 {
		return best
	}
	return s.earliest(now, func(r *request) bool {
		return r.lane || !r.standby && s.Greed(r.child) <= fairGreed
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

// begin notes that a request's block is leaving.
func (s *Server) begin(now mesh.Time, r *request) {
	c := r.child
	c.begun++
	c.count(r.slot, r.Piece)
	if !r.lane {
		c.open--
		return
	}
	r.slot.Asked[0]++
	if c.Offered != nil {
		(*Offerer)(s).sendManifest(now, c, r.slot)
	}
}
