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
	"layermesh/internal/network/extras"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/objectserver"
)

const (
	// The origin is asked for the reach no oftener than reachEvery. A member has pullWithin to answer.
	reachEvery = 2 * time.Second
	pullWithin = 2 * time.Second
	// keptCost is the memory that an object takes beyond its bytes.
	keptCost = 200
)

var errNoOrigin = errors.New("no origin has room, or answers")

// memory serves viewers who rewind. It keeps what the relay has carried, asks the origin once for anything else, and
// forgets what has gone longest unused. It implements [objectserver.Past].
type memory struct {
	id        stream.Identity
	limit     int
	allow     func(r *http.Request, layer, bytes int) bool
	transport http.RoundTripper
	flights   singleflight.Group

	mu      sync.Mutex
	origins []string // their pull addresses; the one that last answered is first
	names   objects.Names
	reach   objects.Reach
	reached time.Time // when the origin was last asked for that
	sure    bool      // it answered then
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
		m.origins, m.reached = origins, time.Time{}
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

// shut forgets a reach that has any segment up to the last of a match, since another has begun.
func (m *memory) shut(last uint32) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.reach.First <= last {
		m.reach, m.sure, m.reached = objects.Reach{}, false, time.Time{}
	}
}

func (m *memory) keep(o objects.Object, body []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.kept == nil {
		m.kept = map[objects.Object]*list.Element{}
	} else if old := m.kept[o]; old != nil { // a restored origin may have used the number again
		m.forget(old)
	}
	m.kept[o] = m.order.PushFront(keepsake{o, body})
	for m.size += cap(body) + keptCost; m.size > m.limit; {
		m.forget(m.order.Back())
	}
}

func (m *memory) forget(e *list.Element) {
	old := m.order.Remove(e).(keepsake)
	delete(m.kept, old.Object)
	m.size -= cap(old.body) + keptCost
}

func (m *memory) Allow(r *http.Request, layer, bytes int) bool { return m.allow(r, layer, bytes) }

// Reach waits for the origin only if nobody has asked lately.
func (m *memory) Reach(ctx context.Context) objects.Reach {
	if age := m.reachAge(); age > reachEvery {
		asked := m.flights.DoChan(objects.ReachName, func() (any, error) {
			if m.reachAge() <= reachEvery { // another has just asked
				return nil, nil
			}
			body, err := m.pull(objects.PastName+objects.ReachName, func(body []byte) bool { return len(body) == objects.ReachLen })
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.reached, m.sure = time.Now(), err == nil; m.sure {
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
	reach := m.reach
	reach.Doubtful = !m.sure
	return reach
}

func (m *memory) reachAge() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Since(m.reached)
}

func (m *memory) Find(ctx context.Context, o objects.Object) ([]byte, error) {
	body, err, _ := m.flights.Do(objects.Pass(nil).Name(o), func() (any, error) {
		m.mu.Lock()
		if held := m.kept[o]; held != nil {
			defer m.mu.Unlock()
			m.order.MoveToFront(held)
			return held.Value.(keepsake).body, nil
		}
		m.mu.Unlock()
		sound, err := m.test(ctx, o)
		if err != nil {
			return []byte(nil), err
		}
		body, err := m.pull(objects.PastName+m.name(o), sound)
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

// test returns the way to tell that an object is what was signed. Caches keep it for hours, so nothing else may be passed on.
func (m *memory) test(ctx context.Context, o objects.Object) (sound func([]byte) bool, err error) {
	if o.Kind == objects.Manifest {
		return func(body []byte) bool {
			signed, err := m.id.Open(body)
			return err == nil && signed.Seq == o.Seq
		}, nil
	}
	seg, err := m.manifest(ctx, o.Seq)
	if err == nil && o.Kind == objects.Sound {
		if all := extras.Commentaries(seg.Heading); o.Layer <= len(all) {
			return all[o.Layer-1].Is, nil
		}
		return nil, os.ErrNotExist
	}
	return func(body []byte) bool { return objects.Fill(m.id, seg, o.Layer, body) }, err
}

// manifest returns a segment with none of its blocks.
func (m *memory) manifest(ctx context.Context, seq uint32) (seg stream.Segment, err error) {
	raw, err := m.Find(ctx, objects.Object{Kind: objects.Manifest, Seq: seq})
	if err != nil {
		return seg, err
	}
	if seg.Manifest, err = m.id.Open(raw); err == nil {
		seg.Pieces = make([][]byte, seg.Manifest.Pieces())
	}
	return seg, err
}

// base returns a segment with its lowest layer.
func (m *memory) base(ctx context.Context, seq uint32) (stream.Segment, error) {
	seg, err := m.manifest(ctx, seq)
	if err != nil {
		return seg, err
	}
	body, err := m.Find(ctx, objects.Object{Kind: objects.Layer, Seq: seq, Layer: 1})
	if err == nil && !objects.Fill(m.id, seg, 1, body) {
		err = stream.ErrForged
	}
	return seg, err
}

// pull asks each origin in turn for an answer that is sound. An object does not exist if one says so, and none may have it.
func (m *memory) pull(name string, sound func([]byte) bool) ([]byte, error) {
	m.mu.Lock()
	origins, path := m.origins, m.names.Folder(objects.Layer)+name
	m.mu.Unlock()
	denied, unsure := false, false
	for i, origin := range origins {
		status, body := m.get(origin + path)
		denied, unsure = denied || status == http.StatusNotFound, unsure || status == objectserver.StatusLater || status == http.StatusOK
		if status == http.StatusOK && sound(body) {
			m.mu.Lock()
			defer m.mu.Unlock()
			m.origins = slices.Concat(origins[i:], origins[:i])
			return body, nil
		}
	}
	if denied && !unsure {
		return nil, os.ErrNotExist
	}
	return nil, errNoOrigin
}

// get returns the status 0 if no whole answer comes. Many viewers may be waiting for it, so none of them can cancel it.
func (m *memory) get(address string) (status int, body []byte) {
	reply, err := (&http.Client{Transport: m.transport, Timeout: pullWithin}).Get(address)
	if err != nil {
		return 0, nil
	}
	defer reply.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(reply.Body, stream.MaxSegmentBytes)); err != nil {
		return 0, nil
	}
	return reply.StatusCode, body
}

// setLimit changes how many bytes it may hold, from the next that it takes.
func (m *memory) setLimit(bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.limit = bytes
}
