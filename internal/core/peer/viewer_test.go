package peer_test

import (
	"bytes"
	"cmp"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const (
	ann, bob, cat, dan, eve = script.Ann, script.Bob, script.Cat, script.Dan, script.Eve

	// goodput is the part of an upload that can be video, on the plain wire.
	goodput = 0.9

	everything = ^stream.Set(0)
)

// viewer is the peer under test, with a tracker and some parents played by the
// test. Whatever the story, it fails the test if the peer plays a wrong byte,
// plays late or out of order.
type viewer struct {
	*script.Scene
	*peer.Peer
	show      *script.Broadcast
	skew      time.Duration        // how far the viewer's clock is ahead of the origin's
	stood     time.Duration        // for which it has stood still
	offAir    mesh.Time            // when segments stopped coming, if they have
	paused    bool                 // because the feed did, so that the origin promises a pause
	oldest    uint32               // that parents hold
	cover     float64              // the upload behind what parents report as the supply, in base layers
	refuses   func(wire.Want) bool // what every parent is too busy for
	deceived  bool                 // it may have been told the wrong time
	far       time.Duration        // its longest round trip to a tracker, by which it may play early
	trackers  int
	comeBack  time.Duration // the wait that they ask for
	noTracker bool
	where     wire.Whereabouts     // that they say it is
	slept     func() time.Duration // its driver's count
	parents   []*parent
	dialled   int // how many of the peer's dials have been dealt with

	picture []byte      // the layers of each segment played, as digits; 0 is a skip
	last    uint32      // the number of the last of them
	unused  [2]uint32   // numbers from the first to before the second need no report
	skips   []uint32    // the numbers that were skipped as segments' own
	missed  []mesh.Time // the deadlines reported with no number
	states  []mesh.State
	reason  status.Reason
}

// parent is a scripted neighbour. Unless told otherwise it is honest, and has
// every piece the moment that the origin does.
type parent struct {
	addr       mesh.Addr
	holds      func(stream.Segment) stream.Set
	serve      func(stream.Segment, int) []byte // returns nil to stay silent
	report     func(*wire.Report)
	late       time.Duration // its adverts, by their stamps
	gone       bool
	subscribed bool
	cutOff     bool      // so that it passes on no promise
	promised   mesh.Time // by the last that it did
}

func nothing(wire.Want) bool { return false }

// onStandby is what a full mesh has no upload for.
func onStandby(w wire.Want) bool { return w.Standby }

func newViewer(t testing.TB, parents ...mesh.Addr) *viewer {
	v := &viewer{Scene: script.NewScene(t), show: script.Final(), cover: 10, trackers: 1, comeBack: time.Minute}
	for _, addr := range parents {
		v.parents = append(v.parents, &parent{
			addr:   addr,
			holds:  func(stream.Segment) stream.Set { return everything },
			serve:  func(seg stream.Segment, piece int) []byte { return seg.Pieces[piece] },
			report: func(*wire.Report) {},
		})
	}
	v.Hear, v.refuses = v.answer, nothing
	return v
}

// join starts the peer, with upload for the given number of base layers.
func (v *viewer) join(upload float64) *viewer {
	v.Now += v.skew
	cfg := peer.Config{Stream: v.show.Identity, Trackers: v.trackers, Self: script.Me, Upload: upload * v.show.Format.Rate(1)}
	cfg.Slept = v.slept
	v.Peer = peer.New(v.Now, cfg, v.Scene, v, v.Rand)
	v.Machine = v.Peer
	return v
}

// watching returns a viewer that has been playing every layer for a while.
func watching(t testing.TB, parents ...mesh.Addr) *viewer {
	v := newViewer(t, parents...).join(10)
	v.run(20 * time.Second)
	v.wantLately("333")
	return v
}

func (v *viewer) parent(addr mesh.Addr) *parent {
	if i := slices.IndexFunc(v.parents, func(q *parent) bool { return q.addr == addr }); i >= 0 {
		return v.parents[i]
	}
	return nil
}

func (v *viewer) contacts() (addrs []mesh.Addr) {
	for _, q := range v.parents {
		addrs = append(addrs, q.addr)
	}
	return addrs
}

func (v *viewer) originTime() mesh.Time { return v.Now - v.skew }

func (v *viewer) live() stream.Segment {
	return v.show.Segment(v.show.Live(cmp.Or(v.offAir, v.originTime())))
}

// run lets time pass, while parents answer dials and advertise what they hold.
func (v *viewer) run(d time.Duration) {
	for end := v.Now + d; v.Now < end; {
		v.Run(min(end-v.Now, 200*time.Millisecond))
		for ; v.dialled < len(v.Dialled); v.dialled++ {
			if q := v.parent(v.Dialled[v.dialled]); q != nil && !q.gone {
				v.Connect(q.addr)
			}
		}
		for _, q := range v.parents {
			if q.subscribed && !q.gone {
				v.advertise(q)
				v.passOnPromise(q)
			}
		}
	}
}

// pause stops the feed.
func (v *viewer) pause() { v.offAir, v.paused = v.originTime(), true }

// resume has the next number made now.
func (v *viewer) resume() {
	v.show.Broke = v.live().Seq
	v.show.First -= v.show.Live(v.originTime()) - (v.show.Broke + 1)
	v.offAir, v.paused = 0, false
}

// promise returns the origin's latest, if it is giving any.
func (v *viewer) promise() (*wire.Notice, bool) {
	if !v.paused {
		return nil, false
	}
	n, given := v.show.Promise(v.originTime(), v.live().Mark())
	return &n, given
}

func (v *viewer) passOnPromise(q *parent) {
	if n, given := v.promise(); given && !q.cutOff && n.Until != q.promised {
		q.promised = n.Until
		v.Say(q.addr, n)
	}
}

// introduce has a tracker give an answer, and then the origin's promise.
func (v *viewer) introduce(tracker mesh.Addr, m *wire.Introduction) {
	v.Say(tracker, m)
	if n, given := v.promise(); given {
		v.Say(tracker, n)
	}
}

func (v *viewer) wipe() { v.Wipe(); v.dialled = 0 }

func (v *viewer) advertise(q *parent) {
	f, live := v.show.Format, v.live().Seq
	supply := v.cover * goodput * f.Rate(1)
	m := wire.Advert{Sent: wire.StampAt(v.Now + v.stood - q.late), HasReport: true}
	m.Report = wire.Report{Upload: 1e6, Share: supply / float64(len(v.parents)), Supply: supply, Yield: 0.8, Aim: len(f.Ladder)}
	q.report(&m.Report)
	for seq := max(live+1-min(uint32(f.Window()), live), v.show.First, v.oldest); seq-1 != live; seq++ {
		if seg := v.show.Segment(seq); seg.Due > v.originTime() {
			m.Holdings = append(m.Holdings, wire.Holding{Seq: seq, Pieces: q.holds(seg) & seg.Upto(stream.MaxLayers)})
		}
	}
	v.Say(q.addr, &m)
}

func (v *viewer) answer(f script.Sent) {
	if m, ok := f.Message().(*wire.Hello); ok && !v.noTracker {
		v.introduce(f.To, &wire.Introduction{
			Nonce: m.Nonce, Clock: v.show.Format.Clock, Time: v.originTime(), ComeBack: v.comeBack,
			Newest: v.live().Mark(), Jumped: v.live().Jumped(), Contacts: v.contacts(), Where: v.where,
		})
	}
	q := v.parent(f.To)
	if q == nil || q.gone {
		return
	}
	switch m := f.Message().(type) {
	case *wire.Subscribe:
		if live := v.live(); live.Seq >= m.Beyond {
			v.Give(q.addr, live, stream.ManifestPiece)
		}
		q.subscribed = true
		v.advertise(q)
	case *wire.Request:
		for _, w := range m.Wants {
			if w.Seq > v.live().Seq {
				continue
			}
			if v.refuses(w) {
				v.Say(q.addr, &wire.Refusal{Refs: []wire.Ref{w.Ref}})
			} else if data := q.serve(v.show.Segment(w.Seq), w.Piece); data != nil {
				v.GiveAs(q.addr, w.Ref, data)
			}
		}
	case wire.Kind:
		q.subscribed = q.subscribed && m != wire.KindUnsubscribe
	}
}

// mostEarly allows a viewer that is far from the trackers a round trip, and an eighth of a segment for its timer and drift.
func (v *viewer) mostEarly() time.Duration {
	if segment := v.show.Format.Segment; v.far <= segment {
		return segment
	}
	return v.far + v.show.Format.Segment/8
}

// Play implements [peer.Player].
func (v *viewer) Play(_ mesh.Time, p peer.Play) {
	if len(v.picture) > 0 && p.Seq != v.last+1 && (v.last+1 < v.unused[0] || p.Seq > v.unused[1] || p.Seq <= v.last) {
		v.T.Errorf("segment %d followed %d", p.Seq, v.last)
	}
	v.picture, v.last = append(v.picture, '0'+byte(p.Layers)), p.Seq
	if p.Layers == 0 {
		if p.Unused == 0 {
			v.skips = append(v.skips, p.Seq)
		}
		return
	}
	genuine := v.show.Segment(p.Seq)
	if late := v.originTime() - genuine.Due; !v.deceived && (late > 100*time.Millisecond || late < -v.mostEarly()) {
		v.T.Errorf("segment %d was played %v after it was due", p.Seq, late)
	}
	if !v.deceived && genuine.Due <= v.lastMissed() {
		v.T.Errorf("segment %d was played after its deadline was reported as missed", p.Seq)
	}
	for j := range p.Layers {
		if !slices.EqualFunc(p.Segment.Layer(j), genuine.Layer(j), bytes.Equal) {
			v.T.Errorf("layer %d of segment %d is not the broadcaster's", j, p.Seq)
		}
	}
}

// Missed implements [peer.DeadlineWatcher].
func (v *viewer) Missed(_, due mesh.Time) {
	if early := due - v.originTime(); !v.deceived && (early > v.mostEarly() || due <= v.lastMissed()) || v.reason == status.Paused {
		v.T.Errorf("a deadline was reported %v early, %v after the last, by a viewer that says %v", early, due-v.lastMissed(), v.reason)
	}
	v.missed = append(v.missed, due)
}

func (v *viewer) lastMissed() mesh.Time {
	if len(v.missed) == 0 {
		return 0
	}
	return v.missed[len(v.missed)-1]
}

// Status implements [peer.Player].
func (v *viewer) Status(_ mesh.Time, r status.Reason) {
	if r.State() != v.reason.State() {
		v.states = append(v.states, r.State())
	}
	v.reason = r
}

func (v *viewer) wantReason(r status.Reason) {
	v.T.Helper()
	if v.reason != r {
		v.T.Fatalf("the viewer was told %v because of %v, want %v", v.states, v.reason, r)
	}
}

func (v *viewer) wantLately(layers string) {
	v.T.Helper()
	if !bytes.HasSuffix(v.picture, []byte(layers)) {
		v.T.Fatalf("played %q, want it to end in %q", v.picture, layers)
	}
}

func (v *viewer) wantState(s mesh.State) {
	v.T.Helper()
	if len(v.states) == 0 || v.states[len(v.states)-1] != s {
		v.T.Fatalf("the viewer was told %v, want %v last", v.states, s)
	}
}

// wantUnbroken checks that there has been a picture, and no skip since.
func (v *viewer) wantUnbroken() {
	v.T.Helper()
	if len(v.picture) == 0 || slices.Contains(v.picture, '0') {
		v.T.Fatalf("played %q", v.picture)
	}
}

// shuns reports whether the peer now hangs up on a node that asks to be its
// child, without even the courtesy of a Dismiss.
func (v *viewer) shuns(addr mesh.Addr) bool {
	v.wipe()
	v.Say(addr, v.show.Subscribe(0))
	return v.HungUp(addr) && len(v.Sent) == 0 && mesh.Bars(v.Machine, v.Now, addr)
}
