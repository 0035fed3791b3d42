package roster

import (
	"crypto/rand"
	"maps"
	"slices"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// lease ties the secrets that relays are given to the relays that may have them. It is in the log beside the list of servers.
type lease struct {
	// Salt goes into those secrets. It is drawn afresh whenever a relay ceases to be the operator's, so none comes round again.
	Salt string
	Keys map[uint64][]string // each member's relay_keys, by its ID
}

// list follows a change to the list of servers. A log that has had none may have forgotten some.
func (l *lease) list(from ledger.Bulletin, next servers.List) {
	if from.Version == 0 || lost(readDraft(from).list.Addresses(servers.Relay), next.Addresses(servers.Relay)) {
		l.Salt = rand.Text()
	}
}

// name notes the keys by which one of the members believes relays that are not listed.
func (l *lease) name(members servers.List, own uint64, keys []string) {
	next := map[uint64][]string{}
	for _, m := range members.Servers {
		if named := l.Keys[m.ID]; len(named) > 0 && m.ID != own {
			next[m.ID] = named
		}
	}
	if len(keys) > 0 {
		next[own] = keys
	}
	all := func(keys map[uint64][]string) []string { return slices.Concat(slices.Collect(maps.Values(keys))...) }
	if lost(all(l.Keys), all(next)) {
		l.Salt = rand.Text()
	}
	l.Keys = next
}

// lost reports whether any holder is no longer one.
func lost(before, after []string) bool {
	return slices.ContainsFunc(before, func(holder string) bool { return !slices.Contains(after, holder) })
}

// Lease returns the relays that are listed, and what makes their secrets differ from those of any earlier ones.
func (r *Roster) Lease() (relays []string, salt string) {
	d := readDraft(r.ledger.Bulletin(stream.Servers))
	return d.list.Addresses(servers.Relay), d.memo.Lease.Salt
}
