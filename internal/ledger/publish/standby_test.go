package publish

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/ledger/store"
)

// cutOff is a broadcast whose encoder was cut off after segment 10, when an image was
// taken. A standby then signed 11 to 20, and was lost with the origin.
func cutOff(t *testing.T) (s *studio, image *store.Mem) {
	s = newStudio(t)
	s.origin.Watched()
	s.feed(1, 10)
	image, stale := s.disk.Snapshot(), s.acked
	s.acked = Receipt{}
	for i := 13; i <= 22; i++ {
		s.hand(i)
	}
	s.acked = stale
	return s, image
}

// resume has that encoder try its next segment for as long as an origin listens. A stranger
// replays the manifest that agrees with it at once, and an honest viewer may come later.
func (s *studio) resume(disk *store.Mem, viewerAt time.Duration) {
	s.disk = disk
	s.restart()
	s.origin.Witness(s.now, s.signed[10])
	for opened := s.now; s.now <= opened+listenFor; s.now += second / 10 {
		if s.now >= opened+viewerAt {
			s.origin.Witness(s.now, s.signed[20])
		}
		s.hand(11)
	}
	if r, err := s.hand(30); err != nil || r.Seq <= 20 {
		s.Fatalf("got %v, %v", r.Receipt, err)
	}
}

func TestAReplayHidesNoStandbysTurn(t *testing.T) {
	t.Run("a blank disk", func(t *testing.T) {
		s, _ := cutOff(t)
		s.resume(&store.Mem{}, 4*second)
	})
	t.Run("an image, and a standby that was waiting", func(t *testing.T) {
		s, image := cutOff(t)
		s.unheard = true
		s.resume(image, 4*second)
	})
	t.Run("a blank disk, and no honest viewer", func(t *testing.T) {
		s, _ := cutOff(t)
		s.resume(&store.Mem{}, time.Hour)
	})
	t.Run("an image, and a lone tracker that is slower than the replay", func(t *testing.T) {
		s, image := cutOff(t)
		s.cfg.Trackers = true
		s.resume(image, second/2)
	})
	t.Run("a blank disk, and a lone tracker that was cut off too", func(t *testing.T) {
		if !known.Bug(t, "num-5", `number 11 was signed twice`) {
			s, _ := cutOff(t)
			s.disk = &store.Mem{}
			s.restart()
			s.origin.Vouch(s.now, s.signed[10])
			s.now += listenFor
			s.hand(11)
		}
	})
	t.Run("a blank disk at once, and a standby that never had its first answer", func(t *testing.T) {
		s := newStudio(t)
		s.feed(1, 10)
		stale := s.acked
		s.handAt(112, 12*second)
		s.acked, s.disk, s.contested = stale, &store.Mem{}, true // as the ingest says of one that it had invited
		s.restart()
		s.origin.Witness(s.now, s.signed[10])
		s.now += listenFor
		s.hand(11)
	})
	t.Run("an image, and a standby that came later", func(t *testing.T) {
		if !known.Bug(t, "num-5", `number 11 was signed twice`) {
			s, image := cutOff(t)
			s.resume(image, second)
		}
	})
}

func TestAStandbyThatHasGoneCostsAWaitAndNoGap(t *testing.T) {
	lostDisks(t, func(s *studio) {
		s.now, s.unheard = s.now+3*second, true
		s.restart()
		s.origin.Vouch(s.now, s.signed[30])
		s.refuses(31, ErrListening)
		s.now += listenFor
		s.feed(31, 35)
	})
}

// leavesNoGap hands segment 39 to an origin that has just lost its disk, and whose only witness is a viewer.
func (s *studio) leavesNoGap() {
	s.disk = &store.Mem{}
	s.restart()
	s.origin.Witness(s.now, s.signed[30])
	if r, err := s.hand(39); err != nil || r.Seq != 31 {
		s.Fatalf("after 30 came %d, %v", r.Seq, err)
	}
}

func TestAStandbyThatHasGoneCostsNoGapWithOnlyViewers(t *testing.T) {
	if known.Bug(t, "num-9", `after 30 came`) {
		return
	}
	s := newStudio(t)
	s.feed(1, 30)
	s.now, s.unheard = s.now+3*second, true
	s.leavesNoGap()
}

// One that does not send Layermesh-Standby looks just like one whose first answer was lost.
func TestAStandbyThatDoesNotSaySoCostsNoGap(t *testing.T) {
	if known.Bug(t, "num-9", `after 30 came`) {
		return
	}
	s := newStudio(t)
	s.feed(1, 30)
	s.now, s.contested = s.now+2*second, true
	s.leavesNoGap()
}

// One that is further behind than the last manifest has been cut off, and would have missed a standby's turn too.
func TestATrackerVouchesOnlyIfItWasInTouch(t *testing.T) {
	for held, gap := range map[uint32]bool{30: false, 29: false, 28: true} {
		lostDisks(t, func(s *studio) {
			s.now += 10 * second
			s.restart()
			s.origin.Vouch(s.now, s.signed[held])
			if r, err := s.hand(50); err != nil || r.Seq > 31 != gap {
				s.Errorf("with a tracker at %d, after 30 came %d, %v", held, r.Seq, err)
			}
		})
	}
}

func TestALostAnswerKeepsItsNumberOnAClockOfAnotherName(t *testing.T) {
	s := newStudio(t)
	s.cfg.Clock = func() uint32 { return 1 }
	s.restart()
	s.now += listenFor
	s.feed(1, 3)
	s.disk, s.cfg.Clock = &store.Mem{}, func() uint32 { return 2 }
	s.restart()
	s.origin.Witness(s.now, s.signed[3])
	r, err := s.origin.Publish(s.now, Handover{ID: "3", Handed: s.now, Layers: layersOf(3), Acked: Receipt(s.signed[2].Mark()), Format: s.signed[2].Format})
	if err != nil || r.Segment.Mark() != s.signed[3].Mark() {
		t.Fatalf("got %v, %v", r.Receipt, err)
	}
}

// The standby may have had a turn, and the viewer may be replaying.
func TestAViewerCannotVouchForAStandbyThatHasGone(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 10)
	stale := s.acked
	s.hand(13)
	s.acked, s.unheard = stale, true
	s.disk = &store.Mem{}
	s.restart()
	s.origin.Witness(s.now, s.signed[10])
	if r, err := s.hand(20); err != nil || r.Seq <= 11 {
		t.Fatalf("got %v, %v", r.Receipt, err)
	}
}

// The later encoder's come back first.
func TestSegmentsOfTwoEncodersOutliveTheDisk(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 2)
	s.disk = &store.Mem{}
	s.restart()
	for _, seq := range []uint32{2, 1} {
		h := Handover{ID: fmt.Sprint(seq), Layers: layersOf(int(seq)), Again: Receipt(s.signed[seq].Mark())}
		if r, err := s.origin.Publish(s.now, h); err != nil || !r.Fresh {
			t.Fatalf("segment %d did not come back: %v", seq, err)
		}
	}
	if saved, err := s.restart(); len(saved) != 2 {
		t.Fatalf("%d segments outlived a restart: %v", len(saved), err)
	}
}
