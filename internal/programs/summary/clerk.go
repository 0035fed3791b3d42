package summary

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/diary"
	"layermesh/internal/network/programme"
)

const (
	// Reports are added up and saved every saveEvery, which is well before their viewers forget them.
	saveEvery = time.Second
	// saveWaits is how long a save waits for the disk.
	saveWaits = 10 * time.Second
	// mostWaiting bounds those that wait for a disk that is stuck. It is a minute of a full panel's.
	mostWaiting = 20_000
	// A minute is kept in memory for as long as reports of it can come.
	openFor = 2*wire.LongestExperience + time.Minute
)

// Air is how the broadcast stands.
type Air struct {
	Now       mesh.Time
	Format    stream.Format
	Last      stream.Mark
	Programme programme.Programme
	Skipped   archive.Spans   // the numbers that were passed over
	Doubted   archive.Spans   // those at which a lost or restored disk took up the broadcast
	Unvouched bool            // no ledger says that this is how far the broadcast has got
	Over      bool            // another broadcast has followed it
	Awaited   programme.Match // one that is live, and has had no video yet
	Stale     bool            // the other members may have changed what is on screen by now
}

// Matches returns those that have had video, oldest first. A broadcast with no programme is one match, with no number.
func (a Air) Matches() []programme.Match {
	if a.Programme.Count == 0 && a.Last.Seq > 0 {
		return []programme.Match{{State: programme.Live, Start: a.Format.Began - a.Format.Delay, First: 1}}
	}
	return slices.DeleteFunc(slices.Clone(a.Programme.Matches), func(m programme.Match) bool { return m.First == 0 })
}

// span is a stretch of the broadcast's time.
type span struct{ from, to mesh.Time }

func (s span) within(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }
func (s span) seconds() float64       { return max(s.to-s.from, 0).Seconds() }

// onScreen returns when a match was.
func (a Air) onScreen(m programme.Match) span {
	return span{m.Start + m.Lag + a.Format.Delay, cmp.Or(m.End, mesh.Never)}
}

// entry is a report as it is added up.
type entry struct {
	span
	figures
	id      uint64 // as in [tracker.Testimony], or 0 for a relay's
	guessed bool   // likewise
	lapsed  bool   // likewise
	kind    byte
	many    bool    // it is a relay's, of all its televisions
	viewers float64 // for whom each of its own stands
	relayed float64
	sent    float64 // by a member of the origin
	stint   stint   // of a relay
}

// audience returns how many of its own viewers were there, on average, in so many seconds of matches.
// A viewer counts whole segments. So unless it has just joined, one who is short by less than a segment was there throughout.
func (e entry) audience(seconds float64, segment time.Duration) float64 {
	const jitter = 250 * time.Millisecond
	switch present := e.present(); {
	case e.many:
		return present / seconds
	case present > 0 && e.Starts == nil && present+(segment+jitter).Seconds() >= seconds:
		return 1
	default:
		return min(present/seconds, 1)
	}
}

// Clerk keeps one member's count. It is safe for concurrent use.
type Clerk struct {
	shelf     *shelf
	broadcast string
	air       func() Air
	inbox     chan func(Air) entry

	inGroup, lacking   atomic.Bool
	backlog            backlog
	layouts            layouts
	runs               runs
	saved              atomic.Int64 // the time by which all that had been heard is on the disk
	since, othersSince atomic.Int64 // when this member began to count, and the earliest that another has said
	samples            chan Sample
	latest             atomic.Pointer[Showing]

	mu    sync.Mutex
	own   map[sheet]*minute
	dirty map[sheet]bool
	// counted has the recent reports, so that none is counted again when another member hands it over.
	counted map[uint64]receipt
	stints  stints // likewise
	swept   mesh.Time
	closed  int64 // the first minute that may still have aliases
	marks   marks
	restart restart
	showing showing
}

// NewClerk returns one that keeps a broadcast's counts in a folder under root, beside those of earlier broadcasts. It saves nothing until it is run.
func NewClerk(root, broadcast string, air func() Air) *Clerk {
	c := &Clerk{
		shelf: newShelf(root), broadcast: broadcast, air: air, inbox: make(chan func(Air) entry, mostWaiting), backlog: backlog{met: map[string]time.Time{}},
		own: map[sheet]*minute{}, dirty: map[sheet]bool{}, counted: map[uint64]receipt{},
		samples: make(chan Sample, mostSamples),
	}
	c.othersSince.Store(int64(mesh.Never))
	return c
}

func (c *Clerk) post(report func(Air) entry) {
	select {
	case c.inbox <- report:
	default:
	}
}

// Hear takes a testimony. It never waits.
func (c *Clerk) Hear(t tracker.Testimony) {
	r := report{Testimony: t}
	if c.post(r.entry); !t.Guessed && c.inGroup.Load() {
		c.backlog.add(r)
	}
}

func (r report) entry(a Air) entry {
	e := entry{span: span{r.Until - r.Span, r.Until}, id: r.ID, guessed: r.Guessed, lapsed: r.Lapsed, kind: r.Kind, viewers: r.Viewers}
	sent := r.Relay
	if sent == nil {
		e.figures = believed(r.Experience, a.Format)
		return e
	}
	e.kind, e.relayed, e.stint = diary.Kind("television", "", "hls"), float64(sent.Mesh), stintOf(sent)
	e.many, e.sent = true, float64(sent.Origin)
	if e.sent > 0 { // that video is on screen a delay later
		e.span = span{e.from + a.Format.Delay, e.to + a.Format.Delay}
	}
	e.Dark, e.Bytes[wire.ByRelays] = float64(sent.Segments[0])*a.Format.Segment.Seconds(), float64(sent.HLS)
	for j := range e.Watched {
		e.Watched[j] = float64(sent.Segments[j+1]) * a.Format.Segment.Seconds()
	}
	return e
}

// Relayed is what a relay, or a member of the origin, has sent between two of its reports.
type Relayed struct {
	Run       string                      // names its process
	Uptime    time.Duration               // of that, at the first of the two
	Span, Age time.Duration               // as in [wire.Experience]
	Segments  [stream.MaxLayers + 1]int64 // of HLS: blanks, then those of each layer
	HLS, Mesh int64                       // bytes
	Origin    int64                       // likewise, for a member, which has none of those
}

// HearRelay takes that. It never waits.
func (c *Clerk) HearRelay(sent Relayed) {
	heard := time.Now()
	toEntry := func(a Air) entry {
		r := report{tracker.Testimony{Until: a.Now - sent.Age - time.Since(heard), Viewers: 1}, &sent}
		if r.Span = min(sent.Span, wire.LongestExperience); c.inGroup.Load() {
			c.backlog.add(r)
		}
		return r.entry(a)
	}
	if c.inGroup.Load() && sent.Span > 2*noticeWithin { // the others are about to say in which minutes that was
		time.AfterFunc(3*noticeWithin, func() { c.post(toEntry) })
	} else {
		c.post(toEntry)
	}
}

// Run saves the count until the context ends.
func (c *Clerk) Run(ctx context.Context, log *slog.Logger) {
	var warn sync.Once
	store.Regularly(ctx, saveEvery, func() {
		if err := c.save(saveWaits); err != nil {
			warn.Do(func() { log.Warn("the match's summary cannot be saved; check the disk", "error", err) })
		}
	})
}

// Saved returns the time by which every report that had been heard is on the disk. It never waits.
func (c *Clerk) Saved() mesh.Time { return mesh.Time(c.saved.Load()) }

// save adds up the reports that are waiting, and waits so long for the disk to have them.
func (c *Clerk) save(patience time.Duration) error {
	a := c.shelve()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	err := c.shelf.flush(ctx)
	if err == nil && !a.Stale {
		c.saved.Store(int64(a.Now))
	}
	return err
}

// shelve gives the shelf each minute that has changed, and returns what it went by.
func (c *Clerk) shelve() Air {
	c.mu.Lock()
	defer c.mu.Unlock()
	a, matches := c.fileWaiting()
	c.fileSamples()
	c.mark(a, matches)
	for s, m := range c.own {
		if c.dirty[s] {
			c.shelf.improve(s, m)
		}
		if mesh.Time(s.minute)*time.Minute < a.Now-openFor {
			delete(c.own, s)
		}
	}
	clear(c.dirty)
	if a.Now >= c.swept+time.Minute {
		c.swept = a.Now
		c.seal(a, matches)
		c.closeMinutes(a.Now)
		maps.DeleteFunc(c.counted, func(_ uint64, r receipt) bool { return r.at < a.Now-keptFor-time.Minute })
	}
	return a
}

// fileWaiting adds up the reports that are waiting, if it knows their matches, and returns what it went by.
func (c *Clerk) fileWaiting() (Air, []programme.Match) {
	a := c.air()
	matches := a.Matches()
	if a.Stale {
		return a, matches
	}
	c.runs.begin(a, matches)
	c.noteRestart(a, matches)
	for range len(c.inbox) {
		c.file(a, matches, (<-c.inbox)(a))
	}
	return a, matches
}

// file counts an entry, unless it has been. It takes the place of any guess at it.
func (c *Clerk) file(a Air, matches []programme.Match, e entry) {
	e.Shown = c.layouts.shown(e.figures, e.span, a.Format)
	was, came := c.counted[e.id]
	if came && e.id != 0 && (e.guessed || was.guess == nil) {
		return
	} else if was.guess != nil && e.id != 0 {
		was.guess.viewers *= -1
		c.divide(a, matches, *was.guess)
	}
	if c.counted[e.id] = (receipt{at: a.Now}); e.guessed {
		c.counted[e.id] = receipt{a.Now, &e}
	}
	e.stint = e.stint.without(c.stints)
	c.stints.add(e.stint)
	if e.sent > 0 {
		c.charge(a, matches, e)
		return
	}
	e.Dark += c.stalled(a, matches, e)
	c.divide(a, matches, e)
	c.passEnds(matches, e)
}

// charge gives what the origin has sent to the match whose video was on its way. Between matches it is of none.
func (c *Clerk) charge(a Air, matches []programme.Match, e entry) {
	for _, m := range slices.Backward(matches) {
		if shown := a.onScreen(m); shown.from <= e.to {
			if e.from-a.Format.Delay < min(shown.to, a.Last.Due+a.Format.Segment) {
				c.write(a, m, e.to-a.Format.Delay, e, e.span, 1, 0)
			}
			return
		}
	}
}

// divide shares an entry among the matches that were on screen in its time, since nothing is played live between them.
// If none was, it is of the match that had begun last: that is the first seconds being fetched, or a replay after full time.
func (c *Clerk) divide(a Air, matches []programme.Match, e entry) {
	onScreen := 0.0
	for _, m := range matches {
		onScreen += e.within(a.onScreen(m)).seconds()
	}
	audience := e.audience(onScreen, a.Format.Segment)
	for _, m := range slices.Backward(matches) {
		if onScreen == 0 && m.Start <= e.to {
			if e.Dark = 0; !e.guessed && e.present()+sum(e.Bytes[:])+e.relayed > 0 {
				c.write(a, m, e.to, e, e.span, 1, 0)
			}
			return
		}
		part := e.within(a.onScreen(m))
		for at := part.from.Truncate(slotLength); at < part.to && part.from < part.to; at += slotLength {
			slot := part.within(span{at, at + slotLength})
			seconds := slot.seconds()
			c.write(a, m, at, e, slot, seconds/onScreen, audience*seconds/slotLength.Seconds())
		}
	}
}

// open returns this member's own count of a minute, which goes on from what it had before a restart.
func (c *Clerk) open(s sheet) *minute {
	if c.own[s] == nil {
		c.own[s] = c.shelf.resume(s)
	}
	return c.own[s]
}

// write adds a share of an entry to the minute of a time, and so much audience to its slot.
func (c *Clerk) write(a Air, match programme.Match, at mesh.Time, e entry, part span, share, audience float64) {
	s := sheet{book{c.broadcast, match.First}, int64(at / time.Minute)}
	m := c.open(s)
	lacking := m.resumed.lacks(e, part)
	if share, audience = share*lacking, audience*lacking; lacking == 0 {
		return
	} else if m.Ladder == nil {
		m.Ladder = a.Format.Ladder
	}
	m.Edge.add(e)
	if m.Edge.follow(s, e); e.lapsed {
		grow(&m.Lapsed, share*e.viewers*e.Dark)
	}
	m.Relayed += share * e.relayed
	m.Sent += share * e.sent
	if c.dirty[s] = true; e.present()+sum(e.Bytes[:]) == 0 {
		return
	}
	device, network, route := diary.Names(e.kind)
	for _, name := range []string{device, network, route} {
		g := cmp.Or(m.Groups[name], new(group))
		g.figures = m.whole(g)
		g.add(e.figures, share*e.viewers)
		grow(&g.Audience[at%time.Minute/slotLength], audience*e.viewers)
		m.Groups[name] = g
	}
}
