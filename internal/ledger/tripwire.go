package ledger

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// A genuine manifest or receipt that the log cannot account for shows an old disk, or a rival. The leader answers
// with an entry, and does no more. If it is only out of date itself, as a deposed one is, that is never committed.

// evidence is a place that is known to have been signed.
type evidence struct {
	Receipt
	manifest *stream.Manifest // if that is what was shown
}

// Witness takes a manifest that a viewer, tracker or relay has shown, already verified.
func (l *Ledger) Witness(now mesh.Time, m *stream.Manifest) {
	shown := evidence{Receipt{Mark: m.Mark(), Format: m.Format, Breaks: m.Breaks, Run: m.Run}, m}
	if l.strange(shown) && m.Seq < stream.MaxSeq && (m.Seq > l.shown.Seq || !l.strange(l.shown)) {
		l.shown = shown
		l.settle(now)
	}
}

// passOn has a follower show the leader a place that its own log cannot account for. Unless that log is in doubt, it may only be a moment behind, so it waits until the place is due.
func (l *Ledger) passOn(now mesh.Time) {
	m, s := &l.member, &l.member.book.now
	overdue := s.Doubt || l.shown.Due < m.clock.time(now)
	if _, led := m.leader(); led && now >= l.nextShowing && overdue && l.strange(l.shown) {
		l.nextShowing = now + LongestHold
		l.open(now, &request{forwarded: forwarded{ID: m.rng.Uint64(), Handover: &Handover{Receipt: l.shown.Receipt}}, ready: now, local: true, answer: func(Receipt, error) {}})
	}
}

// clashes reports whether the log has given the number to another segment. A clash from before a jump has been dealt with.
func (l *Ledger) clashes(e evidence) bool {
	s := &l.member.book.now
	i, held := s.find(e.Seq)
	own := l.signer.manifests[e.Seq]
	return held && e.Seq >= s.Jumped && (s.Recent[i].Due != e.Due || own != nil && e.manifest != nil && !own.SameVideo(e.manifest))
}

// strange reports whether the log has yet to account for a place.
func (l *Ledger) strange(e evidence) bool {
	s := &l.member.book.now
	return e.Seq > s.Last.Seq || e.Seq > 0 && e.Due > s.Last.Due || !s.Doubt && l.clashes(e)
}

// weigh returns the entry that a place calls for, or nil.
func (l *Ledger) weigh(e evidence) *entry {
	if !l.strange(e) {
		return nil
	}
	c := &l.member.clock
	// Whoever got that far also used the numbers that have been given here. If it did so after this origin started, it is still there.
	d := &doubt{Shown: e.Receipt, Reused: l.firstMade, Rival: l.firstMade > 0 && e.Due > horizon(e.Format, c.time(l.opened))}
	d.Started = l.member.book.now.Started > max(c.time(l.opened), e.Due-e.Format.Delay)
	if l.clashes(e) {
		d.Reused = e.Seq
	}
	return &entry{At: e.Due - e.Format.Delay - e.Format.Segment, Doubt: d}
}
