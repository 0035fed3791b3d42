package publish

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/ledger/store"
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
		s.origin.Witness(s.now, s.signed[30])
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
			if !s.origin.Witness(s.now, s.signed[shown]) || s.origin.Witness(s.now, s.signed[shown]) {
				s.Fatal("the manifest should be news exactly once")
			}
			s.refuses(31, ErrListening) // others may know more
			s.now += listenFor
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
			s.origin.Witness(s.now, s.signed[1+rng.Uint32N(20)])
		}
	}
}

func TestKnownCopyNeedsNoWitness(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 10)
	backup := s.disk.Snapshot()
	s.feed(11, 14)
	s.disk = backup.Copy()
	s.restart()
	s.feed(15, 15) // with the encoder's word, there is no gap

	s.disk, s.acked = backup.Copy(), Receipt{}
	s.restart()
	s.now += listenFor
	s.refuses(16, ErrStale)
	for i := 17; i < 20; i++ {
		if r, err := s.hand(i); err != nil || int(r.Seq) != i {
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

// Each case is a plain crash of a watched broadcast, so none may leave a gap.
func TestARestartWaitsOnlyUntilItKnows(t *testing.T) {
	for name, c := range map[string]struct {
		down, wait         mesh.Time
		newEncoder, viewer bool
		standby            bool
	}{
		"too short for another encoder's turn": {down: second},
		"a viewer agrees":                      {down: 30 * second, viewer: true},
		"too short for any but a standby's":    {down: 4 * second},
		"no viewer returns":                    {down: 4*second + 1, wait: lastCall},
		"a standby may have had a turn":        {down: 2 * second, standby: true, wait: lastCall},
		"a new encoder":                        {newEncoder: true, wait: listenFor},
		"a new encoder, and a viewer":          {newEncoder: true, viewer: true, wait: listenFor},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStudio(t)
			s.origin.Watched()
			s.feed(1, 10)
			if s.now += c.down; c.newEncoder {
				s.acked = Receipt{}
			}
			s.restart()
			s.contested = c.standby
			opened := s.now
			if c.viewer {
				s.origin.Witness(s.now, s.signed[10])
			}
			if c.wait > 0 {
				s.now = opened + c.wait - 1
				s.refuses(11, ErrListening)
				s.now++
			}
			s.feed(11, 12)
		})
	}
}

// No viewer can come back in so short a life, so its wait says nothing of whether the disk is an image.
func TestWaitsThatCrashesCutShortHoldASegmentForUnderASecond(t *testing.T) {
	if known.Bug(t, "K15", `waiting for viewers`) {
		return
	}
	s := newStudio(t)
	s.origin.Watched()
	s.feed(1, 10)
	for range 2 {
		s.now += 10 * second
		s.restart()
		s.refuses(11, ErrListening)
		s.now += second / 2
	}
	s.feed(11, 12)
}

// Whoever agrees may be replaying, so the rest of the audience has all its time to say otherwise.
func TestNobodyCanCutShortTheWaitOfALostDisk(t *testing.T) {
	lostDisks(t, func(s *studio) {
		s.now += 3 * second
		s.restart()
		s.origin.Witness(s.now, s.signed[30])
		s.refuses(31, ErrListening)
		s.now += listenFor - 1
		s.refuses(31, ErrListening)
		s.now++
		s.feed(31, 35)
	})
}

// rolledBack is an image of segment 10, of 30, that has signed 11 again since nobody spoke in time.
func rolledBack(t *testing.T) (s *studio, lost map[uint32]*stream.Manifest) {
	s = newStudio(t)
	s.feed(1, 10)
	image := s.disk.Snapshot()
	s.feed(11, 30)
	s.disk, s.acked, s.signed, lost = image, Receipt{}, map[uint32]*stream.Manifest{}, s.signed
	s.restart()
	if r, err := s.hand(40); err != nil || r.Seq != 11 {
		t.Fatalf("got %v, %v", r.Receipt, err)
	}
	return s, lost
}

func TestALateWitnessStopsTheHarmAtOnce(t *testing.T) {
	for name, show := range map[string]func(*studio, map[uint32]*stream.Manifest){
		"a later manifest":   func(s *studio, lost map[uint32]*stream.Manifest) { s.origin.Witness(s.now, lost[12]) },
		"one that conflicts": func(s *studio, lost map[uint32]*stream.Manifest) { s.origin.Witness(s.now, lost[11]) },
		"a standby's receipt": func(s *studio, lost map[uint32]*stream.Manifest) {
			s.origin.Overhear(s.now, Handover{Earlier: Receipt(lost[11].Mark())})
		},
	} {
		for _, crash := range []bool{false, true} {
			s, lost := rolledBack(t)
			if show(s, lost); s.origin.Reused() != 11 {
				t.Errorf("%s: the operator is told of %d", name, s.origin.Reused())
			}
			next := 41
			if crash {
				s.acked, next = Receipt{}, 50
				s.restart()
			}
			if r, err := s.hand(next); err != nil || r.Seq <= 30 {
				t.Errorf("%s: got %v, %v", name, r.Receipt, err)
			}
		}
	}
}

func TestAReplayOfAConflictThatIsOverCostsNothing(t *testing.T) {
	s, lost := rolledBack(t)
	s.origin.Witness(s.now, lost[30])
	was, _ := s.hand(41)
	s.acked = Receipt{}
	s.restart()
	for _, m := range lost {
		s.origin.Witness(s.now, m)
	}
	if r, err := s.hand(50); err != nil || r.Seq != was.Seq+1 {
		t.Fatalf("after %d came %v, %v", was.Seq, r.Receipt, err)
	}
}

func TestARivalThatKeepsInStepOrLagsStopsThisOne(t *testing.T) {
	for _, lag := range []int{0, 3} {
		s, rival := newStudio(t), newStudio(t)
		s.feed(1, 9)
		for i := 1; i <= 9-lag; i++ {
			rival.handAt(100+i, mesh.Time(i+lag)*second)
		}
		s.origin.Witness(s.now, rival.signed[uint32(9-lag)])
		s.refuses(10, ErrRival)
	}
}

func TestAnOriginDoesNotBeginBesideALiveRival(t *testing.T) {
	s, rival := newStudio(t), newStudio(t)
	s.feed(1, 3)
	rival.feed(1, 3)
	s.acked = Receipt{}
	s.restart()
	for i := 4; i < 30; i++ {
		rival.feed(i, i)
		s.origin.Witness(rival.now, rival.signed[uint32(i)])
		s.refuses(i, ErrListening)
	}
}

func TestABlankDiskKeepsTheFormatThatItIsShown(t *testing.T) {
	for _, byViewer := range []bool{true, false} {
		s := newStudio(t)
		s.feed(1, 30)
		s.disk, s.cfg.Format.Delay = &store.Mem{}, 20*second
		s.restart()
		if byViewer {
			s.origin.Witness(s.now, s.signed[30])
		} else {
			s.origin.Overhear(s.now, Handover{Acked: s.acked, Format: s.signed[30].Format})
		}
		s.refuses(40, ErrFormat)
	}
}

// Nobody can know that no viewer who is cut off holds 31, so that number cannot be used.
func TestALostDiskAndEncoderLeaveNoGap(t *testing.T) {
	if known.Bug(t, "num-9", `after 30 came`) {
		return
	}
	s := newStudio(t)
	s.feed(1, 30)
	s.disk, s.acked = &store.Mem{}, Receipt{}
	s.restart()
	s.origin.Witness(s.now, s.signed[30])
	if r, err := s.hand(40); err != nil || r.Seq != 31 {
		t.Fatalf("after 30 came %d, %v", r.Seq, err)
	}
}

// No stranger can have been let in, so there is nothing for a viewer to add.
func TestAShortOutageCostsNoGapWithNoAudience(t *testing.T) {
	lostDisks(t, func(s *studio) {
		s.now += 4 * second
		s.restart()
		s.now += listenFor
		s.feed(31, 35)
	})
}

// Nobody can know that no standby had a turn while the encoder was cut off.
func TestALostDiskWithNoAudienceLeavesNoGap(t *testing.T) {
	if known.Bug(t, "num-9", `after 30 came`) {
		return
	}
	s := newStudio(t)
	s.feed(1, 30)
	s.disk, s.now = &store.Mem{}, 35*second
	s.restart()
	if r, err := s.hand(41); err != nil || r.Seq != 31 {
		t.Fatalf("after 30 came %d, %v", r.Seq, err)
	}
}

func TestRivalOriginStopsThisOne(t *testing.T) {
	s, rival := newStudio(t), newStudio(t)
	rival.feed(1, 9)
	s.origin.Witness(s.now, rival.signed[9])
	if _, err := s.handAt(100, 9*second); !errors.Is(err, ErrRival) {
		t.Fatalf("got %v", err)
	}
}

func TestTwoOriginsWithNothingInCommonSignNoNumberTwice(t *testing.T) {
	if known.Bug(t, "num-14", `number 4 was signed twice`) {
		return
	}
	s := newStudio(t)
	s.feed(1, 3)
	second := *s
	second.disk = s.disk.Snapshot()
	second.restart()
	s.feed(4, 4)
	second.handAt(104, s.now)
}

// Here the encoder's disk goes too, as it does if the two share one.
func TestASegmentOutlivesBothTheDiskAndTheEncoder(t *testing.T) {
	if known.Bug(t, "num-8", `0 of 3 segments came back`) {
		return
	}
	s := newStudio(t)
	s.feed(1, 3)
	s.disk, s.acked = &store.Mem{}, Receipt{}
	if saved, _ := s.restart(); len(saved) != 3 {
		t.Fatalf("%d of 3 segments came back", len(saved))
	}
}

// The name was used before, with other settings, on another folder. Anyone may have kept a manifest.
func TestAManifestOfAnEarlierBroadcastCannotEndThisOne(t *testing.T) {
	earlier := newStudio(t)
	earlier.cfg.New, earlier.cfg.Format.Segment, earlier.disk = true, second/2, &store.Mem{}
	earlier.restart()
	for i := 1; i <= 100; i++ {
		earlier.handAt(i, mesh.Time(i)*second/2)
	}
	for _, replayed := range []uint32{2, 50} {
		s := newStudio(t)
		for i := 100; i < 104; i++ {
			s.hand(i)
		}
		s.restart()
		s.origin.Witness(s.now, earlier.signed[replayed])
		jump, err := s.hand(110)
		if err != nil || jump.Seq <= 100 {
			t.Fatalf("after a replay of %d came %v, %v", replayed, jump.Receipt, err)
		}
		s.now += 100 * second
		s.restart()
		for _, m := range earlier.signed {
			s.origin.Witness(s.now, m)
		}
		if r, err := s.hand(220); err != nil || r.Seq != jump.Seq+1 {
			t.Fatalf("after %d and a plain crash came %v, %v", jump.Seq, r.Receipt, err)
		}
	}
}

// The encoder takes the time from every answer. If a repeat had one first, it would forget the broadcast's.
func TestARepeatIsNotAnsweredByTheWrongClock(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 3)
	s.now += time.Hour
	s.restart()
	h := Handover{ID: "3", Layers: layersOf(3), Acked: Receipt(s.signed[2].Mark()), Skew: second - time.Hour}
	if _, err := s.origin.Publish(s.now, h); !errors.Is(err, ErrListening) || s.origin.Skew(s.now, h) != h.Skew {
		t.Fatalf("got %v, and a move of %v", err, s.origin.Skew(s.now, h))
	}
	if h.ID = "another encoder's"; s.origin.Skew(s.now, h) != 0 {
		t.Fatal("an encoder that was replaced can move the clock")
	}
}

// The viewer that told the first origin has nothing new to tell the second.
func TestARestartDuringARecoveryKeepsTheFormat(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 30)
	s.disk, s.cfg.Format.Ladder = &store.Mem{}, nil
	s.restart()
	s.origin.Witness(s.now, s.signed[30])
	if s.restart(); !s.origin.Format().Equal(s.signed[30].Format) {
		t.Errorf("the format is now %v", s.origin.Format())
	}
	s.cfg.Format.Delay /= 2
	if _, err := Open(s.now, s.cfg, s.disk); err == nil {
		t.Error("another delay is accepted")
	}
}

// The disk fails at each step of a save, and the encoder then gives up for good.
func TestASaveThatFailsUsesNoNumber(t *testing.T) {
	for operations := range 20 {
		s := newStudio(t)
		s.feed(1, 3)
		s.disk.FailAfter(operations)
		s.hand(4)
		s.disk.Heal()
		want := s.acked.Seq + 1
		if r, err := s.hand(20); err != nil || r.Seq != want {
			t.Fatalf("after a failure at operation %d, %d came next and not %d: %v", operations, r.Seq, want, err)
		}
		s.restart()
	}
}

// The operator stops the encoder, makes room, and restarts the origin once the segment would have been due.
func TestASaveOnAFullDiskUsesNoNumberAfterARestartEither(t *testing.T) {
	for room := 1; ; room++ {
		s := newStudio(t)
		s.feed(1, 1)
		s.disk.Capacity = room
		if _, err := s.hand(2); err == nil {
			return
		}
		s.disk.Capacity, s.now = 0, 20*second
		s.restart()
		s.now += listenFor
		if r, err := s.hand(30); err != nil || r.Seq != 2 {
			t.Fatalf("with room for %d bytes, %d came next: %v", room, r.Seq, err)
		}
	}
}
