package peer_test

// The origin's signed promises of a pause.

import (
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

// notice returns a promise that the origin made so long ago.
func (v *viewer) notice(ago time.Duration, newest stream.Mark) *wire.Notice {
	at, f := v.originTime()-ago, v.show.Format
	return new(wire.Notice(stream.Notice{At: at, Until: at + f.NoticeHolds(), Clock: f.Clock, Newest: newest}.Sign(v.show.PrivateKey(), v.show.Name)))
}

func TestALongPauseSendsNobodyToATracker(t *testing.T) {
	t.Parallel()
	v := inLargeAudience(t)
	v.lagging(0, 5*time.Second)
	v.pause()
	v.wipe()
	v.states = nil
	v.run(10 * time.Minute)
	v.resume()
	if v.run(20 * time.Second); v.hellos() > 0 || !slices.Equal(v.states, []mesh.State{mesh.OffAir, mesh.Joining, mesh.Playing}) {
		t.Errorf("it said Hello %d times, and was told %v", v.hellos(), v.states)
	}
	v.wantUnbroken()
}

// For a second and a half nothing is signed, and then the backlog is.
func TestAFailoverSendsNobodyToATracker(t *testing.T) {
	t.Parallel()
	for into := range 8 {
		v := inLargeAudience(t)
		v.lagging(0, 5*time.Second+time.Duration(into)*125*time.Millisecond)
		v.wipe()
		v.offAir, v.states = v.Now, nil
		v.run(1500 * time.Millisecond)
		v.offAir = 0
		v.run(20 * time.Second)
		v.pause()
		v.run(20 * time.Second)
		v.paused = false
		v.run(1500 * time.Millisecond)
		v.paused = true
		if v.run(20 * time.Second); v.hellos() > 0 || !slices.Equal(v.states, []mesh.State{mesh.OffAir}) {
			t.Errorf("it said Hello %d times, and was told %v", v.hellos(), v.states)
		}
		v.wantUnbroken()
	}
}

func TestANoticeIsPassedOnOnceAndOnlyIfItIsFreshAndGenuine(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob, eve)
	v.offAir, v.noTracker = v.Now, true
	v.run(20 * time.Second)
	v.Say(cat, v.show.Subscribe(0))
	newest := v.live().Mark()
	forged, genuine := v.notice(time.Second, newest), v.notice(0, newest)
	forged.At = genuine.At
	v.Say(ann, v.notice(10*time.Second, newest))
	v.Say(eve, forged)
	v.Say(mesh.Tracker(0), forged)
	v.wantReason(status.NoSignal)
	v.Say(ann, genuine)
	v.Say(bob, genuine)
	v.Say(mesh.Tracker(0), genuine)
	v.wantReason(status.Paused)
	if got := script.Heard[*wire.Notice](v.Scene, cat); len(got) != 1 || *got[0] != *genuine {
		t.Errorf("its child was sent %v", got)
	}
	if !v.shuns(eve) || v.shuns(ann) {
		t.Error("it should shun the forger, and only the forger")
	}
}

// A relay takes this for word that the broadcast is paused, and keeps its children.
func TestOnlyAGenuineNoticeIsToldToTheDriver(t *testing.T) {
	t.Parallel()
	v, told := newViewer(t, ann, bob, eve), 0
	cfg := peer.Config{Stream: v.show.Identity, Trackers: 1, Self: script.Me, Noticed: func(mesh.Time, wire.Notice) { told++ }}
	v.Peer = peer.New(v.Now, cfg, v.Scene, v, v.Rand)
	v.Machine = v.Peer
	v.run(20 * time.Second)
	forged, genuine := v.notice(time.Second, v.live().Mark()), v.notice(0, v.live().Mark())
	forged.At = genuine.At
	if v.Say(eve, forged); told > 0 {
		t.Fatal("it was told of a forged one")
	}
	v.Say(ann, genuine)
	if v.Say(bob, genuine); told != 1 {
		t.Error("it was told", told, "times of a genuine one")
	}
}

func TestReplayedNoticesDoNotHideThatTheFeedIsBack(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob, cat, dan)
	v.strand()
	v.pause()
	v.run(20 * time.Second)
	last := v.notice(0, v.live().Mark())
	v.resume()
	for range 20 {
		v.Say(ann, last)
		v.wantEverySkipOnTime(time.Second)
	}
	v.wantState(mesh.Queued)
}

func TestANewcomerIsOffAirUntilTheFirstSegment(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob)
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Contacts: v.contacts()})
			v.Say(f.To, v.notice(0, stream.Mark{}))
		}
	}
	v.Now -= time.Minute
	v.show.First = 1
	v.join(10).Run(time.Minute)
	v.Hear = v.answer
	if v.run(20 * time.Second); !slices.Equal(v.states, []mesh.State{mesh.OffAir, mesh.Joining, mesh.Playing}) {
		t.Errorf("it was told %v", v.states)
	}
}

func TestAViewerPassesOnAPromiseThatItHadFromATracker(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob)
	v.pause()
	v.cutOffParents()
	v.run(20 * time.Second)
	v.Say(cat, v.show.Subscribe(0))
	if v.run(3 * time.Second); len(script.Heard[*wire.Notice](v.Scene, cat)) == 0 {
		t.Error("its child was sent none")
	}
}

func TestAWholeMeshSitsOutAPauseWithNoMoreCallsOnTheTrackerThanOnAir(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{200}, 4*mesh.Mbps)
	w.show.First += 1000
	for range 200 {
		w.join(mesh.Mbps)
		w.run(50 * time.Millisecond)
	}
	w.run(20 * time.Second)
	w.hellos = 0
	w.run(time.Minute)
	onAir := w.hellos
	w.hellos, w.paused = 0, true
	w.run(30 * time.Second)
	newcomer := w.join(mesh.Mbps)
	w.run(30 * time.Second)
	t.Logf("%d Hellos in a minute on air, and %d in the pause", onAir, w.hellos)
	if w.hellos > onAir*11/10 {
		t.Errorf("%d Hellos in a minute on air, and %d in the pause", onAir, w.hellos)
	}
	w.paused = false
	w.run(20 * time.Second)
	for _, n := range w.viewers {
		changes := n.peer.Stats().Changes
		if changes[status.Paused] != 1 || changes[status.NoSignal]+changes[status.NotReceiving] > 0 || n.reason != status.Playing || slices.Contains(n.picture, '0') {
			t.Fatalf("a viewer (the newcomer: %v) was told %v, and played %q", n == newcomer, changes, n.picture)
		}
	}
}
