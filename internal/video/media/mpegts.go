package media

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/video/timed"
)

const (
	tsScale                  = 90_000
	videoPID, soundPID       = 256, 257
	videoStream, soundStream = 0xe0, 0xc0
	// tsStart is when segment 0 is shown, so that no time is negative.
	tsStart = 10 * tsScale
	tagPID  = soundPID + 1
	// clockLead is how long before its picture is decoded that a reference to the clock comes.
	clockLead = tsScale / 10
	// Sound is sent packetsAtOnce at a time, since each sending pads a transport packet.
	packetsAtOnce = 8
)

// Transport is one rendition of a segment as an MPEG transport stream, with pictures and sound together.
type Transport struct {
	Data   []byte
	Size   Size
	FPS    float64
	Codecs string // as RFC 6381 writes them
}

// MuxTransport packages the pictures of the highest of some layers, and the sound of the base. The result
// depends on nothing but its arguments, so every server makes the same bytes. For that, its times
// and its counters follow from its place among the segments that have video, and run on through a pause or a new encoder.
func MuxTransport(layers [][]byte, index uint32, length time.Duration) (t Transport, err error) {
	video, sound, err := choose(layers)
	if err != nil {
		return t, err
	}
	sets, aac := video.Codec.(*codecs.H264), sound.Codec.(*codecs.MPEG4Audio).Config
	var sps h264.SPS
	if sps.Unmarshal(sets.SPS) != nil {
		return t, ErrNotVideo
	}
	t.Size, t.FPS = Size{sps.Width(), sps.Height()}, float64(len(video.Samples))/length.Seconds()
	t.Codecs = fmt.Sprintf("avc1.%x,mp4a.40.%d", sets.SPS[1:4], aac.Type)

	w := newTransportWriter(true)
	tags := slices.DeleteFunc(timed.Events(layers[0]), func(e timed.Event) bool { return e.Kind != timed.ID3 || timed.ID3Len(e.Data) == 0 })
	if len(tags) > 0 {
		w.listTags()
	}
	start := transportStart(index, length)
	sendSound, at := w.soundSender(video, sound, start), int64(0)
	for i := 0; i < len(video.Samples) && err == nil; i++ {
		s := video.Samples[i]
		decoded := start + rescale(at, video.Scale) - rescale(decodeLead, VideoScale)
		shown := start + rescale(at+int64(s.PTSOffset), video.Scale)
		err = w.picture(s.Payload, decoded, shown, i == 0 && !s.IsNonSyncSample)
		for ; len(tags) > 0 && err == nil; tags = tags[1:] {
			err = w.tag(tags[0].Data, start+min(tags[0].At, length).Microseconds()*9/100)
		}
		err = cmp.Or(err, sendSound(decoded))
		at += int64(s.Duration)
	}
	if cmp.Or(err, sendSound(math.MaxInt64)) != nil {
		return t, ErrNotVideo
	}
	t.Data = count(w.out.Bytes(), index)
	return t, nil
}

// MuxSound is [MuxTransport] for the sound of a base alone.
func MuxSound(base []byte, index uint32, length time.Duration) ([]byte, error) {
	video, sound, err := choose([][]byte{base})
	w := newTransportWriter(false)
	if err != nil || w.soundSender(video, sound, transportStart(index, length))(math.MaxInt64) != nil {
		return nil, ErrNotVideo
	}
	return count(w.out.Bytes(), index), nil
}

// soundSender returns a function that writes the rest of a segment's sound, up to a time. Its pictures begin at start.
func (w *transportWriter) soundSender(video, sound Track, start int64) func(until int64) error {
	start += rescale(int64(sound.Start), sound.Scale) - rescale(int64(video.Start), video.Scale)
	heard, aac := 0, sound.Codec.(*codecs.MPEG4Audio).Config
	return func(until int64) (err error) {
		for ; heard < len(sound.Samples) && err == nil; heard += packetsAtOnce {
			when := start + rescale(int64(heard)*PacketSamples, sound.Scale)
			if when > until {
				break
			}
			var packets mpeg4audio.ADTSPackets
			for _, s := range sound.Samples[heard:min(heard+packetsAtOnce, len(sound.Samples))] {
				packets = append(packets, &mpeg4audio.ADTSPacket{Type: aac.Type, SampleRate: aac.SampleRate, ChannelConfig: aac.ChannelConfig, AU: s.Payload})
			}
			err = w.sound(packets, when)
		}
		return err
	}
}

func transportStart(index uint32, length time.Duration) int64 {
	return tsStart + int64(index)*length.Microseconds()*9/100
}

func rescale(ticks int64, scale uint32) int64 { return convert(ticks, int64(scale), tsScale) }

// transportWriter writes one segment.
type transportWriter struct {
	out   bytes.Buffer
	muxer *astits.Muxer
	blind bool // it has no pictures, so the sound carries the clock
}

func newTransportWriter(pictures bool) *transportWriter {
	w := &transportWriter{blind: !pictures}
	w.muxer = astits.NewMuxer(context.Background(), &w.out, astits.MuxerOptTablesRetransmitPeriod(1<<30))
	// These fail only for a PID that is taken.
	if w.muxer.SetPCRPID(soundPID); pictures {
		_ = w.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: videoPID, StreamType: astits.StreamTypeH264Video})
		w.muxer.SetPCRPID(videoPID)
	}
	_ = w.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: soundPID, StreamType: astits.StreamTypeAACAudio})
	return w
}

// listTags adds a track of ID3, as Apple's Timed Metadata for HTTP Live Streaming describes it. Only a segment that has tags
// lists it, so a broadcast without any gives players no track that they must wait for, or cannot copy.
func (w *transportWriter) listTags() {
	const metadataDescriptor, id3 = 0x26, "\xff\xffID3 \xffID3 \x00\x0f"
	_ = w.muxer.AddElementaryStream(astits.PMTElementaryStream{
		ElementaryPID: tagPID, StreamType: astits.StreamTypeMetadata,
		ElementaryStreamDescriptors: []*astits.Descriptor{{Tag: metadataDescriptor, Length: uint8(len(id3)), Unknown: &astits.DescriptorUnknown{Tag: metadataDescriptor, Content: []byte(id3)}}},
	})
}

func (w *transportWriter) tag(data []byte, at int64) error {
	return w.write(tagPID, astits.StreamIDPrivateStream1, nil, data,
		astits.PESOptionalHeader{DataAlignmentIndicator: true, PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: stamp(at)})
}

func stamp(ticks int64) *astits.ClockReference {
	return &astits.ClockReference{Base: ticks & (1<<33 - 1)}
}

func (w *transportWriter) picture(sample []byte, decoded, shown int64, key bool) error {
	var units h264.AVCC
	if err := units.Unmarshal(sample); err != nil {
		return err
	}
	if len(units[0]) == 0 || !isDelimiter(h264.NALUType(units[0][0]&0x1f)) {
		units = append(h264.AVCC{{byte(h264.NALUTypeAccessUnitDelimiter), 0xf0}}, units...)
	}
	data, err := h264.AnnexB(units).Marshal()
	if err != nil {
		return err
	}
	field := astits.PacketAdaptationField{HasPCR: true, PCR: stamp(decoded - clockLead), RandomAccessIndicator: key}
	return w.write(videoPID, videoStream, &field, data,
		astits.PESOptionalHeader{PTSDTSIndicator: astits.PTSDTSIndicatorBothPresent, DTS: stamp(decoded), PTS: stamp(shown)})
}

func (w *transportWriter) sound(packets mpeg4audio.ADTSPackets, at int64) error {
	data, err := packets.Marshal()
	if err != nil {
		return err
	}
	field := astits.PacketAdaptationField{RandomAccessIndicator: true}
	if w.blind { // the tables are written again at each point of access on the clock's PID
		field = astits.PacketAdaptationField{RandomAccessIndicator: w.out.Len() == 0, HasPCR: true, PCR: stamp(at - clockLead)}
	}
	return w.write(soundPID, soundStream, &field, data,
		astits.PESOptionalHeader{PTSDTSIndicator: astits.PTSDTSIndicatorOnlyPTS, PTS: stamp(at)})
}

func (w *transportWriter) write(pid uint16, stream uint8, field *astits.PacketAdaptationField, data []byte, header astits.PESOptionalHeader) error {
	header.MarkerBits = 2
	_, err := w.muxer.WriteData(&astits.MuxerData{
		PID: pid, AdaptationField: field,
		PES: &astits.PESData{Header: &astits.PESHeader{StreamID: stream, OptionalHeader: &header}, Data: data},
	})
	return err
}
