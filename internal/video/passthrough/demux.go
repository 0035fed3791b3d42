package passthrough

import (
	"bytes"
	"errors"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/media"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
	"layermesh/internal/video/ts"
)

// second is the unit of a source's times, as in a transport stream.
const second = timed.Second

// otherCodecs names the types of stream that are pictures or sound, and cannot be passed through.
var otherCodecs = map[astits.StreamType]string{
	0x01: "MPEG-1 video", 0x02: "MPEG-2 video", 0x10: "MPEG-4 part 2", 0x24: "H265",
	0x03: "MP2 or MP3", 0x04: "MP2 or MP3", 0x11: "AAC with LATM", 0x81: "AC3", 0x87: "EAC3",
}

// picture is one coded picture.
type picture struct {
	decoded, shown int64
	frame          int64        // from one picture to the next in its segment, since those in hand may be of several rates
	data           []byte       // as MP4 holds it
	sets           *codecs.H264 // if it is a key frame, which only an IDR picture is
	broken         bool         // it follows a gap, or is from another source than the last
	damaged        bool         // the source shows that some were lost near it
	moment         media.Moment
}

// packet is one of AAC.
type packet struct {
	at    int64
	data  []byte
	sound sound
}

// sound is a format of AAC.
type sound struct {
	kind     mpeg4audio.ObjectType
	rate     int
	channels uint8
}

func soundOf(c mpeg4audio.AudioSpecificConfig) sound {
	return sound{max(c.Type, c.ExtensionType), c.SampleRate, c.ChannelConfig}
}

// packets returns how long so many packets last.
func (s sound) packets(n int) int64 { return int64(n) * media.PacketSamples * second / int64(s.rate) }

// piece is what was in one of a playlist's segments.
type piece struct {
	pictures      []picture
	packets       []packet
	others        []string // the names of its tracks that are neither H.264 nor AAC
	mended        []byte   // the last picture of the piece before, if it went on in this one
	damaged       int      // how many times some pictures or sound could not be read
	length, burst int64
	live          bool
}

// demuxer reads the segments of one playlist.
type demuxer struct {
	cues     timed.Queue
	came     demux.Arrivals
	sets     [][]byte // the latest parameter sets
	segments *demux.Segments
	choose   func([]demux.Track) int
	listed   bool     // a table of tracks has come
	others   []string // the latest sound tracks that are not AAC
	video    videoTrack
	sound    adtsTrack
}

// newDemuxer returns one that keeps to the sound track which is first chosen. If that is not AAC, it takes any copy that is.
func newDemuxer(segments *demux.Segments, insists bool, choose func([]demux.Track) int) *demuxer {
	return &demuxer{segments: segments, choose: demux.Hold(insists, func(tracks []demux.Track) int {
		i := choose(tracks)
		if i < 0 || isAAC(tracks[i]) {
			return i
		}
		return slices.IndexFunc(tracks, func(t demux.Track) bool {
			return isAAC(t) && t.Tag() == tracks[i].Tag() && t.Special == tracks[i].Special
		})
	})}
}

func isAAC(t demux.Track) bool { return t.Type == byte(astits.StreamTypeAACAudio) }

func (d *demuxer) read(s playlist.Segment) (p piece, err error) {
	p.length, p.burst, p.live = ticks(s.Length), ticks(s.Burst), s.Live
	var fragments [2]*demux.Coding
	d.video.begin(s.Break)
	d.sound.begin(s.Break)
	d.segments.Read(s, demux.Sink{Cues: &d.cues, Came: &d.came, Choose: d.list, Put: func(kind demux.Kind, coding *demux.Coding, packets []byte) {
		switch {
		case coding.Format != "mpegts":
			fragments[kind] = coding
		case kind == demux.Sound:
			d.sound.add(packets)
			d.sound.read(&p)
		case coding.Type == byte(astits.StreamTypeH264Video):
			d.video.add(packets)
		default:
			p.others = withName(p.others, coding.Type)
		}
	}})
	p.others = append(p.others, d.others...)
	switch {
	case len(s.Header) > 0 && s.Header[0] != ts.SyncByte:
		err = d.readMP4(&p, s.Header, s.Data, fragments)
	case bytes.HasPrefix(s.Data, []byte("ID3")):
		if len(p.packets) == 0 {
			err = errors.New("it is not AAC with timestamps")
		}
	case !d.listed || !demux.IsTS(s.Data) && !bytes.HasPrefix(s.Data, []byte{ts.SyncByte}):
		err = errors.New("its segments are neither MPEG-TS nor CMAF")
	default:
		err = d.readPictures(&p)
	}
	d.date(p.pictures, s)
	return p, err
}

// date gives a segment's pictures their moments, and says which follow a loss.
func (d *demuxer) date(pictures []picture, s playlist.Segment) {
	for i, pic := range pictures {
		pictures[i].damaged = d.came.Lacks(pic.decoded, pic.decoded)
		m, _, found := d.came.Take(pic.decoded)
		if !found {
			m.Clock = s.Clock
		}
		if rest := duration(timed.Since(pic.decoded, pictures[len(pictures)-1].decoded)); !s.Made.IsZero() {
			pictures[i].moment = media.Moment{Made: s.Made.Add(-min(max(rest, 0), s.Length)), Clock: m.Clock}
		}
	}
}

// list takes the sound tracks that a segment has, and returns the one that is wanted, if that is AAC.
func (d *demuxer) list(tracks []demux.Track) int {
	d.listed, d.others = true, nil
	for _, t := range tracks {
		d.others = withName(d.others, t.Type)
	}
	if i := d.choose(tracks); i >= 0 && isAAC(tracks[i]) {
		return i
	}
	return -1
}

func withName(names []string, streamType byte) []string {
	if name := otherCodecs[astits.StreamType(streamType)]; name != "" && !slices.Contains(names, name) {
		return append(names, name)
	}
	return names
}

func kindOf(unit []byte) h264.NALUType { return h264.NALUType(unit[0] & 0x1f) }

// addPicture keeps all of a picture but what only fills or delimits. A key frame is made to need no picture before it:
// its first two parameter sets go in the layer's header, and any others go with it.
func (d *demuxer) addPicture(p *piece, decoded, shown int64, units [][]byte) (err error) {
	units = slices.DeleteFunc(units, func(u []byte) bool {
		return len(u) == 0 || kindOf(u) == h264.NALUTypeAccessUnitDelimiter || kindOf(u) == h264.NALUTypeFillerData
	})
	is := func(kinds ...h264.NALUType) func([]byte) bool {
		return func(u []byte) bool { return slices.Contains(kinds, kindOf(u)) }
	}
	isSet := is(h264.NALUTypeSPS, h264.NALUTypePPS)
	if slices.ContainsFunc(units, is(h264.NALUTypeSPS)) {
		d.sets = slices.DeleteFunc(slices.Clone(units), func(u []byte) bool { return !isSet(u) })
	}
	next := picture{decoded: decoded, shown: shown}
	if sps, pps := slices.IndexFunc(d.sets, is(h264.NALUTypeSPS)), slices.IndexFunc(d.sets, is(h264.NALUTypePPS)); sps >= 0 && pps >= 0 && h264.IsRandomAccess(units) {
		next.sets = &codecs.H264{SPS: d.sets[sps], PPS: d.sets[pps]}
		if slices.ContainsFunc(units, is(h264.NALUTypeSPS)) {
			units = slices.DeleteFunc(units, isSet)
		}
		units = append(slices.DeleteFunc(slices.Clone(d.sets), func(u []byte) bool { return bytes.Equal(u, next.sets.SPS) || bytes.Equal(u, next.sets.PPS) }), units...)
	}
	if len(units) > 0 {
		next.data, err = h264.AVCC(units).Marshal()
		p.pictures = append(p.pictures, next)
	}
	return err
}
