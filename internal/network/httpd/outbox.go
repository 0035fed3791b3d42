package httpd

import (
	"errors"
	"net"
	"net/http"
	"time"
)

const (
	// mostPosted bounds the writes that wait in one outbox.
	mostPosted = 1024
	// Such a socket reads shortReads more messages on each turn: as many as a visit has.
	shortReads = 16
	drainPoll  = 5 * time.Millisecond
)

var errOutboxFull = errors.New("too many writes are waiting")

// An Outbox has a connection's writes return at once. Each still takes its turn at the gate, which then sends it, in one
// packet with any others whose turns have come. So a socket that carries short messages needs no goroutine to write them.
type Outbox struct {
	conn *conn

	// Guarded by gate.mu.
	unsent  []byte
	cleared int  // of those bytes, which have had their turn
	turns   int  // that are waiting
	held    bool // so no turn has been asked for yet
	sending bool // the cleared bytes are being handed to the kernel
}

// NewOutbox gives a request's connection one, and returns nil if it did not come through a gate. Nothing leaves until Release.
func NewOutbox(r *http.Request) *Outbox {
	c := connOf(r)
	if c == nil || r.ProtoMajor != 1 {
		return nil
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	c.outbox = &Outbox{conn: c, held: true}
	c.readsPerTurn.Store(shortReads)
	return c.outbox
}

// Release lets what has been written so far leave together. It may be called on nil.
func (o *Outbox) Release() {
	if o == nil {
		return
	}
	o.conn.gate.mu.Lock()
	defer o.conn.gate.mu.Unlock()
	o.held = false
	o.queue(len(o.unsent))
}

// Busy changes the count of messages that have been read, and not yet dealt with. While the gate's connections
// have many, it gives no more turns. So those who are in finish before others come.
// The caller that has dealt with one also sends the replies, which saves waking the dispatcher. It may be called on nil.
func (o *Outbox) Busy(messages int) {
	if o == nil {
		return
	}
	g := o.conn.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unfinished += messages; messages < 0 {
		g.sendCleared()
	}
}

// Waiting returns how many writes have yet to have their turn, and how many bytes to leave.
func (o *Outbox) Waiting() (writes, bytes int) {
	o.conn.gate.mu.Lock()
	defer o.conn.gate.mu.Unlock()
	return o.turns, len(o.unsent)
}

// Drain waits, for at most so long, until the kernel has all that was written.
func (o *Outbox) Drain(patience time.Duration) {
	for _, bytes := o.Waiting(); bytes > 0 && patience > 0; _, bytes = o.Waiting() {
		time.Sleep(drainPoll)
		patience -= drainPoll
	}
}

// Hangup ends the connection with one packet, where TLS and TCP would take three to say goodbye.
// It does nothing, and reports false, if that might lose something that was written.
func (o *Outbox) Hangup() bool {
	c := o.conn
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	if c.state != released && (c.proxied || len(o.unsent) > 0 || c.usage().pending) {
		return false
	}
	c.abort()
	return true
}

func (o *Outbox) write(b []byte) (int, error) {
	o.conn.gate.mu.Lock()
	defer o.conn.gate.mu.Unlock()
	if o.conn.state != open {
		return 0, net.ErrClosed
	} else if o.turns >= mostPosted || len(o.unsent) >= mostPosted*leastTurn {
		return 0, errOutboxFull
	}
	if o.unsent = append(o.unsent, b...); !o.held {
		o.queue(len(b))
	}
	return len(b), nil
}

// queue asks for turns for so many more bytes, unless there is upload to spare and somebody is about to send them.
func (o *Outbox) queue(bytes int) {
	c, g := o.conn, o.conn.gate
	if cost := withHeaders(bytes); g.unfinished > 0 && o.turns == 0 && g.spares(cost) {
		g.charge(c, cost, cost)
		o.clear(bytes)
		return
	}
	for l := c.lane(); bytes > 0; bytes -= longestTurn {
		n := min(bytes, longestTurn)
		l.turns.Push(c.source, turn{conn: c, weight: max(withHeaders(n), leastTurn), cost: withHeaders(n), posted: n})
		o.turns++
	}
	signal(g.work)
}

// clear notes that so many bytes have been paid for.
func (o *Outbox) clear(bytes int) {
	if o.cleared += bytes; !o.sending {
		o.sending, o.conn.gate.cleared = true, append(o.conn.gate.cleared, o)
	}
}

// sendCleared sends all such bytes. It is called with gate.mu, and lets go of that meanwhile.
func (g *Gate) sendCleared() {
	for last := len(g.cleared) - 1; last >= 0; last = len(g.cleared) - 1 {
		o := g.cleared[last]
		g.cleared = g.cleared[:last]
		o.send(false)
	}
}

// send does so for one outbox. If that would block and it may not, it leaves the rest to a goroutine.
func (o *Outbox) send(mayBlock bool) {
	c, g := o.conn, o.conn.gate
	for o.cleared > 0 {
		b, n, err := o.unsent[:o.cleared], 0, error(nil)
		if g.mu.Unlock(); mayBlock {
			n, err = c.write(b)
		} else {
			n = c.offer(b)
		}
		c.wrote(n)
		if g.mu.Lock(); err != nil {
			c.abort()
			return
		}
		o.unsent, o.cleared = o.unsent[:copy(o.unsent, o.unsent[n:])], o.cleared-n
		if n < len(b) {
			go func() {
				g.mu.Lock()
				defer g.mu.Unlock()
				o.send(true)
			}()
			return
		}
	}
	o.sending = false
}
