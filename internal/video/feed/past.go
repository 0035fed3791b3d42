package feed

import (
	"hash/crc32"
	"math"
	"slices"
	"time"

	"layermesh/internal/video/media"
)

const (
	// mostMarks is nearly ten hours at the highest frame rate, in 24 MB.
	mostMarks = 1 << 21
	// One frame in oddFrames may differ from what it was: the first and last of a run are often damaged.
	oddFrames = 4
	// levelSlack is the part by which the same sound's level may differ. Most decoders add noise of their own.
	levelSlack = 16
	// Frames that come for paceSpan, and within paceSlack of real time, are being made now. Old ones come in a rush.
	paceSpan, paceSlack = 5 * time.Second, 0.2
)

// past is what has been broadcast of a source that goes back when it is opened again. It is known by
// how it looks and sounds, since ffmpeg counts each run's times from 0.
type past struct {
	marks   []mark
	endless bool   // it has been found to have no length
	at      int64  // the time of the last frame,
	of      string // and the edition that it was in
	// Of the latest run:
	edition string // if it was a finished playlist, whose times are the same in each run
	shifted bool   // it missed its first segment, so its times are too small
	whole   bool   // ffmpeg had no complaint, or got just as far as the time before
	live    bool   // it was a playlist that had not ended
}

type mark struct {
	picture, leftOut uint32 // checksums
	level            int32
}

func markOf(f media.Frame) mark {
	var sum int
	for i := 0; i+1 < len(f.Sound); i += 2 {
		sample := int(int8(f.Sound[i+1]))<<8 | int(f.Sound[i])
		sum += max(sample, -sample)
	}
	return mark{crc32.ChecksumIEEE(f.Picture), crc32.ChecksumIEEE(f.LeftOut), int32(sum / max(len(f.Sound)/2, 1))}
}

// resembles takes silence for any sound that was broadcast, since that may only have come too late. Sound where there was none is new.
func (m mark) resembles(o mark) bool {
	least, most := min(m.level, o.level), max(m.level, o.level)
	return m.picture == o.picture && (m.level == 0 || most-least <= 1+most/levelSlack)
}

// neighbours reports whether two frames have a picture in common. If frames are halved, two runs may show different halves.
func (m mark) neighbours(o mark) bool {
	return m.picture == o.picture || m.picture == o.leftOut || m.leftOut == o.picture
}

// sieve passes over the frames at the start of a run that have been broadcast already, half a second at a time.
type sieve struct {
	past   *past
	isFilm func() bool // if set, says that it is not made as it is sent, however slowly it comes
	emit   func(media.Cadence, media.Frame)
	open   bool                  // the run has come to something new
	places []int                 // where in the past the next batch may belong: several, during a still
	alike  func(mark, mark) bool // by which those were found
	passed int

	cadence media.Cadence
	batch   []media.Frame
	marks   []mark

	since  time.Time // when its pace was last judged
	frames int       // that have come since
}

func (s *sieve) add(cadence media.Cadence, f media.Frame) {
	s.cadence, s.batch, s.marks = cadence, append(s.batch, f), append(s.marks, markOf(f))
	s.batch[len(s.batch)-1].LeftOut = nil
	if s.open = s.open || len(s.past.marks) == 0 || s.keepsTime(); s.open || len(s.batch) >= s.batchLen() {
		s.flush()
	}
}

func (s *sieve) batchLen() int { return int(math.Ceil(s.cadence.FPS() / 2)) }

// keepsTime reports whether the source is live, and only looks as it did before: a test card, or a clip that is sent again.
func (s *sieve) keepsTime() bool {
	if s.frames++; s.since.IsZero() {
		s.since = time.Now()
	}
	took := time.Since(s.since)
	if took < paceSpan {
		return false
	}
	pace := float64(s.frames) / s.cadence.FPS() / took.Seconds()
	s.since, s.frames = time.Now(), 0
	return math.Abs(pace-1) < paceSlack && (s.isFilm == nil || !s.isFilm())
}

// flush emits what is new in the batch.
func (s *sieve) flush() {
	old := 0
	if !s.open && len(s.batch) > 0 {
		old = s.locate()
		// What is found nowhere may have been missed the first time. If so its turn has gone.
		again := s.past.of != "" && s.past.of == s.past.edition && !s.past.shifted
		for again && len(s.places) == 0 && old < len(s.batch) && s.batch[old].At <= s.past.at {
			old++
		}
		s.passed, s.open = s.passed+old, old < len(s.batch)
	}
	for i, f := range s.batch[old:] {
		if len(s.past.marks) == mostMarks {
			s.past.marks = slices.Delete(s.past.marks, 0, mostMarks/16)
		}
		s.past.marks = append(s.past.marks, s.marks[old+i])
		s.past.at, s.past.of = f.At, s.past.edition
		s.emit(s.cadence, f)
	}
	clear(s.batch)
	s.batch, s.marks = s.batch[:0], s.marks[:0]
}

// locate returns how many of the batch are in the past.
func (s *sieve) locate() int {
	marks := s.past.marks
	fits := func(place, odd int) bool {
		for i, m := range s.marks[:min(len(s.marks), len(marks)-place)] {
			if !s.alike(m, marks[place+i]) {
				if odd--; odd < 0 {
					return false
				}
			}
		}
		return true
	}
	from := 0
	if len(s.places) > 0 {
		from = max(s.places[0]-s.batchLen(), 0)
	}
	search := func(alike func(mark, mark) bool) (places []int) {
		s.alike = alike
		for place := from; place < len(marks); place++ {
			if fits(place, min(len(s.marks), len(marks)-place)/oddFrames) {
				places = append(places, place)
			}
		}
		return places
	}
	// It is looked for afresh if it does not follow on, since one run may have a frame or a segment that another missed.
	if s.places = slices.DeleteFunc(s.places, func(place int) bool { return !fits(place, s.batchLen()/oddFrames) }); len(s.places) == 0 {
		// Frames that begin at other times have other sound. The pictures will do alone, if they fit in only one place.
		if s.places = search(mark.resembles); len(s.places) == 0 {
			if s.places = search(mark.neighbours); len(s.places) > 0 && s.places[len(s.places)-1] > s.places[0]+1 {
				s.places = nil
			}
		}
	}
	if len(s.places) == 0 {
		return 0
	}
	old := min(len(s.marks), len(marks)-s.places[0])
	for i := range s.places {
		s.places[i] = min(s.places[i]+len(s.marks), len(marks))
	}
	s.places = slices.Compact(s.places)
	return old
}

// caughtUp reports whether the run had all of the past, to its end, and nothing more.
func (s *sieve) caughtUp() bool {
	return !s.open && len(s.places) > 0 && len(s.past.marks)-s.places[0] < s.batchLen()
}
