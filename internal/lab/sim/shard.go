package sim

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/footprint"
	"layermesh/internal/lab/link"
)

// shard is the nodes that one worker runs at a time, and their [link.Carrier].
type shard struct {
	*engine
	index   int
	members []member
	worker  *worker // that is running it
}

// member is what is needed to pass over a node without touching it.
type member struct {
	node          emulate.Node
	wake          mesh.Time
	leg           time.Duration
	visit, period int
	footprint     footprint.Footprint
}

// Carry implements [link.Carrier].
func (s *shard) Carry(p link.Packet) { s.file(s.worker, &p) }

// run visits the members whose turn it is.
func (s *shard) run(w *worker) {
	s.worker = w
	w.inbox.gather(s)
	now := s.now()
	for i := range s.members {
		if m := &s.members[i]; m.visit == s.today {
			m.visit += m.period
			m.call(w, w.inbox.of(i), min(now+m.leg, s.end))
		}
	}
	for _, from := range s.workers {
		page := s.page(from, s.today, s.index)
		*page = (*page)[:0]
	}
}

// call runs a node that has something to do, with its memory at hand.
func (m *member) call(w *worker, arrivals []arrival, until mesh.Time) {
	if len(arrivals) == 0 && m.wake >= until {
		return
	}
	m.footprint.Prefetch()
	m.run(arrivals, until)
	w.surveyor.Update(m.node, &m.footprint)
}

// run takes a node up to, but not including, a time.
func (m *member) run(arrivals []arrival, until mesh.Time) {
	for _, a := range arrivals {
		if a.at >= until {
			break // the run ends first
		}
		m.wakeBefore(a.at + 1)
		m.node.Arrive(a.at, a.packet)
		m.wake = m.node.NextWake()
	}
	m.wakeBefore(until)
}

func (m *member) wakeBefore(t mesh.Time) {
	for m.wake < t {
		m.node.Wake(m.wake)
		m.wake = m.node.NextWake()
	}
}

// inbox is one step's packets for a shard, grouped by member.
type inbox struct {
	arrivals []arrival
	starts   []int32 // of each member's, and then their end
}

type arrival struct {
	at     mesh.Time
	packet *link.Packet
}

// gather is a counting sort that leaves the packets where they lie.
func (in *inbox) gather(s *shard) {
	in.starts = slices.Grow(in.starts[:0], len(s.members)+1)[:len(s.members)+1]
	clear(in.starts)
	for _, w := range s.workers {
		page := *s.page(w, s.today, s.index)
		for i := range page {
			in.starts[s.nodeAt(page[i].To)>>s.shardBits]++
		}
	}
	var total int32
	for i, n := range in.starts {
		total += n
		in.starts[i] = total
	}
	in.arrivals = slices.Grow(in.arrivals[:0], int(total))[:total]
	for _, w := range s.workers {
		page := *s.page(w, s.today, s.index)
		for i := len(page) - 1; i >= 0; i-- {
			start := &in.starts[s.nodeAt(page[i].To)>>s.shardBits]
			*start--
			in.arrivals[*start] = arrival{page[i].At, &page[i]}
		}
	}
}

// shortList is the most arrivals that are quicker to sort by insertion.
const shortList = 32

// of returns a member's arrivals in the order that it must see them.
func (in *inbox) of(member int) []arrival {
	list := in.arrivals[in.starts[member]:in.starts[member+1]]
	if len(list) > shortList {
		slices.SortFunc(list, arrival.compare)
		return list
	}
	for i, a := range list {
		for ; i > 0 && a.at <= list[i-1].at && (a.at < list[i-1].at || a.compare(list[i-1]) < 0); i-- {
			list[i] = list[i-1]
		}
		list[i] = a
	}
	return list
}

func (a arrival) compare(b arrival) int {
	if a.at != b.at {
		return cmp.Compare(a.at, b.at)
	}
	return cmp.Or(cmp.Compare(a.packet.From, b.packet.From), cmp.Compare(a.packet.Member, b.packet.Member))
}
