package playout_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/playout"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/serving"
	"layermesh/internal/lab/script"
)

// buffer is a [playout.Buffer] that aims for the base of everything.
type buffer struct {
	serving.Cache
	next uint32
}

func (b *buffer) Span() (next, end uint32) { return b.next, b.next + 16 }
func (b *buffer) Aim(uint32) int           { return 1 }

// run plays out a story, with a character for each segment: the layers that are whole, or '-'
// for no manifest. Each comes as it is made. It returns what was reported, and the last status.
func run(story string, place playout.Place) (reported string, last status.Reason) {
	show := script.Final()
	f, first := show.Format, show.Segment(show.First+100)
	start := first.Due - f.Delay
	var c clock.Clock
	c.Observe(start, start, start)
	c.SetSegment(f.Segment)
	b, tt := &buffer{next: first.Seq}, timetable.New(script.Start, &c)
	o := playout.New(start, &c, tt, b)
	o.Open(f)
	place.Since = start
	for i := range len(story) + f.Window() - 1 {
		made := start + time.Duration(i)*f.Segment
		if i < len(story) && story[i] != '-' {
			seg := show.Segment(first.Seq + uint32(i))
			b.Open(seg.Manifest).Have = seg.Upto(int(story[i] - '0'))
			tt.Saw(made, seg.Manifest)
		}
		for now := made; now < made+f.Segment; now = min(o.NextWake(), made+f.Segment) {
			reported += poll(o, b, now, place)
		}
	}
	return reported, o.Reason()
}

func poll(o *playout.Playout, b *buffer, now mesh.Time, place playout.Place) (reported string) {
	for {
		event, layers := o.Poll(now, place)
		if event == status.Waited || event == status.Stalled {
			o.Review(now, event, place)
			return reported
		}
		o.Note(now, layers, place)
		if o.Review(now, event, place); o.Started() {
			reported += string(rune('0' + layers))
		}
		b.Drop(b.next)
		b.next++
	}
}

func TestStories(t *testing.T) {
	roomy, tight := playout.Place{Aim: 3, Roomy: true}, playout.Place{Aim: 1, EverQueued: true}
	for _, c := range []struct {
		name, story string
		place       playout.Place
		reported    string
		last        status.Reason
	}{
		{"no skip is owed before the first picture", "00123", roomy, "123", status.Playing},
		{"a later manifest shows that one was made", "33--3", roomy, "33003", status.Playing},
		{"nothing else does", "33-----", roomy, "33", status.NoSignal},
		{"a first picture waits until the next has begun to come", "3033", roomy, "33", status.Playing},
		{"but not for ever", "3030303", roomy, "30303", status.Playing},
		{"six skips are sat through", "33000000", roomy, "33000000", status.Playing},
		{"but not seven", "330000000", roomy, "330000000", status.NotReceiving},
		{"a lucky picture does not start the count again", "33000000100", roomy, "33000000100", status.NotReceiving},
		{"a tight mesh waits for a safe start", "1101111", tight, "1111", status.BaseOnly},
		{"one that is not admitted plays nothing", "111", playout.Place{}, "", status.NoRoom},
	} {
		if reported, last := run(c.story, c.place); reported != c.reported || last != c.last {
			t.Errorf("%s: it reported %q and is %v, want %q and %v", c.name, reported, last, c.reported, c.last)
		}
	}
}
