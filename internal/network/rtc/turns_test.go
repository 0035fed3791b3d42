package rtc

import (
	"cmp"
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/core/servers"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

// refusedSocket stands for one that the door resets.
func refusedSocket(_ string, ev transport.Events) transport.Pipe {
	time.AfterFunc(10*time.Millisecond, ev.Closed)
	return newSocket()
}

// queueUp calls until it is let in, as a viewer does. It returns how long that was after the first turn that it was told.
func queueUp(ctx context.Context, c *Caller, d servers.Direct) (late time.Duration, told bool) {
	var first time.Time
	for ctx.Err() == nil {
		in, turn := make(chan bool, 2), make(chan time.Duration, 1)
		pipe := c.Call("", d, transport.Events{Opened: func() { in <- true }, Message: func(transport.Lane, []byte) {}, Closed: func() { in <- false }})
		ok := <-in
		if pipe.Close(); ok {
			return time.Since(first), !first.IsZero()
		}
		c.Reserve(d, func(wait time.Duration) { turn <- wait })
		select {
		case wait := <-turn:
			first = cmp.Or(first, time.Now().Add(wait))
			select {
			case <-time.After(wait):
			case <-ctx.Done():
			}
		case <-time.After(time.Second):
		}
	}
	return 0, false
}

// crowd keeps the door's queue at least so long, and leaves no gaps in it.
func (l *lobby) crowd(length time.Duration) {
	gate, next := l.gate.Gate, 0
	step := func() {
		for wait, _ := gate.Queue(); wait < length; wait, _ = gate.Queue() {
			next++
			gate.Reserve(netip.AddrFrom4([4]byte{10, byte(next >> 16), byte(next >> 8), byte(next)}), node.Now()+time.Hour)
		}
		gate.Come(netip.MustParseAddr("192.0.2.1"), door.Pass{}, 10)
	}
	step()
	go func() {
		for ; l.t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
			step()
		}
	}()
}

// office has so many viewers come from one address, and demands that none is let in over some time after its turn.
func office(t *testing.T, d servers.Direct, size int, apart, most time.Duration) {
	var all sync.WaitGroup
	var waited atomic.Int32
	for i := range size {
		c := callerAt(0)
		c.Fallback = refusedSocket
		all.Go(func() {
			if late, told := queueUp(t.Context(), c, d); told && late > most {
				t.Errorf("viewer %d came in %v after its turn", i, late)
			} else if told {
				waited.Add(1)
			}
		})
		time.Sleep(apart)
	}
	if all.Wait(); !t.Failed() && int(waited.Load()) < size*3/4 {
		t.Errorf("only %d had to wait", waited.Load())
	}
}

func TestEachViewerAtOneAddressComesInWhenItWasTold(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 100_000)
		l.crowd(12 * time.Second)
		office(t, l.direct(), 60, 400*time.Millisecond, time.Second)
	})
}

func TestEveryKnockFromAnAddressThatReturnsItsStampsIsAnswered(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 100_000)
		l.crowd(12 * time.Second)
		for i := range 20 {
			c := callerAt(0)
			turn, _ := c.ask(l.direct())
			if c.book(l.direct(), turn); turn.trip >= knockHedge {
				t.Fatalf("knock %d had to be repeated", i)
			}
		}
	})
}

func TestTurnsOutlastAnOutageOfTheLine(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const from, lasts = 11 * time.Second, 12 * time.Second
		l, began := newLobby(t, "127.0.0.1:0", 100_000), time.Now()
		l.crowd(12 * time.Second)
		l.publish(Fingerprint([]byte("secret")), l.pathTo(0, func(bool, int) bool { return time.Since(began) > from && time.Since(began) < from+lasts }))
		c := callerAt(0)
		c.Fallback = func(url string, ev transport.Events) transport.Pipe {
			t.Error("it tried a socket")
			return refusedSocket(url, ev)
		}
		if late, told := queueUp(t.Context(), c, l.direct()); !told || late > lasts+3*time.Second {
			t.Errorf("it came in %v after its turn", late)
		}
	})
}

// The stream with the turn comes back after another, and one that the door had at first does not come back at all.
func TestTurnsOutlastARestartWhicheverStreamsComeBackFirst(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 100_000)
		for i := range byte(mostDesks) {
			l.reception.Host(uint64(i), []byte{i}, new(transport.SignalServer))
		}
		l.gate.Resume(12*time.Second, time.Millisecond)
		l.crowd(12 * time.Second)
		c := callerAt(0)
		turn, _ := c.ask(l.direct())
		turn.reserved, c.Fallback = true, refusedSocket
		c.keep(l.direct(), turn)

		l.reception.Close()
		l.gate.Close()
		time.Sleep(turn.Wait())
		next := newLobby(t, l.port.String(), 100_000)
		next.reception.Dismiss(next.board)
		next.reception.Host(2, []byte("another"), new(transport.SignalServer))
		next.crowd(time.Minute)
		time.AfterFunc(8*time.Second, func() { next.reception.Host(1, []byte("secret"), next.board) })
		if _, told := queueUp(t.Context(), c, l.direct()); told || node.Now()-turn.at() > 11*time.Second {
			t.Errorf("it came in %v after its turn, and was told another: %v", node.Now()-turn.at(), told)
		}
	})
}

// Otherwise it calls again, tries a socket, and books a second turn. A door that is slow to answer is then asked all the more.
func TestAViewerIsToldItsTurnBeforeItWouldCallAgainHoweverSlowTheKnock(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l, began := newLobby(t, "127.0.0.1:0", 100_000), time.Now()
		l.crowd(12 * time.Second)
		l.publish(Fingerprint([]byte("secret")), l.pathTo(0, func(bool, int) bool { return time.Since(began) < 500*time.Millisecond }))
		c, told := callerAt(0), make(chan time.Duration, 1)
		turn, ok := c.ask(l.direct())
		c.keep(l.direct(), turn)
		c.Reserve(l.direct(), func(wait time.Duration) { told <- wait })
		select {
		case <-told:
		case <-time.After(visit.FirstRetry):
			t.Errorf("it was not told. Its knock was answered: %v", ok)
		}
	})
}
