package settings

import (
	"strings"
	"testing"
	"time"
)

func TestLowDelayChoosesTheFormatAndTakesNoOther(t *testing.T) {
	c, err := Load("", []string{envPrefix + "LOW_DELAY=true"})
	f := c.Format()
	f.Ladder = []int{400}
	if err != nil || f.Segment != 400*time.Millisecond || f.Delay != 2200*time.Millisecond || c.checkStream(f) != nil {
		t.Errorf("it gives %+v, %v and %v", f, err, c.checkStream(f))
	}
	c.DelayMs = 3000
	if err := c.checkStream(f); err == nil || !strings.Contains(err.Error(), "low_delay") {
		t.Errorf("with delay_ms too, it says %v", err)
	}
}
