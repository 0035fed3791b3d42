package transport

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/fair"
)

const (
	// UsualPool is a few seconds of the fastest arrivals, so that a handshake has time to finish.
	UsualPool = 4096
	// visitGrace is the time that a visitor needs for its handshakes.
	visitGrace = 2 * time.Second
)

// Pool is the sockets of a tracker's visitors. It says who must make room when there are too many. The lab's trackers have one too.
//
// A visitor on the census's panel will be back in seconds, and a new socket would cost far more than its report.
// So when it makes room it is only parked: it keeps its socket, and is still introduced, since a crowd needs contacts who have the stream.
type Pool[Socket comparable] struct {
	active, parked fair.Table[Socket]
	stays          map[Socket]stay
}

type stay struct {
	source          mesh.Source
	onPanel, parked bool
}

// Len returns the number of sockets.
func (p *Pool[Socket]) Len() int { return len(p.stays) }

// Enter takes a socket that is new, or has said Hello. If over size are then active, it has one of them parked or
// closed. Half as many may be parked, which at the usual size is the whole panel. Closing one must Remove it.
func (p *Pool[Socket]) Enter(now mesh.Time, source mesh.Source, s Socket, size int, close func(Socket)) {
	if p.stays == nil {
		p.stays, p.active.Grace = map[Socket]stay{}, visitGrace
	}
	if was, known := p.stays[s]; known && !was.parked {
		p.active.Use(s)
		return
	}
	if p.parked.Remove(s); p.active.Len() >= size {
		victim, held := p.active.Victim(now)
		if v := p.stays[victim]; v.onPanel && held == 1 {
			p.active.Remove(victim)
			p.parked.Add(now, v.source, victim)
			p.stays[victim] = stay{v.source, true, true}
		} else {
			close(victim)
		}
	}
	if p.parked.Len() > size/2 {
		victim, _ := p.parked.Victim(now)
		close(victim)
	}
	p.active.Add(now, source, s)
	p.stays[s] = stay{source: source}
}

// Overhear takes a frame that the tracker sends down a socket.
func (p *Pool[Socket]) Overhear(s Socket, f mesh.Frame) {
	var m wire.Introduction
	if v, known := p.stays[s]; known && m.Decode(f) == nil {
		v.onPanel = m.OnPanel
		p.stays[s] = v
	}
}

// Remove forgets a socket, if it is there.
func (p *Pool[Socket]) Remove(s Socket) {
	p.active.Remove(s)
	p.parked.Remove(s)
	delete(p.stays, s)
}

// All yields every socket, in no order. Each may be removed as it is yielded.
func (p *Pool[Socket]) All(yield func(Socket) bool) {
	for s := range p.stays {
		if !yield(s) {
			return
		}
	}
}
