package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/bluenviron/gortsplib/v5"
	"github.com/bluenviron/gortsplib/v5/pkg/base"
	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/format"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/pion/rtp"

	"layermesh/internal/video/feed/restamped/demux"
)

func (s *Source) prepareRTSP() error {
	address, err := s.address.url()
	protocol, tunnel := gortsplib.ProtocolTCP, gortsplib.TunnelNone
	switch s.options.take("-rtsp_transport") {
	case "udp":
		if protocol = gortsplib.ProtocolUDP; !s.AnySender {
			return errors.New("over UDP a stranger could send as the camera; leave out -rtsp_transport, or add --allow-any-sender if only your own machines can reach this one")
		}
	case "http", "https":
		tunnel = gortsplib.TunnelHTTP
	}
	s.open = func(ctx context.Context) (Opening, error) {
		camera := &gortsplib.Client{Scheme: address.Scheme, Host: address.Host, Protocol: &protocol, Tunnel: tunnel, TLSConfig: s.secure,
			OnPacketsLost: func(uint64) {}, OnDecodeError: func(error) {}} // which would print
		if err := camera.Start(); err != nil {
			return Opening{}, err
		}
		context.AfterFunc(ctx, camera.Close)
		offer, _, err := camera.Describe((*base.URL)(address))
		return Opening{Pace: Pushed, Args: s.options.decoder(true), Read: func(to demux.Sink) error { return s.readRTSP(camera, offer, to) }}, err
	}
	return err
}

func (s *Source) readRTSP(camera *gortsplib.Client, offer *description.Session, to demux.Sink) error {
	var tracks [2][]*description.Media
	for _, m := range offer.Medias {
		if kind := slices.Index([]description.MediaType{description.MediaTypeVideo, description.MediaTypeAudio}, m.Type); kind >= 0 && !m.IsBackChannel {
			tracks[kind] = append(tracks[kind], m)
		}
	}
	var turn sync.Mutex
	for kind, chosen := range []int{demux.Picture: min(0, len(tracks[demux.Picture])-1), demux.Sound: to.Choose(make([]demux.Track, len(tracks[demux.Sound])))} {
		if chosen < 0 {
			continue
		}
		m := tracks[kind][chosen]
		f := m.Formats[0]
		coding, unpack := unpacker(f)
		if unpack == nil {
			return fmt.Errorf("its %s is in %s, which cannot be taken over RTSP; set the camera to H.264, H.265 or MJPEG, with AAC, Opus or G.711, or leave out the sound with -- -an", m.Type, cmp.Or(f.RTPMap(), f.Codec()))
		} else if _, err := camera.Setup(offer.BaseURL, m, 0, 0); err != nil {
			return err
		}
		camera.OnPacketRTP(m, f, func(p *rtp.Packet) {
			turn.Lock()
			defer turn.Unlock()
			at, known := camera.PacketPTS(m, p)
			for i, data := range unpack(p) { // only AAC has several to a packet
				if known {
					to.Put(demux.Packet{Kind: demux.Kind(kind), Coding: coding, At: demux.Ticks(at+int64(i)*mpeg4audio.SamplesPerAccessUnit, int64(f.ClockRate())), Data: bytes.Clone(data)})
				}
			}
		})
	}
	if _, err := camera.Play(nil); err != nil {
		return err
	}
	return camera.Wait()
}

// unpacker returns a function that gives whatever a packet completes, or nil if the format is not known.
func unpacker(f format.Format) (*demux.Coding, func(*rtp.Packet) [][]byte) {
	delimited := func(units ...[]byte) []byte { return bytes.Join(append([][]byte{nil}, units...), []byte{0, 0, 0, 1}) }
	picture := func(units [][]byte) [][]byte { return [][]byte{delimited(units...)} }
	one := func(data []byte) [][]byte { return [][]byte{data} }
	switch f := f.(type) {
	case *format.H264:
		d, err := f.CreateDecoder()
		return demux.Matroska("V_MPEG4/ISO/AVC", delimited(f.SPS, f.PPS)), whole(d.Decode, err, picture)
	case *format.H265:
		d, err := f.CreateDecoder()
		return demux.Matroska("V_MPEGH/ISO/HEVC", delimited(f.VPS, f.SPS, f.PPS)), whole(d.Decode, err, picture)
	case *format.MJPEG:
		d, err := f.CreateDecoder()
		return demux.Matroska("V_MJPEG", nil), whole(d.Decode, err, one)
	case *format.MPEG4Audio:
		d, err := f.CreateDecoder()
		settings, _ := f.Config.Marshal()
		return demux.Matroska("A_AAC", settings), whole(d.Decode, err, slices.Clone)
	case *format.Opus:
		d, err := f.CreateDecoder()
		return demux.Matroska("A_OPUS", nil), whole(d.Decode, err, one)
	case *format.G711: // which Matroska describes as Windows does
		d, err := f.CreateDecoder()
		settings := []byte{map[bool]byte{false: 6, true: 7}[f.MULaw], 0, byte(f.ChannelCount), 0, byte(f.SampleRate), byte(f.SampleRate >> 8), 0, 0, 0, 0, 0, 0, 1, 0, 8, 0}
		return demux.Matroska("A_MS/ACM", settings), whole(d.Decode, err, one)
	}
	return nil, nil
}

func whole[T any](decode func(*rtp.Packet) (T, error), err error, units func(T) [][]byte) func(*rtp.Packet) [][]byte {
	if err != nil {
		return nil
	}
	return func(p *rtp.Packet) [][]byte {
		if data, err := decode(p); err == nil {
			return units(data)
		}
		return nil
	}
}
