package sctp

// A tracker pays for every packet of a visit, and a visit is a few short messages. So its association has no
// handshake of its own, answers the visitor's in one flight, and lets an acknowledgement wait for something to ride with.

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// briefHold is how long an acknowledgement waits. No browser sends anything again in under 400 ms.
	briefHold = 300 * time.Millisecond
	// briefSpread has a timeout allow for that.
	briefSpread = briefHold / 4
	// mostHeld bounds what a visitor can have its host keep of unfinished or early messages.
	mostHeld = 24 << 10
)

// Brief is either end of a visit's association.
type Brief struct {
	*Association
	host     bool
	cookies  int  // that the visitor has returned
	welcomes bool // a COOKIE ACK is due
}

// NewVisitor returns the end that begins the handshake. Its packets are up to so long.
func NewVisitor(longest int, random uint64) *Brief {
	return &Brief{Association: New(longest, longest, random)}
}

// NewHost returns the end that answers.
func NewHost(longest int, random uint64) *Brief {
	return &Brief{Association: New(longest, longest, random), host: true}
}

// Receive is [Association.Receive].
func (b *Brief) Receive(now mesh.Time, packet []byte, messages []Message) ([]Message, error) {
	if b.host && len(packet) >= commonHeader+chunkHeader {
		switch packet[commonHeader] {
		case chunkInit:
			return messages, b.welcome(packet[commonHeader+chunkHeader:])
		case chunkCookie:
			packet = b.skipCookie(packet)
		}
	}
	due, through := min(b.in.ackAt, now+briefHold), b.in.through
	messages, err := b.Association.Receive(now, packet, messages)
	if b.in.through != through && len(b.in.early) == 0 && b.in.unacked < ackStretch {
		b.in.ackAt = due
	}
	b.out.path.spread = max(b.out.path.spread, briefSpread)
	if b.host && b.in.held() > mostHeld {
		return messages, ErrMisuse
	}
	return messages, err
}

// welcome answers an INIT, and the COOKIE ECHO that is sure to follow. DTLS has proved all that a cookie could.
// The caller must send both answers in one datagram, so that the second cannot come first.
func (b *Brief) welcome(init []byte) error {
	far, ok := parseGreeting(init)
	if !ok || b.established && far.tag != b.far.tag {
		return ErrMisuse
	}
	b.adopt(far)
	b.established, b.welcomes, b.cookies = true, true, 0
	own := b.own.chunk(chunkInitAck, nil)[chunkHeader:][:greetingLen]
	b.reply(far.tag, appendField(nil, chunkInitAck<<8, appendField(own, stateCookie, make([]byte, 4))))
	return nil
}

// skipCookie returns a packet without its COOKIE ECHO. Only one that is repeated has yet to be answered.
func (b *Brief) skipCookie(packet []byte) []byte {
	b.cookies++
	b.welcomes = b.welcomes || b.established && b.cookies > 1
	end := min(commonHeader+padded(int(be.Uint16(packet[commonHeader+2:]))), len(packet))
	return append(packet[:commonHeader:commonHeader], packet[end:]...)
}

// Poll is [Association.Poll].
func (b *Brief) Poll(now mesh.Time, buffer []byte) []byte {
	if b.host && !b.established {
		return nil
	}
	if !b.welcomes || len(b.replies) > 0 {
		packet, _ := b.Association.Poll(now, buffer)
		return packet
	}
	b.welcomes = false
	packet, _ := b.out.fill(now, appendField(appendHeader(buffer[:0], b.far.tag), chunkCookieAck<<8, nil))
	return withChecksum(packet)
}

// NextWake is [Association.NextWake].
func (b *Brief) NextWake() mesh.Time {
	if b.host && !b.established {
		return mesh.Never
	}
	return b.Association.NextWake()
}
