package hls

import (
	"cmp"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
)

// mostRuns is more than a playlist, and the segments that are not yet due, can span.
const mostRuns = 4 * stream.MaxWindow

// entry is all that a playlist says of a segment. It is made from signed fields alone.
type entry struct {
	seq    uint32
	index  uint32 // its place among the segments that have video
	number uint32 // its part's media sequence number
	into   uint32 // how many segments of that part come before it
	ends   bool   // it is the last of its group
	breaks uint32 // its discontinuity sequence number
	run    mesh.Time
	date   mesh.Time
	length time.Duration
}

// entryOf returns the entry of the count'th segment of a heading's run.
func entryOf(h stream.Heading, count uint32) entry {
	h = moved(h, count)
	r := h.Run
	return entry{
		seq: h.Seq, index: h.Seq - r.Vacant, number: h.Seq - r.Vacant - r.Joined, into: min(uint32(r.Group.Place), count-1), ends: r.Group.Next().Place == 0,
		breaks: h.Breaks, run: r.Due, date: r.Due + time.Duration(count-1)*h.Length(), length: h.Length(),
	}
}

// moved returns a heading with the number, and the places in its run and its group, of that run's count'th segment.
func moved(h stream.Heading, count uint32) stream.Heading {
	steps, length := int64(count)-int64(h.Run.Count), int64(max(h.Run.Group.Length, 1))
	ahead := int64(h.Run.Group.Place) + steps
	place := (ahead%length + length) % length
	groups := (ahead - place) / length
	h.Seq, h.Run.Count, h.Run.Group.Place = h.Seq+uint32(steps), count, uint8(place)
	h.Run.Joined += uint32(steps - groups)
	return h
}

// object returns the address of the entry's part.
func (e entry) object(variant int) objects.Object { return e.addressOf(objects.HLS, variant) }

func (e entry) addressOf(kind objects.Kind, n int) objects.Object {
	return objects.Object{Kind: kind, Seq: e.seq - e.into, Layer: n, Run: e.run}
}

// timeline is the newest heading of each run that is known, oldest first. Any one of them tells all of its run so far.
type timeline []stream.Heading

func firstOf(h stream.Heading) uint32 { return h.Seq - h.Run.Count + 1 }

// learn takes headings in any order.
func (t *timeline) learn(h stream.Heading) {
	if h.Run.Count == 0 {
		return
	}
	h.Extras = nil
	// A restored origin may use numbers again. The later run then replaces the earlier.
	clashes := func(g stream.Heading) bool {
		return g.Run.Due != h.Run.Due && firstOf(g) <= h.Seq && firstOf(h) <= g.Seq
	}
	if slices.ContainsFunc(*t, func(g stream.Heading) bool { return clashes(g) && g.Run.Due > h.Run.Due }) {
		return
	}
	*t = slices.DeleteFunc(*t, clashes)
	switch i, found := slices.BinarySearchFunc(*t, firstOf(h), func(g stream.Heading, first uint32) int { return cmp.Compare(firstOf(g), first) }); {
	case !found:
		*t = slices.Insert(*t, i, h)
		*t = (*t)[max(len(*t)-mostRuns, 0):]
	case h.Seq > (*t)[i].Seq:
		(*t)[i] = h
	}
}

// count returns how many segments the i'th run is known to have, and whether the next is known to follow them.
// If it does, it tells of any that were missed at the end of this one.
func (t timeline) count(i int) (n uint32, joined bool) {
	h := t[i]
	if i+1 < len(t) {
		if next := t[i+1]; next.Breaks == h.Breaks+1 && next.Run.Vacant >= h.Run.Vacant && entryOf(next, 1).index > entryOf(h, h.Run.Count).index {
			return entryOf(next, 1).index - entryOf(h, 1).index, true
		}
	}
	return h.Run.Count, false
}

// due returns the number of the last segment that is due by a time, or 0.
func (t timeline) due(now mesh.Time) uint32 {
	for i, h := range slices.Backward(t) {
		if count, _ := t.count(i); now >= h.Run.Due {
			// Due times keep within 0.2% of the length, so it is counted from the nearest that is known.
			since := (now - h.Due) / h.Length()
			if (now-h.Due)%h.Length() < 0 {
				since--
			}
			return entryOf(h, uint32(min(max(int64(h.Run.Count)+int64(since), 1), int64(count)))).seq
		}
	}
	return 0
}

// upTo returns at most so many entries, which end with a number and have none missing among them.
func (t timeline) upTo(last uint32, most int) (entries []entry) {
	for i, h := range slices.Backward(t) {
		if firstOf(h) > last {
			continue
		}
		count, joined := t.count(i)
		if len(entries) > 0 && !joined {
			break
		}
		for count = min(count, last-firstOf(h)+1); count > 0 && len(entries) < most; count-- {
			entries = append(entries, entryOf(h, count))
		}
	}
	slices.Reverse(entries)
	return entries
}

// whole returns the last number, up to a given one, that is known to end a part, or 0.
func (t timeline) whole(last uint32) uint32 {
	at := t.upTo(last, 1)
	if len(at) == 0 || at[0].ends {
		return last
	}
	if before := t.upTo(last, int(at[0].into)+2); len(before) > int(at[0].into)+1 {
		return before[0].seq
	}
	return 0
}

// stretched returns a timeline in which the run of one segment is the last, and goes on to a later number.
func (t timeline) stretched(from, to uint32) timeline {
	t = slices.DeleteFunc(slices.Clone(t), func(h stream.Heading) bool { return firstOf(h) > from })
	h := &t[len(t)-1]
	*h = moved(*h, h.Run.Count+to-h.Seq)
	return t
}
