package rtc

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/network/transport"
)

func TestKnocksEndASocketOnlyWhenItsMachineHasBeenAway(t *testing.T) {
	for _, away := range []time.Duration{0, 2500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			began, calls := time.Now(), new(atomic.Int32)
			c := &called{socket: newSocket(), dialer: &dialer{
				lookUp: func(context.Context, string, string) ([]netip.Addr, error) {
					return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, nil
				},
				call: func(ctx context.Context, _, _ string) (net.Conn, error) {
					if calls.Add(1); time.Since(began) < away {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					conn, _ := net.Pipe()
					return conn, nil
				},
			}}
			defer c.Close()
			c.hear()
			for c.knocks.aim("origin.example.org:443"); c.ctx.Err() == nil && time.Since(began) < time.Minute; time.Sleep(transport.KnockEvery) {
				c.Knock()
			}
			if ended := c.ctx.Err() != nil; away == 0 && (ended || calls.Load() != 1) {
				t.Errorf("a server that was only silent was called %d times; its socket ended: %t", calls.Load(), ended)
			} else if away > 0 && time.Since(began) > away+transport.KnockEvery {
				t.Errorf("the socket lasted %v after the machine was back", time.Since(began)-away)
			}
		})
	}
}
