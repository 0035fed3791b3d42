package serving

// A child says in its Subscribe which bulletins it holds, as a digest of four bytes. So while nothing
// changes, nothing is sent. A new bulletin goes to one child after another, within a small share of the uplink.

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// bulletinShare is the most of an uplink that bulletins take. At 1 Mbps, a list of ten servers goes to four children a second.
const bulletinShare = 0.02

// Bulletins holds the newest of each topic, whether or not this node can read it. Its zero value holds none.
type Bulletins struct {
	held    []posting // in order of arrival
	changes int
	digest  uint32
}

type posting struct {
	wire.Bulletin
	change int
}

// Post keeps a bulletin, and reports whether it is news. One that claims to be, but is not the broadcaster's, is an error.
// One on a topic for which there is no room is a later version's, and is passed over.
func (b *Bulletins) Post(id stream.Identity, m stream.Bulletin) (news bool, err error) {
	if m.Topic >= stream.Topics {
		return false, nil
	}
	kept := make([]posting, 0, len(b.held)+1)
	for _, p := range b.held {
		if p.Topic != m.Topic {
			kept = append(kept, p)
		} else if p.Version >= m.Version {
			return false, nil
		}
	}
	if !id.Posted(m) {
		return false, stream.ErrForged
	}
	b.changes++
	b.held = append(kept, posting{wire.Bulletin(m), b.changes})
	var versions [8 * stream.Topics]byte
	for _, p := range b.held {
		binary.BigEndian.PutUint64(versions[8*p.Topic:], p.Version)
	}
	sum := sha256.Sum256(versions[:])
	b.digest = binary.BigEndian.Uint32(sum[:]) | 1
	return true, nil
}

// Of yields the one on a topic, if that is held.
func (b *Bulletins) Of(topic stream.Topic) iter.Seq[*wire.Bulletin] {
	return func(yield func(*wire.Bulletin) bool) {
		for i := range b.held {
			if b.held[i].Topic == topic {
				yield(&b.held[i].Bulletin)
			}
		}
	}
}

// Digest tells what is held from any other set of bulletins. It is 0 for none.
func (b *Bulletins) Digest() uint32 { return b.digest }

// For yields those that a node with the given digest may lack.
func (b *Bulletins) For(digest uint32) iter.Seq[*wire.Bulletin] {
	return func(yield func(*wire.Bulletin) bool) {
		for i := range b.held {
			if digest == b.digest || !yield(&b.held[i].Bulletin) {
				return
			}
		}
	}
}

// known returns how many of the changes a node with the given digest is sure to have had.
func (b *Bulletins) known(digest uint32) int {
	if digest == b.digest {
		return b.changes
	}
	return 0
}

// courier sends children the bulletins that they lack, as far as the uplink can afford.
type courier struct {
	turn int       // of the children
	done int       // how many changes every child has had
	paid mesh.Time // when the uplink's share will have covered those sent
}

func (d *courier) deliver(now mesh.Time, s *Server) {
	if d.done == s.Bulletins.changes {
		return
	}
	first := d.turn
	for i := range s.children {
		k := (first + i) % len(s.children)
		c := s.children[k]
		for _, p := range s.Bulletins.held {
			if p.change <= c.posted {
				continue
			} else if d.paid > now+leastLull {
				return
			}
			frame := p.Append(s.up.Buffer())
			d.paid = max(d.paid, now) + time.Duration(float64(mesh.Cost(len(frame)))/(bulletinShare*s.up.Rate())*float64(time.Second))
			s.up.Send(now, c.Addr, frame)
			c.posted, d.turn = p.change, k+1
		}
	}
	d.done = s.Bulletins.changes
}
