package fetch_test

import (
	"slices"
	"testing"

	"layermesh/internal/core/stream"
)

func TestOnlyAViewerWithTimeAsksABusyParentForTwoBlocksAtOnce(t *testing.T) {
	for _, c := range []struct {
		why       string
		ease      float64
		aim, open int
		scarce    bool
	}{
		{"with the base in hand", 1, 3, 2, false},
		{"short of the base", 0.5, 3, 1, false},
		{"with few layers", 1, 2, 1, false},
		{"among parents that lack the upper layers", 1, 3, 1, true},
	} {
		v := newViewer(t)
		v.add(ann, trickle, 5)
		v.Ease, v.Aim, v.Lopsided.Scarce = c.ease, c.aim, c.scarce
		v.offer(ann, base)
		if open := v.askAll(ann); open != c.open {
			t.Errorf("%s, it asked for %d blocks, want %d", c.why, open, c.open)
		}
	}
}

func TestTheNextPairIsAskedForWhenBothBlocksHaveCome(t *testing.T) {
	v := newViewer(t)
	v.add(ann, trickle, 5)
	v.Ease, v.Aim = 1, 3
	v.offer(ann, base)
	var asked []int
	for piece := range v.round()[ann].All() {
		v.serve(ann, stream.Only(piece))
		asked = append(asked, v.round()[ann].Len())
	}
	if want := []int{0, 2}; !slices.Equal(asked, want) {
		t.Errorf("after each block it asked for %v more, want %v", asked, want)
	}
}
