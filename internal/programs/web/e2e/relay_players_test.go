//go:build browser && relay

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/known"
)

// loneRelay returns once a player can begin.
func loneRelay(t *testing.T) (*origin, relayProcess) {
	o := startOrigin(t, small, 10, usualDelay)
	o.playClip()
	r := o.startRelay(newAddress())
	eventually(t, "a playlist, which needs six segments to have fallen due", func() bool {
		reply := must(http.Get(o.link.HLS()))
		defer reply.Body.Close()
		return reply.StatusCode == http.StatusOK
	})
	return o, r
}

// startLate has Chromium's own player begin a moment after it could, as it does by itself when its link is faster than its decoder.
// It has then fetched all that was listed. Whether a segment has been listed since is chance, so there are several tries.
func startLate(t *testing.T, address string) {
	for try := range 8 {
		tv := idleTelevision(t, ownPlayer)
		eval[bool](tv.tab, fmt.Sprintf(`window.faults = [];
			document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, preload: "auto", src: %q }))
				.addEventListener("canplay", ({ target }) => setTimeout(() => target.play(), 250), { once: true }); true`, address))
		tv.playsOn(t, 3, "at first")
		tv.close()
		time.Sleep(time.Duration(try) * time.Second / 8) // or every try could begin at the same point of a segment
	}
}

// Known issue small-relay (relays): At a relay of 8 Mbps that also served the mesh and two replays, hls.js stayed at the
// base, and twice ran dry for under 2 s. Seen once, and not at 12 or 14 Mbps.

func TestRelayStartsChromiumsOwnPlayerThatHasFetchedAllBeforeItPlays(t *testing.T) {
	o, _ := loneRelay(t)
	startLate(t, o.link.HLS())
}

// Known issue relay-105 (relays): Behind a cache, Chromium's built-in HLS player can stop with an error as it starts.
// Use hls.js, or a relay's own URL. See journal/hls-players.md.

// If it fetches its first three segments before it plays, it reloads the playlist at once,
// and gives up when the cached copy has nothing new.
func TestRelayBehindACacheStartsChromiumsOwnPlayerThatHasFetchedAllBeforeItPlays(t *testing.T) {
	if known.Bug(t, "relay-105", `stopped at first.*Segment queue never had any data`) {
		return
	}
	startLate(t, startCDN(t, smallLadder).address)
}

// climbsBack has a proxy cut one of the top variant's segments short, as a cache does when its relay dies. It runs a script in hls.js's page first.
func climbsBack(t *testing.T, script string) {
	o, r := loneRelay(t)
	var cut atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(r.url)))
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(reply *http.Response) error {
		if strings.Contains(reply.Request.URL.Path, "/v1/3/") && reply.StatusCode == http.StatusOK && cut.Swap(false) {
			reply.Body = struct {
				io.Reader
				io.Closer
			}{io.LimitReader(reply.Body, reply.ContentLength/2), reply.Body}
		}
		return nil
	}
	cache := httptest.NewServer(proxy)
	t.Cleanup(cache.Close)
	link := o.link
	link.CDN = cache.URL

	tv := newTelevision(t, link.HLS(), false)
	eval[bool](tv.tab, script+"true")
	variant := func() int { return eval[int](tv.tab, "hls.loadLevel + 1") }
	tv.playsOn(t, 2, "at first")
	eventually(t, "variant 3", func() bool { return variant() == 3 })
	cut.Store(true)
	tv.until(`faults.includes("fragLoadError")`)
	if tv.playsOn(t, 25, "after a segment was cut short"); variant() != 3 {
		t.Errorf("hls.js stays on variant %d, and holds these errors against each: %v", variant(), eval[[]int](tv.tab, "hls.levels.map(l => l.loadError)"))
	}
}

func TestRelayIsCutOffInASegmentAndHLSJSClimbsBackWithTheGuidesSetting(t *testing.T) {
	climbsBack(t, forgiving)
}

// Known issue relay-106 (relays): By default, hls.js does not return to a variant on which a segment was cut short, as happens
// when a relay dies while sending it. It continues at a lower quality. Set its `errorPenaltyExpireMs`.

func TestRelayIsCutOffInASegmentAndHLSJSClimbsBackByDefault(t *testing.T) {
	if known.Bug(t, "relay-106", `stays on variant 2, .*\[0 0 1\]`) {
		return
	}
	climbsBack(t, "")
}
