package ingest

import (
	"testing"
	"time"

	"layermesh/internal/ledger"
)

// slowRun is a live feed of three minutes, to an origin that is down for a while from the tenth second.
type slowRun struct {
	each, outage time.Duration
	stall        time.Duration // of two saves in a row, at a minute
	third        time.Duration // what every third save takes besides
	hung         bool          // every fourth save outlasts its request
}

const slowSegments, slowDownAt = 180, 10 * time.Second

// slowResult is how a run went.
type slowResult struct {
	left    map[int]time.Duration // for each second's segment to spread, if it went out
	dark    time.Duration         // until how long after the origin's return some had under a quarter of the delay
	numbers int
}

func (c slowRun) play(t *testing.T) (r slowResult) {
	r.left = map[int]time.Duration{}
	withStation(t, func(s *station) {
		time.Sleep(time.Second)
		start, saves := time.Now(), 0
		s.with(func(*ledger.Ledger) {
			s.saving = func() time.Duration {
				switch saves++; {
				case saves == 60 || saves == 61:
					return c.each + c.stall
				case c.hung && saves%4 == 0:
					return c.each + 5500*time.Millisecond
				case saves%3 == 0:
					return c.each + c.third
				}
				return c.each
			}
		})
		collect := func(*ledger.Ledger) {
			for seq, left := range s.announced {
				if video := s.video[seq]; len(video) > 0 {
					r.left[int(video[0])] = max(left, r.left[int(video[0])])
					if at := time.Duration(video[0])*usual.Segment + usual.Delay - left; r.left[int(video[0])] < usual.Delay/4 {
						r.dark = max(r.dark, at-slowDownAt-c.outage)
					}
				}
			}
			r.numbers = len(s.video)
		}
		if c.outage > 0 {
			time.AfterFunc(slowDownAt-time.Millisecond, func() {
				s.with(collect)
				s.stop()
				time.Sleep(slowDownAt + c.outage - time.Since(start))
				s.boot("final", false, s.disk)
			})
		}
		s.film(s.feed(), slowSegments)
		s.with(collect)
		if last := s.Status().Last.Seq; int(last) != r.numbers {
			t.Errorf("%+v: %d numbers were announced, up to %d", c, r.numbers, last)
		}
	})
	return r
}

func TestAnOriginThatCannotKeepUpStillGetsMostSegmentsInTime(t *testing.T) {
	for _, each := range []time.Duration{1050 * time.Millisecond, 1200 * time.Millisecond, 1600 * time.Millisecond} {
		r := slowRun{each: each}.play(t)
		if could := slowSegments * time.Second / each; r.dark > 0 || len(r.left) < int(could)*9/10 {
			t.Errorf("at %v each, %d were saved of the %d that could be, and some were late after %v", each, len(r.left), could, r.dark)
		}
	}
}

func TestAnOriginThatStallsOftenStillGetsMostSegmentsInTime(t *testing.T) {
	for _, third := range []time.Duration{3200 * time.Millisecond, 3800 * time.Millisecond} {
		timely := 0
		for _, d := range (slowRun{each: 10 * time.Millisecond, third: third}).play(t).left {
			if d > time.Second {
				timely++
			}
		}
		if could := 3 * slowSegments * time.Second / third; timely < int(could)*3/4 {
			t.Errorf("with stalls of %v, %d were in time of the %d that could be saved", third, timely, could)
		}
	}
}

func TestStallsThatOutlastARequestDoNotLeaveViewersDark(t *testing.T) {
	left := slowRun{each: 10 * time.Millisecond, hung: true}.play(t).left
	for i := slowSegments - 60; i < slowSegments; i++ {
		if left[i] > time.Second {
			return
		}
	}
	t.Error("none of the last minute was in time")
}

func TestAFeedThatIsSoonLiveAgainDropsOnlyWhatIsOverdue(t *testing.T) {
	for _, c := range []slowRun{
		{each: 20 * time.Millisecond, outage: 6 * time.Second},
		{each: 20 * time.Millisecond, outage: 100 * time.Second},
		{each: 250 * time.Millisecond, outage: 30 * time.Second},
		{each: 20 * time.Millisecond, stall: 4 * time.Second},
		{each: 950 * time.Millisecond},
	} {
		r := c.play(t)
		if overdue := int(max(c.outage-usual.Delay+2*time.Second, 0) / usual.Segment); r.numbers != slowSegments || len(r.left) < slowSegments-overdue {
			t.Errorf("%+v: %d got a number, and %d went out", c, r.numbers, len(r.left))
		}
	}
}

func TestASlowOriginIsLiveAgainWithinADelayOfItsReturn(t *testing.T) {
	for _, each := range []time.Duration{400 * time.Millisecond, 800 * time.Millisecond, 950 * time.Millisecond} {
		if r := (slowRun{each: each, outage: 30 * time.Second}).play(t); r.dark > usual.Delay {
			t.Errorf("at %v each, segments were late for %v after the origin's return", each, r.dark)
		}
	}
}
