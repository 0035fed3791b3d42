// Package sctp is as much of SCTP (RFC 9260) as two ordered data channels need, of which the second may give up old messages.
//
// An [Association] has no socket, goroutine or clock. Its owner hands it the packets that arrive and asks it for those
// that should leave, so that one loop can serve thousands. It must run over DTLS, since it trusts each packet to come
// unchanged from the far end. It does not trust the far end: see [ErrMisuse] and [Association.Held].
package sctp

import (
	"errors"
	"io"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// Streams is how many there are. A message on a lower one leaves before any on a higher that has yet to begin.
	Streams = 2
	// MaxMessage is the longest that may be sent or received.
	MaxMessage = 64 << 10

	// mostChunks bounds those that are kept, in either direction, behind one that is missing.
	mostChunks = 2048
	// mostChores bounds the chunks of a packet that may each draw an answer or a pass over all in flight. More are ignored.
	mostChores = 3
	// mostReplies bounds the answers that wait to leave.
	mostReplies = 2 * mostChores

	// A block has seconds to live, so a lost packet cannot wait out SCTP's usual timeouts, which start at a
	// second and grow to a minute. The first is for a path whose round trip is not yet known.
	firstTimeout = 300 * time.Millisecond
	mostTimeout  = 3 * time.Second
)

// ErrMisuse says that the far end has used SCTP for more than two ordered streams.
var ErrMisuse = errors.New("the far end misuses SCTP")

// ErrRestarted says that the far end has forgotten the association, and is beginning another. A new one can take the same packet.
var ErrRestarted = errors.New("the far end has restarted")

// Message is one that has arrived whole, and in its turn.
type Message struct {
	Stream int
	Data   []byte
}

// Association is one end of a connection. Its methods must be called one at a time.
// It never gives up on a silent far end: see [Association.Ping].
type Association struct {
	Resent bool // the packet that Poll last gave repeats data
	// Lifetime, if not 0, is how long a message on the last stream may take before it is given up.
	Lifetime time.Duration

	own, far greeting

	established bool
	asking      []byte    // the chunk of the handshake that is repeated until it is answered
	asked       mesh.Time // when it last left
	tries       int
	replies     []reply
	echoed      uint64
	chunks      int64

	in  receiver
	out sender
}

// reply is a chunk that leaves in a packet of its own.
type reply struct {
	tag   uint32
	chunk []byte
}

// New returns an association that begins the handshake, as both ends do in WebRTC.
// Its packets are up to least long, and up to most once the path has carried that, which may be half as long again.
// Its tag and first TSN are taken from a random number.
func New(least, most int, random uint64) *Association {
	a := &Association{own: greeting{tag: uint32(random) | 1, window: window, tsn: uint32(random >> 32)}}
	a.asking = a.own.chunk(chunkInit, nil)
	a.in.ackAt, a.out = mesh.Never, newSender(a.own.tsn, size{proven: least &^ 3, most: most &^ 3})
	return a
}

// Established reports whether the handshake is over.
func (a *Association) Established() bool { return a.established }

// Send queues a message, which is head followed by body. It keeps both until they are acknowledged.
func (a *Association) Send(stream int, head, body []byte) {
	if m := (payload{head: head, body: body}); m.len() > 0 && m.len() <= MaxMessage {
		a.out.queue(stream, m)
	}
}

// Ping sends a heartbeat. Only a far end that gets it can have its secret [Association.Echoed].
func (a *Association) Ping(secret uint64) { a.reply(a.far.tag, appendHeartbeat(nil, secret)) }

func appendHeartbeat(b []byte, secret uint64) []byte {
	return appendField(b, chunkHeartbeat<<8, appendField(nil, heartbeatInfo, be.AppendUint64(nil, secret)))
}

// Challenge builds such a heartbeat, for the caller to send on a new path.
func (a *Association) Challenge(secret uint64) []byte {
	return withChecksum(appendHeartbeat(appendHeader(nil, a.far.tag), secret))
}

// Echoed returns the last secret that came back, or 0.
func (a *Association) Echoed() uint64 { return a.echoed }

// Chunks returns how many have been taken, which is a measure of the work that the far end has caused.
func (a *Association) Chunks() int64 { return a.chunks }

// Buffered returns the bytes that have been queued on a stream, and not yet acknowledged.
func (a *Association) Buffered(stream int) int { return a.out.streams[stream].buffered }

// Held returns the memory that is taken by unfinished or early messages, which is bounded, and by those
// that wait to be acknowledged, which the caller must bound.
func (a *Association) Held() int { return a.in.held() + a.out.held() }

// Receive takes a packet, of which it keeps no part, and appends the messages that it completes.
// An error ends the association. It is io.EOF if the far end has closed it, or a stream.
func (a *Association) Receive(now mesh.Time, packet []byte, messages []Message) ([]Message, error) {
	if len(packet) < commonHeader+chunkHeader {
		return messages, nil
	}
	if first := packet[commonHeader]; be.Uint32(packet[4:]) != a.own.tag && first != chunkInit && first != chunkAbort {
		return messages, nil
	}
	a.in.whole = messages
	err := a.take(now, packet[commonHeader:])
	messages, a.in.whole = a.in.whole, nil
	return messages, err
}

func (a *Association) take(now mesh.Time, chunks []byte) (err error) {
	chores, data := 0, false
	for head, value := range fields(chunks) {
		a.chunks++
		switch kind, flags := byte(head>>8), byte(head); {
		case isChore(kind):
			chores++
			data = data || kind == chunkSkip
			if chores <= mostChores {
				err = a.control(now, kind, value)
			}
		case kind != chunkData:
			err = a.control(now, kind, value)
		case a.far.tag != 0: // if the COOKIE ACK was lost, this stands for it
			a.established, data = true, true
			err = a.in.take(now, flags, value)
		}
		if err != nil {
			return err
		}
	}
	if data {
		return a.in.endPacket(now)
	}
	return nil
}

func isChore(kind byte) bool {
	return kind == chunkInit || kind == chunkCookie || kind == chunkHeartbeat || kind == chunkAck || kind == chunkSkip
}

// control takes a chunk that has no data.
func (a *Association) control(now mesh.Time, kind byte, value []byte) error {
	switch kind {
	case chunkInit, chunkInitAck, chunkCookie:
		return a.greet(now, kind, value)
	case chunkCookieAck:
		a.established = a.far.tag != 0
	case chunkAck:
		return a.out.acknowledge(now, value)
	case chunkHeartbeat:
		a.reply(a.far.tag, appendField(nil, chunkHeartbeatAck<<8, value))
	case chunkHeartbeatAck:
		if len(value) == chunkHeader+8 {
			a.echoed = be.Uint64(value[chunkHeader:])
		}
	case chunkAbort, chunkShutdown:
		return io.EOF
	case chunkReset: // a browser may also ask for more streams, and manages without
		if len(value) >= 2 && be.Uint16(value) == closeStreams {
			return io.EOF
		}
	case chunkSkip:
		return a.in.skip(now, value)
	case chunkInterleaved, chunkSkipInterleaved:
		return ErrMisuse
	}
	return nil
}

// greet takes a chunk of the handshake that begins with the far end's greeting. This end's cookie is only that
// greeting, unsigned: nobody else can return it, and the far end could have said what it liked in the first place.
func (a *Association) greet(now mesh.Time, kind byte, value []byte) error {
	far, ok := parseGreeting(value)
	switch {
	case kind == chunkInitAck && a.far.tag != 0: // the answer to a repeated INIT, which may have any tag (RFC 9260, 5.2.3)
	case ok && kind == chunkInit && a.in.begun && far.tag != a.far.tag:
		return ErrRestarted
	case !ok, a.in.begun && far.tag != a.far.tag:
		return ErrMisuse
	case kind == chunkInit:
		a.reply(far.tag, a.own.chunk(chunkInitAck, value[:greetingLen]))
	case kind == chunkCookie:
		a.adopt(far)
		a.established = true
		a.reply(far.tag, appendField(nil, chunkCookieAck<<8, nil))
	default:
		for name, cookie := range fields(value[greetingLen:]) {
			if name == stateCookie {
				a.adopt(far)
				a.out.path.sample(now-a.asked, false)
				a.asking, a.tries = appendField(nil, chunkCookie<<8, cookie), 0
				return nil
			}
		}
		return ErrMisuse
	}
	return nil
}

func (a *Association) adopt(far greeting) {
	if far.tag != a.far.tag {
		a.far, a.in.through, a.out.farWindow = far, far.tsn-1, int64(far.window)
	}
}

func (a *Association) reply(tag uint32, chunk []byte) {
	if tag != 0 && len(a.replies) < mostReplies && commonHeader+len(chunk) <= a.out.size.most {
		a.replies = append(a.replies, reply{tag, chunk})
	}
}

// Poll builds the next packet that should leave in buffer, or returns nil. Call it until it does, after Send or Receive
// and at NextWake. A packet is fresh if it has data that has never left before, and it then has no other.
func (a *Association) Poll(now mesh.Time, buffer []byte) (packet []byte, fresh bool) {
	packet, a.Resent = appendHeader(buffer[:0], a.far.tag), false
	if a.Lifetime > 0 {
		a.out.date(now + a.Lifetime)
	}
	switch {
	case len(a.replies) > 0:
		packet = append(appendHeader(buffer[:0], a.replies[0].tag), a.replies[0].chunk...)
		a.replies = a.replies[1:]
	case a.established:
		a.out.expire(now)
		packet = a.out.appendSkip(now, packet)
		need := a.out.need()
		if a.in.ackAt <= now || a.in.ackAt != mesh.Never && need > 0 && len(packet)+ackLen+need <= a.out.size.proven {
			packet = a.in.appendAck(packet)
		}
		before := len(packet)
		packet, fresh = a.out.fill(now, packet)
		a.Resent = !fresh && len(packet) > before
	case a.NextWake() <= now:
		packet, a.asked = append(packet, a.asking...), now
		a.tries++
		if a.far.tag != 0 { // the first data may go with the cookie
			packet, _ = a.out.fill(now, packet)
		}
	}
	if len(packet) == commonHeader {
		return nil, false
	}
	return withChecksum(packet), fresh
}

// NextWake returns when Poll may next have a packet, if nothing is sent or received meanwhile.
func (a *Association) NextWake() mesh.Time {
	switch {
	case a.established:
		return min(a.in.ackAt, a.out.deadline())
	case a.tries == 0:
		return 0
	}
	return a.asked + backOff(firstTimeout, a.tries-1)
}

// Abort builds the packet that ends the association.
func (a *Association) Abort(buffer []byte) []byte {
	return withChecksum(appendField(appendHeader(buffer[:0], a.far.tag), chunkAbort<<8, appendField(nil, userAbort, nil)))
}

func backOff(timeout time.Duration, times int) time.Duration {
	return min(min(timeout, mostTimeout)<<min(times, 10), mostTimeout)
}
