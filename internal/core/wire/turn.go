package wire

import (
	"time"

	"layermesh/internal/core/mesh"
)

// TurnUnit is how finely a wait is told, and LongestTurn the longest that can be.
const (
	TurnUnit    = 50 * time.Millisecond
	LongestTurn = 60_000 * TurnUnit
)

// Turn answers a Knock, which is a Kind and nothing more: it says when to call a tracker that has refused a call.
// Neither travels on a connection that the tracker has accepted, so each transport has its own form for them.
type Turn struct {
	Wait time.Duration
}

// Append implements the encoding.
func (m *Turn) Append(b []byte) []byte {
	return be.AppendUint16(append(b, byte(KindTurn)), uint16(min(m.Wait, LongestTurn)/TurnUnit))
}

// Decode implements the decoding.
func (m *Turn) Decode(f mesh.Frame) error {
	r := read(f, KindTurn)
	m.Wait = time.Duration(r.u16()) * TurnUnit
	r.require(m.Wait <= LongestTurn)
	return r.end()
}
