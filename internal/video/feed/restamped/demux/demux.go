// Package demux takes MPEG-TS, FLV and fragments of MP4 apart into a picture track and a sound track,
// and wraps each again, with new times, for a decoder of its own.
package demux

import (
	"bufio"
	"bytes"
	"io"
	"time"
)

// Kind is that of a track.
type Kind int

// A feed is broadcast with one track of each kind.
const (
	Picture Kind = iota
	Sound
)

// Coding is all that a decoder must know before its first packet. So when it changes, another decoder is needed.
type Coding struct {
	Format string // ffmpeg's name for the wrapping; empty if the packets are just pieces of a stream, which only ffmpeg can take apart
	Header string
	Stream string // ffmpeg's specifier for the track, if the header lists others
}

// Packet is a coded picture, or some coded sound.
type Packet struct {
	Kind   Kind
	Coding *Coding
	At     time.Duration // when it is decoded, by the source's clock
	Data   []byte
	delay  time.Duration // how much later it is shown
}

// Wrap returns what a decoder is to be given for the packet, to have it decoded at another time. It may change the packet's data.
func (p Packet) Wrap(at time.Duration) []byte {
	switch p.Coding.Format {
	case "mpegts":
		return restamp(p.Data, at, at+p.delay)
	case "flv":
		return Tag(tagTypes[p.Kind], at, p.Data)
	case "matroska":
		return cluster(at+p.delay, p.Data)
	}
	return p.Data
}

// Track describes one of a feed's sound tracks.
type Track struct {
	Name, Language string
	Default        bool
	Empty          bool // it is listed, but nothing comes on it
}

// Sink takes what a feed holds.
type Sink struct {
	Put    func(Packet)
	Choose func([]Track) int // which to put, or -1
}

// HeadLen is enough of a stream to tell what it is.
const HeadLen = 1024

// Knows reports whether a stream that begins so is taken apart here.
func Knows(head []byte) bool { return isFLV(head) || isTS(head) }

func isFLV(head []byte) bool { return bytes.HasPrefix(head, []byte("FLV\x01")) }

// Read puts the packets of a stream of any kind, to its end.
func Read(r *bufio.Reader, to Sink) error {
	if head, _ := r.Peek(HeadLen); isFLV(head) {
		return readFLV(r, to)
	} else if isTS(head) {
		return (&transport{to: to}).read(r)
	}
	return Copy(r, to)
}

// Copy gives the whole of a stream to both decoders.
func Copy(r io.Reader, to Sink) error {
	for whole, buffer := new(Coding), make([]byte, 1<<16); ; {
		n, err := r.Read(buffer)
		if data := bytes.Clone(buffer[:n]); n > 0 {
			to.Put(Packet{Kind: Sound, Coding: whole, Data: data})
			to.Put(Packet{Kind: Picture, Coding: whole, Data: data})
		}
		if err != nil {
			return ended(err)
		}
	}
}

func ended(err error) error {
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil
	}
	return err
}

// Ticks returns the length of so many ticks of a clock.
func Ticks(n, perSecond int64) time.Duration {
	return time.Duration(n/perSecond)*time.Second + time.Duration(n%perSecond)*time.Second/time.Duration(perSecond)
}

func unsigned(b []byte) (n uint64) {
	for _, digit := range b {
		n = n<<8 | uint64(digit)
	}
	return n
}
