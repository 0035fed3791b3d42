package media

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// Lines returns the shorter side of each layer's picture, up to the first layer that has none. In a group, an empty layer has 0.
func Lines(layers [][]byte) (lines []int) {
	for _, layer := range layers {
		if _, grouped := groupOf(layers[0]); grouped && len(layer) == 0 {
			lines = append(lines, 0)
			continue
		}
		track, _ := NewReader(bytes.NewReader(layer)).Next()
		sets, isVideo := track.Codec.(*codecs.H264)
		var sps h264.SPS
		if !isVideo || sps.Unmarshal(sets.SPS) != nil {
			break
		}
		lines = append(lines, min(sps.Width(), sps.Height()))
	}
	return lines
}
