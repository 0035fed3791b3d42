package ingest

import (
	"context"
	"net"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

func TestALineThatIsBackIsFoundBeforeTheSystemCallsAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		back := time.Now().Add(1100 * time.Millisecond)
		conn, err := dialer(func(ctx context.Context, _, _ string) (net.Conn, error) {
			for time.Now().Before(back) {
				if !sleep(ctx, time.Second) {
					return nil, ctx.Err()
				}
			}
			c, _ := net.Pipe()
			return c, nil
		}).staggered(t.Context(), "tcp", "")
		if conn == nil || time.Since(back) > callEvery {
			t.Errorf("%v after the line was back, it got %v", time.Since(back), err)
		}
	})
}
