package rtc

import (
	"bytes"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/sctp"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

const (
	// safeRecord keeps a packet within 1,200 bytes over IPv4 (RFC 8831, 5), and longestRecord, which SCTP
	// uses once the path has carried it, within 1,280 over IPv6. Both leave room for TURN.
	safeRecord    = 1200 - headersIPv4 - 4
	longestRecord = 1280 - headersIPv6 - 4
	// mostEarly bounds the packets that are kept because they have overtaken the end of the handshake.
	mostEarly = 4
	// turnQueue bounds the packets that wait for a TURN server's socket.
	turnQueue = 256
	// All connections share one reader. While packets wait for it, each may have a chunk of SCTP taken every chunkTime, which in full
	// packets is 300 Mbps, and be mostBusy ahead of that. The rest are dropped unopened, so a flood costs only its sender.
	chunkTime, mostBusy = 30 * time.Microsecond, 150 * time.Millisecond

	// silence ends a connection. The mesh notices a silent neighbour long before that; this only frees what it left behind.
	silence = 15 * time.Second
)

// closeNotify is the alert that ends DTLS.
var closeNotify = []byte{1, 0}

// link is a connection's path for messages: SCTP in DTLS records. It has no goroutine
// or timer. Whoever reads a packet takes it all the way to the mesh, and the [writer] sends what that causes.
type link struct {
	mux     *mux
	writer  *writer
	account *account
	ev      transport.Events
	share   atomic.Pointer[Share] // if its stack has any

	// telling keeps events in order, and is taken before the loop.
	telling sync.Mutex
	opened  bool

	// mu may be taken on the loop.
	mu      sync.Mutex
	keys    *keys             // once the handshake is over
	sctp    *sctp.Association // from then until the end
	early   [][]byte
	heard   mesh.Time
	consent consent
	to      udp.Path
	turn    chan<- []byte // if packets must go that way instead

	// SCTP keeps a block without a copy, and so may keep its whole segment. All that
	// had been queued by one audit must therefore be acknowledged by the next.
	queued, audited int64 // bytes on the bulk lane
	auditAt         mesh.Time

	mayRestart bool // the far end may begin SCTP afresh

	roaming roaming
	busy    mesh.Time // until when the chunks that it has taken are paid for

	place
}

// scratch is the memory that a reader lends to each link in turn.
type scratch struct {
	content  [udp.MaxPacket]byte
	messages []sctp.Message
	from     arrival // of the packet in hand
	behind   bool    // more are waiting
}

// steer says where packets are to go.
func (l *link) steer(to udp.Path, turn chan<- []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.to, l.turn = to, turn
}

// start begins SCTP. Channels that are agreed in advance are just its streams.
func (l *link) start(k *keys) {
	l.mu.Lock()
	early := l.early
	l.heard = steady()
	l.consent.renew(l.heard)
	l.keys, l.early = k, nil
	l.associate()
	l.mu.Unlock()
	for _, packet := range early {
		l.receive(steady(), packet, new(scratch))
	}
	l.writer.want(l)
}

// associate begins SCTP afresh. It needs mu.
func (l *link) associate() {
	l.sctp = sctp.New(safeRecord-l.keys.overhead(), longestRecord-l.keys.overhead(), rand.Uint64())
	l.sctp.Lifetime = mesh.BulkLifetime
	l.queued, l.audited = 0, 0
}

// deliver gives SCTP a packet, and begins again if that shows that the far end has. It needs mu.
func (l *link) deliver(now mesh.Time, packet []byte, s *scratch) (err error) {
	s.messages, err = l.sctp.Receive(now, packet, s.messages)
	if err == sctp.ErrRestarted && l.mayRestart {
		l.associate()
		s.messages, err = l.sctp.Receive(now, packet, s.messages)
	}
	return err
}

// receive takes a packet that [isProtected]. It must be called off the loop.
func (l *link) receive(now mesh.Time, packet []byte, s *scratch) {
	l.telling.Lock()
	defer l.telling.Unlock()
	open, err := l.take(now, packet, s)
	if open && !l.opened {
		l.opened = true
		l.ev.Opened()
	}
	for _, m := range s.messages {
		l.ev.Message(transport.Lane(m.Stream), m.Data)
	}
	clear(s.messages)
	if s.messages = s.messages[:0]; err != nil {
		l.account.end()
	}
}

func (l *link) take(now mesh.Time, packet []byte, s *scratch) (open bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.keys == nil && len(l.early) < mostEarly {
		l.early = append(l.early, bytes.Clone(packet))
	}
	for l.sctp != nil && isProtected(packet) && !(s.behind && l.busy > now+mostBusy) {
		record, chunks := packet[:min(len(packet), recordLen(packet))], l.sctp.Chunks()
		content, genuine := l.keys.open(s.content[:], record)
		if packet = packet[len(record):]; !genuine {
			break
		}
		if err = io.EOF; record[0] == applicationData {
			err = l.deliver(now, content, s)
		}
		if open = l.sctp.Established(); err != nil {
			l.sctp = nil
			break
		}
		l.hear(now)
		l.account.earn((len(record)+headersIPv4)/arrivalsPart, mostByArrivals)
		if numberOf(record) == l.keys.newest {
			l.track(now, s.from)
		}
		l.busy = min(max(l.busy, now), now+mostBusy) + time.Duration(max(l.sctp.Chunks()-chunks, 1))*chunkTime
		l.changed()
	}
	return open, err
}

// hear follows any genuine packet. It needs mu.
func (l *link) hear(now mesh.Time) {
	l.heard = now
	if l.sctp.Echoed() == l.consent.secret {
		l.consent.renew(now)
	}
}

// changed follows anything that may have given SCTP more to hold or to send. It needs mu.
func (l *link) changed() {
	l.account.hold(l.sctp.Held())
	l.writer.want(l)
}

func (l *link) Send(lane transport.Lane, msg []byte) { l.SendParts(lane, nil, msg) }

// SendParts implements [transport.Gatherer].
func (l *link) SendParts(lane transport.Lane, head, body []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sctp != nil {
		before := l.sctp.Buffered(int(transport.Bulk))
		l.sctp.Send(int(lane), head, body)
		l.queued += int64(l.sctp.Buffered(int(transport.Bulk)) - before)
		l.changed()
	}
}

func (l *link) Buffered(lane transport.Lane) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sctp == nil {
		return 0
	}
	return l.sctp.Buffered(int(lane))
}

// supervise asks for the far end's consent, and gives up on one that withholds it, is silent or takes no blocks.
// It reports whether anything may still be sent, and needs mu.
func (l *link) supervise(now mesh.Time) bool {
	if now >= l.consent.until {
		l.keys, l.sctp = nil, nil // not even a goodbye may leave
		l.account.end()
		return false
	}
	stalled := false
	if now >= l.auditAt {
		stalled = l.queued-int64(l.sctp.Buffered(int(transport.Bulk))) < l.audited
		l.audited, l.auditAt = l.queued, now+2*silence
	}
	if stalled || now >= l.heard+silence {
		l.account.end()
	}
	if now >= l.consent.askAt {
		l.sctp.Ping(l.consent.secret)
		l.consent.askAt = now + askAgain
	}
	return true
}

// write adds the packets that are ready to its writer's batch, until that is full. It returns when there may be more.
func (l *link) write(now mesh.Time) mesh.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sctp == nil {
		return mesh.Never
	}
	allowed := l.supervise(now)
	if !allowed {
		return mesh.Never
	}
	for batch := l.writer.batch; !batch.Full(); {
		buffer := batch.Buffer()
		packet, fresh := l.sctp.Poll(now, buffer[l.keys.front():l.keys.front()])
		if packet == nil {
			return min(l.sctp.NextWake(), l.consent.askAt)
		}
		if cost := len(packet) + l.keys.overhead() + headersIPv4; fresh {
			l.account.earn(cost, mostBySending)
		} else if !l.account.afford(cost) {
			continue
		} else if l.sctp.Resent {
			l.account.budget.resent.Add(int64(cost))
		}
		l.share.Load().count(len(packet)+l.keys.overhead()+headers(l.to.Far.Addr().Is4()), !fresh && l.sctp.Resent)
		switch record := l.keys.seal(buffer, applicationData, packet); {
		case l.turn != nil:
			offerTo(l.turn, bytes.Clone(record))
		case l.mux.uplink.pass(len(record) + headers(l.to.Far.Addr().Is4())):
			batch.Queue(record, l.to)
		default:
			l.mux.write(record, l.to)
		}
	}
	return now
}

// close frees what the link holds, and returns the packets that tell the far end.
func (l *link) close() (last [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sctp != nil {
		last = append(last, l.keys.seal(nil, applicationData, l.sctp.Abort(nil)))
	}
	if l.sctp = nil; l.keys != nil {
		last = append(last, l.keys.seal(nil, alertRecord, closeNotify))
	}
	return last
}
