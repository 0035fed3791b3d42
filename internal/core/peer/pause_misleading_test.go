package peer_test

// Parents and trackers whose word of the broadcast is wrong.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// speakOfNewer has a parent advertise, for a while, a manifest that it never sends.
func (v *viewer) speakOfNewer(addr mesh.Addr, d time.Duration) {
	for range d / (200 * time.Millisecond) {
		newer := wire.Holding{Seq: v.last + 1, Pieces: stream.Only(stream.ManifestPiece)}
		v.Say(addr, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{newer}})
		v.run(200 * time.Millisecond)
	}
}

func TestAParentThatSpeaksOfNewerSegmentsIsNotBelieved(t *testing.T) {
	t.Parallel()
	for paused, want := range map[bool]status.Reason{false: status.NoSignal, true: status.Paused} {
		v := watching(t, ann, bob, cat, dan)
		v.offAir, v.paused = v.Now, paused
		v.run(12 * time.Second)
		v.speakOfNewer(ann, 1600*time.Millisecond)
		v.wantReason(want)
		v.wantUnbroken()
	}
}

func TestAParentsWordInAPauseDoesNotCostAViewerItsPlace(t *testing.T) {
	t.Parallel()
	v := arriving(t, 1, 1.3)
	v.run(40 * time.Second)
	v.cover, v.offAir, v.noTracker = 1.16, v.Now, true
	v.run(27 * time.Second)
	v.speakOfNewer(ann, 3*time.Second)
	v.show.First -= 30 // so that the next number is made now
	v.offAir, v.noTracker = 0, false
	v.run(40 * time.Second)
	v.wantUnbroken()
}

func TestATrackerCannotSkipAViewerFarIntoTheFuture(t *testing.T) {
	t.Parallel()
	v := watching(t, ann)
	v.offAir, v.noTracker = v.Now, true
	v.Say(mesh.Tracker(0), &wire.Introduction{Newest: stream.Mark{Seq: v.last + 1e6, Due: v.Now}})
	if v.run(10 * time.Second); v.last > v.show.Live(v.Now+v.show.Format.Delay) {
		t.Errorf("it skipped to %d, when the newest that can have been made is %d", v.last, v.show.Live(v.Now))
	}
}

func TestOneBadTrackerOfTwoDoesNotPutAViewerOffAir(t *testing.T) {
	t.Parallel()
	for _, dead := range []bool{true, false} {
		v := newViewer(t, ann, bob, cat, dan)
		v.trackers = 2
		v.join(10).run(20 * time.Second)
		stale := v.live().Mark()
		v.Hear = func(f script.Sent) {
			if m, ok := f.Message().(*wire.Hello); !ok || f.To == mesh.Tracker(0) {
				v.answer(f)
			} else if !dead { // but it has lost the origin
				v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Newest: stale})
			}
		}
		v.strand()
		if v.wantEverySkipOnTime(5 * time.Minute); slices.Contains(v.states, mesh.OffAir) {
			t.Errorf("it was told %v", v.states)
		}
	}
}

func TestAJumpInTheNumbersIsNotTakenForAPause(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob)
	v.parent(ann).gone, v.parent(bob).gone = true, true
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			newest := v.live().Mark()
			newest.Seq += 100 // the origin has come back from an old disk
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Newest: newest})
		}
	}
	v.run(time.Minute)
	if v.wantState(mesh.Queued); slices.Contains(v.states, mesh.OffAir) {
		t.Errorf("it was told %v", v.states)
	}
}

func TestAStrandedViewerSaysOffAirAfterAJumpOnlyWhenTheFeedStops(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second} {
		for trackers := 1; trackers <= 2; trackers++ {
			t.Run(fmt.Sprint(delay, ", ", trackers), func(t *testing.T) {
				v := newViewer(t, ann, bob, cat, dan)
				v.show.Format.Delay, v.trackers = delay, trackers
				v.join(10).run(20 * time.Second)
				v.strand()
				stale := v.live().Mark()
				v.Hear = func(f script.Sent) {
					m, ok := f.Message().(*wire.Hello)
					if !ok {
						v.answer(f)
						return
					}
					newest := stream.Mark{Seq: v.live().Seq + 100, Due: v.live().Due}
					if f.To != mesh.Tracker(0) { // it has lost the origin
						newest = stale
					}
					v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Newest: newest})
				}
				v.run(2 * time.Minute)
				if v.wantState(mesh.Queued); slices.Contains(v.states, mesh.OffAir) {
					t.Errorf("it was told %v", v.states)
				}
				v.offAir = v.Now
				v.run(delay + 2*time.Second)
				v.unused = [2]uint32{v.last + 1, v.live().Seq + 100}
				v.Say(mesh.Tracker(0), v.notice(0, stream.Mark{Seq: v.live().Seq + 100, Due: v.live().Due}))
				v.wantState(mesh.OffAir)
			})
		}
	}
}

func TestOneLyingParentCannotMakeAViewerSkipThroughAnOutage(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob, cat, dan)
	v.offAir, v.noTracker = v.Now, true
	for range 150 {
		newer := wire.Holding{Seq: v.show.Live(v.Now), Pieces: stream.Only(stream.ManifestPiece)}
		v.Say(ann, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{newer}})
		v.run(200 * time.Millisecond)
	}
	if v.last > v.live().Seq+3 {
		t.Errorf("it skipped %d that are yet to be made", v.last-v.live().Seq)
	}
}
