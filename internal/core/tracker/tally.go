package tracker

// A viewer on the panel reports to whichever tracker's turn it is, and that tracker passes the report on to
// every member. So each member has the whole census, and none is lost with a tracker. The cost is set by the panel's size.

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// tallyEvery is short beside the slack in freshFor.
	tallyEvery = 250 * time.Millisecond
	// A lone tracker hears from the origin every second, and after originSilence takes it to be away.
	originSilence = 1500 * time.Millisecond
	// mostPending is the whole panel at once, which only a flood reaches.
	mostPending = panelSize
)

// tally holds the reports that have yet to be passed on.
type tally struct {
	send    func(frame []byte) // nil if there is nobody to tell
	pending indexMap[mesh.Addr, wire.Return]
	next    mesh.Time
	until   mesh.Time // when a lone tracker stops counting on the origin
}

func (t *tally) add(r wire.Return) {
	if t.send != nil && t.pending.len() < mostPending && t.pending.find(r.Addr) == nil {
		t.pending.put(r.Addr, r)
	}
}

// flush sends them. With none it sends only the cutoff, which the other members need as much.
func (t *tally) flush(now mesh.Time, cutoff int) {
	if t.pending.len() == 0 {
		t.send((&wire.Tally{Cutoff: cutoff}).Append(nil))
	}
	for some := range slices.Chunk(t.pending.values, wire.MaxReturns) {
		t.send((&wire.Tally{Cutoff: cutoff, Returns: some}).Append(nil))
	}
	t.pending, t.next = indexMap[mesh.Addr, wire.Return]{}, now+tallyEvery
}

// Tally takes what another tracker has passed on to this member. A lone tracker's reports are taken
// like any viewer's word, but only a member is believed about whom it has sent away.
func (t *Tracker) Tally(now mesh.Time, f mesh.Frame, fromMember bool) {
	var m wire.Tally
	if t.census == nil || m.Decode(f) != nil {
		return
	}
	if fromMember {
		t.census.sendAway(now, min(m.Cutoff, wire.Ranks-1))
	}
	for _, r := range m.Returns {
		t.census.count(now, t.panel.draw(r.Addr), r)
	}
}

// Wake implements [mesh.Machine].
func (t *Tracker) Wake(now mesh.Time) {
	if now >= t.NextWake() {
		t.tally.flush(now, t.Panel(now).Cutoff)
	}
}

// NextWake implements [mesh.Machine].
func (t *Tracker) NextWake() mesh.Time {
	if t.tally.send == nil || t.census == nil && t.tally.pending.len() == 0 {
		return mesh.Never
	}
	return t.tally.next
}
