package summary

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/stream"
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
