package ledger_test

import (
	"errors"
	"slices"
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

func TestALayerContinuesOnlyFromItsEncodersLastSegment(t *testing.T) {
	w, n := quietOrigin()
	var p stream.Playhead
	var shown []int
	for _, index := range []int{0, 1, 2, 5, 6, 7} { // a whole group is dropped, so the places follow on
		h := segment(index)
		h.Coding = stream.Grouped(format, int64(index), 0)
		got, err := n.submit(h)
		if err != nil || got.Run.Coding != h.Coding {
			t.Fatalf("segment %d got %+v, %v", index, got, err)
		}
		var layers int
		layers, p = p.Show(w.audit.manifests[got.Seq], 2)
		shown = append(shown, layers)
		w.run(sec)
	}
	if want := []int{2, 2, 2, 1, 2, 2}; !slices.Equal(shown, want) {
		t.Errorf("a viewer would show %v layers, want %v", shown, want)
	}
}

func TestRatesAboveTheBaseChangeInAMatchUnlessTheSettingsFixThem(t *testing.T) {
	w, n := quietOrigin()
	submit := func(index int, ladder ...int) error {
		w.run(sec)
		h := segment(index)
		h.Ladder = ladder
		got, err := n.submit(h)
		if err == nil && !slices.Equal(w.audit.manifests[got.Seq].Format.Ladder, ladder) {
			t.Errorf("%v was signed as %v", ladder, w.audit.manifests[got.Seq].Format.Ladder)
		}
		return err
	}
	base := format.Ladder[0]
	if err := submit(0, format.Ladder...); err != nil || !errors.Is(submit(1, base, 900), ledger.ErrInvalid) {
		t.Fatalf("a fixed ladder was changed, or drew %v", err)
	}
	n.cfg.Format.Ladder = nil
	n.comeBack(n.disk, sec)
	if err := errors.Join(submit(1, base, 900), submit(2, base, 1), submit(1, base, 900)); err != nil {
		t.Fatal(err)
	}
	if err := submit(3, base+1, 900); !errors.Is(err, ledger.ErrInvalid) {
		t.Errorf("another base drew %v", err)
	}
	n.comeBack(n.disk, sec)
	if err := submit(1, base, 900); err != nil || w.audit.broken != nil {
		t.Errorf("after a restart, a repeat drew %v, and the audit found %v", err, w.audit.broken)
	}
}
