//go:build browser

package e2e

import (
	"bytes"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

func TestThePageSaysWhatIsHappeningAndObeysTheKeyboard(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 60, "PAGE=") // served by the origin itself
	b := newTab(t)
	b.do(chromedp.EmulateViewport(1100, 678), chromedp.Navigate(o.link.String()))
	b.await("the peer", func(view) bool { return eval[string](b, `player?.name ?? ""`) == o.link.Stream.Name })
	held := o.playClip()
	b.watch(3)
	b.awaitState("playing")

	b.do(chromedp.KeyEvent("m"), chromedp.KeyEvent("d"))
	eval[any](b, "sharing.focus()")
	b.do(chromedp.KeyEvent(kb.End))
	b.watch(1)
	b.photograph("details")
	b.insist(
		`!video.muted && !video.paused && !panel.hidden`,
		`notice.textContent.startsWith("You are not sharing") && localStorage["layermesh.sharing"] == -1`,
		`parents.textContent == 1`,
	)
	b.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch))
	if b.watch(1); !eval[bool](b, `document.body.scrollWidth == 360 && video.clientWidth == 360 && details.offsetHeight >= 44`) {
		t.Error("the page does not suit a phone")
	}
	b.photograph("phone")

	held.Store(true)
	b.awaitState("off_air")
	b.do(chromedp.Navigate(o.link.Trackers[0] + "/?again#key=cut"))
	b.awaitState("bad_link")
}

// The origin cannot send two copies, so the embedded page needs the hidden one.
func TestAHiddenTabKeepsServingAnEmbeddedPage(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 1.4)
	o.playClip()
	hidden := newTab(t)
	hidden.before(`{ const usual = setTimeout; window.pageTimers = 0; window.setTimeout = (...args) => (pageTimers++, usual(...args)) }`)
	hidden.before(`{ let first; Object.defineProperty(window, "layermeshVisit", {
		get: () => first,
		set: (to) => (window.FirstVisit ??= to.visit.constructor, first = to),
	}) }`)
	hidden.do(chromedp.Navigate(o.link.String()))
	hidden.watch(1)
	hidden.hide()
	before := hidden.await("the tab to be hidden", func(v view) bool { return v.Hidden })
	// A pipe reports its closing on one of the player's timers, which are not the page's.
	eval[any](hidden, "window.ticks = pageTimers = 0; (function tick() { if (++ticks < 500) layermeshHost.socket('', tick).close() })()")
	// The first visit comes in a script of its own, and may outlast the tab's hiding.
	eval[any](hidden, "new FirstVisit('', '', () => {}).close()")

	article := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<h1>Cup final</h1><iframe src="%s" width="640" height="440" allow="autoplay; fullscreen"></iframe>`, html.EscapeString(o.link.String()))
	}))
	defer article.Close()
	b := newTab(t)
	b.do(chromedp.Navigate(article.URL))
	b.watch(6)
	b.photograph("embedded")

	v := hidden.await("a second's worth to be served", func(v view) bool { return v.Stats.Served > 125_000 })
	if t.Logf("hidden: layers %v, %+v", v.Layers, v.Stats); slices.Contains(v.Layers[len(before.Layers):], 0) {
		t.Error("the hidden tab skipped a segment")
	}
	if ticks, seconds := eval[int](hidden, "ticks"), len(v.Layers)-len(before.Layers); ticks < 3*seconds {
		t.Errorf("its timers were throttled: %d fired in %d s", ticks, seconds)
	}
	hidden.insist("pageTimers == 0") // so the mesh's are the player's too
	must(chromedp.Call(hidden.ctx, page.BringToFront, cdp.Empty{}))
	if v := hidden.watch(1); v.Ahead > mostInHand {
		t.Errorf("it came back %.1f s behind", v.Ahead)
	}
}

func TestFFmpegDecodesAllThatWatchPlays(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	const seconds = 4
	watch := exec.Command(layermesh, "watch", o.link.String(), "--udp", "127.0.0.1:0", "-o", "-")
	pipe := must(watch.StdoutPipe())
	start(t, watch)

	var file []byte
	for buf := make([]byte, 4096); bytes.Count(file, []byte("moof")) <= seconds; {
		file = append(file, buf[:must(pipe.Read(buf))]...)
	}
	file = file[:bytes.LastIndex(file, []byte("moof"))-4]
	if got := mediatest.Pictures(t, file, media.Size{Width: 64, Height: 36}); len(got) != seconds*30 {
		t.Errorf("%d segments came out as %d pictures", seconds, len(got))
	}
	if pipe.Close(); watch.Wait() != nil {
		t.Errorf("closing the player ended watch with %v", watch.ProcessState)
	}
}
