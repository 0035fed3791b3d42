package ingest

import (
	"context"
	"errors"
	"net/http"
	"time"

	"layermesh/internal/network/node"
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
		for node.Sleep(ctx, probeEvery) {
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
			if i == member || !node.Sleep(ctx, probePatience) {
				return
			}
			if began := time.Now(); ping(i) == nil && node.Sleep(ctx, time.Since(began)) {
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
