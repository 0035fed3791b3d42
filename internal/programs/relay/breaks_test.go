package relay

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/clip"
	"layermesh/internal/video/hls"
	"layermesh/internal/video/media/mediatest"
	"layermesh/internal/video/timed"
)

// Package hls has a test of each rule. This one shows that the origin signs the dates, and that relays are given them.
func TestARelayThatStartsAfterAnOutageListsABreakAsOneThatRanThroughIt(t *testing.T) {
	for name, second := range map[string]int{"it began before": 13, "it began in the outage": 18} {
		memnet.Run(t, name, func(t *testing.T) { listBreakAfterOutage(t, second) })
	}
}

// listBreakAfterOutage has a break of 30 s begin at some second, and the origin away from the 15th to the 28th.
func listBreakAfterOutage(t *testing.T, second int) {
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.LayersKbps = t.TempDir(), ports.Loopback(), ports.Loopback(), clip.Ladder()
	ctx, stop := context.WithCancel(t.Context())
	o, began := must(origin.Start(ctx, c, origin.Options{Log: quiet})), time.Now()
	at := func(second time.Duration) { time.Sleep(time.Until(began.Add(second * time.Second))) }
	feed := ingest.NewFeed(must(ingest.NewClient("http://"+c.Admin, must(ingest.ReadToken(filepath.Join(c.Data, "ingest.token"))))), quiet)
	feed.Live = true
	go feed.Run(t.Context())
	go func() {
		var breaks hls.Reminder
		for n, ticks := 0, time.Tick(time.Second); t.Context().Err() == nil; n++ {
			layers := clip.Segment(n, clip.Ladder())
			if n == second {
				layers[0] = timed.Append(slices.Clip(layers[0]), []timed.Event{{Kind: timed.SCTE35, Data: mediatest.Splice(1, true, 0)}}, quiet)
			}
			layers[0] = breaks.Append(slices.Clip(layers[0]), time.Second)
			feed.Add(layers)
			<-ticks
		}
	}()
	link := o.Link()
	early := start(t, &link, 100)

	at(15)
	stop()
	o.Wait()
	at(28)
	o = must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	at(38)
	late := start(t, &link, 100)
	at(52)

	tags := func(r running) []string {
		answer := must(http.Get(r.address + link.HLSPath() + "1.m3u8"))
		defer answer.Body.Close()
		return regexp.MustCompile(`#EXT-X-DATERANGE:.*`).FindAllString(string(must(io.ReadAll(answer.Body))), -1)
	}
	if got, want := tags(late), tags(early); len(want) != 1 || !slices.Equal(got, want) {
		t.Errorf("it lists %q, and the other %q", got, want)
	}
}
