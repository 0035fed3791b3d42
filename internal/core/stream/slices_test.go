package stream

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAFileOfAnySizeUpToTheLimitComesBackFromItsSlices(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	id := Identity{key.Public().(ed25519.PublicKey), "final"}
	h := Heading{Seq: 1, Due: time.Hour, Extras: []byte("1080/17.m4s")}
	h.Format = Format{Segment: 6 * time.Second, Delay: 9 * time.Second, Ladder: SlicedLadder(7000), Sliced: true}
	for _, size := range []int{0, 1, 7, 9, 188, 5_250_001, MaxSegmentBytes} {
		file := make([]byte, size)
		rand.NewChaCha8([32]byte{}).Read(file)
		signed, err := h.Sign(key, id.Name, h.Format.Slice(file, LeastTail))
		if err != nil {
			t.Fatalf("%d bytes: %v", size, err)
		}
		got, err := id.Assemble(signed.Raw, file)
		if err != nil || !got.Format.Equal(h.Format) || got.File() != "1080/17.m4s" || !bytes.Equal(got.Joined(), file) || got.Offset(got.Manifest.Pieces()) != size {
			t.Errorf("%d bytes did not come back: %v", size, err)
		}
	}
	if _, err := h.Sign(key, id.Name, h.Format.Slice(make([]byte, MaxSegmentBytes+1), LeastTail)); err == nil {
		t.Error("a file over the limit was signed")
	}
}

func TestAFilesNameEndsWhereALaterVersionsFieldsBegin(t *testing.T) {
	if name := (Heading{Format: Format{Sliced: true}, Extras: []byte("17.m4s\x00\xc8\x04soon")}).File(); name != "17.m4s" {
		t.Errorf("it is %q", name)
	}
}
