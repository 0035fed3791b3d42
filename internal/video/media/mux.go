package media

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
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

	// leastChunk is how long a chunk lasts at least. Each costs about 150 bytes, and a turn of its reader.
	leastChunk = VideoScale / 10

	// soundScale is the ticks in a second by which a sample, at either rate, lasts a whole number.
	soundScale = 7_056_000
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
	Init   []byte // the header of its rendition; that of any other will also do, if its sound is the same
	Sound  SoundFormat
	Data   []byte
	Length time.Duration
	Cuts   []Cut // between its chunks, if it has several
}

// SoundFormat is what a header says of the sound.
type SoundFormat struct {
	Rate     int
	Channels uint8
}

// SoundOf names the format of a base layer's sound, or returns "" if it is not video.
func SoundOf(base []byte) string {
	_, sound, err := choose([][]byte{base})
	if err != nil {
		return ""
	}
	aac := sound.Codec.(*codecs.MPEG4Audio).Config
	return fmt.Sprint(aac.SampleRate, "/", aac.ChannelConfig)
}

// A Cut is a place at which the rest of a fragment can be left out. What comes before it plays, and leaves no hole.
type Cut struct {
	At    int           // in the fragment's data
	After time.Duration // so much of it has been played
	Then  Muxer         // to make the next fragment with
}

// Muxer turns segments into one stream of fragments. Its zero value is ready for use.
//
// Each fragment's sound starts where the last one's ended, even after a skipped
// segment or a new encoder, and the pictures keep their place beside it: players
// stall or lose sync at a hole, but all of them can wait for data. A change of
// rendition needs no new header, since each key frame is given its parameter sets.
// The caller must keep to the layers that a [stream.Playhead] allows.
type Muxer struct {
	// OneHeader says that only the first fragment's header will be used, as in a file. Once the sound has had another format, each packet then
	// names its own, as in ADTS. MP4 has ways to change a header, but ffmpeg's reader, which most players use, heeds none between fragments.
	OneHeader bool

	first   SoundFormat
	changed bool // the sound has had another
	count   uint32
	rate    uint32 // of the first sound, which is the track's scale from then on
	decoded int64  // where the pictures have got to, in ticks of video
	heard   int64  // and the sound, less decodeLead, in ticks of soundScale
}

// sounded returns where the sound has got to, in ticks of video.
func (m *Muxer) sounded() int64 { return convert(m.heard, soundScale, VideoScale) }

// convert returns ticks of one scale in those of another.
func convert(ticks, from, to int64) int64 { return ticks/from*to + ticks%from*to/from }

// Mux makes the next fragment from the lowest layers of a segment: the pictures
// of the highest, and the sound of the base.
func (m *Muxer) Mux(layers [][]byte) (Fragment, error) { return m.mux(layers, false) }

// MuxChunks is Mux for a fragment that its player may not get to the end of. Each chunk has a few pictures, and their sound.
func (m *Muxer) MuxChunks(layers [][]byte) (Fragment, error) { return m.mux(layers, true) }

// prepare returns a segment's tracks, with the pictures timed to come next, and how long those last.
func (m *Muxer) prepare(layers [][]byte) (video, sound Track, length time.Duration, err error) {
	if video, sound, err = choose(layers); err != nil {
		return video, sound, 0, err
	}
	m.rate = cmp.Or(m.rate, sound.Scale)
	until := retime(video, m.sounded()-convert(int64(sound.Start), int64(sound.Scale), VideoScale), m.decoded)
	return video, sound, time.Duration(until-m.decoded) * time.Second / VideoScale, nil
}

func (m *Muxer) header(video, sound codecs.Codec) ([]byte, error) {
	return marshalHeader(fmp4.Init{Tracks: []*fmp4.InitTrack{
		{ID: videoTrack, TimeScale: VideoScale, Codec: video},
		{ID: soundTrack, TimeScale: m.rate, Codec: sound},
	}})
}

// packetOf returns how long one of a track's packets of sound lasts, in ticks of soundScale.
func packetOf(sound Track) int64 { return PacketSamples * soundScale / int64(sound.Scale) }

func (m *Muxer) mux(layers [][]byte, chunked bool) (Fragment, error) {
	video, sound, length, err := m.prepare(layers)
	if err != nil {
		return Fragment{}, err
	}
	header, err := m.header(video.Codec, sound.Codec)
	if err != nil {
		return Fragment{}, err
	}
	f, start, packet := Fragment{Init: header, Length: length}, m.sounded(), packetOf(sound)
	aac := sound.Codec.(*codecs.MPEG4Audio).Config
	f.Sound = SoundFormat{aac.SampleRate, aac.ChannelConfig}
	m.first = cmp.Or(m.first, f.Sound)
	if m.changed = m.changed || f.Sound != m.first; m.changed && m.OneHeader {
		for _, s := range sound.Samples {
			if s.Payload, err = (mpeg4audio.ADTSPackets{{Type: aac.Type, SampleRate: aac.SampleRate, ChannelConfig: aac.ChannelConfig, AU: s.Payload}}).Marshal(); err != nil {
				return Fragment{}, err
			}
		}
	}
	for pictures, packets := video.Samples, sound.Samples; len(pictures) > 0; {
		if len(f.Data) > 0 {
			f.Cuts = append(f.Cuts, Cut{len(f.Data), time.Duration(m.sounded()-start) * time.Second / VideoScale, *m})
		}
		v, a := len(pictures), len(packets)
		if chunked {
			v, a = m.chunk(pictures, a, packet)
		}
		data, err := marshal(m.join(pictures[:v], packets[:a], packet))
		if err != nil {
			return Fragment{}, err
		}
		f.Data, pictures, packets = append(f.Data, data...), pictures[v:], packets[a:]
	}
	return f, nil
}

// chunk returns how many of the pictures, and of so many packets of sound of a length, make the next chunk.
// It ends only where every picture so far is shown before all that follow, and its sound lasts until those are.
func (m *Muxer) chunk(pictures []*fmp4.Sample, packets int, packet int64) (v, a int) {
	shown, at := make([]int64, len(pictures)), m.decoded
	for i, s := range pictures {
		shown[i], at = at+int64(s.PTSOffset)-decodeLead, at+int64(s.Duration)
	}
	for v = 1; v < len(pictures); v++ {
		next := slices.Min(shown[v:])
		a = int((convert(next, VideoScale, soundScale) - m.heard + packet - 1) / packet)
		if next-m.sounded() >= leastChunk && next > slices.Max(shown[:v]) && a < packets {
			return v, a
		}
	}
	return len(pictures), packets
}

// join puts pictures and sound next on the timeline.
func (m *Muxer) join(pictures, packets []*fmp4.Sample, packet int64) fmp4.Part {
	m.count++
	samples := func() int64 { return convert(m.heard+decodeLead*soundScale/VideoScale, soundScale, int64(m.rate)) }
	part := fmp4.Part{SequenceNumber: m.count, Tracks: []*fmp4.PartTrack{
		{ID: videoTrack, BaseTime: uint64(m.decoded), Samples: pictures},
		{ID: soundTrack, BaseTime: uint64(samples()), Samples: packets},
	}}
	for _, s := range pictures {
		m.decoded += int64(s.Duration)
	}
	for _, s := range packets {
		from := samples()
		m.heard += packet
		s.Duration = uint32(samples() - from)
	}
	return part
}

// IsVideo reports whether the lowest layers of a segment can be played.
func IsVideo(layers [][]byte) bool {
	_, _, err := choose(layers)
	return err == nil
}

// choose returns the two tracks that are to be played. A key frame at the start is given its parameter sets.
func choose(layers [][]byte) (video, sound Track, err error) {
	if len(layers) == 0 {
		return video, sound, ErrNotVideo
	}
	base := NewReader(bytes.NewReader(layers[0]))
	if video, err = base.Next(); err == nil {
		sound, err = base.Next()
	}
	if err == nil && len(layers) > 1 {
		video, err = topPictures(layers)
	}
	sets, isH264 := video.Codec.(*codecs.H264)
	_, isAAC := sound.Codec.(*codecs.MPEG4Audio)
	if err != nil || !isH264 || !isAAC || !IsSampleRate(int(sound.Scale)) {
		return video, sound, ErrNotVideo
	}
	if key := video.Samples[0]; !key.IsNonSyncSample {
		key.Payload = insert(key.Payload, isDelimiter, sets.SPS, sets.PPS)
	}
	return video, sound, nil
}

// retime has pictures shown later by shift, and decoded from the given time until the one that it returns. All three are in ticks of [VideoScale].
// They are decoded at their own pace, but never after they are shown: ffmpeg would delay a whole file's pictures by the worst of that.
func retime(video Track, shift, from int64) (until int64) {
	moved := func(ticks int64) int64 { return convert(ticks, int64(video.Scale), VideoScale) + shift }
	count := len(video.Samples)
	own, shown := make([]int64, count+1), make([]int64, count)
	for i, s := range video.Samples {
		shown[i] = moved(int64(video.Start)+own[i]+int64(s.PTSOffset)) + decodeLead
		own[i+1] = own[i] + int64(s.Duration)
	}
	until = max(moved(int64(video.Start)+own[count]), from+int64(count))
	next := until
	for i, s := range slices.Backward(video.Samples) {
		decoded := from + int64(float64(until-from)*float64(own[i])/float64(max(own[count], 1)))
		decoded = max(min(decoded, shown[i], next-1), from+int64(i))
		s.Duration, s.PTSOffset = uint32(next-decoded), int32(shown[i]-decoded)
		next = decoded
	}
	return until
}
