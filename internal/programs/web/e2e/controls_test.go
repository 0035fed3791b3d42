//go:build browser

package e2e

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"layermesh/internal/programs/explain"
)

// strayKeys are those that a viewer may press to scroll, or for the player, and that would change a list which had the focus.
const strayKeys = kb.ArrowUp + "s" + kb.Home + kb.PageUp + kb.ArrowLeft + " "

// click moves the pointer to one of the player's nodes, and clicks.
func (b tab) click(id string) {
	b.Helper()
	x, y := b.middle(id)
	b.do(chromedp.MouseEvent("mouseMoved", x, y))
	x, y = b.middle(id) // the buttons may have moved as they woke
	b.do(chromedp.MouseClickXY(x, y))
}

// press gives one of the player's nodes the focus, and presses keys.
func (b tab) press(id, keys string) {
	b.Helper()
	eval[any](b, fmt.Sprintf("player.shadowRoot.getElementById(%q).focus()", id))
	b.do(chromedp.KeyEvent(keys))
}

func TestStrayKeysDoNotChangeTheAnswer(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 2)
	for name, c := range map[string]struct {
		answer func(tab)
		limit  int
	}{
		"no, by a click":  {func(b tab) { b.click("refuse") }, 0},
		"yes, by a click": {func(b tab) { b.click("agree") }, 25},
		"no, by a key":    {func(b tab) { b.press("refuse", kb.Enter) }, 0},
		"yes, by a key":   {func(b tab) { b.press("agree", kb.Enter) }, 25},
		"no, in the list": {func(b tab) { b.click("agree"); b.press("sharing", kb.End) }, 0},
		"the list, clicked and left as it was": {func(b tab) {
			b.click("agree")
			eval[any](b, `sharing.dispatchEvent(new PointerEvent("pointerdown")), sharing.focus()`) // no test can reach into the list that a click opens
		}, 25},
		"no, and second thoughts": {func(b tab) { b.click("refuse"); b.press("reconsider", kb.Enter) }, 0},
		"no, and then yes":        {func(b tab) { b.click("refuse"); b.press("reconsider", kb.Enter+kb.Tab+kb.Enter) }, 25},
	} {
		t.Run(name, func(t *testing.T) {
			b := newVisitor(t)
			b.do(chromedp.Navigate(o.link.String()))
			b.until("player?.stats && !ask.hidden")
			c.answer(b)
			b.insist("player.shadowRoot.activeElement?.checkVisibility()")
			b.do(chromedp.KeyEvent(strayKeys))
			b.insist(fmt.Sprintf(`player.uploadLimit === %d && localStorage["layermesh.sharing"] == (%[1]d || -1)`, c.limit))
		})
	}
}

func TestTheKeysAndButtonsWorkTogether(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	held := o.playClip()
	b := overhear(t, o.link.String())
	b.watch(1)
	after := func(t *testing.T, keys, claim string) {
		t.Helper()
		b.TB = t
		b.do(chromedp.KeyEvent(keys))
		b.until(claim)
	}
	t.Run("on a fresh page", func(t *testing.T) {
		after(t, kb.ArrowDown+kb.ArrowDown+kb.ArrowUp, "Math.abs(video.volume - 0.9) < 1e-6 && !video.muted")
		after(t, " ", "player.paused")
		after(t, " ", "!player.paused")
	})
	t.Run("a pause is not called live", func(t *testing.T) {
		after(t, "k", `player.shadowRoot.getElementById("label").textContent == "Paused" && document.title.endsWith("Paused")`)
		b.photographBoth("paused")
		after(t, "k", `/Live|Basic/.test(player.label) && document.title.endsWith(player.label)`)
	})
	t.Run("after a click on a button", func(t *testing.T) {
		b.TB = t
		b.click("mute")
		b.until("video.muted")
		b.photographBoth("buttons")
		after(t, "m", "!video.muted")
		after(t, " ", "player.paused && !video.muted")
		after(t, "k", "!player.paused")
		after(t, "f", "document.fullscreenElement")
		b.click("fill")
		b.until("!document.fullscreenElement")
	})
	t.Run("off air, in full screen", func(t *testing.T) {
		b.TB = t
		b.click("fill")
		held.Store(true)
		// A pause keeps any picture that is still on the screen, so the last must have gone.
		b.until(`(window.aired = player.state == "off_air" && window.aired || Date.now()) < Date.now() - 4000`)
		b.awaitMessage("off-air", explain.OffAir)
		b.insist("player.shadowRoot.fullscreenElement.contains(heading)")
		after(t, "k", `words.textContent.includes("paused")`)
	})
}
