package origin

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/node"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/settings"
)

// nearly is what a busy machine may add to a reading of another's clock. Every step in these tests is far more.
const nearly = time.Second

// onMachine starts an origin in a boot of the given name, with its wall clock so far out.
func onMachine(t *testing.T, cfg settings.Config, boot string, step time.Duration) running {
	t.Helper()
	return startWith(t, cfg, Options{machine: func(c *ledger.Config) { c.Boot, c.Wall = boot, c.Wall+step }})
}

// moved returns how far the time that the origin gives viewers is from the true one, and that clock's name.
func (r running) moved(t *testing.T) (by time.Duration, name uint32) {
	t.Helper()
	await(t, "it has the time", func() bool { return r.seat.Status().Timed })
	await(t, "its mesh has that too", func() bool {
		var now time.Duration
		name, now, _, _ = r.seeding.Clock()
		by = now - node.Now()
		st := r.seat.Status()
		return name == st.Clock && (st.Time-node.Now()-by).Abs() < 20*time.Millisecond
	})
	return by, name
}

// clockConfig begins a broadcast on a machine whose clock is right, and stops it.
func clockConfig(t *testing.T) (cfg settings.Config, first running, last ingest.Ack) {
	cfg = testConfig(t)
	cfg.SegmentMs, cfg.DelayMs = 1000, 8000
	first = onMachine(t, cfg, "first", 0)
	last = must(first.put(t, 0))
	first.stop()
	return cfg, first, last
}

func TestARestartAfterAStepOfTheClockKeepsTheBroadcastsTime(t *testing.T) {
	memnet.Test(t, testARestartAfterAStepOfTheClockKeepsTheBroadcastsTime)
}

func testARestartAfterAStepOfTheClockKeepsTheBroadcastsTime(t *testing.T) {
	cfg, first, _ := clockConfig(t)
	for _, step := range []time.Duration{3 * time.Second, 14 * time.Second, time.Hour, -3 * time.Second, -time.Hour} {
		s := onMachine(t, cfg, "first", step)
		if by, name := s.moved(t); by.Abs() > 2*20*time.Millisecond || name != first.seat.Status().Clock {
			t.Fatalf("after a step of %v, the broadcast has moved by %v, to clock %x", step, by, name)
		}
		s.stop()
	}
}

func TestNumberingResumesOnceAFastClockIsPutRight(t *testing.T) {
	memnet.Test(t, testNumberingResumesOnceAFastClockIsPutRight)
}

func testNumberingResumesOnceAFastClockIsPutRight(t *testing.T) {
	cfg, _, last := clockConfig(t)
	if ack := onMachine(t, cfg, "second", -time.Hour).insist(t, 1); ack.Seq != 2 || ack.DueMs <= last.DueMs {
		t.Fatalf("after %+v came %+v", last, ack)
	}
}

// Nothing has kept the time, so the machine's must do. The new name has viewers ask for it.
func TestARebootOntoAWrongClockWithNoOtherSourceNamesAnotherClock(t *testing.T) {
	memnet.Test(t, testARebootOntoAWrongClockWithNoOtherSourceNamesAnotherClock)
}

func testARebootOntoAWrongClockWithNoOtherSourceNamesAnotherClock(t *testing.T) {
	cfg, first, _ := clockConfig(t)
	if by, name := onMachine(t, cfg, "second", time.Minute).moved(t); (by-time.Minute).Abs() > nearly || name == first.seat.Status().Clock {
		t.Fatalf("the broadcast has moved by %v, to clock %x", by, name)
	}
}

func TestAnotherMachineTakesTheBroadcastsTimeFromTheEncoder(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		for _, lost := range []bool{false, true} {
			memnet.Run(t, fmt.Sprint(step, ", with a lost disk: ", lost), func(t *testing.T) {
				cfg, first, last := clockConfig(t)
				if lost {
					os.RemoveAll(first.saved.Path)
				}
				second := onMachine(t, cfg, "second", step)
				r := must(http.NewRequest("PUT", second.admin.URL+ingest.Path+"test/1", nil))
				r.Header.Set("Authorization", "Bearer "+must(second.folder.Token(folder.IngestTokenFile)))
				r.Header.Set("Layermesh-Layers", "0,0")
				r.Header.Set("Layermesh-Receipt", last.Receipt)
				await(t, "it has the time", func() bool {
					r.Header.Set("Layermesh-Clock-Ms", fmt.Sprint(node.Now().Milliseconds()))
					must(http.DefaultClient.Do(r)).Body.Close()
					return second.seat.Status().Timed
				})
				if by, _ := second.moved(t); by.Abs() > nearly {
					t.Fatalf("the broadcast has moved by %v", by)
				}
			})
		}
	}
}

// keptTime is a lone tracker on a machine of its own, whose time is so far out.
func keptTime(t *testing.T, tag string, lie mesh.Time) string {
	mux := http.NewServeMux()
	mux.HandleFunc("/objects/"+tag+"/now", func(w http.ResponseWriter, _ *http.Request) {
		w.Write(cdn.Reading{Earliest: node.Now() + lie, Latest: node.Now() + lie}.Encode())
	})
	front := memnet.NewServer(t, mux)
	t.Cleanup(front.Close)
	return front.URL
}

func TestALoneTrackerGivesTheTimeAfterAReboot(t *testing.T) {
	const step = 30 * time.Second
	for name, c := range map[string]struct {
		lies   []time.Duration
		tag    string
		copied bool
		paid   bool
		more   time.Duration // than the step
		moved  time.Duration
	}{
		"an honest one":                            {lies: []time.Duration{0}},
		"one that says it is before the crash":     {lies: []time.Duration{-time.Minute}, moved: step},
		"one that says it is long after the crash": {lies: []time.Duration{time.Hour}, more: 2 * time.Hour, moved: step + 2*time.Hour},
		"one that would put the clock forward":     {lies: []time.Duration{time.Minute}, moved: step},
		"one that could bring back old tickets":    {lies: []time.Duration{0}, paid: true, moved: step},
		"a disk that is not whole":                 {lies: []time.Duration{0}, copied: true, moved: step},
		"one of three that differs":                {lies: []time.Duration{10 * time.Second, 0, 0}},
		"two that differ":                          {lies: []time.Duration{0, 10 * time.Second}, moved: 10 * time.Second},
		"one of another broadcast":                 {lies: []time.Duration{0}, tag: "1234", moved: step},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg, first, _ := clockConfig(t)
			for _, lie := range c.lies {
				cfg.Trackers = append(cfg.Trackers, keptTime(t, cmp.Or(c.tag, first.Link().TagText()), lie))
			}
			if c.paid {
				cfg.TicketIssuer = ticket.KeyText(must(folder.CreateKey(filepath.Join(t.TempDir(), "issuer"))).Public().(ed25519.PublicKey))
			}
			if c.copied {
				cfg.Data = filepath.Join(t.TempDir(), "copy")
				must(0, os.CopyFS(cfg.Data, os.DirFS(first.cfg.Data)))
			}
			if by := onMachine(t, cfg, "second", step+c.more).seat.Status().Time - node.Now(); (by - c.moved).Abs() > nearly {
				t.Fatalf("the broadcast has moved by %v, not %v", by, c.moved)
			}
		})
	}
}

func TestARealLoneTrackerKeepsTheTimeForAnOriginThatHasGone(t *testing.T) {
	memnet.Test(t, testARealLoneTrackerKeepsTheTimeForAnOriginThatHasGone)
}

func testARealLoneTrackerKeepsTheTimeForAnOriginThatHasGone(t *testing.T) {
	cfg, begin := sharedTracker(t)
	first := start(t, cfg, true)
	must(first.put(t, 0))
	begin(first)
	await(t, "the tracker has the time", func() bool {
		return roster.AskTime(t.Context(), http.DefaultClient, first.broadcast.Identity(), cfg.Trackers[0]) != nil
	})
	first.stop()
	if by, name := onMachine(t, cfg, "second", time.Minute).moved(t); by.Abs() > nearly || name != first.seat.Status().Clock {
		t.Fatalf("the broadcast has moved by %v, to clock %x", by, name)
	}
}

func TestAClockThatHasStoodStillIsGivenAnotherName(t *testing.T) {
	memnet.Test(t, testAClockThatHasStoodStillIsGivenAnotherName)
}

func testAClockThatHasStoodStillIsGivenAnotherName(t *testing.T) {
	cfg := testConfig(t)
	cfg.Synthetic = true
	s := start(t, cfg, false)
	await(t, "it is on air", func() bool { return s.judge.Now().Seq > 0 })
	_, was := s.moved(t)
	s.seeding.StoodStill()
	await(t, "a manifest names another clock", func() bool { return s.seat.Status().Format.Clock != was })
}
