package passthrough

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts"
	tscodecs "github.com/bluenviron/mediacommon/v2/pkg/formats/mpegts/codecs"

	"layermesh/internal/video/media"
	"layermesh/internal/video/playlist"
)

const (
	// second is the unit of a source's times, as in a transport stream.
	second = 90_000
	// Sound that has no container begins with an ID3 tag, in which this names its time (RFC 8216, 3.4).
	timeOwner = "com.apple.streaming.transportStreamTimestamp\x00"
	id3Head   = 10
)

// picture is one coded picture.
type picture struct {
	decoded, shown int64
	data           []byte       // as MP4 holds it
	sets           *codecs.H264 // if it is a key frame, which only an IDR picture is
	broken         bool         // its time does not follow on from the last one's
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
	pictures []picture
	packets  []packet
	others   []string // the names of its tracks that are neither H.264 nor AAC
	length   int64
	live     bool
}

// demuxer reads the segments of one playlist.
type demuxer struct {
	sets [][]byte // the latest parameter sets
}

func (d *demuxer) read(s playlist.Segment) (p piece, err error) {
	switch p.length, p.live = s.Length.Microseconds()*second/1e6, s.Live; {
	case len(s.Header) >= 8 && string(s.Header[4:8]) == "ftyp":
		err = d.readMP4(&p, s.Header, s.Data)
	case bytes.HasPrefix(s.Data, []byte("ID3")):
		err = readPacked(&p, s.Data)
	default:
		err = d.readTransport(&p, slices.Concat(s.Header, s.Data))
	}
	return p, err
}

func (d *demuxer) readTransport(p *piece, data []byte) error {
	r := mpegts.Reader{R: bytes.NewReader(data)}
	if r.Initialize() != nil {
		return errors.New("its segments are neither MPEG-TS nor CMAF")
	}
	var seen, heard bool
	for _, track := range r.Tracks() {
		switch c := track.Codec.(type) {
		case *tscodecs.H264:
			if !seen {
				r.OnDataH264(track, func(shown, decoded int64, units [][]byte) error { return d.addPicture(p, decoded, shown, units) })
			}
			seen = true
		case *tscodecs.MPEG4Audio:
			if s := soundOf(c.Config); !heard {
				r.OnDataMPEG4Audio(track, func(at int64, units [][]byte) error {
					for i, unit := range units {
						p.packets = append(p.packets, packet{at + s.packets(i), unit, s})
					}
					return nil
				})
			}
			heard = true
		case *tscodecs.Unsupported: // such as timed data
		default:
			p.others = append(p.others, nameOf(c))
		}
	}
	for {
		if err := r.Read(); errors.Is(err, io.EOF) || errors.Is(err, astits.ErrNoMorePackets) {
			return nil
		} else if err != nil {
			return fmt.Errorf("a segment is damaged: %w", err)
		}
	}
}

// nameOf returns a codec's name, such as H265 or AC3.
func nameOf(codec any) string {
	name := fmt.Sprintf("%T", codec)
	return name[strings.LastIndex(name, ".")+1:]
}

// readPacked reads sound that has only ID3 tags before it.
func readPacked(p *piece, data []byte) error {
	_, stamp, _ := bytes.Cut(data, []byte(timeOwner))
	for len(data) >= id3Head && bytes.HasPrefix(data, []byte("ID3")) {
		size := int(data[6])<<21 | int(data[7])<<14 | int(data[8])<<7 | int(data[9])
		data = data[min(id3Head+size, len(data)):]
	}
	var packets mpeg4audio.ADTSPackets
	if len(stamp) < 8 || packets.Unmarshal(data) != nil {
		return errors.New("it is not AAC with timestamps")
	}
	for i, a := range packets {
		s := sound{a.Type, a.SampleRate, a.ChannelConfig}
		p.packets = append(p.packets, packet{int64(binary.BigEndian.Uint64(stamp)%wrap) + s.packets(i), a.AU, s})
	}
	return nil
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
