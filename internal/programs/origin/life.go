package origin

import (
	"context"
	"errors"
	"slices"
	"sync"
)

// life is the span of a server or a channel: its tasks, and what it must let go of after them.
type life struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	tasks   sync.WaitGroup
	closers []func()
}

// begin starts one that ends only by fail.
func (l *life) begin(ctx context.Context) {
	l.ctx, l.fail = context.WithCancelCause(context.WithoutCancel(ctx))
}

// onClose adds a step to closing. Steps run in reverse, like deferred calls.
func (l *life) onClose(step func()) { l.closers = append(l.closers, step) }

// close ends it, and returns why it had failed, if it had.
func (l *life) close() error {
	l.fail(nil)
	l.tasks.Wait()
	for _, step := range slices.Backward(l.closers) {
		step()
	}
	l.closers = nil
	if err := context.Cause(l.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}
