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
func (v *viewer) follow(m quality.Means) (aims string) {
	v.Follow(now, v.Viewer, m)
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
		{"in a tight mesh it waits for the next segment", admission.TightCover, false, "00000000"},
		{"any room is enough to go back a little", admission.RoomyCover, true, "00000011"},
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

func TestAViewerWhoseBaseIsFarBehindTakesNothingElse(t *testing.T) {
	for _, c := range []struct {
		name string
		v    *viewer
		want string
	}{
		{"half a base is missing with two seconds to go", watching(5, 0.5, 5, 5, 3, 1, 0, 0), "11111111"},
		{"a little is no alarm", watching(5, 0.8, 5, 5, 3, 1, 0, 0), "55555555"},
		{"nor is half with time to spare", watching(5, 5, 5, 0.5, 3, 1, 0, 0), "55555555"},
		{"nor is what a newcomer went back for", arrive(now-2*time.Second, quality.Viewer{Room: 4, Started: true}), "11111155"},
	} {
		if got := c.v.follow(plenty); got != c.want || c.v.Covered() != all {
			t.Errorf("%s: it aims for %s, want %s, and reports %d layers", c.name, got, c.want, c.v.Covered())
		}
	}
}

func TestALastingChildOfTheOriginBringsInALayerThatFewCanHave(t *testing.T) {
	for _, c := range []struct {
		root time.Duration
		want int
	}{{0, 1}, {10 * time.Second, 1}, {time.Minute, 2}} {
		v := watching(5, 5, 5, 5, 5, 5, 5, 5)
		if v.follow(quality.Means{Tide: 1.2 * format.Rate(1), Speed: 1, Layers: all, Root: c.root}); v.Layers() != c.want {
			t.Errorf("%+v: it aims for %d layers", c, v.Layers())
		}
	}
}

func TestAViewerThatLosesManyParentsAtOnceTakesOnlyTheBaseBeforeItIsLate(t *testing.T) {
	for _, c := range []struct {
		parents, quiet int
		want           string
	}{{12, 4, "11111111"}, {12, 3, "55555555"}, {2, 1, "55555555"}} {
		m := plenty
		m.Parents, m.Quiet = c.parents, c.quiet
		if got := watching(5, 5, 5, 5, 3, 1, 0, 0).follow(m); got != c.want {
			t.Errorf("with %d of %d quiet, it aims for %s, want %s", c.quiet, c.parents, got, c.want)
		}
	}
}

func TestANewcomerIsBehindUntilItsOlderBasesAreWhole(t *testing.T) {
	v := arrive(now, quality.Viewer{Room: 10})
	behind := v.Behind(now)
	for slot := range v.window.All() {
		if slot.Seq+2 < show.Live(now) { // the youngest are still spreading
			slot.Have |= slot.Upto(1)
		}
	}
	if senior := watching(make([]float64, inFlight)...); !behind || v.Behind(now) || senior.Behind(now) {
		t.Errorf("it was behind=%t, and then=%t; one that has long been watching is behind=%t", behind, v.Behind(now), senior.Behind(now))
	}
}

func TestOnlyWhatWasOldWhenTheStreamCameBackWasHeldBack(t *testing.T) {
	v := watching(0, 0, 0, 0, 0, 0, 0, 0)
	old, young := show.Segment(show.First).Manifest, show.Segment(show.Live(now)).Manifest
	if v.HeldBack(old) {
		t.Error("a segment was held back though the stream never stopped")
	}
	if v.Starved(now); !v.HeldBack(old) || v.HeldBack(young) {
		t.Errorf("held back: the old one %v, and the young one %v", v.HeldBack(old), v.HeldBack(young))
	}
}
