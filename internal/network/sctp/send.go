package sctp

// Loss is found by time, as in RFC 8985: a chunk is lost if one that left after it has been acknowledged, and it
// has had as long and a little more. A timeout sends only the newest chunk again, to draw such an acknowledgement.
// So a queue that grows suddenly in a slow uplink is not filled further with copies of what it holds.

import (
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// The memory that a place in a stream's queue takes, and one in the flight.
	messageCost = 48
	chunkCost   = 80
	// leastPart is the shortest that is worth a header of its own, to fill a packet.
	leastPart = 64
	// After deadTimeouts in a row, the path is taken to have changed, and the window starts afresh.
	deadTimeouts = 3
)

// payload is head followed by body.
type payload struct {
	head, body []byte
	expiry     mesh.Time // when its message is given up, or 0
}

func (p payload) len() int { return len(p.head) + len(p.body) }

// cut removes the first n bytes, and returns them.
func (p *payload) cut(n int) payload {
	h := min(n, len(p.head))
	front := payload{p.head[:h], p.body[:n-h], p.expiry}
	p.head, p.body = p.head[h:], p.body[n-h:]
	return front
}

type fate uint8

const (
	travelling fate = iota
	missing         // and yet to be sent again
	arrived         // behind a gap, so that the far end may still drop it
	abandoned       // and never to be sent again
	fates
)

// departure is a chunk that has left.
type departure struct {
	payload
	at            mesh.Time // when it last did,
	packet        uint64    // and in which
	number        uint16
	stream, flags byte
	fate          fate
	resent        bool
}

// settled reports whether there is no need to send it again.
func (d *departure) settled() bool { return d.fate == arrived || d.fate == abandoned }

type outStream struct {
	waiting  ring[payload]
	begun    bool   // part of the first has left
	number   uint16 // of the first
	buffered int
}

// sender cuts messages into chunks, and sends each until it is acknowledged.
type sender struct {
	streams [Streams]outStream
	flight  ring[departure]
	first   uint32     // the TSN of the first in flight
	bytes   [fates]int // in flight, by fate

	path      path
	size      size
	farWindow int64
	packets   uint64    // how many have had data
	sent      mesh.Time // when the last did
	timeouts  int       // in a row
	probing   bool      // one packet may leave whatever the window

	newest    uint64        // the last packet that is known to have arrived,
	newestRTT time.Duration // and how long that took to learn
	lossAt    mesh.Time     // when one that it overtook is given up

	perishAt mesh.Time // no message expires sooner
	skipping bool      // the far end has been told, since the last timeout, to skip
	skipped  uint32    // all before this TSN
}

func newSender(tsn uint32, z size) sender {
	return sender{first: tsn, size: z, path: path{window: leastWindow}, lossAt: mesh.Never, perishAt: mesh.Never}
}

func (s *sender) queue(stream int, m payload) {
	s.streams[stream].waiting.push(m)
	s.streams[stream].buffered += m.len()
}

func (s *sender) held() int {
	n := len(s.flight.items) * chunkCost
	for i := range s.streams {
		n += s.streams[i].buffered + len(s.streams[i].waiting.items)*messageCost
	}
	return n
}

func (s *sender) setFate(d *departure, f fate) {
	s.bytes[d.fate] -= d.len()
	s.bytes[f] += d.len()
	d.fate = f
}

// turn returns the stream from which a new chunk may leave now, or -1. A message's chunks must have consecutive TSNs.
func (s *sender) turn() int {
	turn := -1
	for i := Streams - 1; i >= 0 && (turn < 0 || !s.streams[turn].begun); i-- {
		if s.streams[i].waiting.len > 0 {
			turn = i
		}
	}
	if s.isFull() {
		return -1
	}
	return turn
}

// isFull reports whether new chunks must wait for an acknowledgement.
func (s *sender) isFull() bool {
	n := s.bytes[travelling]
	return n >= s.path.window || s.flight.len == mostChunks || s.flight.len > 0 && int64(n+windowStep) > s.farWindow
}

// nextMissing returns the place in the flight, from i on, of a chunk that may be sent again now, or -1.
func (s *sender) nextMissing(i int) int {
	if s.bytes[missing] == 0 || s.bytes[travelling] >= s.path.window && !s.probing {
		return -1
	}
	for s.flight.at(i).fate != missing {
		i++
	}
	return i
}

// need returns the least room in which fill would put something, or 0 if it has nothing.
func (s *sender) need() int {
	if i := s.nextMissing(0); i >= 0 {
		return chunkHeader + dataHeader + padded(s.flight.at(i).len())
	} else if s.turn() >= 0 {
		return chunkHeader + dataHeader + leastPart
	}
	return 0
}

// fill adds chunks to a packet: missing ones, or else fresh ones.
func (s *sender) fill(now mesh.Time, packet []byte) (_ []byte, fresh bool) {
	before := len(packet)
	packet = s.repair(now, packet)
	fresh = len(packet) == before && s.bytes[missing] == 0
	if fresh {
		packet = s.advance(now, packet)
	}
	if len(packet) == before {
		return packet, false
	}
	s.packets, s.sent = s.packets+1, now
	s.size.left(s.packets, len(packet))
	return packet, fresh
}

// room returns the data that one more chunk can bring to a packet, if that may be so long.
func room(packet []byte, longest int) int { return longest - len(packet) - chunkHeader - dataHeader }

// repair adds the missing chunks that fit.
func (s *sender) repair(now mesh.Time, packet []byte) []byte {
	for i := s.nextMissing(0); i >= 0 && s.flight.at(i).len() <= room(packet, s.size.proven); i = s.nextMissing(i) {
		s.setFate(s.flight.at(i), travelling)
		s.flight.at(i).resent, s.probing = true, false
		packet = s.depart(now, packet, i)
	}
	return packet
}

// advance adds the fresh chunks that fit. If a probe of the path's [size] is due, and a message can fill it, the packet is one.
func (s *sender) advance(now mesh.Time, packet []byte) []byte {
	longest, longestPart := s.size.proven, s.size.proven
	for turn := s.turn(); turn >= 0; turn = s.turn() {
		left := s.streams[turn].waiting.at(0).len()
		if left > room(packet, longest) && s.size.mayProbe(s.packets+1) {
			longest, longestPart = s.size.most, s.size.most/2
		}
		if room(packet, longest) < min(left, leastPart) {
			break
		}
		s.cut(turn, min(room(packet, longest), longestPart))
		packet = s.depart(now, packet, s.flight.len-1)
	}
	return packet
}

// cut moves up to so many bytes of a stream's first message into the flight.
func (s *sender) cut(stream, room int) {
	o := &s.streams[stream]
	m := o.waiting.at(0)
	d := departure{payload: m.cut(min(room, m.len())), stream: byte(stream), number: o.number}
	if !o.begun {
		d.flags |= firstPart
	}
	if o.begun = m.len() > 0; !o.begun {
		d.flags |= lastPart
		o.number++
		o.waiting.pop()
	}
	s.flight.push(d)
	s.bytes[travelling] += d.len()
}

// depart appends the i'th chunk of the flight to the next packet.
func (s *sender) depart(now mesh.Time, b []byte, i int) []byte {
	d := s.flight.at(i)
	d.at, d.packet = now, s.packets+1
	flags := d.flags
	if d.resent || s.isFull() {
		flags |= ackAtOnce
	}
	b = be.AppendUint16(append(b, chunkData, flags), uint16(chunkHeader+dataHeader+d.len()))
	b = be.AppendUint16(be.AppendUint16(be.AppendUint32(b, s.first+uint32(i)), uint16(d.stream)), d.number)
	return pad(append(append(be.AppendUint32(b, binaryMessage), d.head...), d.body...))
}

// news is what one acknowledgement covers for the first time.
type news struct {
	bytes          int
	oldest, newest uint64    // packets
	at             mesh.Time // when the newest left,
	resent         bool      // and whether it may be an earlier copy that came
}

func (s *sender) arrive(d *departure, n *news) {
	if d.settled() {
		return
	}
	s.setFate(d, arrived)
	s.size.arrived(d.packet)
	n.bytes += d.len()
	if n.oldest == 0 || d.packet < n.oldest {
		n.oldest = d.packet
	}
	if d.packet > n.newest {
		n.newest, n.at, n.resent = d.packet, d.at, d.resent
	}
}

func (s *sender) acknowledge(now mesh.Time, ack []byte) error {
	if len(ack) < ackHeader {
		return ErrMisuse
	}
	through, inFlight := int(int32(be.Uint32(ack)+1-s.first)), s.bytes[travelling]
	if through < 0 {
		return nil // a later one has overtaken it
	} else if through > s.flight.len {
		return ErrMisuse
	}
	var n news
	for range through {
		d := s.flight.at(0)
		s.arrive(d, &n)
		s.bytes[d.fate] -= d.len()
		s.streams[d.stream].buffered -= d.len()
		s.flight.pop()
	}
	s.first, s.farWindow = s.first+uint32(through), int64(be.Uint32(ack[4:]))

	err := s.takeRuns(ack[ackHeader:], int(be.Uint16(ack[8:])), &n)
	if err != nil {
		return err
	}

	if s.flight.len == 0 && n.bytes == 0 && through > 0 { // all was skipped, so the path is clear
		s.timeouts = 0
	}
	if n.bytes > 0 {
		s.timeouts = min(s.timeouts, deadTimeouts-1) // the longer timeout stays until a round trip has been timed
		s.path.delivered(n.bytes, n.newest, inFlight)
	}
	if n.newest > s.newest {
		if s.newest, s.newestRTT = n.newest, now-n.at; n.resent {
			s.newestRTT = max(s.newestRTT, s.path.smooth+ackDelay)
		} else {
			s.path.sample(s.newestRTT, n.oldest == n.newest)
			s.timeouts = 0
		}
		s.findLosses(now)
	}
	return nil
}

// takeRuns takes so many runs of chunks that have arrived behind gaps. They may overlap (RFC 9260, 3.3.4), but no chunk is visited twice.
func (s *sender) takeRuns(runs []byte, count int, n *news) error {
	end := 0
	for ; count > 0 && len(runs) >= 4; count, runs = count-1, runs[4:] {
		from, to := int(be.Uint16(runs)), int(be.Uint16(runs[2:]))
		if from == 0 || to < from || to > s.flight.len {
			return ErrMisuse
		}
		for end = max(end, from-1); end < to; end++ {
			s.arrive(s.flight.at(end), n)
		}
	}
	return nil
}

func (s *sender) findLosses(now mesh.Time) {
	s.lossAt = mesh.Never
	for i := range s.flight.len {
		d := s.flight.at(i)
		switch due := d.at + s.newestRTT + s.path.reordering(); {
		case d.packet > s.newest && !d.resent:
			return // all the rest left later still
		case d.packet > s.newest, d.fate != travelling:
		case due > now:
			s.lossAt = min(s.lossAt, due)
		case d.packet == s.size.probe: // its loss is no sign of congestion
			s.setFate(d, missing)
		default:
			s.setFate(d, missing)
			s.path.lost(d.packet, s.packets)
		}
	}
}

func (s *sender) deadline() mesh.Time {
	if s.flight.len == 0 {
		return mesh.Never
	}
	lone := s.flight.at(0).packet == s.packets && !s.flight.at(0).resent
	return min(s.lossAt, s.perishAt, s.sent+backOff(s.path.timeout(lone), s.timeouts))
}

// expire acts on a deadline that has passed.
func (s *sender) expire(now mesh.Time) {
	s.perish(now)
	if s.lossAt <= now {
		s.findLosses(now)
	}
	if s.deadline() > now {
		return
	}
	s.sent, s.probing, s.skipping = now, true, false
	if s.timeouts++; s.timeouts == deadTimeouts {
		s.path.lost(s.packets, s.packets)
		s.path.window = leastWindow
	}
	if s.flight.at(0).fate == arrived { // the far end has dropped what it said that it had
		for i := range s.flight.len {
			if d := s.flight.at(i); d.fate != abandoned {
				s.setFate(d, missing)
			}
		}
	}
	// The newest shows which others are lost. But the far end may have no room for it, or none to list it, so in the end the oldest takes turns with it.
	i, step := s.flight.len-1, -1
	if s.timeouts > deadTimeouts && s.timeouts%2 == 0 {
		i, step = 0, 1
	}
	for ; i >= 0 && i < s.flight.len; i += step {
		if d := s.flight.at(i); !d.settled() {
			s.setFate(d, missing)
			return
		}
	}
}
