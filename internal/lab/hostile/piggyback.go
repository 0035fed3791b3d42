package hostile

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// unbundler shows an adversary its peer's messages one at a time. What the adversary
// makes of a piggyback still rides, if it lets the carrier through.
type unbundler struct {
	adversary
	out *bundler
}

func (u unbundler) Send(to mesh.Addr, f mesh.Frame) {
	piggyback, rest := wire.SplitPiggyback(f)
	if piggyback.Len() > 0 {
		u.out.hold(to)
		u.adversary.Send(to, piggyback)
	}
	u.adversary.Send(to, rest)
	u.out.release()
}

// bundler is the way out of an adversary.
type bundler struct {
	mesh.Network
	to              mesh.Addr // for whom a piggyback is awaited or held
	piggyback, head []byte
}

func (b *bundler) hold(to mesh.Addr) { b.to = to }

func (b *bundler) Send(to mesh.Addr, f mesh.Frame) {
	switch {
	case to != b.to:
		b.Network.Send(to, f)
	case len(b.piggyback) > 0:
		b.head = append(wire.AppendPiggyback(b.head[:0], b.piggyback), f.Head...)
		b.to, b.piggyback = 0, b.piggyback[:0]
		b.Network.Send(to, mesh.Frame{Head: b.head, Body: f.Body})
	case len(f.Body) == 0 && len(f.Head) <= wire.MaxPiggyback:
		b.piggyback = append(b.piggyback, f.Head...)
	default:
		b.Network.Send(to, f)
	}
}

// release sends a piggyback that found no carrier.
func (b *bundler) release() {
	if len(b.piggyback) > 0 {
		b.Network.Send(b.to, mesh.Frame{Head: b.piggyback})
	}
	b.to, b.piggyback = 0, b.piggyback[:0]
}
