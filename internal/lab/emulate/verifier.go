package emulate

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync"
	"sync/atomic"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/footprint"
)

// cachingVerifier saves hashing the same memory over and over. In a simulation a block
// travels by reference, so a viewer usually holds the very slice that the origin
// announced, and the verdict on that slice is already known. Any other bytes,
// even equal ones, are really verified. It is a [stream.Verifier].
type cachingVerifier struct {
	id     stream.Identity
	latest []atomic.Pointer[verifiedSegment]          // the latest segments, by number
	joined [][stream.MaxPieces]atomic.Pointer[[]byte] // the same, where none is announced
	byData sync.Map                                   // from the first byte of a signed manifest to its segment
}

// verifiedSegment is a segment that has passed real verification.
type verifiedSegment struct {
	stream.Segment
	crc []uint32 // of the first 1, 2, ... layers
}

func newCachingVerifier(id stream.Identity, f stream.Format) *cachingVerifier {
	n := 2*f.Window() + 2
	return &cachingVerifier{id: id, latest: make([]atomic.Pointer[verifiedSegment], n), joined: make([][stream.MaxPieces]atomic.Pointer[[]byte], n)}
}

// add verifies a segment, and returns the copy of it to announce: after a
// restart, the equal one that viewers already hold.
func (l *cachingVerifier) add(seg stream.Segment) stream.Segment {
	place := &l.latest[int(seg.Seq)%len(l.latest)]
	old := place.Load()
	if old != nil && slices.EqualFunc(old.Pieces, seg.Pieces, bytes.Equal) {
		return old.Segment
	}
	m, err := l.id.Open(seg.Pieces[stream.ManifestPiece])
	if err != nil {
		return seg
	}
	for piece := stream.ManifestPiece + 1; piece < len(seg.Pieces); piece++ {
		if !l.id.Check(m, piece, seg.Pieces[piece]) {
			return seg
		}
	}
	v := &verifiedSegment{Segment: stream.Segment{Manifest: m, Pieces: seg.Pieces}}
	v.crc = checksums(v.Segment, len(m.Sizes))
	if old != nil {
		l.byData.Delete(&old.Raw[0])
	}
	l.byData.Store(&m.Raw[0], v)
	place.Store(v)
	return v.Segment
}

func (l *cachingVerifier) find(m *stream.Manifest) *verifiedSegment {
	if v := l.latest[int(m.Seq)%len(l.latest)].Load(); v != nil && v.Manifest == m {
		return v
	}
	return nil
}

// Open implements [stream.Verifier].
func (l *cachingVerifier) Open(raw []byte) (*stream.Manifest, error) {
	if len(raw) > 0 {
		if v, ok := l.byData.Load(&raw[0]); ok && same(v.(*verifiedSegment).Raw, raw) {
			return v.(*verifiedSegment).Manifest, nil
		}
	}
	return l.id.Open(raw)
}

// Check implements [stream.Verifier].
func (l *cachingVerifier) Check(m *stream.Manifest, piece int, data []byte) bool {
	v := l.find(m)
	if v != nil && piece > stream.ManifestPiece && piece < len(v.Pieces) && same(v.Pieces[piece], data) {
		return true
	}
	footprint.PrefetchBytes(data) // a real viewer would have had it in cache, having only just received it
	return l.id.Check(m, piece, data)
}

// Join implements [stream.Verifier]. Slices that are equal, every byte, to a block that
// was announced or joined before share its memory.
func (l *cachingVerifier) Join(m *stream.Manifest, piece int, parts [][]byte) []byte {
	if v := l.find(m); v != nil && makeUp(parts, v.Pieces[piece]) {
		return v.Pieces[piece]
	}
	place := l.joint(m.Seq, piece)
	if last := place.Load(); last != nil && makeUp(parts, *last) {
		return *last
	}
	block := l.id.Join(m, piece, parts)
	place.Store(&block)
	return block
}

func (l *cachingVerifier) joint(seq uint32, piece int) *atomic.Pointer[[]byte] {
	return &l.joined[seq%uint32(len(l.joined))][piece]
}

func makeUp(parts [][]byte, block []byte) bool {
	for _, part := range parts {
		if len(part) > len(block) || !same(part, block[:len(part)]) && !bytes.Equal(part, block[:len(part)]) {
			return false
		}
		block = block[len(part):]
	}
	return len(block) == 0
}

// checksum returns the CRC-32C of a segment's lowest layers, joined.
func (l *cachingVerifier) checksum(seg stream.Segment, layers int) uint32 {
	if layers == 0 {
		return 0
	}
	if v := l.find(seg.Manifest); v != nil {
		n := v.Upto(layers).Len()
		if slices.EqualFunc(v.Pieces[1:n], seg.Pieces[1:n], same) {
			return v.crc[layers-1]
		}
	}
	return checksums(seg, layers)[layers-1]
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksums(seg stream.Segment, layers int) []uint32 {
	sums, sum := make([]uint32, layers), uint32(0)
	for j := range sums {
		for _, block := range seg.Layer(j) {
			sum = crc32.Update(sum, castagnoli, block)
		}
		sums[j] = sum
	}
	return sums
}

// same reports whether two slices are the very same memory.
func same(a, b []byte) bool { return len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] }
