package hostile

import (
	"crypto/ed25519"
	"encoding/binary"
	"os"
	"slices"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/wire"
)

// forger serves good blocks, to be trusted, and never a good manifest. It offers
// the next segment's before anyone else can, and pushes it unasked as well.
type forger struct {
	*host
	earlier func(*stream.Manifest) []byte
	key     ed25519.PrivateKey
	now, t0 mesh.Time
	owed    []owed
}

var turn, _ = time.ParseDuration(os.Getenv("TURN"))
var sit = os.Getenv("SIT")

type owed struct {
	at mesh.Time
	to mesh.Addr
	f  mesh.Frame
}

func (g *forger) Wake(now mesh.Time) {
	if g.t0 == 0 {
		g.t0 = now
	}
	g.now = now
	for len(g.owed) > 0 && g.owed[0].at <= now {
		o := g.owed[0]
		g.owed = g.owed[1:]
		var piece wire.Piece
		if wire.KindOf(o.f) == wire.KindPiece && piece.Decode(o.f) == nil {
			piece.Sent = wire.StampAt(now)
			g.say(o.to, &piece, o.f.Body)
		} else {
			g.Network.Send(o.to, o.f)
		}
	}
	g.Peer.Wake(now)
}

func (g *forger) answer(to mesh.Addr, ref wire.Ref, f mesh.Frame) {
	no := mesh.Frame{Head: (&wire.Refusal{Refs: []wire.Ref{ref}}).Append(nil)}
	switch sit {
	case "junk":
		g.say(to, &wire.Piece{Ref: wire.Ref{Seq: g.oldest.Seq}}, g.oldest.Raw)
	case "refuse":
		g.Network.Send(to, no)
	case "slowno":
		g.owed = append(g.owed, owed{g.now + 850*time.Millisecond, to, no})
	case "late":
		if f.Body == nil {
			g.owed = append(g.owed, owed{g.now + 850*time.Millisecond, to, no})
		} else {
			g.owed = append(g.owed, owed{g.now + 850*time.Millisecond, to, mesh.Frame{Head: slices.Clone(f.Head), Body: f.Body}})
		}
	}
}

func (g *forger) Send(to mesh.Addr, f mesh.Frame) {
	var piece wire.Piece
	var no wire.Refusal
	switch {
	case turn > 0 && (g.newest == nil || g.newest.Seq < uint32(turn.Seconds())):
		g.Network.Send(to, f)
	case sit != "" && sit != "plain" && g.newest != nil && wire.KindOf(f) == wire.KindPiece && piece.Decode(f) == nil && piece.Piece == 0:
		g.answer(to, piece.Ref, f)
	case sit != "" && sit != "plain" && g.newest != nil && wire.KindOf(f) == wire.KindRefusal && no.Decode(f) == nil:
		var rest wire.Refusal
		rest.Wait = no.Wait
		for _, r := range no.Refs {
			if r.Piece == 0 {
				g.answer(to, r, mesh.Frame{})
			} else {
				rest.Refs = append(rest.Refs, r)
			}
		}
		if len(rest.Refs) > 0 {
			g.say(to, &rest, nil)
		}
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
	if sit != "" {
		return
	}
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
