package ledger_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

func (n *node) show(m *stream.Manifest) {
	n.call(func(now mesh.Time) { n.ledger.Witness(now, m) })
	n.w.run(100 * ms)
}

func TestOneOriginHasNoGapWhereverItsPowerIsCut(t *testing.T) {
	for seed := range uint64(200) {
		w := onAir(seed, 1)
		n := w.nodes[0]
		for n.job == nil {
			w.run(ms)
		}
		n.cutPower()
		w.after(w.between(0, 12*sec), n.start)
		w.run(13 * sec)
		w.wantKept(t, false)
	}
}

func TestALostDiskTakesBackWhatTheEncoderKeepsAndThenJumps(t *testing.T) {
	for name, disk := range map[string]func(old *store.Mem) *store.Mem{
		"blank":    func(*store.Mem) *store.Mem { return &store.Mem{} },
		"a copy":   (*store.Mem).Copy,
		"an image": (*store.Mem).Snapshot, // which the encoder's receipt gives away
	} {
		t.Run(name, func(t *testing.T) {
			w := onAir(1, 1)
			n := w.nodes[0]
			old := n.disk.Snapshot()
			w.run(20 * sec)
			n.cutPower()
			n.swapDisk(disk(old))
			last, clock := w.audit.last, w.audit.manifests[1].Format.Clock
			w.run(sec)
			n.start()
			n.attend()
			w.run(4 * sec)
			w.wantKept(t, true)
			for seq := last - 5; seq <= last; seq++ {
				if !slices.ContainsFunc(n.announced, func(s stream.Segment) bool { return s.Seq == seq }) {
					t.Errorf("segment %d of %d was not taken back", seq, last)
				}
			}
			s := n.status()
			if dark := w.audit.manifests[s.Jumped].Due - w.audit.manifests[last].Due; s.Jumped <= last+1 || dark > 5*sec || s.Clock != clock {
				t.Errorf("it jumped from %d to %d, which is due %v later", last, s.Jumped, dark)
			}
		})
	}
}

func TestABlankDiskSignsNothingUntilItIsShownThePastAndFed(t *testing.T) {
	w := onAir(1, 1)
	w.audit.quorum = 0
	first, idle := w.nodes[0], w.addNode(nil)
	feed := func(n *node, is bool) { w.cut[[2]string{w.encoders[0].name, n.cfg.Self}] = !is }
	feed(idle, false)
	idle.start()
	w.run(5 * sec)
	if wantProblem(t, idle, ledger.ErrLost); !errors.Is(second(idle.submit(segment(0))), ledger.ErrLost) {
		t.Fatal("it took a segment from an encoder with no receipt")
	}
	idle.show(w.audit.manifests[w.audit.last])
	w.run(20 * sec)
	if wantProblem(t, idle, ledger.ErrDoubt); idle.status().Serving || len(idle.announced)+len(w.audit.notices) > 0 {
		t.Fatal("an origin that nobody feeds is serving, or has signed")
	}
	first.kill()
	feed(idle, true)
	idle.attend()
	w.run(5 * sec)
	w.wantKept(t, true)
}

// unwitnessed rolls an origin back to an image, with a new encoder. It returns the manifests that the image does not know of.
func unwitnessed(w *world) (forgotten []*stream.Manifest) {
	n := w.nodes[0]
	image, known := n.disk.Snapshot(), w.audit.last
	w.run(20 * sec)
	n.kill()
	n.swapDisk(image)
	for w.encoders[0].stopped = true; w.audit.last > known; w.audit.last-- {
		forgotten = append(forgotten, w.audit.manifests[w.audit.last])
		delete(w.audit.manifests, w.audit.last)
	}
	w.audit.acked, w.audit.quorum = nil, 0
	w.run(sec)
	n.start()
	w.addEncoder(0)
	return forgotten
}

func TestAnImageWithANewEncoderReusesNoNumberIfAViewerRedials(t *testing.T) {
	w := onAir(1, 1)
	n, forgotten := w.nodes[0], unwitnessed(w)
	w.run(2 * sec)
	n.show(forgotten[0])
	n.attend()
	w.run(4 * sec)
	if w.wantKept(t, true); w.audit.manifests[forgotten[19].Seq] != nil || n.status().Reused != 0 {
		t.Errorf("number %d was used again", forgotten[19].Seq)
	}
}

// That numbers are used again until then is a limit of one origin.
func TestAnImageWithNoWitnessJumpsAndSaysSoOnceItIsShownAManifest(t *testing.T) {
	for _, which := range []int{0, 19} { // one beyond the image's numbers, and one that it has used again
		w := onAir(1, 1)
		n, forgotten := w.nodes[0], unwitnessed(w)
		w.run(5 * sec)
		if reused := forgotten[19]; w.audit.manifests[reused.Seq] == nil {
			t.Fatal("the image was noticed, so this is no longer a limit")
		}
		n.show(forgotten[which])
		w.run(4 * sec)
		s := n.status()
		if s.Reused != forgotten[19].Seq || s.Jumped <= forgotten[0].Seq {
			t.Fatalf("it says that %d was reused, and jumped to %d", s.Reused, s.Jumped)
		}
		for _, replay := range forgotten {
			n.show(replay)
		}
		if w.wantKept(t, true); n.status().Jumped != s.Jumped {
			t.Error("a replay made it jump again")
		}
	}
}

func TestARivalStopsAnOriginUntilItIsRestarted(t *testing.T) {
	w := onAir(1, 1)
	n, last := w.nodes[0], w.audit.manifests[w.audit.last]
	other, _ := stream.Sign(key, "final", last.Format, last.Seq+1, last.Due+sec, video("rival", 0))
	n.show(other.Manifest)
	w.run(10 * sec)
	if wantProblem(t, n, ledger.ErrRival); w.audit.last != last.Seq || len(w.audit.notices) > 0 {
		t.Fatalf("it went on to %d, with %d notices", w.audit.last, len(w.audit.notices))
	}
	n.kill()
	n.start()
	n.attend()
	w.run(4 * sec)
	w.wantKept(t, true)
}

func TestAnEncoderMendsWhatTheDiskHasDamaged(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	n.kill()
	names, _ := n.disk.List()
	for _, name := range names {
		if strings.HasSuffix(name, ".video") {
			store.WriteFile(n.disk, name, []byte("rotten"))
		}
	}
	last := w.audit.last
	n.start()
	if n.status().Damage == nil || len(n.announced) > 0 {
		t.Fatal("the damage was not noticed")
	}
	w.run(2 * sec)
	if w.wantKept(t, false); !slices.ContainsFunc(n.announced, func(s stream.Segment) bool { return s.Seq == last-3 }) {
		t.Error("a damaged segment was not announced again")
	}
}

func TestAFullDiskAnnouncesNothingAndResumesByItself(t *testing.T) {
	w := onAir(1, 1)
	n, last := w.nodes[0], w.audit.last
	n.disk.Capacity = 1
	w.run(3 * sec)
	n.kill()
	n.start()
	w.run(sec)
	if wantProblem(t, n, ledger.ErrDisk); w.audit.last != last || len(n.announced) == 0 {
		t.Fatalf("it went from %d to %d, and serves %d that it had", last, w.audit.last, len(n.announced))
	}
	n.disk.Capacity = 0
	w.run(sec)
	w.wantKept(t, false)
}

func TestOneOriginKeepsTheBroadcastsTimeThroughARebootOrAFreeze(t *testing.T) {
	for name, fault := range map[string]func(*node){
		"a restart after a step": func(n *node) { n.kill(); n.wall = time.Hour; n.start() },
		"a reboot, fast":         func(n *node) { n.cutPower(); n.wall = time.Hour; n.start() },
		"a reboot, slow":         func(n *node) { n.cutPower(); n.wall = -time.Hour; n.start() },
		"a freeze":               func(n *node) { n.thaws, n.steady = n.w.now+1500*ms, n.steady-1500*ms },
	} {
		w := onAir(1, 1)
		n := w.nodes[0]
		was := n.status().Clock
		fault(n)
		w.run(4 * sec)
		w.wantKept(t, false)
		if s := n.status(); (s.Time-epoch-w.now).Abs() > 100*ms || (s.Clock != was) != (name == "a freeze") {
			t.Errorf("after %s, the clock is %v out, and is named %x after %x", name, s.Time-epoch-w.now, s.Clock, was)
		}
	}
}

func TestAnEntryThatIsMadeWithoutTheTimeDoesNotSetIt(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	w.encoders[0].busy = true
	n.cutPower()
	n.wall = time.Hour
	n.start()
	n.call(func(now mesh.Time) { n.ledger.Amend(now, ledger.Amendment{Body: []byte("list")}, func(error) {}) })
	w.run(200 * ms)
	w.encoders[0].send(true)
	w.run(2 * sec)
	if out := n.status().Time - epoch - w.now; len(n.posts) == 0 || out.Abs() > 100*ms {
		t.Errorf("after %d bulletins, the clock is %v out", len(n.posts), out)
	}
}

func TestOtherSettingsAreRefusedByName(t *testing.T) {
	n := onAir(1, 1).nodes[0]
	n.kill()
	n.cfg.Format = stream.Format{Segment: sec, Delay: 4 * sec}
	if err := n.tryStart(); !errors.Is(err, ledger.ErrFormat) || !strings.Contains(err.Error(), "delay_ms = 8000 and layers_kbps of [400 500]") {
		t.Errorf("got %v", err)
	}
	if n.cfg.Format.Delay = format.Delay; n.tryStart() != nil {
		t.Error("settings with no ladder were refused")
	}
}

func TestAFolderHoldsNoMoreThanItIsToKeep(t *testing.T) {
	w := onAir(1, 3)
	w.run(2 * time.Minute)
	for _, n := range w.nodes {
		if names, _ := n.disk.List(); len(names) > ledger.LeastKept(format)+3 {
			t.Errorf("%s has %q", n.cfg.Self, names)
		}
	}
}

// folder runs an origin on a real disk, with nothing taking any time.
type folder struct {
	store.FS
	jobs []func(store.FS) error
}

func (*folder) Send(string, ledger.Lane, []byte) {}
func (f *folder) Save(job func(store.FS) error)  { f.jobs = append(f.jobs, job) }
func (*folder) Announce(stream.Segment)          {}
func (*folder) Notify(stream.Notice)             {}
func (*folder) Post(stream.Bulletin)             {}

// feedFolder starts an origin at a time, offers it a segment, and returns whether it trusted its disk.
func feedFolder(t *testing.T, fs store.FS, index int) (trusted bool) {
	t.Helper()
	f, now := &folder{FS: fs}, time.Duration(index)*sec
	l, err := ledger.Open(now, ledger.Config{Key: key, Name: "final", Format: format, New: index == 0, Boot: "boot", Wall: epoch}, f, f, rand.New(rand.NewPCG(1, 1)))
	if err != nil {
		return false
	}
	l.Submit(now, segment(index), func(_ ledger.Receipt, err error) { trusted = err == nil })
	for _, now := range []mesh.Time{now, now + 600*ms, now + 2900*ms} {
		for l.Wake(now); len(f.jobs) > 0; f.jobs = f.jobs[1:] {
			l.Saved(now, f.jobs[0](f))
		}
	}
	return trusted
}

func TestABackupOfHardLinksIsNoticedHoweverItIsPutBack(t *testing.T) {
	link := func(from, to string) {
		entries, _ := os.ReadDir(from)
		for _, e := range entries {
			target := filepath.Join(to, e.Name())
			if e.IsDir() {
				os.Mkdir(target, 0o700)
			} else if os.Remove(target); os.Link(filepath.Join(from, e.Name()), target) != nil {
				t.Skip("this file system has no hard links")
			}
		}
	}
	for _, emptied := range []bool{false, true} {
		path, backup := t.TempDir(), t.TempDir()
		dir, err := store.OpenDir(path)
		if err != nil {
			t.Fatal(err)
		}
		defer dir.Close()
		first := feedFolder(t, dir, 0)
		if link(path, backup); !first || !feedFolder(t, dir, 1) {
			t.Fatal("the original was not trusted")
		}
		if names, _ := dir.List(); emptied {
			for _, name := range names {
				dir.Remove(name)
			}
			time.Sleep(20 * ms) // births are told apart by the kernel's tick
		}
		if link(backup, path); feedFolder(t, dir, 2) {
			t.Errorf("a backup was trusted; the folder was emptied first: %v", emptied)
		}
	}
}

func TestAnAdoptedPastGoesOnWithNoGap(t *testing.T) {
	w := newWorld(1, 1, format)
	n := w.nodes[0]
	past := ledger.Past{Format: format, Whole: true}
	for i := range 30 {
		mark := stream.Mark{Seq: uint32(i + 1), Due: epoch + time.Duration(i-22)*sec}
		past.Segments = append(past.Segments, ledger.PastSegment{Mark: mark, ID: ledger.SegmentID("own", segment(i).Index), Layers: video("own", i)})
	}
	n.cfg.New, n.cfg.Keep = false, 120
	if err := ledger.Adopt(n.disk, n.cfg, past); err != nil {
		t.Fatal(err)
	}
	for _, old := range past.Segments {
		if err := ledger.AdoptVideo(n.disk, old); err != nil {
			t.Fatal(err)
		}
	}
	n.disk.PowerLoss(w.rng)
	n.start()
	w.run(100 * ms)
	repeat, _ := n.submit(segment(0))
	if next, err := n.submit(segment(30)); err != nil || repeat.Seq != 1 || next.Seq != 31 || len(n.announced) != 8 {
		t.Errorf("a repeat got %d, and the next %d, %v; %d were announced", repeat.Seq, next.Seq, err, len(n.announced))
	}
}

func FuzzHead(f *testing.F) {
	good, _ := onAir(1, 1).nodes[0].disk.Read(ledger.HeadFile)
	f.Add(good)
	f.Fuzz(func(t *testing.T, data []byte) {
		disk := &store.Mem{}
		line, _, _ := bytes.Cut(data, []byte("\n"))
		for _, head := range [][]byte{data, ledger.Seal(line)} {
			store.WriteFile(disk, ledger.HeadFile, head)
			if feedFolder(t, disk, 100) {
				t.Error("a head with no marker was trusted")
			}
		}
	})
}

// Members prove themselves, and raft trusts them. So this is of the messages that the ledger reads itself.
func FuzzReceive(f *testing.F) {
	w := newWorld(1, 3, format)
	seen := map[byte]int{}
	w.tap = func(_, _ string, message []byte) bool {
		if seen[message[0]]++; seen[message[0]] <= 3 {
			f.Add(message)
		}
		return false
	}
	w.startAll()
	w.addEncoder(sec).target = 1
	w.run(3 * sec)
	f.Fuzz(func(_ *testing.T, message []byte) {
		if ledger.IsRafts(message) {
			return
		}
		w := newWorld(1, 3, format)
		w.startAll()
		for range 2 { // while they catch up, and once they have
			for _, n := range w.nodes {
				n.call(func(now mesh.Time) { n.ledger.Receive(now, "member2", message) })
			}
			w.run(sec)
		}
	})
}

func TestAnEncoderIsNotAskedForWhatAnotherHasMade(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	w.encoders[0].stopped = true
	n.kill()
	names, _ := n.disk.List()
	for _, name := range names {
		if strings.HasSuffix(name, ".video") {
			n.disk.Remove(name)
		}
	}
	n.start()
	w.run(3 * sec)
	next := segment(1)
	next.Receipt, _ = n.submit(segment(0))
	next.Keeps = true
	w.run(sec)
	if _, err := n.submit(next); err != nil || next.Receipt.Seq == 0 {
		t.Errorf("after %d it got %v", next.Receipt.Seq, err)
	}
}

func TestNoPauseIsPromisedOverASegmentThatIsBeingHeld(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	w.encoders[0].stopped = true
	n.kill()
	w.run(6 * sec)
	n.start()
	w.run(100 * ms)
	held := segment(0)
	held.Age = 4 * sec
	if _, err := n.submit(held); err != nil {
		t.Errorf("with a second left, it got %v", err)
	}
}
