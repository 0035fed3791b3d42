package source

import (
	"bytes"
	"testing"

	"github.com/bluenviron/gortsplib/v5/pkg/description"
	"github.com/bluenviron/gortsplib/v5/pkg/sdpunmarshaler"
	"github.com/pion/rtp"

	"layermesh/internal/video/feed/demux"
)

// A camera describes its tracks, and then sends packets.
func FuzzRTSP(f *testing.F) {
	for _, track := range []string{
		"video 0 RTP/AVP 96\r\na=rtpmap:96 H264/90000\r\na=fmtp:96 packetization-mode=1",
		"video 0 RTP/AVP 96\r\na=rtpmap:96 H265/90000",
		"video 0 RTP/AVP 26",
		"audio 0 RTP/AVP 97\r\na=rtpmap:97 mpeg4-generic/48000/2\r\na=fmtp:97 mode=AAC-hbr;config=1190;sizelength=13;indexlength=3;indexdeltalength=3",
		"audio 0 RTP/AVP 97\r\na=rtpmap:97 opus/48000/2",
		"audio 0 RTP/AVP 97\r\na=rtpmap:97 PCMU/8000/1",
	} {
		f.Add(track, []byte("\x7c\x85a|\x7c\x45b|\x00\x10\x00\x08c"))
	}
	f.Fuzz(func(t *testing.T, track string, packets []byte) {
		var offer description.Session
		if text, err := sdpunmarshaler.Unmarshal([]byte("v=0\r\ns=camera\r\nm=" + track + "\r\n")); err != nil || offer.Unmarshal2(text) != nil {
			return
		}
		format := offer.Medias[0].Formats[0]
		codec, settings, unpack := unpacker(format)
		if unpack == nil {
			return
		} else if format.ClockRate() <= 0 {
			t.Fatal("a track was taken whose packets can have no time")
		}
		demux.Matroska(codec, settings, float32(format.ClockRate()))
		for i, payload := range bytes.Split(packets, []byte("|")) {
			unpack(&rtp.Packet{Header: rtp.Header{SequenceNumber: uint16(i), Marker: i%3 > 0}, Payload: payload})
		}
	})
}
