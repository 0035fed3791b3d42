package swarm

import (
	"bytes"
	"sync/atomic"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// ShortPayload is how many bytes of a block cross a socket when payloads are
// shortened. Each layer is then so many random bytes over and over, and the
// receiving host repeats them, so a viewer holds, hashes and is charged for a
// block of full size. Blocks are cut at an odd length, and there are fewer than
// this to a layer, so no two begin alike.
const ShortPayload = stream.MaxPieces

// larderSegments is more than are usually in flight. With more, less is shared.
const larderSegments = 32

// pieceCache holds the copy of each piece that last reached the host.
type pieceCache struct {
	pieces [larderSegments][stream.MaxPieces]atomic.Pointer[kept]
	// joined, if set, returns what one of the host's viewers last made of a block's slices.
	joined func(wire.Ref) []byte
}

type kept struct {
	body    []byte
	crossed int // how much of it came off the socket
}

// keep returns lasting memory with a frame's body, repeated to the given length.
//
// Hundreds of a host's viewers receive each block, and giving each its own
// copy is much of what a viewer would cost. So bytes that are equal, every one,
// to those that came before, whole or in slices, share their memory.
// No verdict is shared: each viewer still hashes what it is given, and checksums
// what it plays.
func (l *pieceCache) keep(f mesh.Frame, length int) []byte {
	piece := header(f)
	place := l.place(piece)
	if k := place.Load(); k != nil && len(k.body) == length && bytes.Equal(k.body[:k.crossed], f.Body) {
		return k.body
	}
	if l.joined != nil {
		if block, end := l.joined(piece.Ref), piece.Offset+length; end <= len(block) && repeats(block[piece.Offset:end], f.Body) {
			return block[piece.Offset:end:end]
		}
	}
	fresh := &kept{restore(f.Body, length), len(f.Body)}
	place.Store(fresh)
	return fresh.body
}

// shorten returns the start of a frame's body if the rest only repeats it. Any
// other body, a spoilt block for one, crosses whole.
func (l *pieceCache) shorten(f mesh.Frame) []byte {
	if len(f.Body) <= ShortPayload {
		return f.Body
	}
	if k := l.place(header(f)).Load(); k != nil && len(k.body) == len(f.Body) && &k.body[0] == &f.Body[0] {
		return f.Body[:k.crossed] // as it came
	}
	if repeats(f.Body, f.Body[:ShortPayload]) {
		return f.Body[:ShortPayload]
	}
	return f.Body
}

// header returns the piece that a frame names. Any will do for a malformed one.
func header(f mesh.Frame) (piece wire.Piece) {
	if _, f = wire.SplitPiggyback(f); piece.Decode(f) != nil {
		return wire.Piece{}
	}
	return piece
}

func (l *pieceCache) place(piece wire.Piece) *atomic.Pointer[kept] {
	return &l.pieces[piece.Seq%larderSegments][piece.Piece]
}

// repeats reports whether b is start, over and over.
func repeats(b, start []byte) bool {
	return bytes.HasPrefix(b, start) && bytes.Equal(b[len(start):], b[:len(b)-len(start)])
}

// restore undoes shorten, in new memory.
func restore(start []byte, length int) []byte {
	return bytes.Repeat(start, (length+len(start)-1)/len(start))[:length]
}
