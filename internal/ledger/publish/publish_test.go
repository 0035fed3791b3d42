package publish

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/ledger/store"
)

const second = time.Second

// studio is an encoder, an origin and its disk, with a record of every manifest
// ever given out. It fails the test the moment that a number gets a second one.
type studio struct {
	*testing.T
	cfg       Config
	disk      *store.Mem
	origin    *Publisher
	now       mesh.Time
	acked     Receipt
	unheard   bool // a standby was waiting, and has not called since
	contested bool // or it has, but may have been let in
	signed    map[uint32]*stream.Manifest
}

func newStudio(t *testing.T) *studio {
	s := &studio{T: t, disk: &store.Mem{}, signed: map[uint32]*stream.Manifest{}, cfg: Config{
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Name: "final", New: true,
		Format: stream.Format{Segment: second, Delay: 8 * second, Ladder: []int{400, 500}},
	}}
	s.restart()
	s.cfg.New = false
	return s
}

func (s *studio) saw(m *stream.Manifest) {
	s.Helper()
	if was := s.signed[m.Seq]; was != nil && !bytes.Equal(was.Raw, m.Raw) {
		s.Fatalf("number %d was signed twice", m.Seq)
	}
	s.signed[m.Seq] = m
}

func (s *studio) restart() (saved []stream.Segment, damage error) {
	s.Helper()
	var err error
	if s.origin, err = Open(s.now, s.cfg, s.disk); err != nil {
		s.Fatal(err)
	}
	saved, damage = s.origin.Saved(s.now)
	for _, seg := range saved {
		s.saw(seg.Manifest)
	}
	return saved, damage
}

func layersOf(i int) [][]byte {
	return [][]byte{fmt.Append(nil, "base ", i), fmt.Append(nil, "detail ", i)}
}

// handAt hands over the encoder's i'th segment, which was ready at a time.
func (s *studio) handAt(i int, ready mesh.Time) (Result, error) {
	s.Helper()
	s.now = max(s.now, ready)
	h := Handover{ID: fmt.Sprint(i), Handed: ready, Layers: layersOf(i), Acked: s.acked, Unheard: s.unheard, Contested: s.contested}
	if m := s.signed[s.acked.Seq]; m != nil {
		h.Format = m.Format // as the receipt says
	}
	r, err := s.origin.Publish(s.now, h)
	if err == nil {
		s.saw(r.Segment.Manifest)
		s.acked = r.Receipt
	}
	return r, err
}

func (s *studio) hand(i int) (Result, error) { return s.handAt(i, mesh.Time(i)*second) }

// feed hands over a run of segments, and expects them in the timetable's places.
func (s *studio) feed(from, to int) {
	s.Helper()
	for i := from; i <= to; i++ {
		if r, err := s.hand(i); err != nil || r.Receipt != (Receipt{uint32(i), mesh.Time(i)*second + s.cfg.Format.Delay}) {
			s.Fatalf("segment %d got %v, %v", i, r.Receipt, err)
		}
	}
}

func (s *studio) refuses(i int, want error) {
	s.Helper()
	if _, err := s.hand(i); !errors.Is(err, want) {
		s.Fatalf("segment %d got %v, want %v", i, err, want)
	}
}

func TestRetryGetsTheSamePlace(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 3)
	if r, err := s.handAt(2, 5*second); err != nil || r.Fresh || r.Receipt != (Receipt{2, 10 * second}) {
		t.Fatalf("got %+v, %v", r, err)
	}
	for want, h := range map[error]Handover{
		ErrConflict: {ID: "2", Layers: [][]byte{[]byte("base 2d"), []byte("etail 2")}},
		ErrInvalid:  {ID: "4", Layers: make([][]byte, 3)},
	} {
		if _, err := s.origin.Publish(s.now, h); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	s.feed(4, 5)
}

func TestAWildReceiptDoesNotEndTheBroadcast(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 3)
	good := s.acked
	s.acked.Seq = stream.MaxSeq
	s.refuses(4, ErrInvalid)
	s.acked = good
	s.feed(4, 5)
}

// A write is stopped at each of its operations, as is the recovery from that,
// and each stop is a passing failure, a kill or a power cut.
func TestFaultsAtEveryPointOfAWrite(t *testing.T) {
	const operations = 17 // more than the longest write takes
	full := newStudio(t)
	full.disk, full.cfg.New, full.cfg.Format.Delay = &store.Mem{}, true, second // little to sign at each restart
	full.restart()
	full.feed(1, 20) // so that each write also removes a file
	longest := *full
	longest.disk, longest.signed = full.disk.Snapshot(), map[uint32]*stream.Manifest{}
	longest.restart()
	longest.disk.FailAfter(operations - 1)
	longest.feed(21, 21) // or else its last operations would never be stopped
	for n := range operations * operations * 9 * 2 {
		s := *full
		s.disk, s.signed = full.disk.Snapshot(), map[uint32]*stream.Manifest{}
		s.restart()
		rng := rand.New(rand.NewPCG(uint64(n), 0))
		for round, code := 0, n; round < 2; round, code = round+1, code/operations/3 {
			s.disk.FailAfter(code % operations)
			// Each attempt offers another due time, so a reused number would show.
			if _, err := s.handAt(21, 21*second+mesh.Time(round)*time.Millisecond); err != nil && !errors.Is(err, ErrDisk) {
				t.Fatalf("case %d: %v", n, err)
			}
			s.disk.Heal()
			switch code / operations % 3 {
			case 1:
				s.restart()
			case 2:
				s.disk.PowerLoss(rng)
				s.restart()
			}
		}
		if r, err := s.handAt(21, 21*second-time.Millisecond); err != nil || r.Seq != 21 {
			t.Fatalf("case %d: got %v, %v", n, r.Receipt, err)
		}
		s.disk.PowerLoss(rng)
		if saved, damage := s.restart(); damage != nil || len(saved) != 1 || saved[0].Seq != 21 {
			t.Fatalf("case %d: %d segments came back, %v", n, len(saved), damage)
		}
	}
}

func TestPowerCutWhileBeginning(t *testing.T) {
	for n := range 80 {
		s := newStudio(t)
		s.disk, s.cfg.New = &store.Mem{}, true
		s.disk.FailAfter(n % 8)
		Open(0, s.cfg, s.disk)
		s.disk.PowerLoss(rand.New(rand.NewPCG(uint64(n), 0)))
		s.restart()
		s.feed(1, 2)
	}
}

func TestFullDiskStopsAnnouncementsAndLosesNothing(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 3)
	s.disk.Capacity = 1
	s.refuses(4, ErrDisk)
	s.refuses(4, store.ErrNoSpace)
	if saved, _ := s.restart(); len(saved) != 3 {
		t.Fatalf("%d segments came back", len(saved))
	}
	s.disk.Capacity = 0
	s.feed(4, 6)
}

func TestDamagedFileKeepsItsNumber(t *testing.T) {
	for _, spoil := range []func([]byte) []byte{
		func([]byte) []byte { return nil },
		func(b []byte) []byte { return b[:len(b)/2] },
		func(b []byte) []byte { b[len(b)-1] ^= 1; return b },
	} {
		s := newStudio(t)
		s.feed(1, 3)
		names, _ := s.disk.List()
		data, _ := s.disk.Read(names[2])
		store.WriteFile(s.disk, names[2], spoil(data))
		if saved, damage := s.restart(); len(saved) != 2 || !errors.Is(damage, store.ErrDamaged) {
			t.Fatalf("%d segments came back, with %v", len(saved), damage)
		}
		untouched := s.disk.Snapshot()

		s.feed(3, 3) // a retry mends it
		if saved, damage := s.restart(); len(saved) != 3 || damage != nil {
			t.Fatalf("%d segments came back, with %v", len(saved), damage)
		}
		s.disk, s.acked = untouched, Receipt{} // and without one, the number stays used
		s.restart()
		s.now += listenFor
		s.feed(4, 4)
	}
}

func TestAnEncoderIsAskedOnceForWhatTheDiskHasDamaged(t *testing.T) {
	if known.Bug(t, "base-100", `the encoder was told <nil>`) {
		return
	}
	for _, hasIt := range []bool{true, false} {
		s := newStudio(t)
		s.feed(1, 3)
		names, _ := s.disk.List()
		store.WriteFile(s.disk, names[1], nil)
		if saved, _ := s.restart(); len(saved) != 2 || saved[1].Seq != 3 || saved[0].Seq != 1 {
			t.Fatal("segment 2 was not the one damaged")
		}
		s.now = 4 * second
		next := Handover{ID: "4", Handed: s.now, Layers: layersOf(4), Acked: s.acked, Keeps: true}
		if _, err := s.origin.Publish(s.now, next); !errors.Is(err, ErrMissing) {
			t.Fatalf("the encoder was told %v", err)
		}
		if place := (Receipt{2, 10 * second}); hasIt {
			if r, err := s.origin.Publish(s.now, Handover{ID: "2", Layers: layersOf(2), Again: place}); err != nil || !r.Fresh || r.Receipt != place {
				t.Fatalf("it came back as %v, to be announced: %v, %v", r.Receipt, r.Fresh, err)
			}
		}
		if r, err := s.origin.Publish(s.now, next); err != nil || r.Seq != 4 {
			t.Errorf("the next got %v, %v", r.Receipt, err)
		}
	}
}

func TestFolderOfAnotherFormatIsRefused(t *testing.T) {
	s := newStudio(t)
	s.cfg.Format.Delay = 5 * second
	if _, err := Open(0, s.cfg, s.disk); err == nil || !strings.Contains(err.Error(), "8s delay") {
		t.Fatalf("got %v", err)
	}
}

// longestSave is more operations than a save takes, even one that clears up after another.
const longestSave = 26

// One operation fails, and those after it work. The next segment is another, and a power cut stops that at any point.
func TestOneFaultInASaveAndAPowerCutInTheNext(t *testing.T) {
	const cuts = 24 // each keeps another choice of what was not synced
	first := newStudio(t)
	first.feed(1, 1)
	for n := range longestSave * longestSave * cuts {
		s, fault, stop := *first, n%longestSave, n/longestSave%longestSave
		s.disk, s.signed, s.now = first.disk.Snapshot(), map[uint32]*stream.Manifest{}, 20*second
		s.restart()
		s.now += listenFor
		s.disk.FailOnce(fault)
		s.hand(30)
		s.disk.FailAfter(stop)
		if _, err := s.hand(31); err != nil && stop == longestSave-1 {
			t.Fatalf("case %d: the last operations are never stopped: %v", n, err)
		}
		s.disk.PowerLoss(rand.New(rand.NewPCG(uint64(n), 0)))
		saved, damage := s.restart()
		last := s.origin.Last().Seq
		if damage != nil || !s.origin.Whole() || last < s.acked.Seq || last > s.acked.Seq+1 || len(saved) != int(last)-1 {
			t.Fatalf("case %d: %d was acknowledged, and %d came back, up to %d; whole is %v: %v", n, s.acked.Seq, len(saved), last, s.origin.Whole(), damage)
		}
	}
}

// stuckRecord is a disk on which the record cannot be replaced.
type stuckRecord struct{ store.FS }

func (d stuckRecord) Rename(from, to string) error {
	if to == "furthest" {
		return store.ErrIO
	}
	return d.FS.Rename(from, to)
}

// The encoder is stopped, and the origin is restarted once the segment would have been due.
func TestASaveThatFailsAtAnyOnePointUsesNoNumberAfterARestart(t *testing.T) {
	for fault := -1; fault < longestSave; fault++ {
		s := newStudio(t)
		if s.feed(1, 1); fault < 0 {
			s.origin, _ = Open(s.now, s.cfg, stuckRecord{s.disk})
		} else {
			s.disk.FailOnce(fault)
		}
		s.hand(2)
		s.disk.Heal()
		s.now = 20 * second
		s.restart()
		s.now += listenFor
		want := s.acked.Seq + 1
		if r, err := s.hand(30); err != nil || r.Seq != want {
			t.Errorf("with a fault at %d, %d came next, not %d: %v", fault, r.Seq, want, err)
		}
		if names, _ := s.disk.List(); strings.Contains(fmt.Sprint(names), "draft") {
			t.Errorf("with a fault at %d, the folder has %v", fault, names)
		}
	}
}

// dying is a disk that can make and sync nothing once the record has been replaced.
type dying struct {
	store.FS
	dead bool
}

func (d *dying) Rename(from, to string) error {
	d.dead = d.dead || to == "furthest"
	return d.FS.Rename(from, to)
}

func (d *dying) Create(name string) (store.File, error) {
	if d.dead {
		return nil, store.ErrIO
	}
	return d.FS.Create(name)
}

func (d *dying) Sync() error {
	if d.dead {
		return store.ErrIO
	}
	return d.FS.Sync()
}

// diedInASave returns a studio whose disk died in the last sync for segment 2.
func diedInASave(t *testing.T) *studio {
	s := newStudio(t)
	s.feed(1, 1)
	s.origin, _ = Open(s.now, s.cfg, &dying{FS: s.disk})
	s.refuses(2, ErrDisk)
	return s
}

func TestARecordThatCannotBeTakenBackKeepsItsSegment(t *testing.T) {
	for seed := range uint64(50) {
		s := diedInASave(t)
		s.disk.PowerLoss(rand.New(rand.NewPCG(seed, 0)))
		if saved, damage := s.restart(); damage != nil || len(saved) != int(s.origin.Last().Seq) {
			t.Fatalf("seed %d: %d came back, up to %d: %v", seed, len(saved), s.origin.Last().Seq, damage)
		}
	}
}

func TestADiskThatDiesInASavesLastSyncUsesNoNumber(t *testing.T) {
	if known.Bug(t, "num-26", `after 1 came 3`) {
		return
	}
	s := diedInASave(t)
	s.now = 20 * second
	s.restart()
	s.now += listenFor
	if r, err := s.hand(30); err != nil || r.Seq != 2 {
		t.Fatalf("after 1 came %d, %v", r.Seq, err)
	}
}
