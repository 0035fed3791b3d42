//go:build !race

package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// limitLines gives the video between each pair of members a line of so many bits a second.
func (w *world) limitLines(bits float64) {
	free := map[[2]string]time.Duration{}
	w.tap = func(from, to string, message []byte) bool {
		if kind := ledger.RaftType(message); len(message) < 10_000 && !ledger.IsCopy(message) && kind != "MsgApp" && kind != "MsgSnap" {
			return false
		}
		pair := [2]string{from, to}
		free[pair] = max(free[pair], w.now) + time.Duration(float64(8*len(message))/bits*float64(sec))
		for _, n := range w.nodes {
			if l := n.ledger; n.cfg.Self == to && l != nil {
				w.after(free[pair]-w.now+w.latency(), func() {
					if n.ledger == l {
						n.call(func(now mesh.Time) { l.Receive(now, from, message) })
					}
				})
			}
		}
		return true
	}
}

// feedInFull hands the leader a segment of the ladder's whole size each second, for so many seconds.
func (w *world) feedInFull(seconds int) {
	for range seconds {
		h := segment(int(w.now / sec))
		h.Layers = h.Layers[:1]
		for _, kbps := range w.format.Ladder[1:] {
			h.Layers = append(h.Layers, make([]byte, kbps*1000/8))
		}
		if n := w.leader(); n != nil {
			n.call(func(now mesh.Time) { n.ledger.Submit(now, h, func(ledger.Receipt, error) {}) })
		}
		w.run(sec)
	}
}

// The copy of the log holds a whole delay's video, so it takes seconds on a line that carries the stream with ease.
func TestAMemberCatchesUpOverALineThatIsSeveralTimesTheStream(t *testing.T) {
	for _, c := range []struct {
		delay time.Duration
		mbps  float64
	}{{8 * sec, 100}, {8 * sec, 20}, {8 * sec, 15}, {8 * sec, 10}, {30 * sec, 30}} {
		w := newWorld(1, 3, ledger.WithLadder(stream.Format{Segment: sec, Delay: c.delay}))
		w.limitLines(c.mbps * 1e6)
		w.startAll()
		w.run(sec)
		w.feedInFull(int(c.delay/sec) + 4)
		n := w.follower()
		n.kill()
		w.feedInFull(2)
		n.start()
		w.feedInFull(30)
		if s := n.status(); s.Problem != nil || s.Last.Seq+2 < w.audit.last || w.audit.broken != nil {
			t.Errorf("with a delay of %v and %v Mbps, it is at %d of %d after 30 s: %v %v", c.delay, c.mbps, s.Last.Seq, w.audit.last, s.Problem, w.audit.broken)
		}
	}
}

// Raft probes a follower after each election, and sends the entry again at each heartbeat until it is answered.
func TestAGroupChangesItsLeaderOverALineThatIsSeveralTimesTheStream(t *testing.T) {
	for _, mbps := range []float64{100, 40, 20, 10} {
		for phase := 50 * ms; phase < sec; phase += 200 * ms {
			w := newWorld(uint64(phase), 3, ledger.WithLadder(stream.Format{Segment: sec, Delay: 8 * sec}))
			w.limitLines(mbps * 1e6)
			w.startAll()
			w.run(sec)
			w.feedInFull(4)
			w.after(phase, w.leader().kill)
			w.feedInFull(20)
			if lead := w.leastLead(2); w.audit.last < 22 || lead < w.format.Delay-2*sec {
				t.Errorf("at %v Mbps and a phase of %v, %d of 24 went out, and one had %v to spread", mbps, phase, w.audit.last, lead)
			}
		}
	}
}

// Its beacons get through, so the member is in touch with the others all the while.
func TestAMemberOnALineSlowerThanTheStreamWithdrawsUntilItHasCaughtUp(t *testing.T) {
	for _, mbps := range []float64{0.3, 3} {
		w := newWorld(1, 3, ledger.WithLadder(stream.Format{Segment: sec, Delay: 8 * sec}))
		w.startAll()
		w.run(sec)
		w.feedInFull(4)
		slow := w.follower()
		w.limitLines(mbps * 1e6)
		limit := w.tap
		w.tap = func(from, to string, message []byte) bool { return to == slow.cfg.Self && limit(from, to, message) }
		for second := range 15 {
			w.feedInFull(1)
			for _, n := range w.nodes {
				s := n.status()
				if fit := s.Problem == nil && s.Serving; fit && s.Last.Seq+2 < w.audit.last || !fit && n != slow {
					t.Fatalf("at %v Mbps, after %d s, %s is at %d of %d, and says: %v", mbps, second, n.cfg.Self, s.Last.Seq, w.audit.last, s.Problem)
				}
			}
		}
		if s := slow.status(); !errors.Is(s.Problem, ledger.ErrCatchingUp) || s.Serving {
			t.Errorf("at %v Mbps, it is at %d of %d, and says: %v", mbps, s.Last.Seq, w.audit.last, s.Problem)
		}
		w.tap = nil
		w.feedInFull(3)
		if s := slow.status(); s.Problem != nil || !s.Serving || s.Last.Seq != w.audit.last {
			t.Errorf("with its line of %v Mbps mended, it is at %d of %d, and says: %v", mbps, s.Last.Seq, w.audit.last, s.Problem)
		}
	}
}

// throttle gives each of some members one uplink, on which a copy of a segment takes so long. Heartbeats and beacons are not held up.
func (w *world) throttle(each time.Duration, slow ...*node) {
	free := map[string]time.Duration{}
	w.tap = func(from, to string, message []byte) bool {
		if bytes.Contains(message, video("", 0)[1]) && slices.ContainsFunc(slow, func(n *node) bool { return n.cfg.Self == from }) {
			free[from] = max(free[from], w.now) + each
			w.arrival[link{from, to, ledger.Bulk}] = free[from]
		}
		return false
	}
}

func TestAMemberWhoseUplinkIsSlowerThanTheStreamHoldsNoSegmentForTwoSeconds(t *testing.T) {
	t.Parallel()
	for name, choose := range map[string]func(*world) *node{"leader": (*world).leader, "follower": (*world).follower} {
		for _, each := range []time.Duration{1200 * ms, time.Minute} {
			longest := time.Duration(0)
			for seed := range 10 {
				w := onAir(uint64(seed), 3+2*(seed%2))
				w.audit.quorum, w.encoders[0].target = 0, seed/2
				w.throttle(each, choose(w))
				w.run(10 * sec)
				longest = max(longest, format.Delay-w.leastLead(2))
				if err := w.audit.finish(false); err != nil || int(w.audit.last) < w.encoders[0].made-1 || longest > 2*sec {
					t.Errorf("seed %d: with a %s that takes %v, %d of %d went out, and one waited %v (%v)", seed, name, each, w.audit.last, w.encoders[0].made, longest, err)
					break
				}
			}
			t.Logf("a %s that takes %v: the longest wait was %v", name, each, longest)
		}
	}
}

// No other leader would do better, or none can be elected. The line carries four fifths of the stream.
func TestAGroupWithOnlySlowLinesSendsWhatTheyCarry(t *testing.T) {
	t.Parallel()
	for dead := range 2 {
		w := newWorld(1, 3, ledger.WithLadder(stream.Format{Segment: sec, Delay: 8 * sec}))
		w.startAll()
		w.run(sec)
		if w.feedInFull(4); dead > 0 {
			w.follower().kill()
		}
		before := w.audit.last
		w.limitLines(0.8 * 8 * (w.format.Rate(stream.MaxLayers) - w.format.Rate(1)))
		w.feedInFull(60)
		if t.Log(dead, w.audit.last-before); w.audit.last-before < 40 || w.audit.broken != nil {
			t.Errorf("with %d dead, %d of 60 went out (%v)", dead, w.audit.last-before, w.audit.broken)
		}
	}
}

// The line is faster than the stream, but not fast enough for a segment to be forwarded and then saved before the next is ready.
func TestAnEncoderIsSentOnFromAMemberThatTakesMostOfASegmentToForwardIt(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	slow := w.follower()
	w.audit.quorum, w.encoders[0].target = 0, slices.Index(w.nodes, slow)
	w.syncing = func() time.Duration { return 350 * ms }
	w.throttle(750*ms, slow)
	w.run(30 * sec)
	if w.wantKept(t, false); w.leastLead(2) < format.Delay-2*sec {
		t.Errorf("a segment had only %v to spread", w.leastLead(2))
	}
}

// Its heartbeats wait behind the video, so the others go on hearing from it long after it has stopped sending them.
func TestASlowLeaderIsReplacedThoughItsHeartbeatsAreQueued(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	slow, queued := w.leader(), time.Duration(0)
	w.audit.quorum, w.encoders[0].target = 0, slices.Index(w.nodes, slow)
	w.throttle(time.Minute, slow)
	throttled := w.tap
	w.tap = func(from, to string, message []byte) bool {
		if from == slow.cfg.Self {
			queued = min(queued+20*ms, 1400*ms)
			w.arrival[link{from, to, ledger.Quick}] = w.now + queued
		}
		return queued == 1400*ms && throttled(from, to, message)
	}
	w.run(8 * sec)
	if w.wantKept(t, false); w.leastLead(2) < format.Delay-2700*ms {
		t.Errorf("a segment had only %v to spread", w.leastLead(2))
	}
}

func TestAMemberThatWasAwayCatchesUpOnALineWithLittleToSpare(t *testing.T) {
	t.Parallel()
	for _, times := range []float64{1.3, 1.6} {
		for _, killed := range []bool{false, true} {
			w := newWorld(1, 3, stream.Format{Segment: sec, Delay: 8 * sec, Ladder: []int{400, 1000}})
			w.startAll()
			w.feedInFull(3)
			n := w.follower()
			w.limitLines(times * 1e6)
			limit := w.tap
			w.tap = func(from, to string, message []byte) bool {
				return to == n.cfg.Self && !w.cut[[2]string{from, to}] && n.ledger != nil && limit(from, to, message)
			}
			if w.isolate(n, true); killed {
				n.kill()
			}
			w.feedInFull(15)
			w.isolate(n, false)
			n.start()
			w.feedInFull(45)
			if s := n.status(); s.Problem != nil || s.Last.Seq+1 < w.audit.last || w.audit.broken != nil {
				t.Errorf("on %v times the stream (killed: %v), it is at %d of %d: %v %v", times, killed, s.Last.Seq, w.audit.last, s.Problem, w.audit.broken)
			}
		}
	}
}

func TestNoMemberIsRetiredBesideOneThatCannotKeepUp(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, format)
	w.startAll()
	w.feedInFull(3)
	leader, slow := w.leader(), w.follower()
	w.limitLines(1e5)
	limit := w.tap
	w.tap = func(from, to string, message []byte) bool { return to == slow.cfg.Self && limit(from, to, message) }
	w.feedInFull(6)
	well := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != leader && n != slow })]
	if err := leader.amend(ledger.Amendment{Remove: well.cfg.Self}); !errors.Is(err, ledger.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}

// lapse holds up what one member sends another by the quick lane for a time, as TCP does after a loss.
func (w *world) lapse(from, to *node, d time.Duration) {
	on := link{from.cfg.Self, to.cfg.Self, ledger.Quick}
	w.arrival[on] = max(w.arrival[on], w.now+d)
}

// lapsesInTurn has the followers lose a leader for so long, one after another, so that none calls an election while another would vote.
func (w *world) lapsesInTurn(leader *node, d, every time.Duration) {
	turn := 0
	var next func()
	next = func() {
		if turn++; w.nodes[turn%len(w.nodes)] == leader {
			turn++
		}
		w.lapse(leader, w.nodes[turn%len(w.nodes)], d)
		w.after(every, next)
	}
	next()
}

// A lossy line fails each follower at a different moment. Those that it has left behind, or lost for a moment, can still elect another leader.
func TestALeaderOnALossyLineIsReplacedBeforeASegmentIsLate(t *testing.T) {
	t.Parallel()
	for _, each := range []time.Duration{800 * ms, 1400 * ms, time.Minute} {
		longest := time.Duration(0)
		for seed := range 6 {
			w := onAir(uint64(seed), 3)
			slow := w.leader()
			w.audit.quorum, w.encoders[0].target = 0, seed
			w.run(w.between(0, sec))
			w.lapsesInTurn(slow, 500*ms, 550*ms)
			w.throttle(each, slow)
			w.run(8 * sec)
			longest = max(longest, format.Delay-w.leastLead(2))
			if err := w.audit.finish(false); err != nil || w.leader() == slow || longest > 1500*ms {
				t.Errorf("seed %d: with a leader that takes %v, a segment waited %v (%v)", seed, each, longest, err)
			}
		}
		t.Logf("a leader that takes %v: the longest wait was %v", each, longest)
	}
}

// The leader cannot get it to one follower at all, and then slows down to the other.
func TestAFollowerThatALeaderHasLeftBehindHelpsToReplaceIt(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	slow := w.leader()
	w.audit.quorum, w.encoders[0].target = 0, slices.Index(w.nodes, slow)
	w.arrival[link{slow.cfg.Self, w.follower().cfg.Self, ledger.Bulk}] = w.now + time.Minute
	w.run(4 * sec)
	w.throttle(time.Minute, slow)
	w.run(8 * sec)
	if err := w.audit.finish(false); err != nil || int(w.audit.last) < w.encoders[0].made-1 || w.leastLead(2) < format.Delay-2*sec {
		t.Errorf("%d of %d went out, and one had only %v to spread (%v)", w.audit.last, w.encoders[0].made, w.leastLead(2), err)
	}
}

func TestALeaderThatKeepsUpIsKept(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(w *world, leader, follower *node){
		"lapses that hold up no segment": func(w *world, leader, _ *node) { w.lapsesInTurn(leader, 400*ms, sec) },
		"a slow line":                    func(w *world, leader, _ *node) { w.throttle(400*ms, leader) },
		"long paths":                     func(w *world, _, _ *node) { w.latency = func() time.Duration { return 150 * ms } },
		"slow disks":                     func(w *world, _, _ *node) { w.syncing = func() time.Duration { return 700 * ms } },
		"one bad follower": func(w *world, leader, follower *node) {
			w.arrival[link{leader.cfg.Self, follower.cfg.Self, ledger.Bulk}] = w.now + time.Minute
			w.lapsesInTurn(leader, 400*ms, sec)
		},
	} {
		w := onAir(1, 3)
		leader := w.leader()
		w.audit.quorum, w.encoders[0].target = 0, slices.Index(w.nodes, leader)
		spoil(w, leader, w.follower())
		for range 200 {
			if w.run(100 * ms); w.leader() != leader {
				t.Errorf("with %s, it lost the lead after %v", name, w.now)
				break
			}
		}
	}
}

// Neither follower can be elected, since they cannot hear each other and lack the last entry.
func TestALeaderThatIsBlamedStandsAgainIfNobodyElseCan(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	slow := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == slow })
	w.audit.quorum, w.encoders[0].target = 0, slices.Index(w.nodes, slow)
	w.isolate(others[0], true)
	w.isolate(slow, false)
	w.tap = func(from, _ string, message []byte) bool {
		return from == slow.cfg.Self && ledger.RaftType(message) != ""
	}
	w.run(3 * sec)
	w.tap = nil
	if w.run(sec); w.leader() == nil {
		t.Error("there is no leader a second after the line was mended")
	}
}
