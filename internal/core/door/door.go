// Package door decides who may visit a tracker now, and tells the rest when to come.
//
// A visit costs its host thousands of bytes, so a crowd that kept trying would use up the upload that could have let it in.
// While there is room, whoever calls walks in. Otherwise the call is refused before it has cost anything, and its caller
// asks for a turn, in one small packet each way. It sends nothing more until then.
//
// Only a source that has proved its address may book: by a call that was refused, or by returning the stamp on a [Door.Quote].
// The door does not know how a call is made. Of a visit it knows only the [Way].
package door

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// UsualPatience is how long a caller may have to wait inside for the visits before its own. With other trackers to go to, it has
	// BriskPatience, which leaves time for a visit before it would try the next as well.
	UsualPatience = time.Second
	BriskPatience = 200 * time.Millisecond
	// While others hold turns, a caller with none walks in only if it would wait under gap. It takes the place of one who did not come.
	gap = 50 * time.Millisecond
	// If more turns have come than would take mostBehind, as after a stall, the queue runs late, in its order. One who has been
	// put off once is not again, short of mostInside. Any longer, and it would give up on a visit that had been paid for.
	// It then goes ahead of the rest, and is put off no more.
	mostBehind = 1250 * time.Millisecond
	mostInside = 2 * time.Second
	// A door that has turns booked, and hears from nobody for leastAway, has stalled or been cut off.
	leastAway = 2 * time.Second
	// A caller may have been told a turn that is not in the book, as when its reservation was lost. Such callers have doubtShare of the door,
	// saved up for excuseBurst.
	doubtShare  = 0.1
	excuseBurst = 5 * time.Second

	// A source that has made over household calls within callMemory is many viewers, or a flood. It has half the patience.
	household  = 8
	callMemory = 10 * time.Second
	// One who is refused, and calls again between these times without having asked, has no UDP to ask by.
	soonestAgain = 700 * time.Millisecond
	latestAgain  = 3 * time.Second
	// Telling those their turns takes a handshake of tellBytes and tellCPU. That may have tellShare of the host, saved up for tellBurst.
	tellBytes = 3200
	tellCPU   = 2 * time.Millisecond
	tellShare = 0.25
	tellBurst = time.Second
	// Those who come for the page have explainShare. That tells ten times as many as the whole upload could give the player to.
	explainShare = 0.05

	// An answer may be lost, so it is given up to mostRepeats more times. No more, or a forger could aim them at whoever waits.
	mostRepeats = 3
	// mostKept bounds the calls that are remembered, and the turns that are held.
	mostKept = 1 << 19
)

// Verdict is what becomes of a call.
type Verdict uint8

// The verdicts.
const (
	Enter  Verdict = iota // its visit may begin
	Refuse                // hang up at once
	Tell                  // it may go only as far as it must to be told the answer to [Door.Ask]
)

// Config is what a door's host can afford.
type Config struct {
	Upload   float64       // bytes a second, for all that is not video
	Cores    int           // that visits may use, or 0 for no limit
	Patience time.Duration // [UsualPatience] or [BriskPatience]
}

// Door is the state of one. Times must never decrease.
type Door struct {
	opened   mesh.Time
	patience time.Duration
	pace     pace
	book     book
	quotes   quotes
	clocks   []clock
	sources  map[mesh.Source]*source
	calls    queue // within callMemory

	busy       mesh.Time // until when the visits that have begun will take
	telling    mesh.Time // until when the share for telling is spoken for
	explaining mesh.Time // and the one for explaining
	excusing   mesh.Time // and for those who are not in the book
	heard      mesh.Time // when anyone last was
	back       mesh.Time // until when turns are held, since the door has been away
	counts     Counts
}

// Counts is what a door has done.
type Counts struct {
	Entered, Refused, Told int64 // calls, by verdict
	Quoted, Booked, Kept   int64 // turns
}

// New returns a door with nobody waiting.
func New(now mesh.Time, cfg Config) *Door {
	return &Door{
		opened: now, patience: cfg.Patience, pace: newPace(now, cfg), sources: map[mesh.Source]*source{}, heard: now,
		busy: now, telling: now - tellBurst, explaining: now - tellBurst, excusing: now - excuseBurst,
	}
}

// Call judges one from a source that has proved its address.
func (d *Door) Call(now mesh.Time, from mesh.Source) Verdict {
	d.forget(now)
	s := d.note(now, from)
	if s.direct && s.calls <= household && d.Crowded(now) && d.spurns(now, s) {
		return Refuse
	}
	asks, patience := s.unasked, d.patienceFor(now, s)
	t, held := d.useTurn(now, s, s.anyones(now))
	// A socket cannot show whose turn it is, so another viewer at its address may just have used its own.
	held = held || d.busy-now >= patience && s.isShared() && now < s.kept && d.excuses(now, Socket, doubtShare)
	if d.letIn(now, s, t, held, patience) {
		return Enter
	}
	s.unasked = asks // this refusal earns one, whether or not it was put off
	return d.refuse(now, s)
}

// spurns reports whether to refuse the socket of a source that has UDP. Its viewer tries one if its data channel is slow to open.
// After a stall thousands do, and each would take the place of three. So the first is put off, and any that already has been is refused.
func (d *Door) spurns(now mesh.Time, s *source) bool {
	if len(s.putOff) == 0 {
		if s.spurned {
			return false
		}
		_, held := d.useTurn(now, s, s.anyones(now))
		if !held {
			return false
		}
		s.spurned = true
		s.postpone(turn{})
	}
	d.pace.refusals++
	d.counts.Refused++
	return true
}

// letIn does so if the source would wait inside for less than some time, or if it held a turn, and that is not put off.
func (d *Door) letIn(now mesh.Time, s *source, t turn, held bool, patience time.Duration) bool {
	switch {
	case !held && d.busy-now >= patience:
		return false
	case held && d.putsOff(now, s, t):
		s.postpone(t)
		return false
	}
	d.busy = max(d.busy, now) + d.pace.each()
	d.counts.Entered++
	d.pace.audience++
	d.pace.ahead = int(max(d.counts.Booked-d.counts.Kept, 0))
	return true
}

// putsOff reports whether the door is too far behind to honour a turn now. A knock does not say which viewer at an address it is from,
// so where there are several, the new turn could go to the wrong one. Theirs are put off only as a last resort.
func (d *Door) putsOff(now mesh.Time, s *source, t turn) bool {
	switch inside := d.busy - now; {
	case t.rank == firm:
		return false
	case t.rank == putOff || s.isShared():
		return inside > mostInside
	case d.book.late.next > now+earliest:
		return inside >= earliest
	case t.rank == heldOver:
		return inside > mostInside
	default:
		return inside >= mostBehind
	}
}

// useTurn uses up the i'th of a source's turns, if it has that. With its last goes one more call soon after, in case the visit is cut short.
func (d *Door) useTurn(now mesh.Time, s *source, i int) (t turn, held bool) {
	t, held = s.take(i)
	if !held {
		held, s.returns = s.mayReturn(0), 0
		return turn{rank: heldOver}, held
	}
	d.counts.Kept++
	s.returns, s.kept = 1, now+latestAgain
	if now-t.at > latest { // this is that call
		s.returns, t.rank = 0, max(t.rank, heldOver)
	}
	if now-t.at > mostBehind { // after a stall, all who have firm turns would come at once
		t.rank = min(t.rank, putOff)
	}
	return t, true
}

// excuses reports whether a visit that is not in the book may count as having a turn. All such together have a share of the door.
func (d *Door) excuses(now mesh.Time, way Way, share float64) bool {
	if d.excusing > now {
		return false
	}
	cost := float64(d.pace.each()) * costs[way].bytes / d.pace.usual.bytes
	d.excusing = max(d.excusing, now-excuseBurst) + time.Duration(cost/share)
	return true
}

func (d *Door) patienceFor(now mesh.Time, s *source) time.Duration {
	heavy := s.calls > household
	switch {
	case d.Crowded(now), now < d.book.late.next, heavy && d.book.heavy.next > now+d.patience:
		return gap
	case heavy:
		return d.patience / 2
	}
	return d.patience
}

func (d *Door) refuse(now mesh.Time, s *source) Verdict {
	since, heavy := now-s.refused, s.calls > household
	if s.unasked == 0 || since >= latestAgain {
		s.refused, since = now, 0
	}
	s.repeats = mostRepeats
	d.pace.refusals++
	if since < soonestAgain || d.telling > now || heavy && d.telling > now-tellBurst/2 {
		s.unasked++
		d.counts.Refused++
		return Refuse
	}
	d.telling = max(d.telling, now-tellBurst) + d.pace.telling(tellShare)
	d.counts.Told++
	return Tell
}

// MayExplain reports whether [Door.Explain] would.
func (d *Door) MayExplain(now mesh.Time, from mesh.Source) bool {
	s := d.sources[from]
	return d.explaining <= now && s != nil && s.calls <= household
}

// Explain turns a refusal into a [Tell], for a caller that cannot ask, unless that would take too much of the upload.
func (d *Door) Explain(now mesh.Time, from mesh.Source) bool {
	if !d.MayExplain(now, from) {
		return false
	}
	d.explaining = max(d.explaining, now-tellBurst) + d.pace.telling(explainShare)
	d.counts.Told++
	return true
}

// Ask returns how long a source is to wait before it calls again. If it is not ok, it must not be answered.
// Each refusal earns one turn. A question that is repeated gets the same again, unless that may be another viewer's.
func (d *Door) Ask(now mesh.Time, from mesh.Source) (wait time.Duration, ok bool) {
	d.forget(now)
	s := d.sources[from]
	switch {
	case s == nil:
		return 0, false
	case s.unasked > 0:
		s.unasked--
		d.counts.Booked++
		return d.turnFor(now, from, s) - now, true
	case s.repeats == 0 || len(s.turns) == 0:
		return 0, false
	case !s.isShared() || now < s.sooner:
		s.repeats--
		return max(s.turns[0].at-now, 0), true
	case now < s.moved && d.excuses(now, Direct, doubtShare): // this may be the one that was put off
		s.repeats--
		d.counts.Booked++
		return d.book.putOff(now, d.busy-UsualPatience, from, s, d.pace.lateTurn()) - now, true
	}
	return 0, false
}

func (d *Door) turnFor(now mesh.Time, from mesh.Source, s *source) mesh.Time {
	if len(s.putOff) == 0 {
		return d.book.add(now, d.firstFree(now), from, s, d.spacing(now))
	}
	book := d.book.putOff
	if s.putOff[0] >= putOff {
		book = d.book.putOffAgain
	}
	s.putOff, s.moved = s.putOff[1:], now+UsualPatience
	return book(now, d.busy-UsualPatience, from, s, d.pace.lateTurn())
}

// spacing returns the time from one turn to the next, at the end of the queue.
func (d *Door) spacing(now mesh.Time) time.Duration {
	if d.quotes.resumed > 0 && now < d.opened+resumedFor {
		return d.quotes.resumed
	}
	if now < d.book.late.next {
		return min(d.pace.booking(d.Wait(now)), d.pace.lateTurn())
	}
	return d.pace.booking(d.Wait(now))
}

// Spacing returns that time, leaving out any passing shortage of upload.
func (d *Door) Spacing(now mesh.Time) time.Duration { return min(d.spacing(now), d.pace.lateTurn()) }

// firstFree returns the earliest that a turn can be, if none is booked.
func (d *Door) firstFree(now mesh.Time) mesh.Time { return max(now, d.busy, d.book.late.next) }

// note remembers a call.
func (d *Door) note(now mesh.Time, from mesh.Source) *source {
	s := d.sources[from]
	if s == nil {
		s = new(source)
		d.sources[from] = s
	}
	s.calls++
	d.calls = append(d.calls, entry{source: from, at: now})
	return s
}

// forget lets go of the calls and turns that are past, and of sources that then have neither.
func (d *Door) forget(now mesh.Time) {
	d.pace.advance(now)
	for d.calls.due(now-callMemory) || len(d.calls) >= mostKept {
		from := d.calls.pop().source
		s := d.sources[from]
		s.calls--
		s.unasked, s.returns = min(s.unasked, s.calls), min(s.returns, s.calls)
		s.putOff = s.putOff[:min(len(s.putOff), s.unasked)]
		d.release(from, s)
	}
	for e := range d.book.past(d.lapsed(now)) {
		s := d.sources[e.source]
		if missed := d.book.settle(s, e.at); missed && now-e.at < callMemory && len(d.calls) < mostKept {
			d.note(now, e.source).returns = 1 // its computer may only have stalled
		}
		d.release(e.source, s)
	}
}

// lapsed returns the time up to which turns can no longer be kept.
func (d *Door) lapsed(now mesh.Time) mesh.Time {
	if now-d.heard > leastAway {
		d.back = now + latest
	}
	if d.heard = now; now < d.back {
		return now - longestAway
	}
	return now - latest
}

func (d *Door) release(from mesh.Source, s *source) {
	if s != nil && s.calls == 0 && len(s.turns) == 0 {
		delete(d.sources, from)
	}
}

// SetUpload replaces [Config.Upload].
func (d *Door) SetUpload(now mesh.Time, upload float64) {
	d.pace.advance(now)
	d.pace.offered = upload
}

// Spent takes bytes of that upload which have left, for visits or for anything else.
func (d *Door) Spent(bytes int) { d.pace.spent += float64(bytes) }

// Began takes a visit as it begins, and how long it was kept waiting inside. If that is longer
// than the door meant, its host is short of something, such as CPU, and fewer are let in.
func (d *Door) Began(now mesh.Time, waited time.Duration, way Way) {
	d.pace.advance(now)
	d.pace.begin(now, waited, way)
	if waited > max(d.busy-now, 0)+UsualPatience/2 {
		d.busy = max(d.busy, now+min(waited, mostBehind))
	}
}

// Behind takes how many visits are really waiting inside, and for how long the upload is overdrawn. Refusals may have taken all of it.
// That overrules the door's own reckoning, which would leave the host idle after a spell of dear visits.
func (d *Door) Behind(now mesh.Time, visits int, overdrawn time.Duration) {
	measured := now + min(overdrawn+time.Duration(visits)*d.pace.each(), mostInside+earliest)
	d.busy = min(max(d.busy, measured), measured+2*gap)
}

// Work returns how long the host's cores need for a visit, as far as the door knows.
func (d *Door) Work(way Way) time.Duration { return d.pace.cpu.span(costs[way].cpu) }

// Crowded reports whether there is a queue, so that what is spent on one visitor keeps another waiting. No one source can make it so.
func (d *Door) Crowded(now mesh.Time) bool { return d.Wait(now) > d.patience }

// Wait returns how long a newcomer would be told to wait.
func (d *Door) Wait(now mesh.Time) time.Duration {
	return max(d.book.light.next-now, d.book.late.next-now, 0)
}

// Counts returns what the door has done so far.
func (d *Door) Counts() Counts { return d.counts }
