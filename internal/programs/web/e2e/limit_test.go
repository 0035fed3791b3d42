//go:build browser

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"layermesh/internal/lab/known"
)

// trafficAt has the kernel count what a tab receives and sends, in Mbps, once it has settled to a limit.
func trafficAt(t *testing.T, o *origin, limit float64) (received, sent float64) {
	h, b := openAtHome(t, o)
	eval[any](b, fmt.Sprint("player.sharing = ", limit))
	b.watch(10)
	return h.rates()
}

func openAtHome(t *testing.T, o *origin) (home, tab) {
	h := newHome(t, 50, 10, 70*time.Millisecond)
	b := visit(t, h.browser)
	b.do(chromedp.Navigate(o.link.String()))
	b.until("player?.stats")
	return h, b
}

// rates returns what the home receives and sends from now on, in Mbps.
func (h home) rates() (received, sent float64) {
	const lasting = 15 * time.Second
	receivedBefore, sentBefore := h.traffic()
	began := time.Now()
	time.Sleep(lasting)
	received, sent = h.traffic()
	perMbps := 125_000 * time.Since(began).Seconds()
	received, sent = (received-receivedBefore)/perMbps, (sent-sentBefore)/perMbps
	h.t.Logf("%.3f Mbps in, and %.3f out", received, sent)
	return received, sent
}

// This and the next run alone, since Chromium abandons what it is loading when a home's address appears.
func TestATabKeepsToASmallLimit(t *testing.T) {
	const limit = 0.1
	if _, sent := trafficAt(t, startMesh(t, full, 4), limit); sent > 1.05*limit {
		t.Errorf("it sent %.3f Mbps, over its limit of %v", sent, limit)
	}
}

func TestATabKeepsToALimitThatTheBaseAloneWouldPass(t *testing.T) {
	const limit = 0.01
	h, b := openAtHome(t, startMesh(t, full, 4))
	b.watch(1)
	eval[any](b, fmt.Sprint("player.sharing = ", limit))
	time.Sleep(2 * time.Second)
	if _, sent := h.rates(); sent > 1.05*limit {
		t.Errorf("it sent %.3f Mbps, over its limit of %v", sent, limit)
	}
	b.insist(`player.state == "low_limit" && heading.textContent.includes("limit is too low") && sharing.checkVisibility()`)
	eval[any](b, stopSharing)
	b.until(`player.stats?.played > 2 && !player.error`)
}

func TestATabThatDoesNotShareSendsUnderATenthOfAThinStream(t *testing.T) {
	if t.Parallel(); known.Bug(t, "K50", `over a tenth`) {
		return
	}
	// The clip's 200 kbit/s comes within a whisker of a tenth, on either side.
	o := startMeshFrom(t, []int{100}, 16, 4, func(o *origin) { o.encode("test", "--size", "160x90", "--sound-kbps", "32") })
	if received, sent := trafficAt(t, o, 0); sent >= received/10 {
		t.Errorf("it sent %.3f Mbps, over a tenth of the %.3f that it received", sent, received)
	}
}
