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
	t.Saw(100*s, &stream.Manifest{Heading: stream.Heading{Seq: 100, Due: made(100).Due, Format: format}})
	return t
}

func TestTheFeedIsPausedOnlyOnFreshWord(t *testing.T) {
	type word struct {
		newest stream.Mark
		at     mesh.Time
	}
	for name, c := range map[string]struct {
		words []word
		now   mesh.Time
		want  timetable.Feed
	}{
		"nothing is overdue":           {nil, 103 * s, timetable.Running},
		"no word":                      {nil, 109 * s, timetable.Unknown},
		"word of a pause":              {[]word{{made(100), 105 * s}}, 112 * s, timetable.Paused},
		"which goes stale":             {[]word{{made(100), 105 * s}}, 113 * s, timetable.Unknown},
		"word from before it was late": {[]word{{made(100), 101 * s}}, 106 * s, timetable.Unknown},
		"word of a later segment":      {[]word{{made(105), 105 * s}}, 108 * s, timetable.Running},
		"a tracker that is behind":     {[]word{{made(90), 108 * s}}, 109 * s, timetable.Unknown},
		"behind another":               {[]word{{made(105), 105 * s}, {made(100), 112 * s}}, 113 * s, timetable.Unknown},
		"a jump in the numbers":        {[]word{{stream.Mark{Seq: 900, Due: made(108).Due}, 108 * s}}, 109 * s, timetable.Running},
	} {
		tt := upTo100()
		for _, w := range c.words {
			tt.Hear(c.now, w.newest, w.at) // however long it took to come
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
		tt.Hear(105*s, c.named, 105*s)
		for seq := uint32(101); seq < 180; seq++ {
			if due, skip := tt.Due(made(seq).Due, seq); due != made(seq).Due || skip != (seq <= c.last) {
				t.Errorf("%s: segment %d is due at %v, and to be skipped: %v", name, seq, due, skip)
			}
		}
	}
}
