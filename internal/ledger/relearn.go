package ledger

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// A log that may have lost entries may have lost orders. So it holds its live match off air, and learns what it can from
// witnesses: the programme that viewers were last sent, and the match that an encoder's receipt names. The match goes on only
// on the operator's word, or if an encoder shows that it was on air to the last. See journal/a-programme-in-doubt.md.

// ErrHeld is unlike [ErrOffAir] in its words, from which an encoder would conclude that its match had ended.
var ErrHeld error = answered{
	Refusal: newAnswered(0, Receipt{}, ErrOffAir).Refusal,
	Reason:  "the origin has been restored, and does not know whether the match has ended; go on with `layermesh match start`",
}

var errUnvouched error = answered{
	Refusal: newAnswered(0, Receipt{}, ErrDoubt).Refusal,
	Reason:  "the disk may have missed segments and orders, so nothing is going out; check the machine's clock, and go on with `layermesh match start`",
}

// Air is what an encoder says of its answers since its last receipt.
type Air uint8

// An encoder may also say nothing.
const (
	OnAir  Air = iota + 1 // none said that no match is live, and it has never stopped asking
	OffAir                // one did
	Unsure                // it has not been running throughout, but counts no such segment as skipped
)

// Within names the match that a segment is in, if there is a programme.
type Within struct{ Match, First uint32 }

func (s *state) within(seq uint32) Within {
	for _, m := range s.Programme.Matches {
		if m.Has(seq) {
			return Within{m.ID, m.First}
		}
	}
	return Within{}
}

// misgiving returns what the operator must be told of a log that may have lost entries, or nil.
func (s *state) misgiving() error {
	if !s.Doubt {
		return nil
	} else if s.Programme.Held && s.Programme.Count == 0 {
		return errUnvouched
	} else if live, _ := s.Programme.Live(); s.Programme.Held {
		return answered{
			Refusal: newAnswered(0, Receipt{}, ErrDoubt).Refusal,
			Reason:  fmt.Sprintf("the disk may have missed the end of match %d, so nothing is going out; go on with `layermesh match start %[1]d`, or end it", live.ID),
		}
	} else if s.unclaimed() {
		return ErrDoubt
	}
	return nil
}

// WitnessProgramme takes that bulletin as a viewer or tracker has shown it, already verified.
func (l *Ledger) WitnessProgramme(now mesh.Time, b stream.Bulletin) {
	l.billed = later(l.billed, &Bulletin{Topic: b.Topic, Version: b.Version, Body: b.Body})
	l.settle(now)
}

// later returns whichever of two programmes is. Either may be nil.
func later(had, shown *Bulletin) *Bulletin {
	if shown != nil && shown.Topic == stream.Programme && (had == nil || shown.Version > had.Version) {
		return shown
	}
	return had
}

// lacksBill reports whether a programme that has been shown is later than the log's.
func (s *state) lacksBill(shown *Bulletin) bool {
	return shown != nil && shown.Version > s.bulletin(stream.Programme).Version
}

// learnBill returns the entry that takes such a one in, or nil.
func (s *state) learnBill(shown *Bulletin) *entry {
	if !s.lacksBill(shown) || s.Last.Seq == 0 {
		return nil
	}
	bill, err := programme.Decode(shown.Body)
	if err != nil {
		return nil
	}
	return learned(s.Programme.Learn(bill, s.air(s.At)), *shown)
}

// learnMatch returns the entry that takes in what an encoder shows of the programme, or nil.
func (s *state) learnMatch(h *Handover) *entry {
	r := h.Receipt
	own, known := s.Programme.Find(r.Match)
	if !s.Doubt || s.Ordered || r.Seq == 0 || r.Seq < s.Last.Seq && !known && s.Programme.Count > 0 {
		return nil // nothing is in doubt, or the operator has spoken since, or the match is long past
	}
	f := r.Format
	m := programme.Match{ID: r.Match, State: programme.Live, First: r.First, Start: r.Due - f.Delay - time.Duration(r.Seq-r.First)*f.Segment}
	shown := programme.Programme{Count: r.Match}
	if own.State == programme.Ended {
		m.State, m.Last, m.End = own.State, r.Seq, r.Due+f.Segment
	} else if h.Air == OffAir {
		m.State, m.Last, m.End, shown.Count = programme.Ended, s.Last.Seq, s.Last.Due+f.Segment, max(r.Match, 1)
	}
	if m.Guessed = m.State == programme.Ended; r.Match != 0 {
		shown.Matches = []programme.Match{m}
	}
	if next := s.Programme.Learn(shown, s.air(s.At)); next.Count != s.Programme.Count || !slices.Equal(next.Matches, s.Programme.Matches) {
		return learned(next, s.bulletin(stream.Programme))
	}
	return nil
}

// learned returns the entry of a programme that has been pieced together. Its
// version only just follows another's, so that a viewer who has a later one keeps that, to show.
func learned(p programme.Programme, after Bulletin) *entry {
	return &entry{Learned: &p, Bulletin: after.replaced(0, p.Bill().Encode(), nil)}
}

// goesOn reports whether a segment, which was ready at a time, follows on from one of the live match, with none refused in between.
// Its encoder may only have been cut off, and every match ends. So its word is enough only with no programme.
// Otherwise the segments that it is believed to have skipped must account for the time since its receipt.
func (s *state) goesOn(h *Handover, ready mesh.Time, believed bool) bool {
	r, f := h.Receipt, s.Format
	slack := f.Segment / 2
	if h.Air == OnAir || s.Programme.Count == 0 && believed {
		slack = Patience(f) + time.Duration(h.Skipped)*f.Segment
	} else if s.Programme.Count == 0 {
		slack = Patience(f)
	}
	if h.Keeps && s.Programme.Count == 0 { // it has given back all that a viewer could show
		slack = max(slack, f.Delay)
	}
	live, _ := s.Programme.Live()
	return (live.Has(r.Seq) || s.Programme.Count == 0 && r.Seq > 0) && (h.Air == OnAir && s.Programme.Count == 0 || h.Air != OffAir && ready+f.Delay <= r.Due+f.Segment+slack)
}

// trial finds out whether an encoder counts among those that it has skipped the ones that were refused as off air. One is refused so, and the next shows.
type trial struct {
	feed   string
	wanted int // the last index that it did not count
}

func trialOf(h *Handover) trial {
	index, _ := strconv.Atoi(h.Index) // a feed that does not count its segments passes only by skipping fewer
	return trial{h.Feed, index - h.Skipped}
}

func (t trial) passedBy(h *Handover) bool { return t.feed == h.Feed && trialOf(h).wanted > t.wanted }

// hadNoProgramme reports whether a viewer, who has shown a manifest that was due at a time, was there to the last and knew of none. It would have shown that first.
func (s *state) hadNoProgramme(watched mesh.Time) bool {
	return s.Programme.Count == 0 && watched != 0 && watched >= s.Last.Due-s.Format.Delay
}

// restsInDoubt reports whether a log in doubt, which was opened at a time, can promise a pause: no match is live,
// whatever it has missed is overdue, and no witness has told of a segment after its last.
func (s *state) restsInDoubt(opened, t mesh.Time) bool {
	latest, _ := s.Programme.Latest()
	return s.Programme.Between() && !s.lost() && t > horizon(s.Format, opened) && latest.Last <= s.Last.Seq
}
