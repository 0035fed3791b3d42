package group

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"layermesh/internal/ledger"
)

const (
	// A lane's queue holds this much, and then one message more. More would be too old to matter by the time it left.
	mostQueuedBytes    = 64 << 20
	mostQueuedMessages = 4096
	// usualMessage is more than most segments take.
	usualMessage = 2 << 20
	// redialAfter is the least time from one attempt to the next, so that a member that is down costs little.
	redialAfter = 50 * time.Millisecond
	// A member that has the wrong key or name is tried less often, since each try is a whole handshake.
	refusedRedialAfter = 500 * time.Millisecond
	// forgetAfter is how long a member that cannot be reached is dialled with nothing to send it. It may have been retired.
	forgetAfter = time.Minute
)

var errSilent = errors.New("it has stopped answering")

// wire is a lane's connection. Each message on it follows its length, in four bytes. One of no length is a beat.
type wire struct {
	conn *tls.Conn
	sent *atomic.Int64
}

func (w wire) Write(p []byte) (int, error) { return counted{w.conn, w.sent}.Write(p) }

// Read fails if the other end is silent for too long. A slow line that is still delivering is not silent.
func (w wire) Read(p []byte) (int, error) {
	w.conn.SetReadDeadline(time.Now().Add(deadAfter))
	return w.conn.Read(p)
}

// cut ends the connection at once, with no goodbye to wait for, and drops what the system has yet to send.
func (w wire) cut() {
	if tcp, ok := w.conn.NetConn().(*net.TCPConn); ok {
		tcp.SetLinger(0)
	}
	w.conn.NetConn().Close()
}

func writeMessage(w io.Writer, message []byte) error {
	const record = 16<<10 - 4 // so a short message leaves in one packet, and a long one is not copied
	first := min(len(message), record)
	_, err := w.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message[:first]...))
	if err == nil && first < len(message) {
		_, err = w.Write(message[first:])
	}
	return err
}

func readMessage(r io.Reader) ([]byte, error) {
	var n uint32
	if err := binary.Read(r, binary.BigEndian, &n); err != nil {
		return nil, err
	} else if n > ledger.MaxMessageLen {
		return nil, fmt.Errorf("it sent a message of %d bytes", n)
	}
	// Room for a segment is made at once, and for a copy of the whole log as it arrives.
	message := bytes.NewBuffer(make([]byte, 0, min(n, usualMessage)+bytes.MinRead))
	_, err := io.CopyN(message, r, int64(n))
	return message.Bytes(), err
}

// sender is the queue of a lane to a member. The link's mutex guards it.
type sender struct {
	queue   [][]byte
	bytes   int
	used    time.Time
	problem error         // why there is no connection, once one has been tried
	ready   chan struct{} // there may be something in the queue
}

// Send queues a message, which must not be empty or written to again. It never waits.
func (l *Link) Send(to string, lane int, message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	r := route{to, lane}
	s := l.senders[r]
	if s == nil {
		s = &sender{ready: make(chan struct{}, 1)}
		l.senders[r] = s
		l.tasks.Go(func() { l.keepUp(r, s) })
	}
	if s.used = time.Now(); len(s.queue) >= mostQueuedMessages || s.bytes >= mostQueuedBytes {
		return
	}
	s.queue, s.bytes = append(s.queue, message), s.bytes+len(message)
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

// Problem says why a member cannot be reached. It is nil if it can, or has not been tried.
func (l *Link) Problem(member string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.senders[route{member, 0}]; s != nil {
		return s.problem
	}
	return nil
}

// keepUp dials a lane, and dials it again whenever it fails.
func (l *Link) keepUp(r route, s *sender) {
	for l.ctx.Err() == nil {
		began, wait := time.Now(), redialAfter
		c, err := l.dial(l.ctx, r.member, protocols[r.lane])
		if err == nil {
			l.note(r, s, nil)
			err = l.write(s, wire{c.(*tls.Conn), &l.sent})
		} else if _, network := errors.AsType[*net.OpError](err); !network {
			wait = refusedRedialAfter
		}
		if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded) {
			err = errSilent
		}
		if l.note(r, s, err) {
			return
		}
		l.pause(wait - time.Since(began))
	}
}

// note records how a lane is faring, and reports whether it has been given up.
func (l *Link) note(r route, s *sender, problem error) (forgotten bool) {
	l.mu.Lock()
	was := s.problem
	if s.problem = problem; problem != nil {
		s.queue, s.bytes = nil, 0 // what waited for a member that was away is out of date
	}
	if forgotten = problem != nil && time.Since(s.used) > forgetAfter; forgotten {
		delete(l.senders, r)
	}
	l.mu.Unlock()
	switch {
	case r.lane != 0 || l.ctx.Err() != nil:
	case problem != nil && (was == nil || errors.Is(problem, ErrOtherKey) && !errors.Is(was, ErrOtherKey)):
		l.cfg.Log.Warn("cannot reach a member", "member", r.member, "why", problem)
	case problem == nil && was != nil:
		l.cfg.Log.Info("reached a member", "member", r.member)
	}
	return forgotten
}

// next takes the oldest message from a queue, or returns nil.
func (l *Link) next(s *sender) (message []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(s.queue) > 0 {
		message, s.queue[0] = s.queue[0], nil
		s.queue, s.bytes = s.queue[1:], s.bytes-len(message)
	}
	return message
}

// write sends a lane's messages until the connection fails, and says why it did.
func (l *Link) write(s *sender, w wire) error {
	ctx, fail := context.WithCancelCause(l.ctx)
	context.AfterFunc(ctx, w.cut)
	l.tasks.Go(func() {
		_, err := io.Copy(io.Discard, w) // the other end's beats
		if err == nil {
			err = errors.New("it has hung up")
		}
		fail(err)
	})
	for beats := time.Tick(beatEvery); ctx.Err() == nil; {
		message := l.next(s)
		if message == nil {
			select {
			case <-beats:
			case <-s.ready:
				continue
			case <-ctx.Done():
				continue
			}
		}
		if err := writeMessage(w, message); err != nil {
			fail(err)
		}
	}
	return context.Cause(ctx)
}

// reader is the newest connection of a lane from a member.
type reader struct {
	end   context.CancelFunc
	ended chan struct{}
}

// read delivers a lane's messages until the connection fails, or a newer one replaces it.
func (l *Link) read(r route, w wire) {
	ctx, end := context.WithCancel(l.ctx)
	context.AfterFunc(ctx, w.cut)
	own := &reader{end, make(chan struct{})}
	l.mu.Lock()
	former := l.readers[r]
	l.readers[r] = own
	l.mu.Unlock()
	defer func() {
		end()
		close(own.ended)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.readers[r] == own {
			delete(l.readers, r)
		}
	}()
	l.tasks.Go(func() {
		for ; ctx.Err() == nil && writeMessage(w, nil) == nil; l.pause(beatEvery) {
		}
	})
	if former != nil { // nothing of its must be delivered after anything of this one's
		former.end()
		<-former.ended
	}
	for {
		message, err := readMessage(w)
		if err != nil {
			return
		} else if len(message) > 0 {
			l.cfg.Receive(r.member, r.lane, message)
		}
	}
}
