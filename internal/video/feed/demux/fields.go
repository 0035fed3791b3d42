package demux

import (
	"bytes"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"

	"layermesh/internal/video/ts"
)

const (
	hevcType = 0x24 // in a transport stream
	// mostSought is more than the longest run between two key pictures.
	mostSought = 32 << 20
	// longestSettings is more than any sequence parameter set.
	longestSettings = 1 << 10
)

// FieldSeeker finds out whether a track is interlaced HEVC. That has each field as a picture of
// half the height. Only its sequence parameter set says so, and ffmpeg takes no notice.
type FieldSeeker struct {
	Height int // of a field; 0 if the pictures are whole

	pes    ts.PES
	unread []byte
	sought int
}

// Add takes the track's next piece, and reports whether it wants another.
func (f *FieldSeeker) Add(c *Coding, piece []byte) (more bool) {
	if c.Format != "mpegts" {
		f.read(slices.Concat(c.Header, piece))
		return false
	}
	if c.Type != hevcType {
		return false
	}
	for packet := range slices.Chunk(piece, packetLen) {
		_, data := f.pes.Add(ts.Parse(packet))
		f.unread = append(f.unread, data...)
	}
	f.sought += len(piece)
	found := f.read(f.unread)
	f.unread = f.unread[max(len(f.unread)-longestSettings, 0):]
	return !found && f.sought < mostSought
}

// read reports whether there is a whole parameter set in some data.
func (f *FieldSeeker) read(data []byte) bool {
	unit := settingsIn(data)
	var sps h265.SPS
	if sps.Unmarshal(unit) == nil && sps.VUI != nil && sps.VUI.FieldSeqFlag {
		f.Height = sps.Height()
	}
	return unit != nil
}

// settingsIn returns a sequence parameter set that is between start codes, or alone in an array of an hvcC record.
func settingsIn(data []byte) []byte {
	const head, startCode = "\x42\x01", "\x00\x00\x01"
	for at := 0; ; at++ {
		skip := bytes.Index(data[at:], []byte(head))
		if skip < 0 {
			return nil
		}
		at += skip
		before, after := data[:at], data[at:]
		if end := bytes.Index(after, []byte(startCode)); end > 0 && bytes.HasSuffix(before, []byte(startCode)) {
			return after[:end]
		}
		if at >= 5 && before[at-5]&0x7f == byte(h265.NALUType_SPS_NUT) && unsigned(before[at-4:at-2]) == 1 {
			return after[:min(int(unsigned(before[at-2:])), len(after))]
		}
	}
}
