package fetch

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

type cut struct{ from, to int }

// cutUp returns a block, and a function that cuts it anew each time, as a parent might.
func cutUp(seed uint64) (*rand.Rand, []byte, func() []cut) {
	rng := script.Rand(seed, 1)
	block := make([]byte, 1+rng.IntN(20*stream.PacketLen))
	rand.NewChaCha8([32]byte{}).Read(block)
	return rng, block, func() (cuts []cut) {
		for from := 0; from < len(block); from = cuts[len(cuts)-1].to {
			cuts = append(cuts, cut{from, min(from+leastSlice+rng.IntN(3*stream.PacketLen), len(block))})
		}
		return cuts
	}
}

func TestSlicesInAnyOrderMakeTheirBlockWithTheLast(t *testing.T) {
	for seed := range uint64(500) {
		rng, block, slicing := cutUp(seed)
		cuts, a := slicing(), assembly{}
		for n, i := range rng.Perm(len(cuts)) {
			if whole, err := a.add(cuts[i].from, block[cuts[i].from:cuts[i].to], len(block)); err != nil || whole != (n == len(cuts)-1) {
				t.Fatalf("seed %d: slice %d of %d gave %v, %v", seed, n+1, len(cuts), whole, err)
			}
		}
		if !bytes.Equal(bytes.Join(a.parts, nil), block) {
			t.Fatalf("seed %d: they make another block", seed)
		}
	}
}

// An honest parent must never seem to have sent a bad block, and its second answer must be enough.
func TestASecondAnswerCutDifferentlyCompletesWhatTheFirstLeft(t *testing.T) {
	stuck := 0
	for seed := range uint64(2000) {
		rng, block, slicing := cutUp(seed)
		first, a, whole := slicing(), assembly{}, false
		cuts := first[:rng.IntN(len(first))] // it was broken off
		if seed%2 == 0 {
			cuts = first[1+rng.IntN(len(first)):] // or had begun before it was asked for again
		}
		for _, c := range append(cuts, slicing()...) {
			var err error
			if whole, err = a.add(c.from, block[c.from:c.to], len(block)); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			} else if whole {
				break
			}
		}
		if !whole {
			stuck++
		} else if !bytes.Equal(bytes.Join(a.parts, nil), block) {
			t.Fatalf("seed %d: they make another block", seed)
		}
	}
	if stuck > 0 {
		t.Errorf("%d of 2,000 were left incomplete", stuck)
	}
}

func FuzzAssembly(f *testing.F) {
	f.Add([]byte{0, 20, 20, 20, 40, 24})
	f.Add([]byte{0, 1, 63, 1, 60, 20, 10, 30, 0, 20})
	const unit, size = 100, 6400
	f.Fuzz(func(t *testing.T, story []byte) {
		var a assembly
		for ; len(story) >= 2; story = story[2:] {
			offset, part := int(story[0])*unit, make([]byte, max(int(story[1])*unit, 1))
			whole, err := a.add(offset, part, size)
			if runt := len(part) < leastSlice && offset+len(part) != size; (err != nil) != (runt || offset+len(part) > size) {
				t.Fatalf("%d bytes at %d gave %v", len(part), offset, err)
			}
			end, held := 0, 0
			for i, part := range a.parts {
				if a.offsets[i] < end {
					t.Fatalf("slices overlap at %d", end)
				}
				end, held = a.offsets[i]+len(part), held+len(part)
			}
			if end > size || err == nil && whole != (held == size) || len(a.parts) > size/leastSlice+1 {
				t.Fatalf("it holds %d bytes in %d slices, and says whole is %v", held, len(a.parts), whole)
			}
		}
	})
}

func TestASliceOfOnePacketIsNoRuntWhateverRidesWithIt(t *testing.T) {
	frame := wire.AppendPiggyback(nil, make([]byte, wire.MaxPiggyback))
	if _, err := new(assembly).add(0, make([]byte, stream.PacketLen-len(frame)-wire.PieceHeader), 2*stream.PacketLen); err != nil {
		t.Error(err)
	}
}
