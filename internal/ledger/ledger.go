package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/bounds"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// Ledger is one member of a broadcast's group. Its driver makes one call at a time, and asks NextWake after each.
// The functions that take answers are called from inside those calls, and must not call the ledger.
type Ledger struct {
	cfg    Config
	member member
	signer signer
	opened mesh.Time
	damage error

	requests  []*request      // oldest first
	feeds     []Feed          // that have lately called on this leader
	paces     map[string]pace // of those
	making    time.Duration   // as in [turn], of the last new segment that was offered
	turnSeen  mesh.Time       // when the one whose turn it is last had a segment committed, or held back as early
	called    mesh.Time       // last
	woke      mesh.Time       // last, from a freeze
	wary      mesh.Time       // until when it decides nothing, since it may have missed something
	nextHaste mesh.Time       // see [hasteEvery]
	nextLook  mesh.Time       // when the leader may have something to decide

	shown       evidence  // the furthest that the log could not account for, when it was shown
	nextShowing mesh.Time // of that to the leader
	firstMade   uint32    // the first number that was given since the start, or the last jump
	probed      Once      // the last order for which [Ledger.probe] has made an entry
	reused      uint32    // one that has been found, since the start, to have been signed twice
	rival       bool
}

// Open begins or resumes a member's part in the broadcast on a disk, which it reads before it returns.
func Open(now mesh.Time, cfg Config, fs store.FS, host Host, rng *rand.Rand) (*Ledger, error) {
	if err := WithLadder(cfg.Format).Validate(); err != nil {
		return nil, err
	}
	cfg.Keep = max(cfg.Keep, LeastKept(cfg.Format))
	c, err := load(fs, cfg)
	if err != nil {
		return nil, err
	}
	if err := sameSettings(c.Book.tip(), cfg.Format); err != nil && (len(c.Book.now.Members) == 1 || cfg.Alone) { // a member's disk may be out of date, so its group judges
		return nil, err
	}
	l := &Ledger{cfg: cfg, opened: now, paces: map[string]pace{}, called: now, damage: c.damage, signer: signer{cfg: cfg, host: host}}
	m := &l.member
	*m = member{
		self: cfg.Self, seeds: slices.Compact(slices.Sorted(slices.Values(cfg.Members))), isNew: cfg.New, offAir: cfg.New && cfg.OffAir, host: host, rng: rng, book: &c.Book, peers: peers{},
		clock: clock{offset: cfg.Wall, fresh: rng.Uint32(), readings: map[string]reading{}}, applied: l.applied,
		business: func() ([]Feed, []uint64) { return l.feeds, l.held() }, parted: c.Farewell,
		wants: timingOf(cfg.Format), segmentBytes: int(WithLadder(cfg.Format).Rate(stream.MaxLayers) * cfg.Format.Segment.Seconds()),
	}
	if m.stopped, err = c.spendFarewell(fs); err != nil {
		return nil, err
	}
	if len(m.seeds) == 0 {
		m.seeds = []string{cfg.Self}
	}
	name := streamName(cfg.Identity())
	m.job = func() func(store.FS) error {
		h := head{Stream: name, Self: cfg.Self, Book: *m.book, Farewell: m.parting}
		if m.clock.sure() {
			h.Clock, h.Boot, h.Offset = m.clock.of, cfg.Boot, m.clock.offset
		}
		return c.job(h)
	}
	m.dirty = resume(m.book, cfg, cmp.Or(c.Self, cfg.Self), c.original)
	m.suspect = !c.original && !m.alone()
	m.clock.of = m.book.now.Format.Clock
	if cfg.Boot != "" && c.Boot == cfg.Boot && (c.Clock == m.clock.of || m.alone()) && now+c.Offset < m.book.now.At+ClockMemory {
		m.clock.offset, m.clock.set = c.Offset, true
	}
	m.begin(now)
	return l, nil
}

func sameSettings(s state, want stream.Format) error {
	f := s.format(mesh.Never, want) // the last match may not have left the screens yet
	if len(want.Ladder) == 0 {
		want.Ladder = f.Ladder
	}
	if s.Last.Seq == 0 || f.Equal(want) {
		return nil
	}
	return fmt.Errorf("%w; use segment_ms = %d, delay_ms = %d and layers_kbps of %v, or begin another broadcast",
		ErrFormat, f.Segment.Milliseconds(), f.Delay.Milliseconds(), f.Ladder)
}

// resume prepares the book of an origin that is alone, or is to be, since no other member can
// tell it what it has missed. It reports whether the book must be saved before it is used.
func resume(b *book, cfg Config, owner string, original bool) bool {
	s := b.tip()
	retired := slices.Contains(s.Former, cfg.Self) && !slices.Contains(s.Members, owner) && !slices.Contains(s.Members, cfg.Self)
	lone := len(b.now.Members) == 1 && len(s.Members) == 1 && !retired
	switch {
	case b.BaseIndex == 0 && cfg.Alone:
		s = state{Doubt: true, Doubts: 1, Epoch: 1}
	case lone && !cfg.Alone:
		if !original {
			s.suspect()
		}
		if cfg.New && s.Last.Seq == 0 {
			s.Doubt, s.Doubts = false, 0
		}
		if original && s.Doubt == b.tip().Doubt && s.Members[0] == cfg.Self {
			b.Commit = b.last() // whatever is on the only disk is committed
			b.open(b.keep, b.videos)
			return false
		}
	case cfg.Alone:
		s.suspect()
		s.Epoch, s.Claimed, s.Joining = s.Epoch+1, !s.lost(), ""
	default:
		return false
	}
	if cfg.Alone {
		s.Former = slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Former, s.Members, cfg.Members))))
	}
	s.Members, b.Term = []string{cfg.Self}, max(b.Term, 1)
	b.restart(s, b.last()+1, b.Term)
	return true
}

// Receive takes a message from another member. The bytes must not be written to again.
func (l *Ledger) Receive(now mesh.Time, from string, message []byte) {
	if len(message) == 0 || from == l.cfg.Self {
		return
	}
	if kind, data := message[0], message[1:]; !l.member.receive(now, from, kind, data) {
		l.receiveRequest(now, from, kind, data)
	}
	l.settle(now)
}

// Saved takes the result of the job that the host was last given.
func (l *Ledger) Saved(now mesh.Time, err error) {
	l.member.withdrawOverdue(now)
	l.member.saved(now, err)
	l.settle(now)
}

// Wake does what has fallen due. Extra calls are harmless.
func (l *Ledger) Wake(now mesh.Time) {
	l.member.wake(now)
	l.settle(now)
}

// NextWake returns when Wake should next be called.
func (l *Ledger) NextWake() mesh.Time {
	if l.member.idle() {
		return min(l.member.nextWake(), l.nextLook)
	}
	return l.member.nextWake()
}

// Hear takes the time from a source outside the group, such as a lone tracker: how far the broadcast's clock is
// ahead of the steady count. A member of a larger group heeds it only until it has the time.
func (l *Ledger) Hear(now mesh.Time, source string, ahead bounds.Interval) {
	m := &l.member
	if !m.alone() && m.clock.set {
		return
	}
	if moved := m.clock.hear(source, reading{ahead, now, true}); moved >= noticeable {
		m.clock.rename, m.clock.fresh = true, m.rng.Uint32()
	} else if moved <= -noticeable {
		l.DoubtClock()
	}
}

// DoubtClock says that the machine has stood still, and its steady count too. An origin that is alone then
// gives its clock another name, so that viewers ask for the time again. In a group, the others put it right.
func (l *Ledger) DoubtClock() {
	if m := &l.member; m.alone() && m.clock.sure() {
		m.clock.rename, m.clock.fresh = true, m.book.now.Format.Clock+1 // to viewers, that is the same clock, which has lost time
	}
}

// Resign has a member hand over the lead, if it has that, and never seek it again.
// It may be stopped unnoticed once its [Status] names another leader.
func (l *Ledger) Resign(now mesh.Time) {
	if m := &l.member; !m.alone() {
		if m.resigned = true; m.leads() {
			m.handOver(now)
		}
	}
	l.settle(now)
}

// settle carries out all that the last call has made ready. What is committed is announced before any encoder is told.
func (l *Ledger) settle(now mesh.Time) {
	m := &l.member
	// Either it has been frozen, or its steady count has leapt. The others must have time to say which.
	if now > l.called+answerLife {
		if l.woke = now; !m.alone() {
			l.wary = now + outOfTouch
		}
	}
	l.called = now
	for again := true; again; {
		m.settle(now)
		m.clock.notBefore(now, m.book.now.At)
		if m.raft != nil {
			l.signer.publish(m.clock.time(now), m.book)
		}
		again = l.serve(now)
	}
	l.serveReads(now)
	m.watchLeader(now)
}

// applied notes what an entry means to this process, and not to the log.
func (l *Ledger) applied(now mesh.Time, e *entry) {
	isNew := e.At >= l.member.clock.time(l.opened).Truncate(time.Millisecond) // and not one that a start has replayed
	switch {
	case e.Doubt != nil:
		l.firstMade, l.reused, l.rival = 0, cmp.Or(e.Doubt.Reused, l.reused), l.rival || e.Doubt.Rival && isNew
	case e.Turn != nil && isNew:
		l.firstMade, l.turnSeen = cmp.Or(l.firstMade, e.Segment.Seq), now
	}
}
