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
		if frame(r).Body != nil || frame(r).Len() > wire.MaxRider {
			continue
		}
		for _, m := range extremes {
			f := wire.Split(append(wire.Mount(nil, encode(r)), encode(m)...))
			rider, rest := wire.Dismount(f)
			wantBack(t, rider, r)
			wantBack(t, rest, m)
			if wire.Bulk(f) != wire.Bulk(frame(m)) || !bytes.Equal(rest.Body, frame(m).Body) {
				t.Fatalf("%+v changes how %+v travels", r, m)
			}
		}
	}
}

func TestARiderWithoutACarrierOrWithinARiderIsMalformed(t *testing.T) {
	dismiss := wire.KindDismiss.Append(nil)
	alone := wire.Mount(nil, dismiss)
	for _, b := range [][]byte{
		alone, alone[:1], alone[:2], {byte(wire.KindRider), 200, 1, 1},
		slices.Concat(alone, alone, dismiss),
		slices.Concat(wire.Mount(nil, slices.Concat(alone, dismiss)), dismiss),
	} {
		rider, rest := wire.Dismount(wire.Split(b))
		_, riderErr := script.Decode(rider)
		if _, err := script.Decode(rest); err == nil && (rider.Len() == 0 || riderErr == nil) {
			t.Errorf("%x was accepted", b)
		}
	}
}

func FuzzDismount(f *testing.F) {
	for _, m := range extremes {
		f.Add(encode(m))
		f.Add(append(wire.Mount(nil, (&wire.Advert{}).Append(nil)), encode(m)...))
	}
	f.Add([]byte{byte(wire.KindRider), 0, byte(wire.KindDismiss)})
	f.Fuzz(func(t *testing.T, b []byte) {
		whole := wire.Split(b)
		rider, rest := wire.Dismount(whole)
		back := joined(rest)
		if len(back) < len(b) {
			back = append(wire.Mount(nil, rider.Head), back...)
		}
		if !bytes.Equal(joined(whole), b) || !bytes.Equal(back, b) || rider.Body != nil || rest.Len() == 0 && len(b) > 0 {
			t.Fatalf("%x came apart as %x and %x", b, rider, rest)
		}
		if wire.Bulk(whole) != wire.Bulk(rest) || rest.Body != nil && wire.KindOf(rest) != wire.KindPiece {
			t.Fatalf("%x is taken for a piece of the wrong kind", b)
		}
	})
}
