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
func trafficAt(t *testing.T, ladder []int, limit float64) (received, sent float64) {
	const lasting = 15 * time.Second
	o := startMesh(t, ladder, 4)
	h := newHome(t, 50, 10, 70*time.Millisecond)
	b := visit(t, h.browser)
	b.do(chromedp.Navigate(o.link.String()))
	b.until("player?.stats")
	eval[any](b, fmt.Sprint("player.sharing = ", limit))
	b.watch(10)
	receivedBefore, sentBefore := h.traffic()
	began := time.Now()
	time.Sleep(lasting)
	received, sent = h.traffic()
	perMbps := 125_000 * time.Since(began).Seconds()
	received, sent = (received-receivedBefore)/perMbps, (sent-sentBefore)/perMbps
	t.Logf("%.3f Mbps in, and %.3f out", received, sent)
	return received, sent
}

// It runs alone, since Chromium abandons what it is loading when a home's address appears.
func TestATabKeepsToASmallLimit(t *testing.T) {
	const limit = 0.1
	if _, sent := trafficAt(t, full, limit); sent > 1.05*limit {
		t.Errorf("it sent %.3f Mbps, over its limit of %v", sent, limit)
	}
}

func TestATabKeepsToALimitThatTheBaseAloneWouldPass(t *testing.T) {
	if t.Parallel(); known.Bug(t, "K49", `over its limit`) {
		return
	}
	const limit = 0.01
	if _, sent := trafficAt(t, full, limit); sent > 1.05*limit {
		t.Errorf("it sent %.3f Mbps, over its limit of %v", sent, limit)
	}
}

func TestATabThatDoesNotShareSendsUnderATenthOfAThinStream(t *testing.T) {
	if t.Parallel(); known.Bug(t, "K50", `over a tenth`) {
		return
	}
	if received, sent := trafficAt(t, small[:1], 0); sent >= received/10 {
		t.Errorf("it sent %.3f Mbps, over a tenth of the %.3f that it received", sent, received)
	}
}
