package ledger

import (
	"cmp"
	"maps"
	"slices"
)

// A group that has lost every disk begins a new log, whose terms and epochs start again. A log from before that, on a retired machine
// or in a backup, would seem the fuller. So each log has a lineage, drawn when it is begun, and logs are compared only within one.

// foreign reports whether two logs were begun apart.
func (p position) foreign(q position) bool { return p.Last > 0 && q.Last > 0 && p.Lineage != q.Lineage }

// successors returns the members of a group that is at work and counts this one among them, if none that it knows of has a log.
// Those may all have been replaced. A retired machine never leads, so it is not taken for one of these.
func successors(answers map[string]*beacon, known []string, self string) []string {
	if slices.ContainsFunc(known, func(address string) bool { return answers[address] != nil && answers[address].Log.Last > 0 }) {
		return nil
	}
	for _, address := range slices.Sorted(maps.Keys(answers)) {
		if a := answers[address]; a.Leads && slices.Contains(a.Members, self) && enough(answers, a.Members, a.Term) {
			return a.Members
		}
	}
	return nil
}

// keepToLineage leaves among the answers only logs of the lineage that most of the known members have. The holder of another counts as blank,
// or if it is still running on that, as not having answered. An origin that knows of no other member heeds anyone, since it may have grown into a group.
func keepToLineage(answers map[string]*beacon, known []string) {
	anyone := len(slices.Compact(known)) <= 1
	var logs []position
	holders := map[uint64]int{}
	for address, a := range answers {
		if a.Log.Last > 0 && (anyone || slices.Contains(known, address)) {
			logs = append(logs, a.Log)
			holders[a.Log.Lineage]++
		}
	}
	chosen := slices.MaxFunc(append(logs, position{}), func(p, q position) int {
		return cmp.Or(holders[p.Lineage]-holders[q.Lineage], p.compare(q), cmp.Compare(p.Lineage, q.Lineage))
	})
	for address, a := range answers {
		if chosen.Last > 0 && !a.Log.foreign(chosen) {
			continue
		} else if a.Running {
			delete(answers, address)
		} else {
			answers[address] = &beacon{New: a.New, OffAir: a.OffAir, Suspect: true}
		}
	}
}

// supplanted reports whether so many of a log's members have another that it can have no majority.
func (ps peers) supplanted(own position, members []string) bool {
	left := len(members)
	for _, address := range members {
		if p := ps[address]; p != nil && p.Log.foreign(own) {
			left--
		}
	}
	return left < majority(members)
}
