package ingest

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// backlog runs a feed whose line is cut from its third segment until its eighth. It returns how long it then took to catch up.
func (s *station) backlog(line func(*http.Request) (status int)) (took time.Duration) {
	began := time.Now()
	back := began.Add(6500 * time.Millisecond)
	feed := s.over(func(r *http.Request) int {
		if time.Since(began) > 1500*time.Millisecond && time.Now().Before(back) {
			return http.StatusBadGateway
		}
		return line(r)
	})
	var first time.Time
	feed.Acked = func(seg Segment, ack Ack) {
		if int(ack.Seq) != seg.Index+1 {
			s.Errorf("segment %d has the number %d", seg.Index, ack.Seq)
		} else if seg.Index == 3 {
			first = time.Now()
		} else if seg.Index == 6 {
			took = time.Since(first)
		}
	}
	s.film(feed, 10)
	s.wantNumbers(1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	return took
}

func TestABacklogSharesItsRoundTrips(t *testing.T) {
	withStation(t, func(s *station) {
		const roundTrip = 40 * time.Millisecond
		if took := s.backlog(func(*http.Request) int { time.Sleep(roundTrip); return 0 }); took > 2*roundTrip {
			s.Errorf("three segments took %v", took)
		}
	})
}

func TestASegmentThatIsLostOrSlowAheadOfItsTurnKeepsItsPlace(t *testing.T) {
	for _, index := range []string{"/4", "/5", "/6"} {
		for _, held := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 700 * time.Millisecond} {
			for _, status := range []int{0, http.StatusBadGateway} {
				withStation(t, func(s *station) {
					var struck atomic.Bool
					s.backlog(func(r *http.Request) int {
						if !strings.HasSuffix(r.URL.Path, index) || struck.Swap(true) {
							return 0
						}
						time.Sleep(held)
						return status
					})
				})
			}
		}
	}
}

func TestAFeedThatIsNotBehindSendsNothingAhead(t *testing.T) {
	withStation(t, func(s *station) {
		feed := s.over(func(r *http.Request) int {
			if r.Header.Get(aheadHeader) != "" {
				s.Errorf("%s was sent ahead", r.URL.Path)
			}
			return 0
		})
		feed.Live = false
		for i := range 10 {
			feed.Add([][]byte{{byte(i)}})
		}
		s.film(feed, 0)
	})
}
