package ledger

import (
	"slices"

	"layermesh/internal/core/mesh"
)

// Catching up finds all that was committed only while a minority of the disks are old. A disk that is blank or a copy gives itself away,
// so a majority of such disks can be noticed. The first of those members then puts the log that it takes in doubt, as one origin would its own.
// It does so under a new epoch, to which the others yield, and the rest of them wait for it.

// mayTake reports whether this member may go on to take the fullest log, and notes whether that is to be doubted.
// One that has never run is blank of right, but only a log that is no copy can vouch for that.
func (c *catchUp) mayTake(self string, answers map[string]*beacon, fullest *beacon) bool {
	suspects := slices.DeleteFunc(slices.Clone(fullest.Members), func(address string) bool {
		return answers[address] == nil || !answers[address].Suspect || !fullest.Suspect && slices.Contains(fullest.Novices, address)
	})
	c.doubts = len(suspects) >= majority(fullest.Members)
	return !c.doubts || suspects[0] == self
}

// settled returns the novices that are running. The next entry says so.
func (ps peers) settled(now mesh.Time, self string, novices []string) (all []string) {
	for _, address := range novices {
		if address == self || ps.running(now, []string{address}) > 0 {
			all = append(all, address)
		}
	}
	return all
}

// putInDoubt does that to a log that has been taken.
func (b *book) putInDoubt() {
	s := b.tip()
	s.suspect()
	s.Epoch++
	b.restart(s, b.last()+1, b.lastTerm())
}

// fuller returns the address of one that is in touch, and whose log is further on than a position, or "".
func (ps peers) fuller(now mesh.Time, than position) string {
	for _, address := range ps.addresses() {
		if ps.inTouch(now, address) && ps[address].Log.compare(than) > 0 {
			return address
		}
	}
	return ""
}
