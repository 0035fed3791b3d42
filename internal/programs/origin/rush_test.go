package origin

import (
	"crypto/ed25519"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/relay"
	"layermesh/internal/programs/replica"
)

// besiege gives a door a queue of minutes, and no gaps, until the test ends.
func besiege(t *testing.T, gate *httpd.Gate) {
	gate.Resume(10*time.Minute, time.Millisecond)
	full := func() { gate.Come(netip.MustParseAddr("192.0.2.1"), door.Pass{}, 1e6) }
	full()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			full()
		}
	}()
}

// within fails unless something is so by then.
func within(t *testing.T, limit time.Duration, what string, is func() bool) {
	t.Helper()
	began := node.Now()
	await(t, what, is)
	if took := node.Now() - began; took > limit {
		t.Errorf("%s only after %v", what, took)
	}
}

// besiegedTracker starts a lone one.
func besiegedTracker(t *testing.T, address string, link streamlink.Link) {
	tracker := replica.New(link, mesh.Mbps, quiet)
	t.Cleanup(tracker.Close)
	trusts := func(key ed25519.PublicKey) bool { return link.Stream.Key.Equal(key) || tracker.Trusts(key) }
	gate := httpd.NewGate(must(host.Listen(address)), httpd.Limits{Upload: mesh.Mbps, Patience: door.UsualPatience, Trusts: trusts}, quiet)
	besiege(t, gate)
	go httpd.Serve(t.Context(), gate, tracker, quiet)
}

// The relay has a new key at each start, which the origin learns at its next visit.
func TestARelayThatRestartsInARushSoonHasVideo(t *testing.T) {
	const relayAt, trackerAt = "127.0.0.1:7083", "127.0.0.1:7082"
	for name, lone := range map[string]bool{"at the origin": false, "at a lone tracker": true} {
		memnet.Run(t, name, func(t *testing.T) {
			cfg := testConfig(t)
			cfg.Synthetic, cfg.Relays = true, []string{"http://" + relayAt}
			if lone {
				cfg.OwnTracker, cfg.Trackers = false, []string{"http://" + trackerAt}
			}
			o := start(t, cfg, true)
			besiege(t, o.Server.public.Gate)
			if lone {
				besiegedTracker(t, trackerAt, o.Link())
				within(t, 2*time.Second, "the origin reaches the tracker", func() bool {
					return roster.AskTime(t.Context(), o.client, o.broadcast.Identity(), cfg.Trackers[0]) != nil
				})
			}
			for range 3 {
				r := must(relay.Start(relay.Config{Link: o.Link(), Upload: 5 * mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
				gate := httpd.NewGate(must(host.Listen(relayAt)), r.Limits(), quiet)
				go httpd.Serve(t.Context(), gate, r, quiet)
				within(t, 12*time.Second, "the relay is well", func() bool { return r.Health().OK })
				gate.Close()
				r.Close()
			}
		})
	}
}

func TestAnOriginThatRestartsInARushKnowsItsCDN(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg := testConfig(t)
		cfg.Synthetic = true
		for life := range 2 {
			o := start(t, cfg, life == 0)
			if life > 0 {
				besiege(t, o.Server.public.Gate)
			}
			request := must(http.NewRequest(http.MethodGet, o.Server.public.URL+shelf.CDNPath(o.broadcast.Key)+"/objects/any", nil))
			request.Close = true
			reply, err := http.DefaultClient.Do(request)
			if err != nil {
				t.Fatal(err)
			}
			reply.Body.Close()
			time.Sleep(2 * time.Second)
			o.stop()
		}
	})
}

func TestTheOriginCountsItsCallsToOtherServers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		cfg, received := withChannels(t, "main", "north"), make(chan int, 1e4)
		server := memnet.NewServer(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { received <- int(r.ContentLength) }))
		cfg.Relays = []string{server.URL}
		o := start(t, cfg, false)
		time.Sleep(time.Minute)
		bodies := 0
		for range len(received) {
			bodies += <-received
		}
		if sent := o.Server.stack.Sent(); bodies == 0 || sent < int64(bodies) {
			t.Errorf("it counts %d bytes, and its invitations alone took %d", sent, bodies)
		}
	})
}
