package archive

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"layermesh/internal/core/stream"
)

const (
	// lookEvery is how often the sources and the free space are looked at, if no segment comes.
	lookEvery = time.Second
	// A new segment is left alone for lull, in which it is acknowledged and its first copies leave. On one core, copying it at once delayed those by 2.5 ms.
	lull = 50 * time.Millisecond
	// After each write the disk is left alone for restRatio times as long as that took, so the ledger has three quarters of a slow one.
	restRatio = 3
	// Other members are asked for up to catchUpRate times the stream's rate, since that crosses the same line as the live video.
	catchUpRate = 3
)

// Archivist keeps an archive up with a ledger, and with the other members' archives. It is a [Source] of what has been kept.
type Archivist struct {
	Folder
	cfg     Config
	ledger  Source
	members Source
	wake    chan struct{}
	archive atomic.Pointer[Archive] // once it is open
	problem atomic.Pointer[error]
}

// NewArchivist returns one that does nothing until it is run.
func NewArchivist(cfg Config, ledger, members Source) *Archivist {
	return &Archivist{Folder: FolderOf(cfg.Root, cfg.Stream), cfg: cfg, ledger: ledger, members: members, wake: make(chan struct{}, 1)}
}

// Wake says that the ledger has just saved a segment, which is when its disk is least needed. It never waits.
func (k *Archivist) Wake() {
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

// Held implements [Source].
func (k *Archivist) Held(ctx context.Context, within Span) (Spans, error) {
	if a := k.archive.Load(); a != nil {
		return a.Held(ctx, within)
	}
	return k.Folder.Held(ctx, within)
}

// Status returns how the archive is faring.
func (k *Archivist) Status() (st Status) {
	if a := k.archive.Load(); a != nil {
		st = a.Status()
	}
	if problem := k.problem.Load(); problem != nil {
		st.Problem = *problem
	}
	return st
}

// Run goes on until the context ends.
func (k *Archivist) Run(ctx context.Context) {
	var asked time.Time // when the other members next may be
	for ctx.Err() == nil {
		wait := lookEvery
		a, err := k.open()
		if err == nil {
			err = k.follow(ctx, a)
		}
		if err == nil && time.Now().After(asked) {
			var length time.Duration
			length, err = k.catchUp(ctx, a)
			asked = time.Now().Add(length / catchUpRate)
		}
		if errors.Is(err, errChanged) {
			k.archive.Store(nil)
		} else {
			k.problem.Store(&err)
		}
		if rest := time.Until(asked); rest > 0 {
			wait = min(wait, rest)
		}
		select {
		case <-k.wake:
			time.Sleep(lull)
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

func (k *Archivist) open() (*Archive, error) {
	if a := k.archive.Load(); a != nil {
		return a, nil
	}
	a, err := Open(k.cfg)
	if err == nil {
		k.archive.Store(a)
	}
	return a, err
}

// follow copies from the ledger, oldest first, since that will be the first to go.
func (k *Archivist) follow(ctx context.Context, a *Archive) error {
	held, _ := k.ledger.Held(ctx, All) // one that cannot say has nothing
	for seq := range a.lacks(held).Numbers {
		if ctx.Err() != nil {
			return nil
		}
		if seg, err := k.ledger.Read(ctx, seq); err == nil {
			if err := gently(ctx, a, seg); err != nil {
				return err
			}
		}
	}
	return a.makeRoom(0, All.Last)
}

// catchUp copies one segment from the other members, and returns its length. It takes the newest, since viewers rewind to those first.
func (k *Archivist) catchUp(ctx context.Context, a *Archive) (time.Duration, error) {
	held, _ := k.members.Held(ctx, All) // those who are away are asked again
	lacking := a.lacks(held)
	for i, began := lacking.Len()-1, time.Now(); i >= 0 && time.Since(began) < lookEvery && ctx.Err() == nil; i-- {
		if seg, err := k.members.Read(ctx, lacking.At(i)); err == nil {
			return seg.Format.Segment, gently(ctx, a, seg)
		}
	}
	return 0, nil
}

func gently(ctx context.Context, a *Archive, seg stream.Segment) error {
	began := time.Now()
	err := a.Put(seg)
	select {
	case <-time.After(restRatio * min(time.Since(began), seg.Format.Segment)):
	case <-ctx.Done():
	}
	return err
}
