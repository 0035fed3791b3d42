package origin

import (
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/replica"
)

// caller is a machine that only notes each tracker's latest answer.
type caller map[mesh.Addr]wire.Introduction

func (c caller) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) {
	var m wire.Introduction
	if m.Decode(f) == nil {
		c[from] = m
	}
}

func (caller) Connected(mesh.Time, mesh.Addr) {}
func (caller) Closed(mesh.Time, mesh.Addr)    {}
func (caller) Wake(mesh.Time)                 {}
func (caller) NextWake() mesh.Time            { return mesh.Never }

func TestEveryTrackerNamesTheClockAndTheNewestSegmentAndKnowsThePanel(t *testing.T) {
	memnet.Test(t, testEveryTrackerNamesTheClockAndTheNewestSegmentAndKnowsThePanel)
}

func testEveryTrackerNamesTheClockAndTheNewestSegmentAndKnowsThePanel(t *testing.T) {
	cfg := testConfig(t)
	var apart atomic.Pointer[replica.Replica] // which needs the link, which needs its address
	front := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if h := apart.Load(); h != nil {
			h.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	cfg.Trackers = []string{front.URL}
	origin := start(t, cfg, true)
	apart.Store(replica.New(origin.Link(), mesh.Mbps, quiet))
	t.Cleanup(apart.Load().Close)
	must(origin.put(t, 0))
	newest := must(origin.put(t, 1)).Seq
	awaitEachTracker(t, origin, "the newest segment, the clock, and a seat", func(m wire.Introduction) bool {
		return m.Newest.Seq == newest && m.OnPanel && m.Clock == origin.seat.Status().Format.Clock
	})
}

// awaitEachTracker asks each until its answer will do.
func awaitEachTracker(t *testing.T, origin running, want string, willDo func(wire.Introduction) bool) {
	stack, loop, named := must(rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"})), node.NewLoop(), caller{}
	defer stack.Close()
	defer loop.Stop()
	var endpoint *transport.Endpoint
	loop.Do(func(mesh.Time) {
		endpoint = transport.NewSite(loop, origin.Link()).Endpoint(stack, transport.Anonymous())
		endpoint.Serve(&named)
	})
	defer loop.Do(func(mesh.Time) { endpoint.Close() })
	hello := wire.Hello{Stream: origin.Link().Stream.Tag()}
	for i := range origin.Link().Trackers {
		for deadline, got := time.Now().Add(time.Minute), (wire.Introduction{}); !willDo(got); time.Sleep(200 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("tracker %d says %+v; want %s", i, got, want)
			}
			loop.Do(func(mesh.Time) {
				got = named[mesh.Tracker(i)]
				endpoint.Send(mesh.Tracker(i), mesh.Frame{Head: hello.Append(nil)})
			})
		}
	}
}

// sharedTracker returns settings whose link names a tracker that is apart, and a way to start that.
func sharedTracker(t *testing.T) (cfg settings.Config, begin func(running)) {
	cfg = testConfig(t)
	var apart atomic.Pointer[replica.Replica]
	front := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if h := apart.Load(); h != nil {
			h.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	cfg.Key, cfg.Name, cfg.Trackers = filepath.Join(t.TempDir(), "key"), "final", []string{front.URL}
	must(folder.CreateSigningKey(cfg.Key))
	return cfg, func(origin running) {
		apart.Store(replica.New(origin.Link(), mesh.Mbps, quiet))
		t.Cleanup(apart.Load().Close)
	}
}

func TestATrackerIsAWitnessForABlankDisk(t *testing.T) {
	memnet.Test(t, testATrackerIsAWitnessForABlankDisk)
}

func testATrackerIsAWitnessForABlankDisk(t *testing.T) {
	cfg, begin := sharedTracker(t)
	first := start(t, cfg, true)
	begin(first)
	used := handInRun(t, first, "a", 0, 25)[24].Seq
	first.stop()
	cfg.Data = t.TempDir()
	second := start(t, cfg, false).found(t).released(t)
	got := handInRun(t, second, "b", 0, 1)[0].Seq
	if got <= used {
		t.Fatalf("%d numbers had been used, and the blank disk went on with %d", used, got)
	}
	awaitEachTracker(t, second, "word of the jump", func(m wire.Introduction) bool { return m.Jumped == got })
}

func TestOneOfTwoOriginsStopsAndSaysWhy(t *testing.T) {
	memnet.Test(t, testOneOfTwoOriginsStopsAndSaysWhy)
}

func testOneOfTwoOriginsStopsAndSaysWhy(t *testing.T) {
	cfg, begin := sharedTracker(t)
	cfg.Synthetic = true
	first := start(t, cfg, true)
	begin(first)
	time.Sleep(time.Second)
	cfg.Data = t.TempDir()
	must(0, folder.MarkUnused(cfg.Key)) // as on an image of the machine
	second := start(t, cfg, true)
	for limit := time.Now().Add(time.Minute); time.Now().Before(limit); time.Sleep(100 * time.Millisecond) {
		for _, s := range []running{first, second} {
			if c := s.judge.Now(); c.Status == dashboard.Failing && c.Problem == ledger.ErrRival.Error() {
				return
			}
		}
	}
	t.Fatal("both are still signing")
}

// The tracker was away for the last segment, and in a pause no other will come.
func TestATrackerThatReturnsInAPauseCanShowTheNewestManifest(t *testing.T) {
	memnet.Test(t, testATrackerThatReturnsInAPauseCanShowTheNewestManifest)
}

func testATrackerThatReturnsInAPauseCanShowTheNewestManifest(t *testing.T) {
	cfg, begin := sharedTracker(t)
	first := start(t, cfg, true)
	last := must(first.put(t, 0))
	begin(first)
	await(t, "the tracker has the time", func() bool {
		return roster.AskTime(t.Context(), http.DefaultClient, first.broadcast.Identity(), cfg.Trackers[0]) != nil
	})
	first.stop()
	cfg.Data = t.TempDir()
	second := start(t, cfg, false)
	await(t, "a blank disk knows of the segment", func() bool { return second.judge.Now().Seq == last.Seq })
}
