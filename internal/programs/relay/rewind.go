package relay

import (
	"bytes"
	"container/list"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
)

const (
	// The origin is asked for the reach no oftener than reachEvery, and only while viewers ask. A member has pullWithin to answer.
	reachEvery = 2 * time.Second
	pullWithin = 2 * time.Second
	// keptCost is the memory that an object takes beyond its bytes.
	keptCost = 200
)

var errNoOrigin = errors.New("no origin has room, or answers")

// memory serves viewers who rewind. It keeps what the relay has carried, asks the origin once for anything else, and
// forgets what has gone longest unused. It implements [objectserver.Past].
type memory struct {
	limit   int
	allow   func(r *http.Request, layer, bytes int) bool
	flights singleflight.Group

	mu      sync.Mutex
	origins []string // their pull addresses; the one that last answered is first
	names   objects.Names
	reach   objects.Reach
	reached time.Time // when the origin was last asked for that
	kept    map[objects.Object]*list.Element
	order   list.List // of kept, most lately used first
	size    int
}

type keepsake struct {
	objects.Object
	body []byte
}

// pullFrom gives it the origins, and their names for objects.
func (m *memory) pullFrom(origins []string, names objects.Names) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.names = names; !slices.Equal(slices.Sorted(slices.Values(origins)), slices.Sorted(slices.Values(m.origins))) {
		m.origins = origins
	}
}

// add keeps the lowest layers of a segment that has fallen due.
func (m *memory) add(seg stream.Segment, layers int) {
	m.keep(objects.Object{Kind: objects.Manifest, Seq: seg.Seq}, bytes.Clone(seg.Raw))
	for j := range layers {
		m.keep(objects.Object{Kind: objects.Layer, Seq: seg.Seq, Layer: j + 1}, bytes.Join(seg.Layer(j), nil))
	}
	for i, track := range seg.Annex {
		if track != nil {
			m.keep(objects.Object{Kind: objects.Sound, Seq: seg.Seq, Layer: i + 1}, track)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.reach.First > 0 { // so that the reach grows while the origin is away
		m.reach.Last = max(m.reach.Last, seg.Seq)
	}
}

func (m *memory) keep(o objects.Object, body []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.kept == nil {
		m.kept = map[objects.Object]*list.Element{}
	} else if m.kept[o] != nil {
		return
	}
	m.kept[o] = m.order.PushFront(keepsake{o, body})
	for m.size += cap(body) + keptCost; m.size > m.limit; {
		oldest := m.order.Remove(m.order.Back()).(keepsake)
		delete(m.kept, oldest.Object)
		m.size -= cap(oldest.body) + keptCost
	}
}

func (m *memory) Allow(r *http.Request, layer, bytes int) bool { return m.allow(r, layer, bytes) }

// Reach waits for the origin only if nobody has asked lately.
func (m *memory) Reach(ctx context.Context) objects.Reach {
	if age := m.reachAge(); age > reachEvery {
		asked := m.flights.DoChan(objects.ReachName, func() (any, error) {
			if m.reachAge() <= reachEvery { // another has just asked
				return nil, nil
			}
			body, err := m.pull(objects.PastName + objects.ReachName)
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.reached = time.Now(); err == nil {
				m.reach = objects.DecodeReach(body)
			}
			return nil, err
		})
		if age > 2*reachEvery+pullWithin {
			select {
			case <-asked:
			case <-ctx.Done():
			}
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.reach
}

func (m *memory) reachAge() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.reached)
}

func (m *memory) Find(_ context.Context, o objects.Object) ([]byte, error) {
	body, err, _ := m.flights.Do(objects.Pass(nil).Name(o), func() (any, error) {
		m.mu.Lock()
		if held := m.kept[o]; held != nil {
			defer m.mu.Unlock()
			m.order.MoveToFront(held)
			return held.Value.(keepsake).body, nil
		}
		m.mu.Unlock()
		body, err := m.pull(objects.PastName + m.name(o))
		if err == nil {
			m.keep(o, body)
		}
		return body, err
	})
	return body.([]byte), err
}

func (m *memory) name(o objects.Object) string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.names.Name(o)
}

// pull asks each origin in turn. An object does not exist if one says so, and none is only too busy to say.
func (m *memory) pull(name string) ([]byte, error) {
	m.mu.Lock()
	origins, path := m.origins, m.names.Folder(objects.Layer)+name
	m.mu.Unlock()
	var statuses []int
	for i, origin := range origins {
		status, body := get(origin + path)
		if statuses = append(statuses, status); status == http.StatusOK {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.origins = slices.Concat(origins[i:], origins[:i])
			return body, nil
		}
	}
	if slices.Contains(statuses, http.StatusNotFound) && !slices.Contains(statuses, http.StatusServiceUnavailable) {
		return nil, os.ErrNotExist
	}
	return nil, errNoOrigin
}

// get returns the status 0 if no whole answer comes. Many viewers may be waiting for it, so none of them can cancel it.
func get(address string) (status int, body []byte) {
	reply, err := (&http.Client{Timeout: pullWithin}).Get(address)
	if err != nil {
		return 0, nil
	}
	defer reply.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(reply.Body, stream.MaxSegmentBytes)); err != nil {
		return 0, nil
	}
	return reply.StatusCode, body
}
