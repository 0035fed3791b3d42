//go:build browser

package e2e

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// awaitLayers waits until a tab plays so many steadily, and checks that it plays and fetches no more than those meanwhile.
func (b tab) awaitLayers(layers int, kbps float64) {
	b.Helper()
	const seconds = 4
	from := b.await(fmt.Sprint(layers, " layers"), func(v view) bool { return v.lately(2, layers, layers) && v.Stats.FromOrigin+v.Stats.FromPeers > 0 })
	to := b.await("some more", func(v view) bool {
		return len(v.Layers) >= len(from.Layers)+seconds && v.lately(seconds, layers, layers)
	})
	fetched := to.Stats.FromOrigin + to.Stats.FromPeers - from.Stats.FromOrigin - from.Stats.FromPeers
	since := len(to.Layers) - len(from.Layers)
	if !to.lately(since, 0, layers) || float64(fetched) > 125*kbps*float64(since+2) {
		b.Errorf("it played %v, and fetched %d bytes for the last %d", to.Layers, fetched, since)
	}
}

func TestAFansQualityAndVolumeAreRemembered(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, full, 4, "DELAY_MS=3000")
	o.playClip()
	b := open(t, o.link)
	b.await("every layer", func(v view) bool { return v.lately(1, 3, 3) })
	const want = "Automatic, up to 720p: 1.8 GB an hour|Up to 360p: 720 MB an hour|270p: 180 MB an hour"
	if offered := eval[string](b, `[...player.shadowRoot.getElementById("quality")].map((o) => o.text).join("|")`); offered != want {
		t.Errorf("it offers %s", offered)
	}
	b.press("quality", kb.ArrowDown)
	b.press("stage", kb.ArrowDown+kb.ArrowDown+kb.ArrowDown+kb.ArrowUp)
	b.awaitLayers(2, 1600)
	b.do(chromedp.MouseEvent("mouseMoved", 100, 100))
	b.photographBoth("quality")

	b.do(chromedp.Reload())
	b.awaitLayers(2, 1600)
	b.insist(`Math.max(...seen.Layers) == 2 && player.maxKbps == 1600 && player.volume == 0.8`, `player.shadowRoot.getElementById("picked").textContent == "360p"`)
	eval[any](b, "player.maxKbps = Infinity, 0")
	b.await("every layer again", func(v view) bool { return v.lately(1, 3, 3) })
}

func TestAPhoneTakesLessOnMobileDataWhateverWasChosenOnWiFi(t *testing.T) {
	t.Parallel()
	relay := newAddress()
	o := startOrigin(t, full, 4, "DELAY_MS=3000", "RELAYS=http://"+relay)
	o.playClip()
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	saver := overhear(t, o.link.String(), absentWebRTC, `Object.defineProperty(NetworkInformation.prototype, "saveData", { value: true });`)
	b := overhear(t, o.link.String(), fmt.Sprintf(onNetwork, "wifi"))
	b.await("every layer", func(v view) bool { return v.lately(1, 3, 3) })
	eval[any](b, `player.maxKbps = Infinity; kind = "cellular"`)
	// Two layers may be played for other reasons, while the top is still on its way.
	b.until("player.maxKbps == 1600")
	capped := len(b.look().Layers)
	b.await("two segments under the cap", func(v view) bool { return len(v.Layers) >= capped+2 })
	b.awaitLayers(2, 1600)
	saver.awaitLayers(1, 400)
	saver.insist(`Math.max(...seen.Layers) == 1 && player.qualities.at(-1).lines == 720`)
	eval[any](b, `player.maxKbps = 400; kind = "wifi"`)
	b.until("player.maxKbps == Infinity")
	eval[any](b, `kind = "cellular"`)
	b.until("player.maxKbps == 400")
}

// countTraffic counts what a page fetches, and is sent over WebRTC and WebSockets.
const countTraffic = `window.traffic = 0;
	new PerformanceObserver(() => traffic++).observe({ type: "resource" });
	{
		const { get } = Object.getOwnPropertyDescriptor(MessageEvent.prototype, "data");
		Object.defineProperty(MessageEvent.prototype, "data", { get() {
			traffic += this.target instanceof RTCDataChannel || this.target instanceof WebSocket;
			return get.call(this);
		} });
	}`

func TestAPausedTabStopsFetchingUnlessItShares(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 6, "DELAY_MS=3000")
	o.playClip()
	o.match("start", "Final")
	sharer, b := open(t, o.link), newVisitor(t)
	b.before(countTraffic + `window.numbers = []; addEventListener("layermesh:segment", (e) => numbers.push(e.detail.seq))`)
	b.do(chromedp.Navigate(o.link.String()))
	for _, b := range []tab{sharer, b} {
		b.watch(1)
		eval[any](b, "player.pause()")
	}
	b.until(`document.body.dataset.reason == "resting"`)
	b.photograph("resting")
	traffic, received := eval[int](b, "traffic"), eval[int](sharer, "player.stats.received")
	time.Sleep(3 * time.Second)
	b.insist(fmt.Sprint("traffic > 10 && traffic == ", traffic), `player.paused && player.label == "Paused" && video.readyState && player.programme.title == "Final"`)
	sharer.until(fmt.Sprint("player.stats.received > ", received+200e3))

	eval[any](b, "player.play().then(() => (window.resumed = true)), 0")
	b.watch(2)
	b.insist(`resumed && player.behind == 0 && numbers.every((seq, i) => !i || seq > numbers[i - 1])`)
}

func TestOnAPhoneHeldSidewaysThePictureFillsTheScreen(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClip()
	const box = `((id) => player.shadowRoot.getElementById(id).getBoundingClientRect())`
	for name, address := range map[string]string{
		"page":     o.link.String(),
		"embedded": article(t, fmt.Sprintf(`<meta name="viewport" content="width=device-width"><body style="margin: 0"><layermesh-player src="%s" autoplay>`, o.link)),
	} {
		b := newTab(t)
		b.before(fmt.Sprintf(onNetwork, "wifi"))
		b.do(chromedp.EmulateViewport(780, 360, chromedp.EmulateMobile, chromedp.EmulateTouch, chromedp.EmulateLandscape), chromedp.Navigate(address))
		b.until("player?.readyState && " + box + `("bar").bottom <= 0`)
		b.insist(box+`("video").height == innerHeight`, box+`("video").width == innerWidth`)
		b.photograph("sideways-" + name)
		eval[any](b, `video.dispatchEvent(new PointerEvent("pointerdown", { bubbles: true }))`)
		b.until(box + `("bar").top == 0`)
		b.photograph("sideways-tapped-" + name)
		b.click("details")
		b.insist(`panel.checkVisibility()`)
		b.photograph("sideways-details-" + name)
		b.close()
	}
}
