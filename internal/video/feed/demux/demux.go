// Package demux takes a feed apart into a picture track and a sound track, each wrapped for a decoder of its own.
package demux

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"layermesh/internal/video/mp4time"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/subtitle"
	"layermesh/internal/video/timed"
)

// Kind is that of a track.
type Kind int

// A feed is broadcast with one track of each kind. Those of any commentaries follow.
const (
	Picture Kind = iota
	Sound
)

// Coding is all that a decoder must know before its first packet. So a packet with another needs a new decoder.
type Coding struct {
	Format string // ffmpeg's name for the wrapping; if empty, the packets are pieces of a stream that only ffmpeg can take apart
	Header []byte
	Stream string        // ffmpeg's specifier for the track, if that has been chosen and the header lists others
	Start  time.Duration // to be added to its times
	Rough  bool          // that is only about right, so the sound should be joined to any that ends near where it begins
	Type   byte          // in a transport stream
}

// Sink takes what a feed holds.
type Sink struct {
	Put    func(Kind, *Coding, []byte)
	Choose func([]Track) int // which to put, or -1
	Cues   *timed.Queue      // if set, is given each before its picture is put
	Came   *Arrivals         // likewise, each picture's time

	// The rest are optional. Comment returns where to put another of the tracks that Choose was last given, or nil if that is not wanted.
	// One that is read apart from the pictures may be kept waiting, and must end by putting no coding.
	Comment  func(track int, apart bool) func(*Coding, []byte)
	Subtitle func([]Track) []*subtitle.Queue // for each, or nil
	Note     func(string)                    // is told, perhaps again and again, of what cannot be carried
}

// HeadLen is enough of a stream to tell what it is, and mostPiece is the most of one that is put at a time.
const HeadLen, mostPiece = 1024, 1 << 16

// Read puts a stream to its end. Unless it is MPEG-TS or FLV, both decoders have the whole of it.
func Read(from io.Reader, to Sink) error {
	r := bufio.NewReaderSize(from, mostPiece)
	if head, _ := r.Peek(HeadLen); IsTS(head) {
		t := new(transport)
		defer t.end()
		return t.read(r, to)
	} else if IsFLV(head) {
		return Ended(readFLV(r, to))
	} else if bytes.Contains(head, []byte("ftyp")) && bytes.Contains(head, []byte("mdat")) && !bytes.Contains(head, []byte("moov")) {
		return errors.New("it is an MP4 whose index is at its end, and this source can be read only from its start; save it, and name the file")
	}
	head, _ := r.Peek(r.Buffered())
	to.noteOthers(head)
	for whole, buffer := new(Coding), make([]byte, mostPiece); ; {
		n, err := r.Read(buffer)
		if err != nil {
			return Ended(err)
		}
		to.both(whole, bytes.Clone(buffer[:n]))
	}
}

// Segments takes apart those of one playlist. The zero value takes the times in MP4 at their word.
type Segments struct {
	pair   *pair
	has    [2]bool // the tracks that it reads for that
	beside []*pair // with each commentary that has a list of its own
	ts     transport
	coding *Coding
}

// Read puts a segment of MPEG-TS, of MP4, of WebM, or of bare sound.
func (s *Segments) Read(segment playlist.Segment, to Sink) {
	header, data := segment.Header, segment.Data
	to.Came.From(segment)
	for kind, has := range s.has {
		if has {
			defer s.pair.begin(Kind(kind), segment)()
		}
	}
	for _, p := range s.beside {
		defer p.begin(Picture, segment)()
	}
	defer s.shiftCues(to.Cues)
	isBare := bytes.HasPrefix(data, []byte("ID3"))
	if !isBare && (len(header) == 0 || header[0] == syncByte) {
		if s.coding = nil; to.Cues != nil {
			to.Cues.Expect(segment.Events...)
		}
		s.ts.read(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(header), bytes.NewReader(data)), mostPiece), to)
		return
	}
	if segment.Break || s.coding == nil || !bytes.Equal(s.coding.Header, header) {
		s.coding = &Coding{Format: "mp4", Header: header}
		if at, found := BareStart(data); isBare && found {
			s.coding = &Coding{Start: time.Duration(at) * time.Second / timed.Second}
		} else if bytes.HasPrefix(header, []byte("\x1a\x45\xdf\xa3")) {
			s.coding.Format = "matroska"
		}
	}
	addCues(segment, to.Cues)
	s.measure(header, data, to.Came)
	for piece := range slices.Chunk(data, mostPiece) {
		s.ts.clocks.put(s.coding, piece, to)
		to.Put(Picture, s.coding, piece)
	}
}

// shiftCues moves those of the sound's own list as far as the sound has been moved.
func (s *Segments) shiftCues(cues *timed.Queue) {
	if cues != nil && s.has[Sound] && !s.has[Picture] {
		cues.Shift(s.ts.clocks.shift)
	}
}

// addCues queues those of a segment that is not MPEG-TS.
func addCues(s playlist.Segment, to *timed.Queue) {
	if to == nil {
		return
	}
	if at, found := BareStart(s.Data); found && len(s.Header) == 0 {
		to.AddPacked(at, s.Data, s.Length, s.Events)
	} else {
		to.AddCMAF(s.Header, s.Data, s.Length, s.Events)
	}
}

// measure gives the pair the times in a segment that is not MPEG-TS.
func (s *Segments) measure(header, data []byte, came *Arrivals) {
	if s.pair == nil {
		return
	}
	pictures, sound := mp4time.Decoded(header, data)
	if at, found := BareStart(data); found && len(header) == 0 && s.has[Sound] {
		sound = []int64{at, at + s.pair.rulers[Sound].length()}
	}
	for _, at := range pictures {
		if s.has[Picture] {
			s.pair.picture(at)
			s.showBeside(at)
			came.Note(at)
		}
	}
	if s.coding.Format == "matroska" { // its decoder reports any damage
		_, _ = ReadMatroska(io.MultiReader(bytes.NewReader(header), bytes.NewReader(data)), func(track Output, ms int64, _ []byte) {
			if track.Kind == Picture {
				came.Note(ms * (timed.Second / 1000))
			}
		})
	}
	if s.has[Sound] && len(sound) > 0 { // which can be moved only as a whole
		s.ts.clocks.shift = s.pair.sound(sound[0], func() {})
		for _, at := range sound[1:] {
			s.pair.rulers[Sound].advance(at)
		}
	}
}

// End puts whatever has been held back.
func (s *Segments) End() {
	if s.ts.end(); s.has[Picture] {
		s.pair.end()
	}
	for _, p := range s.beside {
		p.end()
	}
}

// BeginsFragment reports whether a decoder of MP4 could begin at a piece.
func BeginsFragment(piece []byte) bool {
	return len(piece) >= 8 && slices.Contains([]string{"styp", "sidx", "prft", "emsg", "moof"}, string(piece[4:8]))
}

// BareStart returns when a segment of bare sound begins, in ticks (RFC 8216, 3.4).
func BareStart(data []byte) (at int64, found bool) {
	if _, stamp, _ := bytes.Cut(data, []byte("com.apple.streaming.transportStreamTimestamp\x00")); len(stamp) >= 8 {
		return int64(unsigned(stamp[:8]) % timed.Wrap), true
	}
	return 0, false
}

func (s Sink) both(coding *Coding, data []byte) {
	for piece := range slices.Chunk(data, mostPiece) {
		s.Put(Sound, coding, piece)
		s.Put(Picture, coding, piece)
	}
}

// Ended returns an error in reading, unless that is only the end.
func Ended(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil
	}
	return err
}

func unsigned(b []byte) (n uint64) {
	for _, digit := range b {
		n = n<<8 | uint64(digit)
	}
	return n
}
