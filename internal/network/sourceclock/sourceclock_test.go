package sourceclock

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

// Each second is a segment, and a third of those begin a new clock. Two encoders join at different times.
func TestTwoEncodersKnowHowFarApartTheyAreThroughAnyJumps(t *testing.T) {
	const seconds, joins = 200, 7
	rng := rand.New(rand.NewPCG(1, 2))
	var namers [2]Namer
	var names [2][seconds]string
	var ticks [seconds]int64
	var digests []string
	var own int64
	for n := range seconds {
		if own += ticksPerSecond; rng.IntN(3) == 0 {
			own, digests = rng.Int64N(1<<tickBits), nil
		}
		ticks[n], digests = own&(1<<tickBits-1), append(digests[max(len(digests)+1-mostDigests, 0):], fmt.Sprintf("%012x", n))
		for i := range min(1+n/joins, 2) {
			since := digests[max(len(digests)-(n+1-i*joins), 0):]
			names[i][n] = namers[i].Name(strings.Join(since, ","), int64(n+1000*i)*ticksPerSecond-ticks[n])
		}
	}
	for n := joins; n < seconds-4; n++ {
		for later := n; later <= n+4; later++ {
			d, shared := Between(ticks[n], names[0][n], ticks[later], names[1][later])
			if !shared || d != time.Duration(later-n)*time.Second || len(names[1][later]) > LongestName {
				t.Fatalf("from %s to %s is %v, and shared is %t", names[0][n], names[1][later], d, shared)
			}
		}
	}
}

func FuzzANameIsSharedWithItself(f *testing.F) {
	f.Add("a.b@12,c")
	f.Add("camera@10.0.0.1")
	f.Fuzz(func(t *testing.T, name string) {
		if _, shared := Between(0, name, 0, name); !shared && strings.Trim(name, ",") != "" {
			t.Error("it is not")
		}
	})
}
