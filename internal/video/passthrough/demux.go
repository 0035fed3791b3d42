package passthrough

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/asticode/go-astits"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/video/media"
	"layermesh/internal/video/playlist"
	"layermesh/internal/video/timed"
)

const (
	// second is the unit of a source's times, as in a transport stream.
	second = 90_000
	// Sound that has no container begins with an ID3 tag, in which this names its time (RFC 8216, 3.4).
	timeOwner = "com.apple.streaming.transportStreamTimestamp\x00"
)

// otherCodecs names the types of stream that are pictures or sound, and cannot be passed through.
var otherCodecs = map[astits.StreamType]string{
	0x01: "MPEG-1 video", 0x02: "MPEG-2 video", 0x10: "MPEG-4 part 2", 0x24: "H265",
	0x03: "MP2 or MP3", 0x04: "MP2 or MP3", 0x11: "AAC with LATM", 0x81: "AC3", 0x87: "EAC3",
}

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
	cues     []timed.Cue
	length   int64
	live     bool
}

// demuxer reads the segments of one playlist.
type demuxer struct {
	sets [][]byte // the latest parameter sets
	cues timed.Scanner
}

func (d *demuxer) read(s playlist.Segment) (p piece, err error) {
	switch p.length, p.live = s.Length.Microseconds()*second/1e6, s.Live; {
	case len(s.Header) >= 8 && string(s.Header[4:8]) == "ftyp":
		p.cues = timed.InCMAF(s.Header, s.Data, s.Events)
		err = d.readMP4(&p, s.Header, s.Data)
	case bytes.HasPrefix(s.Data, []byte("ID3")):
		err = readPacked(&p, s.Data)
	default:
		d.cues.Expect(s.Events...)
		err = d.readTransport(&p, slices.Concat(s.Header, s.Data))
	}
	return p, err
}

// readTransport takes the first track of H.264, and the first of AAC. mediacommon's reader is not used, since it
// refuses a whole segment in which the sound has dropped out.
func (d *demuxer) readTransport(p *piece, data []byte) error {
	var tracks []*astits.PMTElementaryStream
	isFirst := func(pid uint16, kind astits.StreamType) bool {
		i := slices.IndexFunc(tracks, func(t *astits.PMTElementaryStream) bool { return t.StreamType == kind })
		return i >= 0 && tracks[i].ElementaryPID == pid
	}
	for from := astits.NewDemuxer(context.Background(), bytes.NewReader(data), astits.DemuxerOptPacketSize(astits.MpegTsPacketSize)); ; {
		next, err := from.NextData()
		switch {
		case err != nil && tracks == nil:
			return errors.New("its segments are neither MPEG-TS nor CMAF")
		case errors.Is(err, astits.ErrNoMorePackets):
			for ; len(data) >= astits.MpegTsPacketSize; data = data[astits.MpegTsPacketSize:] {
				p.cues = append(p.cues, d.cues.Packet(data[:astits.MpegTsPacketSize])...)
			}
			return nil
		case err != nil:
		case next.PMT != nil && tracks == nil:
			tracks = next.PMT.ElementaryStreams
			for _, t := range tracks {
				if isFirst(t.ElementaryPID, astits.StreamTypeH264Video) {
					d.cues.Follow(next.PMT, t.ElementaryPID)
				}
				if name := otherCodecs[t.StreamType]; name != "" {
					p.others = append(p.others, name)
				}
			}
		case next.PES == nil || next.PES.Header.OptionalHeader == nil || next.PES.Header.OptionalHeader.PTS == nil:
		case isFirst(next.PID, astits.StreamTypeH264Video):
			var units h264.AnnexB
			if times := next.PES.Header.OptionalHeader; units.Unmarshal(next.PES.Data) == nil {
				err = d.addPicture(p, cmp.Or(times.DTS, times.PTS).Base, times.PTS.Base, units)
			}
		case isFirst(next.PID, astits.StreamTypeAACAudio):
			_ = p.addPackets(next.PES.Header.OptionalHeader.PTS.Base, next.PES.Data) // silence stands in for them
		}
		if err != nil {
			return fmt.Errorf("a segment is damaged: %w", err)
		}
	}
}

// addPackets takes AAC in ADTS.
func (p *piece) addPackets(at int64, data []byte) error {
	var packets mpeg4audio.ADTSPackets
	if err := packets.Unmarshal(data); err != nil {
		return err
	}
	for i, a := range packets {
		s := sound{a.Type, a.SampleRate, a.ChannelConfig}
		p.packets = append(p.packets, packet{at + s.packets(i), a.AU, s})
	}
	return nil
}

// readPacked reads sound that has only ID3 tags before it.
func readPacked(p *piece, data []byte) error {
	_, stamp, _ := bytes.Cut(data, []byte(timeOwner))
	for timed.ID3Len(data) > 0 {
		data = data[min(timed.ID3Len(data), len(data)):]
	}
	if len(stamp) < 8 || p.addPackets(int64(binary.BigEndian.Uint64(stamp)%wrap), data) != nil {
		return errors.New("it is not AAC with timestamps")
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
