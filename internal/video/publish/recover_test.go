package publish

import (
	"errors"
	"math/rand/v2"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/video/store"
)

// lostDisks runs a test on a broadcast that has signed 30 segments and has just
// come back with a backup made after the 10th, and again with a blank disk.
func lostDisks(t *testing.T, test func(*studio)) {
	for _, kind := range []string{"old", "blank"} {
		t.Run(kind, func(t *testing.T) {
			s := newStudio(t)
			s.feed(1, 10)
			backup := s.disk.Snapshot()
			s.feed(11, 30)
			if s.disk = backup; kind == "blank" {
				s.disk = &store.Mem{}
			}
			s.restart()
			test(s)
		})
	}
}

func TestLostDiskCatchesUpFromTheEncoder(t *testing.T) {
	lostDisks(t, func(s *studio) { s.feed(31, 33) })
}

func TestLostDiskAndLostAcknowledgement(t *testing.T) {
	lostDisks(t, func(s *studio) {
		s.acked = Receipt{29, s.signed[29].Due}
		s.feed(30, 33)
	})
	// The mesh's copy pins the due time too, even if the retry offers another.
	lostDisks(t, func(s *studio) {
		s.acked = Receipt{29, s.signed[29].Due}
		s.origin.Witness(s.signed[30])
		if r, err := s.handAt(30, 30*second+second/10); err != nil || r.Seq != 30 {
			s.Fatalf("got %v, %v", r.Receipt, err)
		}
		s.feed(31, 33)
	})
}

// Any manifest that the disk lacks will do, even the oldest, shown by a liar.
func TestLostDiskCatchesUpFromTheMesh(t *testing.T) {
	for _, shown := range []uint32{11, 30} {
		lostDisks(t, func(s *studio) {
			s.acked = Receipt{}
			s.refuses(31, ErrListening)
			if !s.origin.Witness(s.signed[shown]) || s.origin.Witness(s.signed[shown]) {
				s.Fatal("the manifest should be news exactly once")
			}
			s.refuses(31, ErrStale)
			if r, err := s.hand(32); err != nil || r.Seq < 32 || r.Seq > 33 {
				s.Fatalf("got %v, %v", r.Receipt, err)
			}
		})
	}
}

// The bound must hold for the encoder that uses numbers fastest, and for a
// witness from before an earlier recovery.
func TestCeilingHoldsThroughRepeatedLosses(t *testing.T) {
	for seed := range uint64(20) {
		s, rng, id := newStudio(t), rand.New(rand.NewPCG(seed, 0)), 0
		for range 4 {
			for published := 0; published < 20; {
				id++
				if _, err := s.handAt(id, s.now); err == nil {
					published++
				} else {
					s.now += mesh.Time(rng.Int64N(int64(second / 4)))
				}
			}
			s.disk, s.acked = &store.Mem{}, Receipt{}
			s.restart()
			s.origin.Witness(s.signed[1+rng.Uint32N(20)])
		}
	}
}

func TestKnownCopyNeedsNoWitness(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 10)
	backup := s.disk.Snapshot()
	s.feed(11, 14)
	s.disk, s.cfg.Copied = backup.Snapshot(), true
	s.restart()
	s.feed(15, 15) // with the encoder's word, there is no gap

	s.disk, s.acked = backup, Receipt{}
	s.restart()
	s.refuses(16, ErrStale)
	for i := 17; i < 20; i++ {
		if r, err := s.hand(i); err != nil || int(r.Seq) != i+1 {
			t.Fatalf("got %v, %v", r.Receipt, err)
		}
	}
}

func TestBlankDiskWithNoWitnessSignsNothing(t *testing.T) {
	s := newStudio(t)
	s.disk = &store.Mem{}
	for _, i := range []int{1, 1000} {
		s.restart()
		s.now += 100 * second
		if s.refuses(i, ErrListening); !s.origin.Lost() {
			t.Fatal("the origin should know that it is lost")
		}
	}
}

func TestRestartWaitsOnlyWhenOffAirWithANewEncoder(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 10)
	s.acked, s.now = Receipt{}, 11*second // soon, with a new encoder
	s.restart()
	s.feed(11, 11)

	s.now = 60 * second // much later, with the same encoder
	s.restart()
	s.feed(12, 70)

	s.acked, s.now = Receipt{}, 100*second // much later, with a new one
	s.restart()
	s.refuses(100, ErrListening)
	s.origin.Witness(s.signed[70]) // agreement is no reason to pass over numbers
	if r, err := s.hand(105); err != nil || r.Seq != 71 {
		t.Fatalf("got %v, %v", r.Receipt, err)
	}
}

func TestRivalOriginStopsThisOne(t *testing.T) {
	s, rival := newStudio(t), newStudio(t)
	rival.feed(1, 9)
	s.origin.Witness(rival.signed[9])
	if _, err := s.handAt(100, 9*second); !errors.Is(err, ErrRival) {
		t.Fatalf("got %v", err)
	}
}
