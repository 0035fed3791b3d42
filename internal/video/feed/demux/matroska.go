package demux

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"
	"time"
)

// Matroska is the simplest way to get any codec down a pipe with its times. These are the elements that matter, as RFC 9559 has them.
const (
	idEBML, idDocType, idSegment, idInfo, idTimestampScale = 0x1a45dfa3, 0x4282, 0x18538067, 0x1549a966, 0x2ad7b1
	idTracks, idTrackEntry, idTrackNumber, idTrackType     = 0x1654ae6b, 0xae, 0xd7, 0x83
	idCodecID, idCodecPrivate, idDefaultDuration           = 0x86, 0x63a2, 0x23e383
	idName, idLanguage, idFlagDefault                      = 0x536e, 0x22b59c, 0x88
	idAudio, idSamplingFrequency, idCluster, idTimestamp   = 0xe1, 0xb5, 0x1f43b675, 0xe7
	idVideo, idColour, idMatrixCoefficients                = 0xe0, 0x55b0, 0x55b1
	idBlockGroup, idBlock, idSimpleBlock, idBlockDuration  = 0xa0, 0xa1, 0xa3, 0x9b
	subtitleType                                           = 0x11

	// blockHead is a block's track, its time within the cluster, and its flags.
	blockHead = 4
	// mostElementLen is more than the largest raw picture.
	mostElementLen = 32 << 20
)

func bigEndian(n uint32) []byte { return binary.BigEndian.AppendUint32(nil, n) }

func element(id uint32, members ...[]byte) []byte {
	body := slices.Concat(members...)
	return slices.Concat(bigEndian(id)[bits.LeadingZeros32(id)/8:], []byte{0x08}, bigEndian(uint32(len(body))), body)
}

// Matroska returns the coding of a track whose codec has a name there. Its times are in microseconds. Only raw sound needs a rate.
func Matroska(codec string, private []byte, rate float32) *Coding {
	return &Coding{Format: "matroska", Header: slices.Concat(
		element(idEBML, element(idDocType, []byte("matroska"))), bigEndian(idSegment), []byte{0xff}, // whose length is unknown
		element(idInfo, element(idTimestampScale, bigEndian(1000))),
		element(idTracks, element(idTrackEntry, element(idTrackNumber, []byte{1}), element(idTrackType, map[byte][]byte{'V': {1}, 'A': {2}}[codec[0]]), element(idCodecID, []byte(codec)),
			element(idCodecPrivate, private), element(idAudio, element(idSamplingFrequency, bigEndian(math.Float32bits(rate)))))))}
}

// Block returns a packet for such a track.
func Block(at time.Duration, data []byte) []byte {
	return element(idCluster, element(idTimestamp, binary.BigEndian.AppendUint64(nil, uint64(max(at.Microseconds(), 0)))),
		element(idSimpleBlock, []byte{0x81, 0, 0, 0x80}, data))
}

// Output is a track that ffmpeg writes.
type Output struct {
	Track
	Kind   Kind
	Raw    bool    // it has raw pictures
	Rate   float64 // of those, if ffmpeg has a guess
	Matrix uint64  // of their colours, as H.273 numbers it
	Index  int     // among the tracks
	Text   bool    // it has subtitles
	Length int64   // of the one in hand, in milliseconds
}

// ReadMatroska has each block that ffmpeg writes added, with its time in milliseconds, and returns the tracks.
func ReadMatroska(r io.Reader, add func(track Output, ms int64, data []byte)) (tracks []Output, err error) {
	var cue func(length int64) // which is added once that is known
	for cluster, t := int64(0), new(Output); ; {
		id, _, noID := readNumber(r)
		_, size, err := readNumber(r)
		if id == idTrackEntry {
			tracks = append(tracks, Output{Track: Track{Default: true}, Index: len(tracks)})
			t = &tracks[len(tracks)-1]
		}
		if err = cmp.Or(noID, err); err != nil {
			return tracks, Ended(err)
		} else if slices.Contains([]uint64{idSegment, idTracks, idTrackEntry, idVideo, idColour, idCluster, idBlockGroup}, id) {
			continue // its members follow
		} else if size > mostElementLen {
			return tracks, fmt.Errorf("ffmpeg wrote an element of %d bytes", size)
		}
		body := make([]byte, size)
		if _, err := io.ReadFull(r, body); err != nil {
			return tracks, Ended(err)
		}
		switch id {
		case idTimestamp:
			cluster = int64(min(unsigned(body), 1<<42)) // over a century
		case idBlock, idSimpleBlock:
			if size >= blockHead && body[0] > 0x80 && int(body[0]-0x80) <= len(tracks) {
				cue = tracks[body[0]-0x81].block(cluster+int64(int16(unsigned(body[1:3]))), body[blockHead:], add)
			}
		case idBlockDuration:
			if cue != nil {
				cue(int64(min(unsigned(body), 1<<42)))
			}
		default:
			t.describe(id, body)
		}
	}
}

// block adds one, unless it is a subtitle. For that, it returns the function that does so, given its length.
func (t Output) block(ms int64, data []byte, add func(Output, int64, []byte)) func(length int64) {
	if !t.Text {
		add(t, ms, data)
		return nil
	}
	return func(length int64) {
		t.Length = length
		add(t, ms, data)
	}
}

// describe takes an element of the track's entry.
func (t *Output) describe(id uint64, body []byte) {
	switch id {
	case idTrackType:
		t.Kind, t.Text = Kind(min(unsigned(body)-1, 1)), unsigned(body) == subtitleType
	case idCodecID:
		t.Raw = string(body) == "V_UNCOMPRESSED"
	case idDefaultDuration:
		t.Rate = 1e9 / float64(max(unsigned(body), 1))
	case idMatrixCoefficients:
		t.Matrix = unsigned(body)
	case idName:
		t.Name = string(body)
	case idLanguage:
		t.Language = string(body)
	case idFlagDefault:
		t.Default = unsigned(body) != 0
	}
}

// readNumber reads one whose leading zeros give its length, and returns it with and without the bit that ends them.
func readNumber(r io.Reader) (whole, value uint64, err error) {
	var b [9]byte
	if _, err := io.ReadFull(r, b[:1]); err != nil {
		return 0, 0, err
	}
	n := bits.LeadingZeros8(b[0]) + 1
	_, err = io.ReadFull(r, b[1:n])
	whole = unsigned(b[:n])
	return whole, whole &^ (1 << (7 * n)), err
}
