package fetch

import (
	"errors"
	"slices"
)

// leastSlice is what one packet holds of a block beside the longest piggyback, rounded down. It bounds the parts that a block can come in.
const leastSlice = 800

// usualSlices is the most that room is made for at once.
const usualSlices = 16

var errBadBlock = errors.New("block does not match its manifest")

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
	if end > size || end < size && len(part) < leastSlice {
		return false, errBadBlock
	}
	if a.parts == nil {
		n := min(size/max(len(part), leastSlice)+1, usualSlices)
		a.offsets, a.parts = make([]int, 0, n), make([][]byte, 0, n)
	}
	i, _ := slices.BinarySearch(a.offsets, offset)
	j, _ := slices.BinarySearch(a.offsets, end)
	if i > 0 && a.offsets[i-1]+len(a.parts[i-1]) > offset {
		i--
	}
	for _, old := range a.parts[i:j] { // those that it overlaps were of an earlier answer
		a.bytes -= len(old)
	}
	a.offsets, a.parts = slices.Replace(a.offsets, i, j, offset), slices.Replace(a.parts, i, j, part)
	a.bytes += len(part)
	return a.bytes == size, nil
}
