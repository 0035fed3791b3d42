package ingest

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
	"layermesh/internal/ledger"
	"layermesh/internal/network/programme"

	"layermesh/internal/network/node"
)

func TestAFeedOutlastsLostRequestsAndLostAnswersWithNoWarning(t *testing.T) {
	withStation(t, func(s *station) {
		var log strings.Builder
		var requests atomic.Int32
		s.film(NewFeed(clientOver(DefaultURL, func(r *http.Request) (*http.Response, error) {
			switch requests.Add(1) {
			case 4, 7:
				s.roundTrip(r)
				fallthrough
			case 2:
				return nil, io.EOF
			}
			return s.roundTrip(r)
		}), slog.New(slog.NewTextHandler(&log, nil))), 8)
		if s.wantNumbers(1, 2, 3, 4, 5, 6, 7, 8); log.Len() > 0 {
			s.Errorf("the log says: %s", &log)
		}
	})
}

func TestAfterALostDiskAFeedGivesBackItsSegmentsAndGoesOn(t *testing.T) {
	withStation(t, func(s *station) {
		time.AfterFunc(4500*time.Millisecond, s.loseDisk)
		time.AfterFunc(5500*time.Millisecond, func() {
			s.with(func(l *ledger.Ledger) {
				l.Amend(s.now(), ledger.Amendment{Order: &programme.Order{Action: programme.Start}}, func(error) {})
			})
		})
		s.film(s.feed(), 10)
		if got := s.numbers(); len(got) < 8 || got[4] != 5 || got[5] <= 6 {
			s.Errorf("it has announced %v", got)
		}
	})
}

func TestAStandbySaysSoOnceAndTakesOverWithNothingSkipped(t *testing.T) {
	withStation(t, func(s *station) {
		var log strings.Builder
		standby := s.feed()
		standby.log = slog.New(slog.NewTextHandler(&log, nil))
		go s.film(s.feed(), 10)
		time.Sleep(1600 * time.Millisecond)
		s.film(standby, 20)
		if text := log.String(); strings.Count(text, "\n") != 2 || !strings.Contains(text, "standing by") || !strings.Contains(text, "took over") {
			s.Errorf("the log says: %s", text)
		}
		if st := s.Status(); len(s.numbers()) != 22 || st.Turn != standby.name {
			s.Errorf("it has announced %v", s.numbers())
		}
	})
}

func TestAFeedLeavesAMemberThatIsGoneAndOnlySuchAOne(t *testing.T) {
	silence := func(r *http.Request) (*http.Response, error) {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	refuse := func(status int) wire {
		return func(r *http.Request) (*http.Response, error) {
			return handOver(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }), r)
		}
	}
	for name, c := range map[string]struct {
		first  wire          // nil if it is sound
		line   time.Duration // that every request takes
		within time.Duration
	}{
		"dead":             {first: func(*http.Request) (*http.Response, error) { return nil, io.EOF }, within: 10 * time.Millisecond},
		"frozen":           {first: silence, within: 400 * time.Millisecond},
		"with no majority": {first: refuse(http.StatusServiceUnavailable), within: 10 * time.Millisecond},
		"with a bad token": {first: refuse(http.StatusUnauthorized), within: 10 * time.Millisecond},
		"on a full line":   {line: 900 * time.Millisecond, within: time.Second},
	} {
		withStation(t, func(s *station) {
			var puts atomic.Int32
			feed := NewFeed(clientOver("http://a, http://b,http://c", func(r *http.Request) (*http.Response, error) {
				if r.Method == http.MethodPut {
					puts.Add(1)
				}
				if !sleep(r.Context(), c.line) || c.first != nil && r.URL.Host == "a" {
					if c.first == nil {
						return nil, r.Context().Err()
					}
					return c.first(r)
				}
				return s.roundTrip(r)
			}), unlogged)
			feed.Acked = func(seg Segment, _ Ack) {
				if took := time.Since(seg.Ready); took > c.within {
					s.Errorf("with the first member %s, segment %d took %v", name, seg.Index, took)
				}
			}
			time.Sleep(time.Second)
			s.film(feed, 5)
			if s.wantNumbers(1, 2, 3, 4, 5); puts.Load() > 6 || c.first == nil && puts.Load() > 5 {
				s.Errorf("with the first member %s, five segments took %d requests", name, puts.Load())
			}
		})
	}
}

func TestAFeedStopsOnlyIfEveryMemberRefusesForGood(t *testing.T) {
	for _, down := range []bool{false, true} {
		c := clientOver("http://a,http://b", func(r *http.Request) (*http.Response, error) {
			if down && r.URL.Host == "b" {
				return nil, io.EOF
			}
			return handOver(&Handler{Token: "another"}, r)
		})
		if _, err := c.Format(t.Context()); err == nil || Passing(err) != down {
			t.Errorf("with a member down: %v; got %v", down, err)
		}
	}
}

func TestTheEncoderWaitsForAnOriginThatIsDownBehindAProxy(t *testing.T) {
	withStation(t, func(s *station) {
		up := time.Now().Add(3 * time.Second)
		client := clientOn(func(w http.ResponseWriter, r *http.Request) {
			if time.Now().Before(up) {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				s.handler.ServeHTTP(w, r)
			}
		})
		if got, err := client.AwaitFormat(s.Context(), unlogged); err != nil || got.Delay != usual.Delay {
			s.Errorf("got %v, %v", got, err)
		}
	})
}

func TestASegmentThatIsTooLargeForAProxyCostsOnlyItself(t *testing.T) {
	withStation(t, func(s *station) {
		var log strings.Builder
		var acked []int
		feed := NewFeed(clientOn(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/3") || strings.HasSuffix(r.URL.Path, "/4") {
				w.WriteHeader(http.StatusRequestEntityTooLarge)
			} else {
				s.handler.ServeHTTP(w, r)
			}
		}), slog.New(slog.NewTextHandler(&log, nil)))
		feed.Acked = func(seg Segment, _ Ack) { acked = append(acked, seg.Index) }
		s.film(feed, 8)
		if !slices.Equal(acked, []int{0, 1, 2, 5, 6, 7}) || strings.Count(log.String(), "client_max_body_size") != 1 || strings.Contains(log.String(), "too slow") {
			s.Errorf("the origin took %v, and the log says: %s", acked, &log)
		}
	})
}

func TestAFeedTellsTheOriginHowWholeItIs(t *testing.T) {
	var got string
	feed := NewFeed(clientOn(func(w http.ResponseWriter, r *http.Request) {
		got = r.Header.Get(healthHeader)
		w.WriteHeader(http.StatusBadRequest)
	}), unlogged)
	feed.Report = func() Health { return Health{Dropped: time.Second, Silent: time.Minute} }
	feed.Add(nil)
	if _, refused := errors.AsType[*Refusal](feed.Run(t.Context())); !refused || got != "dropped_ms=1000, repeated_ms=0, stalled_ms=0, silent_ms=60000" {
		t.Errorf("got %q", got)
	}
}

func TestASlowAcknowledgementDoesNotPutTheClockBack(t *testing.T) {
	var c keptClock
	c.set(node.Now()+time.Hour, node.Now())
	if c.set(node.Now()+time.Hour-3*time.Second, node.Now()-4*time.Second); (c.ahead - time.Hour).Abs() > time.Second {
		t.Errorf("the clock is ahead by %v", c.ahead)
	}
	if c.set(node.Now()+time.Minute, node.Now()); (c.ahead - time.Minute).Abs() > time.Second {
		t.Errorf("after a quick answer, the clock is ahead by %v", c.ahead)
	}
}

func TestALiveFeedThatStallsAndCatchesUpIsSoonLiveAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var next time.Time
		feed := NewFeed(clientOn(func(w http.ResponseWriter, _ *http.Request) {
			if now := time.Now(); now.Before(next.Add(-time.Second)) {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			} else if next.Before(now) {
				next = now
			}
			next = next.Add(time.Second)
			reply(w, Ack{})
		}), unlogged)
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

func TestTheEndOfAFileIsNotDropped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const length = 250 * time.Millisecond
		next, taken := time.Now(), 0
		feed := NewFeed(clientOn(func(w http.ResponseWriter, _ *http.Request) {
			if time.Now().Before(next) {
				w.WriteHeader(http.StatusTooManyRequests)
				return
			}
			next, taken = next.Add(length), taken+1
			reply(w, Ack{})
		}), unlogged)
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
