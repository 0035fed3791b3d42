package main

import (
	"encoding/binary"
	"errors"
	"slices"
)

// From the WebAssembly specification.
const (
	headerLen      = 8
	dataSection    = 11
	countSection   = 12
	i32Const, done = 0x41, 0x0b
)

// longestGap is the most zeros worth writing out to save a segment's header.
const longestGap = 4096

var errUnfamiliar = errors.New("the compiler's WebAssembly has changed shape; mend or remove joinData and dropLines")

// joinData returns the same module with its data in a few long segments. Go's linker cuts
// it into tens of thousands, to leave out zeros. But zeros compress to nothing, and each
// segment's address to hardly less than it was.
// Each change is then made to those segments.
func joinData(module []byte, changes ...func([]segment) error) ([]byte, error) {
	out := module[:headerLen:headerLen]
	for r := (reader{module[headerLen:]}); len(r.rest) > 0; {
		id, body := r.bytes(1)[0], r.bytes(r.number())
		switch id {
		case countSection:
			return nil, errUnfamiliar
		case dataSection:
			segments, err := readSegments(reader{body})
			if err != nil {
				return nil, err
			}
			segments = join(segments)
			for _, change := range changes {
				if err := change(segments); err != nil {
					return nil, err
				}
			}
			body = binary.AppendUvarint(nil, uint64(len(segments)))
			for _, s := range segments {
				body = appendVector(append(appendSigned(append(body, 0, i32Const), s.address), done), s.data)
			}
		}
		out = appendVector(append(out, id), body)
	}
	return out, nil
}

type segment struct {
	address int
	data    []byte
}

func readSegments(r reader) (all []segment, err error) {
	for range r.number() {
		memory, op, address, last := r.number(), r.bytes(1)[0], r.number(), r.bytes(1)[0]
		if memory != 0 || op != i32Const || last != done {
			return nil, errUnfamiliar
		}
		all = append(all, segment{address, r.bytes(r.number())})
	}
	return all, nil
}

// join makes one of those that are close together. None may overlap.
func join(segments []segment) (joined []segment) {
	slices.SortFunc(segments, func(a, b segment) int { return a.address - b.address })
	end := -longestGap - 1
	for _, s := range segments {
		if s.address-end > longestGap {
			joined, end = append(joined, segment{address: s.address}), s.address
		}
		last := &joined[len(joined)-1]
		last.data = append(append(last.data, make([]byte, s.address-end)...), s.data...)
		end = s.address + len(s.data)
	}
	return joined
}

type reader struct{ rest []byte }

func (r *reader) bytes(n int) (b []byte) {
	b, r.rest = r.rest[:n], r.rest[n:]
	return b
}

// number also reads a signed one, if that is not negative.
func (r *reader) number() int {
	v, n := binary.Uvarint(r.rest)
	r.bytes(n)
	return int(v)
}

func appendVector(b, v []byte) []byte { return append(binary.AppendUvarint(b, uint64(len(v))), v...) }

// appendSigned writes a number that is not negative, with room for its sign.
func appendSigned(b []byte, v int) []byte {
	for ; v >= 0x40; v >>= 7 {
		b = append(b, byte(v)|0x80)
	}
	return append(b, byte(v))
}
