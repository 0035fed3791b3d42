package httpd

import (
	"net/netip"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/known"
)

// tried is a trial from 0.8 to 48 Mbps, whose owner has just come to doubt the line.
type tried struct {
	trial
	now mesh.Time
}

const leastTried, mostTried = 0.8 * mesh.Mbps, 48 * mesh.Mbps

func newTried() *tried {
	g := &tried{trial: trial{most: mostTried}, now: trialStep}
	g.step(g.now, mostTried, false)
	return g
}

// crowd has visitors take all that a line carries. It returns the Mbps that they got,
// the longest that the line was overfull, and the most Mbps by which any were let in.
func (g *tried) crowd(d time.Duration, lineMbps float64) (got float64, overfull time.Duration, sure float64) {
	var run time.Duration
	for end := g.now + d; g.now < end; {
		rate, line := g.bound(g.rate, leastTried), lineMbps*mesh.Mbps
		if run += trialStep; rate <= line {
			run = 0
		}
		g.now, g.delivered = g.now+trialStep, int(min(rate, line)*trialStep.Seconds())
		got, overfull = got+float64(g.delivered)/d.Seconds()/mesh.Mbps, max(overfull, run)
		g.step(g.now, leastTried, false)
		sure = max(sure, g.bound(g.sure, leastTried)/mesh.Mbps)
	}
	return got, overfull, sure
}

func TestACrowdShowsThatADoubtedLineIsWide(t *testing.T) {
	g := newTried()
	g.crowd(10*time.Second, 0.3) // one slow visitor
	if got, _, _ := g.crowd(time.Minute, 60); got < 20 || got > 48 {
		t.Errorf("a line of 60 Mbps carried %.1f of the page", got)
	}
}

func TestATrialLeavesANarrowLineRoomForTheVideo(t *testing.T) {
	for _, line := range []float64{2, 3, 5, 10, 20, 40} {
		g := newTried()
		if got, overfull, sure := g.crowd(time.Minute, line); got > 0.6*line || overfull > time.Second || sure > 1.5*line {
			t.Errorf("of %v Mbps the page took %.1f, overfilled it for %v, and let visitors in by %.1f", line, got, overfull, sure)
		}
	}
}

func TestOnlyAPublicAddressOnAnotherNetworkIsBeyondTheLine(t *testing.T) {
	for _, c := range []struct {
		client, own string
		want        bool
	}{
		{"8.8.8.8", "10.0.0.1", true}, {"2a00:1::1", "2a00:2::1", true},
		{"10.0.0.2", "10.0.0.1", false}, {"8.8.8.8", "8.8.8.8", false}, {"2a00:1::2", "2a00:1::1", false},
	} {
		if isBeyond(netip.MustParseAddr(c.client), netip.MustParseAddr(c.own)) != c.want {
			t.Errorf("%+v", c)
		}
	}
}

// takeAll has a client on the origin's side of the line take all that it is sent, for ten seconds.
func takeAll(g *Gate, neighbour, own string) {
	c := &conn{gate: g, beyond: isBeyond(netip.MustParseAddr(neighbour), netip.MustParseAddr(own))}
	for now := trialStep; now <= 10*time.Second; now += trialStep {
		c.noteDelivered(usage{acked: c.acked + int(g.rate()*trialStep.Seconds())})
		g.try(now, 0)
	}
}

func wantNoRiseFor(t *testing.T, neighbour, own string) {
	g := &Gate{limits: Limits{Upload: leastTried}, trial: trial{most: mostTried}}
	if takeAll(g, neighbour, own); g.rate() > leastTried {
		t.Errorf("it sends %.0f times what it was told, on a neighbour's word", g.rate()/leastTried)
	}
}

func TestANeighbourWithAPublicIPv6AddressCannotRaiseTheUpload(t *testing.T) {
	wantNoRiseFor(t, "2a00:1::2", "2a00:1::1")
}

// To the gate, a stranger who acknowledges what it has not had is just the same.
func TestANeighbourWithAPublicIPv4AddressCannotRaiseTheUpload(t *testing.T) {
	if known.Bug(t, "base-92", `on a neighbour's word`) {
		return
	}
	wantNoRiseFor(t, "198.18.1.2", "198.18.0.1")
}

// It is on the origin's machine, sends no header, and takes each reply at once. The line has fallen since the gate began.
func TestAProxyThatIsNotListedDoesNotKeepTheUploadUp(t *testing.T) {
	if known.Bug(t, "base-92", `behind a proxy`) {
		return
	}
	g := &Gate{limits: Limits{Upload: leastTried}, trial: trial{most: mostTried, sure: mostTried, rate: mostTried}}
	if takeAll(g, "127.0.0.1", "127.0.0.1"); g.rate() > leastTried {
		t.Errorf("it sends %.0f times what it was told, behind a proxy", g.rate()/leastTried)
	}
}

func TestAGateThatFillsNoLineKeepsItsRate(t *testing.T) {
	g := newTried()
	for i := range 100 {
		g.now += trialStep
		g.step(g.now, leastTried, i%2 == 0)
	}
	if g.sure != mostTried {
		t.Errorf("it lets visitors in by %.1f Mbps", g.sure/mesh.Mbps)
	}
}
