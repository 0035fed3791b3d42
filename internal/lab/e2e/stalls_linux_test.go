//go:build netns

package e2e

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/lab/rig"
)

// stalls are in seconds.
var stalls = []int{1, 5, 2, 4, 3}

const (
	// After each stall, a door has recovery seconds. Over the next steady ones it must let in leastPart of what it did before any.
	recovery, steady = 3, 5
	leastPart        = 0.85
	// The first comes after runUp seconds, when a crowd's founders are in.
	runUp = 20
)

// Known issue frozen-rush (arrivals): On a host that loses much of its CPU for a long time in a rush, the door can admit almost nobody.
// `make rush` did so in one run of eleven, with its crowd on the same host. That run was not traced. See journal/runs/the-door-after-stalls.md.

// A stall of the crowd is how an origin sees an outage of its line. One of both is a virtual machine's, on a busy host.
func TestADoorIsBackAtItsRateSoonAfterAStall(t *testing.T) {
	for _, who := range []string{"origin", "crowd", "both"} {
		t.Run(who, func(t *testing.T) {
			s := prepareForARush(t)
			s.start()
			length := runUp + len(stalls)*(slices.Max(stalls)+recovery+steady)
			all := startCrowds(t, s.broadcast.link, "", time.Duration(length)*time.Second, time.Second)
			stalled := map[string][]*rig.Process{"origin": {s.origin}, "crowd": all, "both": append(all, s.origin)}[who]
			usual := all.follow(t, runUp-steady)
			for _, seconds := range stalls {
				all.stall(t, stalled, seconds, who == "origin")
				if rate := all.follow(t, recovery); rate < leastPart*usual {
					t.Errorf("%d s after a stall of %d s, %.0f a second met someone, where %.0f had", recovery, seconds, rate, usual)
				}
			}
		})
	}
}

// stall stops some processes, and passes over the totals that the crowd gives meanwhile, if it runs on.
func (all crowds) stall(t *testing.T, stalled []*rig.Process, seconds int, runsOn bool) {
	t.Logf("a stall of %d s", seconds)
	for _, p := range stalled {
		p.Signal(syscall.SIGSTOP)
		defer p.Signal(syscall.SIGCONT)
	}
	time.Sleep(time.Duration(seconds) * time.Second)
	for i := 1; runsOn && i < seconds; i++ {
		all.next(t)
	}
}

// follow returns how many a second meet someone, over the steady seconds that begin so many after the next totals.
func (all crowds) follow(t *testing.T, after int) float64 {
	first, said := all.next(t), ""
	last := first
	for i := range after + steady {
		if i == after {
			first = last
		}
		p := all.next(t)
		said, last = said+fmt.Sprintf(" %d (%d)", p.met-last.met, p.sockets-last.sockets), p
	}
	t.Logf("met (and sockets tried) in each second:%s; %d waiting", said, last.came-last.entered)
	return float64(last.met-first.met) / steady
}
