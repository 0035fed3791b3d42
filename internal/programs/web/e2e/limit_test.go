//go:build browser

package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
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

func TestATabKeepsToASmallLimit(t *testing.T) {
	if apart(t) {
		return
	}
	const limit = 0.1
	if _, sent := trafficAt(t, startMesh(t, full, 4), limit); sent > 1.05*limit {
		t.Errorf("it sent %.3f Mbps, over its limit of %v", sent, limit)
	}
}

func TestATabKeepsToALimitThatTheBaseAloneWouldPass(t *testing.T) {
	if apart(t) {
		return
	}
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

func TestATabAtARelayCountsWhatItSends(t *testing.T) {
	if apart(t) {
		return
	}
	o := startMesh(t, full, 0)
	address := strings.Replace(newAddress(), "127.0.0.1", serverIP, 1)
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", address, "--udp", newAddress()))
	o.link.Relays = []string{"http://" + address}
	h := newHome(t, 50, 10, 70*time.Millisecond)
	const noUDP = "add table inet office; add chain inet office out { type filter hook output priority 0; }; add rule inet office out meta l4proto udp drop"
	must(exec.Command("nsenter", "--net", "--target", h.pid, "nft", noUDP).Output())
	b := visit(t, h.browser)
	b.do(chromedp.Navigate(o.link.String()))
	b.until("player?.stats?.relay")
	b.watch(10)

	counted := func() float64 { return eval[float64](b, "player.stats.sent") }
	before, began := counted(), time.Now()
	received, sent := h.rates()
	said := (counted() - before) / 125_000 / time.Since(began).Seconds()
	// The system may acknowledge less often than every second packet, which with the requests comes to under 3%.
	if t.Logf("it says %.3f", said); said < 0.9*sent || said > 0.03*received {
		t.Errorf("it sent %.3f Mbps, and says %.3f", sent, said)
	}
	if shown := eval[string](b, `player.shadowRoot.getElementById("up").textContent`); !strings.HasPrefix(shown, "up to ") {
		t.Errorf("it shows %q as if that were exact", shown)
	}
}

// Keepalives do not shrink with the stream, so no share of it bounds them alone.
func TestATabThatDoesNotShareKeepsToItsAllowanceOnAThinStream(t *testing.T) {
	t.Parallel()
	o := startMeshFrom(t, []int{100}, 16, 4, func(o *origin) {
		o.encode("test", "--size", "160x90", "--sound-kbps", "32")
	})
	const measured = 0.014 // in each of nine runs. The promise is far looser: 15% of the stream plus 50 kbit/s.
	if _, sent := trafficAt(t, o, 0); sent > 1.25*measured {
		t.Errorf("it sent %.3f Mbps, over a quarter more than its usual %v", sent, measured)
	}
}
