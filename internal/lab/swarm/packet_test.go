package swarm

import (
	"bytes"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/link"
)

func block(body []byte) mesh.Frame {
	return mesh.Frame{Head: (&wire.Piece{Ref: wire.Ref{Seq: 7, Piece: 3}}).Append(nil), Body: body}
}

func TestOnlyEqualBlocksShareMemory(t *testing.T) {
	var l pieceCache
	keep := func(body string) []byte { return l.keep(block([]byte(body)), len(body)) }
	first, second, corrupt := keep("a block"), keep("a block"), keep("a blocK")
	if &first[0] != &second[0] || string(first) != "a block" || string(corrupt) != "a blocK" {
		t.Errorf("got %q, %q and %q", first, second, corrupt)
	}
}

func TestSlicesShareTheMemoryOfABlockThatWasJoined(t *testing.T) {
	whole := restore([]byte("layermesh carries these sixty-four bytes, and repeats them later"), 5000)
	l := pieceCache{joined: func(wire.Ref) []byte { return whole }}
	for _, short := range []*pieceCache{nil, &l} {
		cross := func(offset int, body []byte) (shared bool) {
			t.Helper()
			var sent, got link.Packet
			piece := wire.Piece{Ref: wire.Ref{Seq: 7, Piece: 3}, Offset: offset}
			sent.SetFrame(mesh.Frame{Head: piece.Append(wire.AppendPiggyback(nil, wire.KindDismiss.Append(nil))), Body: body})
			head, crossed := encodePacket(nil, &sent, short)
			if !decodePacket(append(head, crossed...), &got, &l) || !bytes.Equal(got.Frame().Body, body) {
				t.Fatalf("%q came out as %q", body, got.Frame().Body)
			}
			return &got.Frame().Body[0] == &whole[offset]
		}
		for _, offset := range []int{0, 1201, 2999} {
			good := whole[offset : offset+2001]
			spoilt := bytes.Clone(good)
			spoilt[2000] ^= 1
			if !cross(offset, bytes.Clone(good)) || cross(offset, spoilt) || cross(offset+1, good) {
				t.Errorf("at %d, the good slice should share memory, and neither the spoilt nor the misplaced one", offset)
			}
		}
	}
}

func TestShorteningLosesNothing(t *testing.T) {
	var l pieceCache
	cross := func(body []byte, want int) []byte {
		t.Helper()
		var sent, got link.Packet
		sent.SetFrame(block(body))
		head, crossed := encodePacket(nil, &sent, &l)
		if !decodePacket(append(head, crossed...), &got, &l) || len(crossed) != want || !bytes.Equal(got.Frame().Body, body) {
			t.Fatalf("%d bytes crossed, not %d; %q came out as %q", len(crossed), want, body, got.Frame().Body)
		}
		return got.Frame().Body
	}
	good := restore([]byte("layermesh carries these sixty-four bytes, and repeats them later"), 300)
	for i := range good {
		cross(cross(good, ShortPayload), ShortPayload)
		cross(good[:i+1], min(i+1, ShortPayload))
		spoilt := bytes.Clone(good)
		spoilt[i] ^= 1
		cross(cross(spoilt, len(spoilt)), len(spoilt))
	}
}

func FuzzDecodePacket(f *testing.F) {
	for _, kind := range []wire.Kind{wire.KindPiece, wire.KindAdvert, wire.KindContacts} {
		f.Add(append(make([]byte, envelopeLen), bytes.Repeat([]byte{byte(kind)}, 200)...))
	}
	var short link.Packet
	short.SetFrame(block(make([]byte, 200)))
	head, body := encodePacket(nil, &short, new(pieceCache))
	f.Add(append(head, body...))
	f.Fuzz(func(t *testing.T, in []byte) {
		var p link.Packet
		if lent, l := bytes.Clone(in), new(pieceCache); decodePacket(lent, &p, l) {
			clear(lent)
			if head, body := encodePacket(nil, &p, l); !bytes.Equal(append(head, body...), in) {
				t.Errorf("%x came back as %x %x", in, head, body)
			}
		}
	})
}
