package main

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// These are offsets in Go's runtime.pcHeader and runtime._func. The header begins with a number that changes with their layout.
const (
	tableMagic = "\xf1\xff\xff\xff\x00\x00\x01\x08"

	funcCountAt, unitsAt, valuesAt, funcsAt = 8, 40, 56, 64

	stackSizesAt, filesAt, linesAt, extraCountAt, unitAt, firstLineAt, extrasAt = 16, 20, 24, 28, 32, 36, 44
)

// dropLines blanks the tables that give each instruction's file and line, which are an eighth of the packed module.
// A panic's trace still names its functions. What the collector and the scheduler read is left as it was.
func dropLines(segments []segment) error {
	i := slices.IndexFunc(segments, func(s segment) bool { return bytes.Count(s.data, []byte(tableMagic)) == 1 })
	if i < 0 {
		return errUnfamiliar
	}
	table := segments[i].data[bytes.Index(segments[i].data, []byte(tableMagic)):]
	number := func(b []byte, at int) int { return int(binary.LittleEndian.Uint32(b[at:])) }
	funcs, values := table[number(table, funcsAt):], table[number(table, valuesAt):number(table, funcsAt)]
	old := bytes.Clone(values)
	clear(table[number(table, unitsAt):number(table, funcsAt)])
	// Functions share their lists of values, whatever those mean. So all are blanked, and those still in use are put back.
	keep := func(at int) {
		if at != 0 {
			copy(values[at:], old[at:][:listLen(old[at:])])
		}
	}
	for n := range number(table, funcCountAt) {
		f := funcs[number(funcs, 8*n+4):]
		for _, at := range []int{filesAt, linesAt, unitAt, firstLineAt} {
			clear(f[at : at+4])
		}
		keep(number(f, stackSizesAt))
		for extra := range number(f, extraCountAt) {
			keep(number(f, extrasAt+4*extra))
		}
	}
	return nil
}

// listLen measures a list of pairs of numbers, which ends where any pair but the first would begin with 0.
func listLen(b []byte) int {
	r := reader{b}
	for first := true; r.number() != 0 || first; first = false {
		r.number()
	}
	return len(b) - len(r.rest)
}
