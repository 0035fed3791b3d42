package transport

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// The longest message on a data channel is what every WebRTC stack accepts
// (RFC 8841). A tracker has no use for one longer than a bulletin, and has many sockets.
const (
	MaxMessage       = 64 << 10
	MaxSocketMessage = wire.MaxBulletinFrame
)

// A message is one of the mesh's frames, unchanged, unless its first byte is
// one of these. Any other from 0x80 is a later version's, and is passed over.
const (
	msgChallenge = 0x82 + iota // from a tracker: sign this
	msgProof                   // this address is mine
	msgRelay                   // pass this signal on to an address
	msgRelayed                 // a signal, and the address it came from
	msgBye                     // no more frames, though signals may still pass
	msgResume                  // let frames pass again
	msgResumed                 // they may
	msgPing                    // to a tracker, with my clock
	msgPong
	msgTicket   // this replaces the one in my proof
	msgRefused  // from a tracker: your ticket will not do
	msgUnknown  // from a tracker: your proof is not for this broadcast
	msgSecret   // from the origin to a lone tracker: make your certificate from this
	msgOutdated // from a tracker: your version is below my least
	msgRelays   // from the origin to a lone tracker: these keys are my relays'
	msgStamp    // likewise: stamp your door's passes by this
)

// What a pipe may have queued on each lane before more is dropped. Bulk is two of
// the longest blocks; control is thousands of ordinary ones.
var maxBuffered = [...]int{Control: 256 << 10, Bulk: 2 * wire.MaxFrame}

func isFrame(msg []byte) bool { return msg[0] < 0x80 }

// plain takes the additions off one of the transport's own. A frame keeps its own, for the machine.
func plain(msg []byte) []byte {
	if len(msg) == 0 || isFrame(msg) {
		return msg
	}
	return wire.Plain(msg)
}

// send queues a message unless the far end has stopped reading.
func send(p Pipe, msg []byte) {
	if p.Buffered(Control) < maxBuffered[Control] {
		p.Send(Control, msg)
	}
}

// sendFrame queues a frame as one message. Blocks leave in slices, so none is too long for that.
func sendFrame(p Pipe, f mesh.Frame) {
	lane := Control
	if wire.Bulk(f) {
		lane = Bulk
	}
	if p.Buffered(lane) >= maxBuffered[lane] || f.Len() > MaxMessage {
		return
	}
	if g, ok := p.(Gatherer); ok {
		g.SendParts(lane, slices.Clone(f.Head), f.Body)
	} else {
		p.Send(lane, slices.Concat(f.Head, f.Body))
	}
}

// envelope wraps a signal with the address that it is for, or from.
func envelope(kind byte, addr mesh.Addr, s signal) []byte {
	return s.append(be.AppendUint64([]byte{kind}, uint64(addr)))
}

func openEnvelope(msg []byte) (addr mesh.Addr, s signal, ok bool) {
	if len(msg) < 1+addrLen {
		return 0, s, false
	}
	s, ok = decodeSignal(msg[1+addrLen:])
	return mesh.Addr(be.Uint64(msg[1:])), s, ok
}

// allowance is a token bucket that starts full.
type allowance struct {
	used float64
	at   mesh.Time
}

// take spends n if a bucket of this rate a second and this depth holds it.
func (a *allowance) take(now mesh.Time, n, rate, depth float64) bool {
	a.used, a.at = max(0, a.used-rate*(now-a.at).Seconds()), now
	if a.used+n > depth {
		return false
	}
	a.used += n
	return true
}
