package roster

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/origin/decision"
	"layermesh/internal/programs/origin/folder"
)

// A new broadcast goes on from the last one's decisions. Each member brings what its own ledger of that one has, and the latest is taken
// once all have. If most of those ledgers are copies or are missing, a later decision may have been lost, and so the safe value is taken.

// commanded is what a member brings. The fields that are not optional are also the contents of the [folder.CommandedFile].
type commanded struct {
	Named, Added servers.List
	Dropped      servers.List `json:",omitzero"`
	Version      uint64       // of the list that it was taken from, or of a later bulletin

	Decided map[string]stamp `json:",omitzero"`
	Others  decision.Set     `json:",omitzero"` // that are not about the list
	Members int              `json:",omitzero"` // how many the broadcast had
	// Of the members that have had their say, Had have had an earlier broadcast, and Sound have its original ledger.
	Had, Sound int `json:",omitzero"`
}

// Past is a member's ledger of the broadcast before.
type Past struct {
	ledger.Remains
	Others decision.Set // the decisions in its other bulletins
}

// Last returns the latest ledger in a channel's folder that got as far as a list, apart from one broadcast's, or else the zero value.
// It is that too if the last broadcast's ledger has gone, since an earlier one's decisions may have been undone.
func Last(data, but string) ledger.Remains {
	own := folder.Peek(data)
	last := decision.Open(decision.Place{Folder: own}, noteFile).Broadcast()
	if last != "" && !own.Has(filepath.Join(folder.BroadcastsDir, last, ledger.HeadFile)) {
		return ledger.Remains{}
	}
	entries, _ := os.ReadDir(filepath.Join(data, folder.BroadcastsDir)) // the broadcast's own ledger reports that
	saved := map[string]time.Time{}
	for _, entry := range entries {
		path := filepath.Join(data, folder.BroadcastsDir, entry.Name())
		if info, err := os.Stat(filepath.Join(path, ledger.HeadFile)); err == nil && entry.Name() != but {
			saved[path] = info.ModTime()
		}
	}
	latestFirst := func(a, b string) int { return cmp.Or(saved[b].Compare(saved[a]), cmp.Compare(a, b)) }
	damaged := false
	for _, path := range slices.SortedFunc(maps.Keys(saved), latestFirst) {
		remains, err := ledger.PeekRemains(store.Peek(path))
		if damaged = damaged || err != nil; hasList(remains) {
			remains.Original = remains.Original && !damaged
			return remains
		}
	}
	return ledger.Remains{}
}

func hasList(remains ledger.Remains) bool {
	d := readDraft(remains.Bulletin(stream.Servers))
	return d.from.Version != 0 && d.memo.Carried == nil
}

// Inherit gives the roster what this member brings, in place of a [folder.CommandedFile] that is no later.
func (r *Roster) Inherit(p Past) {
	if !hasList(p.Remains) {
		return
	}
	d := r.read(p.Bulletin(stream.Servers))
	if !p.Fetched {
		r.assume(d)
	}
	own := d.toCarry()
	own.Version = max(own.Version, p.Bulletin(stream.Tracks).Version)
	own.Had, own.Members, own.Others = 1, len(d.memo.Settings), decision.Set{}
	maps.Copy(own.Others, d.memo.Inherited)
	maps.Copy(own.Others, p.Others)
	if p.Original && p.Doubts <= d.memo.Doubts {
		own.Sound = 1
	}
	if r.carried.Version > own.Version { // a later broadcast's ledger has gone
		r.carried.Had = 1
		return
	}
	r.carried = own
}

// toCarry leaves out what was listed only because some settings had it, since those speak again.
func (d *draft) toCarry() commanded {
	added := without(d.list, func(s servers.Server) bool {
		return isMember(s) || !has(d.memo.Commanded, s) && d.memo.Decided[subject(s)].At == 0
	})
	if d.memo.Decided[cdnSubject].At == 0 {
		added.CDN = ""
	}
	dropped := without(d.memo.Dropped, func(s servers.Server) bool { return has(d.list, s) })
	if dropped.CDN == d.list.CDN {
		dropped.CDN = ""
	}
	return commanded{Named: d.memo.Commanded, Added: added, Dropped: dropped, Version: d.from.Version, Decided: d.memo.Decided}
}

// bring adds a member's say.
func (d *draft) bring(own commanded) {
	latest := *d.memo.Carried
	had, sound := latest.Had+own.Had, latest.Sound+own.Sound
	if own.Version > latest.Version || own.Version == latest.Version && own.Members >= latest.Members { // only a ledger says that
		latest = own
	}
	latest.Had, latest.Sound = had, sound
	d.memo.Carried = &latest
}

// inherit repeats the last broadcast's decisions, except for the servers that a command has named since.
// It reports whether they are in doubt.
func (d *draft) inherit(members int) (inDoubt bool) {
	c := *d.memo.Carried
	isNamed := func(s servers.Server) bool { return has(d.memo.Commanded, s) }
	for name, when := range c.Decided {
		if _, since := d.memo.Decided[name]; !since {
			d.stamp(name, when)
		}
	}
	for _, s := range without(c.Added, isNamed).Servers {
		d.set(servers.Server{Role: s.Role, Address: s.Address}, true)
	}
	for _, s := range without(c.Named, isNamed).Servers {
		d.set(s, has(c.Added, s))
		d.memo.Commanded = with(d.memo.Commanded, s)
	}
	d.list.CDN = cmp.Or(c.Added.CDN, d.list.CDN)
	d.memo.Dropped, d.memo.Inherited, d.memo.Carried = c.Dropped, c.Others, nil
	members = cmp.Or(c.Members, members)
	if inDoubt = c.Had > 0 && members-c.Sound > members/2; inDoubt {
		d.memo.Inherited = decision.Set{doubtsSubject: {At: decision.Decision{}.Next(d.now)}}
	}
	return inDoubt
}

// Inherited returns what the last broadcast had decided of a subject that is not a server.
func (r *Roster) Inherited(subject string) (h Heritage) {
	d := r.draft()
	h.Pending = d.memo.Carried != nil
	h.Doubted = d.memo.Inherited[doubtsSubject].At
	if d.memo.Inherited == nil && r.carried.Sound > 0 { // a member of release 0.5 has dropped it
		d.memo.Inherited = r.carried.Others
	}
	h.Decision, h.Decided = d.memo.Inherited[subject]
	return h
}

// Heritage is the answer to that.
type Heritage struct {
	decision.Decision
	Decided bool
	Pending bool   // a member has yet to have its say
	Doubted uint64 // when it was found that the last decision may have been lost, or 0
}

// Carry notes in the data folder what commands, and other members' settings, have done to the signed list.
func (r *Roster) Carry(f folder.Folder) error {
	d := r.signed()
	c := commanded{Named: d.memo.Commanded, Added: among(d.memo.Commanded, d.list), Version: d.from.Version}
	c.Dropped = among(d.toCarry().Dropped, r.settings)
	isEmpty := len(c.Named.Servers)+len(c.Dropped.Servers)+len(c.Dropped.CDN) == 0
	if d.from.Memo == nil || d.memo.Carried != nil || isEmpty && !f.Has(folder.CommandedFile) {
		return nil
	}
	text, err := json.Marshal(c)
	return cmp.Or(err, f.Note(folder.CommandedFile, string(text)))
}

// assume stands in for the note that releases up to 0.5 did not keep, by a list on this member's own disk.
func (r *Roster) assume(d draft) {
	was, known := d.memo.Settings[r.own.ID]
	switch all := slices.Collect(maps.Values(d.memo.Settings)); {
	case known:
	case r.listed != nil:
		was = *r.listed
	case len(all) == 1 && r.alone: // it may have changed its address
		was = all[0]
	default:
		return
	}
	seen := d.decided()
	maps.Copy(seen, doubtsOf(ledger.Status{Doubts: d.memo.Doubts}))
	r.witness.Assume(seen, decision.Settings{Values: valuesOf(was)})
}
