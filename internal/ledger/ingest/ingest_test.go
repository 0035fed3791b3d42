package ingest

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
)

const token = "a token of some length"

var format = stream.Format{Segment: 100 * time.Millisecond, Delay: time.Second, Ladder: []int{8, 16}}

// origin is a Handler over a disk in memory.
func origin(t testing.TB, name string, f stream.Format, isNew bool) *Handler {
	return watched(t, name, f, isNew, new(*stream.Manifest))
}

// watched is an origin with a lone tracker, which holds the newest manifest and shows it.
func watched(t testing.TB, name string, f stream.Format, isNew bool, held **stream.Manifest) *Handler {
	cfg := publish.Config{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Name: name, Format: f, New: isNew}
	p, err := publish.Open(node.Now(), cfg, &store.Mem{})
	if err != nil {
		t.Fatal(err)
	}
	lacks := func(h publish.Handover) bool { return p.Lacks(node.Now(), h) }
	return &Handler{Stream: cfg.Identity(), Format: p.Format, Saved: p.Newest, Lacks: lacks, Token: token, Publish: func(h publish.Handover) (publish.Receipt, error) {
		if *held != nil {
			p.Vouch(node.Now(), *held)
		}
		r, err := p.Publish(node.Now(), h)
		if err == nil && (*held == nil || r.Seq > (*held).Seq) {
			*held = r.Segment.Manifest
		}
		return r.Receipt, err
	}}
}

func serve(t *testing.T, h http.Handler) *Client {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	c, err := NewClient(server.URL, token)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func wantStatus(t *testing.T, err error, status int) {
	t.Helper()
	if r, ok := errors.AsType[*Refusal](err); !ok || r.Status != status {
		t.Fatalf("got %v, want status %d", err, status)
	}
}

func TestFeedOutlastsLostRequestsLostRepliesAndALostDisk(t *testing.T) {
	var viewer *stream.Manifest
	h, requests := watched(t, "final", format, true, &viewer), 0
	var turn sync.Mutex // the request after an abort has a goroutine of its own
	c := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		turn.Lock()
		defer turn.Unlock()
		switch requests++; requests {
		case 2:
			panic(http.ErrAbortHandler)
		case 4, 7:
			h.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		case 8:
			h = watched(t, "final", format, false, &viewer)
		}
		h.ServeHTTP(w, r)
	}))
	feed := NewFeed(c, slog.New(slog.DiscardHandler))
	var got []uint32
	feed.Acked = func(_ Segment, ack Ack) { got = append(got, ack.Seq) }
	for i := range 8 {
		feed.Add(Synthetic(format, uint32(i)))
	}
	feed.Close()
	if err := feed.Run(t.Context()); err != nil || fmt.Sprint(got) != "[1 2 3 4 5 6 7 8]" {
		t.Fatalf("got %v, %v", got, err)
	}
}

func TestARequestThatWasHeldUpDoesNotMoveTheTimetable(t *testing.T) {
	f := stream.Format{Segment: 100 * time.Millisecond, Delay: 2 * time.Second, Ladder: format.Ladder}
	h, requests := origin(t, "final", f, true), 0
	c := serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if requests++; requests == 2 {
			time.Sleep(f.Delay / 2) // as in the buffers of a frozen origin
		}
		h.ServeHTTP(w, r)
	}))
	feed := NewFeed(c, slog.New(slog.DiscardHandler))
	var due []int64
	feed.Acked = func(_ Segment, ack Ack) { due = append(due, ack.DueMs) }
	feed.Add(Synthetic(f, 1))
	feed.Add(Synthetic(f, 2))
	feed.Close()
	if err := feed.Run(t.Context()); err != nil || due[1]-due[0] > f.Segment.Milliseconds()+1 {
		t.Fatalf("due at %v, %v", due, err)
	}
}

func TestRefusals(t *testing.T) {
	slow := stream.Format{Segment: time.Minute, Delay: time.Minute, Ladder: []int{1, 1}}
	c, ctx := serve(t, origin(t, "final", slow, true)), t.Context()
	put := func(c *Client, feed string, index int, receipt string, layers ...string) (Ack, error) {
		s := Segment{Feed: feed, Index: index, Ready: time.Now()}
		for _, l := range layers {
			s.Layers = append(s.Layers, []byte(l))
		}
		return c.Put(ctx, s, receipt)
	}
	if f, err := c.Format(ctx); err != nil || fmt.Sprint(f) != fmt.Sprint(slow) {
		t.Fatalf("got %v, %v", f, err)
	}
	ack, err := put(c, "main", 0, "", "base", "")
	if err != nil {
		t.Fatal(err)
	}
	_, err = put(c, "main", 0, "", "other", "")
	wantStatus(t, err, http.StatusConflict)
	_, err = put(c, "main", 1, "", "one layer")
	wantStatus(t, err, http.StatusBadRequest)
	_, err = put(c, "standby", 0, "", "base", "")
	wantStatus(t, err, http.StatusGone)
	put(c, "main", 1, "", "base", "")
	_, err = put(c, "main", 2, "", "base", "")
	wantStatus(t, err, http.StatusTooManyRequests)

	// A receipt from one broadcast says nothing of where another had got to.
	_, err = put(serve(t, origin(t, "replay", slow, false)), "main", 1, ack.Receipt, "base", "")
	wantStatus(t, err, http.StatusServiceUnavailable)

	c.token = "a guess"
	feed := NewFeed(c, slog.New(slog.DiscardHandler))
	feed.Add(Synthetic(slow, 1))
	wantStatus(t, feed.Run(ctx), http.StatusUnauthorized)
}

func TestStandbyTakesOverFromASilentFeed(t *testing.T) {
	f := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{1}}
	for name, c := range map[string]struct {
		waiting int // for how many of the first feed's segments
		heir    bool
		wait    time.Duration
	}{
		"one that was waiting":                  {waiting: 2, wait: 2 * time.Second},
		"one that has the last receipt":         {heir: true, wait: 2 * time.Second},
		"one that only the last receipt names":  {waiting: 1, wait: 5 * time.Second},
		"one that the first has never heard of": {wait: 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			h, last := origin(t, "final", f, true), Ack{}
			put := func(feed string, index int, receipt string) (Ack, error) {
				ready := time.Now().Add(time.Duration(index-4) * f.Segment)
				h.fresh = h.heard + 1 // it has not been held up
				return clientOf(h.ServeHTTP).Put(t.Context(), Segment{feed, index, ready, [][]byte{nil}}, receipt)
			}
			for i := range 3 {
				if i >= 3-c.waiting {
					put("standby", i, "")
				}
				last, _ = put("main", i, last.Receipt)
			}
			shown := map[bool]string{true: last.Receipt}[c.heir]
			h.heard = node.Now() - c.wait + f.Segment
			_, err := put("standby", 3, shown)
			wantStatus(t, err, http.StatusGone)
			h.heard = node.Now() - c.wait
			if ack, err := put("standby", 4, shown); err != nil || ack.Seq != 4 {
				t.Fatalf("got %v, %v", ack, err)
			}
		})
	}
}

func TestLongOutageKeepsTheSegmentInDoubtAndTheNewest(t *testing.T) {
	feed := NewFeed(nil, nil)
	for range 1000 {
		feed.Add(nil)
	}
	if q := feed.queue; len(q) != mostKept || q[0].Index != 0 || q[len(q)-1].Index != 999 {
		t.Fatalf("kept %d, from %d to %d", len(q), q[0].Index, q[len(q)-1].Index)
	}
}

func TestSyntheticCarriesOnTheTimetable(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	slow := stream.Format{Segment: time.Second, Delay: time.Minute, Ladder: []int{8}}
	last := publish.Receipt{Seq: 7, Due: node.Now() + slow.Delay - 3*time.Second}
	Synthesize(ctx, slow, last, func(h publish.Handover) (publish.Receipt, error) {
		last = publish.Receipt{Seq: last.Seq + 1, Due: last.Due + slow.Segment}
		if h.Handed+slow.Delay != last.Due || !bytes.Equal(h.Layers[0], Synthetic(slow, last.Seq)[0]) {
			t.Errorf("segment %d is not the one that was next", last.Seq)
		}
		if last.Seq == 9 {
			stop()
		}
		return last, nil
	})
}

func FuzzHandler(f *testing.F) {
	f.Add("main/1", "2,3", "40", "1f.7.9000", "hello")
	f.Add("", "4294967295,1", "-1", "..", "")
	f.Fuzz(func(t *testing.T, id, layers, age, receipt, body string) {
		r := httptest.NewRequest(http.MethodPut, Path, strings.NewReader(body))
		r.URL.Path += id
		r.Header = http.Header{"Authorization": {"Bearer " + token}, layersHeader: {layers}, ageHeader: {age}, receiptHeader: {receipt}}
		w := httptest.NewRecorder()
		origin(t, "final", format, true).ServeHTTP(w, r)
		if w.Code != http.StatusOK && strings.Count(w.Body.String(), "\n") != 1 {
			t.Fatalf("the refusal is not one line: %q", w.Body)
		}
	})
}
