package store

import (
	"context"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

func TestRegularSavesLeaveASlowDiskMostlyFreeAndEndWithOneMore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), 100*time.Second)
		defer stop()
		var busy time.Duration
		var ended bool
		Regularly(ctx, time.Second, func() {
			busy, ended = busy+400*time.Millisecond, ctx.Err() != nil
			time.Sleep(400 * time.Millisecond)
		})
		if busy < 4*time.Second || busy > 10*time.Second || !ended {
			t.Errorf("it took %v of 100 s; a save after the end: %v", busy, ended)
		}
	})
}
