package peer

import (
	"slices"

	"layermesh/internal/stream"
)

// assembly is the slices of a block that have come so far, in order of offset.
type assembly struct {
	offsets []int
	parts   [][]byte
	bytes   int
}

// add takes a slice of a block of the given size, and reports whether that is now whole.
// Slices may come in any order, and again if the block was asked for again.
func (a *assembly) add(offset int, part []byte, size int) (whole bool, err error) {
	end := offset + len(part)
	if end > size || end < size && len(part) < stream.PacketLen {
		return false, errBadBlock
	}
	i, _ := slices.BinarySearch(a.offsets, offset)
	if i > 0 && a.offsets[i-1]+len(a.parts[i-1]) > offset || i < len(a.offsets) && a.offsets[i] < end {
		*a, i = assembly{}, 0 // the others were of an earlier answer
	}
	a.offsets, a.parts = slices.Insert(a.offsets, i, offset), slices.Insert(a.parts, i, part)
	a.bytes += len(part)
	return a.bytes == size, nil
}
