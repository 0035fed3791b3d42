package relay

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
)

// carryAll starts an origin with some channels, each with a base of 100 kbps, and one relay for them all.
func carryAll(t *testing.T, mbps float64, names ...string) (relays []*Relay, links []streamlink.Link) {
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.Synthetic, c.LayersKbps = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0", true, []int{100}
	for _, name := range names {
		c.Tables = append(c.Tables, map[string]any{"name": name})
	}
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	h := must(NewHost(Config{Upload: mbps * mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	t.Cleanup(h.Close)
	gate := httpd.NewGate(must(host.Listen("127.0.0.1:0")), h.Limits(), quiet)
	for name, link := range o.Links {
		link.Relays = []string{lineup.Address("http://"+gate.Addr().String(), name)}
		links = append(links, link)
	}
	carrier := must(lineup.Carry("relay", links, func(_ string, link streamlink.Link) (lineup.Service, error) {
		relays = append(relays, h.Carry(Stream{Link: link}, quiet))
		return relays[len(relays)-1], nil
	}, quiet))
	go httpd.Serve(t.Context(), gate, carrier, quiet)
	t.Cleanup(carrier.Close)
	return relays, links
}

func TestEveryStreamConnectsAtOnceOnOnePairOfPorts(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		relays, _ := carryAll(t, 10, "a", "b", "c", "d", "e")
		time.Sleep(1500 * time.Millisecond)
		for range 20 {
			for i, r := range relays {
				if h := r.Health(); h.Parents != 1 {
					t.Fatalf("stream %d has %d parents after %d ms", i, h.Parents, h.UptimeMS)
				}
			}
			time.Sleep(time.Second)
		}
		for i, r := range relays {
			if s := r.viewer.Stats(); s.Played < 10 || s.Skipped > 0 {
				t.Errorf("stream %d has played %d, and skipped %d", i, s.Played, s.Skipped)
			}
		}
	})
}

func TestAStreamBorrowsPlacesUntilAnotherNeedsThem(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		relays, links := carryAll(t, 1.8, "a", "b") // which is room for twelve
		held := func(i int) int { return relays[i].Health().Children }
		await(t, "both streams", func() bool { return relays[0].Health().OK && relays[1].Health().OK })
		for range 9 {
			join(t, links[0])
		}
		await(t, "one to borrow", func() bool { return held(0) == 9 })
		var others []*firewalled
		for range 6 {
			others = append(others, join(t, links[1]))
		}
		await(t, "the other to have its half", func() bool { return held(1) == 6 && held(0) == 6 })
		for _, viewer := range others {
			viewer.watch(t, 3)
		}
	})
}
