package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/programme"
)

// inMatch returns one origin, some way into a match.
func inMatch(t *testing.T) (*world, *node) {
	w := onAir(1, 1)
	w.nodes[0].obey(t, w.order(programme.Start, "one"))
	return w, w.nodes[0]
}

// comeBack starts a member again on another disk, after an outage.
func (n *node) comeBack(disk *store.Mem, outage time.Duration) {
	n.kill()
	n.swapDisk(disk)
	n.w.run(outage)
	n.start()
}

func TestARestoredOriginAirsNothingAfterTheEndOfAMatch(t *testing.T) {
	for _, kind := range []string{"copy", "image", "blank"} {
		for _, plain := range []bool{false, true} {
			w, n := inMatch(t)
			w.encoders[0].plain = plain
			disk := map[string]*store.Mem{"copy": n.disk.Copy(), "image": n.disk.Snapshot(), "blank": {}}[kind]
			w.run(3 * sec)
			n.obey(t, w.order(programme.End, ""))
			last := w.audit.last
			n.comeBack(disk, 10*sec)
			if w.run(20 * sec); w.audit.last != last {
				t.Errorf("from a disk that is a %s, with a plain encoder %v, it has gone on air by itself", kind, plain)
			}
			if st := n.status(); !st.Serving {
				t.Errorf("from a disk that is a %s, it serves nobody until the next match: %v", kind, st.Problem)
			}
			n.obey(t, w.order(programme.Start, "two"))
			w.wantKept(t, true)
		}
	}
}

func TestNoWitnessPutsARestoredOriginOnAirOrChangesItsMatches(t *testing.T) {
	for _, planned := range []bool{false, true} {
		for _, blank := range []bool{false, true} {
			w := onAir(1, 1)
			n := w.nodes[0]
			if planned {
				n.obey(t, w.order(programme.Start, "one"))
			}
			disk, want := n.disk.Copy(), n.status().Programme.Doubt(mesh.Never).Hold()
			if blank {
				disk, want = &store.Mem{}, programme.Programme{Held: true}
			}
			w.run(5 * sec)
			last := w.audit.last
			n.comeBack(disk, sec)
			n.call(func(now mesh.Time) { n.ledger.Witness(now, w.audit.manifests[last]) })
			w.run(20 * sec)
			if got := n.status(); w.audit.last != last || got.Last.Seq != last || !got.Programme.Equal(want) {
				t.Errorf("from %d it went to %d, knows of %d, and has %+v", last, w.audit.last, got.Last.Seq, got.Programme)
			}
			n.release(t)
			w.wantKept(t, true)
		}
	}
}

func TestAMatchThatTheArchiveRecallsIsHeldAndGoesOnUnderItsOwnID(t *testing.T) {
	for _, members := range []int{1, 3} {
		w := onAir(1, members)
		w.leader().obey(t, w.order(programme.Start, "one"))
		w.leader().obey(t, w.order(programme.End, ""))
		w.leader().obey(t, w.order(programme.Start, "two"))
		w.leader().obey(t, w.fixture("three"))
		archived, last := w.leader().status().Programme, w.audit.last
		for _, n := range w.nodes {
			n.comeBack(&store.Mem{}, 0)
		}
		w.run(10 * sec)
		n := w.nodes[members-1]
		n.obey(t, ledger.Amendment{Recall: &archived})
		if got, want := n.status().Programme, archived.Doubt(mesh.Never).Hold(); w.audit.last != last || !got.Equal(want) {
			t.Fatalf("%d members went from %d to %d, with %+v", members, last, w.audit.last, got)
		}
		two, _ := archived.Live()
		n.obey(t, w.order(programme.Start, "two"))
		w.wantKept(t, true)
		n.obey(t, w.order(programme.End, ""))
		if got, _ := n.status().Programme.Latest(); got.First != two.First || w.audit.manifests[got.Last].Match != two.ID || got.Sealed() {
			t.Errorf("the match was %+v, and is %+v", two, got)
		}
	}
}

func TestAnImageThatIsFoundOutUnsealsWhatItHasEndedSince(t *testing.T) {
	w, n := inMatch(t)
	forgotten := unwitnessed(w)
	w.encoders[1].stopped = true
	w.run(10 * sec)
	n.obey(t, w.order(programme.End, ""))
	w.run(10 * sec)
	archived := n.status().Programme
	n.show(forgotten[0])
	n.obey(t, ledger.Amendment{Recall: &archived})
	was, _ := archived.Latest()
	if got, _ := n.status().Programme.Latest(); !was.Sealed() || got.Sealed() {
		t.Errorf("the match was %+v, and is %+v", was, got)
	}
}

func TestNoMatchsIDIsGivenAgainThroughRepeatedRestores(t *testing.T) {
	w, n := inMatch(t)
	backup, used := n.disk.Copy(), uint32(0)
	for range 3 {
		for range 30 {
			if err := n.ask(w.fixture("next")); err != nil || n.status().Programme.Count <= used {
				t.Fatalf("after %d, a match got %d, %v", used, n.status().Programme.Count, err)
			}
			used = n.status().Programme.Count
		}
		n.comeBack(backup.Copy(), sec)
		w.run(100 * ms)
	}
}

func TestABacklogFromBeforeTheStartDoesNotGoOut(t *testing.T) {
	w, n := quietOrigin()
	n.obey(t, w.fixture("one"))
	n.ask(w.order(programme.Start, ""))
	old := segment(0)
	old.Age = sec
	if _, err := n.submit(old); !errors.Is(err, ledger.ErrOverdue) {
		t.Errorf("it got %v", err)
	}
	w.run(sec)
	if got, err := n.submit(segment(2)); err != nil || got.Seq != 1 {
		t.Errorf("the next got %d, %v", got.Seq, err)
	}
}

func TestANewLadderForgetsNothingAndOutlivesARestore(t *testing.T) {
	f := format
	f.Ladder = nil
	w := newWorld(1, 1, f)
	w.startAll()
	n, old, next := w.nodes[0], segment(0), ledger.Handover{Feed: "other", Index: "0", Ladder: []int{700}, Layers: [][]byte{{1}}}
	old.Ladder = format.Ladder
	n.obey(t, w.order(programme.Start, "one"))
	first, _ := n.submit(old)
	backup := n.disk.Copy()
	n.obey(t, w.order(programme.End, ""))
	w.run(10 * sec)
	n.obey(t, w.order(programme.Start, "two"))
	got, err := n.submit(next)
	if again, refusal := n.submit(old); err != nil || refusal != nil || again.Mark != first.Mark || !again.Format.Equal(first.Format) {
		t.Errorf("a repeat got %+v, %v, %v", again, err, refusal)
	}
	if seg, err := n.ledger.History().Read(n.disk, first.Seq); err != nil || !slices.Equal(seg.Raw, w.audit.manifests[first.Seq].Raw) {
		t.Errorf("the first match's video is not as it was: %v", err)
	}

	n.comeBack(backup, sec)
	w.run(100 * ms)
	next.Receipt, next.Again = got, true
	if back, err := n.submit(next); err != nil || back.Mark != got.Mark || w.audit.broken != nil {
		t.Errorf("after a restore, the second match's came back as %+v, %v, %v", back, err, w.audit.broken)
	}
}

func TestAGroupWithMostDisksBlankOrCopiedReusesNoNumber(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		w := onAir(seed, 3+2*int(seed%2))
		kept, whole := w.nodes[seed/2%3], seed >= 6
		backup := kept.disk.Copy()
		w.isolate(kept, whole) // then its disk is its own, but is as far behind
		w.run(10 * sec)
		w.encoders[0].stopped = true
		for _, n := range w.nodes {
			if n != kept {
				n.kill()
				n.swapDisk(&store.Mem{})
			}
		}
		if w.isolate(kept, false); !whole {
			kept.comeBack(backup, 0)
		}
		w.run(20 * sec)
		w.startAll()
		w.addEncoder(0)
		w.run(10 * sec)
		kept.release(t)
		w.wantKept(t, true)
	}
}

func TestARestoreOntoAClockThatIsSeenToBeSlowWaitsUntilThatIsPutRight(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	backup := n.disk.Copy()
	w.run(60 * sec)
	w.encoders[0].stopped, n.wall = true, -time.Hour
	n.cutPower()
	n.comeBack(backup, 10*sec)
	w.addEncoder(0)
	if w.run(20 * sec); !errors.Is(n.ask(w.order(programme.Start, "")), ledger.ErrBusy) {
		t.Error("an order overruled the clock")
	}
	n.kill()
	n.wall = 0
	n.start()
	w.run(5 * sec)
	n.release(t)
	w.wantKept(t, true)
}

func TestARequestThatWasHeldUpIsNotAiredAgainAfterALostDisk(t *testing.T) {
	w, n := quietOrigin()
	got, _ := n.submit(segment(0))
	n.submit(segment(1))
	n.comeBack(&store.Mem{}, 20*sec)
	w.run(100 * ms)
	next := segment(20)
	next.Receipt = got
	n.submit(next)
	n.release(t)
	w.run(3 * sec)
	if _, err := n.submit(segment(1)); !errors.Is(err, ledger.ErrOverdue) {
		t.Errorf("it got %v", err)
	}
}

// A run's first due time is in the address of each of its segments in HLS.
func TestANumberThatAnImageUsesAgainIsInAnotherRun(t *testing.T) {
	w, n := quietOrigin()
	n.submit(segment(0))
	w.run(sec)
	first, _ := n.submit(segment(1))
	n.comeBack(n.disk.Snapshot(), sec)
	w.run(100 * ms)
	if got, err := n.submit(segment(3)); err != nil || got.Seq != 3 || got.Run.Due == first.Run.Due {
		t.Errorf("after %+v, it gave %+v, %v", first, got, err)
	}
}

func TestAGroupThatIsRebuiltFromOldSecretsDoesNotTakeALaterBroadcastsFeed(t *testing.T) {
	w := onAir(1, 3)
	w.encoders[0].stopped = true
	for _, n := range w.nodes {
		n.kill()
		n.swapDisk(&store.Mem{})
	}
	w.startAll()
	w.run(5 * sec)
	h := segment(0)
	h.Receipt, h.Former = w.encoders[0].receipt, true
	if _, err := w.follower().submit(h); !errors.Is(err, ledger.ErrLost) {
		t.Errorf("it got %v", err)
	}
	wantProblem(t, w.leader(), ledger.ErrLost)
}

func TestAnOriginThatStopsAsAMatchEndsStartsWithAnotherLadder(t *testing.T) {
	w, n := inMatch(t)
	w.encoders[0].stopped = true
	n.ask(w.order(programme.End, ""))
	n.cfg.Format.Ladder = []int{700}
	if n.comeBack(n.disk, 15*sec); w.audit.broken != nil || !slices.Equal(n.status().Format.Ladder, n.cfg.Format.Ladder) {
		t.Errorf("it keeps the old one: %v", w.audit.broken)
	}
}

func TestABackupFromBeforeTheProgrammeStaysOffAirWithNoWitness(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	backup := n.disk.Copy()
	n.obey(t, w.order(programme.End, ""))
	last := w.audit.last
	w.encoders[0].stopped = true
	n.comeBack(backup, 10*sec)
	w.addEncoder(0)
	if w.run(10 * sec); w.audit.last != last {
		t.Error("it has gone on air by itself")
	}
}

func TestViewersAreToldWhereTheLiveMatchBegan(t *testing.T) {
	_, n := inMatch(t)
	bill, _ := programme.Decode(n.posts[len(n.posts)-1].Body)
	if got, _ := bill.Live(); got.First != n.status().Programme.Matches[1].First || got.First == 0 || got.Last != 0 {
		t.Errorf("they are told %+v", got)
	}
}

func TestARestoredOriginPromisesAPauseBetweenMatches(t *testing.T) {
	w, n := inMatch(t)
	n.obey(t, w.order(programme.End, ""))
	n.comeBack(n.disk.Copy(), 10*sec)
	before := len(w.audit.notices)
	if w.run(20 * sec); len(w.audit.notices) == before {
		t.Error("viewers have no signal")
	}
}

func TestAHeldMatchKeepsItsLadderAndStaysHeld(t *testing.T) {
	w, n := inMatch(t)
	e := w.encoders[0]
	e.stopped, n.cfg.Format.Ladder = true, nil
	n.comeBack(n.disk.Copy(), 4*sec)
	w.run(2000 * sec)
	h := segment(0)
	h.Receipt, h.Skipped = e.receipt, 2000
	if _, err := n.submit(h); fmt.Sprint(err) != ledger.ErrHeld.Error() || !slices.Equal(n.status().Format.Ladder, format.Ladder) {
		t.Errorf("it got %v, with the ladder %v", err, n.status().Format.Ladder)
	}
}

func TestARestoreOntoAClockThatIsALittleSlowReusesNoNumber(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	backup := n.disk.Copy()
	w.run(60 * sec)
	w.encoders[0].stopped, n.wall = true, -40*sec
	n.cutPower()
	n.comeBack(backup, 10*sec)
	w.addEncoder(0)
	w.run(8 * sec)
	wantProblem(t, n, ledger.ErrDoubt)
	n.cutPower()
	n.wall = 0
	n.start()
	n.release(t)
	w.wantKept(t, true)
}

// release gives the operator's word that a channel which is held is to go on.
func (n *node) release(t *testing.T) {
	t.Helper()
	n.obey(t, n.w.order(programme.Start, ""))
}

// attend has an operator give that word from now on, within a moment of the channel being held.
func (n *node) attend() {
	n.w.after(100*ms, n.attend)
	if n.ledger == nil || !n.status().Programme.Held {
		return
	}
	start := ledger.Amendment{Once: ledger.Once{ID: uint64(n.w.now), Until: n.status().Time + 10*sec}, Order: &programme.Order{Action: programme.Start}}
	n.call(func(now mesh.Time) { n.ledger.Amend(now, start, func(error) {}) })
}

func (n *node) restartOn(disk *store.Mem) {
	n.kill()
	n.swapDisk(disk)
	n.start()
	n.w.run(100 * ms)
}

func TestAnImageThatNothingGivesAwayCountsWhatItLacksOfAMatchAsMissing(t *testing.T) {
	w, n := inMatch(t)
	forgotten := unwitnessed(w)
	w.encoders[1].stopped = true
	w.run(10 * sec)
	n.obey(t, w.order(programme.End, ""))
	w.run(10 * sec)
	if m, _ := n.status().Programme.Latest(); m.Short < time.Duration(len(forgotten))*format.Segment {
		t.Errorf("it has forgotten %d segments of %+v", len(forgotten), m)
	}
}
