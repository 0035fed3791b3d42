package archive

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"layermesh/internal/core/stream"
)

// Span is the segments from First to Last, with both.
type Span struct {
	First uint32 `json:"first"`
	Last  uint32 `json:"last"`
}

// All is every number that a segment can have.
var All = Span{1, stream.MaxSeq}

// Spans is a set of numbers. Its spans are in order, and none touches the next.
type Spans []Span

// find returns the index of the first span that does not end before a number.
func (s Spans) find(seq uint32) int {
	return sort.Search(len(s), func(i int) bool { return s[i].Last >= seq })
}

// Has reports whether a number is in the set.
func (s Spans) Has(seq uint32) bool {
	i := s.find(seq)
	return i < len(s) && s[i].First <= seq
}

// Len returns how many numbers there are.
func (s Spans) Len() (n int) {
	for _, span := range s {
		n += int(span.Last-span.First) + 1
	}
	return n
}

// At returns the i'th number.
func (s Spans) At(i int) uint32 {
	for ; i > int(s[0].Last-s[0].First); s = s[1:] {
		i -= s[:1].Len()
	}
	return s[0].First + uint32(i)
}

// Numbers yields them in order.
func (s Spans) Numbers(yield func(uint32) bool) {
	for _, span := range s {
		for seq := span.First; seq <= span.Last; seq++ {
			if !yield(seq) {
				return
			}
		}
	}
}

// Add puts a number in the set.
func (s *Spans) Add(seq uint32) {
	joined, from := Span{seq, seq}, s.find(seq-1)
	to := from
	for ; to < len(*s) && (*s)[to].First <= seq+1; to++ {
		joined = Span{min(joined.First, (*s)[to].First), max(joined.Last, (*s)[to].Last)}
	}
	*s = slices.Replace(*s, from, to, joined)
}

// Remove takes a number out of the set.
func (s *Spans) Remove(seq uint32) {
	if s.Has(seq) {
		*s = s.Without(Spans{{seq, seq}})
	}
}

// Last returns the highest number, or 0.
func (s Spans) Last() uint32 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Last
}

// With returns the numbers that are in either set.
func (s Spans) With(other Spans) Spans { return unite(slices.Concat(s, other)) }

// Among returns the numbers that are in both sets.
func (s Spans) Among(other Spans) (both Spans) {
	for _, span := range other {
		both = append(both, s.Within(span)...)
	}
	return both
}

// Within returns a copy of the part that lies in a span.
func (s Spans) Within(bounds Span) (part Spans) {
	for _, span := range s[s.find(bounds.First):] {
		if span = (Span{max(span.First, bounds.First), min(span.Last, bounds.Last)}); span.First > span.Last {
			break
		}
		part = append(part, span)
	}
	return part
}

// Without returns the numbers that are not in another set.
func (s Spans) Without(other Spans) (rest Spans) {
	from := All.First
	for _, span := range other {
		rest, from = append(rest, s.Within(Span{from, span.First - 1})...), span.Last+1
	}
	return append(rest, s.Within(Span{from, All.Last})...)
}

// Search returns the manifest of the first segment that can be read and is late enough, or nil. All that follow one that is late enough must be too.
// The index is where those that cannot be read just before it begin.
func (s Spans) Search(ctx context.Context, read func(context.Context, uint32) (stream.Segment, error), late func(*stream.Manifest) bool) (index int, first *stream.Manifest) {
	// The first is tried before any other, since it often is the one.
	for end, probe := s.Len(), 0; index < end && ctx.Err() == nil; probe = (index + end) / 2 {
		var m *stream.Manifest
		next := probe
		for ; m == nil && next < end && ctx.Err() == nil; next++ {
			seg, _ := read(ctx, s.At(next)) // one that fails has no manifest
			m = seg.Manifest
		}
		if m == nil || late(m) {
			end, first = probe, cmp.Or(m, first)
		} else {
			index = next
		}
	}
	return index, first
}

// unite returns the set that some spans cover. They may be in any order, overlap, or be nonsense.
func unite(spans []Span) (all Spans) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	for _, span := range spans {
		switch span = (Span{max(span.First, All.First), min(span.Last, All.Last)}); {
		case span.First > span.Last:
		case len(all) > 0 && span.First <= all[len(all)-1].Last+1:
			all[len(all)-1].Last = max(all[len(all)-1].Last, span.Last)
		default:
			all = append(all, span)
		}
	}
	return all
}
