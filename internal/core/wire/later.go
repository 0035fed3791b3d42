package wire

// What lets this version share a mesh with later ones. None of it costs today's messages a byte. See journal/later-versions.md.

import (
	"slices"

	"layermesh/internal/core/mesh"
)

// A node names its Version in the first message of every exchange, and talks to any whose own is at least Least.
// So it is the later of two that judges whether they can work together. Raise Least only if it is unsafe to skip what is new.
const (
	Version = 8
	Least   = 8
)

// additionsFlag, in a message's first byte, says that a length and so many bytes come before its usual fields. They are a later version's.
const additionsFlag = 0x40

// MaxAdditions is the most that those add to a message's length.
const MaxAdditions = 1 + 255

// Unknown reports whether a frame is of a later version's kind. It is to be passed over, as if it had not come.
func Unknown(f mesh.Frame) bool { return KindOf(f) >= kinds }

// fields returns what follows a message's kind and its additions. It reports false if the message ends within those.
func fields(msg []byte) (rest []byte, ok bool) {
	switch {
	case msg[0]&additionsFlag == 0:
		return msg[1:], true
	case len(msg) < 2 || len(msg) < 2+int(msg[1]):
		return nil, false
	}
	return msg[2+int(msg[1]):], true
}

// addition returns the number in a message's addition of some kind and length, or 0 if it has none.
func addition(msg []byte, kind byte, length uint64) (number uint32) {
	if len(msg) == 0 || msg[0]&additionsFlag == 0 {
		return 0
	}
	rest, ok := fields(msg)
	if !ok {
		return 0
	}
	for r := (reader{rest: msg[2 : len(msg)-len(rest)]}); r.more(); {
		k, n := r.u8(), r.uvarint()
		if n > uint64(len(r.rest)) {
			break
		}
		if value := r.take(int(n)); k == kind && n == length {
			for _, b := range value {
				number = number<<8 | uint32(b)
			}
			return number
		}
	}
	return 0
}

// beginWith starts a message that has one addition, unless its value is all zeros.
func beginWith(b []byte, message Kind, kind byte, value ...byte) []byte {
	if slices.Max(value) == 0 {
		return message.Append(b)
	}
	return append(append(b, byte(message)|additionsFlag, byte(2+len(value)), kind, byte(len(value))), value...)
}

// Plain returns a message, of the mesh or of its transport, without its additions. It is empty if the message ends within those.
func Plain(msg []byte) []byte {
	if len(msg) == 0 || msg[0]&additionsFlag == 0 {
		return msg
	}
	rest, ok := fields(msg)
	if !ok {
		return nil
	}
	return append([]byte{msg[0] &^ additionsFlag}, rest...)
}
