package feed

// The pacer waits only briefly for sound, since the pictures that have waited then come in a rush. So if a live feed's sound is
// muxed far behind, its pictures are held back by that much before their decoder, evenly, for as long as it is open.

import (
	"context"
	"time"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/feed/source"
)

// The pacer absorbs a lag of up to mostUnheld. Of a longer one, it is left half as much.
const mostUnheld = time.Second

// heldFor returns how long after they have come the pictures are to be decoded. Whatever can be read ahead needs no holding.
func (r *run) heldFor() time.Duration {
	lag := r.line.Lag()
	if lag <= mostUnheld || r.Pace >= source.Playlist || r.Pace == source.Pulled && r.isReadAhead() {
		return 0
	}
	return lag - mostUnheld/2
}

// isReadAhead reports whether a stream has been read too much faster than it plays to be live.
func (r *run) isReadAhead() bool { return r.came.Run()-time.Since(r.opened) > mostAhead }

// hold waits until a piece is to be decoded, and reports whether a feed that cannot wait has been left too far behind. Meanwhile it keeps
// room for more, or the sound could not be read either.
func (r *run) hold(ctx context.Context, kind demux.Kind, p piece) (behind bool) {
	if kind != demux.Picture {
		return false
	}
	defer r.holding.Store(false)
	t, more := &r.tracks[kind], r.tracks[kind].coded
	for ctx.Err() == nil {
		left := r.heldFor() - r.Clock.Since(p.came)
		if left <= 0 {
			return r.Pace == source.Pushed && -left > mostBehind
		}
		r.holding.Store(true)
		select {
		case next, open := <-more:
			if open {
				t.ahead = append(t.ahead, next)
			} else {
				more = nil
			}
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
	return false
}

// unlessHolding returns a watchdog's function. While the pictures are being held, that only has it look again.
func (r *run) unlessHolding(again func(), bark func()) func() {
	return func() {
		if r.holding.Load() {
			again()
		} else {
			bark()
		}
	}
}
