package cdn

// What an answer is worth.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// judge returns the verdict on an answer with no body.
func (p *Parent) judge(r request, outcome Outcome) verdict {
	switch {
	case outcome == Full:
		return noRoom
	case outcome != NotYet:
		return failed
	case r.Kind == Manifest && !p.Window.IsOpen() && r.from != p.namer: // only another source says that there is such a segment
		return excused
	case r.Kind == News && p.guessed, r.Kind == Manifest && (r.Seq >= p.made() || p.Timetable.Bygone(r.Seq)):
		return excused
	}
	return lacking
}

// take checks a body, and keeps what is new in it.
func (p *Parent) take(now mesh.Time, r request, body []byte) verdict {
	switch r.Kind {
	case Manifest:
		return p.takeManifest(now, r.Seq, body)
	case News:
		e, err := DecodeNews(body)
		if err != nil || r.from == nil {
			return wrong
		}
		return p.takeNews(now, r.from, e)
	case Time:
		t, err := DecodeReading(body)
		if err != nil || r.from == nil {
			return wrong
		}
		p.Clock.ObserveRange(r.from.voter, r.at, now, t.Clock, t.Earliest, t.Latest)
		if !p.Window.IsOpen() { // otherwise it waits for the manifest, which shows whether the numbers have jumped
			p.Timetable.Hear(now, t.Newest)
		}
		return p.takeNews(now, r.from, t.News)
	}
	return p.takeBlocks(r, body)
}

func (p *Parent) takeManifest(now mesh.Time, seq uint32, body []byte) verdict {
	m, err := p.Verifier.Open(body)
	if err != nil || m.Seq != seq {
		return wrong
	}
	next, _ := p.Window.Span()
	if seq < next || p.Window.Slot(seq) != nil {
		return useless
	}
	p.AddManifest(now, m)
	if p.Window.Slot(seq) == nil { // the numbers have jumped, and the window has yet to follow
		return useless
	}
	if p.Window.Newest() == m {
		p.manifestAt = now
	}
	return gained
}

func (p *Parent) takeBlocks(r request, body []byte) verdict {
	slot := p.Window.Slot(r.Seq)
	if r.To > 0 && len(body) == r.whole {
		body = body[r.From:r.To]
	}
	if len(body) != r.size {
		return wrong
	} else if slot == nil {
		return useless
	} else if p.stats.Twice += slot.Bytes(r.pieces & slot.Have); r.pieces&^slot.Have == 0 {
		return useless
	}
	for piece := range r.pieces.All() {
		part := body[:slot.Len(piece)]
		body = body[len(part):]
		if slot.Have.Has(piece) {
			continue
		}
		block := p.Verifier.Join(slot.Manifest, piece, [][]byte{part})
		if !p.Verifier.Check(slot.Manifest, piece, block) {
			return wrong
		}
		p.Window.Put(r.Seq, piece, block)
	}
	return gained
}

func (p *Parent) takeNews(now mesh.Time, from *source, e Edition) verdict {
	if e.Next > stream.MaxSeq || p.Read(now, e) != nil {
		return wrong
	}
	p.named, p.namer, p.newsAt = e.Next, from, now
	if p.current(now, e) {
		from.askedNews(0)
		return informed
	}
	other := p.roster.informant(now, func(s *source) bool { return s != from && s.allows(now, signedLane, Object{}) })
	if other != nil && other.vain <= now-distrust && p.Clock.Known() {
		p.newsDue = now // there may be only just time to renew a notice
	}
	return informed
}

// current reports whether the news accounts for the present: by a notice that is not yet due for renewal, or by a segment that is not overdue.
func (p *Parent) current(now mesh.Time, e Edition) bool {
	newest := p.Window.Newest()
	return p.Clock.Known() && e.Notice.At/2+e.Notice.Until/2 > p.Clock.Earliest(now) ||
		newest != nil && e.Next >= newest.Seq && now-p.manifestAt < 3*newest.Format.Segment/2
}
