package demux

import (
	"bytes"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

const (
	h264Type = 0x1b // in a transport stream
	// A picture's parameter sets are within the first shapeLen bytes of its PES packet.
	shapeLen = 2 << 10
)

// shape is what a decoder's filters are made for. ffmpeg loses a picture when it changes, and is blind to a change to
// fields, so another is started.
type shape struct {
	width, height int
	fields        bool
}

// shaper holds back the start of each PES packet of pictures until it has seen whether that has another shape.
type shaper struct {
	shape shape
	held  []byte // packets,
	head  []byte // and their data
	open  bool   // more are wanted
}

// add takes the next packet, and reports whether it has enough.
func (s *shaper) add(packet, data []byte) (enough bool) {
	s.held, s.head = append(s.held, packet...), append(s.head, data...)
	return !s.open || len(s.head) >= shapeLen || len(s.held) >= shapeLen*packetLen
}

// take returns what is held, and whether that begins another shape.
func (s *shaper) take(streamType byte) (packets []byte, changed bool) {
	if found, ok := shapeOf(streamType, s.head); s.open && ok {
		changed, s.shape = s.shape != shape{} && s.shape != found, found
	}
	packets, s.held, s.head, s.open = s.held, s.held[:0], s.head[:0], false
	return packets, changed
}

func shapeOf(streamType byte, head []byte) (_ shape, found bool) {
	if streamType == hevcType {
		var sps h265.SPS
		if unit := settingsIn(head); unit == nil || sps.Unmarshal(unit) != nil {
			return shape{}, false
		}
		return shape{sps.Width(), sps.Height(), sps.VUI != nil && sps.VUI.FieldSeqFlag}, true
	}
	units := bytes.Split(head, []byte{0, 0, 1})
	for _, unit := range units[1:max(len(units)-1, 1)] { // those that are whole
		var sps h264.SPS
		if streamType == h264Type && len(unit) > 1 && h264.NALUType(unit[0]&0x1f) == h264.NALUTypeSPS && sps.Unmarshal(unit) == nil {
			return shape{sps.Width(), sps.Height(), !sps.FrameMbsOnlyFlag}, true
		}
	}
	return shape{}, false
}
