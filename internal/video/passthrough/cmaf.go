package passthrough

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/video/mp4time"
)

func (d *demuxer) readMP4(p *piece, header, data []byte) error {
	header = bytes.Clone(header)
	timings, err := mp4time.Survey(header)
	var init fmp4.Init
	if err == mp4time.ErrDRM {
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
				p.packets = append(p.packets, packet{at: at, data: sample, sound: soundOf(c.Config)})
				return nil
			}
		default:
			p.others = append(p.others, strings.TrimPrefix(fmt.Sprintf("%T", c), "*codecs."))
			continue
		}
		if err := mp4time.EachSample(parts, track, timings[track.ID], add); err != nil {
			return err
		}
	}
	return nil
}
