package stream_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

var (
	key   = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	final = stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "final"}
)

func format(ladder ...int) stream.Format {
	return stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: ladder}
}

func noise(sizes ...int) (layers [][]byte) {
	source := rand.NewChaCha8([32]byte{})
	for _, size := range sizes {
		layer := make([]byte, size)
		source.Read(layer)
		layers = append(layers, layer)
	}
	return layers
}

// roundTrip signs layers, and checks that a viewer would get them back.
func roundTrip(t *testing.T, f stream.Format, layers [][]byte) stream.Segment {
	t.Helper()
	seg, err := stream.Sign(key, final.Name, f, 7, script.Start, layers)
	if err != nil {
		t.Fatal(err)
	}
	m, err := final.Open(seg.Pieces[stream.ManifestPiece])
	if err != nil {
		t.Fatal(err)
	}
	if m.Seq != 7 || m.Due != script.Start || m.Format.Segment != f.Segment || m.Format.Delay != f.Delay || !slices.Equal(m.Format.Ladder, f.Ladder) {
		t.Errorf("the manifest says segment %d, due %v, of %v", m.Seq, m.Due, m.Format)
	}
	if len(m.Raw) > stream.MaxManifestLen || m.Pieces() != len(seg.Pieces) {
		t.Fatalf("a manifest of %d bytes names %d of %d pieces", len(m.Raw), m.Pieces(), len(seg.Pieces))
	}
	got := make([][]byte, len(layers))
	for piece := 1; piece < m.Pieces(); piece++ {
		if !final.Check(m, piece, seg.Pieces[piece]) {
			t.Errorf("block %d was rejected", piece)
		}
		got[m.LayerOf(piece)] = append(got[m.LayerOf(piece)], seg.Pieces[piece]...)
	}
	for j, layer := range layers {
		if !bytes.Equal(got[j], layer) || !bytes.Equal(slices.Concat(seg.Layer(j)...), layer) || m.Sizes[j] != len(layer) {
			t.Errorf("layer %d came back changed", j)
		}
	}
	return seg
}

func TestTheLargestSegmentCanBeSigned(t *testing.T) {
	// Nearly all of it is in the layer that is cut finest, so blocks stretch a long way.
	roundTrip(t, format(100, 100_000), noise(stream.MaxSegmentBytes-2<<20, 2<<20))
}

func TestNumbersStopShortOfWrapping(t *testing.T) {
	if _, err := stream.Sign(key, final.Name, format(400), stream.MaxSeq, script.Start, noise(1)); err != nil {
		t.Errorf("the last number: %v", err)
	}
	if _, err := stream.Sign(key, final.Name, format(400), stream.MaxSeq+1, script.Start, noise(1)); err == nil {
		t.Error("a number beyond the last was signed")
	}
}

func TestEveryLengthOfLadderComesBackWhole(t *testing.T) {
	ladder := []int{400, 500, 700, 1000, 1400, 3000, 8000, 25_000}
	var sizes []int
	for n, kbps := range ladder {
		sizes = append(sizes, kbps*125)
		roundTrip(t, format(ladder[:n+1]...), noise(sizes...))
	}
}

func TestLayersMayBeEmptyTinyOrFarFromTheirRate(t *testing.T) {
	block := len(roundTrip(t, format(400), noise(50_000)).Pieces[1])
	for _, sizes := range [][]int{{0, 0, 0}, {0, 50_000, 0}, {1, 1, 1}, {block - 1, block, block + 1}, {3_000_000, 1, 0}} {
		roundTrip(t, format(400, 500, 700), noise(sizes...))
	}
}

func TestBlocksFillAnEvenNumberOfPacketsButForHeadersAndAnAdvert(t *testing.T) {
	seg := roundTrip(t, format(400, 1400), noise(50_000, 175_000))
	for j := range 2 {
		blocks := seg.Layer(j)
		for _, block := range blocks[:len(blocks)-1] {
			const pair, advert = 2 * stream.PacketLen, 40
			pairs := len(block)/pair + 1
			if room := pairs*pair - len(block); room < pairs*wire.PieceHeader+advert || room > pairs*2*wire.PieceHeader+advert {
				t.Errorf("layer %d has a block of %d bytes", j, len(block))
			}
		}
	}
}

func TestALayerIsPlayableOnlyWithAllBelowIt(t *testing.T) {
	m := roundTrip(t, format(400, 500, 700), noise(50_000, 62_500, 87_500)).Manifest
	all := m.Upto(3)
	if all.Len() != m.Pieces() || m.Playable(all) != 3 {
		t.Errorf("%d pieces play %d layers", all.Len(), m.Playable(all))
	}
	for piece := range all.All() {
		if got := m.Playable(all &^ stream.Only(piece)); got != m.LayerOf(piece) {
			t.Errorf("without piece %d, of layer %d, %d layers play", piece, m.LayerOf(piece), got)
		}
	}
}

func TestWhatCannotBeSignedIsSaidPlainly(t *testing.T) {
	for want, c := range map[string]struct {
		stream.Format
		sizes []int
	}{
		"0 layers":         {format(), nil},
		"9 layers":         {format(1, 1, 1, 1, 1, 1, 1, 1, 1), nil},
		"rate of 0":        {format(0), []int{1}},
		"the ladder has 2": {format(400, 500), []int{1}},
		"the most is":      {format(400), []int{stream.MaxSegmentBytes + 1}},
		"a segment lasts":  {stream.Format{Segment: time.Millisecond, Delay: time.Second, Ladder: []int{1}}, []int{1}},
		"the delay is":     {stream.Format{Segment: time.Second, Delay: time.Hour, Ladder: []int{1}}, []int{1}},
	} {
		var layers [][]byte
		for _, size := range c.sizes {
			layers = append(layers, make([]byte, size))
		}
		if _, err := stream.Sign(key, final.Name, c.Format, 1, script.Start, layers); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error that says %q", err, want)
		}
	}
}

func TestNoByteOfAManifestCanBeChangedAddedOrRemoved(t *testing.T) {
	raw := roundTrip(t, format(400), noise(5000)).Raw
	for i := range raw {
		changed := bytes.Clone(raw)
		changed[i] ^= 1
		for _, forged := range [][]byte{changed, raw[:i], slices.Insert(bytes.Clone(raw), i+1, 0)} {
			if _, err := final.Open(forged); err == nil {
				t.Errorf("%x was believed", forged)
			}
		}
	}
}

func TestAManifestCountsOnlyForItsOwnBroadcast(t *testing.T) {
	show := script.Final()
	for _, other := range []*script.Broadcast{script.NewBroadcast("the club", "semi"), script.NewBroadcast("a forger", "final")} {
		raw := bytes.Clone(other.Segment(1).Raw)
		if _, err := show.Open(raw); !errors.Is(err, stream.ErrOtherStream) {
			t.Errorf("as it came: %v", err)
		}
		binary.BigEndian.PutUint64(raw[1:], show.Tag())
		if _, err := show.Open(raw); !errors.Is(err, stream.ErrForged) {
			t.Errorf("with the tag changed to suit: %v", err)
		}
	}
}

func TestABlockPassesOnlyAsItself(t *testing.T) {
	seg := roundTrip(t, format(400), noise(50_000))
	block := seg.Pieces[1]
	for piece := -1; piece <= stream.MaxPieces; piece++ {
		if final.Check(seg.Manifest, piece, block) != (piece == 1) {
			t.Errorf("the verdict on block 1 as piece %d is wrong", piece)
		}
	}
	for _, wrong := range [][]byte{nil, block[1:], append(bytes.Clone(block), 0), make([]byte, len(block))} {
		if final.Check(seg.Manifest, 1, wrong) {
			t.Errorf("%d wrong bytes passed", len(wrong))
		}
	}
}

// FuzzOpen signs whatever it is given, so that the decoder is reached in full.
func FuzzOpen(f *testing.F) {
	for _, sizes := range [][]int{{0, 0}, {1, 20_000}, {900_000, 900_000}} {
		seg, _ := stream.Sign(key, final.Name, format(400, 500), 1, script.Start, noise(sizes...))
		f.Add(seg.Raw[:len(seg.Raw)-ed25519.SignatureSize])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if _, err := final.Open(body); err == nil {
			t.Error("an unsigned manifest was believed")
		}
		m, err := final.Open(slices.Concat(body, ed25519.Sign(key, append([]byte("layermesh manifest\x00"), body...))))
		if err != nil {
			return
		}
		sizes := make([]int, len(m.Sizes))
		for piece := 1; piece < m.Pieces(); piece++ {
			sizes[m.LayerOf(piece)] += m.Len(piece)
			if m.Len(piece) < 1 || m.Len(piece) > stream.MaxBlockLen || len(m.Digest(piece)) != stream.DigestLen {
				t.Errorf("block %d has %d bytes", piece, m.Len(piece))
			}
		}
		if !slices.Equal(sizes, m.Sizes) || len(m.Raw) > stream.MaxManifestLen || m.Playable(math.MaxUint64) != len(sizes) {
			t.Errorf("blocks add up to %v in %+v", sizes, m)
		}
	})
}
