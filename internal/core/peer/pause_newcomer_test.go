package peer_test

// A viewer that arrives in a pause.

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestANewcomerWhoseParentsAreAsNewIsToldOffAirOnlyOnAPromise(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		stopped, promised bool
		want              status.Reason
	}{{true, true, status.Paused}, {true, false, status.NoSignal}, {false, false, status.NotReceiving}} {
		v := newViewer(t)
		v.Hear = func(f script.Sent) {
			if m, ok := f.Message().(*wire.Hello); ok {
				newest := stream.Mark{Seq: 1, Due: v.Now + v.show.Format.Delay}
				if c.stopped {
					newest.Due = script.Start - time.Minute
				}
				v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.Now, ComeBack: time.Minute, Newest: newest, Contacts: []mesh.Addr{ann}})
				if c.promised {
					v.Say(f.To, v.notice(0, newest))
				}
			}
		}
		v.join(10).run(100 * time.Millisecond)
		v.Connect(ann)
		for range 20 {
			v.Say(ann, &wire.Advert{Sent: wire.StampAt(v.Now)})
			v.run(500 * time.Millisecond)
		}
		if v.wantReason(c.want); len(v.states) != 1 {
			t.Errorf("%+v: it was told %v", c, v.states)
		}
	}
}

func TestAViewerThatArrivesBeforeTheBroadcastIsNotToldToWaitWhenItBegins(t *testing.T) {
	t.Parallel()
	v := newViewer(t, ann, bob, cat, dan)
	resume := v.arriveInPause(time.Minute)
	v.run(20 * time.Second)
	v.wantState(mesh.OffAir)
	resume(0)
	v.run(20 * time.Second)
	if v.wantUnbroken(); slices.Contains(v.states, mesh.Queued) {
		t.Errorf("it was told %v", v.states)
	}
}

// arriveInPause has a viewer join so long after the last segment was made, when no parent has
// a manifest to show. It returns a function that starts the feed again, which reaches
// the tracker at once and the parents after a lag.
func (v *viewer) arriveInPause(after time.Duration) (resume func(lag time.Duration)) {
	v.pause()
	old := v.live().Seq
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq <= old {
				return 0
			}
			return everything
		}
	}
	v.Hear = func(f script.Sent) {
		if _, ok := f.Message().(*wire.Subscribe); ok {
			v.parent(f.To).subscribed = true
		} else {
			v.answer(f)
		}
	}
	v.Now += after
	v.join(10)
	return func(lag time.Duration) {
		v.resume()
		v.Hear = v.answer
		v.run(lag)
		for _, q := range v.parents {
			v.Give(q.addr, v.live(), stream.ManifestPiece)
		}
	}
}

func TestANewcomerIsNeverToldToWaitForRoomBecauseOfAPause(t *testing.T) {
	t.Parallel()
	for _, parents := range [][]mesh.Addr{{ann}, {ann, bob, cat, dan}} {
		for _, after := range []time.Duration{0, 2 * time.Second, 5 * time.Second, time.Minute} {
			for wait := time.Second; wait < 15*time.Second; wait += time.Second {
				v := newViewer(t, parents...)
				resume := v.arriveInPause(after)
				if v.run(wait); after+wait > 10*time.Second && wait > 4*time.Second {
					v.wantState(mesh.OffAir)
				}
				resume(time.Second)
				v.run(20 * time.Second)
				if v.wantUnbroken(); slices.Contains(v.states, mesh.Queued) {
					t.Errorf("with %d parents, %v into a pause that lasted %v more, it was told %v", len(parents), after, wait, v.states)
				}
			}
		}
	}
}

func TestANewcomerThatIsLeftOutIsToldToWaitWhateverCameBefore(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*viewer){
		"the feed returns": (*viewer).resume,
		"the tracker dies": func(v *viewer) { v.noTracker = true },
	} {
		for wait := 100 * time.Millisecond; wait < 7*time.Second; wait += time.Second {
			v := newViewer(t)
			v.arriveInPause(0)
			v.run(wait)
			befall(v)
			if v.run(4500 * time.Millisecond); v.reason.State() != mesh.Queued || slices.Contains(v.states, mesh.Joining) {
				t.Errorf("%s after %v, and it was told %v", name, wait, v.states)
			}
		}
	}
}

// A crowded tracker's first two answers come late, and so close together that they name the same segment.
func TestTheWaitForACrowdedTrackerIsNotTakenForAPause(t *testing.T) {
	t.Parallel()
	v := newViewer(t)
	var waiting []script.Sent
	v.Hear = func(f script.Sent) { waiting = append(waiting, f) }
	v.join(10).run(3500 * time.Millisecond)
	v.Hear = v.answer
	v.answer(waiting[len(waiting)-1])
	v.run(1500 * time.Millisecond)
	v.wantState(mesh.Queued)
}
