package programme

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"layermesh/internal/core/mesh"
)

// Encode returns the body of the bulletin. That of the zero Programme is empty.
func (p Programme) Encode() (b []byte) {
	if p.Count == 0 {
		return nil
	}
	b = binary.AppendUvarint(b, uint64(p.Count))
	for _, m := range p.Matches {
		m = m.Public()
		for _, n := range []int64{int64(m.ID), int64(m.State), m.Planned.Milliseconds(), m.Start.Milliseconds(), m.End.Milliseconds(), int64(m.First), int64(m.Last), int64(len(m.Title))} {
			b = binary.AppendUvarint(b, uint64(max(n, 0)))
		}
		b = append(b, m.Title...)
	}
	return b
}

var errMalformed = errors.New("the programme is malformed")

// Decode reads the body of a bulletin. A zero in place of a match's ID ends the matches, and what follows is a later version's.
func Decode(body []byte) (p Programme, err error) {
	if len(body) == 0 {
		return p, nil
	}
	number := func(least, most uint64) uint64 {
		n, size := binary.Uvarint(body)
		if size <= 0 || n < least || n > most {
			n, size, err = 0, len(body), errMalformed
		}
		body = body[size:]
		return n
	}
	seq := func() uint32 { return uint32(number(0, math.MaxUint32)) }
	instant := func() mesh.Time { return mesh.Time(number(0, uint64(mesh.Never/time.Millisecond))) * time.Millisecond }

	p.Count = uint32(number(1, math.MaxUint32))
	for state := Ended; len(body) > 0 && body[0] != 0; {
		m := Match{ID: uint32(number(1, uint64(p.Count))), State: State(number(1, uint64(state))), Planned: instant(), Start: instant(), End: instant(), First: seq(), Last: seq()}
		size := number(0, math.MaxUint32)
		if size > uint64(len(body)) || !isLine(string(body[:size])) {
			return Programme{}, errMalformed
		}
		m.Title, body, state = string(body[:size]), body[size:], m.State
		p.Matches = append(p.Matches, m.Public())
	}
	if err != nil {
		return Programme{}, err
	}
	return p, nil
}
