package mp4time

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/abema/go-mp4"
	"github.com/bluenviron/mediacommon/v2/pkg/formats/fmp4"
)

// plainSets is an avcC box with one parameter set of each kind. Package fmp4 reads no other, though a header may have several, or none.
const plainSets = "\x00\x00\x00\x31avcC\x01\x42\xc0\x0a\xff" +
	"\xe1\x00\x19\x67\x42\xc0\x0a\xd9\x04\x7f\x9f\x01\x10\x00\x00\x03\x00\x10\x00\x00\x03\x00\xa0\xf1\x22\x64\x80\x00" + "\x01\x00\x05\x68\xcb\x83\xcb\x20"

// Header is what a source's says.
type Header struct {
	Tracks  []*fmp4.InitTrack
	Timings map[int]Timing // by their IDs
	Sets    [][]byte       // the parameter sets of its first track of H.264, whose codec does not have the true ones
}

// ReadHeader leaves out the tracks whose codecs are not known.
func ReadHeader(header []byte) (Header, error) {
	if err := Check(header); err != nil {
		return Header{}, err
	}
	header = bytes.Clone(header)
	timings, _, err := survey(header)
	if err != nil {
		return Header{}, err
	}
	header, sets, err := takeSets(header)
	if err != nil {
		return Header{}, err
	}
	var init fmp4.Init
	err = init.Unmarshal(bytes.NewReader(header))
	return Header{init.Tracks, timings, sets}, err
}

// takeSets puts [plainSets] in the place of a header's first avcC box, and returns what that had.
func takeSets(header []byte) (plain []byte, sets [][]byte, err error) {
	var (
		around []mp4.BoxInfo
		found  *mp4.BoxInfo
	)
	_, err = mp4.ReadBoxStructure(bytes.NewReader(header), func(h *mp4.ReadHandle) (any, error) {
		name := h.BoxInfo.Type.String()
		if found == nil && slices.Contains([]string{"moov", "trak", "mdia", "minf", "stbl", "stsd", "avc1"}, name) {
			around = append(around, h.BoxInfo)
			return h.Expand()
		}
		if found != nil || name != "avcC" {
			return nil, nil
		}
		box, _, err := h.ReadPayload()
		if avc, is := box.(*mp4.AVCDecoderConfiguration); is {
			found, sets = &h.BoxInfo, setsOf(avc)
		}
		return nil, err
	})
	if err != nil || found == nil || found.Offset+found.Size > uint64(len(header)) {
		return header, nil, err
	}
	for _, b := range around {
		if b.Offset+b.Size > found.Offset {
			binary.BigEndian.PutUint32(header[b.Offset:], uint32(b.Size-found.Size)+uint32(len(plainSets)))
		}
	}
	return slices.Concat(header[:found.Offset], []byte(plainSets), header[found.Offset+found.Size:]), sets, nil
}

func setsOf(avc *mp4.AVCDecoderConfiguration) (sets [][]byte) {
	for _, set := range slices.Concat(avc.SequenceParameterSets, avc.PictureParameterSets) {
		if len(set.NALUnit) > 0 {
			sets = append(sets, set.NALUnit)
		}
	}
	return sets
}
