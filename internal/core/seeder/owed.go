package seeder

// Liars can be so many that an honest child's turns come to only a small part of the base.
// So some are owed all of it, whatever anyone else says. One honest child among those is enough for the mesh.

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
)

const (
	// owedShare is the part of the upload that it takes if those who are owed the base go on claiming as they have.
	// They may all be liars, and the rest must leave each of the others a useful turn.
	owedShare = 1.0 / 3
	// An origin that could not owe leastOwed has too few copies to risk any so.
	leastOwed = 4
)

// owable returns how many children can be owed the base, if each claims the whole of it.
func (s *Seeder) owable() int {
	if places := int(owedShare * s.line.upload / s.cfg.Format.Rate(1)); places >= leastOwed {
		return places
	}
	return 0
}

// offerWhatIsOwed offers each late block of the base to all who need it, of as many children as can be owed it.
// They are those who came first, which cannot be claimed, and no more of a source than it counts for.
// Each fills only as much of a place as it claims, since those whom the mesh feeds may be ahead of some that it cannot.
//
// An origin too small for that owes only its eldest child, and only a block that is stranded. Further copies would go
// in turn to those who have claimed least, and who could not pass them on either.
func (s *Seeder) offerWhatIsOwed(now mesh.Time) {
	places, f := float64(s.owable()), s.cfg.Format
	if s.lagging == 0 {
		return
	}
	children, small := slices.SortedStableFunc(slices.Values(s.server.Children()), bySince), places == 0
	if small && s.eldest != nil {
		children, places = []*serving.Child{s.eldest}, 1
	}
	seated := map[mesh.Source]int{}
	for _, c := range children {
		if c.Aim == 0 || c.Throttled {
			continue
		}
		if seated[c.Source]++; c.Source != 0 && seated[c.Source] > s.sources.quota {
			continue
		}
		if places < 1 {
			return
		}
		places -= min(c.Claimed*c.Weight*f.Segment.Seconds()/f.Delay.Seconds(), 1)
		for i := 0; i < len(s.seeds) && s.seeds[i].late; i++ {
			sd := &s.seeds[i]
			// All need a backlog, and all of it to the first few who are back would keep the next from everyone.
			// So it is owed only to those who stayed through the outage, and while it has time to spread.
			if sd.Backlog && (c.Since > sd.due-f.Delay || sd.due-now < spreadTime) {
				continue
			}
			var owed stream.Set
			for piece := range sd.wants(c).All() {
				if s.credit > 0 && (!small || sd.stranded(s.server.Children(), piece)) {
					owed |= stream.Only(piece)
					sd.claim(c, piece)
					s.credit -= sd.offered(now, c, piece)
				}
			}
			if owed != 0 {
				s.offer(now, c, sd.seq, owed)
			}
		}
	}
}

// stranded reports whether a block has gone only to children who say themselves that they cannot send a whole base.
func (sd *seed) stranded(children []*serving.Child, piece int) bool {
	return sd.Copies(piece) >= safeCopies && !slices.ContainsFunc(children, func(c *serving.Child) bool {
		return c.Upload >= sd.Format.Rate(1) && c.Offer(sd.seq).Pieces.Has(piece)
	})
}
