//go:build browser

package e2e

import (
	"context"
	_ "embed"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
)

// patience is far more than anything should take. Speed is for the benchmarks.
const patience = 40 * time.Second

// mostInHand is the most seconds that a page should have left to play: a
// segment, the lead with which the next comes, and time for the test to look.
const mostInHand = 2.5

//go:embed probe.js
var probe string

// view is what probe.js reports.
type view struct {
	State                      string
	Hidden                     bool
	Layers                     []int // of each segment; 0 is a skip
	Sums                       []uint32
	Errors                     []string
	Frames, SoundBytes, Height int
	Stalls                     int
	Time, Ahead                float64
	FirstPictureMs             float64
	Stats                      struct{ Parents, Children, FromOrigin, FromPeers, Served int }
}

// lately reports whether the last n segments all had from least to most layers.
func (v view) lately(n, least, most int) bool {
	last := v.Layers[max(0, len(v.Layers)-n):]
	return len(last) == n && slices.Min(last) >= least && slices.Max(last) <= most
}

type tab struct {
	testing.TB
	ctx   context.Context
	close func()
}

// newTab opens a window whose viewer has agreed to share before.
func newTab(t testing.TB) tab { return newVisitor(t).agreed() }

func (b tab) agreed() tab {
	b.before(`try { localStorage["layermesh.sharing"] ??= 25 } catch {}`)
	return b
}

// newVisitor opens a window that shares no cache, storage, process or socket with any other.
func newVisitor(t testing.TB) tab { return visit(t, chromium) }

func visit(t testing.TB, browser context.Context) tab {
	ctx, cancel := chromedp.NewContext(browser, chromedp.WithNewBrowserContext())
	b := tab{t, ctx, cancel}
	t.Cleanup(cancel)
	b.before("{" + probe + "}")
	return b
}

func open(t testing.TB, link fmt.Stringer) tab {
	b := newTab(t)
	b.do(chromedp.Navigate(link.String()))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.Fatal(err)
	}
}

func eval[T any](b tab, script string) T {
	b.Helper()
	v, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](script))
	if err != nil {
		b.Fatal(err)
	}
	return v
}

func (b tab) look() view { return eval[view](b, "window.seen ?? {}") }

// await returns the first view that passes.
func (b tab) await(what string, passes func(view) bool) view {
	b.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		v := b.look()
		if len(v.Errors) > 0 || time.Now().After(deadline) {
			v.Sums = nil
			b.Fatalf("waiting for %s: %+v", what, v)
		}
		if passes(v) {
			return v
		}
	}
}

// watch waits for the given seconds of pictures and sound, beyond those so far.
func (b tab) watch(seconds int) view {
	b.Helper()
	from := b.look()
	return b.await("pictures and sound", func(v view) bool {
		return v.Time >= from.Time+float64(seconds) && v.Frames > from.Frames+20*seconds && v.SoundBytes > from.SoundBytes
	})
}

// awaitState waits for the page to be in a state. If SCREENSHOTS names a
// folder, it leaves a picture there.
func (b tab) awaitState(state string) {
	b.Helper()
	b.await(state, func(view) bool { return eval[string](b, "document.body.dataset.state") == state })
	b.photograph(state)
}

func (b tab) photograph(name string) {
	if dir := os.Getenv("SCREENSHOTS"); dir != "" {
		if err := os.WriteFile(filepath.Join(dir, name+".png"), must(chromedp.Run(b.ctx, chromedp.CaptureScreenshot())), 0o644); err != nil {
			b.Fatal(err)
		}
	}
}

// photographBoth leaves a picture, and another at the size of a phone.
func (b tab) photographBoth(name string) {
	if os.Getenv("SCREENSHOTS") != "" {
		b.photograph(name)
		b.do(chromedp.EmulateViewport(360, 640, chromedp.EmulateMobile))
		b.photograph(name + "-phone")
		b.do(chromedp.EmulateViewport(800, 510))
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * patience); !done(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for", what)
		}
	}
}

// hide puts another tab in front.
func (b tab) hide() {
	must(chromedp.CallBrowser(b.ctx, target.CreateTarget, target.CreateTargetParams{
		URL: "about:blank", BrowserContextID: chromedp.FromContext(b.ctx).BrowserContextID,
	}))
}

// until waits for a script to be true.
func (b tab) until(claim string) {
	b.Helper()
	b.await(claim, func(view) bool { return eval[bool](b, "Boolean("+claim+")") })
}

// untilLoaded waits for a script to be true in a page that may be replaced meanwhile.
func (b tab) untilLoaded(claim string) {
	eventually(b, claim, func() bool {
		is, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool]("Boolean("+claim+")"))
		return is
	})
}

// goTo sends a blank tab to an address, and returns once it is there. Navigate would wait for the page to load as well.
func (b tab) goTo(address string) {
	b.Helper()
	eval[any](b, fmt.Sprintf("location = %q", address))
	b.untilLoaded("location.host")
}

// insist checks that scripts are true now.
func (b tab) insist(claims ...string) {
	b.Helper()
	for _, claim := range claims {
		if !eval[bool](b, "Boolean("+claim+")") {
			b.Errorf("not so: %s", claim)
		}
	}
}
