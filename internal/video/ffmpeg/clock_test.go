package ffmpeg

import (
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

func TestALimitRunsOutByItsOwnClock(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		halfSpeed := func() time.Time { return began.Add(time.Since(began) / 2) }
		for want, clock := range map[time.Duration]Clock{time.Second: nil, 2 * time.Second: halfSpeed} {
			from := time.Now()
			ctx, stop := clock.WithTimeout(t.Context(), time.Second)
			<-ctx.Done()
			stop()
			if took := time.Since(from); took < want || took > want+leastWait {
				t.Errorf("it took %v, want %v", took, want)
			}
		}
	})
}

func TestATimerMayBeStoppedOrPutOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began, rang := time.Now(), make(chan time.Duration, 2)
		timer := Clock(nil).Timer(func() { rang <- time.Since(began) })
		timer.Reset(time.Second)
		timer.Stop()
		time.Sleep(2 * time.Hour)
		timer.Reset(time.Second)
		timer.Reset(time.Hour)
		if at := <-rang; at != 3*time.Hour {
			t.Errorf("it rang after %v", at)
		}
	})
}
