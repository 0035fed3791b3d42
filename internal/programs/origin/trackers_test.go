package origin

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/dashboard"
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
	cfg := testConfig(t)
	var apart atomic.Pointer[replica.Replica] // which needs the link, which needs its address
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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
		for deadline, got := time.Now().Add(time.Minute), (wire.Introduction{}); got.Newest.Seq != newest || !got.OnPanel || got.Clock != node.ClockName(); time.Sleep(200 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("tracker %d says %+v; want segment %d, the clock, and a seat", i, got, newest)
			}
			loop.Do(func(mesh.Time) {
				got = named[mesh.Tracker(i)]
				endpoint.Send(mesh.Tracker(i), mesh.Frame{Head: hello.Append(nil)})
			})
		}
	}
}

// sharedTracker returns settings whose link names a tracker that is apart, and a way to start that.
func sharedTracker(t *testing.T) (cfg Config, begin func(running)) {
	cfg = testConfig(t)
	var apart atomic.Pointer[replica.Replica]
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if h := apart.Load(); h != nil {
			h.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(front.Close)
	cfg.Key, cfg.Name, cfg.Trackers = filepath.Join(t.TempDir(), "key"), "final", []string{front.URL}
	must(CreateKey(cfg.Key))
	return cfg, func(origin running) {
		apart.Store(replica.New(origin.Link(), mesh.Mbps, quiet))
		t.Cleanup(apart.Load().Close)
	}
}

func TestATrackerIsAWitnessForABlankDisk(t *testing.T) {
	cfg, begin := sharedTracker(t)
	first := start(t, cfg, true)
	begin(first)
	used := handInRun(t, first, "a", 0, 25)[24].Seq
	first.stop()
	cfg.Data = t.TempDir()
	if got := handInRun(t, start(t, cfg, false), "b", 0, 1)[0].Seq; got <= used {
		t.Fatalf("%d numbers had been used, and the blank disk went on with %d", used, got)
	}
}

func TestOneOfTwoOriginsStopsAndSaysWhy(t *testing.T) {
	cfg, begin := sharedTracker(t)
	cfg.Synthetic = true
	first := start(t, cfg, true)
	begin(first)
	time.Sleep(time.Second)
	cfg.Data = t.TempDir()
	second := start(t, cfg, true)
	for limit := time.Now().Add(time.Minute); time.Now().Before(limit); time.Sleep(100 * time.Millisecond) {
		for _, s := range []running{first, second} {
			if c := s.announcer.condition(); c.status == dashboard.Failing && c.problem == publish.ErrRival.Error() {
				return
			}
		}
	}
	t.Fatal("both are still signing")
}

func TestALoneTrackerKeepsTheTimeForAnOriginThatHasGone(t *testing.T) {
	cfg, begin := sharedTracker(t)
	first := start(t, cfg, true)
	begin(first)
	for limit := time.Now().Add(time.Minute); first.askTime(t.Context(), cfg.Trackers[0]) == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("the tracker never knew the time")
		}
	}
	first.stop()
	if asked, told := node.Now(), first.askTime(t.Context(), cfg.Trackers[0]); told < asked || told > node.Now()+5*time.Second {
		t.Fatalf("the tracker is %v out", told-asked)
	}
}

// The outage is too long for the receipt alone. Segments that come back must not pass for the tracker's own word.
func TestOnlyATrackerThatRemembersSparesALostDiskItsGap(t *testing.T) {
	for _, remembers := range []bool{true, false} {
		t.Run(fmt.Sprint("remembers: ", remembers), func(t *testing.T) {
			cfg, begin := sharedTracker(t)
			cfg.DelayMs = 20_000
			first := start(t, cfg, true)
			begin(first)
			acks := handInRun(t, first, "a", 0, 25)
			last := acks[24]
			time.Sleep(time.Second)
			first.stop()
			time.Sleep(time.Second)
			if cfg.Data = t.TempDir(); !remembers {
				begin(first)
			}
			second := start(t, cfg, false)
			time.Sleep(time.Second) // for its socket to the tracker
			must(handIn(t, second, "a", 24, last.Receipt))
			ack := patiently(func() (ingest.Ack, error) { return handIn(t, second, "a", 25, last.Receipt) })
			if ack.Seq <= last.Seq || (ack.Seq == last.Seq+1) != remembers {
				t.Fatalf("after %d came %d", last.Seq, ack.Seq)
			}
		})
	}
}

func TestManifestsNameTheSameClockAsTheTrackers(t *testing.T) {
	a := start(t, testConfig(t), true).announcer
	a.writing.Lock()
	defer a.writing.Unlock()
	r := must(a.publisher.Publish(node.Now(), publish.Handover{ID: "a", Handed: node.Now(), Layers: make([][]byte, 2)}))
	if got := r.Segment.Format.Clock; got != node.ClockName() {
		t.Errorf("a manifest names clock %x, and the trackers %x", got, node.ClockName())
	}
}

// One that was away for the last segments would otherwise vouch for an earlier one, for as long as the pause lasted.
func TestATrackerThatReturnsInAPauseIsSentTheNewestManifest(t *testing.T) {
	cfg, begin := sharedTracker(t)
	origin := start(t, cfg, true)
	last := must(origin.put(t, 0))
	time.Sleep(cfg.Format().Delay) // for whatever was waiting for its socket to be dropped
	begin(origin)
	for limit := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		var held uint32
		origin.seeding.loop.Do(func(mesh.Time) {
			if m := origin.seeding.seeder.Vouched(); m != nil {
				held = m.Seq
			}
		})
		if held == last.Seq {
			return
		} else if time.Now().After(limit) {
			t.Fatalf("the tracker vouches for %d, not %d", held, last.Seq)
		}
	}
}
