package feed

import (
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/media"
)

// follow reads a minute of a live source whose frames are there a second before they are due, but for an outage of 8 s.
// It returns how much further behind the source it ends than it began, and its longest wait for a frame after the first half.
func follow(t *testing.T, unwanted, sourceCatchesUp bool) (behind, starved time.Duration) {
	const length, outage = 40 * time.Millisecond, 8 * time.Second
	bubble.Test(t, func(*testing.T) {
		began := time.Now()
		a := &onAir{feed: &feed{}, due: began, frames: make(chan media.Frame, 50)}
		a.Unwanted = func() bool { return unwanted }
		for at := time.Duration(0); at < time.Minute; at += length {
			comes := at - time.Second
			if at >= 10*time.Second && sourceCatchesUp {
				comes = max(comes, 9*time.Second+outage)
			} else if at >= 10*time.Second {
				comes += outage
			}
			time.Sleep(time.Until(began.Add(comes)))
			if at > time.Minute/2 {
				starved = max(starved, time.Since(a.due))
			}
			a.awaitTurn(length, false)
			behind = time.Since(began) - at
		}
	})
	return behind, starved
}

func TestAnEncoderThatWasHeldUpCatchesUpWhileNothingGoesOut(t *testing.T) {
	for _, c := range []struct {
		unwanted, sourceCatchesUp bool
		want                      time.Duration
	}{{true, true, 0}, {false, true, 7 * time.Second}, {true, false, 7 * time.Second}} {
		behind, starved := follow(t, c.unwanted, c.sourceCatchesUp)
		if (behind-c.want).Abs() > 100*time.Millisecond || starved > 100*time.Millisecond {
			t.Errorf("%+v: it ended %v further behind, and waited up to %v for a frame", c, behind, starved)
		}
	}
}
