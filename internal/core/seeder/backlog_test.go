package seeder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/seeder"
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

func TestAChildThatComesBackIsOfferedOnlyWhatItNeedsOfSegmentsThatItKnew(t *testing.T) {
	s, oldest := returning(t, 4)
	m := s.show.Subscribe(100_000)
	m.Beyond = oldest + 3
	s.Say(ann, m)
	s.Say(ann, &wire.Needs{Holdings: []wire.Holding{{Seq: oldest + 2, Pieces: stream.Only(1)}}})
	s.run(500 * time.Millisecond)
	for seq, want := range map[uint32]int{oldest + 1: 0, oldest + 2: 1, oldest + 3: s.show.Segment(oldest).Upto(1).Len() - 1} {
		if got := s.Advertised(ann, seq) & s.show.Segment(seq).Upto(1) &^ stream.Only(stream.ManifestPiece); got.Len() != want {
			t.Errorf("it was offered %d blocks of the base of segment %d, and not %d", got.Len(), seq-oldest, want)
		}
	}
}

func TestWhatTheTrackerSentBeforeTheFirstChildCameHoldsUpNoBlock(t *testing.T) {
	s, sent := newFixture(t, 4), int64(0)
	s.Seeder = seeder.NewSeeder(s.Now, seeder.Config{Stream: s.show.Identity, Format: s.show.Format, Upload: s.upload, Meter: func() int64 { return sent }}, s.Scene, s.Rand)
	s.Machine = s.Seeder
	for range 100 {
		sent += int64(0.8 * s.upload / 50)
		s.run(time.Second / 50)
	}
	s.join(ann, 100_000)
	if s.run(100 * time.Millisecond); len(s.Blocks(ann)) == 0 {
		t.Error("no block has left")
	}
}

func TestHalfOfTheUploadIsKeptFromVisitorsJustAfterAnOutage(t *testing.T) {
	s, oldest := returning(t, 15)
	m := s.show.Subscribe(100_000)
	m.Beyond = oldest + 3
	s.Say(ann, m)
	s.run(100 * time.Millisecond)
	if spare := s.Spare(s.Now, s.upload, s.show.Format); spare != seeder.Spare(s.upload, s.show.Format) {
		t.Errorf("for the sake of one child, visitors had only %.2f of the upload", spare/s.upload)
	}
	s.Say(ann+1, m)
	s.Say(ann+2, m)
	during := s.Spare(s.Now, s.upload, s.show.Format)
	s.run(s.show.Format.Delay)
	if after := s.Spare(s.Now, s.upload, s.show.Format); during != s.upload/2 || after != seeder.Spare(s.upload, s.show.Format) {
		t.Errorf("visitors had %.2f of the upload, and then %.2f", during/s.upload, after/s.upload)
	}
}

func TestANewChildThatIsBehindCostsVisitorsNoUploadUnlessThereWasAnOutage(t *testing.T) {
	s := newFixture(t, 15)
	s.crowd(12)
	s.run(4 * time.Second)
	m := s.show.Subscribe(100_000)
	m.Beyond = s.show.First + 1
	for range 200 {
		s.Say(ann, m)
		if s.Spare(s.Now, s.upload, s.show.Format) == s.upload/2 {
			t.Fatal("visitors had only half")
		}
		s.Say(ann, wire.KindUnsubscribe)
		s.run(10 * time.Millisecond)
	}
}
