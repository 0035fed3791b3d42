package origin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"layermesh/internal/lab/known"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/network/node"
)

// clockConfig is for tests that move the whole program's clock, and so cannot run beside others.
func clockConfig(t *testing.T) Config {
	booted := node.Booted()
	t.Cleanup(func() { node.MoveClock(booted - node.Booted()) })
	c := DefaultConfig()
	c.Data, c.Listen, c.Admin = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0"
	c.Name, c.SegmentMs, c.DelayMs, c.LayersKbps = "final", 200, 4000, []int{40, 80}
	return c
}

// reboot has the next origin take the folder for one from before the machine's last boot.
func reboot(t *testing.T, cfg Config) {
	if err := os.Remove(filepath.Join(cfg.Data, broadcastsDir, cfg.Name, clockFile)); err != nil {
		t.Fatal(err)
	}
}

func TestARestartAfterAStepOfTheClockKeepsTheBroadcastsTime(t *testing.T) {
	if bootID() == "" {
		t.Skip("this system does not say when it has been booted again")
	}
	cfg := clockConfig(t)
	s, booted := start(t, cfg, true), node.Booted()
	must(s.put(t, 0))
	for _, step := range []time.Duration{5 * time.Millisecond, 3 * time.Second, 14 * time.Second, time.Hour, -3 * time.Second, -time.Hour} {
		s.stop()
		node.MoveClock(step) // as a new process would find it
		if s = start(t, cfg, false); node.Booted() != booted {
			t.Fatalf("after a step of %v, the broadcast has moved by %v", step, node.Booted()-booted)
		}
	}
}

func TestNumberingResumesOnceAFastClockIsPutRight(t *testing.T) {
	cfg := clockConfig(t)
	first := start(t, cfg, true)
	last := must(first.put(t, 0))
	first.stop()
	node.MoveClock(-time.Hour)
	reboot(t, cfg)
	if ack := start(t, cfg, false).insist(t, 1); ack.Seq != 2 || ack.DueMs <= last.DueMs {
		t.Fatalf("after %+v came %+v", last, ack)
	}
}

func TestAnotherMachineTakesTheBroadcastsTimeFromTheEncoder(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			cfg := clockConfig(t)
			first, booted := start(t, cfg, true), node.Booted()
			last := must(first.put(t, 0))
			first.stop()
			time.Sleep(2 * time.Second) // so that the disk cannot say what time it is
			node.MoveClock(step)
			reboot(t, cfg)

			second := start(t, cfg, false)
			ctx, stop := context.WithTimeout(second.ctx, 10*time.Second)
			defer stop()
			for ctx.Err() == nil {
				r := must(http.NewRequestWithContext(ctx, "PUT", second.admin.url+ingest.Path+"test/1", nil))
				r.Header.Set("Authorization", "Bearer "+must(second.folder.token(ingestTokenFile)))
				r.Header.Set("Layermesh-Layers", "0,0")
				r.Header.Set("Layermesh-Receipt", last.Receipt)
				r.Header.Set("Layermesh-Clock-Ms", fmt.Sprint((node.Now() - node.Booted() + booted).Milliseconds()))
				if resp, err := http.DefaultClient.Do(r); err == nil {
					resp.Body.Close()
				}
				handIn(t, second, "standby", 0, "") // it tries as often, and so in between
			}
			if err := second.stop(); !errors.Is(err, ErrStartAgain) {
				t.Fatalf("the origin ended with %v", err)
			}
			if start(t, cfg, false); (node.Booted() - booted).Abs() > publish.LeastSkew {
				t.Fatalf("the broadcast has moved by %v", node.Booted()-booted)
			}
		})
	}
}

// keptTime is a lone tracker on a machine of its own, which no step of this one's clock moves.
func keptTime(t *testing.T, tag string, booted, lie time.Duration) string {
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, tag, (node.Now()-node.Booted()+booted+lie).Milliseconds()+1)
	}))
	t.Cleanup(front.Close)
	return front.URL
}

func TestALoneTrackerGivesTheTimeAfterAReboot(t *testing.T) {
	const step = 30 * time.Second
	for name, c := range map[string]struct {
		lies  []time.Duration
		tag   string
		paid  bool
		site  time.Duration // if there is one for tickets, how long the outage has been by its clock
		more  time.Duration // than the step
		lost  string        // a file of the broadcast's
		moved time.Duration
	}{
		"an honest one":                            {lies: []time.Duration{0}},
		"one that says it is before the crash":     {lies: []time.Duration{-time.Minute}, moved: step},
		"one that would put the clock forward":     {lies: []time.Duration{time.Minute}, moved: step},
		"one that says it is long after the crash": {lies: []time.Duration{time.Hour}, more: 2 * time.Hour, moved: step + 2*time.Hour},
		"a disk that is not whole":                 {lies: []time.Duration{0}, lost: "furthest", moved: step},
		"two that differ":                          {lies: []time.Duration{0, 10 * time.Second}, moved: 10 * time.Second},
		"one of another broadcast":                 {lies: []time.Duration{0}, tag: "1234", moved: step},
		"one that could bring back old tickets":    {lies: []time.Duration{0}, paid: true, moved: step},
		"one that the ticket site bears out":       {lies: []time.Duration{0}, paid: true, site: 1},
		"one that the ticket site does not":        {lies: []time.Duration{0}, paid: true, site: 20 * time.Second, moved: 20 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := clockConfig(t)
			first, booted := start(t, cfg, true), node.Booted()
			must(first.put(t, 0))
			first.stop()
			for _, lie := range c.lies {
				cfg.Trackers = append(cfg.Trackers, keptTime(t, cmp.Or(c.tag, first.Link().TagText()), booted, lie))
			}
			if c.lost != "" {
				must(0, os.Remove(filepath.Join(cfg.Data, broadcastsDir, cfg.Name, c.lost)))
			}
			if c.paid {
				cfg.TicketIssuer = base64.RawURLEncoding.EncodeToString(must(CreateKey(filepath.Join(t.TempDir(), "issuer"))).Public().(ed25519.PublicKey))
			}
			if c.site > 0 {
				site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					w.Header().Set("Date", time.Unix(0, int64(node.Now()-node.Booted()+booted+c.site)).UTC().Format(http.TimeFormat))
				}))
				t.Cleanup(site.Close)
				cfg.TicketURL = site.URL + "/ticket"
			}
			node.MoveClock(step + c.more)
			reboot(t, cfg)
			start(t, cfg, false)
			rounded := min(c.site, time.Second+askTimeFor) // a site gives whole seconds
			if moved := node.Booted() - booted; moved < c.moved-rounded || moved > c.moved+askTimeFor {
				t.Fatalf("the broadcast has moved by %v, not %v", moved, c.moved)
			}
		})
	}
}

// Here there is no lone tracker, and so nothing that has kept the time.
func TestARebootOntoAFastClockKeepsTheBroadcastsTime(t *testing.T) {
	if known.Bug(t, "num-11", `the broadcast has moved by 3s`) {
		return
	}
	cfg := clockConfig(t)
	first, booted := start(t, cfg, true), node.Booted()
	must(first.put(t, 0))
	first.stop()
	node.MoveClock(3 * time.Second)
	reboot(t, cfg)
	if start(t, cfg, false); node.Booted() != booted {
		t.Fatalf("the broadcast has moved by %v", node.Booted()-booted)
	}
}

// The link names no ticket site. The origin sees the same after a longer outage with a false tracker, where to believe it would bring back old tickets.
func TestALoneTrackerGivesTheTimeDespiteTickets(t *testing.T) {
	if known.Bug(t, "num-11", `the broadcast has moved by 3s`) {
		return
	}
	cfg := clockConfig(t)
	cfg.TicketIssuer = base64.RawURLEncoding.EncodeToString(must(CreateKey(filepath.Join(t.TempDir(), "issuer"))).Public().(ed25519.PublicKey))
	first, booted := start(t, cfg, true), node.Booted()
	must(first.put(t, 0))
	first.stop()
	cfg.Trackers = []string{keptTime(t, first.Link().TagText(), booted, 0)}
	node.MoveClock(3 * time.Second)
	reboot(t, cfg)
	if start(t, cfg, false); node.Booted()-booted > askTimeFor {
		t.Fatalf("the broadcast has moved by %v", node.Booted()-booted)
	}
}
