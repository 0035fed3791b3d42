package media

import (
	"bytes"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/core/stream"
)

const (
	videoTrack = 1
	soundTrack = 2

	// decodeLead is how long before they are shown that pictures are decoded.
	// Given less than their reordering needs, ffmpeg's players show them late.
	decodeLead = VideoScale / 5
)

// Layers returns the lowest layers of a segment, each in one piece.
func Layers(s stream.Segment, count int) [][]byte {
	layers := make([][]byte, count)
	for j := range layers {
		layers[j] = bytes.Join(s.Layer(j), nil)
	}
	return layers
}

// Fragment is one segment as fragmented MP4, with pictures and sound together.
type Fragment struct {
	Init   []byte // the header of its rendition; that of any other will also do
	Data   []byte
	Length time.Duration
}

// Muxer turns segments into one stream of fragments. Its zero value is ready for use.
//
// Each fragment's sound starts where the last one's ended, even after a skipped
// segment or a new encoder, and the pictures keep their place beside it: players
// stall or lose sync at a hole, but all of them can wait for data. A change of
// rendition needs no new header, since each key frame is given its parameter sets.
type Muxer struct {
	count            uint32
	decoded, sounded int64 // where each track has got to, in ticks of video, the sound's less decodeLead
}

// Mux makes the next fragment from the lowest layers of a segment: the pictures
// of the highest, and the sound of the base.
func (m *Muxer) Mux(layers [][]byte) (Fragment, error) {
	video, sound, err := choose(layers)
	if err != nil {
		return Fragment{}, err
	}
	header, err := marshal(fmp4.Init{Tracks: []*fmp4.InitTrack{
		{ID: videoTrack, TimeScale: VideoScale, Codec: video.Codec},
		{ID: soundTrack, TimeScale: SampleRate, Codec: sound.Codec},
	}})
	if err != nil {
		return Fragment{}, err
	}

	const ticksPerSample = VideoScale / SampleRate
	m.count++
	part := fmp4.Part{SequenceNumber: m.count, Tracks: []*fmp4.PartTrack{
		{ID: videoTrack, BaseTime: uint64(m.decoded), Samples: video.Samples},
		{ID: soundTrack, BaseTime: uint64(m.sounded+decodeLead) / ticksPerSample, Samples: sound.Samples},
	}}
	from := m.decoded
	m.decoded = retime(video, m.sounded-int64(sound.Start)*ticksPerSample, from)
	m.sounded += int64(len(sound.Samples)) * PacketSamples * ticksPerSample

	sets, key := video.Codec.(*codecs.H264), video.Samples[0]
	key.Payload = insert(key.Payload, isDelimiter, sets.SPS, sets.PPS)
	data, err := marshal(part)
	return Fragment{header, data, time.Duration(m.decoded-from) * time.Second / VideoScale}, err
}

// IsVideo reports whether the lowest layers of a segment can be played.
func IsVideo(layers [][]byte) bool {
	_, _, err := choose(layers)
	return err == nil
}

// choose returns the two tracks that are to be played.
func choose(layers [][]byte) (video, sound Track, err error) {
	if len(layers) == 0 {
		return video, sound, ErrNotVideo
	}
	base := NewReader(bytes.NewReader(layers[0]))
	if video, err = base.Next(); err == nil {
		sound, err = base.Next()
	}
	if err == nil && len(layers) > 1 {
		video, err = NewReader(bytes.NewReader(layers[len(layers)-1])).Next()
	}
	_, isH264 := video.Codec.(*codecs.H264)
	_, isAAC := sound.Codec.(*codecs.MPEG4Audio)
	if err != nil || !isH264 || !isAAC || sound.Scale != SampleRate {
		return video, sound, ErrNotVideo
	}
	return video, sound, nil
}

// retime has pictures shown later by shift, and decoded evenly from the given
// time until the one that it returns. All three are in ticks of [VideoScale].
func retime(video Track, shift, from int64) (until int64) {
	moved := func(ticks int64) int64 {
		scale := int64(video.Scale)
		return ticks/scale*VideoScale + ticks%scale*VideoScale/scale + shift
	}
	at, count := int64(video.Start), int64(len(video.Samples))
	end := at
	for _, s := range video.Samples {
		end += int64(s.Duration)
	}
	until = max(moved(end), from+count)
	decodeAt := func(i int) int64 { return from + (until-from)*int64(i)/count }
	for i, s := range video.Samples {
		shown := moved(at+int64(s.PTSOffset)) + decodeLead
		at += int64(s.Duration)
		s.Duration, s.PTSOffset = uint32(decodeAt(i+1)-decodeAt(i)), int32(shown-decodeAt(i))
	}
	return until
}
