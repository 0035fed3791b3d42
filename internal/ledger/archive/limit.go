package archive

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"layermesh/internal/core/mesh"
)

// A file takes a whole number of blocks, of usually this size.
const blockLen = 4096

func blocks(size int64) int64 { return (size + blockLen - 1) / blockLen * blockLen }

// ranks divides every number of every broadcast into lots, in the order that the limit takes them:
// untitled video before any match, and of each the oldest first. It needs the lock.
func (a *Archive) ranks() []lot {
	ended := func(label Label) mesh.Time {
		if label == a.cfg.Current {
			return mesh.Never
		}
		return a.shelves[label].catalogue.Last.Due
	}
	var untitled, titled []lot
	for _, label := range slices.SortedFunc(maps.Keys(a.shelves), func(p, q Label) int { return cmp.Or(cmp.Compare(ended(p), ended(q)), cmp.Compare(p, q)) }) {
		spans := a.shelves[label].catalogue.untitled()
		untitled, titled = append(untitled, lot{label, spans}), append(titled, lot{label, Spans{All}.Without(spans)})
	}
	return append(untitled, titled...)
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
