package cdn_test

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/servers"
)

// asked runs for a while, and returns the requests that were made meanwhile.
func (o *office) asked(d time.Duration) []cdn.Request {
	before := len(o.requests)
	o.run(d)
	return o.requests[before:]
}

func TestAViewerThatMissedTheEndOfAMatchOnlyReadsTheNews(t *testing.T) {
	for _, source := range []cdn.Source{relay, paid} {
		t.Run(source.Address, func(t *testing.T) {
			o := newOffice(t).join(source)
			o.run(15 * s)
			o.spoil(source, "dead")
			o.run(5 * s)
			o.paused = true
			o.run(10 * s)
			o.tamper = nil
			o.run(10 * s)
			if asked := o.asked(20 * s); len(asked) > 2*20 || o.reason != status.Paused {
				t.Errorf("in 20 s it made %d requests, and was told %v", len(asked), o.reason)
			}
			o.paused = false
			if played := o.run(20 * s); len(played) < 11 || strings.Contains(played, "0") {
				t.Errorf("it began the next match with %q", played)
			}
		})
	}
}

// The window cannot take in a far later number until it has played what it holds.
func TestAManifestThatChangedNothingIsNotAskedForAgainAtOnce(t *testing.T) {
	o := newOffice(t).join(relay)
	o.run(15 * s)
	o.news.Next += 5000
	times := map[cdn.Request]int{}
	for _, r := range o.asked(10 * s) {
		times[r]++
	}
	for r, n := range times {
		if r.Seq > 5000 && n > 2 {
			t.Errorf("it asked %d times for %v", n, r)
		}
	}
	o.run(5 * s)
	o.steady(10, "3")
}

func TestASourceThatFailsTheUpperLayersCostsNoBase(t *testing.T) {
	o := newOffice(t).join(paid)
	o.allow(servers.Allowance{Upper: servers.Unlimited})
	o.run(15 * s)
	o.tamper = func(r cdn.Request, a *answer) {
		if r.Index > 1 || r.Kind == cdn.Video {
			*a = answer{outcome: cdn.NotYet}
		}
	}
	o.run(10 * s)
	o.steady(60, "1")
}
