package peer_test

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/lab/script"
	"layermesh/internal/mesh"
	"layermesh/internal/wire"
)

// answerSlowly lets time pass until the tracker has answered a Hello that took so
// long to reach it, and so long to be answered. It answers nothing else meanwhile.
func (v *viewer) answerSlowly(there, back time.Duration) {
	v.noTracker = true
	hellos := func() []*wire.Hello { return script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0)) }
	for {
		n := len(hellos())
		for len(hellos()) == n {
			v.run(10 * time.Millisecond)
		}
		if v.run(there + back); len(hellos()) == n+1 { // or else it gave up waiting
			v.Say(mesh.Tracker(0), &wire.Introduction{
				Nonce: hellos()[n].Nonce, Time: v.originTime() - back, ComeBack: time.Minute, Contacts: []mesh.Addr{ann, bob},
			})
			return
		}
	}
}

func TestANewcomerPlaysOnlyOnceItKnowsTheTimeWellEnough(t *testing.T) {
	for _, wait := range []time.Duration{500 * time.Millisecond, 950 * time.Millisecond, 1500 * time.Millisecond} {
		for _, silence := range []time.Duration{0, 3 * time.Second, 15 * time.Second} {
			for _, there := range []time.Duration{wait, 0} {
				t.Run(fmt.Sprint(there, " there, ", wait-there, " back, silent for ", silence), func(t *testing.T) {
					v := newViewer(t, ann, bob).join(10)
					v.answerSlowly(there, wait-there)
					if v.run(silence); silence > v.show.Format.Delay && len(v.picture) == 0 {
						v.wantState(mesh.Queued)
					}
					v.noTracker = false
					v.run(15 * time.Second)
					v.wantUnbroken()
				})
			}
		}
	}
}

func TestAViewerWhoseEveryAnswerIsSlowPlaysButNotEarly(t *testing.T) {
	for _, back := range []time.Duration{0, 900 * time.Millisecond} {
		v := newViewer(t, ann, bob).join(10)
		for range 4 {
			v.answerSlowly(1800*time.Millisecond-back, back)
		}
		v.run(15 * time.Second)
		v.wantUnbroken()
	}
}

func TestAnswersThatQueueOnTheWayBackDoNotMakeAViewerPlayLate(t *testing.T) {
	v := newViewer(t, ann, bob).join(10)
	for _, back := range []time.Duration{1900, 1600, 1800, 1300, 1700} {
		v.answerSlowly(0, back*time.Millisecond)
	}
	v.run(10 * time.Second)
	v.noTracker = false
	v.run(10 * time.Second)
	v.wantUnbroken()
}

func TestAViewerWhoseClockJumpsAsksAgainIfTheNewTimeIsVague(t *testing.T) {
	v := watching(t, ann, bob)
	v.run(4 * time.Minute)
	v.skew, v.deceived = -2*time.Second, true // as if it had slept
	v.answerSlowly(0, 1300*time.Millisecond)
	v.noTracker, v.deceived = false, false
	v.run(20 * time.Second)
	v.wantLately("333")
}

func TestOneLuckyAnswerDoesNotKeepAViewerOnALongPathWaiting(t *testing.T) {
	v := newViewer(t, ann, bob).join(10)
	for _, leg := range []time.Duration{500, 600, 600, 600, 600} {
		v.answerSlowly(leg*time.Millisecond, leg*time.Millisecond)
	}
	v.run(15 * time.Second)
	v.wantUnbroken()
}
