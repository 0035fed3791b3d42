package demux

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"

	"layermesh/internal/video/identity"
	"layermesh/internal/video/mp4time"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
)

// rounding is more than that of a decoder's times.
const rounding = timed.Second / 500

// Segments takes apart those of one playlist.
type Segments struct {
	*clocks
	ts      transport
	codings [2]*Coding // of the last segment, if that was MP4 or WebM
	packer  packer
}

// Leading returns the reader of the playlist whose pictures make a timeline. It must be ended.
func Leading(line *timeline.Line) *Segments { return newSegments(leading(line)) }

// Beside returns the reader of any other playlist, which is for a goroutine of its own.
func Beside(line *timeline.Line) *Segments {
	return newSegments(&clocks{line: line, pictures: line.Apart(), sound: line.Apart()})
}

func newSegments(c *clocks) *Segments { return &Segments{clocks: c, ts: transport{clocks: c}} }

// SeamOf returns what a timeline needs to know of a segment. DASH has one clock for all its periods.
func SeamOf(s playlist.Segment) timeline.Seam {
	seam := timeline.Seam{Length: timeline.Ticks(s.Length), Lost: timeline.Ticks(s.Lost), Live: s.Live}
	if !s.Placed {
		seam.Tagged, seam.Period = s.Break, s.Period
		seam.Moved, seam.Dated = s.Moved, s.Dated
	}
	if !s.Made.IsZero() && s.Burst <= 2*s.Longest {
		seam.Made = s.Made
	}
	return seam
}

// Read puts a segment of MPEG-TS, of MP4, of WebM, or of packed sound.
func (s *Segments) Read(segment playlist.Segment, to Sink) {
	to.Came.From(segment)
	s.seam = SeamOf(segment)
	if s.sound.Begin(s.seam); s.pictures != nil {
		s.pictures.Begin(s.seam)
	} else {
		defer s.line.Begin(s.seam)()
	}
	switch header := segment.Header; {
	case bytes.HasPrefix(segment.Data, []byte("ID3")):
		s.readPacked(segment, to)
	case len(header) == 0 || header[0] == syncByte:
		if s.codings = [2]*Coding{}; to.Cues != nil {
			to.Cues.Expect(segment.Events...)
		}
		s.ts.begin(timeline.Ticks(segment.Offset))
		s.ts.read(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(header), bytes.NewReader(segment.Data)), mostPiece), to)
		s.ts.gather()
		s.ts.flush()
	default:
		s.readFragment(segment, to)
	}
}

// End puts whatever has been held back.
func (s *Segments) End() {
	if s.ts.end(); s.pictures == nil {
		s.line.End()
	}
}

// readFragment is for MP4 and WebM, whose times are moved as they come out of a decoder. Each segment can begin one.
func (s *Segments) readFragment(segment playlist.Segment, to Sink) {
	format, tracks := "mp4", mp4time.Tracks(segment.Header, segment.Data)
	if bytes.HasPrefix(segment.Header, bigEndian(idEBML)) {
		format, tracks = "matroska", webMTracks(segment)
	}
	var codings [2]*Coding
	if i := slices.IndexFunc(tracks, func(t mp4time.Track) bool { return t.IsVideo }); i >= 0 || len(tracks) == 0 {
		pictures := append(tracks, mp4time.Track{})[max(i, 0)] // a decoder says what is wrong with one that has no tracks
		codings[Picture] = s.codingOf(Picture, Coding{Format: format}, pictures, segment, to)
	}
	sounds := slices.DeleteFunc(tracks, func(t mp4time.Track) bool { return t.IsVideo })
	if i := to.Choose(listed(sounds)); i >= 0 {
		codings[Sound] = s.codingOf(Sound, Coding{Format: format, Stream: fmt.Sprint("a:", i), Track: sounds[i].ID}, sounds[i], segment, to)
	}
	if first := slices.IndexFunc(codings[:], func(c *Coding) bool { return c != nil }); first >= 0 && to.Cues != nil {
		to.Cues.Shift(codings[first].Shift)
		to.Cues.AddCMAF(segment.Header, segment.Data, segment.Length, segment.Events)
	}
	for piece := range slices.Chunk(segment.Data, mostPiece) {
		for _, kind := range []Kind{Sound, Picture} {
			if codings[kind] != nil {
				to.Put(kind, codings[kind], piece)
			}
		}
	}
	s.codings = codings
}

func listed(sounds []mp4time.Track) (tracks []Track) {
	for _, t := range sounds {
		track := Track{Track: identity.Track{ID: fmt.Sprint(t.ID), Language: t.Language}, Default: t.Enabled, Spliced: true}
		if track.Fault = "only one is read from segments of MP4; give each a list of its own"; strings.HasPrefix(t.Codec, "mp4a") {
			track.Type = aacType
		}
		tracks = append(tracks, track)
	}
	return tracks
}

// codingOf puts one of a segment's tracks on the timeline. It returns the last coding if that will still do.
func (s *Segments) codingOf(kind Kind, c Coding, track mp4time.Track, segment playlist.Segment, to Sink) *Coding {
	offset, last := timeline.Ticks(segment.Offset), s.codings[kind]
	from, until := boundsOf(segment, track)
	c.Header, c.Bounds = segment.Header, new(Bounds)
	shift, timed := s.place(kind, track, offset, from, until, to)
	if c.Shift = offset + shift; !timed && last != nil {
		c.Shift = last.Shift
	}
	if last != nil && !segment.Break && last.Shift == c.Shift && last.Stream == c.Stream && bytes.Equal(last.Header, c.Header) {
		c.Bounds = last.Bounds
	} else {
		last = &c
	}
	c.Bounds.narrow(from, until, c.Shift)
	return last
}

// place gives the timeline those of a track's times that are within some bounds, and returns the shift of the first.
func (s *Segments) place(kind Kind, track mp4time.Track, offset, from, until int64, to Sink) (first int64, found bool) {
	for i, decoded := range track.Decoded {
		var shift int64
		switch shown := track.Shown[i]; {
		case shown < from || shown >= until:
			continue
		case kind == Sound:
			shift = s.sound.Shift(shown+offset, 0, func() {})
		default:
			shift = s.picture(decoded+offset, shown+offset, i == 0, func() {})
			to.Came.Note(decoded+offset, shift)
		}
		if !found {
			first, found = shift, true
		}
	}
	return first, found
}

// boundsOf returns the part of a track's own times that lies within its period. They are gone by only if they are about as
// its manifest says.
func boundsOf(s playlist.Segment, track mp4time.Track) (from, until int64) {
	from, until = -unbounded, unbounded
	offset := timeline.Ticks(s.Offset)
	if len(track.Shown) == 0 || abs(track.Shown[0]+offset-timeline.Ticks(s.At)) > timeline.Ticks(s.Length) {
		return from, until
	}
	if s.Skip > 0 {
		from = timeline.Ticks(s.At+s.Skip) - offset - rounding
	}
	if s.Excess > 0 {
		until = timeline.Ticks(s.At+s.Length-s.Excess) - offset - rounding
	}
	return from, until
}

// Clipped returns the coding that plays only a part of a file, from the time 0.
func Clipped(clip playlist.Clip) *Coding {
	c := &Coding{Shift: -timeline.Ticks(clip.From), Bounds: new(Bounds)}
	if clip.From > 0 {
		c.Bounds.narrow(-rounding, unbounded, 0)
	}
	if clip.Length > 0 { // a packager may round the length of a whole film down
		c.Bounds.narrow(-unbounded, timeline.Ticks(clip.Length)+map[bool]int64{true: -rounding, false: timed.Second / 4}[clip.From > 0], 0)
	}
	return c
}

func webMTracks(s playlist.Segment) []mp4time.Track {
	times := map[int][]int64{}
	// Its decoder reports any damage.
	found, _ := ReadMatroska(io.MultiReader(bytes.NewReader(s.Header), bytes.NewReader(s.Data)), func(track Output, ms int64, _ []byte) {
		times[track.Index] = append(times[track.Index], ms*(timed.Second/1000))
	})
	var tracks []mp4time.Track
	for i, t := range found {
		if !t.Text {
			tracks = append(tracks, mp4time.Track{ID: i, IsVideo: t.Kind == Picture, Enabled: t.Default, Language: t.Language,
				Decoded: times[i], Shown: times[i]})
		}
	}
	return tracks
}

// BeginsFragment reports whether a decoder of MP4 could begin at a piece.
func BeginsFragment(piece []byte) bool {
	return len(piece) >= 8 && slices.Contains([]string{"styp", "sidx", "prft", "emsg", "moof"}, string(piece[4:8]))
}
