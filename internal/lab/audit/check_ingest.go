//go:build linux

package main

import (
	"fmt"
	"net/http"
	"slices"
)

const (
	// slewMs is the documented 0.2% by which due times may be uneven.
	slewMs = segmentMs / 500
	// driftMs is how late a segment may be and keep its place, so it bounds how far a
	// due time can rightly be from a delay after the segment was ready.
	driftMs = delayMs / 4
	// recoveryMs is how long an origin that is up, with room on its disk, may go
	// without accepting a segment. The documents allow it 5 s to listen and 2 to pass over.
	recoveryMs = 10_000
	// keptMs is the age up to which no promise of a pause can stand in a segment's way.
	keptMs = delayMs * 5 / 8
	// mostJumped bounds the "about two" segments that a jump in the numbers may cost, of those made once the origin is back.
	mostJumped = 3
)

// ack is a segment that the origin said it had saved.
type ack struct {
	event       // the first answer
	ready int64 // when the encoder had it
	lost  int64 // when the audit took away the disk that it was on, or 0
	// orphaned says that its encoder was lost with that disk, so that no machine had it unless a viewer did.
	orphaned bool
	unheard  bool // its encoder has no receipt for it yet, and so could not hand it back
	reuses   bool // its number was another's
}

// checkIngest holds the origin to docs/developers/ingest.md and docs/operators/operating.md.
func (c *checker) checkIngest(events []event) {
	var (
		last     *ack
		byID     = map[string]*ack{}
		diskGone bool  // since the last acknowledgement
		feedGone bool  // likewise
		passed   bool  // likewise, a segment was too old
		rivals   bool  // two encoders are running
		resting  bool  // there may be no live match
		woke     int64 // when one last started
		swapped  int64 // when a member last lost its disk
		jumped   int   // segments that have been refused for the sake of a jump, since the last acknowledgement
		able     int64 // since when the origin has had no reason to refuse
	)
	for _, e := range c.inOrderGiven(events) {
		if e.Node == twin {
			if e.Kind == answered && e.Status == http.StatusOK {
				c.twins[e.Seq] = e
			}
			continue
		}
		switch e.Kind {
		case standby:
			rivals = true
		case offAir:
			resting = true
		case onAir:
			resting, woke = false, e.At
		case replaced:
			swapped = e.At
		case unheard:
			if a := byID[e.ID]; a != nil {
				a.unheard = true
			}
		case dropped:
			passed = true
		case probed:
			c.expect(answers, e.Status == e.Want, e.At, "%s got %d, not %d", e.Text, e.Status, e.Want)
		case newFeed:
			if feedGone, rivals = true, false; c.unfed.within(e.At-1, e.At) > 0 {
				able = e.At
			}
		case started, resumed, diskFree:
			if e.Node == origin {
				able = e.At
			}
		case healed: // with neither disk nor receipt, it can only ask the viewers
			if diskGone && feedGone {
				able = e.At
			}
		case diskLost:
			diskGone = true
			for _, a := range c.acked {
				if a.lost == 0 {
					a.lost, a.orphaned = e.At, a.unheard
				}
			}
		case surveyed:
			for _, a := range c.acked {
				// A member that is set to keep no archive copies no video that is past due.
				if a.lost == 0 && (c.plan.roomy && c.plan.members > 0 || e.At-a.ready < historyMs-segmentMs && (a.At > swapped || a.Due > e.At)) {
					c.expect(nothingLost, slices.Contains(e.IDs, a.ID), e.At, "segment %d is not on the disk", a.Seq)
				}
			}
		case ended:
			c.expect(carriesOn, e.At-able < recoveryMs, e.At, "the origin had stopped accepting segments")
		case answered:
			if e.Status != http.StatusOK {
				if a := byID[e.ID]; a != nil && a.lost == 0 {
					c.expect(nothingLost, e.Status == 0 || e.Status >= 500, e.At, "a repeat of segment %d got %d: %s", a.Seq, e.Status, e.Text)
					continue
				}
				old := e.Status == http.StatusGone && c.tooOld(e)
				passed = passed || old
				expected := e.Status == 0 || e.Status == http.StatusTooManyRequests || e.Status >= 500 || old ||
					e.Status == http.StatusGone && (resting || c.made[e.ID].At < woke || feedGone || rivals || byID[e.ID] != nil) ||
					e.Status == http.StatusPreconditionFailed && diskGone
				if !expected && diskGone && e.Status == http.StatusGone {
					if c.made[e.ID].At >= able {
						jumped++
					}
					expected = jumped <= mostJumped
				}
				c.expect(answers, expected, e.At, "%s got %d: %s", e.ID, e.Status, e.Text)
				continue
			}
			if a := byID[e.ID]; a != nil {
				a.unheard = false
				c.expect(nothingLost, e.Seq == a.Seq && e.Due == a.Due, e.At, "a repeat of segment %d came back as %d, due %d ms later", a.Seq, e.Seq, e.Due-a.Due)
				continue
			}
			a := &ack{event: e, ready: c.made[e.ID].At}
			bothGone := diskGone && feedGone && !c.plan.encoderKeeps
			for _, before := range c.acked {
				before.orphaned = before.orphaned || bothGone && before.lost >= last.At
			}
			// An encoder that was stopped may not have heard the answer to its last segment.
			if last != nil && (feedGone || rivals) && a.Seq == last.Seq+2 {
				if due := c.playedUnheard(events, last.Seq+1, a.ID); due != 0 {
					last = &ack{event: event{Seq: last.Seq + 1, Due: due}}
				}
			}
			// Encoders that both send everything take over from each other with no pause.
			seamless := rivals && c.plan.members > 0 && !c.plan.oldEncoder
			c.checkPlace(a, last, diskGone, feedGone || diskGone || passed || e.Skipped > 0 && !rivals || rivals && !seamless, rivals)
			c.expect(carriesOn, e.At-able < recoveryMs, e.At, "the origin accepted nothing for %d ms", e.At-able)
			last, able, jumped, diskGone, feedGone, passed = a, e.At, 0, false, false, false
			byID[e.ID], c.numbered[e.Seq], c.acked = a, e, append(c.acked, a)
		}
	}
}

// tooOld reports whether a segment may be refused for its age. It must be overdue, unless its encoder
// was kept from a running origin, which had by then promised a pause.
func (c *checker) tooOld(refusal event) bool {
	ready := c.made[refusal.ID].At
	age := refusal.At - ready
	return age >= delayMs || age >= keptMs && c.parted.within(ready, refusal.At) > 0
}

// playedUnheard returns the due time of a number that was played as a segment that had no other, and was not the next, or else 0.
func (c *checker) playedUnheard(events []event, seq int, next string) int64 {
	for _, e := range events {
		if e.Kind != played || e.Seq != seq || e.Layers == 0 {
			continue
		}
		for id := range c.made {
			if id != next && c.is(e, id) && !slices.ContainsFunc(c.acked, func(a *ack) bool { return a.ID == id }) {
				return e.Due
			}
		}
	}
	return 0
}

// checkPlace checks a new segment's number and due time. Numbers may be passed over only if
// the only disk was lost, or for the places of segments that a lone encoder says it dropped.
func (c *checker) checkPlace(a, last *ack, mayJump, mayPause, rivals bool) {
	off := a.Due - a.ready - delayMs
	c.expect(timetable, max(off, -off) <= driftMs, a.At, "segment %d is due %d ms from its place", a.Seq, off)
	if last == nil {
		c.expect(numbering, a.Seq == 1, a.At, "the first segment is %d", a.Seq)
		return
	}
	_, a.reuses = c.numbered[a.Seq]
	c.expect(numbering, !a.reuses, a.At, "the number %d was used again", a.Seq)
	places := 1
	if !rivals && !mayJump && a.Seq > last.Seq {
		places = min(a.Seq-last.Seq, 1+a.Skipped)
	}
	c.expect(numbering, a.reuses || a.Seq == last.Seq+places || mayJump && a.Seq > last.Seq, a.At, "segment %d follows %d", a.Seq, last.Seq)
	if mayJump && a.Seq > last.Seq+1 {
		c.notes = append(c.notes, fmt.Sprintf("at %.1f s, with the only disk lost, %d follows %d", c.second(a.At), a.Seq, last.Seq))
	}
	step := (a.Due - last.Due) / int64(places)
	c.expect(timetable, step >= segmentMs-slewMs && (mayPause || step <= segmentMs+slewMs), a.At, "segment %d is due %d ms after the last", a.Seq, step)
}
