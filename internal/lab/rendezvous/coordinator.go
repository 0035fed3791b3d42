package rendezvous

import (
	"context"
	"encoding/gob"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

type request struct {
	ID         string // of the caller's run, once it has one
	Ready      bool
	News, Part []byte
}

type reply struct {
	ID    string // empty until the coordinator knows of a run
	Epoch time.Time
	Now   time.Duration
}

// call is one end of a connection to a coordinator. The fabric has vouched for the other.
type call struct {
	conn net.Conn
	out  *gob.Encoder
	in   *gob.Decoder
}

func newCall(conn net.Conn) call { return call{conn, gob.NewEncoder(conn), gob.NewDecoder(conn)} }

func (l *call) exchange(ctx context.Context, q request, timeout time.Duration) (r reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn := l.conn
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	if err = l.out.Encode(q); err == nil {
		err = l.in.Decode(&r)
	}
	if !keep() { // it is about to be closed, which would cut the next exchange short
		return r, context.Cause(ctx)
	}
	return r, err
}

func (l *call) close() {
	if l.conn != nil {
		l.conn.Close()
	}
	*l = call{}
}

// Serve answers another host's call until it hangs up.
func (m *Member) Serve(from int, conn net.Conn) {
	for l := newCall(conn); ; {
		var q request
		if l.in.Decode(&q) != nil {
			return
		}
		m.coordinator.answering.RLock()
		err := l.out.Encode(m.coordinator.answer(from, q))
		m.coordinator.answering.RUnlock()
		if err != nil {
			return
		}
	}
}

// coordinator holds what the other hosts have left with this one.
type coordinator struct {
	run atomic.Pointer[Run]
	// answering is held while a caller is owed a reply, so that the coordinator does
	// not close on one that would then take its part to another.
	answering sync.RWMutex

	mu      sync.Mutex
	present map[int]bool // and whether ready
	news    map[int]news
	parts   map[int][]byte
	closed  bool
}

type news struct {
	at   time.Time
	text []byte
}

func (d *coordinator) answer(from int, q request) reply {
	d.mu.Lock()
	defer d.mu.Unlock()
	run := d.run.Load()
	switch {
	case run == nil && q.ID == "":
		d.present[from] = q.Ready
		return reply{}
	case run == nil || d.closed:
		return reply{}
	case q.ID != run.ID:
	case q.Part != nil:
		d.parts[from] = q.Part
	default:
		d.news[from] = news{time.Now(), q.News}
	}
	return reply{run.ID, run.Epoch, run.Now()}
}

// quorum reports whether all the hosts are ready, and whether enough have
// called to make a run.
func (d *coordinator) quorum(cfg Config) (all, enough bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	all = len(d.present) == cfg.Hosts
	for _, ready := range d.present {
		all = all && ready
	}
	_, needed := d.present[cfg.Needed]
	return all, needed && len(d.present) > 1
}

func (d *coordinator) latest(fresh time.Duration) map[int][]byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	texts := map[int][]byte{}
	for rank, n := range d.news {
		if time.Since(n.at) <= fresh {
			texts[rank] = n.text
		}
	}
	return texts
}

// gather returns the parts once all have come, or none has for some time.
func (d *coordinator) gather(ctx context.Context, hosts int, patience time.Duration) (map[int][]byte, error) {
	for had, since := 0, time.Now(); had < hosts && time.Since(since) < patience; {
		if err := sleep(ctx, poll); err != nil {
			return nil, err
		}
		d.mu.Lock()
		if len(d.parts) > had {
			had, since = len(d.parts), time.Now()
		}
		d.mu.Unlock()
	}
	d.answering.Lock()
	defer d.answering.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.closed = true
	return maps.Clone(d.parts), nil
}
