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
	mostHeld = 16 << 10
)

// hostGreeting is every host's. Over DTLS, a tag and a first TSN need be no secret.
var hostGreeting = greeting{tag: 1, window: window, tsn: 1}

// Brief is either end of a visit's association.
type Brief struct {
	*Association
	host     bool
	cookies  int  // that the visitor has returned
	welcomes bool // a COOKIE ACK is due
	hasty    bool // it has spoken before its INIT was answered, and has yet to hear
}

// NewVisitor returns the end that begins the handshake. Its packets are up to so long.
func NewVisitor(longest int, random uint64) *Brief {
	return &Brief{Association: New(longest, longest, random)}
}

// NewHastyVisitor is NewVisitor for one that sends its first messages straight after its INIT, since it knows what the answer will be.
func NewHastyVisitor(longest int, random uint64) *Brief {
	b := NewVisitor(longest, random)
	b.adopt(hostGreeting)
	b.established, b.hasty = true, true
	return b
}

// NewHost returns the end that answers.
func NewHost(longest int) *Brief {
	return &Brief{Association: New(longest, longest, uint64(hostGreeting.tsn)<<32|uint64(hostGreeting.tag)), host: true}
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
	b.hasty = false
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
	if b.initAt() <= now {
		b.asked, b.tries = now, b.tries+1
		return withChecksum(append(appendHeader(buffer[:0], 0), b.asking...))
	}
	if !b.welcomes || len(b.replies) > 0 {
		packet, _ := b.Association.Poll(now, buffer)
		return packet
	}
	b.welcomes = false
	packet := appendField(appendHeader(buffer[:0], b.far.tag), chunkCookieAck<<8, nil)
	if b.in.ackAt != mesh.Never {
		packet = b.in.appendAck(packet)
	}
	packet, _ = b.out.fill(now, packet)
	return withChecksum(packet)
}

// NextWake is [Association.NextWake].
func (b *Brief) NextWake() mesh.Time {
	if b.host && !b.established {
		return mesh.Never
	}
	return min(b.Association.NextWake(), b.initAt())
}

// initAt returns when a hasty visitor is next to send its INIT.
func (b *Brief) initAt() mesh.Time {
	switch {
	case !b.hasty:
		return mesh.Never
	case b.tries == 0:
		return 0
	}
	return b.asked + backOff(firstTimeout+loneDelay, b.tries-1)
}
