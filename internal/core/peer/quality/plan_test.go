package quality_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/quality"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

// The viewer has just been told of the last of inFlight segments. In the stories
// each is a character, and the first is the next to be played.
const (
	inFlight = 8
	now      = script.Start + (inFlight-1)*time.Second + 100*time.Millisecond
	longAgo  = script.Start - time.Minute
)

var (
	show   = broadcast()
	plenty = quality.Means{Tide: 1e9, Speed: 1, Layers: all}
)

func broadcast() *script.Broadcast {
	b := script.Final()
	b.Format = format
	return b
}

type viewer struct {
	*quality.Plan
	quality.Viewer
	window *window.Window
}

// arrive returns a viewer that came at some time to a high tide, and holds only manifests.
func arrive(at mesh.Time, standing quality.Viewer) *viewer {
	var c clock.Clock
	c.Observe(now, now, now)
	c.SetSegment(format.Segment)
	w := window.New(new(serving.Cache))
	w.Open(show.Segment(show.Live(now)).Manifest)
	standing.Introduced, standing.CutOff = at, at
	v := &viewer{quality.NewPlan(at, w, &c, 0.5), standing, w}
	v.Follow(now, v.Viewer, plenty)
	for seq := show.First; seq <= show.Live(now); seq++ {
		m := show.Segment(seq).Manifest
		w.Add(m, v.AimFor(now, v.Viewer, m))
	}
	return v
}

// watching returns one that aims for every layer, and holds so many of each segment.
func watching(held ...float64) *viewer {
	v := arrive(longAgo, quality.Viewer{Room: 10, Started: true, Watching: true})
	for slot := range v.window.All() {
		layers := held[slot.Seq-show.First]
		slot.Have |= slot.Upto(int(layers))
		for piece := range (slot.Upto(int(layers)+1) &^ slot.Have).All() {
			if float64(int(layers))+window.Progress(slot, int(layers)) < layers {
				slot.Have |= stream.Only(piece)
			}
		}
	}
	return v
}

// follow returns the aims for the segments once the plan has followed a tide.
func (v *viewer) follow(m quality.Means) string {
	v.Follow(now, v.Viewer, m)
	return v.aims()
}

func (v *viewer) aims() (aims string) {
	for slot := range v.window.All() {
		aims += string(rune('0' + v.window.Aim(slot.Seq)))
	}
	return aims
}

func TestANewcomerGoesBackAsFarAsTheMeshHasRoomFor(t *testing.T) {
	for _, c := range []struct {
		name     string
		room     admission.Room
		starting bool
		want     string
	}{
		{"with nothing to spare it waits for the next segment", admission.SpareCover, false, "00000000"},
		{"a little is enough to go back half way", admission.TightCover, true, "00001111"},
		{"with plenty it takes every layer that it can finish", 4, true, "11155555"},
		{"but only while it hurries to its first picture", 4, false, "11111111"},
	} {
		if got := arrive(now, quality.Viewer{Room: c.room, Starting: c.starting}).follow(plenty); got != c.want {
			t.Errorf("%s: it aims for %s, want %s", c.name, got, c.want)
		}
	}
}

func TestWhenTheTideFallsOnlyLayersThatAreWellUnderWayAreFinished(t *testing.T) {
	v := watching(5, 4.5, 3.1, 2.5, 2, 1.1, 2.5, 0)
	if got, want := v.follow(quality.Means{Tide: format.Rate(1), Speed: 1, Layers: all}), "55332111"; got != want {
		t.Errorf("it aims for %s, want %s", got, want)
	}
}

func TestAWatcherThatIsQueuedFinishesTheBasesThatAreWellUnderWay(t *testing.T) {
	v := watching(2, 1, 0.9, 0.5, 0.2, 0.1, 0, 0)
	v.Queued = true
	if got, want := v.follow(plenty), "11110000"; got != want {
		t.Errorf("it aims for %s, want %s", got, want)
	}
}

func TestTheLessOfTheBaseIsInHandTheFewerLayersAreAskedFor(t *testing.T) {
	for gap, want := range []int{1, 1, 1, 3, all, all} {
		held := []float64{5, 5, 5, 5, 5, 5, 1, 0}
		held[gap] = 0.5
		if gap > 1 {
			held[gap] = 0
		}
		v := watching(held...)
		if got := v.Most(now); got != want || v.Short(now) != (want < all) {
			t.Errorf("with a gap in base %d, it asks for %d layers, want %d", gap, got, want)
		}
		slot := v.window.Slot(show.First + uint32(gap))
		if slot.Have |= slot.Upto(1); v.Most(now) != all || v.Layers() != all {
			t.Errorf("once base %d is whole, it asks for %d layers", gap, v.Most(now))
		}
	}
}

func TestABacklogKeepsTheLayersThatThereIsTimeFor(t *testing.T) {
	for _, c := range []struct {
		name string
		v    *viewer
		want string
	}{
		{"it is up to date", watching(5, 5, 5, 5, 3, 1, 0, 0), "55555555"},
		{"it is four seconds behind", watching(5, 5, 5, 5, 0, 0, 0, 0), "55555555"},
		{"it holds nothing", watching(0, 0, 0, 0, 0, 0, 0, 0), "14445454"},
	} {
		if got := c.v.follow(plenty); got != c.want {
			t.Errorf("%s: it aims for %s, want %s", c.name, got, c.want)
		}
	}
}

func TestADownloadThatIsNearALayersRateSeldomChangesTheAim(t *testing.T) {
	v, m := watching(5, 5, 5, 5, 5, 5, 5, 5), plenty
	var rises []time.Duration
	for after := time.Duration(0); after < 5*time.Minute; after += time.Second {
		before := v.Layers()
		m.Layers = all - 1 + int(after/time.Second)%2
		if v.Follow(now+after, v.Viewer, m); v.Layers() > before {
			rises = append(rises, after)
		}
	}
	if len(rises) < 4 || len(rises) > 10 || rises[0] != time.Second {
		t.Errorf("it took the layer again after %v", rises)
	}
}

func TestANewcomerWhoseDownloadWasMisjudgedIsNotHeldDown(t *testing.T) {
	v, m := arrive(now, quality.Viewer{Room: 10}), plenty
	for i, layers := range []int{1, 2, 1, all} {
		m.Layers = layers
		v.Follow(now+time.Duration(i)*time.Second, v.Viewer, m)
	}
	if v.Layers() != all {
		t.Errorf("it aims for %d layers", v.Layers())
	}
}

func TestANewcomerToATightMeshGivesUpBasesThatAreLate(t *testing.T) {
	const tight, tried = admission.TightCover, 3 * time.Second
	for _, c := range []struct {
		name     string
		standing quality.Viewer
		offered  bool
		after    time.Duration
		want     string
	}{
		{"it gives up an old one that it has not begun, and begins afresh", quality.Viewer{Room: tight}, true, tried, "00000001"},
		{"but not before it has tried", quality.Viewer{Room: tight}, true, time.Second, "11111111"},
		{"or if no parent has it yet", quality.Viewer{Room: tight}, false, tried, "11111111"},
		{"or with room", quality.Viewer{Room: admission.RoomyCover}, true, tried, "11111111"},
		{"or with a CDN", quality.Viewer{Room: tight, Backed: true}, true, tried, "11111111"},
		{"or with a picture to lose", quality.Viewer{Room: tight, Watching: true}, true, tried, "11111111"},
		{"or for ever", quality.Viewer{Room: tight}, true, 17 * time.Second, "11111111"},
	} {
		v := arrive(longAgo, quality.Viewer{Room: 10})
		v.Room, v.Backed, v.Watching = c.standing.Room, c.standing.Backed, c.standing.Watching
		for slot := range v.window.All() {
			if c.offered {
				v.window.Offer(0, slot.Seq, slot.Upto(1))
			}
		}
		first := v.window.Slot(show.First)
		first.Have |= first.Upto(1)
		v.Follow(now+c.after, v.Viewer, quality.Means{Tight: true, Layers: 1})
		if got := v.aims(); got != c.want {
			t.Errorf("%s: it aims for %s, want %s", c.name, got, c.want)
		}
	}
}

func TestANewcomerLeavesACrowdedMeshItsFirstSegmentsEvenIfItHoldsThem(t *testing.T) {
	for _, c := range []struct {
		name     string
		standing quality.Viewer
		want     string
	}{
		{"in a rush", quality.Viewer{Room: admission.TightCover, Rushed: true}, "00001111"},
		{"when the mesh seems full", quality.Viewer{Room: 1}, "00001111"},
		{"not in calm", quality.Viewer{Room: admission.TightCover}, "11111111"},
		{"nor in a rush with room", quality.Viewer{Room: admission.TightCover, Rushed: true, Ample: true}, "11111111"},
	} {
		v := arrive(script.Start+1500*time.Millisecond, quality.Viewer{Room: 10})
		v.Room, v.Rushed, v.Ample = c.standing.Room, c.standing.Rushed, c.standing.Ample
		for slot := range v.window.All() {
			slot.Have |= slot.Upto(1)
		}
		if got := v.follow(quality.Means{Tight: true, Layers: 1}); got != c.want {
			t.Errorf("%s: it aims for %s, want %s", c.name, got, c.want)
		}
	}
}

func TestAfterALongOutageASegmentIsLeftIfItHasLessTimeThanTheMeshNeeds(t *testing.T) {
	for _, c := range []struct {
		lateness float64
		away     time.Duration
		want     string
	}{{0.2, 10 * time.Second, "00011111"}, {0.3, 10 * time.Second, "00001111"}, {0.9, 10 * time.Second, "00000111"}, {0.9, 5 * time.Second, "11111"}} {
		v := arrive(longAgo, quality.Viewer{Room: admission.TightCover, Started: true, Watching: true})
		last := show.Live(now)
		v.Starved(now, c.lateness)
		v.CutOff = now + c.away
		got := ""
		for seq := max(last+1, show.Live(v.CutOff)-inFlight+1); seq <= show.Live(v.CutOff); seq++ {
			m := show.Segment(seq).Manifest
			v.window.MoveTo(seq)
			got += string(rune('0' + min(v.AimFor(v.CutOff, v.Viewer, m), 1)))
		}
		if got != c.want {
			t.Errorf("after %v, at a lateness of %v, it aims for %s, want %s", c.away, c.lateness, got, c.want)
		}
	}
}

func TestALongFileThatComesALittleLateIsFetchedWholeOnlyAmidPlenty(t *testing.T) {
	b := script.Final()
	b.Format = stream.Format{Segment: 2 * time.Second, Delay: 3 * time.Second, Ladder: stream.SlicedLadder(800), Sliced: true}
	m := b.Segment(b.First).Manifest
	at := m.Due - 2*time.Second
	for room, whole := range map[admission.Room]bool{100: true, 10: false} {
		var c clock.Clock
		c.Observe(at, at, at)
		c.SetSegment(b.Format.Segment)
		w := window.New(new(serving.Cache))
		w.Open(m)
		w.Add(m, stream.Slices)
		v := quality.Viewer{Room: room, Started: true, Watching: true, Introduced: longAgo, CutOff: longAgo}
		quality.NewPlan(longAgo, w, &c, 0.5).Follow(at, v, quality.Means{Tide: 1e9, Speed: 1, Layers: stream.Slices})
		if aim := w.Aim(m.Seq); (aim == stream.Slices) != whole {
			t.Errorf("with room for %v slices, it aims for %d", room, aim)
		}
	}
}

func TestTheFirstSliceOfANewFileHoldsBackNoOther(t *testing.T) {
	for _, sliced := range []bool{true, false} {
		b := script.Final()
		b.Format = stream.Format{Segment: 2 * time.Second, Delay: 3 * time.Second, Ladder: stream.SlicedLadder(800), Sliced: sliced}
		m := b.Segment(b.First).Manifest
		at := m.Due - 2700*time.Millisecond
		var c clock.Clock
		c.Observe(at, at, at)
		w := window.New(new(serving.Cache))
		w.Open(m)
		w.Add(m, stream.Slices)
		if most := quality.NewPlan(longAgo, w, &c, 0.5).Most(at); (most == stream.Slices) != sliced {
			t.Errorf("in a stream that is sliced (%v), it may ask for %d layers", sliced, most)
		}
	}
}
