package peer_test

import (
	"bytes"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// An origin that is back at once, on an old copy of its disk, passes over numbers (journal/one-rule-for-signing.md).
// The segments that the viewer holds whole, and that are not yet due, are none the worse for that.
func TestAJumpInTheNumbersDoesNotCostSegmentsThatAreHeld(t *testing.T) {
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

// A jump covers every pause that the broadcast has had. To report a week's would hang a page.
func TestNumbersThatCannotHaveBeenMadeAreNotReported(t *testing.T) {
	const week = 7 * 24 * 3600
	for _, away := range []time.Duration{3 * time.Second, 10 * time.Minute} {
		t.Run(away.String(), func(t *testing.T) {
			v := watching(t, ann, bob)
			v.offAir = v.Now
			old := v.live().Seq
			v.run(away)
			// It cannot tell whether those that it missed came before the jump or after.
			missed := uint32(away / time.Second)
			v.unused = [2]uint32{old + missed + 1, old + week}
			v.show.First += week
			v.offAir = 0
			v.run(time.Minute)
			v.wantLately("3333333333")
			if skips := bytes.Count(v.picture, []byte("0")); skips > 3*int(missed)+300 {
				t.Errorf("it reported %d skips", skips)
			}
		})
	}
}
