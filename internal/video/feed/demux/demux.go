// Package demux takes a feed apart into a picture track and a sound track, each wrapped for a decoder of its own.
package demux

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"layermesh/internal/video/subtitle"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/timeline"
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
	Stream string  // ffmpeg's specifier for the track, if that has been chosen and the header lists others
	Track  int     // its ID, in MP4
	Shift  int64   // the ticks that put its times on the timeline, in a format that does not have them so already
	Bounds *Bounds // if set, only what is within those is to be played
	Type   byte    // in a transport stream
}

// unbounded is later than any time.
const unbounded = 1 << 61

// Bounds are those of a period of DASH, on the timeline. Its end may be learnt while it is being decoded.
type Bounds struct{ from, until atomic.Pointer[int64] }

// narrow takes any that a track has, by its own times.
func (b *Bounds) narrow(from, until, shift int64) {
	if from > -unbounded {
		b.from.Store(new(from + shift))
	}
	if until < unbounded {
		b.until.Store(new(until + shift))
	}
}

// Has reports whether a time is within them.
func (b *Bounds) Has(at int64) bool {
	if b == nil {
		return true
	}
	from, until := b.from.Load(), b.until.Load()
	return (from == nil || at >= *from) && (until == nil || at < *until)
}

// Sink takes what a feed holds.
type Sink struct {
	Put    func(Kind, *Coding, []byte)
	Choose func([]Track) int // which to put, or -1
	Cues   *timed.Queue      // if set, is given each before its picture is put
	Line   *timeline.Line    // if set, is made of its times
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
		t := &transport{clocks: leading(to.Line)}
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

func abs(n int64) int64 { return max(n, -n) }
