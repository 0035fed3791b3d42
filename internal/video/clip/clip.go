// Package clip holds twelve seconds of a drawn match, in three layers, so that
// the demo and the tests have real video without needing an encoder.
package clip

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"sync"

	"layermesh/internal/core/mesh"
	"layermesh/internal/video/media"
)

//go:generate go run ./draw match.bin

// Seconds is the clip's length. Its end runs smoothly into its start.
const Seconds = 12

// Ladder returns the rates, in kbit/s, at which the clip was encoded. They are
// low, to keep the program small.
func Ladder() []int { return []int{180, 290, 480} }

// file is each segment's layers in turn, each behind its length.
//
//go:embed match.bin
var file []byte

var layers = sync.OnceValue(func() (all [][]byte) {
	for rest := file; len(rest) > 0; {
		size := binary.BigEndian.Uint32(rest)
		all, rest = append(all, rest[4:][:size]), rest[4:][size:]
	}
	return all
})

// Segment returns the n'th one-second segment of the clip, played in a loop. It
// has a layer for each rate in the ladder; any above the third repeat it. A layer
// that is short of its rate is padded, so that a mesh has as much to carry as the
// ladder says.
func Segment(n int, ladder []int) [][]byte {
	own := layers()[n%Seconds*len(Ladder()):][:len(Ladder())]
	segment := make([][]byte, len(ladder))
	for j, kbps := range ladder {
		segment[j] = media.Pad(bytes.Clone(own[min(j, len(own)-1)]), kbps*mesh.Kbps)
	}
	return segment
}
