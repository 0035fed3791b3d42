package rtc

// Two servers that carry several streams have a connection for each, all between one pair of ports. A packet goes to whichever can
// decrypt it. A handshake's packets cannot be told apart, so the side that offers makes one at a time.

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/network/transport"
)

// turnWithin is longer than a handshake takes. Anyone can claim another's certificate, and so must not be able to hold up its turn for long.
const turnWithin = 2 * time.Second

// Share is one stream's part of a [Stack], for one endpoint. It counts what that sends, so that each can keep to an upload of its own.
type Share struct {
	*Stack
	sent, resent atomic.Int64 // on its connections
	common       atomic.Int64 // its part of all else, such as handshakes
}

// shares are those of a stack.
type shares struct {
	mu      sync.Mutex
	all     []*Share
	settled int64                               // the bytes that were left shares', or have been divided
	turns   map[[sha256.Size]byte]chan struct{} // by the far end's certificate; closed once that handshake is over
}

// Share adds one.
func (s *Stack) Share() *Share {
	s.shares.mu.Lock()
	defer s.shares.mu.Unlock()
	sh := &Share{Stack: s}
	s.shares.all = append(s.shares.all, sh)
	return sh
}

// Close gives the share up, and leaves the stack open. Close its endpoint first.
func (sh *Share) Close() error {
	s := &sh.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = slices.DeleteFunc(s.all, func(other *Share) bool { return other == sh })
	s.settled += sh.sent.Load()
	return nil
}

// Connect implements [transport.Stack].
func (sh *Share) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	return sh.adopt(sh.Stack.Connect(offer, ev))
}

// Revive implements [transport.Reviver].
func (sh *Share) Revive(kept []byte, ev transport.Events) transport.Conn {
	return sh.adopt(sh.Stack.Revive(kept, ev))
}

func (sh *Share) adopt(made transport.Conn) transport.Conn {
	if c, ok := made.(*conn); ok {
		c.share.Store(sh)
	}
	return made
}

// Sent is [Stack.Sent] for its connections, with an equal part of what left on no share's.
func (sh *Share) Sent() int64 {
	s := &sh.shares
	s.mu.Lock()
	defer s.mu.Unlock()
	rest := sh.Stack.Sent() - s.settled // first, so that a packet which is being counted is not taken for common
	for _, other := range s.all {
		rest -= other.sent.Load()
	}
	each := max(rest, 0) / int64(max(len(s.all), 1))
	for _, other := range s.all {
		other.common.Add(each)
		s.settled += each
	}
	return sh.sent.Load() + sh.common.Load()
}

// Resent is [Stack.Resent] for its connections.
func (sh *Share) Resent() int64 { return sh.resent.Load() }

// count takes a packet that is about to leave. It may be called on nil.
func (sh *Share) count(bytes int, resent bool) {
	if sh == nil {
		return
	}
	sh.sent.Add(int64(bytes))
	if resent {
		sh.resent.Add(int64(bytes))
	}
}

// awaitTurn returns once no other stream is shaking hands with a far end. The function that it returns says that this one has finished.
func (s *shares) awaitTurn(ctx context.Context, far [sha256.Size]byte) (done func()) {
	own := make(chan struct{})
	s.mu.Lock()
	ahead, several := s.turns[far], len(s.all) > 1
	if s.turns == nil {
		s.turns = map[[sha256.Size]byte]chan struct{}{}
	}
	s.turns[far] = own
	s.mu.Unlock()
	if ahead != nil && several {
		select {
		case <-ahead:
		case <-time.After(turnWithin):
		case <-ctx.Done():
		}
	}
	return sync.OnceFunc(func() {
		close(own)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.turns[far] == own {
			delete(s.turns, far)
		}
	})
}

// contenders appends the links that may own a packet from one address, given its ports from the oldest. Of each
// stream's, the oldest may still be in use, and the newest may be about to replace it. Each can decrypt only its own.
func contenders(links []*link, owners []*port) []*link {
	for i, p := range owners {
		same := func(q *port) bool { return q.link != nil && q.link.share.Load() == p.link.share.Load() }
		if p.link != nil && (!slices.ContainsFunc(owners[:i], same) || !slices.ContainsFunc(owners[i+1:], same)) {
			links = append(links, p.link)
		}
	}
	return links
}
