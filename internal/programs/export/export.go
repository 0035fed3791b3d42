// Package export writes a match, or a part of one, from the archive to an MP4 file, and says what is missing from it.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sort"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/network/extras"
	"layermesh/internal/video/media"
)

// syncEvery is how many bytes are written between syncs. Gigabytes written back at once would hold up a ledger on the same disk.
const syncEvery = 8 << 20

// ErrEmpty says that there is nothing to write.
var ErrEmpty = errors.New("the archive has none of that video")

// Cause says why there is a hole.
type Cause string

// The causes.
const (
	NotKept  Cause = "not in the archive"
	NotMade  Cause = "never broadcast"
	Damaged  Cause = "damaged in the archive"
	NotVideo Cause = "not video"
	Pause    Cause = "the feed paused"
)

// Hole is a stretch that the file leaves out.
type Hole struct {
	At       time.Duration // in the file
	Length   time.Duration
	Segments archive.Span // zero for a pause, which uses no numbers
	Cause    Cause
}

func (h Hole) String() string {
	what := fmt.Sprintf("segments %d to %d, ", h.Segments.First, h.Segments.Last)
	if h.Cause == Pause {
		what = ""
	} else if h.Segments.First == h.Segments.Last {
		what = fmt.Sprintf("segment %d, ", h.Segments.First)
	}
	return fmt.Sprintf("at %s, %v is missing (%s%s)", Clock(h.At), h.Length.Round(100*time.Millisecond), what, h.Cause)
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
	Undubbed int // segments that lack the chosen sound track
}

// File is where an export is written.
type File interface {
	io.WriteSeeker
	Sync() error
}

// Selection is the segments to be written.
type Selection struct {
	source archive.Source
	want   archive.Span
	held   archive.Spans
	sample *stream.Manifest // of the first that can be read
	began  mesh.Time
	sound  string
}

// Select returns the segments of a span. An end that is 0 stands for as far as the source goes.
func Select(ctx context.Context, source archive.Source, want archive.Span) (*Selection, error) {
	held, err := source.Held(ctx, archive.Span{First: want.First, Last: cmp.Or(want.Last, archive.All.Last)})
	if err != nil {
		return nil, err
	}
	s := &Selection{source: source, held: held}
	if s.sample = s.readFrom(ctx, 0); s.sample == nil {
		return nil, ErrEmpty
	}
	s.want = archive.Span{First: cmp.Or(want.First, held[0].First), Last: cmp.Or(want.Last, held[len(held)-1].Last)}
	s.began = s.sample.Due - time.Duration(s.sample.Seq-s.want.First)*s.sample.Length()
	return s, nil
}

// readFrom returns the first manifest that can be read, from the i'th that is held, or nil.
func (s *Selection) readFrom(ctx context.Context, i int) *stream.Manifest {
	for n := s.held.Len(); i < n && ctx.Err() == nil; i++ {
		if seg, err := s.source.Read(ctx, s.held.At(i)); err == nil {
			return seg.Manifest
		}
	}
	return nil
}

// Trim keeps the segments that lie between two moments. Either may be the zero one.
func (s *Selection) Trim(ctx context.Context, from, to Moment) error {
	want := s.want
	if from != (Moment{}) {
		want.First = max(want.First, s.firstAfter(ctx, from))
	}
	if to != (Moment{}) {
		want.Last = min(want.Last, s.firstAfter(ctx, to)-1)
	}
	if s.want, s.held = want, s.held.Within(want); len(s.held) == 0 {
		return ErrEmpty
	}
	return nil
}

// firstAfter returns the number of the first segment that lies mostly after a moment. In a hole, it counts back from the next that is held.
func (s *Selection) firstAfter(ctx context.Context, at Moment) uint32 {
	due := at.due(s.began, s.sample.Format) - s.sample.Length()/2
	i := sort.Search(s.held.Len(), func(i int) bool {
		m := s.readFrom(ctx, i)
		return m == nil || m.Due >= due
	})
	next, least := s.readFrom(ctx, i), s.want.First
	if next == nil {
		return s.want.Last + 1
	} else if i > 0 {
		least = s.held.At(i-1) + 1
	}
	return next.Seq - uint32(min(int64((next.Due-due)/next.Length()), int64(next.Seq-least)))
}

// ChooseSound has a sound track written in place of the main one, unless the name is empty. The first, middle or last segment must have it.
func (s *Selection) ChooseSound(ctx context.Context, name string) error {
	var names []string
	for _, i := range []int{0, s.held.Len() / 2, s.held.Len() - 1} {
		sounds := extras.Decode(cmp.Or(s.readFrom(ctx, i), s.sample).Extras).Sounds
		if name == "" || extras.Find(sounds, name) >= 0 {
			s.sound = name
			return nil
		} else if len(sounds) > 0 {
			names = extras.Names(sounds)
		}
	}
	if names == nil {
		return errors.New("that video has only its main sound; leave out --sound-track")
	}
	return fmt.Errorf("there is no sound track %q; give --sound-track one of %q", name, names)
}

// Layers returns how many the first segment has.
func (s *Selection) Layers() int { return len(s.sample.Sizes) }

// Size returns about how many bytes the file will have, at most.
func (s *Selection) Size(layer int) float64 {
	f := s.sample.Format
	layer = min(layer, s.Layers())
	return float64(s.held.Len()) * f.Segment.Seconds() * (f.Rate(layer) - f.Rate(max(layer-1, 1)) + f.Rate(1))
}

// Write writes the pictures of one layer, of which the base is 1, or else of the top one, with the sound. It closes up every hole.
func (s *Selection) Write(ctx context.Context, layer int, file File) (Result, error) {
	w := writer{movie: media.NewMovie(file), next: s.want.First, length: s.sample.Length(), sound: s.sound}
	synced := int64(0)
	for seq := range s.held.Numbers {
		seg, err := s.source.Read(ctx, seq)
		switch {
		case ctx.Err() != nil:
			err = context.Cause(ctx)
		case errors.Is(err, os.ErrNotExist):
			continue
		case errors.Is(err, archive.ErrDamaged):
			w.leaveOut(seq, Damaged)
			continue
		case err == nil:
			err = w.add(seg, layer)
		}
		if err == nil && w.movie.Size() > synced+syncEvery {
			synced, err = w.movie.Size(), file.Sync()
		}
		if err != nil {
			return Result{}, err
		}
	}
	w.skipTo(s.want.Last+1, NotKept)
	if err := w.movie.Finish(); err != nil {
		return Result{}, err
	}
	w.Bytes = w.movie.Size()
	return w.Result, file.Sync()
}

type writer struct {
	Result
	movie  *media.Movie
	sound  string
	length time.Duration    // of a segment
	next   uint32           // the first number that is not accounted for
	last   *stream.Manifest // that was written
}

func (w *writer) add(seg stream.Segment, layer int) error {
	layer = min(layer, len(seg.Sizes))         // each match may have a ladder of its own
	for layer > 1 && seg.Sizes[layer-1] == 0 { // an encoder may leave a layer empty
		layer--
	}
	track := extras.Find(extras.Decode(seg.Extras).Sounds, w.sound)
	if err := w.movie.Add(media.Dubbed(seg, layer, track)); errors.Is(err, media.ErrNotVideo) {
		w.leaveOut(seg.Seq, NotVideo)
		return nil
	} else if err != nil {
		return err
	}
	if last := w.last; last == nil {
		w.Span.First = seg.Seq
	} else if gap := seg.Due - last.Due - last.Length(); last.Seq+1 == seg.Seq && gap > w.length {
		w.Holes = append(w.Holes, Hole{At: w.Length, Length: gap, Cause: Pause})
	} else if last.Seq+1 == w.next && seg.Seq > w.next && seg.Run.Vacant-last.Run.Vacant == seg.Seq-w.next {
		w.Holes, w.next = append(w.Holes, Hole{w.Length, max(gap, 0), archive.Span{First: w.next, Last: seg.Seq - 1}, NotMade}), seg.Seq
	}
	w.skipTo(seg.Seq, NotKept)
	w.last, w.next, w.Span.Last, w.Length = seg.Manifest, seg.Seq+1, seg.Seq, w.movie.Length()
	if w.Segments++; w.sound != "" && track < 0 {
		w.Undubbed++
	}
	return nil
}

func (w *writer) leaveOut(seq uint32, why Cause) {
	w.skipTo(seq, NotKept)
	w.skipTo(seq+1, why)
}

// skipTo puts all numbers before one in a hole.
func (w *writer) skipTo(seq uint32, why Cause) {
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
