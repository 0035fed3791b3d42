package hostile

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// unbundler shows an adversary its peer's messages one at a time. What the adversary
// makes of a rider still rides, if it lets the carrier through.
type unbundler struct {
	adversary
	out *bundler
}

func (u unbundler) Send(to mesh.Addr, f mesh.Frame) {
	rider, rest := wire.Dismount(f)
	if rider.Len() > 0 {
		u.out.hold(to)
		u.adversary.Send(to, rider)
	}
	u.adversary.Send(to, rest)
	u.out.release()
}

// bundler is the way out of an adversary.
type bundler struct {
	mesh.Network
	to          mesh.Addr // for whom a rider is awaited or held
	rider, head []byte
}

func (b *bundler) hold(to mesh.Addr) { b.to = to }

func (b *bundler) Send(to mesh.Addr, f mesh.Frame) {
	switch {
	case to != b.to:
		b.Network.Send(to, f)
	case len(b.rider) > 0:
		b.head = append(wire.Mount(b.head[:0], b.rider), f.Head...)
		b.to, b.rider = 0, b.rider[:0]
		b.Network.Send(to, mesh.Frame{Head: b.head, Body: f.Body})
	case len(f.Body) == 0 && len(f.Head) <= wire.MaxRider:
		b.rider = append(b.rider, f.Head...)
	default:
		b.Network.Send(to, f)
	}
}

// release sends a rider that found no carrier.
func (b *bundler) release() {
	if len(b.rider) > 0 {
		b.Network.Send(b.to, mesh.Frame{Head: b.rider})
	}
	b.to, b.rider = 0, b.rider[:0]
}
