//go:build browser

package e2e

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

const replayProbe = `replayed = []; addEventListener("layermesh:replayed", ({ detail }) => replayed.push(detail));`

func rewinder(b tab, link fmt.Stringer) tab {
	b.before(replayProbe)
	return b.film(link)
}

// awaitReplayed returns the numbers and layers of the next so many segments that are replayed, as "seq:layers".
func (b tab) awaitReplayed(n int) []string {
	b.Helper()
	b.until(fmt.Sprint("replayed.length >= ", n))
	return eval[[]string](b, fmt.Sprintf("replayed.splice(0).slice(0, %d).map((s) => `${s.seq}:${s.layers}`)", n))
}

func (o *origin) awaitMade(segments int) {
	eventually(o.t, "enough video to rewind", func() bool { return len(o.dueTimes()) >= segments })
}

func TestAFanPausesGoesBackAndReturnsToLiveWithNoServer(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	b := rewinder(newLoneTab(t), o.link)
	b.watch(3)

	b.click("pause")
	b.until("player.behind > 3")
	before := b.frames(o)
	played := eval[int](b, "reported.filter((s) => s.layers).length")
	b.click("pause")
	b.awaitReplayed(3)
	last, next := before[len(before)-1], b.frames(o)[len(before)]
	if gap := float64(next.Seq-last.Seq) + next.Into - last.Into; gap < -0.1 || gap > 0.3 {
		t.Errorf("it paused at %v, and went on from %v", last, next)
	}
	b.insist(`player.state == "replay" && player.label == "Behind live" && player.behind > 3`)

	b.do(chromedp.KeyEvent(kb.ArrowLeft + kb.ArrowLeft + kb.ArrowLeft))
	b.until("replayed.some((s) => s.seq == handed.find((s) => s.Layers).Seq)")
	b.photographBoth("rewound")
	b.insist(fmt.Sprintf("player.stats.played == %d && reported.filter((s) => s.layers).length == %[1]d", played), `reported.at(-1).reason == "unwatched"`)

	b.click("live")
	b.until(`player.state != "replay" && player.behind == 0`)
	eval[any](b, "presented.length = replayed.length = 0, handed.splice(0, reported.splice(0).length), 0")
	b.until("reported.filter((s) => s.layers).length >= 3")
	b.wantOnTime(o)
	b.insist("!replayed.length", `player.shadowRoot.getElementById("live").hidden`)

	// A site's own pause is not the fan's choice to fall behind.
	eval[any](b, "player.pause()")
	b.until("player.behind > 2")
	eval[any](b, "player.play(), 0")
	b.until(`!player.paused && player.behind == 0 && player.state != "replay"`)
}

func TestALatecomerRewindsThroughARelayThatCameLateToo(t *testing.T) {
	t.Parallel()
	address := newAddress()
	o := startOrigin(t, small, 30, "RELAYS=http://"+address)
	o.playClip()
	o.awaitMade(12)
	relay := exec.Command(layermesh, "relay", o.link.String(), "--listen", address)
	start(t, relay)
	b := rewinder(newTab(t), o.link)
	b.until("reported.some((s) => s.layers) && player.rewindable > handed.length + 5")

	b.press("seek", kb.Home)
	b.until("replayed.some((s) => s.layers == 3 && s.seq < handed[0].Seq)")
	if got := b.awaitReplayed(6); !strings.HasPrefix(got[0], "1:") || !strings.HasPrefix(got[5], "6:") {
		t.Errorf("it replayed %v", got)
	}
	b.insist("handed[0].Seq > 6", "video.getVideoPlaybackQuality().totalVideoFrames > 100", "reported.every((s, i) => s.seq == handed[i].Seq)")
	b.do(chromedp.KeyEvent("l"))
	b.until(`player.state != "replay" && reported.at(-1).layers`)
}

// behindACDN returns an origin whose CDN gives the first segment's manifest for the second's. It may change any answer, or refuse with a status.
func behindACDN(t *testing.T, fill string, change func(name string, body []byte) (refusal int)) *origin {
	t.Parallel()
	o := startBehindACDN(t, small, fill, change)
	o.playClip()
	return o
}

// startBehindACDN is the same for any ladder, and feeds it nothing.
func startBehindACDN(t *testing.T, ladder []int, fill string, change func(name string, body []byte) (refusal int)) *origin {
	var pull atomic.Value
	cdn := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		address, _ := pull.Load().(string)
		reply, err := http.Get(address + strings.Replace(r.URL.Path, "/past/2.manifest", "/past/1.manifest", 1))
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer reply.Body.Close()
		body, _ := io.ReadAll(reply.Body)
		status := cmp.Or(change(r.URL.Path, body), reply.StatusCode)
		maps.Copy(w.Header(), reply.Header)
		w.WriteHeader(status)
		w.Write(body)
	}))
	t.Cleanup(cdn.Close)
	o := startOrigin(t, ladder, 30, "CDN="+cdn.URL, "CDN_FILL="+fill)
	pull.Store(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(filepath.Dir(o.token), "pull.url"))))))
	return o
}

// lateBehindACDN returns a tab that has missed the first segments.
func lateBehindACDN(t *testing.T, fill string, change func(name string, body []byte)) (*origin, tab) {
	o := behindACDN(t, fill, func(name string, body []byte) int { change(name, body); return 0 })
	o.awaitMade(15)
	b := rewinder(newTab(t), o.link)
	b.until("reported.some((s) => s.layers) && player.rewindable > handed.length + 5")
	return o, b
}

func TestAReplayTakesOnlyWhatTheCDNMayGiveAndIsCounted(t *testing.T) {
	var sent atomic.Int64
	o, b := lateBehindACDN(t, "base", func(name string, body []byte) {
		if sent.Add(int64(len(body))); strings.Contains(name, "/past/2/") {
			t.Error("it asked for", name)
		}
	})
	live := sent.Load()
	eval[any](b, "player.behind = Infinity, 0")
	b.awaitReplayed(4)
	replayed, admin := float64(sent.Load()-live), must(os.ReadFile(filepath.Join(filepath.Dir(o.token), "admin.token")))
	eventually(t, "the census to hear of it", func() bool {
		reply := must(http.Get(strings.Replace(o.admin, "//", "//:"+strings.TrimSpace(string(admin))+"@", 1) + "/metrics"))
		defer reply.Body.Close()
		_, figure, _ := strings.Cut(string(must(io.ReadAll(reply.Body))), "\nlayermesh_cdn_base_bytes_total ")
		var counted float64
		must(fmt.Sscan(figure, &counted))
		return counted >= 0.9*replayed
	})
}

func TestAReplayShowsNothingThatACDNHasChanged(t *testing.T) {
	var down atomic.Bool
	_, b := lateBehindACDN(t, "all", func(name string, body []byte) {
		if down.Load() {
			panic(http.ErrAbortHandler)
		} else if strings.HasSuffix(name, "/past/1/4.layer") || strings.Contains(name, "/past/2/") {
			body[len(body)-1]++ // in the padding, so that it would still play
		}
	})
	down.Store(true)
	eval[any](b, "player.behind = Infinity, 0")
	b.until(`heading.textContent.includes("earlier video is not reaching you")`)
	b.photographBoth("rewind-stalled")
	down.Store(false)
	eval[any](b, "player.behind = Infinity, 0")
	if got := b.awaitReplayed(6); !slices.Equal(got, []string{"1:1", "3:1", "5:1", "6:1", "7:1", "8:1"}) {
		t.Errorf("it replayed %v", got)
	}
}
