package link

// What tickets add to the WebRTC wire: see docs/operators/tickets.md. Every one is taken to be good.

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
)

// A renewal goes to one in renewalSweeps of a node's connections at each sweep: two seconds in all, as in package transport.
const renewalSweeps = 4

// Tickets describes those of a broadcast. With the zero value, it is open to all.
type Tickets struct {
	Bytes int
	Life  time.Duration
}

// ticketHolder is a viewer's ticket, and when it is renewed.
type ticketHolder struct {
	Tickets
	rng     *rand.Rand // its own, so that losses fall as they would without it
	renewAt mesh.Time
	serial  uint8 // of the latest
}

func newTicketHolder(now mesh.Time, cfg Config) (h ticketHolder) {
	if cfg.Self != mesh.Origin && cfg.Tickets.Bytes > 0 {
		h = ticketHolder{Tickets: cfg.Tickets, rng: rand.New(rand.NewPCG(uint64(cfg.Self), cfg.Seed))}
		h.schedule(now)
	}
	return h
}

func (h *ticketHolder) schedule(now mesh.Time) {
	h.renewAt = now + h.Life/2 + time.Duration(h.rng.Int64N(int64(h.Life/4)))
}

// attach adds the ticket to a signal. Its length travels with it, for the receiver's downlink.
func (h *ticketHolder) attach(o outgoing) *outgoing {
	if h.Bytes > 0 {
		o.headLen = uint8(len(binary.BigEndian.AppendUint16(o.head[:signalHead], uint16(h.Bytes))))
		o.left = int32(o.payload())
	}
	return &o
}

func (p *Packet) ticketBytes() int {
	if p.headLen == signalHead {
		return 0
	}
	return int(binary.BigEndian.Uint16(p.head[signalHead:]))
}

// renew gets a new ticket when it is time, and shows it to its trackers and a few more neighbours.
func (w *webrtc) renew(now mesh.Time) {
	h, self := &w.holder, w.link.self
	if h.Bytes == 0 {
		return
	}
	if now >= h.renewAt {
		h.serial++
		h.schedule(now)
		// The broadcaster's site costs a TLS connection, as a tracker does.
		w.sctp.overhead(now, Handshakes, socketTrips, socketBytes/socketTrips)
		w.link.down.spend(now, socketBytes+h.Bytes)
		for _, c := range w.clients {
			if c.open() {
				w.sctp.post(&c.association, h.attach(signalling(self, c.addr, renewal, 0)))
			}
		}
	}
	few := 1 + len(w.order)/renewalSweeps
	for _, c := range w.order {
		if c.phase != unconnected && c.shown != h.serial && few > 0 {
			c.shown, few = h.serial, few-1
			w.sctp.post(&c.association, h.attach(signalling(self, c.addr, renewal, 0)))
		}
	}
}
