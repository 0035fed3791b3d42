package publish

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/ledger/store"
)

// ledger runs origins one after another, and keeps the first manifest that each number had.
type ledger struct {
	*testing.T
	cfg    Config
	disk   *store.Mem
	origin *Publisher
	now    mesh.Time
	acked  Receipt
	made   int
	first  map[uint32]*stream.Manifest
}

func newLedger(t *testing.T, segment time.Duration) *ledger {
	l := &ledger{T: t, now: 1000 * time.Hour, first: map[uint32]*stream.Manifest{}, cfg: Config{
		Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Name: "final", New: true,
		Format: stream.Format{Segment: segment, Delay: 8 * time.Second, Ladder: []int{400}},
	}}
	l.boot(&store.Mem{})
	l.cfg.New = false
	return l
}

func (l *ledger) boot(disk *store.Mem) {
	l.Helper()
	var err error
	if l.origin, err = Open(l.now, l.cfg, disk); err != nil {
		l.Fatal(err)
	}
	l.disk = disk
}

// next hands over a new segment, one segment's time after the last, and fails on a reuse.
func (l *ledger) next() (Receipt, error) {
	l.Helper()
	l.now, l.made = l.now+l.cfg.Format.Segment, l.made+1
	r, err := l.origin.Publish(l.now, Handover{ID: fmt.Sprint(l.made), Handed: l.now, Layers: [][]byte{fmt.Appendf(nil, "%01000d", l.made)}, Acked: l.acked})
	if err != nil {
		return Receipt{}, err
	}
	if was := l.first[r.Seq]; was != nil && !bytes.Equal(was.Raw, r.Segment.Raw) {
		l.Fatalf("number %d was signed again, for other bytes; %d numbers had been used", r.Seq, len(l.first))
	}
	l.first[r.Seq], l.acked = r.Segment.Manifest, r.Receipt
	return r.Receipt, nil
}

// run offers n segments. Refusals are no fault: only a reuse is.
func (l *ledger) run(n int) {
	l.Helper()
	for range n {
		l.next()
	}
}

// The first attempt to save claims the folder, which must not then pass for a broadcast yet to begin.
func TestInterruptedRecoveryDoesNotBeginAgainAtOne(t *testing.T) {
	recovering := func(t *testing.T) *ledger {
		l := newLedger(t, time.Second)
		l.run(30)
		l.boot(&store.Mem{})
		return l
	}
	for operations := range 30 {
		t.Run(fmt.Sprint("killed after ", operations, " operations"), func(t *testing.T) {
			l := recovering(t)
			l.disk.FailAfter(operations)
			l.next()
			l.disk.Heal()
			l.acked = Receipt{} // the encoder went down with it
			l.boot(l.disk)
			l.run(10)
		})
	}
	t.Run("no room for a segment, and no crash", func(t *testing.T) {
		l := recovering(t)
		l.disk.Capacity = 500
		if _, err := l.next(); !errors.Is(err, store.ErrNoSpace) {
			t.Fatal(err)
		}
		l.disk.Capacity, l.acked = 0, Receipt{} // the operator makes room, and restarts the encoder
		l.run(10)
	})
}

// An operator who frees space by deleting the segments leaves the same folder.
func TestFolderWithoutItsSegmentsDoesNotBeginAgainAtOne(t *testing.T) {
	l := newLedger(t, time.Second)
	l.run(30)
	names, _ := l.disk.List()
	for _, name := range names {
		if bytes.HasSuffix([]byte(name), []byte(".seg")) {
			l.disk.Remove(name)
		}
	}
	l.acked = Receipt{}
	l.boot(l.disk)
	if l.run(10); l.acked.Seq <= 30 || len(l.first) != int(l.acked.Seq) {
		t.Fatalf("%d numbers were used, up to %d", len(l.first), l.acked.Seq)
	}
}

// A viewer's manifest says how long the broadcast's segments are. An origin that was set up
// again with another length must not go by its own.
func TestLostDiskWithOtherSettingsIsRefused(t *testing.T) {
	replaced := func(t *testing.T) *ledger {
		l := newLedger(t, 500*time.Millisecond)
		l.run(600)
		l.cfg.Format.Segment, l.acked = time.Second, Receipt{} // the default
		l.boot(&store.Mem{})
		return l
	}
	t.Run("an old manifest is shown", func(t *testing.T) {
		l := replaced(t)
		l.origin.Witness(l.now, l.first[100])
		l.run(10)
	})
	t.Run("the newest is shown", func(t *testing.T) {
		l := replaced(t)
		l.origin.Witness(l.now, l.first[600])
		for range 10 {
			if r, err := l.next(); err == nil {
				t.Fatalf("segment %d lasts %v, in a broadcast whose segments last %v", r.Seq, l.first[r.Seq].Format.Segment, l.first[600].Format.Segment)
			}
		}
	})
}

// Old disks with no viewer to speak for them. journal/one-rule-for-signing.md shows why two cannot be mended.
func TestOldDiskReusesNoNumber(t *testing.T) {
	t.Run("an image, a new encoder and no viewer", func(t *testing.T) {
		if known.Bug(t, "num-5", `number 11 was signed again`) {
			return
		}
		l := newLedger(t, time.Second)
		l.run(10)
		image := l.disk.Snapshot()
		l.run(20)
		l.acked = Receipt{}
		l.boot(image)
		l.run(10)
	})
	// The first encoder's camera drops, so it sends nothing and is never told 410.
	t.Run("a blank disk, and the receipt of an encoder that a standby had replaced", func(t *testing.T) {
		l := newLedger(t, time.Second)
		l.run(10)
		stale := l.acked
		l.acked = Receipt{}
		l.run(600)
		l.acked = stale
		l.boot(&store.Mem{})
		l.run(10)
	})
	t.Run("a known copy, on a machine whose clock is 10 s slow", func(t *testing.T) {
		if known.Bug(t, "num-5", `number 60\d was signed again`) {
			return
		}
		l := newLedger(t, time.Second)
		l.run(10)
		backup := l.disk.Snapshot()
		l.run(600)
		l.acked, l.now = Receipt{}, l.now-10*time.Second
		l.boot(backup.Copy())
		l.run(10)
	})
	t.Run("a blank disk, and the last acknowledgement lost", func(t *testing.T) {
		l := newLedger(t, time.Second)
		l.run(29)
		h := Handover{ID: "last", Handed: l.now + time.Second, Layers: [][]byte{{1}}, Acked: l.acked}
		was, _ := l.origin.Publish(h.Handed, h)
		l.now += 3 * time.Second
		l.boot(&store.Mem{})
		h.Handed += time.Millisecond // its age is worked out afresh
		if is, err := l.origin.Publish(l.now, h); err == nil && is.Seq == was.Seq && !bytes.Equal(is.Segment.Raw, was.Segment.Raw) {
			t.Fatalf("number %d has two manifests, due %v apart", is.Seq, is.Due-was.Due)
		}
	})
}

// The first segment must bound all later numbers, however many jumps there have been since.
func TestOldManifestBoundsNumbersAfterSeveralRecoveries(t *testing.T) {
	l := newLedger(t, time.Second)
	l.run(5)
	for range 6 {
		shown := l.first[l.acked.Seq]
		l.acked, l.now = Receipt{}, l.now+10*time.Millisecond
		l.boot(&store.Mem{})
		l.origin.Witness(l.now, shown)
		l.run(10)
	}
	l.acked = Receipt{}
	l.boot(&store.Mem{})
	l.origin.Witness(l.now, l.first[1])
	l.run(10)
}

// A pause leaves numbers unused, so a segment from after it has a lower ceiling than one from before.
func TestAPauseBeforeTwoLostDisksReusesNoNumber(t *testing.T) {
	twice := func(t *testing.T, heardAtFirst bool) {
		l := newLedger(t, time.Second)
		l.run(5)
		backup := l.disk.Snapshot()
		l.now += 20 * time.Second
		l.run(5)

		l.acked = Receipt{}
		if l.boot(backup.Copy()); heardAtFirst {
			l.origin.Witness(l.now, l.first[10])
		}
		l.run(40)

		l.acked = Receipt{}
		l.boot(&store.Mem{})
		l.origin.Witness(l.now, l.first[10])
		l.run(10)
	}
	t.Run("the first recovery knew of the pause", func(t *testing.T) { twice(t, true) })
	t.Run("it did not", func(t *testing.T) { twice(t, false) })
}
