package downlink

import (
	"testing"
	"time"
)

func TestWhatARelaySendsCountsAgainstAStatedLimit(t *testing.T) {
	const limit = 50_000
	d := New(0, limit)
	d.Fetched(0, 0, make([]byte, limit))
	if early, late := d.Paced(time.Second, time.Second), d.Paced(2*time.Second, time.Second); early > 0 || late <= 0 {
		t.Errorf("after a second's worth, parents may be asked for %.0f bytes in that second, and %.0f in the next", early, late)
	}
}
