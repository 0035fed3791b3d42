// Package media says what is inside a segment's layers, and turns the layers
// that a viewer holds into video that an ordinary player accepts.
//
// Each layer is a CMAF track of H.264: a rendition of the segment, or more pictures for
// the rendition below it. The base has a second track, of AAC. A viewer shows the highest
// rendition that it can decode. docs/developers/formats.md gives the format for other encoders.
package media

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4/seekablebuffer"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/core/stream"
)

const (
	// VideoScale is the ticks in a second of video. Every usual frame, and every
	// sample of sound, lasts a whole number of them.
	VideoScale = 240_000
	// PacketSamples is the length of a packet of AAC.
	PacketSamples = 1024

	// fileType is the box that opens a CMAF header.
	fileType = "\x00\x00\x00\x18ftyp" + "cmfc\x00\x00\x00\x00" + "cmfciso6"
	// boxHeadLen covers a box's length and type.
	boxHeadLen = 8
)

// ErrNotVideo is returned for bytes that are not a layer of video.
var ErrNotVideo = errors.New("the stream does not carry H.264 and AAC in CMAF")

// Track is a stretch of pictures or of sound.
type Track struct {
	Codec   codecs.Codec
	Scale   uint32 // ticks in a second
	Start   uint64 // when the first sample is decoded, on the encoder's timeline
	Samples []*fmp4.Sample
}

// Append appends the track as a CMAF header and one fragment, the n'th of its
// encoder. The header is repeated so that a segment needs no other.
func (t Track) Append(layer []byte, n uint32) ([]byte, error) {
	header, err := marshalHeader(fmp4.Init{Tracks: []*fmp4.InitTrack{{ID: 1, TimeScale: t.Scale, Codec: t.Codec}}})
	if err != nil {
		return nil, err
	}
	movie := header[binary.BigEndian.Uint32(header):]
	fragment, err := marshal(fmp4.Part{SequenceNumber: n, Tracks: []*fmp4.PartTrack{{ID: 1, BaseTime: t.Start, Samples: t.Samples}}})
	return bytes.Join([][]byte{layer, []byte(fileType), movie, fragment}, nil), err
}

func marshal(boxes interface{ Marshal(io.WriteSeeker) error }) ([]byte, error) {
	var out seekablebuffer.Buffer
	err := boxes.Marshal(&out)
	return out.Bytes(), err
}

// Pad lengthens a layer to about the given size, with a box that players ignore.
func Pad(layer []byte, size int) []byte {
	if size < len(layer)+boxHeadLen {
		return layer
	}
	padded := append(make([]byte, 0, size), layer...)
	return append(binary.BigEndian.AppendUint32(padded, uint32(size-len(layer))), "free"...)[:size]
}

// Reader reads fragments of one track each: a layer's, or those that ffmpeg writes.
type Reader struct {
	from   io.Reader
	header *fmp4.InitTrack // the latest
}

// NewReader returns a reader of boxes that begin with a header.
func NewReader(from io.Reader) *Reader { return &Reader{from: from} }

// Next returns the next fragment, or [io.EOF] if there are no more.
func (r *Reader) Next() (Track, error) {
	var boxes bytes.Buffer
	for {
		kind, err := r.copyBox(&boxes)
		switch {
		case err != nil:
			return Track{}, err
		case kind == "moov":
			var header fmp4.Init
			if header.Unmarshal(bytes.NewReader(boxes.Bytes())) != nil || len(header.Tracks) != 1 || header.Tracks[0].TimeScale == 0 {
				return Track{}, ErrNotVideo
			}
			r.header, boxes = header.Tracks[0], bytes.Buffer{}
		case kind == "mdat":
			var parts fmp4.Parts
			if r.header == nil || parts.Unmarshal(boxes.Bytes()) != nil || len(parts) != 1 || len(parts[0].Tracks) != 1 || len(parts[0].Tracks[0].Samples) == 0 {
				return Track{}, ErrNotVideo
			}
			return Track{r.header.Codec, r.header.TimeScale, parts[0].Tracks[0].BaseTime, parts[0].Tracks[0].Samples}, nil
		}
	}
}

func (r *Reader) copyBox(to *bytes.Buffer) (kind string, err error) {
	var head [boxHeadLen]byte
	if _, err := io.ReadFull(r.from, head[:]); err != nil {
		return "", err
	}
	size := int64(binary.BigEndian.Uint32(head[:]))
	if size < boxHeadLen || size > stream.MaxSegmentBytes {
		return "", ErrNotVideo
	}
	to.Write(head[:])
	if _, err = io.CopyN(to, r.from, size-boxHeadLen); err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return string(head[4:]), err
}
