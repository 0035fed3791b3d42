package script

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// Message is a pointer to one of package wire's messages, or a bare [wire.Kind].
type Message interface{ Append([]byte) []byte }

// Decode reads a frame of any kind.
func Decode(f mesh.Frame) (Message, error) {
	kind := wire.KindOf(f)
	switch kind {
	case wire.KindUnsubscribe, wire.KindDismiss, wire.KindAskContacts, wire.KindKnock:
		return kind, nil
	}
	if blanks[kind] == nil {
		return nil, wire.ErrMalformed
	}
	m := blanks[kind]()
	return m, m.Decode(f)
}

type decoder interface {
	Message
	Decode(mesh.Frame) error
}

// blanks makes an empty message of each kind that has more than its kind.
var blanks = map[wire.Kind]func() decoder{
	wire.KindPiece:        func() decoder { return new(wire.Piece) },
	wire.KindAdvert:       func() decoder { return new(wire.Advert) },
	wire.KindRequest:      func() decoder { return new(wire.Request) },
	wire.KindRefusal:      func() decoder { return new(wire.Refusal) },
	wire.KindSubscribe:    func() decoder { return new(wire.Subscribe) },
	wire.KindInvite:       func() decoder { return new(wire.Invite) },
	wire.KindContacts:     func() decoder { return new(wire.Contacts) },
	wire.KindHello:        func() decoder { return new(wire.Hello) },
	wire.KindIntroduction: func() decoder { return new(wire.Introduction) },
	wire.KindPanel:        func() decoder { return new(wire.Panel) },
	wire.KindNeeds:        func() decoder { return new(wire.Needs) },
	wire.KindCredential:   func() decoder { return new(wire.Credential) },
	wire.KindNotice:       func() decoder { return new(wire.Notice) },
	wire.KindBulletin:     func() decoder { return new(wire.Bulletin) },
	wire.KindBadge:        func() decoder { return new(wire.Badge) },
	wire.KindMate:         func() decoder { return new(wire.Mate) },
	wire.KindTally:        func() decoder { return new(wire.Tally) },
	wire.KindTurn:         func() decoder { return new(wire.Turn) },
}

// Message returns what the frame says.
func (f Sent) Message() Message {
	m, _ := Decode(f.Frame) // checked when it was sent
	return m
}

// Heard returns the messages of one type that a node was sent, in order.
func Heard[M Message](s *Scene, by mesh.Addr) (heard []M) {
	for _, f := range s.Sent {
		if f.To != by {
			continue
		}
		if m, ok := f.Message().(M); ok {
			heard = append(heard, m)
		}
	}
	return heard
}

// Told reports whether a node was sent a message of the given kind.
func (s *Scene) Told(to mesh.Addr, kind wire.Kind) bool {
	return slices.ContainsFunc(s.Sent, func(f Sent) bool { return f.To == to && wire.KindOf(f.Frame) == kind })
}

// Advertised returns the pieces of a segment that a node was told of.
func (s *Scene) Advertised(to mesh.Addr, seq uint32) (pieces stream.Set) {
	for _, m := range Heard[*wire.Advert](s, to) {
		for _, h := range m.Holdings {
			if h.Seq == seq {
				pieces |= h.Pieces
			}
		}
	}
	return pieces
}

// Blocks returns the blocks that a node was sent, in order.
func (s *Scene) Blocks(to mesh.Addr) (refs []wire.Ref) {
	for _, m := range Heard[*wire.Piece](s, to) {
		if m.Piece != stream.ManifestPiece && m.Offset == 0 {
			refs = append(refs, m.Ref)
		}
	}
	return refs
}

// Refused returns the pieces that a node was refused, in order.
func (s *Scene) Refused(to mesh.Addr) (refs []wire.Ref) {
	for _, m := range Heard[*wire.Refusal](s, to) {
		refs = append(refs, m.Refs...)
	}
	return refs
}

// Ask returns a request, from a child that wants every layer, for pieces of a segment.
func Ask(seq uint32, priority uint8, pieces ...int) *wire.Request {
	m := &wire.Request{Aim: stream.MaxLayers}
	for _, piece := range pieces {
		m.Wants = append(m.Wants, wire.Want{Ref: wire.Ref{Seq: seq, Piece: piece}, Priority: priority})
	}
	return m
}
