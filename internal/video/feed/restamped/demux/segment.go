package demux

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/ac3"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg1audio"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Segments takes apart those of one HLS playlist.
type Segments struct {
	Choose func([]Track) int
	ts     transport
}

// Read returns a segment's packets in order of time, though it may hold all its sound after its pictures.
func (s *Segments) Read(header, data []byte) (packets []Packet, err error) {
	to := Sink{func(p Packet) { packets = append(packets, p) }, s.Choose}
	if s.ts.to = to; bytes.HasPrefix(data, []byte("ID3")) {
		return packedSound(data)
	} else if len(header) == 0 || header[0] == syncByte {
		if s.ts.read(bufio.NewReader(bytes.NewReader(slices.Concat(header, data)))); s.ts.tables == nil {
			return nil, errors.New("it is neither MPEG-TS nor MP4 with a header")
		}
		return packets, nil
	}
	err = readMP4(header, data, to)
	slices.SortStableFunc(packets, func(a, b Packet) int { return cmp.Compare(a.At, b.At) })
	return packets, err
}

func readMP4(header, data []byte, to Sink) error {
	var movie fmp4.Init
	var parts fmp4.Parts
	if err := cmp.Or(movie.Unmarshal(bytes.NewReader(header)), parts.Unmarshal(data)); err != nil {
		return fmt.Errorf("its MP4 cannot be read: %w", err)
	}
	// mediacommon leaves out where each track is cut to begin, and how long its samples are unless they say.
	moov, trak := mp4.BoxTypeMoov(), mp4.BoxTypeTrak()
	boxes, _ := mp4.ExtractBoxesWithPayload(bytes.NewReader(header), nil, []mp4.BoxPath{
		{moov, trak, mp4.BoxTypeTkhd()}, {moov, trak, mp4.BoxTypeEdts(), mp4.BoxTypeElst()}, {moov, mp4.BoxTypeMvex(), mp4.BoxTypeTrex()}})
	id, cut, usual := 0, map[int]int64{}, map[int]uint32{}
	for _, box := range boxes {
		switch b := box.Payload.(type) {
		case *mp4.Tkhd:
			id = int(b.TrackID)
		case *mp4.Elst:
			for i := range b.Entries {
				cut[id] = max(cut[id], b.GetMediaTime(i))
			}
		case *mp4.Trex:
			usual[int(b.TrackID)] = b.DefaultSampleDuration
		}
	}
	var tracks [2][]*fmp4.InitTrack
	for _, t := range movie.Tracks {
		if t.Codec.IsVideo() {
			tracks[Picture] = append(tracks[Picture], t)
		} else {
			tracks[Sound] = append(tracks[Sound], t)
		}
	}
	for kind, chosen := range []int{Picture: min(0, len(tracks[Picture])-1), Sound: to.Choose(make([]Track, len(tracks[Sound])))} {
		if chosen < 0 {
			continue
		}
		t := tracks[kind][chosen]
		coding, scale := mp4Coding(t.Codec, header), int64(t.TimeScale)
		if coding == nil || scale == 0 {
			return fmt.Errorf("its MP4 has a codec that cannot be taken from a playlist (%T)", t.Codec)
		}
		for _, part := range parts {
			for _, run := range part.Tracks {
				for i, at := 0, int64(run.BaseTime)-cut[t.ID]; run.ID == t.ID && i < len(run.Samples); i++ {
					s := run.Samples[i]
					to.Put(Packet{Kind(kind), coding, Ticks(at, scale), s.Payload, Ticks(int64(s.PTSOffset), scale)})
					at += int64(cmp.Or(s.Duration, usual[t.ID]))
				}
			}
		}
	}
	return nil
}

func mp4Coding(codec codecs.Codec, header []byte) *Coding {
	// Matroska has the same record of a video codec's settings as MP4 does.
	record := func(name string) []byte {
		at := max(bytes.Index(header, []byte(name)), 4)
		return header[at+4 : min(max(at-4+int(unsigned(header[at-4:at])), at+4), len(header))]
	}
	switch c := codec.(type) {
	case *codecs.H264:
		return Matroska(enhanced["avc1"], record("avcC"))
	case *codecs.H265:
		return Matroska(enhanced["hvc1"], record("hvcC"))
	case *codecs.AV1:
		return Matroska("V_AV1", record("av1C"))
	case *codecs.VP9:
		return Matroska("V_VP9", nil)
	case *codecs.MPEG4Audio:
		settings, _ := c.Config.Marshal()
		return Matroska("A_AAC", settings)
	case *codecs.MPEG1Audio:
		return Matroska("A_MPEG/L3", nil)
	case *codecs.AC3, *codecs.EAC3:
		return Matroska("A_EAC3", nil)
	case *codecs.Opus:
		return Matroska("A_OPUS", nil)
	}
	return nil
}

// packedSound reads bare frames of sound, behind ID3 tags that say when they begin, as RFC 8216 has them in section 3.4.
func packedSound(data []byte) (packets []Packet, err error) {
	_, after, _ := bytes.Cut(data, []byte("com.apple.streaming.transportStreamTimestamp\x00"))
	if len(after) < 8 {
		return nil, errors.New("its sound does not say when it begins")
	}
	for len(data) >= 10 && string(data[:3]) == "ID3" {
		data = data[min(10+int(data[6])<<21+int(data[7])<<14+int(data[8])<<7+int(data[9]), len(data)):]
	}
	var coding *Coding
	for at := Ticks(int64(unsigned(after[:8])%tsWrap), tsClock); len(data) > 7; {
		var codec string
		var size, samples, rate int
		if mp3, dolby := new(mpeg1audio.FrameHeader), new(ac3.SyncInfo); unsigned(data[:2])&0xfff6 == 0xfff0 { // ADTS
			codec, size, samples = "A_AAC", int(unsigned(data[3:6])>>5&0x1fff), 1024
			rate = []int{96000, 88200, 64000, 48000, 44100, 32000, 24000, 22050, 16000, 12000, 11025, 8000, 7350, 0, 0, 0}[data[2]>>2&0xf]
		} else if mp3.Unmarshal(data) == nil {
			codec, size, samples, rate = "A_MPEG/L3", mp3.FrameLen(), mp3.SampleCount(), mp3.SampleRate
		} else if dolby.Unmarshal(data) == nil {
			codec, size, samples, rate = "A_AC3", dolby.FrameSize(), ac3.SamplesPerFrame, dolby.SampleRate()
		}
		if size == 0 || size > len(data) || rate == 0 {
			return packets, errors.New("its sound is damaged, or is not AAC, MP3 or AC-3")
		} else if coding == nil {
			coding = Matroska(codec, nil)
		}
		packets = append(packets, Packet{Kind: Sound, Coding: coding, At: at, Data: data[:size]})
		at, data = at+Ticks(int64(samples), int64(rate)), data[size:]
	}
	return packets, nil
}
