package media

// Tools take the size of a film's first picture for the whole film's. These are the two ways to begin one between its key frames.

import (
	"cmp"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// LeadIn appends pictures that are decoded and not shown, since those of the first segment refer to them. It comes before any [Movie.Add].
func (m *Movie) LeadIn(layers [][]byte) error {
	video, sound, _, err := m.muxer.prepare(layers)
	if err != nil {
		return err
	}
	if err := m.describe(&m.video, videoTrack, video.Codec, sound.Codec); err != nil {
		return err
	}
	m.muxer.join(video.Samples, sound.Samples, packetOf(sound))
	err = m.chunk(&m.video, video.Samples)
	m.leadIn, m.video.hidden = m.muxer.sounded(), m.video.ticks
	return err
}

// SizeAs has the film open with a black picture of the size that some layers show, which lasts one tick. It is in the place of a lead-in.
func (m *Movie) SizeAs(layers [][]byte) error {
	video, _, err := choose(layers)
	var sps h264.SPS
	if err != nil || sps.Unmarshal(video.Codec.(*codecs.H264).SPS) != nil || max(sps.Width(), sps.Height()) > largestOpener {
		return ErrNotVideo
	}
	m.opener = Size{sps.Width(), sps.Height()}
	return nil
}

// largestOpener is the longest side that H.264 is used for, in pixels.
const largestOpener = 8192

func (m *Movie) addOpener(sound codecs.Codec) error {
	if m.opener == (Size{}) {
		return nil
	}
	units := blackPicture(m.opener, 0)
	payload, err := units.Marshal()
	if err := cmp.Or(err, m.describe(&m.video, videoTrack, &codecs.H264{SPS: units[0], PPS: units[1]}, sound)); err != nil {
		return err
	}
	return m.chunk(&m.video, []*fmp4.Sample{{Duration: 1, PTSOffset: int32(m.firstShown), Payload: payload}})
}

// earliest returns when the first of some pictures is shown, from when the first is decoded.
func earliest(pictures []*fmp4.Sample) int64 {
	first, at := int64(pictures[0].PTSOffset), int64(0)
	for _, s := range pictures {
		first = min(first, at+int64(s.PTSOffset))
		at += int64(s.Duration)
	}
	return max(first, 0)
}
