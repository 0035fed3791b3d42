package media

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"
)

// pixelShapes are H.264's, from table E-1, but for the square one.
var pixelShapes = map[uint8][2]uint32{
	2: {12, 11}, 3: {10, 11}, 4: {16, 11}, 5: {40, 33}, 6: {24, 11}, 7: {20, 11}, 8: {32, 11}, 9: {80, 33},
	10: {18, 11}, 11: {15, 11}, 12: {64, 33}, 13: {160, 99}, 14: {4, 3}, 15: {3, 2}, 16: {2, 1},
}

// pixelShape returns a width and a height, which are equal if the pixels are square or it cannot tell.
func pixelShape(codec codecs.Codec) [2]uint32 {
	var sps h264.SPS
	if sets, isH264 := codec.(*codecs.H264); !isH264 || sps.Unmarshal(sets.SPS) != nil || sps.VUI == nil {
		return [2]uint32{}
	} else if sps.VUI.SarWidth > 0 && sps.VUI.SarHeight > 0 {
		return [2]uint32{uint32(sps.VUI.SarWidth), uint32(sps.VUI.SarHeight)}
	}
	return pixelShapes[sps.VUI.AspectRatioIdc]
}

// marshalHeader gives its first track a pasp box if that needs one, since browsers do not take the shape from the codec.
func marshalHeader(init fmp4.Init) ([]byte, error) {
	header, err := marshal(init)
	shape := pixelShape(init.Tracks[0].Codec)
	if err != nil || shape[0] == shape[1] {
		return header, err
	}
	be := binary.BigEndian
	pasp := be.AppendUint32(be.AppendUint32([]byte("\x00\x00\x00\x10pasp"), shape[0]), shape[1])
	at, size := 0, 0
	for _, kind := range []string{"moov", "trak", "mdia", "minf", "stbl", "stsd", "avc1"} {
		at += bytes.Index(header[at:], []byte(kind)) - 4
		size = int(be.Uint32(header[at:]))
		be.PutUint32(header[at:], uint32(size+len(pasp)))
	}
	return slices.Insert(header, at+size, pasp...), nil
}
