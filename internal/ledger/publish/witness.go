package publish

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// LeastSkew is more than a request and its answer take between an encoder and its origin.
const LeastSkew = 500 * time.Millisecond

// watchedFile is there once the broadcast has had an audience to wait for.
const watchedFile = "watched"

// Witness takes a manifest that a viewer, tracker or relay has shown, already
// verified. It reports whether that is news: a segment that the disk did not know of.
func (p *Publisher) Witness(now mesh.Time, m *stream.Manifest) bool {
	if p.shown == nil || m.Seq > p.shown.Seq {
		p.shown = m
	}
	return p.weigh(now, Receipt(m.Mark()), m.Format, p.differs(m))
}

// Vouch is Witness for the furthest manifest that a lone tracker was sent. Anyone can be a viewer, and replay an
// old one, so only a tracker's is a reason to think that there was none later.
func (p *Publisher) Vouch(now mesh.Time, m *stream.Manifest) bool {
	p.vouched = max(p.vouched, m.Seq)
	return p.Witness(now, m)
}

// Overhear takes the receipts of a handover, whether or not its segment is
// wanted. Publish does so too. It reports whether they are news.
func (p *Publisher) Overhear(now mesh.Time, h Handover) (news bool) {
	f := h.Format
	if f.Segment == 0 {
		f = p.cfg.Format
	}
	for _, r := range []Receipt{h.Acked, h.Earlier, h.Again} {
		if r.Seq > 0 && r.Seq < stream.MaxSeq && p.weigh(now, r, f, false) {
			news = true
		}
	}
	return news
}

// Watched notes that the broadcast has an audience, which a restart should hear.
// If the disk fails, the next call tries again.
func (p *Publisher) Watched() {
	p.watched = p.watched || store.WriteFile(p.fs, watchedFile) == nil
}

// Fault returns why nothing will be signed until the operator acts, or nil.
func (p *Publisher) Fault() error { return p.fault }

// Reused returns a number that is known to have been signed twice, or 0.
func (p *Publisher) Reused() uint32 { return p.reused }

// Slow returns by how much the clock must be put forward for nothing to have been
// signed in the future. The caller does that at once. It is 0 once signing has begun.
func (p *Publisher) Slow(now mesh.Time) time.Duration {
	f := p.cfg.Format
	if p.signing || p.furthest.Seq == 0 || p.furthest.Due <= horizon(f, now) {
		return 0
	}
	by := p.furthest.Due - f.Delay - now
	p.opened, p.restarted = now+by, true
	return by
}

// Skew returns by how much the clock must be moved to be the one that gave an encoder
// its receipt. Nothing is signed until it has been. It is 0 once signing has begun.
func (p *Publisher) Skew(now mesh.Time, h Handover) time.Duration {
	if p.signing || h.Skew.Abs() < LeastSkew || !p.Follows(h) || p.furthest.Due > horizon(p.cfg.Format, now+h.Skew) {
		return 0
	}
	return h.Skew
}

// Follows reports whether an encoder has the furthest receipt, or would have but for a lost
// answer. Only one can, so two whose clocks differ cannot move the origin's back and forth.
func (p *Publisher) Follows(h Handover) bool {
	if h.Acked.Seq == 0 || h.Acked.Seq+1 != p.furthest.Seq {
		return p.same(h.Acked, p.furthest)
	}
	e, held := p.store.Find(h.ID)
	r, again := p.signedAs(h)
	return held && e.Seq == p.furthest.Seq || again && r.Seq == p.furthest.Seq
}

// weigh takes in proof that a place was signed in a format, perhaps for other video than the disk has there.
func (p *Publisher) weigh(now mesh.Time, r Receipt, f stream.Format, differs bool) (news bool) {
	e, held := p.store.At(r.Seq)
	// A clash from before a jump in the numbers has been dealt with.
	clash := held && (differs || !p.same(r, Receipt{e.Seq, e.Due})) && p.store.Unbroken(e.Seq)
	beyond := r.Seq > p.furthest.Seq
	astray := !beyond && r.Due > p.furthest.Due+2*slew(p.cfg.Format)
	// Only another origin, or a clock that was ahead of this one, can have signed it.
	since := r.Due > horizon(f, p.opened)
	if !p.whole && f.Equal(p.cfg.Format) {
		p.reckon(f, r) // a folder that has lost its record knows only of its last segments
	}
	if !clash && !beyond && !astray || p.fault != nil {
		return false
	}
	if own := &p.cfg.Format; len(own.Ladder) == 0 {
		own.Ladder = f.Ladder
	}
	// Once the disk has a segment, its format cannot be changed. To stop then would
	// let anyone end the broadcast with a manifest from an earlier one of this name.
	foreign := !f.Equal(p.cfg.Format)
	if foreign && p.Newest() == 0 {
		p.fault = fmt.Errorf("%w; restart the origin with segment_ms = %d, delay_ms = %d and layers_kbps of %v",
			ErrFormat, f.Segment.Milliseconds(), f.Delay.Milliseconds(), f.Ladder)
		return true
	}

	news = !clash || p.reused == 0
	if clash {
		p.reused = r.Seq
	} else if beyond && !since && p.guessed > 0 {
		p.reused = p.guessed // whoever got this far used that number too
	}
	switch {
	case since && p.signing:
		p.fault, news = ErrRival, true
	case since:
		p.opened, p.restarted = now, true // if it is another origin, there will be more
	case p.signing && ceiling(f, r, p.opened).Seq <= p.furthest.Seq:
		return news // the harm is over
	}
	if foreign {
		r = Receipt{ceiling(f, r, p.opened).Seq, horizon(p.cfg.Format, p.opened).Truncate(time.Millisecond)}
		f = p.cfg.Format
	}
	p.whole, p.forked = false, p.forked || foreign || clash || astray || r.Due < p.furthest.Due
	p.reckon(f, r)
	p.furthest = Receipt{max(p.furthest.Seq, r.Seq), max(p.furthest.Due, r.Due)}
	p.reserved = 0
	// A restart must not forget this. If the disk fails now, nothing is signed until it has taken the record.
	_ = p.note()
	return news
}

// reckon takes the broadcast's start from a place in it. Where witnesses differ, the earliest is the safe one.
func (p *Publisher) reckon(f stream.Format, r Receipt) {
	start := began(f, r)
	p.cfg.Format.Began = min(cmp.Or(p.cfg.Format.Began, start), start)
}

// same allows for a segment that was repeated to an origin which had lost it: its age is worked out afresh.
func (p *Publisher) same(a, b Receipt) bool {
	return a.Seq == b.Seq && (a.Due-b.Due).Abs() <= 2*slew(p.cfg.Format)
}

// differs reports whether the disk has other video under a manifest's number.
func (p *Publisher) differs(m *stream.Manifest) bool {
	e, held := p.store.At(m.Seq)
	if !held {
		return false
	}
	// Anyone may show manifests, so each segment is read from the disk at most once.
	if p.manifests[e.Seq] == nil {
		layers, err := p.store.Read(e)
		if err != nil {
			return false
		}
		seg, err := stream.Sign(p.cfg.Key, p.cfg.Name, p.cfg.Format, e.Seq, e.Due, layers)
		if err != nil {
			return false
		}
		p.manifests[e.Seq] = seg.Manifest
	}
	return !m.SameVideo(p.manifests[e.Seq])
}

// signedAs returns the place that these very layers are known to have been given, if any.
func (p *Publisher) signedAs(h Handover) (Receipt, bool) {
	if h.Again.Seq > 0 {
		return h.Again, true
	}
	m := p.shown
	if m == nil || h.Acked.Seq == 0 || m.Seq != h.Acked.Seq+1 || m.Seq <= p.Newest() {
		return Receipt{}, false
	}
	f := p.cfg.Format
	f.Clock = m.Format.Clock
	seg, err := stream.Sign(p.cfg.Key, p.cfg.Name, f, m.Seq, m.Due, h.Layers)
	return Receipt(m.Mark()), err == nil && bytes.Equal(seg.Raw, m.Raw)
}
