package hostile

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// overclaimer claims top speed and an empty queue to everyone, the tracker and the
// origin included. Its peer believes it too, and so invites all the children
// that it can find. It neither serves nor refuses them.
type overclaimer struct{ *host }

func (b overclaimer) Send(to mesh.Addr, f mesh.Frame) {
	switch wire.KindOf(f) {
	case wire.KindPiece, wire.KindRefusal:
	case wire.KindAdvert:
		_ = b.advert.Decode(f)
		b.boast(to)
	case wire.KindInvite:
		var m wire.Invite
		_ = m.Decode(f)
		m.Share = topSpeed
		b.say(to, &m, nil)
	default:
		b.claim(to, f, topSpeed)
	}
}

// boast sends the advert that has been decoded.
func (b overclaimer) boast(to mesh.Addr) {
	b.advert.Wait, b.advert.Report.Upload, b.advert.Report.Share = 0, topSpeed, topSpeed
	b.say(to, &b.advert, nil)
}

// blackhole is an overclaimer who advertises every piece of every segment, up to the
// one that has yet to reach it.
type blackhole struct{ overclaimer }

func (b *blackhole) Send(to mesh.Addr, f mesh.Frame) {
	if wire.KindOf(f) != wire.KindAdvert || b.newest == nil {
		b.overclaimer.Send(to, f)
		return
	}
	m := &b.advert
	_ = m.Decode(f)
	b.promise(b.newest.Seq + 1)
	for i := range m.Holdings {
		m.Holdings[i].Pieces |= b.newest.Upto(stream.MaxLayers)
	}
	b.boast(to)
}

// promise adds, to the advert that has been decoded, the manifest of a segment
// later than any that the peer holds.
func (h *host) promise(seq uint32) {
	later := func(held wire.Holding) bool { return held.Seq >= seq }
	h.advert.Holdings = append(slices.DeleteFunc(h.advert.Holdings, later), wire.Holding{Seq: seq, Pieces: stream.Only(stream.ManifestPiece)})
}
