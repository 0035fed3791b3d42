package cdn

import (
	"encoding/binary"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

const (
	readingLen = 4 + 8 + 8 + 4 + 8 + 4
	// MaxReadingLen bounds an encoded [Reading].
	MaxReadingLen = readingLen + MaxNewsLen
)

// Reading is what a server tells a newcomer, at an address that is never cached. Only the parts of its news are signed.
type Reading struct {
	// The origin's clock, of the given name, showed from Earliest to Latest as the server answered.
	Clock            uint32
	Earliest, Latest mesh.Time
	// Newest and Segment let the newcomer work out which number falls due next. They are zero before the first segment.
	Newest  stream.Mark
	Segment time.Duration
	News    Edition
}

// Encode returns the fields in order, big-endian, with times in whole milliseconds.
func (r Reading) Encode() []byte {
	be := binary.BigEndian
	b := be.AppendUint32(nil, r.Clock)
	b = be.AppendUint64(be.AppendUint64(b, uint64(r.Earliest.Milliseconds())), uint64(r.Latest.Milliseconds()))
	b = be.AppendUint64(be.AppendUint32(b, r.Newest.Seq), uint64(r.Newest.Due.Milliseconds()))
	return append(be.AppendUint32(b, uint32(r.Segment.Milliseconds())), r.News.Encode()...)
}

// DecodeReading reads one, without checking who signed its news.
func DecodeReading(b []byte) (r Reading, err error) {
	if len(b) < readingLen {
		return Reading{}, wire.ErrMalformed
	}
	be := binary.BigEndian
	earliest, latest, due := be.Uint64(b[4:]), be.Uint64(b[12:]), be.Uint64(b[24:])
	if earliest > latest || max(latest, due) >= 1<<42 || be.Uint32(b[20:]) > stream.MaxSeq {
		return Reading{}, wire.ErrMalformed
	}
	r.Clock, r.Earliest, r.Latest = be.Uint32(b), mesh.Time(earliest)*time.Millisecond, mesh.Time(latest)*time.Millisecond
	r.Newest = stream.Mark{Seq: be.Uint32(b[20:]), Due: mesh.Time(due) * time.Millisecond}
	r.Segment = time.Duration(be.Uint32(b[32:])) * time.Millisecond
	r.News, err = DecodeNews(b[readingLen:])
	return r, err
}
