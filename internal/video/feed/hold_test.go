package feed

import (
	"encoding/binary"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/feed/source"
)

const heldPictures, heldStep = 750, 40 * time.Millisecond

// waits returns for how long after it goes to its decoder each picture of a live feed must wait for its sound, and how long it was held.
func waits(t *testing.T, pace source.Pace, soundAt func(made time.Duration) time.Duration) (waited, held []time.Duration) {
	r := &run{feed: &feed{source: new(source.Source)}, Opening: source.Opening{Pace: pace}, ctx: t.Context()}
	r.prepare()
	began := time.Now()
	go func() {
		var stamps demux.Stamps
		coding, sound := &demux.Coding{Format: "flv"}, time.Duration(0)
		to := demux.Sink{Line: r.line, Came: &r.came, Put: func(kind demux.Kind, c *demux.Coding, data []byte) {
			if kind == demux.Picture {
				r.put(kind, c, data)
			}
		}}
		wrap := func(at time.Duration) []byte { return binary.BigEndian.AppendUint64(nil, uint64(at)) }
		for n := range time.Duration(heldPictures) {
			time.Sleep(time.Until(began.Add(n * heldStep)))
			for stamps.Put(demux.Picture, n*heldStep, coding, nil, wrap, to); soundAt(sound) <= n*heldStep; sound += heldStep {
				stamps.Put(demux.Sound, sound, coding, nil, wrap, to)
			}
		}
	}()
	for n := range time.Duration(heldPictures) {
		p := r.tracks[demux.Picture].take(r.ctx)
		if r.hold(r.ctx, demux.Picture, p) || binary.BigEndian.Uint64(p.data) != uint64(n*heldStep) {
			t.Fatalf("picture %d is dropped, or out of order", n)
		}
		waited, held = append(waited, soundAt(n*heldStep)-time.Since(began)), append(held, time.Since(p.came))
	}
	return waited, held
}

func TestPicturesAreHeldBackForSoundThatIsMuxedBehindThem(t *testing.T) {
	behind := func(d time.Duration) func(time.Duration) time.Duration {
		return func(made time.Duration) time.Duration { return made + d }
	}
	for name, c := range map[string]struct {
		soundAt  func(time.Duration) time.Duration
		mostHeld time.Duration
	}{
		"as is usual":  {behind(700 * time.Millisecond), 0},
		"by 2.6 s":     {behind(2600 * time.Millisecond), 2600 * time.Millisecond},
		"by 7 s":       {behind(7 * time.Second), 7 * time.Second},
		"in long runs": {func(made time.Duration) time.Duration { return made.Truncate(3*time.Second) + 3*time.Second }, 3 * time.Second},
		"by one stall": {func(made time.Duration) time.Duration {
			return map[bool]time.Duration{false: made, true: max(made, 8*time.Second)}[made >= 5*time.Second]
		}, 0},
	} {
		for _, pace := range []source.Pace{source.Pushed, source.Pulled} {
			bubble.Test(t, func(t *testing.T) {
				waited, held := waits(t, pace, c.soundAt)
				for n := heldPictures / 3; n < heldPictures; n++ {
					if waited[n] > mostUnheld || held[n] > c.mostHeld {
						t.Fatalf("%s: picture %d is held for %v, and its sound comes %v later", name, n, held[n], waited[n])
					}
				}
			})
		}
	}
}

// Known issue feed-late-sound (feed): If a live stream's sound is muxed over 2 s behind, it is silent for that long and a second more
// whenever it connects, and with `low_delay` loses that much video. If that is over 8 s, it stays silent.

func TestTheFirstPicturesAreHeldBackForTheirSoundToo(t *testing.T) {
	if known.Bug(t, "feed-late-sound", `its sound comes`) {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		if waited, _ := waits(t, source.Pushed, func(made time.Duration) time.Duration { return made + 3*time.Second }); waited[0] > mostRush {
			t.Errorf("its sound comes %v after the first picture", waited[0])
		}
	})
}
