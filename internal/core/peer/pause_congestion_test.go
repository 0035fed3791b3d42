package peer_test

// A viewer whose own link is full, in or around a pause.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAChokedViewerThatIsLeftOutWhenTheBroadcastReturnsIsToldToWait(t *testing.T) {
	for _, noTracker := range []bool{false, true} {
		v := watching(t, ann, bob)
		v.strand()
		v.offAir, v.noTracker = v.Now, noTracker
		v.run(3 * time.Second)
		v.giveNotice(12*time.Second, v.live().Mark())
		v.wantState(mesh.OffAir)
		v.offAir, v.noTracker = 0, false
		v.choke(v.show.Format.Delay)
		v.wantState(mesh.Queued)
		v.run(4 * time.Second) // it has nothing to skip by until a Hello gets out
		v.wantEverySkipOnTime(10 * time.Second)
	}
}

func TestHandshakesThatWaitAtARelayInAPauseAreNotAChokedUplink(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.offAir = v.Now
	v.run(12 * time.Second)
	v.wantState(mesh.OffAir)
	v.states = nil
	next := script.Crowd
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Newest: v.live().Mark(), Contacts: []mesh.Addr{next, next + 1}})
			next += 2
			return
		}
		v.answer(f)
	}
	before, least := v.Stats().Upload, v.Stats().Upload
	for range 6 {
		v.wipe()
		for n := 0; len(v.Dialled) == 0 && n < 100; n++ {
			v.run(100 * time.Millisecond)
		}
		dialled := slices.Clone(v.Dialled)
		v.run(2500 * time.Millisecond)
		for _, to := range dialled {
			v.Connect(to)
		}
		least = min(least, v.Stats().Upload)
	}
	if v.run(time.Second); len(v.states) > 0 || least < before {
		t.Errorf("it was told %v, and its upload went from %.0f to %.0f", v.states, before, least)
	}
}

// congestions are the ways in which a viewer's link can fill up, after which nothing gets out.
var congestions = map[string]func(*viewer){
	"its uplink is choked": func(v *viewer) { v.Hear = nil },
	"and its parents give it up": func(v *viewer) {
		v.choke(4 * time.Second)
		v.fallSilent()
	},
	"one frame crawls down its link": func(v *viewer) {
		q := v.parents[len(v.parents)-1]
		v.fallSilent()
		v.run(6 * time.Second)
		q.late = 6 * time.Second
		v.advertise(q)
	},
}

func (v *viewer) fallSilent() {
	v.Hear = nil
	for _, q := range v.parents {
		q.gone = true
	}
}

func TestACongestedViewerReportsItsSkipsOnTimeForAMinuteWithoutWord(t *testing.T) {
	for name, congest := range congestions {
		for _, parents := range [][]mesh.Addr{{ann}, {mesh.Origin, ann}, {ann, bob, cat, dan}} {
			t.Run(fmt.Sprint(name, ", ", parents), func(t *testing.T) {
				v := watching(t, parents...)
				congest(v)
				v.wantEverySkipOnTime(time.Minute)
				v.run(15 * time.Second)
				if v.wantReason(status.NoSignal); slices.Contains(v.states, mesh.OffAir) {
					t.Errorf("it was told %v", v.states)
				}
			})
		}
	}
}

func TestAPauseCostsACongestedViewerAMinuteAtMostAndNothingOnceItHasWord(t *testing.T) {
	for name, congest := range congestions {
		for _, notified := range []bool{false, true} {
			v := watching(t, ann)
			congest(v)
			v.offAir = v.Now
			mostLost := uint32(60)
			if notified && !v.parent(ann).gone {
				v.giveNotice(6*time.Second, v.live().Mark())
				mostLost = 0
			}
			if v.run(3 * time.Minute); v.last > v.live().Seq+mostLost {
				t.Errorf("%s: it skipped %d that are yet to be made", name, v.last-v.live().Seq)
			}
		}
	}
}

// A skip on trust must be prompt, so the viewer cannot wait for its next review to make it.
func TestABlockThatCrawlsInJustAfterASegmentWasDueHasItSkippedAtOnce(t *testing.T) {
	v := watching(t, ann)
	v.fallSilent()
	for i := 0; v.reason != status.NoSignal && i < 200; i++ {
		v.run(100 * time.Millisecond)
	}
	v.wantReason(status.NoSignal)
	last, seg := v.last, v.show.Segment(v.last)
	m := wire.Piece{Ref: wire.Ref{Seq: seg.Seq, Piece: 1}, Sent: wire.StampAt(v.Now - 6*time.Second)}
	if v.Deliver(ann, mesh.Frame{Head: m.Append(nil), Body: seg.Pieces[1]}); v.last != last+1 {
		t.Errorf("it skipped %d segments", v.last-last)
	}
}
