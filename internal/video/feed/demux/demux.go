// Package demux takes a feed apart into its picture track and its sound tracks, each wrapped for a decoder of its own.
package demux

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
)

// Kind is that of a track.
type Kind int

// A feed is broadcast with one track of each kind. The kinds after Sound are its commentaries.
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
}

// Track describes one of a feed's sound tracks.
type Track = playlist.Rendition

// Sink takes what a feed holds.
type Sink struct {
	Kinds  []Kind // those that are wanted, in order
	Put    func(Kind, *Coding, []byte)
	Choose func([]Track) map[Kind]int // which of them to put as each kind
	Cues   *timed.Queue               // is given each before its picture is put
}

// HeadLen is enough of a stream to tell what it is, and mostPiece is the most of one that is put at a time.
const HeadLen, mostPiece = 1024, 1 << 16

// Read puts a stream to its end. Unless it is MPEG-TS, every decoder has the whole of it.
func Read(from io.Reader, to Sink) error {
	r := bufio.NewReaderSize(from, mostPiece)
	if head, _ := r.Peek(HeadLen); IsTS(head) {
		return new(transport).read(r, to)
	} else if bytes.Contains(head, []byte("ftyp")) && bytes.Contains(head, []byte("mdat")) && !bytes.Contains(head, []byte("moov")) {
		return errors.New("it is an MP4 whose index is at its end, and this source can be read only from its start; save it, and name the file")
	}
	for whole, buffer := new(Coding), make([]byte, mostPiece); ; {
		n, err := r.Read(buffer)
		if err != nil {
			return Ended(err)
		}
		to.all(whole, bytes.Clone(buffer[:n]))
	}
}

// Segments takes apart those of one HLS playlist.
type Segments struct {
	ts     transport
	coding *Coding
}

// Read puts a segment of MPEG-TS, of MP4, or of bare sound. A fresh one does not follow on from the last. The events are its playlist's.
func (s *Segments) Read(header, data []byte, fresh bool, to Sink, events ...timed.Event) {
	isBare := bytes.HasPrefix(data, []byte("ID3"))
	if !isBare && (len(header) == 0 || header[0] == syncByte) {
		s.coding = nil
		s.ts.cues.Expect(events...)
		s.ts.read(bufio.NewReaderSize(io.MultiReader(bytes.NewReader(header), bytes.NewReader(data)), mostPiece), to)
		return
	}
	if fresh || s.coding == nil || !bytes.Equal(s.coding.Header, header) {
		s.coding = &Coding{Format: "mp4", Header: header}
		// RFC 8216, section 3.4, has bare sound say so when it begins.
		if _, at, _ := bytes.Cut(data, []byte("com.apple.streaming.transportStreamTimestamp\x00")); isBare && len(at) >= 8 {
			s.coding = &Coding{Start: time.Duration(unsigned(at[:8])%(1<<33)) * time.Second / 90_000}
		}
	}
	to.Cues.Add(timed.InCMAF(header, data, events)...)
	to.all(s.coding, data)
}

func (s Sink) all(coding *Coding, data []byte) {
	for piece := range slices.Chunk(data, mostPiece) {
		for _, kind := range slices.Backward(s.Kinds) {
			s.Put(kind, coding, piece)
		}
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
