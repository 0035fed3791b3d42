package peer_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// An origin that is back at once, on an old copy of its disk, passes over numbers (journal/one-rule-for-signing.md).
// The segments that the viewer holds whole, and that are not yet due, are none the worse for that.
func TestAJumpInTheNumbersDoesNotCostSegmentsThatAreHeld(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob)
	v.offAir = v.Now
	held := v.live()
	v.run(3 * time.Second)
	layers := make([][]byte, len(v.show.Format.Ladder))
	next, err := stream.Sign(v.show.PrivateKey(), v.show.Name, v.show.Format, held.Seq+100, v.Now+v.show.Format.Delay, layers)
	if err != nil {
		t.Fatal(err)
	}
	from, last := len(v.picture), v.last
	v.unused = [2]uint32{held.Seq + 1, next.Seq}
	v.Give(ann, next, stream.ManifestPiece)
	v.runUntil(held.Due)
	if got := string(v.picture[from:][:held.Seq-last]); got != "33333333"[:len(got)] {
		t.Errorf("of the segments that it held whole, up to 5 s before they were due, it played %q", got)
	}
	if v.run(time.Second); len(v.missed) > 0 && v.missed[0] <= held.Due {
		t.Errorf("it played up to %v, and then reported %v as missed", held.Due, v.missed)
	}
}

// An origin that has lost its disk goes on in whatever format its settings give.
func TestAViewerFollowsABroadcastWhoseFormatChanges(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*stream.Format)
		want   string
	}{
		"a longer delay":  {func(f *stream.Format) { f.Delay = 20 * time.Second }, "3333333333"},
		"a shorter delay": {func(f *stream.Format) { f.Delay = 4 * time.Second }, "3333333333"},
		"fewer layers":    {func(f *stream.Format) { f.Ladder = f.Ladder[:2] }, "2222222222"},
		"more layers":     {func(f *stream.Format) { f.Ladder = append(f.Ladder[:3:3], f.Ladder[0]) }, "4444444444"},
	} {
		t.Run(name, func(t *testing.T) {
			v := watching(t, ann, bob)
			v.offAir = v.Now
			old := v.live().Seq
			v.run(10 * time.Second)
			c.change(&v.show.Format)
			v.show.First -= v.show.Live(v.Now) - (old + 1) // so that the next number is made now
			v.offAir = 0
			v.run(time.Minute)
			v.wantLately(c.want)
			v.wantUnbroken()
		})
	}
}

func TestAMeshPlaysOnThroughAJumpInTheNumbers(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500}, 4*mesh.Mbps)
	for range 20 {
		w.join(3 * mesh.Mbps)
		w.run(200 * time.Millisecond)
	}
	w.run(30 * time.Second)
	w.show.First += 100
	// The first after it has no time to spread, since this origin was not away at all.
	if pictures := 30 * w.watch(30*time.Second); pictures < 28.9 {
		t.Errorf("they had %.1f pictures of 30", pictures)
	}
}

// A jump covers every pause that the broadcast has had, which may be weeks.
func TestAJumpInTheNumbersCostsNoMoreSkipsThanDeadlinesPassedOutsideAPause(t *testing.T) {
	t.Parallel()
	for _, jump := range []uint32{5, 150, 7 * 24 * 3600} {
		for _, pause := range []time.Duration{0, 150 * time.Second} {
			for _, away := range []time.Duration{3 * time.Second, 12 * time.Second, 10 * time.Minute} {
				t.Run(fmt.Sprint("by ", jump, ", after a pause of ", pause, " and ", away, " away"), func(t *testing.T) {
					v := watching(t, ann, bob)
					v.pause()
					old := v.live()
					v.run(pause)
					from := old.Due + time.Second
					if last, given := v.promise(); given {
						from = last.Until
					}
					v.paused = false
					v.run(away)
					v.offAir, v.show.First = 0, v.show.First+jump
					next := v.live()
					v.unused, v.oldest = [2]uint32{old.Seq + 1, next.Seq}, next.Seq
					v.run(time.Minute)
					v.wantLately("3333333333")
					if skips, passed := bytes.Count(v.picture, []byte("0")), int((next.Due-from)/time.Second); skips != passed {
						t.Errorf("it reported %d skips, and %d deadlines had passed", skips, passed)
					}
				})
			}
		}
	}
}

// Unless the broadcast has had pauses, there is a deadline for every number of a jump, so only the manifests show it.
func TestNumbersThatWereJumpedOverAreNotSkippedAsSegments(t *testing.T) {
	t.Parallel()
	for _, jump := range []uint32{0, 150} {
		for away := 3 * time.Second; away < 30*time.Second; away += 1300 * time.Millisecond {
			v := watching(t, ann, bob)
			v.offAir = v.Now
			old := v.live()
			v.run(away)
			v.offAir, v.show.First = 0, v.show.First+jump
			next := v.show.Live(v.Now)
			v.unused, v.oldest = [2]uint32{old.Seq + 1, next}, next
			v.show.Broke, v.show.Jumped = next-1, true
			v.Give(ann, v.show.Segment(next), stream.ManifestPiece)
			v.run(time.Minute)
			v.wantLately("3333333333")
			if len(v.skips) > 0 && v.skips[0] < next {
				t.Errorf("after %v away, the numbers went from %d to %d, and it skipped %v", away, old.Seq, next, v.skips)
			}
		}
	}
}

// skipsOfAJumpHeardOf returns the unused numbers that are skipped as segments by a viewer that can reach only its tracker
// when the origin comes back. The jump passes over so many more numbers than deadlines.
func skipsOfAJumpHeardOf(t *testing.T, more uint32) []uint32 {
	v := watching(t, ann, bob)
	v.offAir = v.Now
	old := v.live()
	v.run(10 * time.Second)
	v.parent(ann).gone, v.parent(bob).gone = true, true
	v.offAir, v.show.First = 0, v.show.First+more
	next := v.show.Live(v.Now)
	v.unused, v.oldest = [2]uint32{old.Seq + 1, next}, next
	v.show.Broke, v.show.Jumped = next-1, true
	v.run(20 * time.Second)
	v.parent(ann).gone, v.parent(bob).gone = false, false
	v.run(time.Minute)
	v.wantLately("333")
	return slices.DeleteFunc(v.skips, func(seq uint32) bool { return seq >= next })
}

func TestATrackersWordOfAJumpWithMoreNumbersThanDeadlinesSkipsNone(t *testing.T) {
	t.Parallel()
	for _, more := range []uint32{1, 150} {
		if skips := skipsOfAJumpHeardOf(t, more); len(skips) > 0 {
			t.Errorf("with %d more, it skipped the unused %v", more, skips)
		}
	}
}

func TestATrackersWordOfAJumpWithANumberForEachDeadlineSkipsNone(t *testing.T) {
	t.Parallel()
	if skips := skipsOfAJumpHeardOf(t, 0); len(skips) > 0 {
		t.Errorf("it skipped the unused %v", skips)
	}
}

// The origin numbers the places that an outage has left empty, so that its timetable has no gap.
func TestNumbersThatOnlyHoldAPlaceAreSkipped(t *testing.T) {
	t.Parallel()
	for _, away := range []time.Duration{7 * time.Second, 10 * time.Second, 2 * time.Minute} {
		for _, announced := range []bool{false, true} {
			v := watching(t, ann, bob)
			v.offAir = v.Now
			old := v.live().Seq
			v.run(away)
			v.offAir, v.oldest = 0, v.show.Live(v.Now-4*time.Second)
			for seq := old + 1; announced && seq < v.oldest; seq++ {
				place := v.show.Segment(seq).Heading.After(v.show.Segment(seq-1).Heading, stream.Contents{Empty: true})
				empty, err := place.Sign(v.show.PrivateKey(), v.show.Name, make([][]byte, len(v.show.Format.Ladder)))
				if err != nil {
					t.Fatal(err)
				}
				v.Give(ann, empty, stream.ManifestPiece)
				v.Give(bob, empty, stream.ManifestPiece)
			}
			v.run(20 * time.Second)
			v.wantLately("333")
			if skips := bytes.Count(v.picture, []byte("0")); skips != int(v.oldest-old-1) {
				t.Errorf("away for %v, %d places were empty, and it played %q", away, v.oldest-old-1, v.picture)
			}
		}
	}
}
