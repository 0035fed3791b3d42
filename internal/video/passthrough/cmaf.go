package passthrough

import (
	"fmt"
	"strings"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"layermesh/internal/video/feed/demux"
	"layermesh/internal/video/mp4time"
)

// readMP4 takes the tracks that have been put, with these codings.
func (d *demuxer) readMP4(p *piece, header, data []byte, put [2]*demux.Coding) error {
	h, err := mp4time.ReadHeader(header)
	if err == mp4time.ErrDRM {
		return err
	} else if err != nil {
		return fmt.Errorf("its header cannot be read: %w", err)
	}
	parts, err := mp4time.ReadParts(data)
	if err != nil {
		return fmt.Errorf("a segment is damaged: %w", err)
	}
	for _, track := range h.Tracks {
		var add func(decoded, shown int64, sample []byte) error
		switch c := track.Codec.(type) {
		case *codecs.H264:
			if len(p.pictures) > 0 || put[demux.Picture] == nil {
				continue
			}
			if len(h.Sets) > 0 {
				d.sets = h.Sets
			}
			add = func(decoded, shown int64, sample []byte) error {
				var units h264.AVCC
				if err := units.Unmarshal(sample); err != nil {
					return fmt.Errorf("a picture is damaged: %w", err)
				}
				return d.addPicture(p, decoded+put[demux.Picture].Shift, shown+put[demux.Picture].Shift, units)
			}
		case *codecs.MPEG4Audio:
			if put[demux.Sound] == nil || put[demux.Sound].Track != track.ID {
				continue
			}
			add = func(_, at int64, sample []byte) error {
				p.packets = append(p.packets, packet{at: at + put[demux.Sound].Shift, data: sample, sound: soundOf(c.Config)})
				return nil
			}
		default:
			p.others = append(p.others, strings.TrimPrefix(fmt.Sprintf("%T", c), "*codecs."))
			continue
		}
		if err := mp4time.EachSample(parts, track, h.Timings[track.ID], add); err != nil {
			return err
		}
	}
	return nil
}
