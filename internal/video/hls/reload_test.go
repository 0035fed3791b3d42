package hls

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

// load asks as Chromium's own player does, and returns how many segments are listed, and how long that took.
func (s site) load(headers ...string) (int, time.Duration) {
	began := time.Now()
	w := s.ask("1.m3u8?token=good", append([]string{"Range", "bytes=0-"}, headers...)...)
	return strings.Count(w.Body.String(), "#EXTINF"), time.Since(began)
}

func TestAReloadThatComesTooSoonWaitsForANewSegment(t *testing.T) {
	for _, guards := range []Guards{{}, {Admit: admitGood}} {
		bubble.Test(t, func(t *testing.T) {
			all := steady(7)
			s := newSite(all[:6], nil)
			s.Guards = guards
			s.Learn(all[6].Heading)
			if listed, took := s.load(); listed != 6 || took > 0 {
				t.Errorf("the first load had %d segments, after %v", listed, took)
			}
			if listed, took := s.load(); listed != 7 || took > time.Second {
				t.Errorf("the second had %d segments, after %v", listed, took)
			}
		})
	}
}

func TestNoOtherRequestWaitsForANewSegment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, began := newSite(steady(6), nil), time.Now()
		neighbour := site{handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			r.RemoteAddr += "5"
			s.ServeHTTP(w, r)
		})}
		s.load()
		neighbour.load()
		s.load("Via", "1.1 cache")
		s.load("Range", "")
		if took := time.Since(began); took > 0 {
			t.Error("they waited", took)
		}
	})
}

func TestAReloadInAPauseWaitsOnlyUntilTheNextSegmentIsOverdue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSite(steady(6), nil)
		for i, want := range []time.Duration{0, time.Second + lag, 0} {
			if listed, took := s.load(); listed != 6 || took != want {
				t.Errorf("load %d had %d segments, after %v", i+1, listed, took)
			}
		}
	})
}
