//go:build browser

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// article serves the exported player, and at /article a page with the given body.
func article(t *testing.T, body string) string {
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(siteFolder)))
	mux.HandleFunc("/article", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><script type="module" src="/built/layermesh-player.js"></script>`, body)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.URL + "/article"
}

// startNeedyBroadcast starts one with little to spare, whose other viewers take whatever a tab will give.
func startNeedyBroadcast(t *testing.T) *origin {
	o := startOrigin(t, small, 2)
	o.playClip()
	return o
}

// wantNothingServed brings two viewers, and fails if the given player gives them video.
func wantNothingServed(b tab, o *origin, player string) {
	b.Helper()
	b.until(player + ".stats?.received > 200e3")
	before := eval[int](b, player+".stats.served")
	o.addNativeViewers(2)
	time.Sleep(12 * time.Second)
	b.insist(player + ".uploadLimit === 0")
	if served := eval[int](b, player+".stats.served") - before; served > 0 {
		b.Errorf("it served %d bytes in 12 s, with a limit of %v Mbps", served, eval[any](b, player+".uploadLimit"))
	}
}

// onNetwork has the browser name its network, as one on Android does.
const onNetwork = `Object.defineProperty(NetworkInformation.prototype, "type", { get: () => window.kind }); window.kind = %q`

func TestAPhoneOnMobileDataDoesNotShare(t *testing.T) {
	t.Parallel()
	t.Run("the site says on", func(t *testing.T) {
		t.Parallel()
		o, b := startNeedyBroadcast(t), newVisitor(t)
		b.before(fmt.Sprintf(onNetwork, "cellular"))
		b.do(chromedp.Navigate(article(t, fmt.Sprintf(`<layermesh-player src="%s" autoplay sharing="on">`, o.link))))
		wantNothingServed(b, o, "player")
	})
	t.Run("it agreed at home, another day", func(t *testing.T) {
		t.Parallel()
		o, b := startNeedyBroadcast(t), newTab(t)
		b.before(fmt.Sprintf(onNetwork, "cellular"))
		b.do(chromedp.Navigate(o.link.String()))
		wantNothingServed(b, o, "player")
	})
	t.Run("its browser does not say", func(t *testing.T) {
		t.Parallel()
		o, b := startNeedyBroadcast(t), newTab(t) // which agreed on another day
		b.before(`delete Navigator.prototype.connection`)
		b.do(chromedp.EmulateViewport(360, 640, chromedp.EmulateMobile, chromedp.EmulateTouch), chromedp.Navigate(o.link.String()))
		wantNothingServed(b, o, "player")
		b.insist(`ask.hidden && notice.textContent.includes("mobile data")`)
		b.photograph("unknown-network")
		b.press("reconsider", kb.Enter)
		b.insist(`ask.textContent.includes("Wi-Fi")`)
		b.photograph("unknown-network-asking")
		eval[any](b, "agree.click()")
		b.insist("player.uploadLimit == 25")
		b.do(chromedp.Reload())
		b.until("player?.uploadLimit === 0")
	})
	t.Run("it leaves the house", func(t *testing.T) {
		t.Parallel()
		o, b := startNeedyBroadcast(t), newVisitor(t)
		b.before(fmt.Sprintf(onNetwork, "wifi"))
		b.do(chromedp.Navigate(o.link.String()))
		b.watch(1)
		eval[any](b, `agree.click(); kind = "cellular"; navigator.connection.dispatchEvent(new Event("change"))`)
		wantNothingServed(b, o, "player")
		eval[any](b, `sharing.value = 10; sharing.dispatchEvent(new Event("change"))`)
		b.insist(`!sharing.checkVisibility() && player.uploadLimit === 0 && notice.textContent.includes("on mobile data")`)
		b.photographBoth("mobile-data")
		eval[any](b, `kind = "wifi"`) // with no event
		b.until(`sharing.checkVisibility() && player.uploadLimit > 0`)
	})
}

func TestAStopHolds(t *testing.T) {
	t.Parallel()
	t.Run("for a second player on the page", func(t *testing.T) {
		t.Parallel()
		o, b := startNeedyBroadcast(t), newTab(t)
		b.do(chromedp.Navigate(article(t, fmt.Sprintf(`<layermesh-player src="%s" autoplay></layermesh-player><layermesh-player id="second" src="%[1]s">`, o.link))))
		b.watch(1)
		eval[any](b, stopSharing+`; player.style.display = "none"; player.autoplay = false; player.load(); second.play(), 0`)
		b.insist(`localStorage["layermesh.sharing"] == -1`)
		wantNothingServed(b, o, "second")
	})
	t.Run("for a player that was off the page", func(t *testing.T) {
		t.Parallel()
		o, b := startNeedyBroadcast(t), newTab(t)
		b.do(chromedp.Navigate(article(t, fmt.Sprintf(`<layermesh-player src="%s" autoplay>`, o.link))))
		b.watch(1)
		eval[any](b, `window.kept = player; kept.remove()`)
		// The viewer stops in another of the site's pages.
		eval[any](b, `window.other = Object.assign(document.createElement("iframe"), { src: location.href }); document.body.append(other), 0`)
		b.until(`other.contentWindow.player?.stats`)
		eval[any](b, fmt.Sprintf(`other.contentWindow.eval(%q)`, stopSharing))
		b.until(`localStorage["layermesh.sharing"] == -1`)
		time.Sleep(time.Second)
		eval[any](b, `other.remove(); document.body.append(kept)`)
		wantNothingServed(b, o, "kept")
	})
	t.Run("where storage is refused", func(t *testing.T) {
		t.Parallel()
		o, b := startNeedyBroadcast(t), newVisitor(t)
		b.before(`Object.defineProperty(window, "localStorage", { get() { throw new DOMException("Access is denied", "SecurityError") } })`)
		b.do(chromedp.Navigate(article(t, fmt.Sprintf(`<layermesh-player src="%s" autoplay sharing="off">`, o.link))))
		b.watch(1)
		eval[any](b, `player.sharing = 3; `+stopSharing+`; player.sharing = "on"`)
		wantNothingServed(b, o, "player")
	})
}
