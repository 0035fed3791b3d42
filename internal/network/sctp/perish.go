package sctp

// A message on the last stream may be given up once it is too old to be of use (RFC 3758). An uplink that falls would
// otherwise spend many seconds on sending again what it had been handed, and all that it really has to say would wait behind that.

import (
	"slices"

	"layermesh/internal/core/mesh"
)

const (
	// perishable is the stream whose messages may be given up.
	perishable = Streams - 1
	// skipLen is that of a chunk which tells the far end so.
	skipLen = chunkHeader + 8
)

// date gives the messages that have been queued since the last call their expiry.
func (s *sender) date(expiry mesh.Time) {
	waiting := &s.streams[perishable].waiting
	for i := waiting.len - 1; i >= 0 && waiting.at(i).expiry == 0; i-- {
		waiting.at(i).expiry, s.perishAt = expiry, min(s.perishAt, expiry)
	}
}

// perish gives up the messages whose time has come.
func (s *sender) perish(now mesh.Time) {
	if s.perishAt > now {
		return
	}
	s.perishAt = s.dropWaiting(now)
	for i := range s.flight.len {
		switch d := s.flight.at(i); {
		case d.expiry == 0, d.fate == abandoned:
		case d.expiry > now:
			s.perishAt = min(s.perishAt, d.expiry)
		default:
			s.setFate(d, abandoned)
			s.path.lost(d.packet, s.packets)
		}
	}
}

// dropWaiting forgets those that have yet to leave, and returns the expiry of the next.
// The rest of one that has begun takes a TSN, since the far end can be told to skip only what has one.
func (s *sender) dropWaiting(now mesh.Time) mesh.Time {
	o := &s.streams[perishable]
	for o.waiting.len > 0 {
		switch m := o.waiting.at(0); {
		case m.expiry > now, m.expiry == 0:
			return m.expiry
		case o.begun:
			s.cut(perishable, m.len())
			s.flight.at(s.flight.len - 1).packet = s.packets
		default:
			o.buffered -= m.len()
			o.waiting.pop()
		}
	}
	return mesh.Never
}

// skippable returns how much of the flight the far end need not wait for. That ends with a message that was given up.
func (s *sender) skippable() (n int) {
	for i := 0; s.bytes[abandoned] > 0 && i < s.flight.len && s.flight.at(i).settled(); i++ {
		if s.flight.at(i).fate == abandoned {
			n = i + 1
		}
	}
	return n
}

// appendSkip tells the far end of that, if it has yet to be told.
func (s *sender) appendSkip(now mesh.Time, b []byte) []byte {
	n := s.skippable()
	beyond := s.first + uint32(n)
	if n == 0 || s.skipping && beyond == s.skipped {
		return b
	}
	s.skipping, s.skipped, s.sent = true, beyond, now
	b = be.AppendUint32(be.AppendUint32(b, chunkSkip<<24|skipLen), beyond-1)
	return be.AppendUint16(be.AppendUint16(b, perishable), s.flight.at(n-1).number)
}

// skip takes the far end's word that it has given up all that is missing up to a TSN.
func (r *receiver) skip(now mesh.Time, value []byte) error {
	if len(value) < skipLen-chunkHeader || be.Uint16(value[4:]) != perishable {
		return ErrMisuse
	}
	through, next := be.Uint32(value), be.Uint16(value[6:])+1
	r.begun, r.ackAt = true, now
	if int32(through-r.through) <= 0 {
		return nil
	}
	r.early = slices.DeleteFunc(r.early, func(p part) bool {
		if int32(p.tsn-through) > 0 {
			return false
		}
		r.kept -= len(p.data)
		return true
	})
	r.through, r.partial, r.skipped = through, part{}, true
	if int16(next-r.next[perishable]) > 0 {
		r.next[perishable] = next
	}
	return r.catchUp()
}

// bygone reports whether a part is of a message that has been skipped. Not every sender skips all of one at once.
func (r *receiver) bygone(p part) bool {
	return r.skipped && p.stream == perishable && int16(p.number-r.next[perishable]) < 0
}
