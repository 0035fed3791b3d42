// Package impure breaks every rule of the core, to show that the test can tell.
package impure

import (
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

var clock = time.Now

func f(m map[int]int, n *atomic.Int64, c chan int) {
	go clock()
	for k := range m {
		n.Add(int64(rand.IntN(k)))
	}
	for k := range maps.Keys(m) {
		c <- k
	}
}
