package ingest

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"
)

// A request may be slow because the line is, or a disk, or because a standby's is being held. To send the segment to
// a second member would then only make things worse. So a slow member is probed, and left only if it is gone.

const (
	// probeEvery is how long a request is open before each probe.
	probeEvery = 150 * time.Millisecond
	// probePatience is how long a member may leave one unanswered before the others are probed too.
	probePatience = 200 * time.Millisecond
	// probeTimeout gives up on a member that has lost its power with a request open, even if there is no other.
	probeTimeout = 2 * time.Second
)

var errSilent = errors.New("cannot reach the origin: it has stopped answering")

// do makes a request of each member in turn, beginning with the last that answered, until one gives the
// broadcast's answer. The error is one that is not [Passing] only if every member has refused for good.
func (c *Client) do(ctx context.Context, r request, into any) (err error) {
	member := int(c.current.Load())
	for range c.members {
		next, failure := c.attempt(ctx, member, r, into)
		if status := statusOf(failure); failure == nil || status == http.StatusGone || status == http.StatusPreconditionFailed || status == http.StatusTooManyRequests {
			c.current.Store(int32(member))
			return failure
		}
		// A member's own word says more than that another cannot be reached.
		if err == nil || Passing(failure) && (!Passing(err) || statusOf(err) == 0) {
			err = failure
		}
		member = next
	}
	return err
}

// attempt makes a request of one member, for as long as that is there. It returns which to ask next.
func (c *Client) attempt(ctx context.Context, member int, r request, into any) (next int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heir := make(chan int, 1)
	go func() {
		for sleep(ctx, probeEvery) {
			if other, gone := c.probe(ctx, member); gone && ctx.Err() == nil {
				heir <- other
				cancel()
			}
		}
	}()
	if err = c.ask(ctx, member, r, into); err != nil && len(heir) > 0 {
		return <-heir, errSilent
	}
	return (member + 1) % len(c.members), err
}

// probe reports whether a member is gone, and if so which to ask in its place. It is if it cannot be reached,
// or if another answers and it still has not after as long again: on a line that is full, all are slow alike.
func (c *Client) probe(ctx context.Context, member int) (other int, gone bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	ping := func(member int) error {
		return c.ask(ctx, member, request{method: http.MethodGet, header: func() http.Header { return http.Header{} }}, new(description))
	}
	own, quicker := make(chan error, 1), make(chan int, len(c.members))
	go func() { own <- ping(member) }()
	for i := range c.members {
		go func() {
			if i == member || !sleep(ctx, probePatience) {
				return
			}
			if began := time.Now(); ping(i) == nil && sleep(ctx, time.Since(began)) {
				quicker <- i
			}
		}()
	}
	select {
	case other = <-quicker:
		return other, true
	case err := <-own: // one that refuses is there, and will answer the request too
		return (member + 1) % len(c.members), err != nil && statusOf(err) == 0
	}
}

// sleep reports whether a time has passed, or else that the context has ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}

const (
	// The system repeats a call that is not answered only after a second. So many calls, spread over that, find at once that a line is back.
	calls     = 4
	callEvery = time.Second / calls
)

type dialer func(ctx context.Context, network, address string) (net.Conn, error)

// staggered returns the outcome of the first of several calls to end.
func (dial dialer) staggered(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var conn net.Conn
	var err error
	var first sync.Once
	var all sync.WaitGroup
	for i := range time.Duration(calls) {
		all.Go(func() {
			if i > 0 && !sleep(ctx, i*callEvery) {
				return
			}
			c, failure := dial(ctx, network, address)
			first.Do(func() { conn, err, c = c, failure, nil })
			if cancel(); c != nil {
				c.Close()
			}
		})
	}
	all.Wait()
	return conn, err
}
