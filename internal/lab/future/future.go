// Package future makes up the next version of the protocol, to show that today's nodes can work beside it.
// It has an addition in every message, every spare flag set, and kinds, topics and entries that today's do not know.
//
// [Message] and [News] say what it sends. [Build] makes a whole program that sends it.
package future

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// These are written out, and not taken from package wire, because they are what docs/developers/protocol.md promises.
const (
	additionsFlag = 0x40
	firstOwn      = 0x80 // of the transport's kinds
	challenge     = 0x82
	proof         = 0x83

	// Kind is one that today's nodes do not know, and TransportKind likewise.
	Kind          = 0x2f
	TransportKind = 0xbf
)

var (
	addition = []byte("\x7f\x04soon")

	// versioned has the kinds whose second byte is the version.
	versioned = []byte{byte(wire.KindSubscribe), byte(wire.KindInvite), byte(wire.KindHello), challenge, proof}

	// spareFlags has the bits of each kind that today's version gives no meaning, by their bytes' places.
	spareFlags = map[wire.Kind]map[int]byte{
		wire.KindSubscribe:    {13: 0xfc},
		wire.KindHello:        {21: 0xf8, 22: 0xfe, 35: 0xf8},
		wire.KindIntroduction: {35: 0x80},
		wire.KindRefusal:      {1: 0x80},
		wire.KindTally:        {21: 0xe0},
		wire.KindBadge:        {1: 0xfe},
		wire.KindMate:         {2: 0xfc},
	}
)

// Message returns one of today's, of the mesh or of its transport, as the next version sends it. A Piece's body may be left off.
func Message(today []byte) []byte {
	f := mesh.Frame{Head: today}
	if len(today) == 0 || today[0] < firstOwn && wire.Unknown(f) { // such as the SDP for a page
		return today
	}
	msg := slices.Clone(today)
	if piggyback, rest := wire.SplitPiggyback(f); piggyback.Len() > 0 {
		rider := Message(piggyback.Head)
		if len(rider) > wire.MaxPiggyback {
			rider = piggyback.Head
		}
		msg = append(wire.AppendPiggyback(nil, rider), Message(rest.Head)...)
	}
	added := addition
	if msg[0]&additionsFlag != 0 {
		added, msg = slices.Concat(addition, msg[2:2+int(msg[1])]), wire.Plain(msg)
	}
	if slices.Contains(versioned, msg[0]) {
		msg[1] = wire.Version + 1
	}
	for place, bits := range spareFlags[wire.KindOf(f)] {
		if place < len(msg) {
			msg[place] |= bits
		}
	}
	if wire.KindOf(f) == wire.KindHello {
		msg = append(msg, make([]byte, 8)...) // its Introductions are longer
	}
	return slices.Concat([]byte{msg[0] | additionsFlag, byte(len(added))}, added, msg[1:])
}

// Ridden is [Message] for one between neighbours. If it has no piggyback, it is given one of an unknown kind.
func Ridden(today []byte) []byte {
	if wire.KindOf(mesh.Frame{Head: today}) == wire.KindPiggyback {
		return Message(today)
	}
	return append(wire.AppendPiggyback(nil, []byte{Kind, 1, 2, 3}), Message(today)...)
}

// Kinds returns frames of an unknown kind, which anyone may send.
func Kinds() [][]byte {
	return [][]byte{{Kind}, append([]byte{Kind | additionsFlag, byte(len(addition))}, addition...)}
}

// Bulletin returns one on an unknown topic.
func Bulletin() []byte { return (&wire.Bulletin{Topic: 200, Version: 1, Body: addition}).Append(nil) }

// News returns all the frames that a parent sends, and that today's nodes have no use for.
func News() [][]byte { return append(Kinds(), Bulletin(), (&wire.Mate{Word: 200}).Append(nil)) }
