package hostile

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// forger serves good blocks, to be trusted, and never a good manifest. It offers
// the next segment's before anyone else can, and pushes it unasked as well.
type forger struct {
	*host
	earlier func(*stream.Manifest) []byte
	key     ed25519.PrivateKey
}

func (g *forger) Send(to mesh.Addr, f mesh.Frame) {
	var piece wire.Piece
	switch {
	case g.newest == nil:
		g.Network.Send(to, f)
	case wire.KindOf(f) == wire.KindAdvert:
		_ = g.advert.Decode(f)
		news := slices.ContainsFunc(g.advert.Holdings, func(h wire.Holding) bool {
			return h.Seq == g.newest.Seq && h.Pieces.Has(stream.ManifestPiece)
		})
		g.promise(g.newest.Seq + 1)
		g.say(to, &g.advert, nil)
		if news {
			g.forge(to, wire.Piece{Ref: wire.Ref{Seq: g.newest.Seq + 1}, Sent: g.advert.Sent})
		}
	case piece.Decode(f) == nil && piece.Piece == stream.ManifestPiece:
		g.forge(to, piece)
	default:
		g.Network.Send(to, f)
	}
}

// forge sends one of the things that are not the manifest that the header names.
func (g *forger) forge(to mesh.Addr, header wire.Piece) {
	var raw []byte
	switch m := g.newest; g.rng.IntN(5) {
	case 0: // the real one, vouching for some other block
		signed := len(m.Raw) - ed25519.SignatureSize
		raw = append(g.spoil(m.Raw[:signed], signed-stream.DigestLen), m.Raw[signed:]...)
	case 1:
		raw = g.own(header.Seq)
	case 2: // a real one, long past due
		header.Seq, raw = g.oldest.Seq, g.oldest.Raw
	case 3: // the same, under a fresh number
		raw = g.oldest.Raw
	default:
		header.Seq, raw = m.Seq, g.earlier(m)
	}
	g.say(to, &header, raw)
}

// own returns a manifest that is in order but for who signed it.
func (g *forger) own(seq uint32) []byte {
	if g.key == nil {
		g.key = ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), g.rng.Uint64()))
	}
	m := g.newest
	raw := Lookalike(g.key, "forged", m.Format, seq, m.Due+mesh.Time(int32(seq-m.Seq))*m.Format.Segment)
	const versionAndTag = 1 + 8
	copy(raw, m.Raw[:versionAndTag])
	return raw
}

// Lookalike returns a signed manifest for a segment of filler, given a valid format.
func Lookalike(key ed25519.PrivateKey, name string, f stream.Format, seq uint32, due mesh.Time) []byte {
	seg, err := stream.Sign(key, name, f, seq, due, slices.Repeat([][]byte{[]byte(name)}, len(f.Ladder)))
	if err != nil {
		panic(err)
	}
	return seg.Raw
}
