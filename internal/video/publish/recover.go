package publish

import (
	"bytes"
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// An image of a disk cannot tell that it is an old one. Two others can: the
// encoder, which knows exactly how far the broadcast got, and the mesh, which
// knows how far it got at least. journal/old-disk.md has the argument.

// listenFor is how long viewers get to contradict a disk that nothing vouches
// for: longer than they wait between visits to a tracker. It applies only once
// the broadcast is off air anyway.
const listenFor = 5 * time.Second

// Witness takes a manifest that a viewer has shown, already verified, or nil.
// It reports whether that is news: a segment that the disk knows nothing of.
func (p *Publisher) Witness(m *stream.Manifest) bool {
	if m == nil || m.Seq <= p.Last().Seq || p.witness != nil && m.Seq <= p.witness.Seq {
		return false
	}
	if p.witness = m; len(p.cfg.Format.Ladder) == 0 {
		p.cfg.Format.Ladder = m.Format.Ladder
	}
	return true
}

// Lost reports whether the disk is blank and nobody has yet shown how far the
// broadcast had got. Nothing is signed until somebody does.
func (p *Publisher) Lost() bool {
	blank := p.store.Blank() || p.cfg.Copied && p.Last().Seq == 0
	return blank && !p.trusted && p.witness == nil
}

// place chooses the number and due time of a segment that is not on the disk.
func (p *Publisher) place(now mesh.Time, h Handover) (Receipt, error) {
	f, prev := p.cfg.Format, p.Last()
	// An encoder hands over one segment at a time. So if its receipt is the
	// newest, the next number is either unused or was used for these very bytes.
	vouched := h.Acked.Seq > 0 && h.Acked.Seq >= prev.Seq
	if h.Acked.Seq > prev.Seq {
		prev = h.Acked
	}

	behind := p.cfg.Copied && !vouched && !p.trusted && prev.Seq > 0
	switch w := p.witness; {
	case w != nil && w.Seq > prev.Seq:
		if vouched && w.Seq == prev.Seq+1 && p.matches(w, h.Layers) {
			return Receipt{w.Seq, w.Due}, nil
		}
		if w.Due > horizon(f, p.opened) {
			return Receipt{}, ErrRival
		}
		prev, behind = Receipt{w.Seq, w.Due}, true
	case behind || vouched || p.trusted:
	case prev.Due > p.opened:
		// Only an image made in the past few seconds could be this fresh.
	case p.Lost() || now < p.opened+listenFor:
		return Receipt{}, ErrListening
	}
	if behind {
		// By how much, nobody can say: a viewer may replay an old manifest on
		// purpose. So pass over every number that there has been time to use.
		if prev = ceiling(f, prev, p.opened); h.Handed+f.Delay < prev.Due+f.Segment {
			return Receipt{}, ErrStale
		}
	}

	next := follow(f, prev, min(h.Handed, now))
	if ahead := next.Due - horizon(f, now); ahead > 0 {
		return Receipt{}, fmt.Errorf("%w by %v", ErrEarly, ahead.Round(time.Millisecond))
	}
	return next, nil
}

// matches reports whether m is the manifest of these layers.
func (p *Publisher) matches(m *stream.Manifest, layers [][]byte) bool {
	seg, err := stream.Sign(p.cfg.Key, p.cfg.Name, p.cfg.Format, m.Seq, m.Due, layers)
	return err == nil && bytes.Equal(seg.Raw, m.Raw)
}
