package fetch

import (
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/core/xp"
)

var (
 xFed = int(xp.K("fed", 0))
	xEarned, xShare = int(xp.K("earned", 16)), xp.K("share", mostStanding)
	sMade, sLate, sAge, sDue, sCame, sLane, sPlain = xp.C("S.made"), xp.C("S.late"), xp.C("S.age"), xp.C("S.due"), xp.C("S.came"), xp.C("S.lane"), xp.C("S.plain")
	xEarly, xAge, xLate = int(xp.K("early", 1)), xp.K("sage", standingAge), xp.K("late", lateShare)
	cEmpty, cHeld, cAsked, cKnown, cFirst = xp.C("A.empty"), xp.C("A.held"), xp.C("A.asked"), xp.C("A.known"), xp.C("A.first")
	cLed, cRide, cBlocks                  = xp.C("A.led"), xp.C("A.rides"), xp.C("blocks")
	cBare                                 = xp.C("R.bare")
)

func (f *Fetcher) countAdvert(i int, m *wire.Advert) {
	if !f.Lone {
		cRide.Add(1)
		return
	}
	var lacks, unasked, first stream.Set
	for _, h := range m.Holdings {
		if !f.Window.Contains(h.Seq) {
			continue
		}
		p := h.Pieces &^ f.Window.Elsewhere(h.Seq)
		if slot := f.Window.Slot(h.Seq); slot != nil {
			p &= slot.Upto(f.Window.Aim(h.Seq)) &^ slot.Have
		}
		lacks |= p
		if len(f.outlook) > 0 {
			p &^= f.outlook.at(h.Seq).open
		}
		unasked |= p
		first |= p &^ f.Window.Offered(h.Seq)
		if p != 0 {
			f.subscriptions[i].lone = wire.Holding{Seq: h.Seq, Pieces: p}
		}
	}
	switch {
	case len(m.Holdings) == 0:
		cEmpty.Add(1)
	case lacks == 0:
		cHeld.Add(1)
	case unasked == 0:
		cAsked.Add(1)
	case first == 0:
		cKnown.Add(1)
	default:
		cFirst.Add(1)
	}
}

func (f *Fetcher) countRequest(i int, m *wire.Request) {
	s := &f.subscriptions[i]
	if len(m.Wants) == 0 {
		cBare.Add(1)
	}
	for _, w := range m.Wants {
		if cBlocks.Add(1); w.Seq == s.lone.Seq && s.lone.Pieces.Has(w.Piece) {
			cLed.Add(1)
			s.lone = wire.Holding{}
		}
	}
}
