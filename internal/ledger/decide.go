package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// The leader decides from a state that its whole log has left, and then waits until the entry is committed.
// So a request is decided twice: once for its entry, and again for its answer, as any repeat would be.

const (
	// leastGrace is the least by which a feed's next segment must be late before another may take over. It allows for an election.
	leastGrace = 300 * time.Millisecond
	// longestBacklogWait is how long a new leader gives encoders to hand over what they have kept, before it calls the silence a pause.
	longestBacklogWait = 2 * time.Second
	// longestWitnessWait is how long after its start an origin that is alone holds back a new feed. It is less at a short delay, so that no video is lost.
	longestWitnessWait = 3 * time.Second
	// guessAfter is how long a new leader without the time waits for a source of it, before it goes by the wall clocks.
	guessAfter = 500 * time.Millisecond

	// clockSlack is more than a wall clock that is kept right differs from the broadcast's.
	clockSlack = time.Minute

	mostFeeds       = 4
	feedMemory      = time.Minute
	longestFeedName = 64
)

var errOutdated = fmt.Errorf("%w: this encoder has since fed another; to go on with that, set name in each member's settings to the one in its link", ErrLost)

// errSlowClock is for a jump, whose length is reckoned from the time. A clock that is known to be slow may be slow by any amount.
var errSlowClock = fmt.Errorf("%w: the machine's clock is behind the broadcast's, so numbers could be used again; set it right, and restart the origin", ErrBusy)

// decide returns the answer to a request, or else errWait, and perhaps an entry that must be committed first.
func (l *Ledger) decide(now mesh.Time, r *request) (Receipt, *entry, error) {
	if a := r.Amendment; a != nil && a.Order != nil { // segments are judged by its time
		if err := l.settleTime(now); err != nil {
			return Receipt{}, nil, err
		}
	}
	if r.Amendment != nil {
		e, err := l.amend(now, r.Amendment)
		return Receipt{}, l.probe(r, e), err
	}
	h, b := r.Handover, l.member.book
	s := &b.now
	// A group never begins a broadcast by itself, so the encoder's later one is the operator's, and these secrets are from before that.
	if h.Former && s.lost() && !l.member.alone() {
		return Receipt{}, nil, errOutdated
	}
	if e := l.weigh(evidence{Receipt: h.Receipt}); e != nil {
		return Receipt{}, e, errWait
	}
	if h.Keeps && l.lacks(now, h.Receipt) {
		return Receipt{}, nil, ErrMissing
	} else if h.Feed == "" {
		return Receipt{}, nil, nil
	}
	// A repeat is judged by its own ladder, and not by the present one.
	i := s.placeOf(r.record.ID)
	f := s.format(l.member.clock.time(now), l.cfg.Format)
	if i >= 0 {
		f.Ladder = s.Recent[i].receipt(s.Format).Format.Ladder
	} else if h.Again {
		f.Ladder = h.Receipt.Format.Ladder
	} else if s.Programme.Held && len(h.Ladder) > 0 { // it may be of a match that the log has not heard of
		f.Ladder = h.Ladder
	}
	f, err := l.agree(f, h)
	if err != nil {
		return Receipt{}, nil, err
	}
	// An encoder takes the time from its answer, so none is given without that.
	c := &l.member.clock
	if err := l.settleTime(now); err != nil {
		return Receipt{}, nil, err
	}
	if i >= 0 {
		old := s.Recent[i]
		if !old.isRepeatedBy(r.record, h.Layers) {
			return Receipt{}, nil, fmt.Errorf("segment %.80q: %w", h.Feed+"/"+h.Index, ErrConflict)
		}
		// A disk in doubt signs nothing that is overdue, and so cannot say that it has been announced.
		if (s.Doubt || old.Seq < s.Jumped) && old.Due <= c.time(now) && l.signer.manifests[old.Seq] == nil {
			return Receipt{}, nil, ErrOverdue
		}
		if _, held := b.videos[old.file()]; !held && i >= len(s.Recent)-len(s.live()) || !h.Again && !b.vouches(old) {
			return Receipt{}, &entry{Segment: &old}, errWait // a disk may have damaged it
		}
		if c.rename && !l.member.alone() { // a follower takes the time only once its name is in the log
			return Receipt{}, &entry{Rename: new(c.name())}, errWait
		}
		return old.receipt(f), nil, nil
	}
	var e *entry
	switch {
	case h.Again:
		e, err = l.takeBack(now, r)
	case h.Leftover:
		err = fmt.Errorf("%w: it is left over from an earlier run", ErrOverdue)
	case s.lost():
		err = ErrLost
	default:
		next, p := l.hearFeed(now, f, r)
		if e, err = l.admit(now, r.Handover, next, p); err == nil {
			e, err = l.place(now, s, f, r, next, p)
		}
	}
	return Receipt{}, e, err
}

// settleTime returns nil once the clock is set, or the log is lost.
func (l *Ledger) settleTime(now mesh.Time) error {
	c, s := &l.member.clock, &l.member.book.now
	if at := l.member.raft.ledSince + guessAfter; !c.set && s.Last.Seq > 0 && now < at {
		l.nextLook = min(l.nextLook, at)
		return errWait
	} else if !c.set && s.unclaimed() && l.opened+l.cfg.Wall < s.At-clockSlack {
		return errSlowClock
	} else if !s.lost() {
		c.guess(now, s.At)
	}
	return nil
}

// lacks reports whether the log is without a segment that an encoder with this receipt keeps, and that is not yet due.
func (l *Ledger) lacks(now mesh.Time, last Receipt) bool {
	b, t := l.member.book, l.member.clock.time(now)
	_, held := b.now.find(last.Seq)
	return last.Due > t && (!held || slices.ContainsFunc(b.now.live(), func(r record) bool {
		_, whole := b.videos[r.file()]
		return !whole && r.Due > t && r.Seq <= last.Seq && r.Run.Due == last.Run.Due // an earlier run may be another encoder's
	}))
}

// takeBack puts a segment in the place that its receipt shows. To sign the same bytes there again is always safe.
func (l *Ledger) takeBack(now mesh.Time, r *request) (*entry, error) {
	s, was := &l.member.book.now, r.Handover.Receipt
	if _, taken := s.find(was.Seq); taken || was.Seq == 0 || was.Due <= l.member.clock.time(now) {
		return nil, ErrOverdue
	}
	again := r.record
	again.place(was.heading())
	return &entry{Segment: &again}, errWait
}

// hearFeed returns the turn that a new segment would have, and the pace of its feed, which is followed between matches too.
func (l *Ledger) hearFeed(now mesh.Time, f stream.Format, r *request) (turn, pace) {
	m, h := &l.member, r.Handover
	t := m.clock.time(now)
	next := turn{Feed: feedName(h.Feed), Index: -1, Handed: m.clock.time(r.ready).Truncate(time.Millisecond), Taken: t, Source: h.Source}
	if n, err := strconv.ParseUint(h.Index, 10, 63); err == nil {
		next.Index = int64(n)
	}
	l.noteFeed(t, next.Feed, next.Index)
	p := l.paces[next.Feed].after(f, next.Index, r.ready)
	// A new leader has only the log to tell it of the segment before.
	if last := m.book.now.Turn; l.paces[next.Feed] == (pace{}) && last.Feed == next.Feed && last.Index+1 == next.Index {
		p.making = pace{index: last.Index, ready: last.Handed, steady: last.Handed, late: last.Late}.after(f, next.Index, next.Handed).making
	}
	l.paces[next.Feed], next.Late = p, p.owed
	if !h.Noise {
		next.Making = cmp.Or(h.Source.Making, p.making)
	}
	l.making = next.Making
	return next, p
}

// place makes the entry of a new segment, which is to follow a state.
func (l *Ledger) place(now mesh.Time, s *state, f stream.Format, r *request, next turn, p pace) (*entry, error) {
	m, h := &l.member, r.Handover
	t := m.clock.time(now)

	natural, own := next.Handed+f.Delay, next.Feed == s.Turn.Feed
	var at slot
	var err error
	switch heard := l.opened + min(f.NoticeHolds(), longestWitnessWait); {
	case !own && m.alone() && !s.Doubt && (s.Last.Seq > 0 || !l.cfg.New) && now < heard:
		// The feed that the disk knows has a receipt by which an image would be found out. Another must wait for viewers to redial.
		l.nextLook = min(l.nextLook, heard)
		return nil, errWait
	case s.Doubt && l.feeds[findFeed(l.feeds, next.Feed)].mayHaveGoneOut(h, next.Index, p, m.clock.time(l.opened)):
		err = fmt.Errorf("%w: it may have gone out before the disk was lost", ErrOverdue)
	case s.Doubt:
		// A feed that is faster than real time would otherwise spend all that it has in the moment that it must wait.
		if at, err = s.jump(m.clock.time(l.opened), natural); err != nil && p.hasty && now < r.ready+f.Segment {
			err = ErrEarly
		}
	case own && next.Index >= 0 && next.Index <= s.Turn.Index:
		err = fmt.Errorf("%w: a later one of its feed has gone out", ErrOverdue)
	case own:
		skipped := min(int64(h.Skipped), next.Index-s.Turn.Index-1)
		if s.Programme.Opens() { // those were of no match
			skipped = 0
		}
		at, err = s.follow(f, t, natural, int(skipped))
		next.Lags = s.Turn.lagsAfter(f, t, at.Due, r.came-l.turnSeen)
	case s.covers(f, h, next, p):
		err = ErrCovered
	case now < l.turnEnds(f, natural, p):
		l.nextLook = min(l.nextLook, l.turnEnds(f, natural, p))
		return nil, errWait
	default:
		at, err = s.follow(f, t, natural, 0)
		at.broke = true
	}
	// The disk may be an image, and this number used already. In a new run, it at least has another address in HLS, which caches keep.
	at.broke = at.broke || m.alone() && l.mayReuse(s, at.Seq, next.Index, h.Receipt)
	if own && errors.Is(err, ErrEarly) {
		l.turnSeen = now
	}
	if err != nil {
		return nil, err
	} else if at.Seq > stream.MaxSeq {
		return nil, fmt.Errorf("%w: the broadcast has used every segment number; begin another", ErrInvalid)
	}
	f.Began, f.Clock = began(f, at.Mark), m.clock.name()
	made := r.record
	made.Ahead = h.Ahead
	s.fill(&made, at, f, h, next.Index)
	made.Filing = s.filing(f, at.Due, next, h.Skipped)
	e := &entry{Format: f, Segment: &made, Turn: &next}
	if s.Programme.IsTurning() {
		e.Bulletin = s.bill(t, s.fed(e))
	}
	return e, errWait
}

// mayReuse reports whether a later state of this disk can have given a number to other video, with no receipt to show it.
// An encoder that has one has had no answer only for the few segments that follow it, and each index has one content.
func (l *Ledger) mayReuse(s *state, seq uint32, index int64, last Receipt) bool {
	if l.firstMade == 0 && last.Seq == 0 {
		return true
	}
	dropped := index-s.Turn.Index != int64(seq-s.Last.Seq)
	return dropped && (l.firstMade == 0 || index >= 0 && seq <= l.firstMade+MostAhead)
}

// turnEnds returns when another feed may take over, with a segment that would naturally be due at a time: once the one whose turn
// it is has fallen silent, or at once if that has fallen behind and this has not, since that costs viewers some of the delay.
func (l *Ledger) turnEnds(f stream.Format, natural mesh.Time, p pace) mesh.Time {
	s := &l.member.book.now
	if f.Sliced { // a file is the same from either, so the other is given only a moment
		return p.ready + leastGrace
	}
	behind := s.Last.Due + behindBy(f)
	if s.Turn.Feed == "" || (s.Turn.Handed+f.Delay > behind || s.Turn.Lags > 1) && natural <= behind+f.Segment && p.ready >= p.rested {
		return 0
	}
	// The silence may have been the origin's own.
	return max(l.turnSeen+f.Segment, l.member.raft.ledSince, l.woke) + max(f.Segment/2, leastGrace)
}

// feedName returns one that is short enough for the log.
func feedName(name string) string {
	if len(name) > longestFeedName || !utf8.ValidString(name) {
		return digest([]byte(name))
	}
	return name
}

// mayHaveGoneOut reports whether a segment may have been offered to the origin before this one. Its age does not tell, since its request may have been held up.
// But a feed goes in order, so none after the first that was heard here can have been, unless it was sent ahead, by an encoder that keeps the time.
func (f Feed) mayHaveGoneOut(h *Handover, index int64, p pace, opened mesh.Time) bool {
	sentAhead := index <= f.first+MostAhead && h.Clock != 0 && h.Clock-h.Age < opened
	return !h.Noise && index >= 0 && (index <= f.first || index < p.index || sentAhead)
}

func findFeed(feeds []Feed, name string) int {
	return slices.IndexFunc(feeds, func(f Feed) bool { return f.Name == name })
}

func (l *Ledger) noteFeed(t mesh.Time, name string, index int64) {
	if i := findFeed(l.feeds, name); i >= 0 {
		index = l.feeds[i].first
	}
	others := slices.DeleteFunc(slices.Clone(l.feeds), func(f Feed) bool { return f.Name == name || f.Heard < t-feedMemory })
	l.feeds = append(others[max(len(others)+1-mostFeeds, 0):], Feed{Name: name, Heard: t, first: index})
	maps.DeleteFunc(l.paces, func(name string, _ pace) bool {
		return !slices.ContainsFunc(l.feeds, func(f Feed) bool { return f.Name == name })
	})
}

// pause returns the entry of a notice, if one is due.
func (l *Ledger) pause(now mesh.Time) *entry {
	m := &l.member
	s := &m.book.now
	// A log in doubt can promise a pause only between matches, once whatever it has missed is overdue.
	rests := s.Programme.Between() && !s.lost() && m.clock.time(now) > horizon(s.Format, m.clock.time(l.opened))
	unsure := s.Doubt && !rests
	if s.unclaimed() || unsure && m.clock.sure() {
		return nil
	}
	f := s.format(m.clock.time(now), l.cfg.Format)
	at := s.Paused + f.NoticeEvery() - m.clock.offset
	if s.Paused == 0 {
		at = max(s.Turn.Taken-m.clock.offset, l.turnSeen) + f.NoticeAfter() // a slow disk is no silence of the feed's
	}
	// The silence may have been the group's own, unless a promise is still running.
	if listening := max(m.raft.ledSince, l.woke); s.Paused == 0 || !m.clock.set || s.Floor < m.clock.time(listening) {
		at = max(at, listening+min(Patience(f), longestBacklogWait))
	}
	if now < at {
		l.nextLook = min(l.nextLook, at)
		return nil
	}
	m.clock.guess(now, s.At)
	until := (m.clock.time(now) + f.NoticeHolds()).Truncate(time.Millisecond)
	if next := s.Last.Due + f.Segment; unsure {
		until = 0 // it cannot say which segment is the newest, but viewers need the time
	} else if until < next+f.NoticeEvery()/2 {
		until = min(until, next) // an encoder that is only just back must not lose a segment for the sake of a moment
	}
	return &entry{Rename: new(m.clock.name()), Pause: until}
}
