// Package bubble runs a test on the clock of testing/synctest, in a way that the race detector survives.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test]. A bubble's timers share one context of the race detector, which crashes if two threads
// fire them at once (go.dev/issue/78156). So under it the process keeps to one thread from then on, as other bubbles may be running.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if raced {
		runtime.GOMAXPROCS(1)
	}
	synctest.Test(t, test)
}
