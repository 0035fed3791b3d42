// Package export writes a match, or a part of one, from the archive to an MP4 file, and says what is missing from it.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/extras"
	"layermesh/internal/network/programme"
	"layermesh/internal/video/media"
)

// syncEvery is how many bytes are written between syncs. Gigabytes written back at once would hold up a ledger on the same disk.
const syncEvery = 8 << 20

// latecomersWithin is how long segments that nobody has listed are looked for. They are mostly not there, and a member may be away.
const latecomersWithin = 2 * time.Second

// samples is about how many places in a match its size is judged by.
const samples = 8

// leastPause is more than the rounding of due times.
const leastPause = 50 * time.Millisecond

// ErrEmpty says that there is nothing to write.
var ErrEmpty = errors.New("the archive has none of that video")

// ErrNoStart says that a time into the match cannot be placed.
var ErrNoStart = errors.New("the archive no longer has the start of that match, and the feed may have paused there; give --from and --to as dates and times")

// Cause says why there is a hole.
type Cause string

// The causes.
const (
	NotKept  Cause = "not in the archive"
	NotMade  Cause = "never broadcast"
	Damaged  Cause = "damaged in the archive"
	Skipped  Cause = "skipped after a lost disk"
	Away     Cause = "on a member that does not answer"
	NotVideo Cause = "not video"
	Pause    Cause = "the feed paused"
	Between  Cause = "no match was live"
	LeftOut  Cause = "left out by the encoder, or as another took over"
	Frozen   Cause = "the feed lost pictures, so the last one stands still"
	Unknown  Cause = "lost with a disk, or never made"
)

// Hole is a stretch that the file leaves out, or fills with one picture.
type Hole struct {
	At       time.Duration // in the file
	Length   time.Duration
	Segments archive.Span // zero if they are unknown, or for a pause, which uses none
	Cause    Cause
}

func (h Hole) String() string {
	what := fmt.Sprintf("segments %d to %d, ", h.Segments.First, h.Segments.Last)
	if h.Segments.First == 0 {
		what = ""
	} else if h.Segments.First == h.Segments.Last {
		what = fmt.Sprintf("segment %d, ", h.Segments.First)
	}
	length := h.Length.Round(100 * time.Millisecond)
	if h.Length < 100*time.Millisecond { // a frame or two
		length = h.Length.Round(time.Millisecond)
	}
	return fmt.Sprintf("at %s, %v is missing (%s%s)", Clock(h.At), length, what, h.Cause)
}

// Clock writes a length as a player would, such as 1:02:03.
func Clock(d time.Duration) string {
	s := int(d.Round(time.Second).Seconds())
	return fmt.Sprintf("%d:%02d:%02d", s/3600, s/60%60, s%60)
}

// Result says what was written.
type Result struct {
	Segments int
	Span     archive.Span
	Length   time.Duration
	Bytes    int64
	Holes    []Hole
	// These are the file's tracks besides the pictures and the main sound.
	Commentaries, Subtitles []extras.Label
	// Unproved is why there may have been more than the file and its holes, or nil.
	Unproved error
	// Open says that more may yet be broadcast.
	Open bool
}

// Lacks reports whether any hole is of video that was broadcast, and so may exist elsewhere.
func (r Result) Lacks() bool {
	return slices.ContainsFunc(r.Holes, func(h Hole) bool { return h.Cause == NotKept || h.Cause == Damaged || h.Cause == Away })
}

// File is where an export is written.
type File interface {
	io.WriteSeeker
	Sync() error
}

// Selection is the segments to be written.
type Selection struct {
	read   func(context.Context, uint32) (stream.Segment, error)
	known  archive.Stock
	match  programme.Match
	want   archive.Span
	held   archive.Spans
	sample *stream.Manifest // of the first that can be read

	// from and to are the due times at which it was cut out of more video, or 0.
	from, to mesh.Time
}

// Select returns the segments of a match, or for the zero Match, of the whole broadcast.
func Select(ctx context.Context, stock archive.Stock, read func(context.Context, uint32) (stream.Segment, error), m programme.Match) (*Selection, error) {
	known, _ := stock.Whole().Find(m.ID) // which says how far a live one has got
	want, others := archive.Span{First: max(m.First, 1), Last: cmp.Or(m.Last, known.Last, stock.Last.Seq)}, stock.Others(m)
	if m.First == 0 {
		others = nil
	}
	s := &Selection{read: read, known: stock, match: m, want: want, held: stock.Held.Within(want).Without(others)}
	if s.sample = s.firstOf(ctx, s.held); s.sample == nil {
		return nil, ErrEmpty
	}
	s.held = s.held.With(s.latecomers(ctx, others))
	return s, nil
}

// latecomers returns those of the newest segments that can be read, although no source listed them. One may have come between two sources' answers.
func (s *Selection) latecomers(ctx context.Context, others archive.Spans) (found archive.Spans) {
	ctx, cancel := context.WithTimeout(ctx, latecomersWithin)
	defer cancel()
	last, window := s.known.Last.Seq, uint32(s.sample.Format.Window())
	newest := archive.Spans{{First: max(last, window) - window + 1, Last: last}}
	for seq := range newest.Within(s.want).Without(s.held).Without(others).Numbers {
		if _, err := s.read(ctx, seq); err == nil {
			found.Add(seq)
		}
	}
	return found
}

// firstOf returns the first manifest that can be read, or nil.
func (s *Selection) firstOf(ctx context.Context, held archive.Spans) *stream.Manifest {
	_, m := held.Search(ctx, s.read, func(*stream.Manifest) bool { return true })
	return m
}

// Trim keeps the segments that lie between two moments, from the key frame that the first needs. Either may be the zero one.
func (s *Selection) Trim(ctx context.Context, from, to Moment) error {
	want := s.want
	began, known := s.began()
	if !known && (from.isOffset() || to.isOffset()) {
		return ErrNoStart
	}
	if from != (Moment{}) {
		want.First = max(want.First, s.groupStart(ctx, s.firstAfter(ctx, from.due(began, s.sample.Format))))
	}
	if to != (Moment{}) {
		want.Last = min(want.Last, s.firstAfter(ctx, to.due(began, s.sample.Format))-1)
	}
	if want.First > s.want.First {
		s.from = from.due(began, s.sample.Format)
	}
	if want.Last < s.want.Last {
		s.to = to.due(began, s.sample.Format)
	}
	if s.want, s.held = want, s.held.Within(want); len(s.held) == 0 {
		return ErrEmpty
	}
	return nil
}

// groupStart returns the first number of a segment's group, within its run.
func (s *Selection) groupStart(ctx context.Context, seq uint32) uint32 {
	m := s.firstOf(ctx, s.held.Within(archive.Span{First: seq, Last: seq}))
	if m == nil || m.Run.Count == 0 {
		return seq
	}
	return seq - min(uint32(m.Run.Group.Place), m.Run.Count-1)
}

// began returns when the first segment that is wanted was due. If that has gone, a later one can tell only if there was no break between them.
func (s *Selection) began() (_ mesh.Time, known bool) {
	m := s.sample
	if gone := m.Seq - s.want.First; gone == 0 {
		return m.Due, true
	} else if gone < m.Run.Count {
		return m.Due - (m.Due-m.Run.Due)/time.Duration(m.Run.Count-1)*time.Duration(gone), true
	}
	return m.Format.Began, s.want.First == 1
}

// firstAfter returns the number of the first segment that lies mostly after a due time. In a hole, it counts back from the next that is known.
func (s *Selection) firstAfter(ctx context.Context, due mesh.Time) uint32 {
	length := s.sample.Length()
	due -= length / 2
	i, m := s.held.Search(ctx, s.read, func(m *stream.Manifest) bool { return m.Due >= due })
	next, least := s.known.Last, s.want.First
	if i > 0 {
		least = s.held.At(i-1) + 1
	}
	if m != nil {
		next = m.Mark()
	} else if next.Due < due || next.Seq < least {
		return s.want.Last + 1
	}
	return next.Seq - uint32(min(int64((next.Due-due)/length), int64(next.Seq-least)))
}

// Measure returns the most layers that any segment has, and about how many bytes a file of one layer will have.
// Each match may have a ladder of its own, whose rates may change, so it looks at several places in each.
func (s *Selection) Measure(ctx context.Context, layer int) (layers int, size float64) {
	rest := s.held
	for _, match := range slices.Backward(append([]programme.Match{{First: 1}}, s.known.Programme().Matches...)) {
		part := rest.Within(archive.Span{First: match.First, Last: archive.All.Last})
		for from, step := 0, max(part.Len()/samples, 1); from < part.Len(); from += step {
			stretch := part.Within(archive.Span{First: part.At(from), Last: part.At(min(from+step, part.Len()) - 1)})
			if m := s.firstOf(ctx, stretch); m != nil {
				layers, size = max(layers, len(m.Sizes)), size+float64(stretch.Len())*nominalSize(m, layer)
			}
		}
		rest = rest.Without(part)
	}
	return layers, size
}

// nominalSize returns the bytes of a segment's base, and of the rendition that a layer shows.
func nominalSize(m *stream.Manifest, layer int) float64 {
	f, top := m.Format, min(layer, len(m.Sizes))
	return f.Segment.Seconds() * (f.Rate(top) - f.Rate(max(m.RenditionOf(top-1), 1)) + f.Rate(1))
}

// Write writes the pictures of one layer, of which the base is 1, or else of the top one, with the sound. It closes up every hole, after which it has the base until a key frame.
func (s *Selection) Write(ctx context.Context, layer int, file File) (Result, error) {
	w := writer{movie: media.NewMovie(file), next: s.want.First, length: s.sample.Length(), witnessed: s.known.Witnessed, skipped: s.known.Skipped(), restores: s.known.Restores()}
	w.matches = s.known.Whole()
	synced := int64(0)
	for seq := range s.held.Numbers {
		seg, err := s.read(ctx, seq)
		switch {
		case ctx.Err() != nil:
			err = context.Cause(ctx)
		case errors.Is(err, archive.ErrDamaged):
			w.leaveOut(seq, Damaged)
			continue
		case errors.Is(err, archive.ErrAway):
			w.leaveOut(seq, Away)
			continue
		case err != nil:
			continue
		default:
			if seq == s.want.First {
				w.Holes = s.before(seg)
			}
			if w.last == nil {
				err = s.begin(ctx, &w, seg, layer)
			}
			err = cmp.Or(err, w.add(seg, layer))
		}
		if err == nil && w.movie.Size() > synced+syncEvery {
			synced, err = w.movie.Size(), file.Sync()
		}
		if err != nil {
			return Result{}, err
		}
	}
	w.skipTo(s.want.Last+1, NotKept)
	w.Holes = append(w.Holes, s.after(w.last, w.Length)...)
	unproved, open := s.proof()
	w.Unproved, w.Open = cmp.Or(unproved, w.Unproved), open
	if err := w.movie.Finish(); err != nil {
		return Result{}, err
	}
	w.Bytes = w.movie.Size()
	w.Commentaries, w.Subtitles = w.movie.Tracks()
	return w.Result, file.Sync()
}

// proof returns why the selection may lack what nobody knows of, and whether more of it may yet be broadcast.
func (s *Selection) proof() (unproved error, open bool) {
	m := s.match
	if s.to != 0 && !m.Restored && !m.Found { // the video that follows it bounds it
		return nil, false
	}
	return m.Unproved(s.known.Fresh), m.ID != 0 && (m.State == programme.Live || m.Closing)
}

// before returns any hole that comes before the first segment that is wanted, and has no numbers.
func (s *Selection) before(seg stream.Segment) []Hole {
	first := seg.Manifest
	if s.from != 0 && first.Due > s.from+first.Length() {
		return []Hole{{Length: first.Due - s.from, Cause: Pause}}
	}
	m := s.match
	gap := waitFor(first, m)
	switch {
	case m.ID == 0 || m.First != first.Seq:
		return nil
	case gap <= 2*first.Length(): // the segment that was being made at the start is no part of the match
		return leftOut(0, min(gap, cutBefore(seg)))
	case m.Restored || archive.AfterJump(first):
		return []Hole{{Length: gap, Cause: Unknown}}
	}
	return []Hole{{Length: gap, Cause: Pause}}
}

// after returns any hole that comes after the last segment that is wanted, and has no numbers. Last is the last that was read, or nil.
func (s *Selection) after(last *stream.Manifest, at time.Duration) []Hole {
	if last == nil || last.Seq != s.want.Last {
		return nil
	}
	m, over := s.match, last.Due+last.Length()
	switch {
	case s.to > over+last.Length():
		return []Hole{{At: at, Length: s.to - over, Cause: Pause}}
	case s.to != 0:
	case m.Short > leastPause && m.Restored:
		return []Hole{{At: at, Length: m.Short, Cause: Unknown}}
	case m.Short > leastPause:
		return []Hole{{At: at, Length: m.Short, Cause: Pause}}
	case m.Stop == 0 && m.End > over+leastPause: // an earlier release took the time of the order, which is a delay ahead of due times
		return []Hole{{At: at, Length: m.End + last.Format.Delay - last.Due, Cause: Unknown}}
	}
	return nil
}

type writer struct {
	Result
	movie  *media.Movie
	length time.Duration    // of a segment
	next   uint32           // the first number that is not accounted for
	last   *stream.Manifest // that was read

	matches  programme.Programme
	playhead stream.Playhead
	cut      time.Duration // within the last

	witnessed, skipped, restores archive.Spans // as in [archive.Catalogue]
}

func (w *writer) add(seg stream.Segment, layer int) error {
	shown := seg.Manifest
	if w.last == nil { // after any lead-in
		shown = joined(shown)
	}
	layer, playhead := w.playhead.Show(shown, layer)
	w.join(seg)
	w.last = seg.Manifest
	if err := w.movie.AddWith(media.Layers(seg, layer), extras.Sounds(seg.Heading), seg.Annex); errors.Is(err, media.ErrNotVideo) {
		w.leaveOut(seg.Seq, NotVideo)
		return nil
	} else if err != nil {
		return err
	}
	w.noteGaps(seg)
	w.next, w.Span, w.Length = seg.Seq+1, archive.Span{First: cmp.Or(w.Span.First, seg.Seq), Last: seg.Seq}, w.movie.Length()
	w.Segments, w.playhead = w.Segments+1, playhead
	return nil
}

// explainGap accounts for the numbers and the time between two segments that could be read.
func (w *writer) explainGap(last, next *stream.Manifest) {
	between := next.Seq - last.Seq - 1
	rest := func() time.Duration {
		return next.Due - last.Due - last.Length() - time.Duration(w.next-last.Seq-1)*w.length
	}
	allBut := func(why Cause) {
		w.Holes, w.next = append(w.Holes, Hole{At: w.Length, Length: max(rest(), 0), Segments: archive.Span{First: w.next, Last: next.Seq - 1}, Cause: why}), next.Seq
	}
	if archive.AfterJump(next) {
		if w.skipTo(w.witnessed.Within(archive.Span{First: w.next, Last: next.Seq - 1}).Last()+1, NotKept); w.next < next.Seq {
			allBut(Skipped)
			return
		}
	} else if between > 0 && w.next == last.Seq+1 && next.Run.Vacant-last.Run.Vacant == between {
		allBut(NotMade)
		return
	}
	// Due times follow the encoder's clock, by up to a five-hundredth.
	if w.skipTo(next.Seq, NotKept); rest() > leastPause+time.Duration(between+1)*w.length/500 {
		w.Holes = append(w.Holes, Hole{At: w.Length, Length: rest(), Cause: w.causeOfSilence(last, next)})
	}
}

// causeOfSilence says why time has passed between two segments. The feed is blamed only if one ledger has seen all of it.
func (w *writer) causeOfSilence(last, next *stream.Manifest) Cause {
	if between := (archive.Span{First: last.Seq, Last: next.Seq - 1}); len(w.restores.Within(between)) > 0 {
		return Unknown
	} else if w.isBreak(last, next) {
		return Between
	}
	return Pause
}

// isBreak reports whether two segments are of different matches, neither of which lacked its feed there.
func (w *writer) isBreak(last, next *stream.Manifest) bool {
	ended, _ := w.matches.Find(last.Match)
	begun, _ := w.matches.Find(next.Match)
	return ended.Sealed() && ended.Short <= leastPause && begun.First == next.Seq && waitFor(next, begun) <= 2*next.Length()
}

// waitFor returns how long after a match's start its first segment was begun.
func waitFor(first *stream.Manifest, m programme.Match) time.Duration {
	return first.Due - first.Format.Delay - first.Length() - m.Start - m.Lag
}

func (w *writer) leaveOut(seq uint32, why Cause) {
	w.skipTo(seq, NotKept)
	w.skipTo(seq+1, why)
}

// skipTo puts all numbers before one in a hole.
func (w *writer) skipTo(seq uint32, why Cause) {
	if why == NotKept {
		for _, span := range w.skipped.Within(archive.Span{First: w.next, Last: seq - 1}) {
			w.skipTo(span.First, NotKept)
			w.skipTo(span.Last+1, Skipped)
		}
	}
	if seq <= w.next {
		return
	}
	if n := len(w.Holes); n == 0 || w.Holes[n-1].Cause != why || w.Holes[n-1].Segments.Last+1 != w.next {
		w.Holes = append(w.Holes, Hole{At: w.Length, Segments: archive.Span{First: w.next}, Cause: why})
	}
	hole := &w.Holes[len(w.Holes)-1]
	hole.Length += time.Duration(seq-w.next) * w.length
	hole.Segments.Last, w.next = seq-1, seq
}
