package ingest

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/network/node"
)

// dater is a station that notes when each segment is said to have been ready, as of its last request.
type dater struct {
	*station
	ready map[string]time.Time
}

func (d dater) Submit(h ledger.Handover) (ledger.Receipt, error) {
	d.with(func(*ledger.Ledger) { d.ready[h.Index] = time.Now().Add(-h.Age) })
	return d.station.Submit(h)
}

// filmDated runs a feed of twelve segments, whose requests first pass a function. It returns by how much each was dated late.
func filmDated(s *station, before func(*http.Request)) (late []time.Duration) {
	defer node.UseGoClock()()
	d, began := dater{s, map[string]time.Time{}}, time.Now()
	s.handler.Ledger = d
	s.film(s.over(func(r *http.Request) int {
		before(r)
		return 0
	}), 12)
	for i := range 12 {
		late = append(late, d.ready[fmt.Sprint(i)].Sub(began)-time.Duration(i)*usual.Segment)
	}
	return late
}

func TestASegmentKeepsItsDateHoweverLongItsRequestIsHeldUp(t *testing.T) {
	for _, held := range []time.Duration{200, 700, 1400, 1900, 2900, 4500} {
		withStation(t, func(s *station) {
			first := true
			late := filmDated(s, func(r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "/5") && first {
					first = false
					time.Sleep(held * time.Millisecond)
				}
			})
			for i, by := range late {
				if by.Abs() > 5*time.Millisecond {
					t.Errorf("with one held up for %d ms, segment %d was dated %v late", held, i, by)
				}
			}
		})
	}
}

func TestAnEncoderWhoseClockHasStoodStillLosesNothing(t *testing.T) {
	for _, stood := range []int64{500, 2500, 60_000} {
		withStation(t, func(s *station) {
			var behind int64
			late := filmDated(s, func(r *http.Request) {
				if r.Method != http.MethodPut {
					return
				}
				if strings.HasSuffix(r.URL.Path, "/3") {
					behind = stood
				}
				sent, _ := strconv.ParseInt(r.Header.Get(sentHeader), 10, 64)
				r.Header.Set(sentHeader, fmt.Sprint(sent-behind))
			})
			if by := late[len(late)-1]; by.Abs() > 5*time.Millisecond || len(s.video) != len(late) {
				t.Errorf("after %d ms, %d segments went out, and the last was dated %v late", stood, len(s.video), by)
			}
			s.wantNumbers(1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)
		})
	}
}
