// Package wire encodes and decodes the protocol's messages, which
// docs/developers/protocol.md specifies. Decoding never panics, and what it allocates is
// bounded whatever the input.
package wire

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// MaxFrame is the length of the longest valid frame that has no additions.
const MaxFrame = piggybackHeader + MaxPiggyback + PieceHeader + stream.MaxBlockLen

// Kind is a frame's first byte.
type Kind uint8

// The kinds of message. Those that flow from parent to child, or back, say so.
const (
	KindPiece        Kind = iota + 1 // down: a manifest or a block
	KindAdvert                       // down: what I hold, and how busy I am
	KindRequest                      // up: send me these
	KindRefusal                      // down: ask someone else for these
	KindSubscribe                    // up: be my parent
	KindInvite                       // down: I have upload to spare for you
	KindUnsubscribe                  // up: you are no longer my parent
	KindDismiss                      // down: you are no longer my child
	KindAskContacts                  // name some of your neighbours
	KindContacts                     // some of my neighbours
	KindHello                        // to a tracker
	KindIntroduction                 // from a tracker
	KindNotice                       // down: the origin says that its feed has paused
	KindNeeds                        // up, to the origin: I cannot get these elsewhere
	KindPanel                        // from the origin to a tracker: who is to report to the census
	KindPiggyback                    // another message, which shares the frame with the one that follows
	KindBulletin                     // down, or from a tracker: a signed document, such as the list of servers
	KindTally                        // from a tracker to a member: what viewers have told the census
	KindCredential                   // up, to the origin, riding with a Subscribe: I hold this relay's key
	KindKnock                        // to a tracker's door: when may I call?
	KindTurn                         // from that door
	KindBadge                        // I am in this provider
	KindMate                         // between viewers of one site
	KindVacancy                      // between members: I have room for a child
	kinds                            // and beyond are a later version's
)

// KindOf returns a frame's kind, or 0 if it is empty.
func KindOf(f mesh.Frame) Kind {
	if len(f.Head) == 0 {
		return 0
	}
	return Kind(f.Head[0] &^ additionsFlag)
}

// FromParent reports whether a kind is one by which a parent serves.
func FromParent(k Kind) bool {
	return k == KindPiece || k == KindAdvert || k == KindRefusal || k == KindNotice || k == KindBulletin
}

// A small message costs far more in headers and acknowledgements than in bytes, so one
// of up to MaxPiggyback bytes may ride in front of another that is going the same way.
const (
	MaxPiggyback    = 255
	piggybackHeader = 2
)

// AppendPiggyback adds a piggyback to a buffer, to which the message that carries it is then appended.
func AppendPiggyback(b, piggyback []byte) []byte {
	return append(append(b, byte(KindPiggyback), byte(len(piggyback))), piggyback...)
}

// SplitPiggyback returns a frame's piggyback, which is empty if it has none, and the rest of the
// frame. A frame that has no rest is returned whole, and its kind is then malformed.
func SplitPiggyback(f mesh.Frame) (piggyback, rest mesh.Frame) {
	r := read(f, KindPiggyback)
	if len(r.rest) == 0 || len(r.rest) <= 1+int(r.rest[0]) {
		return mesh.Frame{}, f
	}
	piggyback.Head = r.take(int(r.u8()))
	return piggyback, mesh.Frame{Head: r.rest, Body: f.Body}
}

// Split makes a frame of bytes read from a transport. The frame's Body aliases
// b, so if it has one, b must not be reused.
func Split(b []byte) mesh.Frame {
	_, rest := SplitPiggyback(mesh.Frame{Head: b})
	if body := len(read(rest, KindPiece).rest) - (PieceHeader - 1); body > 0 {
		head := len(b) - body
		return mesh.Frame{Head: b[:head], Body: b[head:]}
	}
	return mesh.Frame{Head: b}
}

// Bulk reports whether a frame carries some of a block. Other frames, manifests among
// them, are small and urgent, and should be sent ahead of it.
func Bulk(f mesh.Frame) bool {
	return len(f.Body) > 0 && len(f.Head) >= PieceHeader && f.Head[len(f.Head)-PieceHeader+1] != stream.ManifestPiece
}
