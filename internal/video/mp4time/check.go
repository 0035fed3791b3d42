package mp4time

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

const (
	// mostSamples is far more than a minute of video with several tracks of sound has.
	mostSamples = 1 << 18
	// Package fmp4 copies a track's earlier samples for each run. So many copies take about 0.1 s.
	mostCopies = 1 << 24
)

var (
	errBox     = errors.New("a box has an impossible size or place")
	errSamples = errors.New("it claims too many samples")
)

// Check refuses a source's header or segment whose few bytes could make the libraries go round for ever, or take all the memory.
func Check(data []byte) error {
	var samples, inTrack, copies uint64
	_, err := mp4.ReadBoxStructure(bytes.NewReader(data), func(h *mp4.ReadHandle) (any, error) {
		box := h.BoxInfo
		depth := 1 + slices.Index([]string{"moof", "traf", "trun"}, box.Type.String())
		switch count := box.Offset + box.HeaderSize + 4; { // after a run's version and flags
		case box.Size > math.MaxUint32 || depth > 0 && depth != len(h.Path): // a size that wraps round leads backwards
			return nil, errBox
		case depth == 1 || depth == 2:
			inTrack = 0
			return h.Expand()
		case depth == 3 && count+4 <= uint64(len(data)):
			n := uint64(binary.BigEndian.Uint32(data[count:]))
			if samples, inTrack, copies = samples+n, inTrack+n, copies+inTrack; samples > mostSamples || copies > mostCopies {
				return nil, errSamples
			}
		}
		return nil, nil
	})
	return err
}

// ReadParts returns those of a source's segment. Their samples alias it.
func ReadParts(data []byte) (parts fmp4.Parts, err error) {
	if err = Check(data); err == nil {
		err = parts.Unmarshal(data)
	}
	return parts, err
}
