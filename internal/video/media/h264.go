package media

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
)

// Captions travel as ATSC A/53 part 4 lays down: a mark, a count, and then triplets.
const (
	captionMark  = "GA94\x03"
	tripletLen   = 3
	mostTriplets = 0x1f
	tripletValid = 0x04

	// In H.264 they are in a message of registered user data, behind ATSC's codes.
	registeredData = 4
	atscCodes      = "\xb5\x00\x31"
)

// FindCaptions returns the triplets in a picture of MPEG-2 video, but for those
// that only fill a place.
func FindCaptions(picture []byte) (triplets []byte) {
	_, rest, _ := bytes.Cut(picture, []byte("\x00\x00\x01\xb2"+captionMark))
	if len(rest) < 2 {
		return nil
	}
	count, rest := int(rest[0]&mostTriplets), rest[2:]
	for t := range slices.Chunk(rest[:min(count, len(rest)/tripletLen)*tripletLen], tripletLen) {
		// CTA-608 fills with zeros, in odd parity.
		if filler := t[0]&2 == 0 && t[1] == 0x80 && t[2] == 0x80; t[0]&tripletValid != 0 && !filler {
			triplets = append(triplets, 0xf8|t[0], t[1], t[2])
		}
	}
	return triplets
}

// AddCaptions returns a picture of H.264, as MP4 holds it, with triplets in it.
func AddCaptions(picture, triplets []byte) []byte {
	for some := range slices.Chunk(triplets, mostTriplets*tripletLen) {
		const process, marker, stopBit = 0x40, 0xff, 0x80
		message := slices.Concat([]byte(atscCodes+captionMark), []byte{process | byte(len(some)/tripletLen), marker}, some, []byte{marker})
		// A triplet never begins with a small byte, so no start code can appear by chance.
		unit := slices.Concat([]byte{byte(h264.NALUTypeSEI), registeredData, byte(len(message))}, message, []byte{stopBit})
		picture = insert(picture, precedesSlices, unit)
	}
	return picture
}

func isDelimiter(t h264.NALUType) bool { return t == h264.NALUTypeAccessUnitDelimiter }

func precedesSlices(t h264.NALUType) bool { return t > h264.NALUTypeIDR }

// IsReferenced reports whether other pictures may refer to one. It is true of whatever cannot be read.
func IsReferenced(picture []byte) bool {
	const importance = 0x60
	head, found := firstSlice(picture)
	return !found || head&importance != 0
}

// firstSlice returns the first byte of a picture's first slice.
func firstSlice(picture []byte) (head byte, found bool) {
	rest := skip(picture, precedesSlices)
	if len(rest) <= lengthLen {
		return 0, false
	}
	return rest[lengthLen], true
}

// lengthLen is that of the length before each unit.
const lengthLen = 4

func typeOf(head byte) h264.NALUType { return h264.NALUType(head & 0x1f) }

// skip returns a picture without its first units, for as long as they are of some types.
func skip(picture []byte, ahead func(h264.NALUType) bool) []byte {
	for len(picture) > lengthLen && ahead(typeOf(picture[lengthLen])) {
		picture = picture[min(lengthLen+int64(binary.BigEndian.Uint32(picture)), int64(len(picture))):]
	}
	return picture
}

// insert returns a copy of a picture, with more units after those of its first that must stay ahead.
func insert(picture []byte, ahead func(h264.NALUType) bool, units ...[]byte) []byte {
	rest := skip(picture, ahead)
	out := bytes.Clone(picture[:len(picture)-len(rest)])
	for _, unit := range units {
		out = append(binary.BigEndian.AppendUint32(out, uint32(len(unit))), unit...)
	}
	return append(out, rest...)
}
