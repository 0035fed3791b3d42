package encode

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"layermesh/internal/video/ffmpeg"
)

const (
	// hungSeconds is how long no worker may take a frame or give a fragment. The rest soon wait for one that hangs.
	hungSeconds = 10
	// drainSeconds is the same once the frames have ended, when a slow preset has a whole segment to finish.
	drainSeconds = 60
)

// ErrHung says that an ffmpeg stopped working, as a graphics driver's may, and was killed.
var ErrHung = errors.New("an ffmpeg that encodes has hung")

// watchdog notices when the workers stand still through no fault of anything else.
type watchdog struct {
	moved    atomic.Bool
	excused  atomic.Int32 // how many waits there are for a frame, or for a segment to be taken
	draining atomic.Bool
}

// excuse lasts until the function that it returns is called.
func (d *watchdog) excuse() (end func()) {
	d.excused.Add(1)
	return func() { d.excused.Add(-1) }
}

// watch counts ticks rather than time, so that a pause of the whole program counts as one.
func (d *watchdog) watch(ctx context.Context, clock ffmpeg.Clock, fail context.CancelCauseFunc) {
	for still := 0; still < hungSeconds || d.draining.Load() && still < drainSeconds; {
		tick, stop := clock.WithTimeout(ctx, time.Second)
		<-tick.Done()
		stop()
		if ctx.Err() != nil {
			return
		}
		if still++; d.moved.Swap(false) || d.excused.Load() > 0 {
			still = 0
		}
	}
	fail(ErrHung)
}
