package seeding

import (
	"testing"
	"time"
)

func TestSeedingIsChargedInFullButNeverBeyondWhatItCanSpare(t *testing.T) {
	const rate, tick = 1_000_000, 20 * time.Millisecond
	for _, spent := range []int{rate / 2, 10 * rate} {
		l, charged := reserveGuard{rate: rate}, 0
		for now := time.Hour; now < time.Hour+10*time.Second; now += tick {
			charged += l.collect(now, spent/int(time.Second/tick))
		}
		if want := 10 * min(spent, rate); charged < want*99/100 || charged > want*101/100 {
			t.Errorf("of %d bytes a second, %d were charged in 10 s", spent, charged)
		}
	}
}
