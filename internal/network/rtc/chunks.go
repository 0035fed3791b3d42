package rtc

// SCTP can do far more than carry two ordered lanes, and pion bounds it only by the bytes of payload that wait
// to be read. So every packet passes a screen, which refuses the rest of SCTP and counts what pion must keep.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"net"
	"slices"
	"sync"

	"layermesh/internal/network/transport"
)

// The kinds of chunk (RFC 9260, 3758, 6525 and 8260), and the flags of one with data.
const (
	chunkData        = 0
	chunkInit        = 1
	chunkInitAck     = 2
	chunkAck         = 3
	chunkInterleaved = 64
	chunkReset       = 130
	chunkSkip        = 192
	chunkSkipMixed   = 194

	lastPart, firstPart, unordered = 1, 2, 4

	// closeStreams is one of the requests that a reset may hold.
	closeStreams = 13
)

const (
	sctpHeader  = 12
	chunkHeader = 4
	// dataHeader follows the chunk's own in either kind with data, and is enough to place it.
	dataHeader = 12
	ackHeader  = 12
	// recordCost is what DTLS, UDP and IP add to a packet.
	recordCost = recordHeader + 16 + headersIPv4

	// chunkCost is the memory that pion and the screen take for a chunk, besides its bytes.
	chunkCost = 384
	// mostParts is four times what the longest message needs. pion sorts them all as each arrives.
	mostParts = 256
	// mostAhead is how far a message's number may be from the next to be read. It is further
	// than a connection could hold, and near enough for numbers of 16 bits to compare.
	mostAhead = 1 << 14
	// mostWaiting is how many of a lane's messages are taken beyond the next to be read: a full window of the longest slices.
	// SCTP's window would let an honest sender of shorter ones make pion keep more than a connection may hold.
	mostWaiting = 256
	// mostChores bounds a packet's chunks that are not data, since each may draw a packet or a pass over all in flight.
	mostChores = 3
)

var (
	be = binary.BigEndian

	errMisuse   = errors.New("the far end misuses SCTP")
	errNeedless = errors.New("the packet is not passed on")
)

// screen stands between DTLS and SCTP, as a net.Conn.
type screen struct {
	net.Conn
	account *account

	mu       sync.Mutex
	arriving [2]arrivals // by lane
	// Of what is leaving:
	tag    uint32 // in this end's INIT
	unsent int    // messages whose last part has never left
	newest uint32 // TSN
	began  bool   // newest is set
	lag    int    // how far behind newest was the last chunk to be sent again
}

// arrivals is the messages of one lane that pion keeps.
type arrivals struct {
	next     int64
	messages map[uint16]message // not yet read
	// pion lists interleaved messages in a slice, whose array holds on to those that have been
	// read until it is outgrown. It may have room for twice as many as were waiting at once.
	outgrown int64 // by the time that the message of this number is read
	kept     []leftover
}

type leftover struct {
	cost  int
	until int64
}

type message struct {
	parts []part
	whole bool // it came in one part
}

type part struct {
	id   uint32
	cost int
}

type chunk struct {
	kind, flags byte
	value       []byte
}

func (c chunk) isData() bool {
	return (c.kind == chunkData || c.kind == chunkInterleaved) && len(c.value) >= dataHeader
}

// chunksOf yields a packet's chunks, as far as it makes sense. pion drops one that does not.
func chunksOf(packet []byte) iter.Seq[chunk] {
	return func(yield func(chunk) bool) {
		for rest := packet[min(len(packet), sctpHeader):]; len(rest) >= chunkHeader; {
			n := int(be.Uint16(rest[2:]))
			if n < chunkHeader || n > len(rest) || !yield(chunk{rest[0], rest[1], rest[chunkHeader:n]}) {
				return
			}
			rest = rest[min(len(rest), (n+3)&^3):]
		}
	}
}

// Read fails, which ends the association, at the first packet that no honest stack would send.
func (s *screen) Read(b []byte) (int, error) {
	for {
		n, err := s.Conn.Read(b)
		if err == nil {
			err = s.inspect(b[:n])
		}
		if err == nil {
			s.account.earn((n+recordCost)/arrivalsPart, mostByArrivals)
			return n, nil
		} else if err != errNeedless {
			return 0, err
		}
	}
}

func (s *screen) inspect(packet []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isEarly(packet) {
		return errNeedless // it will be sent again
	}
	var verdict error
	chores, cost := 0, 0
	for c := range chunksOf(packet) {
		switch {
		case c.isData():
			more, ok := s.arrive(c, len(packet)+chunkCost) // a chunk that is kept keeps its whole packet
			if cost += more; !ok {
				return errMisuse
			}
			continue
		case c.kind == chunkReset && len(c.value) >= 2 && be.Uint16(c.value) == closeStreams: // as a browser closes a lane
			return io.EOF
		case c.kind == chunkReset: // some browsers may ask for more streams, and manage without
			verdict = errNeedless
		case c.kind == chunkSkip, c.kind == chunkSkipMixed, c.kind == chunkAck && !orderly(c.value):
			return errMisuse
		}
		chores++
	}
	if chores > mostChores || !s.account.hold(cost) {
		return errMisuse
	}
	return verdict
}

// isEarly reports whether a packet has data, and all of that would have too many messages before it.
// Were one chunk enough, the data that the others wait for could be lost with it each time.
func (s *screen) isEarly(packet []byte) (early bool) {
	for c := range chunksOf(packet) {
		if !c.isData() {
			continue
		}
		lane := int(be.Uint16(c.value[4:]))
		if lane >= len(s.arriving) || s.arriving[lane].ahead(c) < mostWaiting {
			return false
		}
		early = true
	}
	return early
}

// ahead returns how far a chunk's message is from the next to be read.
func (a *arrivals) ahead(c chunk) int {
	if c.kind == chunkInterleaved {
		return int(int32(be.Uint32(c.value[8:]) - uint32(a.next)))
	}
	return int(int16(be.Uint16(c.value[6:]) - uint16(a.next)))
}

// arrive notes a chunk of data, and returns how much more is held for it.
func (s *screen) arrive(c chunk, cost int) (more int, ok bool) {
	lane := int(be.Uint16(c.value[4:]))
	if lane >= len(s.arriving) || c.flags&unordered != 0 {
		return 0, false
	}
	a, id := &s.arriving[lane], be.Uint32(c.value)
	ahead := a.ahead(c)
	if ahead < 0 || ahead > mostAhead {
		return 0, ahead < 0 && ahead >= -mostAhead // it was sent again, and pion will only acknowledge it
	}
	const only = firstPart | lastPart
	number, whole := uint16(a.next)+uint16(ahead), c.flags&only == only
	m := a.messages[number]
	i := slices.IndexFunc(m.parts, func(p part) bool { return p.id == id })
	if i < 0 {
		// pion would take a second message of the same number, and the two would then count differently.
		if i = len(m.parts); i >= mostParts || i > 0 && (whole || m.whole) {
			return 0, false
		}
		m.parts, m.whole = append(m.parts, part{id: id}), whole
	}
	more = max(0, cost-m.parts[i].cost)
	if m.parts[i].cost += more; a.messages == nil {
		a.messages = map[uint16]message{}
	}
	if a.messages[number] = m; c.kind == chunkInterleaved {
		a.outgrown = max(a.outgrown, a.next+2*int64(len(a.messages)))
	}
	return more, whole == m.whole
}

// orderly reports whether an acknowledgement's blocks rise, with a gap before each.
func orderly(ack []byte) bool {
	if len(ack) < ackHeader {
		return false
	}
	blocks, end := ack[ackHeader:], 1
	for n := be.Uint16(ack[8:]); n > 0 && len(blocks) >= 4; n, blocks = n-1, blocks[4:] {
		if int(be.Uint16(blocks)) <= end || be.Uint16(blocks[2:]) < be.Uint16(blocks) {
			return false
		}
		end = int(be.Uint16(blocks[2:]))
	}
	return true
}

// taken notes that a lane's next message has been read.
func (s *screen) taken(lane transport.Lane) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a, cost, freed := &s.arriving[lane], 0, 0
	for _, p := range a.messages[uint16(a.next)].parts {
		cost += p.cost
	}
	delete(a.messages, uint16(a.next))
	for a.kept = append(a.kept, leftover{cost, a.outgrown}); len(a.kept) > 0 && a.kept[0].until <= a.next; a.kept = a.kept[1:] {
		freed += a.kept[0].cost
	}
	a.next++
	s.account.hold(-freed)
}

// queued notes that so many more messages wait to leave, and that so many bytes in all are unacknowledged.
func (s *screen) queued(messages, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent += messages
	cost := bytes + (s.unsent+s.lag)*chunkCost
	s.account.holdToSend(cost)
}

// Write loses a packet that has nothing new in it, unless the account can afford it.
func (s *screen) Write(packet []byte) (int, error) {
	if s.restarts(packet) {
		return 0, errMisuse
	}
	if cost := len(packet) + recordCost; s.depart(packet) {
		s.account.earn(cost, mostBySending)
	} else if !s.account.afford(cost) {
		return len(packet), nil
	}
	return s.Conn.Write(packet)
}

// restarts reports whether a packet agrees to begin the association afresh, which would renumber its messages.
func (s *screen) restarts(packet []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range chunksOf(packet) {
		if c.kind == chunkInit || c.kind == chunkInitAck {
			s.tag = cmp.Or(s.tag, be.Uint32(c.value))
			return s.tag != be.Uint32(c.value)
		}
	}
	return false
}

// depart reports whether a packet has data that has never left before.
func (s *screen) depart(packet []byte) (fresh bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range chunksOf(packet) {
		if !c.isData() {
			continue
		}
		tsn := be.Uint32(c.value)
		if behind := int32(s.newest - tsn); s.began && behind >= 0 {
			s.lag = int(behind) // pion keeps a note of every chunk since one that is missing
			continue
		}
		s.newest, s.began, fresh = tsn, true, true
		if c.flags&lastPart != 0 {
			s.unsent--
		}
	}
	return fresh
}
