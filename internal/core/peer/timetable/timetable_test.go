package timetable_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

const s = time.Second

var format = stream.Format{Segment: s, Delay: 8 * s}

// made returns the mark of a segment in a feed that makes number n at n seconds.
func made(n uint32) stream.Mark { return stream.Mark{Seq: n, Due: mesh.Time(n)*s + format.Delay} }

// upTo100 returns a timetable that has seen every manifest up to number 100, with an exact clock.
func upTo100() *timetable.Timetable {
	var c clock.Clock
	c.Observe(0, 0, 0)
	c.SetSegment(s)
	t := timetable.New(script.Start, &c)
	m := &stream.Manifest{Heading: stream.Heading{Seq: 100, Due: made(100).Due, Format: format}}
	t.Saw(m)
	t.Pass(m.Seq, m)
	return t
}

func TestTheFeedIsPausedOnlyOnAPromise(t *testing.T) {
	promise := stream.Notice{At: 105 * s, Until: 108 * s, Newest: made(100)}
	for name, c := range map[string]struct {
		promise stream.Notice
		words   []stream.Mark
		now     mesh.Time
		want    timetable.Feed
	}{
		"nothing is overdue":         {now: 103 * s, want: timetable.Running},
		"no word":                    {now: 109 * s, want: timetable.Unknown},
		"a tracker has nothing new":  {words: []stream.Mark{made(100)}, now: 109 * s, want: timetable.Unknown},
		"a promise":                  {promise: promise, now: 107 * s, want: timetable.Paused},
		"which lapses":               {promise: promise, now: 109 * s, want: timetable.Unknown},
		"a promise that is outdated": {promise: stream.Notice{At: 105 * s, Until: 108 * s, Newest: made(99)}, now: 107 * s, want: timetable.Unknown},
		"word of a later segment":    {words: []stream.Mark{made(105)}, now: 108 * s, want: timetable.Running},
		"and from one behind":        {words: []stream.Mark{made(105), made(100)}, now: 108 * s, want: timetable.Running},
		"a jump in the numbers":      {words: []stream.Mark{{Seq: 900, Due: made(108).Due}}, now: 109 * s, want: timetable.Running},
	} {
		tt := upTo100()
		tt.Promise(c.promise, true)
		for _, w := range c.words {
			tt.Hear(c.now, w)
		}
		if got := tt.Feed(c.now); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestOnlyWhatWasMadeIsSkipped(t *testing.T) {
	for name, c := range map[string]struct {
		named stream.Mark
		last  uint32
	}{
		"no word":                {stream.Mark{}, 100},
		"word of a pause":        {made(100), 100},
		"word of later ones":     {made(105), 105},
		"word that cannot be so": {stream.Mark{Seq: 900, Due: made(105).Due}, 100},
	} {
		tt := upTo100()
		tt.Hear(105*s, c.named)
		for seq := uint32(101); seq < 180; seq++ {
			if later, skip := tt.Made(made(seq).Due, seq); skip != (seq <= c.last) || skip && later != c.named {
				t.Errorf("%s: segment %d is to be skipped: %v, by %v", name, seq, skip, later)
			} else if skip {
				tt.Pass(seq, nil)
			}
		}
	}
}
