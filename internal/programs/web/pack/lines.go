package main

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

// These are offsets in Go's runtime.pcHeader and runtime._func. The header begins with a number that changes with their layout.
const (
	tableMagic = "\xf1\xff\xff\xff\x00\x00\x01\x08"

	funcCountAt, unitsAt, valuesAt, funcsAt = 8, 40, 56, 64

	stackSizesAt, filesAt, linesAt, extraCountAt, unitAt, firstLineAt, dataCountAt, extrasAt = 16, 20, 24, 28, 32, 36, 43, 44

	// These are numbers of a function's extra lists, and of its data. The first says where a signal may preempt
	// a goroutine, and WebAssembly has no signals. The others serve only to print the arguments in a trace.
	unsafePoints, liveArguments      = 0, 3
	argumentLayout, argumentLiveness = 5, 6
)

// dropLines blanks the tables that give each instruction's file and line, which are an eighth of the packed module.
// A panic's trace still names its functions, but not their arguments. What the collector and the scheduler read is left as it was.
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
			if at := extrasAt + 4*extra; extra == unsafePoints || extra == liveArguments {
				clear(f[at : at+4])
			} else {
				keep(number(f, at))
			}
		}
		for datum := argumentLayout; datum <= argumentLiveness && datum < int(f[dataCountAt]); datum++ {
			binary.LittleEndian.PutUint32(f[extrasAt+4*(number(f, extraCountAt)+datum):], math.MaxUint32) // which stands for none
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
