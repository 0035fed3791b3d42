package fetch_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAQueuedViewerLooksFurtherIfOnlyOneOfItsParentsHasAnyVideo(t *testing.T) {
	for held, want := range map[stream.Set]bool{stream.Only(stream.ManifestPiece): true, first: false} {
		v := newViewer(t)
		v.add(ann, trickle, 1)
		v.wait(4 * time.Second)
		v.offer(ann, first)
		for _, addr := range []mesh.Addr{bob, script.Crowd, script.Crowd + 1} {
			v.add(addr, trickle, 0)
			v.offer(addr, held)
		}
		if v.wait(2 * time.Second); v.Dry(v.Now, 0, 0) != want {
			t.Errorf("beside three parents that hold %b, it is dry: %v", held, !want)
		}
	}
}

func TestAViewerThatHasJustBeenLetInDoesNotBlameTheParentsThatItAskedForNothing(t *testing.T) {
	v := newViewer(t)
	v.add(ann, trickle, 0)
	v.wait(6 * time.Second)
	if v.Dry(v.Now, 1, v.Now-time.Second) || !v.Dry(v.Now, 1, v.Now-4*time.Second) {
		t.Error("it should be dry 4 s after it was let in, and not 1 s after")
	}
}

func TestAQueuedViewerLooksFurtherIfItsOneParentThatServedOffersNoMore(t *testing.T) {
	v := newViewer(t)
	v.add(ann, trickle, 1)
	v.add(bob, trickle, 0)
	if v.wait(6 * time.Second); !v.Dry(v.Now, 0, 0) {
		t.Error("it takes that for a parent that serves")
	}
}

// The origin finds a place for each that says so, and would have one for much of the audience.
func TestBetweenLongSegmentsAViewerDoesNotTellTheOriginThatItIsUnfed(t *testing.T) {
	const segment = 4 * time.Second
	for since, want := range map[time.Duration]bool{segment: false, 2 * segment: true} {
		v := newViewerOf(t, stream.Format{Segment: segment, Delay: segment * 3 / 2, Ladder: []int{100, 100}})
		v.add(ann, plenty, 0)
		fetchBase := func() {
			v.offer(ann, v.seg.Base())
			for range v.seg.Base().Len() {
				v.serve(ann, v.round()[ann])
			}
		}
		fetchBase()
		v.wait(segment)
		v.seg = v.show.Segment(v.seg.Seq + 1)
		v.Window.Add(v.seg.Manifest, v.Aim)
		fetchBase()

		v.wait(since)
		v.add(origin, plenty, 0)
		if got := script.Heard[*wire.Subscribe](v.Scene, origin)[0].Unfed; got != want {
			t.Errorf("%v after the second of two bases, it says that it is unfed: %v", since, got)
		}
	}
}
