package summary

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/network/programme"
)

// Each letter is ten seconds on screen: of video, or of none. A viewer is there throughout, and for a minute on either side.
func TestTimeForWhichAMatchHadNoFeedIsTimeWithoutAPicture(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		story   string
		planned bool
		dark    float64
	}{
		{"vvvvvv", true, 0}, {"vv___v", true, 30}, {"_______vv", true, 67}, {"vvv___", true, 28},
		{"vv___v", false, 30}, {"vvv___", false, 0},
	} {
		length := time.Duration(len(c.story)) * 10 * s
		m := programme.Match{ID: 1, State: programme.Live, Start: kickOff - format.Delay, Changed: kickOff}
		air := Air{Format: format}
		clerk := NewClerk(t.TempDir(), final, func() Air { return air })
		isVideo := func(at time.Duration) bool { return at >= 0 && at < length && c.story[at/(10*s)] == 'v' }
		for at := -time.Minute; at <= length+time.Minute; at += s {
			air.Now = kickOff + at
			if made := at + format.Delay; isVideo(made) {
				air.Last, air.Format.Began, m.First = stream.Mark{Seq: air.Last.Seq + 1, Due: kickOff + made}, kickOff, 1
				clerk.Signed(&stream.Manifest{Heading: stream.Heading{Seq: air.Last.Seq, Due: air.Last.Due, Format: format}})
			} else if made == length {
				m.State, m.Stop, m.Last, m.End = programme.Ended, air.Now, air.Last.Seq, air.Last.Due+s
				m.Short = kickOff + length - m.End
			}
			if air.Awaited = (programme.Match{}); c.planned {
				air.Programme = programme.Programme{Matches: []programme.Match{m}, Count: 1}
			}
			if c.planned && m.First == 0 && air.Now >= m.Start {
				air.Awaited = m
			}
			if at%(10*s) == 0 && isVideo(at-s) {
				clerk.Hear(watched(10*s, at-10*s, at))
			} else if at%(10*s) == 0 {
				clerk.Hear(watched(0, at-10*s, at))
			}
			clerk.shelve()
		}
		got := must(clerk.Sum(air.Matches()[0]))
		said := strings.Join(got.Sentences(), " ")
		if near(t, c.story, 60*got.MinutesDark, c.dark, 1e-9); strings.Contains(said, "picture for 100%") != (c.dark == 0) || got.Doubts != nil {
			t.Errorf("%+v: %s", c, said)
		}
	}
}

func TestTheTimeThatAFeedIsBehindIsNotDarkThoughItIsKnownOnlyAfterwards(t *testing.T) {
	m := programme.Match{ID: 1, State: programme.Live, Start: kickOff - format.Delay}
	air := Air{Now: kickOff + 14*s, Format: format, Programme: programme.Programme{Count: 1}, Awaited: m}
	c := NewClerk(t.TempDir(), final, func() Air { return air })
	c.Hear(watched(0, 0, 14*s))
	c.shelve()
	m.First, m.Lag = 1, 18*s
	air.Programme.Matches, air.Awaited = []programme.Match{m}, programme.Match{}
	near(t, "seconds", 60*must(c.Sum(m)).MinutesDark, 0, 0)
}

func TestAMatchWhoseFeedIsFarBehindIsGivenNoneOfTheOneBefore(t *testing.T) {
	one, two := match(1, 0, 40*s), match(2, 40*s, 80*s)
	two.Lag = 18 * s
	two.Start -= two.Lag
	c := clerkOf(t.TempDir(), one, two)
	c.Hear(watched(10*s, 30*s, 40*s))
	near(t, "seconds", 60*must(c.Sum(one)).Minutes, 10, 1e-9)
}

func TestTimeThatIsHeldForAFeedOutlivesRestartsAndCountsOnce(t *testing.T) {
	t.Parallel()
	awaited := programme.Match{ID: 1, State: programme.Live, Start: kickOff - format.Delay}
	begun, unplanned := awaited, format
	begun.First, unplanned.Began = 1, kickOff
	for name, airs := range map[string][2]Air{
		"a late feed": {
			{Format: format, Programme: programme.Programme{Count: 1}, Awaited: awaited},
			{Format: format, Programme: programme.Programme{Count: 1, Matches: []programme.Match{begun}}},
		},
		"no programme": {
			{Format: unplanned, Last: stream.Mark{Seq: 5, Due: kickOff + 4*s}},
			{Format: unplanned, Last: stream.Mark{Seq: 6, Due: kickOff + 90*s}},
		},
	} {
		folder := t.TempDir()
		airs[0].Now, airs[1].Now = kickOff+70*s, kickOff+100*s
		for range 2 {
			waiting := NewClerk(folder, final, func() Air { return airs[0] })
			waiting.Hear(from(1, 1, watched(0, 55*s, 65*s)))
			must(0, waiting.save(time.Minute))
		}
		near(t, name, 60*must(Saved(folder, final, airs[1], airs[1].Matches()[0])).MinutesDark, 10, 1e-9)
	}
}

func TestAWaitCountsOnceThoughMembersHearOfItAtDifferentTimes(t *testing.T) {
	bubble.Test(t, testAWaitCountsOnce)
}

func testAWaitCountsOnce(t *testing.T) {
	awaited := programme.Match{ID: 1, State: programme.Live, Start: kickOff - format.Delay}
	live := awaited
	live.First = 1
	ended := live
	ended.State, ended.Last, ended.End, ended.Stop, ended.Short = programme.Ended, 5, kickOff+5*s, kickOff+60*s, 55*s
	with := func(m programme.Match, last time.Duration) Air {
		p := programme.Programme{Count: 1, Matches: []programme.Match{m}}
		return Air{Now: kickOff + 70*s, Format: format, Programme: p, Last: stream.Mark{Seq: 5, Due: kickOff + last}}
	}
	for name, airs := range map[string][2]Air{
		"before the first picture": {{Now: kickOff + 40*s, Format: format, Programme: programme.Programme{Count: 1}, Awaited: awaited}, with(live, 60*s)},
		"after the last":           {with(live, 4*s), with(ended, 4*s)},
	} {
		var clerks []*Clerk
		for _, air := range airs {
			c := NewClerk(t.TempDir(), final, func() Air { return air })
			c.runs.all = []span{{0, kickOff + 5*s}, {kickOff + 56*s, kickOff + 61*s}}
			c.Hear(from(1, 1, watched(0, 20*s, 30*s)))
			c.shelve()
			must(0, c.shelf.writeAll())
			clerks = append(clerks, c)
		}
		must(0, clerks[1].take(t.Context(), reaching(clerks[0]), theOther()[0], scope{}, func() error { return nil }))
		near(t, name, 60*must(clerks[1].Sum(airs[1].Matches()[0])).MinutesDark, 10, 1e-9)
	}
}

func TestAViewerThatIsCutOffAcrossAMatchsEdgeIsDarkOnlyWithinIt(t *testing.T) {
	for name, c := range map[string]struct{ from, seen, to, dark time.Duration }{
		"at kick-off":  {-30 * s, 0, 20 * s, 20 * s},
		"at full time": {50 * s, 6 * s, 150 * s, 4 * s},
		"within it":    {10 * s, 5 * s, 40 * s, 25 * s},
	} {
		m, report := match(1, 0, 60*s), watched(c.seen, c.from, c.to)
		report.Dark = c.to - c.from - c.seen
		clerk := clerkOf(t.TempDir(), m)
		clerk.Hear(report)
		near(t, name, 60*must(clerk.Sum(m)).MinutesDark, c.dark.Seconds(), 1e-9)
	}
}
