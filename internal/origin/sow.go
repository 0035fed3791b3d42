package origin

import (
	"slices"
	"time"

	"layermesh/internal/mesh"
	"layermesh/internal/stream"
	"layermesh/internal/supply"
)

const (
	// sowEvery is how often offers are made.
	sowEvery = 25 * time.Millisecond
	// backlog is the queue at which offers stop, and overbooking how much more is
	// offered than can be sent, since children decline what they already have.
	backlog     = 60 * time.Millisecond
	overbooking = 1.8
	// While under fullUse of the uplink is used, up to mostZeal times that is offered:
	// children that have vanished take nothing, and are not forgotten for seconds.
	fullUse  = 0.9
	mostZeal = 4
	// useGain is the weight of one round in the measure of that.
	useGain = 0.05
	// An offer counts as a copy for offerLife. If it has not been taken by then,
	// it counts as declinedWorth of one: the piece may be about already.
	offerLife     = 500 * time.Millisecond
	declinedWorth = 0.35
	// baseFavour is how many copies of the base are sent for each of the other layers.
	// If all the base were being taken late, they would get lateThrift times fewer still:
	// a mesh that is behind needs the next base too, and will finish no other layer.
	baseFavour = 2
	lateThrift = 10
	// askFade is the part of the count of those requests that is forgotten each round.
	askFade = 0.02
	// Until a base block has safeCopies, its first copy and its probes come before
	// every other layer. That matters after an outage, when all of them are behind.
	safeCopies = 3
	// From probeAge of its delay, a piece is offered to one child after another until
	// one declines it (baseProof, for the base), in case all who took it kept it to
	// themselves. These probes rank just behind the first copy of a new piece, and
	// any further offers behind everything, lowest layer first. If a probe has been taken
	// by verdictAge, the child who had the piece first is doubted.
	baseProof  = 3
	probeRank  = 0.9
	spareRank  = 1000
	probeAge   = 0.25
	verdictAge = 0.45
	// doubtGain is the weight of one such verdict. A new child starts at firstDoubt,
	// or a liar would gain by being replaced with another.
	doubtGain  = 0.2
	firstDoubt = 0.4
	// A base block that is still being taken after that is late. It no longer waits for
	// one child at a time, and gets lateFavour times the copies of a young one.
	lateFavour = 6
	// A child may decline for reasons of its own. So an origin with copies to spare
	// asks a second one about the other layers too, after their third copies.
	recheckProof = 2
	recheckRank  = 2.9
)

// seed follows the offers made of one segment's pieces.
type seed struct {
	*supply.Slot
	seq            uint32
	due            mesh.Time
	probed, judged bool
	unwanted       stream.Set // pieces that no further child could be offered, this round
	pieces         [stream.MaxPieces]sowing
}

type sowing struct {
	offers                  int
	last                    mesh.Time // of the latest offer
	first                   mesh.Addr // the child that was offered it before any copy was sent
	atProbe, untakenAtProbe int       // copies, and offers that were not taken
}

// spread ranks a piece for the next offer, lowest first. While the piece is
// young it is the number of copies that are out or on their way.
func (sd *seed) spread(now mesh.Time, piece int) float64 {
	p, copies, base := &sd.pieces[piece], sd.Copies(piece), sd.LayerOf(piece) == 0
	untaken, pending := max(p.offers-copies, 0), now-p.last < offerLife
	declined := untaken - p.untakenAtProbe
	favour, proof := 1.0, 1
	if base {
		favour, proof = baseFavour, baseProof
	}
	rank := 0.0
	switch young := sd.young(piece); {
	case young && pending:
		rank = float64(copies + untaken)
	case young:
		rank = float64(copies) + declinedWorth*float64(untaken)
	case !pending && declined < proof && copies > 0:
		rank = probeRank
	case !pending && declined < recheckProof && copies > 0:
		rank = recheckRank
	case base && declined <= proof && sd.judged:
		return float64(copies+untaken) / favour / lateFavour
	default:
		return spareRank*float64(1+sd.LayerOf(piece)) + float64(p.offers)
	}
	if base && rank < 1 && copies < safeCopies {
		rank-- // ahead of the first copy of any other layer
	}
	return rank / favour
}

// young reports whether a piece is still getting its first copies. After an outage
// the base gets one however old it is, and the rest only while they can be of use.
func (sd *seed) young(piece int) bool {
	return !sd.probed || sd.Copies(piece) == 0 && (sd.LayerOf(piece) == 0 || !sd.judged)
}

func (sd *seed) blocks() stream.Set {
	return sd.Upto(stream.MaxLayers) &^ stream.Only(stream.ManifestPiece)
}

// age probes and judges each segment as it grows old, and drops it when it is due.
func (s *Seeder) age(now mesh.Time) {
	for len(s.seeds) > 0 && s.seeds[0].due < now {
		s.server.Drop(s.seeds[0].seq)
		s.seeds = slices.Delete(s.seeds, 0, 1)
	}
	for i := range s.seeds {
		sd := &s.seeds[i]
		switch age := 1 - float64(sd.due-now)/float64(s.cfg.Format.Delay); {
		case !sd.probed && age > probeAge:
			sd.probed = true
			for piece := range sd.blocks().All() {
				p := &sd.pieces[piece]
				p.atProbe, p.untakenAtProbe = sd.Copies(piece), max(p.offers-sd.Copies(piece), 0)
			}
		case !sd.judged && age > verdictAge:
			sd.judged = true
			s.judge(sd)
		}
	}
}

func (s *Seeder) judge(sd *seed) {
	for piece := range sd.blocks().All() {
		p := &sd.pieces[piece]
		if c := s.server.Child(p.first); c != nil && p.atProbe > 0 {
			c.Doubt += doubtGain * (float64(min(sd.Copies(piece)-p.atProbe, 1)) - c.Doubt)
		}
	}
}

// measure notes how the last round of offers was taken up.
func (s *Seeder) measure() {
	s.use += useGain * (float64(s.up.Sent()-s.sent)/(s.up.Rate()*sowEvery.Seconds()) - s.use)
	s.sent = s.up.Sent()
	s.asks, s.lateAsks = s.asks*(1-askFade), s.lateAsks*(1-askFade)
	for i := range s.seeds {
		sd := &s.seeds[i]
		if s.asks += float64(sd.Asked[0]); sd.judged {
			s.lateAsks += float64(sd.Asked[0])
		}
		sd.Asked[0] = 0
	}
}

// sow makes one round of offers.
func (s *Seeder) sow(now mesh.Time) {
	if s.server.Wait(now) > backlog {
		return
	}
	s.credit = min(s.credit, 0) + overbooking*s.up.Rate()*sowEvery.Seconds()/min(max(s.use/fullUse, 1.0/mostZeal), 1)
	for i := range s.seeds {
		s.seeds[i].unwanted = 0
	}
	for s.credit > 0 {
		sd, piece := s.leastSpread(now)
		if sd == nil {
			return
		}
		c := s.taker(sd, piece)
		if c == nil {
			sd.unwanted |= stream.Only(piece)
			continue
		}
		s.offer(now, c, sd.seq, stream.Only(piece))
		s.credit -= sd.offered(now, piece, c.Addr)
	}
}

// offered notes an offer, and returns the bytes that it can be expected to take. One
// that others have declined is cheap, or proving what is about would idle the uplink.
func (sd *seed) offered(now mesh.Time, piece int, to mesh.Addr) (bytes float64) {
	p, copies := &sd.pieces[piece], sd.Copies(piece)
	if bytes = float64(sd.Len(piece)); sd.probed || now-p.last > offerLife {
		bytes *= float64(copies+1) / float64(p.offers+1)
	}
	if sd.young(piece) {
		p.untakenAtProbe = max(p.offers-copies, 0)
	}
	if p.offers, p.last = p.offers+1, now; copies == 0 {
		p.first = to
	}
	return bytes
}

func (s *Seeder) leastSpread(now mesh.Time) (best *seed, bestPiece int) {
	var least float64
	for i := range s.seeds {
		sd := &s.seeds[i]
		for piece := range (sd.blocks() &^ sd.unwanted).All() {
			spread := sd.spread(now, piece)
			if sd.LayerOf(piece) > 0 && spread > probeRank && spread < spareRank { // neither a first copy nor a probe
				spread *= 1 + lateThrift*s.lateAsks/(s.asks+1)
			}
			if best == nil || spread < least {
				best, bestPiece, least = sd, piece, spread
			}
		}
	}
	return best, bestPiece
}

// taker draws a child that wants a piece and has not been offered it, in
// proportion to merit.
func (s *Seeder) taker(sd *seed, piece int) (chosen *supply.Child) {
	total := 0.0
	for _, c := range s.server.Children() {
		if max(c.Aim, 1) > sd.LayerOf(piece) && !c.Offer(sd.seq).Pieces.Has(piece) {
			weight := s.merit(c)
			if total += weight; s.rng.Float64()*total < weight {
				chosen = c
			}
		}
	}
	return chosen
}
