package ingest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

var (
	unlogged = slog.New(slog.DiscardHandler)
	usual    = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{8}}
)

// wire carries requests with no socket, so that they can be made in virtual time.
type wire func(*http.Request) (*http.Response, error)

func (w wire) RoundTrip(r *http.Request) (*http.Response, error) { return w(r) }

// handOver passes a request to a handler, and waits for the answer or for the request's end.
func handOver(h http.Handler, r *http.Request) (*http.Response, error) {
	answer := make(chan *http.Response, 1)
	go func() {
		w := httptest.NewRecorder()
		h.ServeHTTP(w, r)
		answer <- w.Result()
	}()
	select {
	case got := <-answer:
		return got, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func clientOver(addresses string, w wire) *Client {
	c, _ := NewClient(addresses, "secret")
	c.HTTP.Transport = w
	return c
}

func clientOn(h http.HandlerFunc) *Client {
	return clientOver(DefaultURL, func(r *http.Request) (*http.Response, error) { return handOver(h, r) })
}

// station is an origin with a real ledger, in virtual time. It fails the test if a number is reused.
type station struct {
	*testing.T
	handler Handler
	saving  func() time.Duration // how long the next job takes

	mu        sync.Mutex
	ledger    *ledger.Ledger // nil while it is down
	disk      *store.Mem
	video     map[uint32][]byte        // of the broadcast
	announced map[uint32]time.Duration // since the last start, and how long each then had to spread
}

func withStation(t *testing.T, test func(*station)) {
	bubble.Test(t, func(t *testing.T) {
		s := &station{T: t, saving: func() time.Duration { return time.Millisecond }}
		s.handler = Handler{Token: "secret", Ledger: s}
		s.boot("final", true, &store.Mem{})
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			for sleep(ctx, 20*time.Millisecond) {
				s.with(func(l *ledger.Ledger) { l.Wake(s.now()) })
			}
		}()
		test(s)
		stop()
		s.stop()
		time.Sleep(time.Minute) // for requests and jobs to end
	})
}

func (s *station) now() mesh.Time { return mesh.Time(time.Now().UnixNano()) }

func (s *station) with(f func(*ledger.Ledger)) (up bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ledger != nil {
		f(s.ledger)
	}
	return s.ledger != nil
}

func (s *station) stop() { s.with(func(*ledger.Ledger) { s.ledger = nil }) }

func (s *station) boot(name string, isNew bool, disk *store.Mem) {
	s.mu.Lock()
	defer s.mu.Unlock()
	cfg := ledger.Config{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Name: name, Format: usual, New: isNew, Boot: "boot"}
	var err error
	if s.ledger, err = ledger.Open(s.now(), cfg, disk, s, rand.New(rand.NewPCG(1, 1))); err != nil {
		s.Fatal(err)
	}
	if name != s.handler.Stream.Name {
		s.handler.Stream, s.video = cfg.Identity(), map[uint32][]byte{}
	}
	s.disk, s.announced = disk, map[uint32]time.Duration{}
}

func (*station) Send(string, ledger.Lane, []byte) {}
func (*station) Notify(stream.Notice)             {}
func (*station) Post(stream.Bulletin)             {}

func (s *station) Save(job func(store.FS) error) {
	asked := s.ledger
	time.AfterFunc(s.saving(), func() {
		s.with(func(l *ledger.Ledger) {
			if l == asked {
				l.Saved(s.now(), job(s.disk))
			}
		})
	})
}

func (s *station) Announce(seg stream.Segment) {
	video := slices.Concat(seg.Layer(0)...)
	if was, used := s.video[seg.Seq]; used && !bytes.Equal(was, video) {
		s.Errorf("number %d was used again", seg.Seq)
	}
	s.video[seg.Seq], s.announced[seg.Seq] = video, seg.Due-s.now()
}

func (s *station) Status() (st ledger.Status) {
	s.with(func(l *ledger.Ledger) { st = l.Status(s.now()) })
	return st
}

func (s *station) Submit(h ledger.Handover) (got ledger.Receipt, err error) {
	h.Clock = 0 // the encoder keeps that by the machine's time, which is not virtual
	done := make(chan error, 1)
	s.with(func(l *ledger.Ledger) {
		l.Submit(s.now(), h, func(r ledger.Receipt, err error) { got = r; done <- err })
	})
	select {
	case err := <-done:
		return got, err
	case <-time.After(2 * ledger.LongestHold):
		return ledger.Receipt{}, ledger.ErrBusy
	}
}

func (s *station) roundTrip(r *http.Request) (*http.Response, error) {
	if !s.with(func(*ledger.Ledger) {}) {
		return nil, errSilent
	}
	return handOver(&s.handler, r)
}

func (s *station) feed() *Feed {
	f := NewFeed(clientOver(DefaultURL, s.roundTrip), unlogged)
	f.Live = true
	return f
}

// film runs a feed with so many new segments, one a second. The first byte of each counts them.
func (s *station) film(f *Feed, n int) {
	f.closed = false
	go func() {
		defer f.Close()
		for i := range n {
			f.Add([][]byte{append([]byte{byte(i)}, f.name...)})
			time.Sleep(usual.Segment)
		}
	}()
	if err := f.Run(s.Context()); err != nil {
		s.Error(err)
	}
}

func (s *station) numbers() (all []uint32) {
	s.with(func(*ledger.Ledger) { all = slices.Sorted(maps.Keys(s.announced)) })
	return all
}

func (s *station) wantNumbers(want ...uint32) {
	s.Helper()
	if got := s.numbers(); !slices.Equal(got, want) {
		s.Fatalf("it has announced %v, not %v", got, want)
	}
}
