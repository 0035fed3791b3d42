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
	ID    string // empty until the desk knows of a run
	Epoch time.Time
	Now   time.Duration
}

// line is one end of a call. The fabric has vouched for the other.
type line struct {
	conn net.Conn
	out  *gob.Encoder
	in   *gob.Decoder
}

func newLine(conn net.Conn) line { return line{conn, gob.NewEncoder(conn), gob.NewDecoder(conn)} }

func (l *line) exchange(ctx context.Context, q request, timeout time.Duration) (r reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	conn := l.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err = l.out.Encode(q); err == nil {
		err = l.in.Decode(&r)
	}
	return r, err
}

func (l *line) close() {
	if l.conn != nil {
		l.conn.Close()
	}
	*l = line{}
}

// Serve answers another host's call until it hangs up.
func (m *Muster) Serve(from int, conn net.Conn) {
	for l := newLine(conn); ; {
		var q request
		if l.in.Decode(&q) != nil {
			return
		}
		m.desk.answering.RLock()
		err := l.out.Encode(m.desk.answer(from, q))
		m.desk.answering.RUnlock()
		if err != nil {
			return
		}
	}
}

// desk holds what the other hosts have left with this one.
type desk struct {
	run atomic.Pointer[Run]
	// answering is held while a caller is owed a reply, so that the desk does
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

func (d *desk) answer(from int, q request) reply {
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

// attendance reports whether all the hosts are ready, and whether enough have
// called to make a run.
func (d *desk) attendance(cfg Config) (all, enough bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	all = len(d.present) == cfg.Hosts
	for _, ready := range d.present {
		all = all && ready
	}
	_, needed := d.present[cfg.Needed]
	return all, needed && len(d.present) > 1
}

func (d *desk) latest(fresh time.Duration) map[int][]byte {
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
func (d *desk) gather(ctx context.Context, hosts int, patience time.Duration) (map[int][]byte, error) {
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
