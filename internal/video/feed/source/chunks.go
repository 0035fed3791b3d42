package source

// gortmplib greets the other end, but its reader of messages ends the call at an Abort Message, at a chunk stream
// from 64 on, and at a long timestamp in the older style. The sections named here are those of RTMP's specification.

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

const (
	firstChunkSize = 128
	// longTime in a header says that the time follows, in 32 bits. A feed comes to it after 4 h 39 min.
	longTime = 0xffffff
	// mostUnfinished bounds the messages that have been begun. It is two of the longest.
	mostUnfinished = 32 << 20
	// The kinds of message that say how to read the rest.
	setChunkSize, abort, aggregate = 1, 2, 22
	// A message in an aggregate is laid out as a tag of FLV.
	tagHeadLen, tagTailLen = 11, 4
)

var errChunks = errors.New("what it sends is not RTMP, or has been damaged")

type rtmpMessage struct {
	kind byte
	ms   uint32
	body []byte
}

// chunkReader puts messages together from their chunks (5.3).
type chunkReader struct {
	from       *bufio.Reader
	size       int
	streams    map[uint32]*chunkStream
	unfinished int // bytes, in all the streams
}

// chunkStream has what a header may leave out, and as much of a message as has come.
type chunkStream struct {
	rtmpMessage
	length int
	stamp  uint32 // as last given: a time, or a step
	isLong bool   // that took 32 bits
}

// readMessages passes on each message, until that or the reading fails.
func readMessages(from io.Reader, pass func(rtmpMessage) error) error {
	r := chunkReader{from: bufio.NewReader(from), size: firstChunkSize, streams: map[uint32]*chunkStream{}}
	for {
		s, err := r.chunk()
		if err == nil && len(s.body) == s.length {
			err = r.obey(r.take(s), pass)
		}
		if err != nil {
			return err
		}
	}
}

func (r *chunkReader) take(s *chunkStream) rtmpMessage {
	m := s.rtmpMessage
	r.unfinished -= len(s.body)
	s.body = nil
	return m
}

func (r *chunkReader) obey(m rtmpMessage, pass func(rtmpMessage) error) error {
	switch value := number(m.body[:min(len(m.body), 4)]); m.kind {
	case setChunkSize:
		r.size = int(min(max(value, 1), mostUnfinished))
	case abort: // 5.4.2
		if s := r.streams[value]; s != nil {
			r.take(s)
		}
	case aggregate:
		return split(m, pass)
	default:
		return pass(m)
	}
	return nil
}

// split passes on the messages in an aggregate. The first is at the aggregate's time, whatever it says itself (7.1.6).
func split(m rtmpMessage, pass func(rtmpMessage) error) error {
	timeOf := func(tag []byte) uint32 { return uint32(tag[7])<<24 | number(tag[4:7]) }
	for tag := m.body; len(tag) >= tagHeadLen; {
		end := tagHeadLen + int(number(tag[1:4]))
		if end > len(tag) {
			return errChunks
		}
		if err := pass(rtmpMessage{tag[0], m.ms + timeOf(tag) - timeOf(m.body), tag[tagHeadLen:end:end]}); err != nil {
			return err
		}
		tag = tag[min(end+tagTailLen, len(tag)):]
	}
	return nil
}

// chunk reads one, and returns the stream to whose message it has been added.
func (r *chunkReader) chunk() (*chunkStream, error) {
	form, id, err := r.basicHeader()
	if err != nil {
		return nil, err
	}
	if r.streams[id] == nil && form == 0 {
		r.streams[id] = new(chunkStream)
	}
	s := r.streams[id]
	if s == nil || form < 3 && len(s.body) > 0 {
		return nil, errChunks
	}
	if err := r.messageHeader(form, s); err != nil {
		return nil, err
	}
	had, n := len(s.body), min(s.length-len(s.body), r.size)
	r.unfinished += n
	if r.unfinished > mostUnfinished {
		return nil, errChunks
	}
	s.body = slices.Grow(s.body, n)[:had+n]
	_, err = io.ReadFull(r.from, s.body[had:])
	return s, err
}

// basicHeader is of one, two or three bytes (5.3.1.1).
func (r *chunkReader) basicHeader() (form byte, id uint32, err error) {
	first, err := r.from.ReadByte()
	form, id = first>>6, uint32(first&0x3f)
	if err != nil || id >= 2 {
		return form, id, err
	}
	var more [2]byte
	_, err = io.ReadFull(r.from, more[:1+id])
	return form, 64 + uint32(binary.LittleEndian.Uint16(more[:])), err
}

// messageHeader has less in it, the higher its form (5.3.1.2).
func (r *chunkReader) messageHeader(form byte, s *chunkStream) error {
	head := make([]byte, []int{11, 7, 3, 0}[form])
	_, err := io.ReadFull(r.from, head)
	if err != nil {
		return err
	}
	if form < 2 {
		s.length, s.kind = int(number(head[3:6])), head[6]
	}
	if form < 3 {
		s.stamp = number(head[:3])
		s.isLong = s.stamp == longTime
	}
	if s.isLong && form < 3 {
		err = binary.Read(r.from, binary.BigEndian, &s.stamp)
	}
	if form == 0 {
		s.ms = s.stamp
	} else if len(s.body) == 0 {
		s.ms += s.stamp
	}
	if s.isLong && form == 3 {
		r.skipRepeat(s)
	}
	return err
}

// skipRepeat passes over a long timestamp that a later chunk has again. RTMP of 2012 asks for that, and RTMP of 2009
// forbids it. Nothing says which a sender follows, so the timestamp is known by its value.
func (r *chunkReader) skipRepeat(s *chunkStream) {
	next, err := r.from.Peek(4)
	if err == nil && (number(next) == s.stamp || number(next) == s.ms) {
		r.from.Discard(len(next))
	}
}

// number reads up to four bytes, of which the first is the highest.
func number(b []byte) (n uint32) {
	for _, digit := range b {
		n = n<<8 | uint32(digit)
	}
	return n
}
