package wire_test

import (
	"bytes"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func joined(f mesh.Frame) []byte { return slices.Concat(f.Head, f.Body) }

func TestAnyShortMessageRidesWithAnyOther(t *testing.T) {
	for _, r := range extremes {
		if frame(r).Body != nil || frame(r).Len() > wire.MaxPiggyback {
			continue
		}
		for _, m := range extremes {
			f := wire.Split(append(wire.AppendPiggyback(nil, encode(r)), encode(m)...))
			piggyback, rest := wire.SplitPiggyback(f)
			wantBack(t, piggyback, r)
			wantBack(t, rest, m)
			if wire.Bulk(f) != wire.Bulk(frame(m)) || !bytes.Equal(rest.Body, frame(m).Body) {
				t.Fatalf("%+v changes how %+v travels", r, m)
			}
		}
	}
}

func TestAPiggybackWithoutACarrierOrWithinAPiggybackIsMalformed(t *testing.T) {
	dismiss := wire.KindDismiss.Append(nil)
	alone := wire.AppendPiggyback(nil, dismiss)
	for _, b := range [][]byte{
		alone, alone[:1], alone[:2], {byte(wire.KindPiggyback), 200, 1, 1},
		slices.Concat(alone, alone, dismiss),
		slices.Concat(wire.AppendPiggyback(nil, slices.Concat(alone, dismiss)), dismiss),
	} {
		piggyback, rest := wire.SplitPiggyback(wire.Split(b))
		_, piggybackErr := script.Decode(piggyback)
		if _, err := script.Decode(rest); err == nil && (piggyback.Len() == 0 || piggybackErr == nil) {
			t.Errorf("%x was accepted", b)
		}
	}
}

func FuzzSplitPiggyback(f *testing.F) {
	for _, m := range extremes {
		f.Add(encode(m))
		f.Add(append(wire.AppendPiggyback(nil, (&wire.Advert{}).Append(nil)), encode(m)...))
	}
	f.Add([]byte{byte(wire.KindPiggyback), 0, byte(wire.KindDismiss)})
	f.Fuzz(func(t *testing.T, b []byte) {
		whole := wire.Split(b)
		piggyback, rest := wire.SplitPiggyback(whole)
		back := joined(rest)
		if len(back) < len(b) {
			back = append(wire.AppendPiggyback(nil, piggyback.Head), back...)
		}
		if !bytes.Equal(joined(whole), b) || !bytes.Equal(back, b) || piggyback.Body != nil || rest.Len() == 0 && len(b) > 0 {
			t.Fatalf("%x came apart as %x and %x", b, piggyback, rest)
		}
		if wire.Bulk(whole) != wire.Bulk(rest) || rest.Body != nil && wire.KindOf(rest) != wire.KindPiece {
			t.Fatalf("%x is taken for a piece of the wrong kind", b)
		}
	})
}
