package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// returning returns an origin that has just announced a whole delay of backlog, and the number of the oldest.
func returning(t *testing.T, copies float64) (s *fixture, oldest uint32) {
	s = newFixture(t, copies)
	s.Now += 10*time.Second + s.show.Format.Segment/2
	s.run(20 * time.Millisecond)
	for oldest = s.show.First; s.show.Segment(oldest).Due < s.Now; {
		oldest++
	}
	return s, oldest
}

func TestAChildThatComesBackIsSentEveryManifestOfTheBacklog(t *testing.T) {
	s, oldest := returning(t, 4)
	m := s.show.Subscribe(100_000)
	m.Beyond = oldest + 1
	s.Say(ann, m)
	pieces := script.Heard[*wire.Piece](s.Scene, ann)
	for i, p := range pieces {
		if p.Ref != (wire.Ref{Seq: m.Beyond + uint32(i)}) {
			t.Fatalf("piece %d was %v, and it had asked from %d on", i, p.Ref, m.Beyond)
		}
	}
	if want := int(s.next - m.Beyond); len(pieces) != want {
		t.Errorf("it was sent %d manifests of %d", len(pieces), want)
	}
}

func TestABaseOfTheBacklogGetsMoreCopiesTheSoonerItIsDue(t *testing.T) {
	s, oldest := returning(t, 4)
	crowd := s.crowd(12)
	s.run(900 * time.Millisecond)
	copies := s.copies(crowd...)
	soon, later := copies[wire.Ref{Seq: oldest + 1, Piece: 1}], copies[wire.Ref{Seq: oldest + 5, Piece: 1}]
	if soon < 3 || soon <= later {
		t.Errorf("a block with 1.5 s to go has %d copies, and one with 5.5 s has %d", soon, later)
	}
}

func TestOffersOfABacklogShareTheirAdverts(t *testing.T) {
	s, _ := returning(t, 15)
	s.Say(ann, s.show.Subscribe(100_000))
	s.run(100 * time.Millisecond)
	offered := 0
	for seq := s.show.First; seq < s.next; seq++ {
		offered += (s.Advertised(ann, seq) &^ stream.Only(stream.ManifestPiece)).Len()
	}
	if n := len(script.Heard[*wire.Advert](s.Scene, ann)); n > 6 || offered < 20 {
		t.Errorf("%d offers took %d adverts", offered, n)
	}
}
