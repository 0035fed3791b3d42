package relay

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
)

func TestAViewerWhoseTicketHasExpiredReplaysNothingByItsOldPasses(t *testing.T) {
	memnet.Test(t, testAViewerWhoseTicketHasExpiredReplaysNothingByItsOldPasses)
}

func testAViewerWhoseTicketHasExpiredReplaysNothingByItsOldPasses(t *testing.T) {
	port := memnet.Listen(t)
	public, key, _ := ed25519.GenerateKey(nil)
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.DelayMs, c.LayersKbps = t.TempDir(), "127.0.0.1:0", ports.Loopback(), 2000, []int{100}
	c.Relays, c.TicketIssuer = []string{"http://" + port.Addr().String()}, ticket.KeyText(public)
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	encoder := must(ingest.NewClient("http://"+c.Admin, must(ingest.ReadToken(c.Data+"/ingest.token"))))
	await(t, "a segment to be taken", func() bool {
		_, err := encoder.Put(t.Context(), ingest.Segment{Feed: "test", Ready: time.Now(), Layers: [][]byte{make([]byte, 1000)}}, "")
		return err == nil
	})
	rule := ticket.RuleOf(o.Link())
	site := ticket.Issuer{Key: key, Audience: rule.Audience}
	r := must(Start(Config{Link: o.Link(), Upload: 20 * mesh.Mbps, Memory: 1e6, Tickets: site.Source(), Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	t.Cleanup(r.Close)
	go httpd.Serve(t.Context(), httpd.NewGate(port, r.Limits(), quiet), r, quiet)

	var refusing atomic.Bool
	v := join(t, o.Link()).viewer
	v.KeepTicket(rule, func(r ticket.Request) (string, error) {
		if refusing.Load() {
			return "", errors.New("not paid")
		}
		return site.Ticket(r.Key, time.Now().Add(8*time.Second)), nil
	})
	past := v.Recaller(func(wire.Carrier, int) {})
	replays := func() bool {
		_, err := past.Segment(nil, 1, viewer.Wish{Layers: 1}, stream.Playhead{})
		return err == nil
	}
	await(t, "a replay", replays)
	refusing.Store(true)
	await(t, "the ticket to expire", func() bool { return strings.Contains(v.Ticket().Message, "expired, and could not be renewed") })
	if replays() {
		t.Error("it has fetched the segment again")
	}
}
