//go:build relay

package relay

import (
	"context"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/clip"
)

// The relay's seven places are taken, and 200 addresses keep its port full. Its viewers may lose only what it has lost itself.
func TestRelayThatIsFullAndCrowdedCostsItsViewersNothingMoreInAnOutage(t *testing.T) {
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.LayersKbps = t.TempDir(), ports.Loopback(), ports.Loopback(), []int{400, 600, 800}
	run := func() (*origin.Server, func()) {
		ctx, cancel := context.WithCancel(t.Context())
		o := must(origin.Start(ctx, c, origin.Options{Log: quiet}))
		stop := sync.OnceFunc(func() { cancel(); o.Wait() })
		t.Cleanup(stop)
		return o, stop
	}
	o, stop := run()
	feed := ingest.NewFeed(must(ingest.NewClient("http://"+c.Admin, must(ingest.ReadToken(filepath.Join(c.Data, "ingest.token"))))), quiet)
	s := &siege{link: o.Link(), ctx: t.Context(), requests: rate.NewLimiter(1000, 1)}
	go feed.Run(s.ctx)
	go func() {
		for n, second := 0, time.Tick(time.Second); s.ctx.Err() == nil; n++ {
			feed.Add(clip.Segment(n, c.LayersKbps))
			<-second
		}
	}()
	s.running = start(t, &s.link, 4)
	await(t, "a picture at the relay", func() bool { return s.Health().Layers > 0 })
	var viewers []*firewalled
	for host := range s.Health().Places {
		viewers = append(viewers, s.viewerAt(t, host))
		viewers[host].watch(t, 1)
	}
	for host := range 200 {
		go func() {
			for c := (&http.Client{Transport: from(1, host)}); s.requests.Wait(s.ctx) == nil; {
				s.get(c, s.address+"/healthz")
			}
		}()
	}
	viewers[0].watch(t, 10)
	for _, outage := range []time.Duration{6 * time.Second, 13 * time.Second} {
		stop()
		time.Sleep(outage)
		_, stop = run()
		time.Sleep(20 * time.Second)
	}
	own := s.viewer.Stats().Skipped
	for i, v := range viewers {
		played := v.played()
		// In each outage, two segments may reach the relay with too little time left for seven copies.
		if t.Log(own, played); v.viewer.Stats().Skipped > own+4 || slices.Contains(played[len(played)-10:], 0) {
			t.Errorf("viewer %d skipped %d, and the relay %d", i, v.viewer.Stats().Skipped, own)
		}
	}
}
