package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/pion/rtp"

	"layermesh/internal/video/feed/demux"
)

// rtspZero is added to a camera's times, which count from its first packet. Another track's may be earlier, and Matroska's
// cannot be negative.
const rtspZero = time.Hour

func (s *Source) prepareRTSP() error {
	address, err := s.address.url()
	transport := s.options.take("-rtsp_transport")
	protocol, tunnel := gortsplib.ProtocolTCP, map[bool]gortsplib.Tunnel{true: gortsplib.TunnelHTTP}[strings.HasPrefix(transport, "http")]
	if strings.HasPrefix(transport, "udp") {
		if protocol = gortsplib.ProtocolUDP; !s.AnySender {
			return errors.New("over UDP a stranger could send as the camera; leave out -rtsp_transport, or add --allow-any-sender if only your own machines can reach this one")
		}
	}
	s.Open = func(ctx context.Context) (Opening, error) {
		camera := &gortsplib.Client{Scheme: address.Scheme, Host: address.Host, Protocol: &protocol, Tunnel: tunnel, TLSConfig: s.secure,
			OnPacketsLost: func(uint64) {}, OnDecodeError: func(error) {}} // which would print
		if err := camera.Start(); err != nil {
			return Opening{}, err
		}
		context.AfterFunc(ctx, camera.Close)
		offer, _, err := camera.Describe((*base.URL)(address))
		return Opening{Pace: Pushed, Read: func(to demux.Sink) error { return s.readRTSP(camera, offer, to) }}, err
	}
	return err
}

func (s *Source) readRTSP(camera *gortsplib.Client, offer *description.Session, to demux.Sink) error {
	var tracks [2][]*description.Media
	lips, stamps := new(lipSync), new(demux.Stamps)
	for _, m := range offer.Medias {
		if kind := slices.Index([]description.MediaType{description.MediaTypeVideo, description.MediaTypeAudio}, m.Type); kind >= 0 && !m.IsBackChannel {
			tracks[kind] = append(tracks[kind], m)
		}
	}
	for kind, chosen := range []int{demux.Picture: min(0, len(tracks[demux.Picture])-1), demux.Sound: to.Choose(demux.Untagged(len(tracks[demux.Sound])))} {
		if chosen < 0 {
			continue
		}
		m, f := tracks[kind][chosen], tracks[kind][chosen].Formats[0]
		codec, settings, unpack := unpacker(f)
		if unpack == nil {
			return fmt.Errorf("its %s is in %s, which cannot be taken over RTSP; set the camera to H.264, H.265 or MJPEG, with AAC, Opus or G.711, or leave out the sound with -- -an", m.Type, cmp.Or(f.RTPMap(), "an old codec"))
		} else if _, err := camera.Setup(offer.BaseURL, m, 0, 0); err != nil {
			return err
		}
		coding := demux.Matroska(codec, settings, float32(f.ClockRate()))
		track := rtspTrack{camera, m, demux.Kind(kind), coding, unpack, lips, stamps, to}
		camera.OnPacketRTP(m, f, track.take)
	}
	if _, err := camera.Play(nil); err != nil {
		return err
	}
	return camera.Wait()
}

// rtspTrack is one that has been set up.
type rtspTrack struct {
	camera *gortsplib.Client
	media  *description.Media
	kind   demux.Kind
	coding *demux.Coding
	unpack func(*rtp.Packet) any
	lips   *lipSync
	stamps *demux.Stamps
	to     demux.Sink
}

func (t rtspTrack) take(p *rtp.Packet) {
	ticks, known := t.camera.PacketPTS(t.media, p)
	made, _ := t.camera.PacketNTP(t.media, p)
	packets := t.packets(p)
	if !known || len(packets) == 0 {
		return
	}
	at := rtspZero + t.duration(ticks)
	if t.kind == demux.Picture {
		t.lips.picture(at, made)
	} else {
		at = t.lips.sound(at, made)
	}
	for i, data := range packets {
		wrap := func(at time.Duration) []byte { return demux.Block(at, data) }
		t.stamps.Put(t.kind, at+t.duration(int64(i)*mpeg4audio.SamplesPerAccessUnit), t.coding, data, wrap, t.to)
	}
}

// packets returns those that a packet of RTP completes.
func (t rtspTrack) packets(p *rtp.Packet) (packets [][]byte) {
	switch data := t.unpack(p).(type) {
	case []byte:
		packets = [][]byte{data}
	case [][]byte: // a picture's units, or several packets of AAC
		packets = data
		if t.kind == demux.Picture {
			packets = [][]byte{delimited(data...)}
		}
	}
	return slices.DeleteFunc(packets, func(data []byte) bool { return len(data) == 0 })
}

func (t rtspTrack) duration(ticks int64) time.Duration {
	return time.Duration(float64(ticks) / float64(t.media.Formats[0].ClockRate()) * float64(time.Second))
}

// unpacker returns a codec as Matroska describes it, and a function that gives whatever a packet completes. That is nil if the format is not known.
func unpacker(f format.Format) (codec string, settings []byte, unpack func(*rtp.Packet) any) {
	switch f := f.(type) {
	case *format.H264:
		return "V_MPEG4/ISO/AVC", delimited(f.SPS, f.PPS), whole(f.CreateDecoder())
	case *format.H265:
		return "V_MPEGH/ISO/HEVC", delimited(f.VPS, f.SPS, f.PPS), whole(f.CreateDecoder())
	case *format.MJPEG:
		return "V_MJPEG", nil, whole(f.CreateDecoder())
	case *format.MPEG4Audio:
		settings, _ = f.Config.Marshal()
		return "A_AAC", settings, whole(f.CreateDecoder())
	case *format.MPEG4AudioLATM:
		return latm(f)
	case *format.Opus:
		return "A_OPUS", nil, whole(f.CreateDecoder())
	case *format.G711: // as Windows does: the law, the channels, two rates that are not read, and the size of a sample
		return "A_MS/ACM", []byte{map[bool]byte{false: 6, true: 7}[f.MULaw], 0, byte(f.ChannelCount), 0, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 8, 0}, whole(f.CreateDecoder())
	}
	return "", nil, nil
}

// latm is [unpacker] for AAC in LATM (RFC 6416), if its settings are in the camera's description.
func latm(f *format.MPEG4AudioLATM) (codec string, settings []byte, unpack func(*rtp.Packet) any) {
	decoder, err := f.CreateDecoder()
	if err != nil || f.CPresent {
		return "", nil, nil
	}
	settings, _ = f.StreamMuxConfig.Programs[0].Layers[0].AudioSpecificConfig.Marshal()
	return "A_AAC", settings, func(p *rtp.Packet) any {
		element := mpeg4audio.AudioMuxElement{StreamMuxConfig: f.StreamMuxConfig}
		data, err := decoder.Decode(p)
		if err != nil || element.Unmarshal(data) != nil {
			return nil
		}
		var packets [][]byte
		for _, programmes := range element.Payloads {
			packets = append(packets, programmes[0][0])
		}
		return packets
	}
}

func delimited(units ...[]byte) []byte {
	return bytes.Join(append([][]byte{nil}, units...), []byte{0, 0, 0, 1})
}

func whole[T any, D interface{ Decode(*rtp.Packet) (T, error) }](d D, err error) func(*rtp.Packet) any {
	if err != nil {
		return nil
	}
	return func(p *rtp.Packet) any { data, _ := d.Decode(p); return data }
}
