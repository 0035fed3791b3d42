package peer_test

// A viewer whose own link is full, in or around a pause.

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAChokedViewerThatIsLeftOutWhenTheBroadcastReturnsIsToldToWait(t *testing.T) {
	t.Parallel()
	for _, noTracker := range []bool{false, true} {
		v := watching(t, ann, bob)
		v.strand()
		v.pause()
		v.noTracker = noTracker
		v.run(15 * time.Second)
		v.wantState(mesh.OffAir)
		v.resume()
		v.noTracker = false
		v.choke(v.show.Format.Delay)
		v.wantState(mesh.Queued)
		v.run(4 * time.Second) // it has nothing to skip by until a Hello gets out
		v.wantEverySkipOnTime(10 * time.Second)
	}
}

func TestHandshakesThatWaitAtARelayInAPauseAreNotAChokedUplink(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob, cat, dan)
	v.pause()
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

// wantEveryDeadlineReported lets time pass, in which each must be reported by the time it comes, with or without a number.
func (v *viewer) wantEveryDeadlineReported(d time.Duration) {
	v.T.Helper()
	for end := v.Now + d; v.Now < end; {
		v.run(200 * time.Millisecond)
		due := v.show.Segment(v.last + 1).Due
		for slices.Contains(v.missed, due) {
			due += v.show.Format.Segment
		}
		if late := v.originTime() - due; late > 0 {
			v.T.Fatalf("nothing was said of a deadline, %v after it; the viewer was told %v", late, v.states)
		}
	}
}

func TestAViewerWithoutWordReportsEachDeadlineOnTime(t *testing.T) {
	t.Parallel()
	faults := maps.Clone(congestions)
	faults["its link is down"] = (*viewer).fallSilent
	for name, befall := range faults {
		for _, parents := range [][]mesh.Addr{{ann}, {mesh.Origin, ann}, {ann, bob, cat, dan}} {
			t.Run(fmt.Sprint(name, ", ", parents), func(t *testing.T) {
				v := watching(t, parents...)
				befall(v)
				v.wantEveryDeadlineReported(2 * time.Minute)
				if v.wantReason(status.NoSignal); slices.Contains(v.states, mesh.OffAir) {
					t.Errorf("it was told %v", v.states)
				}
			})
		}
	}
}

func TestAPauseCostsACongestedViewerNothing(t *testing.T) {
	t.Parallel()
	for name, congest := range congestions {
		for _, notified := range []bool{false, true} {
			v := watching(t, ann)
			congest(v)
			v.offAir, v.paused = v.Now, notified
			v.run(6 * time.Second)
			v.paused = false
			if v.run(3 * time.Minute); v.last > v.live().Seq {
				t.Errorf("%s: it skipped %d that are yet to be made", name, v.last-v.live().Seq)
			}
		}
	}
}

// The honest parents send an Advert every 750 ms, as real ones do when there is no news.
func TestOneParentOfFourCannotMakeAViewerSkipWhatIsYetToBeMade(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob, cat, eve)
	v.offAir, v.noTracker = v.Now, true // the origin is down, and its tracker with it
	made := v.live()
	for step := range 60 * 20 {
		v.Run(50 * time.Millisecond)
		if i := step % 15; i < 3 {
			v.advertise(v.parents[i])
		}
		v.Say(eve, &wire.Advert{Sent: wire.StampAt(v.Now - time.Second)})
		m := wire.Piece{Ref: wire.Ref{Seq: made.Seq, Piece: stream.ManifestPiece}, Sent: wire.StampAt(v.Now - time.Second)}
		v.Deliver(eve, mesh.Frame{Head: m.Append(nil), Body: made.Raw})
	}
	if v.last > made.Seq {
		t.Errorf("it has skipped %d segments that are yet to be made, and will never play them", v.last-made.Seq)
	}
}
