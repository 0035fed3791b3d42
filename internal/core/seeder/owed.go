package seeder

// Every other offer goes by what the children say between them, and liars can be most of the children.
// So some are owed the base, whatever anyone else says. One honest child among those is enough for the mesh.

import (
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// owedShare is the part of the upload that it would take if all who are owed the base claimed the whole of it.
const owedShare = 0.65

// offerWhatIsOwed offers each late block of the base to all who need it, of as many children as can be owed it.
// They are those who came first, which cannot be claimed, and no more of a source than it counts for.
func (s *Seeder) offerWhatIsOwed(now mesh.Time) {
	places := int(owedShare * s.cfg.Upload / s.cfg.Format.Rate(1))
	if s.lagging == 0 || places < leastChildren { // so few could all be liars, and would take the base from the rest
		return
	}
	seated := map[mesh.Source]int{}
	for _, c := range s.server.Children() { // in order of coming
		if c.Aim == 0 || c.Throttled {
			continue
		}
		if seated[c.Source]++; c.Source != 0 && seated[c.Source] > s.sources.quota {
			continue
		}
		if places--; places < 0 {
			return
		}
		for i := 0; i < len(s.seeds) && s.seeds[i].late; i++ {
			sd := &s.seeds[i]
			o := c.Offer(sd.seq)
			var owed stream.Set
			for piece := range (o.Needed & sd.blocks() & sd.Upto(1) &^ o.Pieces).All() {
				if s.credit > 0 {
					owed |= stream.Only(piece)
					s.credit -= sd.offered(now, c, piece)
				}
			}
			if owed != 0 {
				s.offer(now, c, sd.seq, owed)
			}
		}
	}
}
