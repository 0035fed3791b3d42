package hls

// A player may begin at any of HLS's segments, or change its variant there, so each must begin with a key frame.
// Where the broadcast's segments come in groups, those of one group and one run are therefore listed together, as a part.

import (
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/network/objects"
	"layermesh/internal/video/media"
)

// A player begins leastParts from the end of a playlist.
const leastParts = 3

// part is the entries that are listed as one. The first gives it its address.
type part []entry

func (p part) last() uint32 { return p[len(p)-1].seq }

func (p part) length() time.Duration { return time.Duration(len(p)) * p[0].length }

// blank returns what stands in for one that is lost.
func (p part) blank(o objects.Object) (data []byte, err error) {
	blank := media.Blank
	if o.Kind == objects.WebVTT {
		return media.WebVTTHead(p[0].index, p[0].length), nil
	} else if o.Layer == objects.Silence {
		blank = media.BlankSound
	}
	for _, e := range p {
		more, err := blank(e.index, e.length)
		if err != nil {
			return nil, err
		}
		data = append(data, more...)
	}
	return data, nil
}

// partsOf leaves out any entries at the start whose part began before them.
func partsOf(entries []entry) (parts []part) {
	for _, e := range entries {
		if e.into == 0 {
			parts = append(parts, part{e})
		} else if n := len(parts); n > 0 {
			parts[n-1] = append(parts[n-1], e)
		}
	}
	return parts
}

// file is one variant of a part, as far as it has been made.
type file struct {
	read     func() ([]byte, error)
	made     time.Time
	playhead stream.Playhead // after its last segment
	ends     bool            // which is the last of a group
}

// with returns the file with one more segment.
func (f file) with(more []byte, playhead stream.Playhead, ends bool) file {
	if f.read != nil {
		before, _ := f.read() // only a blank can fail, and nothing is added to one
		more = slices.Concat(before, more)
	}
	return file{func() ([]byte, error) { return more, nil }, time.Now(), playhead, ends}
}
