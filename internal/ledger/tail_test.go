package ledger_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

// lagging returns a group on air with a match, whose encoder has each segment ready so long after its first picture. The first was made at began.
func lagging(t *testing.T, members int, lag time.Duration) (w *world, e *encoder) {
	w = newWorld(1, members, format)
	w.startAll()
	w.run(3 * sec)
	w.leader().obey(t, w.fixture("one"))
	e = w.addEncoder(lag)
	e.began = w.now
	w.run(lag + 2*sec)
	w.leader().obey(t, w.order(programme.Start, "one"))
	w.run(lag + 5*sec)
	return w, e
}

// madeAt returns when the first picture of one of an encoder's segments was made.
func (e *encoder) madeAt(seq uint32) time.Duration {
	var index time.Duration
	fmt.Sscanf(e.w.audit.video[seq], e.name+"/%d", &index)
	return e.began + index*e.w.format.Segment
}

// wantEndedAt requires a match to be sealed, with a last segment that has a moment.
func (e *encoder) wantEndedAt(t *testing.T, m programme.Match, at time.Duration) {
	t.Helper()
	const slack = 50 * ms // for the order to reach the leader
	if made := e.madeAt(m.Last); !m.Sealed() || m.Short != 0 || made > at+slack || made+sec < at-slack || e.w.audit.manifests[m.Last].Match != m.ID {
		t.Errorf("it was ended at %v, and its last segment is from %v: %+v", at, made, m)
	}
}

func TestAMatchEndsWithTheSegmentThatWasBeingMadeWhenItWasEnded(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{sec, 13 * sec} {
		for phase := time.Duration(0); phase < sec; phase += 300 * ms {
			w, e := lagging(t, 1, lag)
			w.run(phase)
			n, at := w.nodes[0], w.now
			if n.ask(w.order(programme.End, "")); n.status().Programme.OnAir() {
				t.Error("it is still on air")
			}
			w.run(lag + 20*sec)
			m, _ := n.status().Programme.Latest()
			e.wantEndedAt(t, m, at)
			if bill, _ := programme.Decode(n.posts[len(n.posts)-1].Body); m.Last != w.audit.last || bill.Matches[0].Last != m.Last {
				t.Errorf("it went on to %d, and viewers are told %+v", w.audit.last, bill)
			}
		}
	}
}

func TestATailOutlivesTheLeaderAndIsKeptApartFromTheNextMatch(t *testing.T) {
	t.Parallel()
	w, e := lagging(t, 3, 13*sec)
	ended := w.now
	w.leader().ask(w.order(programme.End, ""))
	w.run(4 * sec)
	started := w.now
	w.leader().ask(w.order(programme.Start, "two"))
	w.leader().kill()
	w.run(20 * sec)
	w.wantKept(t, false)
	p := w.leader().status().Programme
	e.wantEndedAt(t, p.Matches[0], ended)
	if two := p.Matches[1]; two.First != p.Matches[0].Last+1 || e.madeAt(two.First) < started || e.madeAt(two.First) > started+sec+50*ms {
		t.Errorf("it was started at %v, and its first segment is from %v: %+v", started, e.madeAt(two.First), two)
	}
}

// A playlist that has been ended cannot be taken back.
func TestViewersAreNotToldOfAnEndUntilTheLastSegmentIsKnown(t *testing.T) {
	for name, fault := range map[string]func(*world, *encoder){
		"no fault":            func(*world, *encoder) {},
		"the feed is held up": func(w *world, e *encoder) { w.cut[[2]string{e.name, "member0"}] = true; w.run(9 * sec); clear(w.cut) },
		"the encoder dies":    func(_ *world, e *encoder) { e.stopped = true },
		"the next is started": func(w *world, _ *encoder) { w.nodes[0].ask(w.order(programme.Start, "two")) },
		"a restore":           func(w *world, _ *encoder) { w.nodes[0].comeBack(w.nodes[0].disk.Copy(), 0) },
	} {
		w, e := lagging(t, 1, 13*sec)
		n := w.nodes[0]
		n.ask(w.order(programme.End, ""))
		w.run(3 * sec)
		fault(w, e)
		w.run(30 * sec)
		m := n.status().Programme.Matches[0]
		var told programme.Match
		for _, post := range n.posts {
			bill, err := programme.Decode(post.Body)
			if told, _ = bill.Find(m.ID); err != nil || told.State == programme.Ended && told.Last != m.Last {
				t.Fatalf("with %s, it ended at %d, and viewers were told %+v (%v)", name, m.Last, told, err)
			}
		}
		if told.State != programme.Ended {
			t.Errorf("with %s, viewers were last told %+v", name, told)
		}
	}
}

func TestABacklogFromBeforeTheEndGoesOut(t *testing.T) {
	w, e := lagging(t, 1, sec)
	n, line := w.nodes[0], [2]string{e.name, "member0"}
	w.cut[line] = true
	w.run(6 * sec)
	at := w.now
	n.ask(w.order(programme.End, ""))
	w.cut[line] = false
	w.run(10 * sec)
	m, _ := n.status().Programme.Latest()
	e.wantEndedAt(t, m, at)
}

func TestAMatchWhoseTailNeverComesIsSealedWithWhatItLacks(t *testing.T) {
	w, e := lagging(t, 1, 13*sec)
	n := w.nodes[0]
	e.stopped = true
	at := w.now
	n.ask(w.order(programme.End, ""))
	w.run(25 * sec)
	if m, _ := n.status().Programme.Latest(); !m.Sealed() || (m.Short-(at-e.madeAt(m.Last)-sec)).Abs() > 50*ms {
		t.Errorf("it was ended at %v, and its last segment is from %v: %+v", at, e.madeAt(m.Last), m)
	}
}

func TestARestoreDuringATailAirsNoMoreAndSealsNothing(t *testing.T) {
	w, _ := lagging(t, 1, 13*sec)
	n := w.nodes[0]
	n.ask(w.order(programme.End, ""))
	w.run(3 * sec)
	last := w.audit.last
	n.comeBack(n.disk.Copy(), 0)
	w.run(30 * sec)
	p := n.status().Programme
	if m, _ := p.Latest(); w.audit.last != last || p.OnAir() || p.Held || m.Last != last || m.Sealed() {
		t.Errorf("from %d it went to %d, with %+v", last, w.audit.last, p)
	}
}

func TestWhatATakeOverLeavesOutIsSignedWithTheNextSegment(t *testing.T) {
	for name, c := range map[string]struct {
		main, standby ledger.Source
		want          time.Duration
	}{
		"exactly":        {ledger.Source{Name: "a"}, ledger.Source{Name: "a", Ticks: 90_000}, 0},
		"by a clock":     {ledger.Source{Name: "a"}, ledger.Source{Name: "a", Ticks: 117_000}, 300 * ms},
		"by dates":       {ledger.Source{Making: 2 * sec}, ledger.Source{Making: 1700 * ms}, 300 * ms},
		"by dates alone": {ledger.Source{Making: 2 * sec}, ledger.Source{Making: 2 * sec}, stream.MaybeOmitted},
		"as captured":    {ledger.Source{Captured: true, Making: sec}, ledger.Source{Captured: true, Making: sec}, 0},
		"unknowingly":    {want: stream.MaybeOmitted},
	} {
		w, n := quietOrigin()
		first, next := segment(0), segment(7)
		first.Source, next.Source, next.Feed = c.main, c.standby, "standby"
		n.submit(first)
		w.run(sec)
		if got, err := n.submit(next); err != nil || (w.audit.manifests[got.Seq].Omitted-c.want).Abs() > c.want/15 {
			t.Errorf("taking over %s, it got %+v, %v", name, got, err)
		}
	}
}

func TestWhatOneFeedsClockSkipsIsSignedWithTheNextSegment(t *testing.T) {
	for ticks, want := range map[int64]time.Duration{90_000: 0, 9 * 90_000: 8 * sec, 3600 * 90_000: 0, -90_000: 0} {
		w, n := quietOrigin()
		first, next := segment(0), segment(1)
		first.Source, next.Source = ledger.Source{Name: "a"}, ledger.Source{Name: "a,b", Ticks: ticks}
		n.submit(first)
		w.run(sec)
		if got, err := n.submit(next); err != nil || (w.audit.manifests[got.Seq].Omitted-want).Abs() > 20*ms {
			t.Errorf("%d ticks later, it got %+v, %v", ticks, got, err)
		}
	}
}

// The log has no record of the feed, or an old one, until its first new segment.
func TestAMatchThatIsEndedAsItIsResumedLacksOnlyTheTimeSinceItsLastSegment(t *testing.T) {
	for _, blank := range []bool{false, true} {
		w, e := lagging(t, 1, sec)
		n := w.nodes[0]
		disk := map[bool]*store.Mem{false: n.disk.Copy(), true: {}}[blank]
		w.run(time.Minute)
		archived, lost := n.status().Programme, w.now
		n.comeBack(disk, 20*sec)
		w.run(3 * sec)
		e.stopped = true
		n.obey(t, ledger.Amendment{Recall: &archived})
		n.release(t)
		want := w.now - lost
		n.ask(w.order(programme.End, ""))
		w.run(20 * sec)
		if m, _ := n.status().Programme.Latest(); (m.Short - want).Abs() > sec {
			t.Errorf("with a blank disk %v, it lacks %v, want %v", blank, m.Short, want)
		}
	}
}

func TestAMemberThatReadAnOrderAsRelease04DoesIsGivenTheLeadersProgramme(t *testing.T) {
	t.Parallel()
	w, _ := lagging(t, 3, 3*sec)
	leader := w.leader()
	old := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n != leader })]
	w.tap = func(from, to string, message []byte) bool {
		if to != old.cfg.Self {
			return false
		}
		unsealed := bytes.ReplaceAll(message, []byte(`"Seals"`), []byte(`"Other"`))
		w.carry(link{from, to, ledger.Quick}, func() { old.call(func(now mesh.Time) { old.ledger.Receive(now, from, unsealed) }) })
		return true
	}
	leader.obey(t, w.order(programme.End, ""))
	w.run(10 * sec)
	archived := leader.status().Programme
	if old.status().Programme.Equal(archived) {
		t.Fatal("it has read the order as the leader did")
	}
	old.obey(t, ledger.Amendment{Recall: &archived, Lacking: old.status().Fed})
	if !old.status().Programme.Equal(archived) {
		t.Errorf("it has %+v, and not %+v", old.status().Programme, archived)
	}
	leader.obey(t, w.fixture("two"))
	if next, _ := leader.status().Programme.Next(); next.ID != archived.Count+1 {
		t.Errorf("the next match has the number %d", next.ID)
	}
}
