//go:build !race

package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

// These tests are of one origin that has only its disk and what it is shown to go by.

// next hands over a new segment with no receipt, a segment's length after the last.
func (n *node) next() (ledger.Receipt, error) {
	n.w.run(n.w.format.Segment)
	return n.submit(segment(int(n.w.now / ms)))
}

// goOn requires so many new segments to be taken, after at most a delay and two segments of refusals. It returns the first receipt.
func (n *node) goOn(t *testing.T, count int) (first ledger.Receipt) {
	t.Helper()
	for taken, patience := 0, n.w.now+n.w.format.Delay+3*n.w.format.Segment; taken < count; {
		got, err := n.next()
		if n.w.audit.broken != nil {
			t.Fatal(n.w.audit.broken)
		} else if err != nil && (taken > 0 || n.w.now > patience) {
			t.Fatalf("after %d segments: %v", taken, err)
		} else if err == nil {
			if taken++; taken == 1 {
				first = got
			}
		}
	}
	return first
}

// The bound must hold for the encoder that uses numbers fastest, and for a witness from before an earlier recovery.
func TestNoNumberIsReusedThroughRepeatedLossesWhicheverManifestIsShown(t *testing.T) {
	for seed := range uint64(20) {
		w, n := quietOrigin()
		n.attend()
		rng := rand.New(rand.NewPCG(seed, 0))
		for range 4 {
			for taken, index, end := 0, int(w.now/ms), w.now+time.Minute; taken < 20; index++ {
				if _, err := n.submit(segment(index)); err == nil {
					taken++
				} else if w.run(time.Duration(rng.Int64N(int64(sec / 4)))); w.now > end {
					t.Fatalf("seed %d: %v, %v", seed, err, w.audit.broken)
				}
			}
			n.restartOn(&store.Mem{})
			n.show(w.audit.manifests[1+rng.Uint32N(20)])
		}
		if err := w.audit.finish(true); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// A pause leaves numbers unused, so a segment from after it bounds them lower than one from before.
func TestAPauseBeforeTwoLostDisksReusesNoNumber(t *testing.T) {
	for _, shownAtFirst := range []bool{true, false} {
		w, n := quietOrigin()
		n.goOn(t, 5)
		n.attend()
		backup := n.disk.Snapshot()
		w.run(20 * sec)
		n.goOn(t, 5)
		if n.restartOn(backup.Copy()); shownAtFirst {
			n.show(w.audit.manifests[10])
		}
		n.goOn(t, 40)
		n.restartOn(&store.Mem{})
		n.show(w.audit.manifests[10])
		n.goOn(t, 10)
	}
}

func TestAnInterruptedRecoveryDoesNotBeginAgainAtOne(t *testing.T) {
	for operations := range 40 {
		w, n := quietOrigin()
		last := segment(-1)
		n.goOn(t, 3)
		last.Receipt, _ = n.next()
		n.kill()
		n.swapDisk(&store.Mem{})
		n.start()
		n.disk.FailAfter(operations)
		w.run(2 * sec)
		n.submit(last)
		n.cutPower()
		n.start()
		for range 12 { // the encoder went down with it, so the origin may be lost
			if got, err := n.next(); err == nil && got.Seq <= 4 || w.audit.broken != nil {
				t.Fatalf("after %d operations it gave %d: %v", operations, got.Seq, w.audit.broken)
			}
		}
	}
}

// An operator who frees space by deleting the segments leaves the same folder.
func TestAFolderWithoutItsVideoGoesOnWithNoGap(t *testing.T) {
	w, n := quietOrigin()
	n.goOn(t, 30)
	n.kill()
	names, _ := n.disk.List()
	for _, name := range names {
		if strings.HasSuffix(name, ".video") {
			n.disk.Remove(name)
		}
	}
	n.start()
	if n.goOn(t, 10); w.audit.finish(false) != nil || w.audit.last != 40 {
		t.Errorf("the last is %d: %v", w.audit.last, w.audit.broken)
	}
}

func TestAHeadWithAnyBitChangedIsNotBelieved(t *testing.T) {
	_, n := quietOrigin()
	n.goOn(t, 1)
	head, _ := n.disk.Read(ledger.HeadFile)
	for bit := range 8 * len(head) {
		disk, damaged := &store.Mem{}, bytes.Clone(head)
		damaged[bit/8] ^= 1 << (bit % 8)
		store.WriteFile(disk, ledger.HeadFile, damaged)
		if _, last, _ := ledger.Peek(disk, n.cfg); last.Seq != 0 {
			t.Fatalf("%q was read as %+v", damaged, last)
		}
	}
}

// A save is stopped at each of its operations, as is the next, and each stop is a passing failure, a kill or a power cut.
func TestTwoSavesInARowAreStoppedAtEveryPoint(t *testing.T) {
	t.Parallel()
	const operations = 16
	_, longest := quietOrigin()
	longest.goOn(t, ledger.LeastKept(format)+1) // so that a save also removes a file
	longest.disk.FailAfter(operations - 1)
	longest.goOn(t, 1) // or else its last operations would never be stopped
	for story := range operations * operations * 9 {
		w := newWorld(uint64(story), 1, stream.Format{Segment: sec, Delay: 4 * sec, Ladder: format.Ladder})
		n := w.nodes[0]
		w.audit.quorum = 1
		n.start()
		n.goOn(t, 1)
		h := segment(int(w.now/ms) + 1)
		for round, code := 0, story; round < 2; round, code = round+1, code/operations/3 {
			n.disk.FailAfter(code % operations)
			w.run(300 * ms)
			n.submit(h) // each attempt would have another due time, so a reused number would show
			n.disk.Heal()
			[]func(){func() {}, n.kill, n.cutPower}[code/operations%3]()
			n.start()
		}
		w.run(300 * ms)
		if got, err := n.submit(h); err != nil || got.Seq != 2 || w.audit.finish(false) != nil {
			t.Fatalf("story %d: it got %d, %v, %v", story, got.Seq, err, w.audit.broken)
		}
		n.cutPower()
		n.start()
		w.run(100 * ms)
		if s := n.status(); s.Damage != nil || s.Problem != nil || !slices.ContainsFunc(n.announced, func(s stream.Segment) bool { return s.Seq == 2 }) {
			t.Fatalf("story %d: %d segments came back, %v, %v", story, len(n.announced), s.Damage, s.Problem)
		}
	}
}

func TestAPowerCutWhileBeginningStillBeginsAtOne(t *testing.T) {
	for seed := range uint64(80) {
		w := newWorld(seed, 1+2*int(seed%2), format)
		w.startAll()
		w.run(w.between(0, time.Duration(len(w.nodes)*len(w.nodes))*10*ms))
		for _, n := range w.nodes {
			n.cutPower()
		}
		w.startAll()
		w.addEncoder(sec)
		w.run(sec)
		w.wantKept(t, false)
	}
}

func TestAWildReceiptDoesNotEndTheBroadcast(t *testing.T) {
	w, n := quietOrigin()
	wild := segment(0)
	wild.Receipt = n.goOn(t, 3)
	if wild.Receipt.Seq = stream.MaxSeq; !errors.Is(second(n.submit(wild)), ledger.ErrInvalid) {
		t.Error("it was not refused")
	}
	if n.goOn(t, 2); w.audit.finish(false) != nil {
		t.Error(w.audit.broken)
	}
}

// The name was used before, with other settings, on another folder. Anyone may have kept a manifest.
func TestAManifestOfAnEarlierBroadcastCannotEndThisOne(t *testing.T) {
	earlier := newWorld(1, 1, stream.Format{Segment: sec / 2, Delay: format.Delay, Ladder: format.Ladder})
	earlier.startAll()
	earlier.nodes[0].goOn(t, 100)
	for _, replayed := range []uint32{2, 50} {
		w := newWorld(1, 1, format)
		n := w.nodes[0]
		w.run(100 * sec)
		n.start()
		n.goOn(t, 4)
		n.restartOn(n.disk)
		n.show(earlier.audit.manifests[replayed])
		if jump := n.goOn(t, 1); jump.Seq <= 100 || jump.Format.Segment != sec {
			t.Fatalf("after a replay of %d came %+v", replayed, jump)
		}
		last := w.audit.last
		w.run(100 * sec)
		n.restartOn(n.disk)
		for _, m := range earlier.audit.manifests {
			n.show(m)
		}
		if got := n.goOn(t, 1); got.Seq != last+1 {
			t.Fatalf("after %d and a plain crash came %d", last, got.Seq)
		}
	}
}

func TestARivalThatKeepsInStepOrLagsStopsAnOrigin(t *testing.T) {
	for _, lag := range []uint32{0, 3} {
		w := onAir(1, 1)
		n, last := w.nodes[0], w.audit.manifests[w.audit.last]
		other, _ := stream.Sign(key, "final", last.Format, last.Seq-lag, last.Due, video("rival", 0))
		n.show(other.Manifest)
		if w.run(10 * sec); w.audit.last != last.Seq {
			t.Errorf("with a lag of %d, it went on to %d", lag, w.audit.last)
		}
		wantProblem(t, n, ledger.ErrRival)
	}
}

func TestAnOriginDoesNotBeginBesideALiveRival(t *testing.T) {
	w, n := quietOrigin()
	last := n.goOn(t, 1)
	n.restartOn(n.disk.Copy())
	for i := range uint32(26) {
		other, _ := stream.Sign(key, "final", last.Format, last.Seq+1+i, (epoch + w.now + format.Delay).Truncate(ms), video("rival", int(i)))
		n.show(other.Manifest)
		if got, err := n.submit(segment(int(w.now / ms))); err == nil {
			t.Fatalf("after %d of the rival's, it signed %d", i+1, got.Seq)
		}
		w.run(900 * ms)
	}
}

// An origin that was set up again with other settings must not go by its own, and the viewer that told it has nothing new to tell after a restart.
func TestABlankDiskKeepsTheFormatThatItIsShown(t *testing.T) {
	for _, byViewer := range []bool{true, false} {
		w, n := quietOrigin()
		shown := ledger.Handover{Receipt: n.goOn(t, 30)}
		n.cfg.Format = stream.Format{Segment: 2 * sec, Delay: 20 * sec}
		if n.restartOn(&store.Mem{}); byViewer {
			n.show(w.audit.manifests[30])
		} else {
			n.submit(shown)
		}
		other := segment(0)
		if other.Length = 2 * sec; !errors.Is(second(n.submit(other)), ledger.ErrInvalid) {
			t.Error("a segment of another length was not refused")
		}
		if n.kill(); !errors.Is(n.tryStart(), ledger.ErrFormat) {
			t.Fatal("the other settings were accepted at a restart")
		}
		n.cfg.Format = stream.Format{Segment: sec, Delay: format.Delay}
		n.start()
		n.release(t)
		if got := n.goOn(t, 3); !got.Format.Equal(shown.Receipt.Format) {
			t.Errorf("the format is now %+v", got.Format)
		}
	}
}

// An hour of an encoder whose clock is 300 ppm out, whose segments come up to 400 ms late, and which stalls for 1.5 s once a minute.
func TestTheTimetableIsEvenAndFollowsDrift(t *testing.T) {
	t.Parallel()
	for _, length := range []time.Duration{sec - 300*time.Microsecond, sec + 300*time.Microsecond} {
		w, n := quietOrigin()
		var last mesh.Time
		for i, began := 0, w.now; i < 3600; i++ {
			ideal, late := began+time.Duration(i)*length, w.between(0, 400*ms)
			if i%60 == 59 {
				late = 1500 * ms
			}
			w.run(max(ideal+late-w.now, 0))
			got, err := n.submit(segment(i))
			if step, lag := got.Due-last, got.Due-epoch-ideal-format.Delay; err != nil || i > 0 && (step-sec).Abs() > 2*ms || lag.Abs() > 400*ms {
				t.Fatalf("segment %d of %v is due %v after the last, and %v from its time: %v", i, length, step, lag, err)
			}
			last = got.Due
		}
	}
}

func TestAFeedThatReturnsGetsTheNextNumberAndTheWholeDelay(t *testing.T) {
	w, n := quietOrigin()
	n.goOn(t, 3)
	w.run(46 * sec)
	want := (epoch + w.now + format.Delay).Truncate(ms)
	if got, err := n.submit(segment(int(w.now / ms))); err != nil || got.Seq != 4 || got.Due != want {
		t.Errorf("it got %d, due %v late: %v", got.Seq, got.Due-want, err)
	}
}

// The origin has restarted since, and the first encoder has kept all that it made.
func TestAnEncoderThatWasReplacedRepeatsNoMomentThatWasShown(t *testing.T) {
	w, n := quietOrigin()
	n.goOn(t, 30)
	shown := w.audit.manifests[30].Due - epoch - format.Delay
	n.restartOn(n.disk)
	w.run(sec)
	for back := 20; back >= -1; back-- {
		h := ledger.Handover{Feed: "first", Index: fmt.Sprint(30 - back), Layers: video("first", 30-back), Age: w.now - shown + time.Duration(back)*sec}
		if got, err := n.submit(h); (err == nil) != (back == -1) {
			t.Fatalf("its segment from %d s before the last got %d, %v", back, got.Seq, err)
		}
	}
}

const slowSync = 300 * ms

type slowDisk struct{ store.FS }

type slowFile struct{ store.File }

func (d slowDisk) Sync() error { time.Sleep(slowSync); return d.FS.Sync() }
func (f slowFile) Sync() error { time.Sleep(slowSync); return f.File.Sync() }

func (d slowDisk) Create(name string) (store.File, error) {
	f, err := d.FS.Create(name)
	return slowFile{f}, err
}

func TestASaveWaitsForTwoSyncsInARow(t *testing.T) {
	dir, err := store.OpenDir(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	bubble.Test(t, func(t *testing.T) {
		f := &folder{FS: slowDisk{dir}}
		l, err := ledger.Open(0, ledger.Config{Key: key, Name: "final", Format: format, New: true, Wall: epoch}, f, f, rand.New(rand.NewPCG(1, 1)))
		if err != nil {
			t.Fatal(err)
		}
		for i := range 3 {
			now, began, took := time.Duration(i)*sec, time.Now(), time.Duration(0)
			l.Submit(now, segment(i), func(_ ledger.Receipt, refusal error) { took, err = time.Since(began), refusal })
			for l.Wake(now); len(f.jobs) > 0; f.jobs = f.jobs[1:] {
				l.Saved(now, f.jobs[0](f))
			}
			if err != nil || i > 0 && took != 2*slowSync { // the first waits for the log to be begun, too
				t.Fatalf("segment %d took %v: %v", i+1, took, err)
			}
		}
	})
}
