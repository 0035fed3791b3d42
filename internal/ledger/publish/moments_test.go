package publish

import (
	"errors"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/store"
)

// The origin has restarted since, so only the receipt shows that another encoder has had a turn.
func TestAnEncoderThatWasReplacedRepeatsNoMomentThatWasShown(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 10)
	old := s.acked
	s.feed(11, 30)
	s.restart()
	s.now, s.acked = s.now+listenFor, old
	for i := 11; i <= 31; i++ {
		if r, err := s.handAt(100+i, mesh.Time(i)*second); (err == nil) != (i == 31) {
			t.Fatalf("its second %d got %v, %v", i, r.Receipt, err)
		}
	}
}

// Once one of its segments has been passed over, its receipt is no longer for the one just before.
func TestTheMainEncoderKeepsItsTurnThroughALostDisk(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 10)
	s.now, s.disk = s.now+20*second, &store.Mem{}
	s.restart()
	s.refuses(11, ErrListening)
	s.now += listenFor
	hand := func(id string, age mesh.Time, earlier Receipt) error {
		_, err := s.origin.Publish(s.now, Handover{ID: id, Handed: s.now - age, Layers: layersOf(0), Earlier: earlier})
		return err
	}
	if old, standby, live := hand("main/12", 20*second, s.acked), hand("standby/35", 0, Receipt{}), hand("main/35", 0, s.acked); !errors.Is(old, ErrStale) || standby == nil || live != nil {
		t.Errorf("its old segment got %v, the standby's %v, and its new one %v", old, standby, live)
	}
}

// An encoder that is merely told "stale" may drop the rest of its backlog.
func TestAMomentThatWasShownIsRefusedAsThat(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 10)
	old := s.acked
	s.feed(11, 15)
	s.acked = old
	if _, err := s.handAt(111, 11*second); err != ErrShown {
		t.Error(err)
	}
}

// A standby that took over within the timetable's patience is that much behind its places for minutes.
func repeatsNoMomentOfALateFeed(t *testing.T, restart bool) {
	s := newStudio(t)
	s.feed(1, 10)
	old := s.acked
	for i := 11; i <= 20; i++ {
		s.now = mesh.Time(i+2) * second
		if _, err := s.handAt(i, s.now-second/4); err != nil {
			t.Fatal(err)
		}
	}
	if restart {
		s.restart()
	}
	s.now, s.acked = s.now+listenFor, old
	for i := 11; i <= 23; i++ {
		if r, err := s.handAt(100+i, mesh.Time(i)*second); (err == nil) != (i == 23) {
			t.Fatalf("its second %d got %v, %v", i, r.Receipt, err)
		}
	}
}

func TestAnEncoderRepeatsNoMomentOfOneThatWasLate(t *testing.T) {
	repeatsNoMomentOfALateFeed(t, false)
}

func TestAnEncoderRepeatsNoMomentOfOneThatWasLateAcrossARestart(t *testing.T) {
	repeatsNoMomentOfALateFeed(t, true)
}

// The record is of the segment before, so the time of the late one is not on the disk.
func TestAnEncoderRepeatsNoMomentOfOneWhoseSaveWasCutShort(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 10)
	old := s.acked
	s.origin, _ = Open(s.now, s.cfg, &killedAtRecord{FS: s.disk})
	s.handAt(11, 13*second-second/4)
	if s.restart(); s.origin.Last().Seq != 11 {
		t.Fatalf("the disk has up to %d", s.origin.Last().Seq)
	}
	s.now, s.acked = s.now+listenFor, old
	for i := 11; i <= 14; i++ {
		if r, err := s.handAt(100+i, mesh.Time(i)*second); (err == nil) != (i == 14) {
			t.Fatalf("its second %d got %v, %v", i, r.Receipt, err)
		}
	}
}

// killedAtRecord is a disk on which nothing more is renamed, from just before the record is.
type killedAtRecord struct {
	store.FS
	dead bool
}

func (d *killedAtRecord) Rename(from, to string) error {
	if d.dead = d.dead || to == "furthest"; d.dead {
		return store.ErrIO
	}
	return d.FS.Rename(from, to)
}
