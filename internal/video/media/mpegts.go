package media

import (
	"bytes"
	"context"
	"fmt"
	"time"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

const (
	tsScale                  = 90_000
	videoPID, soundPID       = 256, 257
	videoStream, soundStream = 0xe0, 0xc0
	// tsStart is when segment 0 is shown, so that no time is negative.
	tsStart = 10 * tsScale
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

	w := newTransportWriter()
	start := transportStart(index, length)
	soundStart := start + rescale(int64(sound.Start), sound.Scale) - rescale(int64(video.Start), video.Scale)
	heard, at := 0, int64(0)
	sendSound := func(until int64) {
		for ; heard < len(sound.Samples) && err == nil; heard += packetsAtOnce {
			when := soundStart + rescale(int64(heard)*PacketSamples, sound.Scale)
			if when > until {
				return
			}
			var packets mpeg4audio.ADTSPackets
			for _, s := range sound.Samples[heard:min(heard+packetsAtOnce, len(sound.Samples))] {
				packets = append(packets, &mpeg4audio.ADTSPacket{Type: aac.Type, SampleRate: aac.SampleRate, ChannelConfig: aac.ChannelConfig, AU: s.Payload})
			}
			err = w.sound(packets, when)
		}
	}
	for i := 0; i < len(video.Samples) && err == nil; i++ {
		s := video.Samples[i]
		decoded := start + rescale(at, video.Scale) - rescale(decodeLead, VideoScale)
		shown := start + rescale(at+int64(s.PTSOffset), video.Scale)
		if i == 0 {
			s.Payload = insert(s.Payload, isDelimiter, sets.SPS, sets.PPS)
		}
		err = w.picture(s.Payload, decoded, shown, i == 0)
		sendSound(decoded)
		at += int64(s.Duration)
	}
	if sendSound(1 << 62); err != nil {
		return t, ErrNotVideo
	}
	t.Data = count(w.out.Bytes(), index)
	return t, nil
}

func transportStart(index uint32, length time.Duration) int64 {
	return tsStart + int64(index)*length.Microseconds()*9/100
}

func rescale(ticks int64, scale uint32) int64 { return convert(ticks, int64(scale), tsScale) }

// transportWriter writes one segment.
type transportWriter struct {
	out   bytes.Buffer
	muxer *astits.Muxer
}

func newTransportWriter() *transportWriter {
	w := &transportWriter{}
	w.muxer = astits.NewMuxer(context.Background(), &w.out, astits.MuxerOptTablesRetransmitPeriod(1<<30))
	// These fail only for a PID that is taken.
	_ = w.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: videoPID, StreamType: astits.StreamTypeH264Video})
	_ = w.muxer.AddElementaryStream(astits.PMTElementaryStream{ElementaryPID: soundPID, StreamType: astits.StreamTypeAACAudio})
	w.muxer.SetPCRPID(videoPID)
	return w
}

func stamp(ticks int64) *astits.ClockReference {
	return &astits.ClockReference{Base: ticks & (1<<33 - 1)}
}

func (w *transportWriter) picture(sample []byte, decoded, shown int64, first bool) error {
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
	field := astits.PacketAdaptationField{HasPCR: true, PCR: stamp(decoded - clockLead), RandomAccessIndicator: first}
	return w.write(videoPID, videoStream, &field, data,
		astits.PESOptionalHeader{PTSDTSIndicator: astits.PTSDTSIndicatorBothPresent, DTS: stamp(decoded), PTS: stamp(shown)})
}

func (w *transportWriter) sound(packets mpeg4audio.ADTSPackets, at int64) error {
	data, err := packets.Marshal()
	if err != nil {
		return err
	}
	return w.write(soundPID, soundStream, &astits.PacketAdaptationField{RandomAccessIndicator: true}, data,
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
