package passthrough

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

var errDRM = errors.New("it is encrypted for DRM")

// timing is what a header says of a track's times, and package fmp4 leaves out.
type timing struct {
	delay    int64  // by its edit list's empty edits, in the source's unit
	skip     int64  // by its first other edit, in its own ticks
	duration uint32 // of a sample that gives none
}

func (d *demuxer) readMP4(p *piece, header, data []byte) error {
	header = bytes.Clone(header)
	timings, err := survey(header)
	var init fmp4.Init
	if err == errDRM {
		return err
	} else if err = cmp.Or(err, init.Unmarshal(bytes.NewReader(header))); err != nil {
		return fmt.Errorf("its header cannot be read: %w", err)
	}
	var parts fmp4.Parts
	if err := parts.Unmarshal(data); err != nil {
		return fmt.Errorf("a segment is damaged: %w", err)
	}
	for _, track := range init.Tracks {
		var add func(decoded, shown int64, sample []byte) error
		switch c := track.Codec.(type) {
		case *codecs.H264:
			if len(p.pictures) > 0 {
				continue
			}
			d.sets = slices.DeleteFunc([][]byte{c.SPS, c.PPS}, func(u []byte) bool { return len(u) == 0 })
			add = func(decoded, shown int64, sample []byte) error {
				var units h264.AVCC
				if err := units.Unmarshal(sample); err != nil {
					return fmt.Errorf("a picture is damaged: %w", err)
				}
				return d.addPicture(p, decoded, shown, units)
			}
		case *codecs.MPEG4Audio:
			if len(p.packets) > 0 {
				continue
			}
			add = func(_, at int64, sample []byte) error {
				p.packets = append(p.packets, packet{at, sample, soundOf(c.Config)})
				return nil
			}
		default:
			p.others = append(p.others, strings.TrimPrefix(fmt.Sprintf("%T", c), "*codecs."))
			continue
		}
		if err := eachSample(parts, track, timings[track.ID], add); err != nil {
			return err
		}
	}
	return nil
}

func eachSample(parts fmp4.Parts, track *fmp4.InitTrack, t timing, add func(decoded, shown int64, sample []byte) error) error {
	for _, part := range parts {
		for _, run := range part.Tracks {
			if run.ID != track.ID {
				continue
			}
			at := int64(run.BaseTime) - t.skip
			for _, s := range run.Samples {
				if err := add(t.delay+rescale(at, track.TimeScale), t.delay+rescale(at+int64(s.PTSOffset), track.TimeScale), s.Payload); err != nil {
					return err
				}
				at += int64(cmp.Or(s.Duration, t.duration))
			}
		}
	}
	return nil
}

func rescale(ticks int64, perSecond uint32) int64 {
	scale := max(int64(perSecond), 1)
	return ticks/scale*second + ticks%scale*second/scale
}

// survey returns each track's timing. Without the edit lists, reordered pictures would be a few frames behind the sound.
// It renames avc3 to avc1 in the header, since those differ only in where parameter sets may be.
func survey(header []byte) (map[int]timing, error) {
	timings, scale, track := map[int]timing{}, uint32(0), 0
	_, err := mp4.ReadBoxStructure(bytes.NewReader(header), func(h *mp4.ReadHandle) (any, error) {
		switch h.BoxInfo.Type.String() {
		case "moov", "trak", "edts", "mdia", "minf", "stbl", "stsd", "mvex":
			return h.Expand()
		case "encv", "enca":
			return nil, errDRM
		case "avc3":
			copy(header[h.BoxInfo.Offset+4:], "avc1")
		case "mvhd", "tkhd", "elst", "trex":
			box, _, err := h.ReadPayload()
			switch b := box.(type) {
			case *mp4.Mvhd:
				scale = b.Timescale
			case *mp4.Tkhd:
				track = int(b.TrackID)
			case *mp4.Trex:
				t := timings[int(b.TrackID)]
				timings[int(b.TrackID)] = timing{t.delay, t.skip, b.DefaultSampleDuration}
			case *mp4.Elst:
				t := timings[track]
				for i := range b.Entries {
					if t.skip = max(b.GetMediaTime(i), 0); b.GetMediaTime(i) >= 0 {
						break
					}
					t.delay += rescale(int64(b.GetSegmentDuration(i)), scale)
				}
				timings[track] = t
			}
			return nil, err
		}
		return nil, nil
	})
	return timings, err
}
