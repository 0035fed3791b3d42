package ingest

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/publish"
)

var quiet = slog.New(slog.DiscardHandler)

// direct is a transport with no socket, so that time can be virtual.
type direct func(http.ResponseWriter, *http.Request)

func (d direct) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	d(w, r)
	return w.Result(), nil
}

func clientOf(h direct) *Client {
	return &Client{HTTP: &http.Client{Transport: h}, base: "http://origin" + Path, token: token}
}

func TestAcknowledgedSegmentsOutliveTheDisk(t *testing.T) {
	f := stream.Format{Segment: 100 * time.Millisecond, Delay: 5 * time.Second, Ladder: format.Ladder}
	for _, more := range []int{0, 1} {
		t.Run(fmt.Sprint(more, " more to come"), func(t *testing.T) {
			t.Parallel()
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			defer stop()
			var viewer *stream.Manifest
			h, acked, again := watched(t, "final", f, true, &viewer), []uint32{}, []uint32{}
			feed := NewFeed(clientOf(func(w http.ResponseWriter, r *http.Request) { h.ServeHTTP(w, r) }), quiet)
			feed.Acked = func(_ Segment, ack Ack) {
				if acked = append(acked, ack.Seq); ack.Seq != 3 {
					return
				}
				h = watched(t, "final", f, false, &viewer)
				inner := h.Publish
				h.Publish = func(handover publish.Handover) (publish.Receipt, error) {
					r, err := inner(handover)
					if err == nil {
						if again = append(again, r.Seq); int(r.Seq) == 3+more {
							feed.Close()
						}
					}
					return r, err
				}
			}
			for i := range 3 + more {
				feed.Add(Synthetic(f, uint32(i)))
			}
			if err := feed.Run(ctx); err != nil || fmt.Sprint(again) != fmt.Sprint(acked) {
				t.Fatalf("%v were acknowledged, and the new disk has %v: %v", acked, again, err)
			}
		})
	}
}

// failing is a transport that may fail before or after the origin is reached.
type failing func(*http.Request) (*http.Response, error)

func (f failing) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestAReceiptOutlivesTheEncoder(t *testing.T) {
	for name, c := range map[string]struct {
		second  error // what befalls the first run's second segment, if it has one
		vouches bool
	}{
		"nothing was in flight":        {nil, true},
		"the origin was down":          {&net.OpError{Op: "dial", Err: io.EOF}, true},
		"a segment may have got there": {io.EOF, false},
	} {
		t.Run(name, func(t *testing.T) {
			h, dir := origin(t, "final", format, true), t.TempDir()
			inner, shown := h.Publish, publish.Handover{}
			h.Publish = func(handover publish.Handover) (publish.Receipt, error) {
				shown = handover
				return inner(handover)
			}
			run := func(second error) {
				ctx, stop := context.WithCancel(t.Context())
				defer stop()
				client := clientOf(nil)
				client.HTTP.Transport = failing(func(r *http.Request) (*http.Response, error) {
					if second != nil && strings.HasSuffix(r.URL.Path, "/1") {
						stop()
						return nil, second
					}
					return direct(h.ServeHTTP).RoundTrip(r)
				})
				feed := NewFeed(client, quiet)
				defer feed.Remember(dir)()
				if feed.Add(Synthetic(format, 1)); second != nil {
					feed.Add(Synthetic(format, 2))
				}
				feed.Close()
				feed.Run(ctx)
			}
			run(c.second)
			time.Sleep(publish.Floor(format))
			run(nil)
			if max(shown.Acked.Seq, shown.Earlier.Seq) != 1 || (shown.Acked.Seq == 1) != c.vouches {
				t.Fatalf("the second run showed %v as earlier, and %v as its own", shown.Earlier, shown.Acked)
			}
		})
	}
}

func TestAStandbyKeepsItsReceiptAndIsOverheard(t *testing.T) {
	slow := stream.Format{Segment: time.Minute, Delay: time.Minute, Ladder: []int{1}}
	h, overheard := origin(t, "final", slow, true), []uint32{}
	h.Overhear = func(handover publish.Handover) {
		overheard = append(overheard, max(handover.Acked.Seq, handover.Earlier.Seq))
	}
	feed := NewFeed(clientOf(h.ServeHTTP), quiet)
	feed.Acked = func(Segment, Ack) { h.feed = "another" }
	for range 3 {
		feed.Add([][]byte{nil})
	}
	feed.Close()
	if err := feed.Run(t.Context()); err != nil || fmt.Sprint(overheard) != "[1 1]" {
		t.Fatalf("overheard %v, %v", overheard, err)
	}
}

func TestSegmentsOfAnotherLengthAreRefused(t *testing.T) {
	c := clientOf(origin(t, "final", format, true).ServeHTTP)
	c.Length = 2 * format.Segment
	_, err := c.Put(t.Context(), Segment{"main", 0, time.Now(), Synthetic(format, 0)}, "")
	wantStatus(t, err, http.StatusBadRequest)
}

// The origin here is only the timetable's limit: a segment a second, and at most one ahead.
func TestALiveFeedThatStallsAndCatchesUpIsSoonLiveAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var next time.Time
		feed := NewFeed(clientOf(func(w http.ResponseWriter, _ *http.Request) {
			if now := time.Now(); now.Before(next.Add(-time.Second)) {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			} else if next.Before(now) {
				next = now
			}
			next = next.Add(time.Second)
			reply(w, Ack{})
		}), quiet)
		var behind time.Duration
		feed.Live, feed.Acked = true, func(s Segment, _ Ack) { behind = time.Since(s.Ready) }
		go func() {
			defer feed.Close()
			for i := range 30 {
				if feed.Add(nil); i == 10 {
					time.Sleep(6 * time.Second)
				} else if i < 10 || i > 15 {
					time.Sleep(time.Second)
				}
			}
		}()
		if err := feed.Run(t.Context()); err != nil || behind > time.Second {
			t.Fatalf("segments wait %v for their turn: %v", behind, err)
		}
	})
}

func TestASlowAcknowledgementDoesNotPutTheClockBack(t *testing.T) {
	feed := NewFeed(nil, quiet)
	if feed.setClock(time.Hour, 3*time.Second); feed.clock() != 0 {
		t.Errorf("a first answer that took 3 s gave the time as %v", feed.clock())
	}
	feed.setClock(time.Hour, time.Millisecond)
	if feed.setClock(time.Hour-3*time.Second, 3*time.Second); feed.clock() < time.Hour {
		t.Errorf("the clock has gone back to %v", feed.clock())
	}
}

// The segment after the last receipt was dropped, as after a 429 or a 410, so that receipt is not the next one's own.
func TestAcknowledgedSegmentsOutliveTheDiskThoughALaterOneWasDropped(t *testing.T) {
	f := stream.Format{Segment: 100 * time.Millisecond, Delay: 12 * time.Second, Ladder: format.Ladder}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	h, blank := origin(t, "final", f, true), origin(t, "final", f, false)
	feed := NewFeed(clientOf(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/2") {
			h = blank
			w.WriteHeader(http.StatusGone)
		} else if h.ServeHTTP(w, r); blank.Saved() == 2 {
			stop()
		}
	}), quiet)
	for i := range 4 {
		feed.Add(Synthetic(f, uint32(i)))
	}
	feed.Close()
	if feed.Run(ctx); blank.Saved() != 2 {
		t.Fatalf("2 segments were acknowledged, and the new disk's last is %d", blank.Saved())
	}
}

func TestAReceiptTellsOfAStandbyUntilThatHasCalled(t *testing.T) {
	slow := stream.Format{Segment: time.Minute, Delay: time.Minute, Ladder: []int{1}}
	h, unheard := origin(t, "final", slow, true), false
	put := func(feed string, index int, receipt string) Ack {
		ack, _ := clientOf(h.ServeHTTP).Put(t.Context(), Segment{feed, index, time.Now(), [][]byte{nil}}, receipt)
		return ack
	}
	alone := put("main", 0, "")
	put("standby", 0, "")
	beside := put("main", 1, alone.Receipt)

	h = origin(t, "final", slow, false)
	h.Publish = func(handover publish.Handover) (publish.Receipt, error) {
		unheard = handover.Unheard
		return publish.Receipt{}, publish.ErrListening
	}
	if put("main", 1, alone.Receipt); unheard {
		t.Error("a standby is waited for, though there was none")
	}
	for i, caller := range []string{"main", "restarted standby", "standby", "second standby"} {
		put(caller, 2, "")
		if put("main", 2, beside.Receipt); unheard != (i < 2) {
			t.Errorf("after a call from the %s, unheard is %v", caller, unheard)
		}
	}
}

// What an encoder has looked ahead at comes all at once, and the origin holds it back.
func TestTheEndOfAFileIsNotDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 250 * time.Millisecond
		next, taken := time.Now(), 0
		feed := NewFeed(clientOf(func(w http.ResponseWriter, _ *http.Request) {
			if time.Now().Before(next) {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			next, taken = next.Add(length), taken+1
			reply(w, Ack{})
		}), quiet)
		feed.Live, feed.client.Length = true, length
		for range 4 {
			feed.Add(nil)
		}
		time.AfterFunc(length, feed.Close)
		if err := feed.Run(t.Context()); err != nil || taken != 4 {
			t.Fatalf("%d of 4 were taken: %v", taken, err)
		}
	})
}
