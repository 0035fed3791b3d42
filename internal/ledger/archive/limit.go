package archive

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/programme"
)

// A file takes a whole number of blocks, of usually this size.
const blockLen = 4096

func blocks(size int64) int64 { return (size + blockLen - 1) / blockLen * blockLen }

// ranks divides every number of every broadcast into lots, in the order that the limit takes them:
// untitled video before any match, and of each the oldest first. It needs the lock.
func (a *Archive) ranks() []lot {
	untitledOf := map[Label]Spans{}
	for label, s := range a.shelves {
		untitledOf[label] = s.catalogue.untitled()
	}
	var untitled, titled []lot
	for _, l := range a.byAge() {
		untitled = append(untitled, lot{l.label, l.Among(untitledOf[l.label])})
		titled = append(titled, lot{l.label, l.Without(untitledOf[l.label])})
	}
	return append(untitled, titled...)
}

// byAge divides every number into lots, the oldest first. It goes by matches, since a restored origin may resume a broadcast after a later one.
func (a *Archive) byAge() (lots []lot) {
	var all []period
	for _, label := range slices.Sorted(maps.Keys(a.shelves)) {
		all = append(all, a.periods(label)...)
	}
	slices.SortStableFunc(all, func(p, q period) int { return cmp.Compare(p.ended, q.ended) })
	for _, p := range all {
		if last := len(lots) - 1; last >= 0 && lots[last].label == p.label {
			lots[last].Spans[0].Last = p.Last
		} else {
			lots = append(lots, lot{p.label, Spans{p.Span}})
		}
	}
	return lots
}

// period is a match, with the numbers before it that are of no other, or else all that follow the last.
type period struct {
	label Label
	Span
	ended mesh.Time
}

// periods returns a broadcast's, in order. The current one's last is the newest of all.
func (a *Archive) periods(label Label) (all []period) {
	c := a.shelves[label].catalogue
	if label == a.cfg.Current && a.hasLaterThan(c.Last.Due) { // a clock is wrong, or has been
		return []period{{label, All, mesh.Never}}
	}
	next, ended := All.First, mesh.Time(0)
	for _, m := range c.Programme().Matches {
		if m.State == programme.Ended && m.Last >= next && m.Last < All.Last {
			ended = max(ended, m.End)
			all, next = append(all, period{label, Span{next, m.Last}, ended}), m.Last+1
		}
	}
	if ended = max(ended, c.Last.Due); label == a.cfg.Current {
		ended = mesh.Never
	}
	return append(all, period{label, Span{next, All.Last}, ended})
}

func (a *Archive) hasLaterThan(t mesh.Time) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(a.shelves)), func(s *shelf) bool { return s.catalogue.Last.Due > t })
}

// nextToGo returns the segment that the limit would take first, and the lots that rank no higher, with it at their end. It needs the lock.
func (a *Archive) nextToGo() (s *shelf, seq uint32, below []lot) {
	for _, rank := range a.ranks() {
		if held := a.shelves[rank.label].files.Among(rank.Spans); len(held) > 0 {
			return a.shelves[rank.label], held[0].First, append(below, lot{rank.label, rank.Within(Span{1, held[0].First})})
		}
		below = append(below, rank)
	}
	return nil, 0, nil
}

// trim deletes segments until the archive is within its limit. It is the only place where video is deleted.
func (a *Archive) trim() error {
	for {
		var s *shelf
		var seq uint32
		var below []lot
		a.locked(func() {
			if a.scanned && a.cfg.Limit > 0 && a.used > a.cfg.Limit {
				s, seq, below = a.nextToGo()
			}
		})
		if s == nil {
			return nil
		}
		size := s.size(seq)
		err := os.Remove(s.file(seq))
		if err != nil && !os.IsNotExist(err) {
			return err
		}
		os.Remove(filepath.Dir(s.file(seq))) // which fails until it is empty
		a.locked(func() {
			a.used, a.trimmed, a.scanned = a.used-size, true, a.scanned && err == nil // or somebody else has been deleting
			s.files.Remove(seq)
			s.sound.Remove(seq)
			s.damaged.Remove(seq)
			for _, l := range below {
				a.shelves[l.label].dropped = a.shelves[l.label].dropped.With(l.Spans)
			}
		})
	}
}
