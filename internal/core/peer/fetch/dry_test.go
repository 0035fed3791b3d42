package fetch_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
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
