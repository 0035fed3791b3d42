package encode

import (
	"context"
	"slices"
	"sync"

	"layermesh/internal/video/media"
)

// Reel gives frames to one [Reel.Run] after another. It keeps a film's until their segment has gone out, so each run begins where the last left off.
// Those of a live feed would be stale by then.
type Reel struct {
	Frames <-chan media.Frame
	Timing *Timing // if set, is shared with the reels that come before and after it

	mu    sync.Mutex
	kept  []media.Frame
	given int // of those, to this run
}

// next returns false once the frames or the context have ended.
func (r *Reel) next(ctx context.Context) (f media.Frame, ok bool) {
	if f, ok = r.again(); ok {
		return f, true
	}
	select {
	case f, ok = <-r.Frames:
	case <-ctx.Done():
	}
	if f.Stored {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.kept, r.given = append(r.kept, f), r.given+1
	}
	return f, ok
}

func (r *Reel) again() (f media.Frame, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ok = r.given < len(r.kept); ok {
		f, r.given = r.kept[r.given], r.given+1
	}
	return f, ok
}

// release forgets so many frames, which have gone out.
func (r *Reel) release(n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n = min(n, r.given)
	r.kept, r.given = slices.Delete(r.kept, 0, n), r.given-n
}
