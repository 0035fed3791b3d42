//go:build browser

package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// The origin has little to spare, so the other viewer takes whatever this one will give.
func TestAVisitorSharesOnlyWhileItAgreesAndMissesNothing(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 2)
	o.playClip()
	b := newVisitor(t)
	b.do(chromedp.Navigate(o.link.String()))
	b.watch(1)
	o.addNativeViewers(1)
	b.watch(3)
	b.insist(`!ask.hidden && player.uploadLimit === null && !player.stats.served && !player.stats.children`)

	eval[any](b, "agree.click()")
	b.until(`player.stats.served > 100e3 && /You have sent [1-9.0]+ MB/.test(notice.textContent)`)
	eval[any](b, stopSharing)
	stopped := b.watch(2)
	if v := b.watch(5); v.Stats.Served > stopped.Stats.Served || v.Stats.Children > 0 || slices.Contains(v.Layers, 0) {
		t.Errorf("it stopped at %+v, and came to %+v, with layers %v", stopped.Stats, v.Stats, v.Layers)
	}
	b.do(chromedp.Reload())
	b.until(`player?.stats && ask.hidden && player.uploadLimit === 0`)
}

const stopSharing = `sharing.value = 0; sharing.dispatchEvent(new Event("change"))`

// BenchmarkUpload has the kernel count all that a tab sends and receives, from before it opens the link. It
// leaves the question unanswered, agrees, and then stops. Without consent it may send a tenth of what it receives.
func BenchmarkUpload(b *testing.B) {
	const most, spell = 0.10, 30 * time.Second
	for _, c := range []struct {
		layers   int
		downMbps float64
	}{{3, 50}, {2, 50}, {1, 50}, {3, 1.2}} {
		b.Run(fmt.Sprintf("layers=%d,mbps=%g", c.layers, c.downMbps), func(b *testing.B) {
			o := startMesh(b, full[:c.layers], 24)
			for b.Loop() {
				h := newHome(b, c.downMbps, 10, 70*time.Millisecond)
				viewer := visit(b, h.browser)
				received, sent, began := 0.0, 0.0, time.Now()
				measure := func(name string, lasting time.Duration, consented bool) {
					time.Sleep(lasting)
					r, s := h.traffic()
					share := (s - sent) / (r - received)
					fmt.Printf("%s, %s: %.1f%% of %.0f kbps, with %d parents\n", b.Name(), name, 100*share, (r-received)/125/time.Since(began).Seconds(), viewer.look().Stats.Parents)
					if received, sent, began = r, s, time.Now(); !consented && share >= most {
						b.Errorf("%s, it sent too much", name)
					}
				}
				viewer.do(chromedp.Navigate(o.link.String()))
				viewer.watch(1)
				measure("arriving", 0, false)
				measure("unanswered", spell, false)
				eval[any](viewer, "agree.click()")
				measure("agreed", spell/2, true)
				eval[any](viewer, stopSharing)
				measure("stopping", time.Second, true) // what it had already sent may be in the router
				measure("stopped", spell, false)
				if v := viewer.look(); slices.Contains(v.Layers, 0) {
					b.Errorf("it skipped a segment: layers %v", v.Layers)
				}
				chromedp.Cancel(h.browser)
			}
		})
	}
}
