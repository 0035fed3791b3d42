package demux

// Packed sound has no container, but only a tag that times each segment (RFC 8216, 3.4). It is put as MPEG-TS, so that a
// decoder has every one of those.

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"

	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/ts"
)

const (
	aacType = byte(astits.StreamTypeAACAudio)
	// Packed sound is given packedPID, in PES packets of up to packedLen.
	packedPID, packedLen = 0x100, 4096
)

type packer struct {
	coding *Coding
	muxer  *astits.Muxer
	out    bytes.Buffer
	shift  int64
	length int64 // of the last segment, if that is known
}

func (s *Segments) readPacked(segment playlist.Segment, to Sink) {
	p, cues := &s.packer, to.Cues
	at, found := packedStart(segment.Data)
	if s.codings = [2]*Coding{}; found {
		p.shift = s.sound.Shift(at, p.length, func() {})
	}
	if cues == nil || !found {
		cues = new(timed.Queue)
	}
	cues.Shift(p.shift)
	sound := cues.AddPacked(at, segment.Data, segment.Length, segment.Events)
	p.length = adtsLength(sound)
	if p.prepare(sound); p.coding == nil || to.Choose([]Track{{Type: p.coding.Type}}) < 0 {
		return
	}
	for piece := range slices.Chunk(sound, packedLen) {
		head := &astits.PESOptionalHeader{MarkerBits: 2}
		if found {
			head.PTSDTSIndicator, head.PTS = astits.PTSDTSIndicatorOnlyPTS, &astits.ClockReference{Base: (at + p.shift) & (timed.Wrap - 1)}
		}
		found = false
		p.muxer.WriteData(&astits.MuxerData{PID: packedPID, PES: &astits.PESData{Header: &astits.PESHeader{OptionalHeader: head}, Data: piece}})
	}
	var packets []byte
	for packet := range slices.Chunk(p.out.Next(p.out.Len()), packetLen) {
		if ts.Parse(packet).PID == packedPID {
			packets = append(packets, packet...)
		}
	}
	for piece := range slices.Chunk(packets, mostPiece/packetLen*packetLen) {
		to.Put(Sound, p.coding, piece)
	}
}

// prepare begins another stream if some sound has another codec.
func (p *packer) prepare(sound []byte) {
	kind := packedType(sound)
	if kind == 0 || p.coding != nil && p.coding.Type == kind {
		return
	}
	p.muxer = astits.NewMuxer(context.Background(), &p.out)
	// These can fail only with a stream that is listed twice, or a writer that is not a buffer.
	p.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: packedPID, StreamType: astits.StreamType(kind)})
	p.muxer.SetPCRPID(packedPID)
	p.muxer.WriteTables()
	p.coding = &Coding{Format: "mpegts", Header: bytes.Clone(p.out.Next(p.out.Len())), Stream: fmt.Sprint("i:", packedPID), Type: kind}
}

// packedType returns that of the stream which some sound would have in MPEG-TS, or 0.
func packedType(b []byte) byte {
	const lastAC3 = 10 // of the values of bsid
	switch {
	case len(b) < 6:
	case b[0] == 0xff && b[1]&0xf6 == 0xf0:
		return aacType
	case b[0] == 0xff && b[1]&0xe0 == 0xe0:
		return byte(astits.StreamTypeMPEG1Audio)
	case b[0] == 0x0b && b[1] == 0x77 && b[5]>>3 <= lastAC3:
		return byte(astits.StreamTypeAC3Audio)
	case b[0] == 0x0b && b[1] == 0x77:
		return byte(astits.StreamTypeEAC3Audio)
	}
	return 0
}

// packedStart returns when a segment begins, in ticks.
func packedStart(data []byte) (at int64, found bool) {
	if _, stamp, _ := bytes.Cut(data, []byte("com.apple.streaming.transportStreamTimestamp\x00")); len(stamp) >= 8 {
		return int64(unsigned(stamp[:8]) % timed.Wrap), true
	}
	return 0, false
}

// adtsLength returns how long some whole frames of AAC last, or 0 if they are anything else.
func adtsLength(data []byte) int64 {
	var frames mpeg4audio.ADTSPackets
	if frames.Unmarshal(data) != nil || len(frames) == 0 {
		return 0
	}
	return int64(len(frames)) * mpeg4audio.SamplesPerAccessUnit * timed.Second / int64(frames[0].SampleRate)
}
