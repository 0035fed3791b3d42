//go:build linux && failover

package e2e

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"
)

var (
	rounds       = flag.Int("rounds", 10, "how many times each fault is made")
	groupViewers = flag.Int("viewers", 60, "how many watch, besides a Chromium")
)

// A fault is prepared, and then struck. What strike returns puts the machine back for the next
// round, once all that was made during the fault has fallen due. So it is no help to this one.
type fault func(g *group, leader int) (strike func() (restore func()))

// comesBack kills the leader, and two seconds later starts it again on whatever disk it has been given.
func comesBack(g *group, leader int, swapDisk func()) func() func() {
	return func() func() {
		g.origins[leader].Kill()
		swapDisk()
		time.Sleep(2 * time.Second)
		g.startOrigin(leader)
		return func() {}
	}
}

func TestTheLeaderIsKilledForGood(t *testing.T) {
	suffer(t, false, func(g *group, leader int) func() func() {
		return func() func() {
			g.origins[leader].Kill()
			return func() { g.startOrigin(leader) }
		}
	})
}

func TestTheLeaderIsFrozen(t *testing.T) {
	suffer(t, false, func(g *group, leader int) func() func() {
		return func() func() {
			g.origins[leader].Signal(syscall.SIGSTOP)
			return func() { g.origins[leader].Signal(syscall.SIGCONT) }
		}
	})
}

func TestTheLeaderIsCutOff(t *testing.T) {
	suffer(t, false, func(g *group, leader int) func() func() {
		return func() func() { return g.cutOff(leader) }
	})
}

func TestTheLeaderComesBackBlank(t *testing.T) {
	suffer(t, false, func(g *group, leader int) func() func() {
		return comesBack(g, leader, func() { g.members[leader].Blank(g.secrets) })
	})
}

func TestTheLeaderComesBackRolledBack(t *testing.T) {
	suffer(t, false, func(g *group, leader int) func() func() {
		// A file may be replaced while it is being copied, so the copy is made again until none is.
		g.host.Shell("until rm -rf %[2]s/image && cp -a %[1]s %[2]s/image; do :; done", g.members[leader].Data, g.host.Logs)
		time.Sleep(3 * time.Second)
		return comesBack(g, leader, func() { g.host.Shell("rm -rf %[1]s; mv %[2]s/image %[1]s", g.members[leader].Data, g.host.Logs) })
	})
}

func TestTheMainEncoderIsKilled(t *testing.T) {
	suffer(t, false, func(g *group, _ int) func() func() {
		return func() func() {
			g.mu.Lock()
			main := g.turn
			g.mu.Unlock()
			g.encoders[main].Kill()
			return func() { g.startEncoder(main) }
		}
	})
}

// The processes are killed, and the machine keeps what they had written. The ledger's model test loses that too.
func TestAllThreeLosePower(t *testing.T) {
	suffer(t, true, func(g *group, _ int) func() func() {
		return func() func() {
			for _, p := range g.origins {
				p.Signal(syscall.SIGKILL)
			}
			time.Sleep(2*time.Second + rand.N(10*time.Second))
			for i, p := range g.origins {
				<-p.Gone
				g.startOrigin(i)
			}
			return func() {}
		}
	})
}

// suffer makes a fault again and again, each time at a random point between two segments.
func suffer(t *testing.T, outage bool, prepare fault) {
	g := newGroup(t)
	a := gather(g, *groupViewers, func(i int) int { return 1 + i%4 })
	var untilNext, heldBack []time.Duration
	for range *rounds {
		strike := prepare(g, g.awaitWhole())
		time.Sleep(rand.N(groupSegment))
		began := time.Now()
		restore := strike()
		back := time.Now()
		time.Sleep(groupDelay + 2*groupSegment)
		after := g.since(began)
		if len(after) == 0 {
			t.Fatal("nothing has been announced since the fault")
		} else if outage {
			began, after = back, g.since(back)
		}
		untilNext = append(untilNext, after[0].at.Sub(began))
		heldBack = append(heldBack, max(0, after[0].at.Sub(after[0].due)+groupDelay, after[1].at.Sub(after[1].due)+groupDelay))
		restore()
		a.awaitPictures(3)
	}
	time.Sleep(groupDelay)
	skipped := a.check(outage)

	all := g.since(time.Time{})
	for i, next := range all[1:] {
		if step := next.due.Sub(all[i].due); next.seq != all[i].seq+1 {
			t.Errorf("number %d was announced after %d", next.seq, all[i].seq)
		} else if !outage && (step-groupSegment).Abs() > groupSegment/100 {
			t.Errorf("segment %d was due %v after the one before", next.seq, step)
		}
	}
	if outage {
		t.Logf("from the return of power to the next announcement: %s; the most that a viewer skipped in all: %d", spread(untilNext), skipped)
	} else {
		t.Logf("from the fault to the next announcement: %s; a segment was held back by: %s", spread(untilNext), spread(heldBack))
	}
}

func spread(times []time.Duration) string {
	slices.Sort(times)
	n := len(times)
	return fmt.Sprintf("median %.2f s, worst %.2f s", (times[(n-1)/2]+times[n/2]).Seconds()/2, times[n-1].Seconds())
}
