package tracker

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// showings is a network that keeps the manifests that are sent.
type showings struct {
	mesh.Network
	sent [][]byte
}

func (s *showings) Send(_ mesh.Addr, f mesh.Frame) { s.sent = append(s.sent, f.Body) }

func TestARivalThatIsInStepIsShownTheOthersManifest(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	format := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}
	signed := func(due mesh.Time) []byte {
		s, err := stream.Sign(key, "final", format, 7, due, [][]byte{[]byte("video")})
		if err != nil {
			t.Fatal(err)
		}
		return s.Manifest.Raw
	}
	w, net := witness{stream: stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "final"}}, new(showings)
	first := signed(time.Hour)
	w.keep(net, first)
	w.keep(net, first) // as from another member of its group
	if len(net.sent) > 0 {
		t.Error("an origin was shown its own manifest")
	}
	w.keep(net, signed(time.Hour+2*time.Millisecond))
	if len(net.sent) != 1 || !slices.Equal(net.sent[0], first) {
		t.Errorf("the rival was sent %d frames, and should have been shown the first manifest", len(net.sent))
	}
}
