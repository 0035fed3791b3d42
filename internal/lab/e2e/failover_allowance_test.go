//go:build linux && failover

package e2e

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// The stream has a base of 0.3 Mbps and one more layer of 0.6. In these tests a number of viewers have only the CDN.
const (
	dependants = 10
	// capSettles is two of the origin's steps, and a delay.
	capSettles = 40 * time.Second
)

// dependOnCDN returns an audience whose first viewers are the dependants. The rest are in the mesh, and share 2 Mbps each.
func dependOnCDN(t *testing.T, inMesh int, settings ...string) (*cache, *audience) {
	cdn := &cache{group: newGroup(t, append(settings, "cdn = 'http://"+cdnAddress+"'")...)}
	cdn.start("")
	return cdn, gather(cdn.group, dependants+inMesh, func(i int) int {
		if i < dependants {
			return withoutUDP
		}
		return 2
	})
}

// spell lets time pass. It returns the Mbps of video that nginx sent meanwhile, and what each viewer reported.
func (c *cache) spell(a *audience, d time.Duration) (mbps float64, reports []string) {
	reports = a.during(func() {
		before, _ := c.logged()
		time.Sleep(d)
		sent, _ := c.logged()
		mbps = (sent - before) * 8 / 1e6 / d.Seconds()
	})
	c.Logf("in %v nginx sent %.2f Mbps, and the viewers played\n%s", d, mbps, strings.Join(reports, "\n"))
	return mbps, reports
}

func TestACDNGivesOnlyTheBaseUnlessItIsToGiveAll(t *testing.T) {
	cdn, a := dependOnCDN(t, 6, "cdn_fill = 'base'")
	mbps, plays := cdn.spell(a, 30*time.Second)
	if most := 0.33 * dependants; mbps > most {
		t.Errorf("those with no UDP need at most %.1f Mbps, and the rest none", most)
	}
	for i, played := range plays {
		if last := played[len(played)-1] - '0'; (last == 1) != (i < dependants) {
			t.Errorf("viewer %d has %d layers", i, last)
		}
	}
	if regexp.MustCompile(`/2/\d+\.layer`).MatchString(cdn.accessLog()) || cdn.metrics(0, "cdn_upper_bytes_total") > 0 {
		t.Error("the CDN was asked for the upper layer")
	}
	a.check(false)
}

func TestACDNsCapTakesUpperLayersFirst(t *testing.T) {
	const capMbps = 5.5
	cdn, a := dependOnCDN(t, 0, "cdn_fill = 'all'", fmt.Sprint("cdn_mbps = ", capMbps))
	time.Sleep(capSettles)
	if mbps, _ := cdn.spell(a, 90*time.Second); mbps > 1.05*capMbps || mbps < 0.75*capMbps {
		t.Errorf("the cap is %v Mbps, and the audience could use all of it", capMbps)
	}
	a.check(false)
}

func TestThoseWhomACDNsCapShutsOutAreQueuedUntilThereIsRoom(t *testing.T) {
	const capMbps = 1.5
	cdn, a := dependOnCDN(t, 0, fmt.Sprint("cdn_mbps = ", capMbps))
	time.Sleep(capSettles)
	if mbps, _ := cdn.spell(a, 90*time.Second); mbps > 1.1*capMbps || mbps < 0.5*capMbps {
		t.Errorf("the cap is %v Mbps, and the audience could use all of it", capMbps)
	}
	queued := -1
	cdn.await("a viewer to be queued, and the dashboard to warn of it", func() bool {
		queued = slices.IndexFunc(a.viewers, func(v *viewer) bool { return v.Status().Reason == "no_room" })
		return queued >= 0 && cdn.metrics(0, `problem\{cause="cdn_capped"\}`) == 1
	})
	for i, v := range a.viewers[:dependants] {
		if i != queued {
			v.Kill()
		}
	}
	before := a.look()[queued]
	cdn.await("it to have a picture once the rest have gone", func() bool { return pictured(before, a.look()[queued], 3) })
	a.check(true)
}
