package peer_test

// The origin's signed notices of a pause.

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

// notice returns the origin's word that its feed had paused so long ago.
func (v *viewer) notice(ago time.Duration, newest stream.Mark) *wire.Notice {
	return new(wire.Notice(stream.SignNotice(v.show.PrivateKey(), v.show.Name, v.originTime()-ago, newest)))
}

// giveNotice lets time pass, in which every parent passes on the origin's notices.
func (v *viewer) giveNotice(d time.Duration, newest stream.Mark) {
	for range d / (2 * time.Second) {
		m := v.notice(0, newest)
		for _, q := range v.parents {
			if !q.gone {
				v.Say(q.addr, m)
			}
		}
		v.run(2 * time.Second)
	}
}

func TestTheOriginsNoticeTellsOfAPauseWithoutATracker(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		v := watching(t, ann, bob, cat, dan)
		v.offAir, v.noTracker, v.states = v.Now, true, nil
		newest := v.live().Mark()
		if restarted {
			newest = stream.Mark{}
		}
		v.run(3 * time.Second)
		v.wipe()
		v.giveNotice(30*time.Second, newest)
		if hellos := script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0)); len(hellos) > 0 || !slices.Equal(v.states, []mesh.State{mesh.OffAir}) {
			t.Errorf("it said Hello %d times, and was told %v", len(hellos), v.states)
		}
		v.run(v.show.Format.Delay)
		v.wantReason(status.NoSignal)
		v.wantUnbroken()
	}
}

func TestANoticeIsPassedOnOnceAndOnlyIfItIsFreshAndGenuine(t *testing.T) {
	v := watching(t, ann, bob, eve)
	v.offAir, v.noTracker = v.Now, true
	v.run(20 * time.Second)
	v.Say(cat, v.show.Subscribe(0))
	newest := v.live().Mark()
	forged, genuine := v.notice(time.Second, newest), v.notice(0, newest)
	forged.At = genuine.At
	v.Say(ann, v.notice(10*time.Second, newest))
	v.Say(eve, forged)
	v.wantReason(status.NoSignal)
	v.Say(ann, genuine)
	v.Say(bob, genuine)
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
	v := watching(t, ann, bob, cat, dan)
	v.strand()
	v.offAir = v.Now
	old := v.live().Mark()
	v.giveNotice(20*time.Second, old)
	last := v.notice(0, old)
	v.show.First -= v.show.Live(v.Now) - (old.Seq + 1) // so that the next number is made now
	v.offAir = 0
	for range 20 {
		v.Say(ann, last)
		v.wantEverySkipOnTime(time.Second)
	}
	v.wantState(mesh.Queued)
}

func TestANewcomerInAPauseWaitsForANoticeIfItsTrackerHasForgottenTheNewestSegment(t *testing.T) {
	v := newViewer(t, ann, bob, cat, dan)
	v.offAir = v.Now
	v.Now += time.Minute
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Contacts: v.contacts()})
		} else {
			v.answer(f)
		}
	}
	v.join(10).run(3 * time.Second)
	if v.giveNotice(10*time.Second, stream.Mark{}); !slices.Equal(v.states, []mesh.State{mesh.OffAir}) {
		t.Errorf("it was told %v", v.states)
	}
}
