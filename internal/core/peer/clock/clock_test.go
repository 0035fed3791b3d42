package clock_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

const ms = time.Millisecond

// origin is a clock that is some way ahead of the local one, and gains so many parts in a million.
type origin struct {
	ahead time.Duration
	ppm   int64
}

func (o origin) at(local mesh.Time) mesh.Time {
	return local + o.ahead + local/1e6*time.Duration(o.ppm)
}

// answer has a Hello take so long each way, and returns when the answer came.
func (o origin) answer(c *clock.Clock, sent mesh.Time, there, back time.Duration) mesh.Time {
	c.Observe(sent, sent+there+back, o.at(sent+there).Truncate(ms))
	return sent + there + back
}

func TestNoPlayIsLateOrOverASegmentEarlyOnAnyPath(t *testing.T) {
	rng := script.Rand(1, 2)
	upto := func(d time.Duration) time.Duration { return time.Duration(rng.Int64N(int64(d) + 1)) }
	for range 200_000 {
		segment := []time.Duration{100 * ms, 250 * ms, time.Second, 4 * time.Second}[rng.IntN(4)]
		longest := []time.Duration{segment, 2 * segment, 30 * time.Second}[rng.IntN(3)]
		o := origin{upto(1000 * time.Hour), rng.Int64N(199) - 99}
		var c clock.Clock
		c.SetSegment(segment)
		var now mesh.Time
		var trip time.Duration
		for range 1 + rng.IntN(4) {
			trip = upto(longest)
			there := []time.Duration{0, trip, upto(trip)}[rng.IntN(3)]
			now = o.answer(&c, now+upto(time.Minute), there, trip-there)
		}
		wait := upto([]time.Duration{time.Minute, 3 * time.Hour}[rng.IntN(2)])
		due := o.at(now + longest + segment + wait)
		at := c.PlayTime(due)
		if early := due - o.at(at); early > segment {
			t.Fatalf("%+v would report a segment %v early, for %+v", c, early, o)
		}
		if trip <= segment && wait <= time.Minute && !c.InTime(at+30*ms, due) {
			t.Fatalf("%+v would not play after a round trip of %v", c, trip)
		}
		if at += upto(400 * ms); c.InTime(at, due) && o.at(at)-due > 100*ms {
			t.Fatalf("%+v would play %v late, for %+v", c, o.at(at)-due, o)
		}
	}
}

func TestBoundsNarrowUntilAClockJumps(t *testing.T) {
	var c clock.Clock
	c.SetSegment(time.Second)
	o := origin{ahead: time.Hour}
	now := o.answer(&c, 0, 5*time.Second, 0)
	if !c.Vague(now) {
		t.Error("one slow answer was enough")
	}
	if now = o.answer(&c, now, 0, 5*time.Second); c.Vague(now) {
		t.Error("a quick way there and a quick way back were not enough")
	}
	o.ahead += time.Minute
	if now = o.answer(&c, now, time.Second, time.Second); !c.Vague(now) || c.Latest(now) < now+o.ahead {
		t.Errorf("after a jump it is left with %+v", c)
	}
	if now = o.answer(&c, now, 400*ms, 400*ms); c.Vague(now+time.Minute) || !c.WantsAnswer(now, now) {
		t.Error("answers from before the jump count towards closing loose bounds")
	}
}

// The first answer from each pays for a handshake. Were the later bound to rise, a segment that is about to be played would be past due.
func TestASlowAnswerFromAnotherSourceDoesNotWidenTheBounds(t *testing.T) {
	for _, slow := range [][]time.Duration{{900 * ms, 340 * ms}, {300 * ms, 900 * ms}, {450 * ms, 200 * ms}} {
		var c clock.Clock
		c.SetSegment(time.Second)
		now := time.Hour
		c.ObserveRange(mesh.Tracker(0), now-20*ms, now, 0, now, now)
		for i, trip := range slow {
			if c.ObserveRange(mesh.Tracker(1+i), now-trip, now, 0, now, now); c.Latest(now) > now+25*ms {
				t.Errorf("after %v, the later bound is %v out", slow[:i+1], c.Latest(now)-now)
			}
		}
	}
}

// One name may have several servers behind it, of which one has lost the origin.
func TestASourceThatGoesBackToAnOldClockIsNotFollowed(t *testing.T) {
	var c clock.Clock
	now := time.Hour
	c.ObserveRange(mesh.Tracker(0), now, now, 1, now, now)
	c.Named(now, 1, 2)
	c.ObserveRange(mesh.Tracker(0), now, now, 2, now+time.Second, now+time.Second)
	if c.ObserveRange(mesh.Tracker(0), now, now, 1, now, now); c.Name() != 2 || c.Latest(now) < now+time.Second {
		t.Errorf("it went back to clock %d", c.Name())
	}
}

func TestAClockThatEndsItsDoubtHasAMinuteToAskAgain(t *testing.T) {
	for trip := 250 * ms; trip < 310*ms; trip += ms / 4 {
		var c clock.Clock
		c.SetSegment(250 * ms)
		var now mesh.Time
		for range 2 { // at first, and again once drift has had its way
			if now = (origin{}).answer(&c, now, trip, 0); !c.Vague(now) && c.Vague(now+time.Minute) {
				t.Fatalf("at %v, a round trip of %v ended its doubt for under a minute", now, trip)
			}
			now += time.Hour
		}
	}
}

func TestAVagueClockAsksEverMoreSeldomButNeverStops(t *testing.T) {
	var c clock.Clock
	c.SetSegment(time.Second)
	asked, asks := mesh.Time(0), 0
	for now := mesh.Time(0); now < time.Hour; now += 500 * ms {
		if now-asked > 31*time.Second {
			t.Fatalf("at %v it had not asked since %v", now, asked)
		}
		if c.WantsAnswer(now, asked) {
			asked, asks, now = now, asks+1, origin{}.answer(&c, now, time.Second, time.Second)
		}
	}
	if asks > 150 {
		t.Errorf("it asked %d times in an hour", asks)
	}
}

// A viewer that knows the origin's time to a millisecond, and whose timer fires late.
func TestNothingIsPlayedOnceItIsSurelyPastDue(t *testing.T) {
	var c clock.Clock
	c.SetSegment(time.Second)
	c.Observe(time.Hour, time.Hour, time.Hour)
	due := time.Hour + 8*time.Second
	for _, late := range []time.Duration{10 * time.Millisecond, 70 * time.Millisecond} {
		if c.InTime(due+late, due) {
			t.Errorf("a segment may still be played %v after its deadline", late)
		}
	}
}

func TestAnAnswerTooSlowToShowAJumpDoesNotRuleOneOut(t *testing.T) {
	var c clock.Clock
	c.SetSegment(time.Second)
	o := origin{ahead: time.Hour}
	now := o.answer(&c, 0, 20*ms, 20*ms) + time.Minute
	o.ahead -= 1200 * ms
	c.Leap(now)
	asked := now
	if now = o.answer(&c, asked, 1500*ms, 20*ms); !c.WantsAnswer(now, asked) {
		t.Fatal("it asks no more")
	}
	if now = o.answer(&c, now, 20*ms, 20*ms); c.WantsAnswer(now+time.Minute, now) || c.Latest(now) > o.at(now)+25*ms {
		t.Errorf("after a quick answer it is left with %+v", c)
	}
}

// A parent may replay one from a time when the origin's clock was fast.
func TestOneManifestFromTheFutureDoesNotOutweighTheTrackersForEver(t *testing.T) {
	f := stream.Format{Segment: time.Second, Delay: 8 * time.Second}
	var c clock.Clock
	c.SetSegment(f.Segment)
	c.SetDelay(f.Delay)
	o := origin{ahead: time.Hour}
	now := o.answer(&c, 0, 20*ms, 20*ms)
	if c.Witness(now, &stream.Manifest{Heading: stream.Heading{Due: o.at(now) + time.Minute, Format: f}}); !c.Vague(now) {
		t.Fatal("it is no evidence")
	}
	for range 10 {
		now = o.answer(&c, now+time.Second, 20*ms, 20*ms)
		c.Witness(now, &stream.Manifest{Heading: stream.Heading{Due: o.at(now) + f.Delay, Format: f}})
	}
	if c.Vague(now) {
		t.Errorf("it is left with %+v", c)
	}
}

// Manifests that creep slower come at the same readings as prompt ones do on a clock that is fast, so none can stand in for a tracker.
func TestWithNoTrackerAViewerPlaysForFiveHoursAndIsNeverLate(t *testing.T) {
	for name, age := range map[string]func(alone time.Duration) time.Duration{
		"near the origin":     func(time.Duration) time.Duration { return 0 },
		"far from it":         func(time.Duration) time.Duration { return 1500 * ms },
		"creeping slower":     func(alone time.Duration) time.Duration { return min(alone/10_000, 2*time.Second) },
		"slower in the third": func(alone time.Duration) time.Duration { return min(alone/(3*time.Hour), 1) * 2 * time.Second },
	} {
		for _, ppm := range []int64{-99, 0, 99} {
			f, o := stream.Format{Segment: time.Second, Delay: 8 * time.Second}, origin{time.Hour, ppm}
			var c clock.Clock
			c.SetSegment(f.Segment)
			c.SetDelay(f.Delay)
			from, rng := o.answer(&c, time.Hour, 20*ms, 20*ms), script.Rand(1, 2)
			for alone := time.Duration(0); alone <= 12*time.Hour; alone += f.Segment {
				m := &stream.Manifest{Heading: stream.Heading{Seq: uint32(alone/f.Segment) + 1, Due: o.at(from+alone) + f.Delay, Format: f}}
				c.Witness(from+alone+age(alone)+time.Duration(rng.Int64N(int64(500*ms))), m)
				at := c.PlayTime(m.Due)
				if plays := c.InTime(at, m.Due); !plays && (alone < 5*time.Hour || !c.Vague(at)) {
					t.Fatalf("%s, at %d ppm: after %v it plays nothing", name, ppm, alone)
				} else if late := o.at(at) - m.Due; plays && late > 70*ms { // 100 ms is late, and a timer may add 30
					t.Fatalf("%s, at %d ppm: after %v it plays %v late", name, ppm, alone, late)
				} else if plays && -late > f.Segment/2+alone/5000 { // two clocks may drift apart by so much
					t.Fatalf("%s, at %d ppm: after %v it plays %v early", name, ppm, alone, -late)
				}
			}
		}
	}
}
