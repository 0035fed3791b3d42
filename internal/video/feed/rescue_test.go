package feed

import (
	"context"
	"slices"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/video/feed/source"
	"layermesh/internal/video/media"
	"layermesh/internal/video/timed"
)

func TestTimedDataStaysInOrderWhenFramesAreDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var got []byte
		frames := 0
		take := each(func(f media.Frame) {
			for frames++; len(f.Events) > 0; f.Events = f.Events[1:] {
				got = append(got, f.Events[0].Data...)
			}
		})
		slow := func(ctx context.Context, c media.Cadence, frames <-chan media.Frame) error {
			time.Sleep(2500 * time.Millisecond)
			return take(ctx, c, frames)
		}
		a := &onAir{feed: &feed{Config: Config{Meter: new(Meter)}, source: new(source.Source), log: quiet, consume: slow}, ctx: t.Context()}
		for n := range byte(100) {
			f := media.Frame{Events: []timed.Event{{Kind: timed.ID3, Data: []byte{n}}}}
			a.emit(source.Pushed, media.NewCadence(25, time.Second), f, false, false)
			time.Sleep(time.Second / 25)
		}
		close(a.frames)
		if <-a.consumed; frames != 75 || len(got) != 100 || !slices.IsSorted(got) {
			t.Errorf("%d frames had the events %v", frames, got)
		}
	})
}
