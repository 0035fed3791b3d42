//go:build browser

package e2e

import (
	"fmt"
	"log/slog"
	"net/http"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"layermesh/internal/video/timed"
)

// onScreen names the player's nodes and their words, and keeps its events.
const onScreen = `window.node = (id) => player.shadowRoot.getElementById(id); window.text = (id) => node(id).textContent;
	window.lag = () => text("behind").slice(1).split(":").reduce((m, s) => 60 * m + +s, 0);
	window.events = { segment: [], replayed: [], timed: [], programme: [] }; window.endings = 0;
	for (const type in events) addEventListener("layermesh:" + type, (e) => events[type].push(e.detail));
	addEventListener("ended", (e) => e.target == player && endings++, true);`

const refusesToShare = `localStorage["layermesh.sharing"] = -1;`

func TestAViewerWhoIsBehindIsToldOfItsOwnMatchAndTime(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 6, "DELAY_MS=3000")
	o.match("start", "Semi")
	o.playClip()
	b, live := overhear(t, o.link.String(), onScreen), overhear(t, o.link.String(), onScreen)
	live.until(`player?.readyState && !node("timeline").hidden && text("behind") == "Live"`)
	b.pauseOnAPicture()
	o.match("end")
	live.until(`player.label == "Ended"`)
	live.insist(`text("behind") == "" && getComputedStyle(node("seek")).accentColor == getComputedStyle(node("label")).color`)
	b.until("performance.now() > pausedAt + 10000") // a break that is too long to overlook
	b.insist(`!player.ended && player.label == "Paused" && !text("heading")`)
	o.match("start", "Final")
	b.until(fmt.Sprint("events.segment.filter((s) => s.layers).length > 1 + ", eval[int](b, "events.segment.filter((s) => s.layers).length")))
	b.insist(`text("title") == "Semi" && document.title.startsWith("Semi") && !endings`)
	const since = "(performance.now() - pausedAt) / 1000"
	b.until(`Math.abs(lag() - ` + since + `) < 2`)
	b.until(`Math.abs(parseFloat(text("delay")) - 3 - ` + since + `) < 2`)

	eval[any](b, "player.resume(), 0")
	b.until(`text("title") == "Final" && text("warning").includes("Semi has ended.")`)
	b.insist(`endings == 1`)
	b.photographBoth("next-match")
}

// pauseOnAPicture pauses as a segment comes on the screen, and notes when.
func (b tab) pauseOnAPicture() {
	b.Helper()
	eval[any](b, `window.pausedAt = 0; addEventListener("layermesh:shown", function hold({ detail }) {
		if (!detail.layers) return;
		removeEventListener("layermesh:shown", hold);
		player.pause();
		setTimeout(() => player.behind ? (pausedAt = performance.now() - 1000 * player.behind) : (player.play(), addEventListener("layermesh:shown", hold)), 1500);
	})`)
	b.until("pausedAt")
}

func TestAPauseThatLosesVideoSaysSo(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClip()
	b := overhear(t, o.link.String(), onScreen, refusesToShare)
	b.pauseOnAPicture()
	b.until(`text("warning").includes("will be left out")`)
	b.insist(`document.body.dataset.reason != "resting"`)
	b.until(`document.body.dataset.reason == "resting"`)
	b.photographBoth("long-pause")
	b.until(fmt.Sprint("lag() >= 5 + ", eval[int](b, "lag()")))
	b.insist(`document.title == "Live broadcast · Paused"`)
	eval[any](b, "player.resume(), 0")
	b.until(`/\d+ s of video .* left out/.test(text("warning"))`)
	b.insist(`!text("warning").includes("will be")`)
	b.photographBoth("left-out")

	// A step back into the gap goes on to the video before it.
	gap := eval[int](b, "events.segment.find((s, i, all) => all[i + 1]?.seq > s.seq + 1).seq")
	b.until(fmt.Sprint("events.replayed.at(-1)?.seq > ", gap, " || !player.behind"))
	eval[any](b, fmt.Sprintf("events.replayed.length = 0; player.behind = events.segment.at(-1).seq - %d - 1", gap))
	b.until("events.replayed.length")
	b.insist(fmt.Sprint("events.replayed[0].seq <= ", gap))
}

func TestAPlayerThatRejoinsAtOnceReportsNoSegmentTwice(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClip()
	b := overhear(t, o.link.String(), onScreen, refusesToShare)
	b.pauseOnAPicture()
	b.until(`document.body.dataset.reason == "resting"`)
	eval[any](b, "window.old = layermeshHost; window.last = events.segment.at(-1).seq; player.goLive(), 0")
	b.until("layermeshHost != old")
	eval[any](b, "layermeshHost.play({ seq: last, layers: 0 })") // as a new peer does if it is quick enough
	b.until("events.segment.at(-1).seq > last")
	b.insist("events.segment.every((s, i, all) => !i || s.seq > all[i - 1].seq)")
}

func TestARestingPlayerWithNoPictureDoesNotSayThatItPlays(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.kill()
	b := overhear(t, o.link.String(), refusesToShare)
	b.until("player?.stats")
	eval[any](b, "player.pause()")
	b.until(`document.body.dataset.reason == "resting"`)
	b.insist(`player.state != "playing" && heading.checkVisibility()`)
}

// Known issue busy-browsers (tests): With four or more runnable threads to a core, browsers skip segments, and tests that allow none can fail.
// Those that have include `WhoseOriginStops`, `CarriesOnFromThePrelude`, `AStillThatIsOver`, `FiresOnceAcrossAPause` and `AMatchIsRun`.
// See journal/a-suite-side-by-side.md#kinds-in-turn.

func TestTimedDataFiresOnceAcrossAPauseAndOnlyIfItsPictureIsShown(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClipWith(func(layers [][]byte) {
		mark := func(ms time.Duration) timed.Event {
			return timed.Event{Kind: timed.DateRange, At: ms * time.Millisecond, Data: []byte(`ID="mark"`)}
		}
		layers[0] = timed.Append(slices.Clone(layers[0]), []timed.Event{mark(80), mark(880)}, slog.Default())
	})
	b := overhear(t, o.link.String(), onScreen, `addEventListener("layermesh:timed", ({ detail }) => window.armed && detail.offset < 0.5 && (armed = false, player.pause()));`)
	pauseAndThen := func(order string) {
		eval[any](b, "armed = true")
		b.until("player.paused")
		b.until(fmt.Sprint("events.segment.length > 3 + ", eval[int](b, "events.segment.length")))
		eval[any](b, "window.before = events.timed.splice(0).at(-1); player."+order+"(), 0")
		b.until("events.timed.length >= 3")
	}
	b.until("events.timed.length >= 3")
	pauseAndThen("goLive")
	b.insist("events.timed[0].seq > before.seq")
	pauseAndThen("resume")
	b.insist("events.timed[0].seq + events.timed[0].offset > before.seq + before.offset",
		`!events.replayed.length || events.timed[0].seq + events.timed[0].offset < before.seq + before.offset + 0.9`)
	t.Log("paused at, told of, and replayed:", eval[string](b, `JSON.stringify([before.seq + before.offset, events.timed.map((e) => e.seq + e.offset), events.replayed.map((e) => e.seq)])`))
}

func TestMobileDataGetsATopThatFitsUnlessItMustStayWithIt(t *testing.T) {
	t.Parallel()
	relay := newAddress()
	o := startOrigin(t, small, 6, "RELAYS=http://"+relay)
	o.playClip()
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	eventually(t, "the relay's HLS", func() bool {
		reply, err := http.Get(o.link.HLS())
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	})
	cellular := fmt.Sprintf(onNetwork+";", "cellular")
	b := overhear(t, o.link.String(), cellular, absentWebRTC, onScreen)
	b.await("every layer", func(v view) bool { return v.lately(2, 3, 3) })
	b.insist(`text("fromPeers") == "0%"`, "player.maxKbps == 1600")
	b.close()

	b = overhear(t, o.link.String(), cellular, "delete window.MediaSource; window.expected = () => true;")
	b.until(`player.state == "unsupported"`)
	b.click("start")
	eventually(t, "the version for televisions", func() bool { return eval[bool](b, "Boolean(video.src)") })
	b.insist(`video.src.endsWith("/2.m3u8")`)
}

func TestAPlayerWhoseLimitWasRaisedElsewhereStartsOnePeer(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	b := overhear(t, o.link.String(), `localStorage["layermesh.sharing"] = 0.001; window.peers = 0;
		{ const { instantiate } = WebAssembly; WebAssembly.instantiate = (...args) => (peers++, instantiate(...args)); }`)
	b.until(`player.state == "low_limit"`)
	eval[any](b, `peers = 0; localStorage["layermesh.sharing"] = 25; player.play(), 0`)
	b.until("player.stats?.received")
	b.insist("peers == 1")
}

func TestTheBareAddressPlaysWithATrackingParameterThatEndsInKey(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "PAGE=")
	b := overhear(t, o.link.Trackers[0]+"/?inf_contact_key=0a1b2c")
	b.until(`player?.stats || player?.error`)
	b.insist("!player.error")
}

func TestTheDetailsCountWhatComesFromACDN(t *testing.T) {
	_, b := lateBehindACDN(t, "all", func(string, []byte) {})
	b.before(absentWebRTC)
	b.do(chromedp.Reload())
	b.until(`player?.stats?.fromCdn > 0 && player.stats.received == player.stats.fromCdn`)
}
