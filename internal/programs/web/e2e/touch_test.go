//go:build browser

package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
)

// boxes gives each node's place, and tells whether one is wholly in the window.
const boxes = onScreen + `window.box = (id) => node(id).getBoundingClientRect();
	window.inSight = (id) => node(id).checkVisibility() && box(id).top >= 0 && box(id).bottom <= innerHeight && box(id).right <= innerWidth;`

const buttonsGone = `player?.readyState && node("cover").hidden && getComputedStyle(node("buttons")).opacity == 0 && !player.shadowRoot.getAnimations().length`

func (b tab) bePhone(width, height int64) {
	b.do(chromedp.EmulateViewport(width, height, chromedp.EmulateMobile, chromedp.EmulateTouch))
}

// onAPhone opens a broadcast for a viewer on Wi-Fi, who has yet to be asked about sharing.
func onAPhone(t *testing.T, o *origin, width, height int64) tab {
	b := newVisitor(t)
	b.before(boxes + fmt.Sprintf(onNetwork, "wifi"))
	b.bePhone(width, height)
	b.do(chromedp.Navigate(o.link.String()))
	return b
}

func (b tab) middle(id string) (x, y float64) {
	at := eval[[]float64](b, fmt.Sprintf("((r) => [r.x + r.width / 2, r.y + r.height / 2])(player.shadowRoot.getElementById(%q).getBoundingClientRect())", id))
	return at[0], at[1]
}

// tap touches a node, and waits for the click that comes of it.
func (b tab) tap(id string) {
	x, y := b.middle(id)
	eval[any](b, `window.tapped = false; addEventListener("click", () => (tapped = true), { capture: true, once: true })`)
	must(chromedp.Call(b.ctx, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: x, Y: y}}}))
	must(chromedp.Call(b.ctx, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}}))
	b.until("tapped")
}

func TestATapShowsTheButtonsAndPressesNone(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClip()
	b := onAPhone(t, o, 360, 640)
	for _, id := range []string{"pause", "seek"} {
		b.until(buttonsGone + ` && !node("timeline").hidden`)
		eval[any](b, `window.woke = false; player.onclick = () => (woke = node("stage").matches(".awake")); 0`)
		b.tap(id)
		b.insist(`woke && !player.paused && !player.behind`)
	}
}

func TestADoubleClickAnswersTheQuestionOnce(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	b.do(chromedp.Navigate(startOrigin(t, small, 2).link.String()))
	b.until("player?.stats && !ask.hidden")
	for _, c := range []struct{ id, claim string }{{"refuse", "ask.hidden"}, {"reconsider", "!ask.hidden"}} {
		x, y := b.middle(c.id)
		b.do(chromedp.MouseClickXY(x, y), chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
		b.insist(c.claim, "player.uploadLimit === 0")
	}
	// On a narrow screen, the button that agrees comes up where the one that asks was.
	eval[any](b, `{
		const tap = (id) => [player.shadowRoot.getElementById(id), new MouseEvent("click", { detail: 1 })];
		for (const [button, click] of ["refuse", "reconsider", "agree"].map(tap)) button.dispatchEvent(click);
	} 0`)
	b.insist("!ask.hidden", "player.uploadLimit === 0")
}

func TestSmallScreensHaveRoomForTheQuestionTheTitleAndTheEnd(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.match("start", "Northbridge United v Easthaven Rovers")
	o.match("schedule", "Southgate Athletic v Westmoor Wanderers", "--in", "1h")
	o.playClip()
	b := onAPhone(t, o, 667, 300)
	b.until(buttonsGone + ` && !node("timeline").hidden`)
	b.insist(`inSight("question") && inSight("refuse")`)
	b.photograph("small-question")
	b.bePhone(320, 568)
	b.insist(`node("title").scrollWidth <= node("title").clientWidth || box("title").width > 280`)
	b.photograph("small-title")

	o.match("end")
	b.until(`player.label == "Ended"`)
	eval[any](b, `node("stage").classList.add("awake")`)
	for _, size := range [][2]int64{{320, 568}, {360, 640}, {667, 300}, {800, 510}} {
		b.bePhone(size[0], size[1])
		b.until(fmt.Sprint(`getComputedStyle(node("buttons")).opacity == 1 && innerWidth == `, size[0]))
		b.insist(coverFits, `box("date").bottom <= box("buttons").top`, `inSight("refuse") && inSight("fill") && box("seek").width >= 44`)
		b.photograph(fmt.Sprint("small-ended-", size[0]))
	}
}
