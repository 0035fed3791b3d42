package hostile

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// A usurper beats every beatEvery, and takes a new name every nameLasts. Each ranks above the last.
	beatEvery = 250 * time.Millisecond
	nameLasts = 5 * time.Second
	firstName = mesh.Addr(1 << 40)
)

// usurper claims the best title to lead its site, and then fetches only the base for it.
type usurper struct {
	*host
	began, now mesh.Time
	told       map[mesh.Addr]mesh.Time // when each mate last had a beat
	mate       wire.Mate
}

func (u *usurper) lead() wire.Lead {
	return wire.Lead{Addr: firstName - mesh.Addr((u.now-u.began)/nameLasts), Fit: true, Count: uint16(u.now / beatEvery), Layers: 1, Had: 1}
}

func (u *usurper) Wake(now mesh.Time) {
	u.now = now
	u.host.Wake(now)
}

// Receive keeps its peer from following anyone.
func (u *usurper) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	u.now = now
	if wire.KindOf(f) == wire.KindMate && u.mate.Decode(f) == nil {
		if _, known := u.told[from]; !known && u.mate.Word >= wire.Join {
			u.told[from] = 0
		}
		u.mate.Lead = wire.Lead{}
		f = mesh.Frame{Head: u.mate.Append(nil)}
	}
	u.host.Receive(now, from, f)
}

func (u *usurper) Send(to mesh.Addr, f mesh.Frame) {
	if m := new(wire.Mate); wire.KindOf(f) == wire.KindMate && m.Decode(f) == nil {
		if m.Word == wire.Join {
			u.told[to] = 0
		}
		m.Lead = u.lead()
		u.say(to, m, nil)
		return
	}
	u.Network.Send(to, f)
	if last, isMate := u.told[to]; isMate && u.now-last >= beatEvery {
		u.told[to] = u.now
		u.say(to, &wire.Mate{Word: wire.Beat, Shares: true, Lead: u.lead()}, nil)
	}
}
