package roster

import (
	"cmp"
	"maps"
	"slices"

	"layermesh/internal/core/servers"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/decision"
)

// The list in the terms of package decision. Each tracker and relay is a subject, whose value is listed or empty.
const (
	listed = "listed"

	cdnSubject    = "cdn"    // its value is the address
	doubtsSubject = "doubts" // the ledger's count of them
)

// subject names a tracker or relay in the same way for every channel.
func subject(s servers.Server) string {
	role := "tracker "
	if s.Role == servers.Relay {
		role = "relay "
	}
	return role + lineup.Address(s.Address, lineup.Main)
}

func isMember(s servers.Server) bool { return s.Role == servers.Member }

// stamp is the rest of a decision, whose value is in the list.
type stamp struct {
	At    uint64
	Whole bool `json:",omitzero"` // as in [Decision]
}

// decided returns all that has been decided.
func (d *draft) decided() decision.Set {
	all := decision.Set{}
	for name, s := range d.memo.Decided {
		all[name] = decision.Decision{At: s.At}
	}
	for _, s := range slices.Concat(d.memo.Commanded.Servers, d.memo.Dropped.Servers) {
		all[subject(s)] = decision.Decision{At: d.memo.Decided[subject(s)].At}
	}
	for name, setting := range valuesOf(d.list) {
		all[name] = decision.Decision{Value: setting.Value, At: d.memo.Decided[name].At}
	}
	return all
}

// valuesOf returns what a list says of each subject.
func valuesOf(l servers.List) map[string]decision.Setting {
	all := map[string]decision.Setting{}
	for _, s := range without(l, isMember).Servers {
		all[subject(s)] = decision.Setting{Value: listed}
	}
	if l.CDN != "" {
		all[cdnSubject] = decision.Setting{Value: l.CDN}
	}
	return all
}

// next returns the stamp of a decision that is being made.
func (d *draft) next(name string, whole bool) stamp {
	return stamp{decision.Decision{At: max(d.memo.Decided[name].At, d.from.Version)}.Next(d.now), whole}
}

func (d *draft) stamp(name string, s stamp) {
	next := map[string]stamp{}
	maps.Copy(next, d.memo.Decided)
	next[name] = s
	d.memo.Decided = next
}

// set lists a server, or takes it off the list.
func (d *draft) set(s servers.Server, isListed bool) {
	if !isListed {
		d.list = without(d.list, same(s))
	} else if !has(d.list, s) {
		d.list = with(d.list, s)
	}
}

// command does that in a way which no setting undoes.
func (d *draft) command(s servers.Server, isListed bool, when stamp) {
	d.set(s, isListed)
	d.stamp(subject(s), when)
	d.memo.Commanded = with(d.memo.Commanded, s)
	d.memo.Withheld = without(d.memo.Withheld, same(s))
}

// takeEdits makes the changes to this member's settings that are later than any decision, and leaves those that a command has named.
func (r *Roster) takeEdits(d *draft, st ledger.Status) {
	var later map[string]string
	disputed := func(name, value string) bool { return d.bringsBack(name, value) && !d.allSay(name, value, st) }
	harmless := func(name, value string) bool { // no command names a CDN, so the settings must always be able to
		return (name == cdnSubject || !d.bringsBack(name, value)) && d.allSay(name, value, st)
	}
	later, d.overruled = r.witness.Judge(d.decided(), r.said(), disputed, harmless)
	if address, edited := later[cdnSubject]; edited {
		d.list.CDN, d.memo.Dropped.CDN = address, d.list.CDN
		d.stamp(cdnSubject, d.next(cdnSubject, false))
		delete(later, cdnSubject)
	}
	inDoubt := !r.witness.HasSeen(doubtsOf(st), doubtsSubject)
	for _, s := range slices.Concat(r.settings.Servers, without(d.list, isMember).Servers, d.memo.Commanded.Servers) {
		name := subject(s)
		value, edited := later[name]
		delete(later, name)
		switch wanted := value == listed; {
		case !edited:
		case has(d.memo.Commanded, s) && wanted != has(d.list, s):
			d.overruled = append(d.overruled, name)
		case has(d.memo.Commanded, s):
		case wanted && inDoubt && s.Role == servers.Relay:
			d.withhold(s)
		default:
			d.edit(s, wanted, d.next(name, r.common[s.Role]))
		}
	}
	for name := range later { // which are off the list already
		d.stamp(name, d.next(name, false))
	}
}

// bringsBack reports whether a value is one that a decision has taken away.
func (d *draft) bringsBack(name, value string) bool {
	last, is := d.decided()[name]
	wasRemoved := is && last.Value == "" || name == cdnSubject && value == d.memo.Dropped.CDN
	return wasRemoved && value != "" && value != last.Value
}

func (d *draft) edit(s servers.Server, isListed bool, when stamp) {
	d.set(s, isListed)
	d.stamp(subject(s), when)
	if !isListed {
		d.memo.Dropped = with(d.memo.Dropped, s)
	}
}

func doubtsOf(st ledger.Status) decision.Set {
	if st.Doubts == 0 {
		return nil
	}
	return decision.Set{doubtsSubject: {At: uint64(st.Doubts)}}
}

// takeUndecided lists what any member's settings have, if nothing has ever been decided of it.
// That is how a first list is made, and how one comes back that a member of release 0.4 could not read, and so emptied.
func (d *draft) takeUndecided(st ledger.Status) {
	for _, id := range slices.Sorted(maps.Keys(d.memo.Settings)) {
		own, decided := d.memo.Settings[id], d.decided()
		if _, is := decided[cdnSubject]; !is && own.CDN != d.memo.Dropped.CDN {
			d.list.CDN = own.CDN
		}
		for _, s := range own.Servers {
			switch _, is := decided[subject(s)]; {
			case is:
			case s.Role == servers.Relay && st.Doubts > 0:
				d.withhold(s)
			case s.Role != servers.Relay || st.Last.Seq == 0 || d.allSay(subject(s), listed, st):
				d.set(s, true)
			default: // releases up to 0.5 forgot a relay once no settings had it, so these may be old ones
				d.overruled = append(d.overruled, subject(s))
			}
		}
	}
}

// allSay reports whether every member's settings give a subject one value.
func (d *draft) allSay(name, value string, st ledger.Status) bool {
	lacks := func(own servers.List) bool { return valuesOf(own)[name].Value != value }
	return len(d.memo.Settings) == len(st.Members) && !slices.ContainsFunc(slices.Collect(maps.Values(d.memo.Settings)), lacks)
}

func (r *Roster) said() decision.Settings {
	return decision.Settings{Values: valuesOf(r.settings), Written: r.written}
}

// witnessed notes a draft that the ledger has confirmed.
func (r *Roster) witnessed(d draft) error {
	if d.memo.Carried != nil || !has(d.list, r.own) { // its edits have yet to be judged
		return nil
	}
	seen := d.decided()
	maps.Copy(seen, d.doubts)
	return r.witness.Saw(seen, r.said(), r.edited)
}

// Decision is the last command or edit about a tracker or relay, in a form that another channel can take.
type Decision struct {
	Role     servers.Role
	Address  string // with no channel's path
	Listed   bool   `json:",omitzero"`
	Withheld bool   `json:",omitzero"` // it waits for a command
	At       uint64 `json:",omitzero"` // in milliseconds, or 0 if it is from release 0.5 or before
	Whole    bool   `json:",omitzero"` // it is for every channel of the origin
	Edited   bool   `json:",omitzero"` // it is an edit of the settings, and so for those that have none of their own
}

// Decisions returns those in the signed list.
func (r *Roster) Decisions() (all []Decision) {
	d := r.signed()
	named := d.memo.Commanded
	for _, s := range slices.Concat(d.memo.Dropped.Servers, without(d.list, isMember).Servers) {
		if d.memo.Decided[subject(s)].At != 0 {
			named = with(named, s)
		}
	}
	for _, s := range named.Servers {
		when := d.memo.Decided[subject(s)]
		all = append(all, Decision{
			Role: s.Role, Address: lineup.Address(s.Address, lineup.Main), Listed: has(d.list, s), Withheld: has(d.memo.Withheld, s),
			At: when.At, Whole: when.Whole, Edited: !has(d.memo.Commanded, s),
		})
	}
	return all
}

func (r *Roster) ofOrigin() []Decision {
	if r.Origin == nil {
		return nil
	}
	return r.Origin()
}

func (r *Roster) server(c Decision) servers.Server {
	return servers.Server{Role: c.Role, Address: r.address(c.Address)}
}

func (r *Roster) address(server string) string {
	return lineup.Address(server, cmp.Or(r.channel, lineup.Main))
}

// takeOrigins repeats the other channels' decisions that are later than this one's, and would change something.
// One that would leave this channel no tracker, or too many servers, waits until another has made room for it.
func (r *Roster) takeOrigins(d *draft, st ledger.Status) {
	for _, c := range slices.Concat(r.ofOrigin(), r.ofOrigin()) {
		next := *d
		changed := c.Edited && r.takeEdit(&next, c, st) || !c.Edited && r.takeCommand(&next, c)
		if !changed || canBeJoined(d.list) && !canBeJoined(next.list) {
			continue
		} else if _, err := d.list.Revise(next.list); err == nil {
			*d = next
		}
	}
}

func canBeJoined(l servers.List) bool { return len(l.Addresses(servers.Member, servers.Tracker)) > 0 }

// takeCommand reports whether it has changed anything.
func (r *Roster) takeCommand(d *draft, c Decision) bool {
	s := r.server(c)
	own, named := d.memo.Decided[subject(s)].At, has(d.memo.Commanded, s)
	if named && own == 0 && c.Listed { // a command with no date may have been the last thing to change the list, or the one that it came from
		own = max(d.from.Version, r.carried.Version)
	}
	agrees := named && c.Listed == has(d.list, s) && c.Withheld == has(d.memo.Withheld, s)
	if agrees || c.At <= own && (named || own > 0) {
		return false
	}
	if d.command(s, c.Listed, stamp{c.At, c.Whole}); c.Withheld {
		d.memo.Withheld = with(d.memo.Withheld, s)
	}
	return true
}

// takeEdit is takeCommand for an edit of the top of the file. This channel may never see that itself: it may be new, or have been off
// until the member was rebuilt, or until the edit was undone. Only what every member's settings have is brought back.
func (r *Roster) takeEdit(d *draft, c Decision, st ledger.Status) bool {
	s := r.server(c)
	if !r.common[c.Role] || has(d.memo.Commanded, s) || c.At <= d.memo.Decided[subject(s)].At {
		return false
	}
	isSet := slices.ContainsFunc(slices.Collect(maps.Values(d.memo.Settings)), func(own servers.List) bool { return has(own, s) })
	changes := has(d.list, s) || isSet && !has(d.memo.Dropped, s)
	if c.Listed {
		changes = !has(d.list, s) && has(d.memo.Dropped, s) && d.allSay(subject(s), listed, st) && r.witness.HasSeen(doubtsOf(st), doubtsSubject)
	}
	if changes {
		d.edit(s, c.Listed, stamp{c.At, c.Whole})
	}
	return changes
}
