// Package roster keeps the signed list of a broadcast's servers, and makes the link from it.
package roster

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/direct"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

// listedFile is where, in a broadcast's folder, release 0.3 kept a member's entry of [memo.Settings].
const listedFile = "listed"

// Ledger is where the list is kept.
type Ledger interface {
	Status() ledger.Status
	Bulletin(stream.Topic) ledger.Bulletin
	Amend(ledger.Amendment) error
}

// Roster keeps this member's part of the signed list of servers true, and makes the link from that list.
//
// Each member lists itself, and strikes out those who are no longer members. The operator changes the other servers by command, or in
// the settings. Only what has changed in the settings is applied, and never to a server that a command has named.
type Roster struct {
	// Client calls the trackers and relays.
	Client *http.Client

	key      ed25519.PrivateKey
	url      string // of this origin, for viewers
	own      servers.Server
	template streamlink.Link // with no servers
	settings servers.List
	keys     []string          // as in [settings.Config.RelayKeys]
	listed   *servers.List     // as in the listedFile, if there is one
	blank    bool              // the folder had no ledger at the start
	carried  commanded         // from the last broadcast
	ledger   Ledger            // set once that is running
	direct   *direct.Publisher // or nil

	forgotten atomic.Pointer[forgotten]
}

// memo is how the list came to be. It is in the log beside the list, so no member's restart or old disk can undo a change.
type memo struct {
	Commanded   servers.List            // the servers that a command has added or retired
	Settings    map[uint64]servers.List // each member's, by its ID, as they were last applied
	Dropped     servers.List            `json:",omitzero"` // the servers and the CDN that an edit of one member's settings has taken out, while another's have them
	Unexplained servers.List            `json:",omitzero"` // see [draft.recallCommands]
	Withheld    servers.List            `json:",omitzero"` // see [draft.withhold]
	Doubts      uint32                  `json:",omitzero"` // the ledger's count of them, when that was last done
	Lease       lease
	Carried     *commanded `json:",omitzero"` // the latest that any member has brought from the last broadcast, until all have had their say
}

// commanded is the contents of the commandedFile. It counts only for a log's first list.
type commanded struct {
	Named, Added servers.List
	Dropped      servers.List `json:",omitzero"` // of this member's settings
	Version      uint64       // of the list that it was taken from
}

// readdress makes them a channel's own, if they were another's.
func (c *commanded) readdress(cfg settings.Config) {
	for _, list := range []servers.List{c.Named, c.Added, c.Dropped} {
		for i, s := range list.Servers {
			list.Servers[i].Address = cfg.Address(s.Address)
		}
	}
}

// New checks all that goes into the link. The address is that of this origin's own page and tracker.
func New(cfg settings.Config, b ledger.Config, address string, disk store.FS) (*Roster, error) {
	r := &Roster{Client: http.DefaultClient, key: b.Key, keys: cfg.RelayKeys, template: streamlink.Link{Stream: b.Identity(), ICE: cfg.ICE}}
	var bad error
	parse := func(setting, text string) string {
		parsed, err := streamlink.ParseAddress(text)
		if err != nil && bad == nil {
			bad = fmt.Errorf("check %s: %w", setting, err)
		}
		return parsed
	}
	r.url, r.own = parse("url", address), r.member(cfg.Member)
	if cfg.OwnTracker {
		r.own.Address = r.url
	} else {
		r.own.ForRelays = r.url
	}
	if cfg.Page != "" {
		r.template.Page = parse("page", cfg.Page)
	}
	for _, text := range cfg.Trackers {
		r.settings = with(r.settings, servers.Server{Role: servers.Tracker, Address: parse("trackers", text)})
	}
	for _, text := range cfg.Relays {
		r.settings = with(r.settings, servers.Server{Role: servers.Relay, Address: parse("relays", text)})
	}
	if cfg.CDN != "" {
		r.settings.CDN = parse("cdn", cfg.CDN)
	}
	if err := cmp.Or(bad, requireTickets(cfg, &r.template)); err != nil {
		return nil, err
	}
	if _, err := (servers.List{}).Revise(with(r.settings, r.own)); err != nil {
		return nil, fmt.Errorf("check trackers and relays: %w", err)
	}
	if text, err := folder.Commanded(cfg); err == nil {
		_ = json.Unmarshal(text, &r.carried) // one that is damaged is made again
		r.carried.readdress(cfg)
	}
	_, err := disk.Read(ledger.HeadFile)
	r.blank = err != nil
	if text, err := disk.Read(listedFile); err == nil {
		if was, err := servers.Decode(text); err == nil {
			r.listed = &was
		}
	}
	return r, nil
}

// Follow names the ledger. It must be called before any other method.
func (r *Roster) Follow(l Ledger) { r.ledger = l }

// URL returns this origin's address, for viewers.
func (r *Roster) URL() string { return r.url }

// Bare returns the link with no servers.
func (r *Roster) Bare() streamlink.Link { return r.template }

// OwnLink returns one that names no member but this one, since members never dial each other's trackers.
func (r *Roster) OwnLink(st ledger.Status) streamlink.Link {
	link, _ := r.Link(without(r.Wanted(st), func(other servers.Server) bool { return other.Role == servers.Member && other.ID != r.own.ID }))
	return link
}

// Find returns a member's entry in a list, if it has listed itself.
func (r *Roster) Find(list servers.List, member string) (servers.Server, bool) {
	i := slices.IndexFunc(list.Servers, same(r.member(member)))
	if i < 0 {
		return servers.Server{}, false
	}
	return list.Servers[i], true
}

// IsSettled reports whether the signed list has taken in this member's settings.
func (r *Roster) IsSettled() bool {
	noted, is := readDraft(r.ledger.Bulletin(stream.Servers)).memo.Settings[r.own.ID]
	return is && bytes.Equal(noted.Encode(), r.settings.Encode())
}

// member returns what stands for one in the list, which is public. Its ID gives away nothing of the address.
func (r *Roster) member(address string) servers.Server {
	return servers.Server{Role: servers.Member, ID: binary.BigEndian.Uint64(folder.Derive(r.key, "member "+address)) | 1}
}

// same returns a test for the entries that stand for a server.
func same(s servers.Server) func(servers.Server) bool {
	return func(t servers.Server) bool {
		return s.Role == t.Role && s.ID == t.ID && (s.ID != 0 || s.Address == t.Address && (s.Address != "" || s.Key.Equal(t.Key)))
	}
}

func has(l servers.List, s servers.Server) bool { return slices.ContainsFunc(l.Servers, same(s)) }

// with returns a list that has a server, in its old place if it had one.
func with(l servers.List, s servers.Server) servers.List {
	l.Servers = slices.Clone(l.Servers)
	if i := slices.IndexFunc(l.Servers, same(s)); i >= 0 {
		l.Servers[i] = s
	} else {
		l.Servers = append(l.Servers, s)
	}
	return l
}

func without(l servers.List, gone func(servers.Server) bool) servers.List {
	l.Servers = slices.DeleteFunc(slices.Clone(l.Servers), gone)
	return l
}

// among returns what one list shares with another.
func among(l, other servers.List) servers.List {
	if l.CDN != other.CDN {
		l.CDN = ""
	}
	return without(l, func(s servers.Server) bool { return !has(other, s) })
}

// Current returns the signed list, and its version, which is 0 if there is none yet.
func (r *Roster) Current() (servers.List, uint64) {
	d := readDraft(r.ledger.Bulletin(stream.Servers))
	return d.list, d.from.Version
}

// draft is a list on its way to the log.
type draft struct {
	from      ledger.Bulletin
	list      servers.List
	memo      memo
	overruled []string // the servers for which a change in the settings has yielded to a command
}

// readDraft returns one that changes nothing. What cannot be read is made again.
func readDraft(b ledger.Bulletin) draft {
	d := draft{from: b, memo: memo{Settings: map[uint64]servers.List{}}}
	d.list, _ = servers.Decode(b.Body)
	_ = json.Unmarshal(b.Memo, &d.memo)
	return d
}

// Wanted returns the list as this member would have it.
func (r *Roster) Wanted(st ledger.Status) servers.List {
	return r.revise(r.ledger.Bulletin(stream.Servers), st).list
}

// draft returns that list, ready for further changes. The members are read last, so they are no older than the list.
func (r *Roster) draft() draft { return r.revise(r.ledger.Bulletin(stream.Servers), r.ledger.Status()) }

func (r *Roster) revise(b ledger.Bulletin, st ledger.Status) draft {
	d := readDraft(b)
	var members servers.List
	for _, m := range st.Members {
		members = with(members, r.member(m.Address))
	}
	d.list = without(d.list, func(s servers.Server) bool { return s.Role == servers.Member && !has(members, s) })
	if !has(members, r.own) {
		return d
	}
	d.list = with(d.list, r.own)
	if _, known := d.memo.Settings[r.own.ID]; b.Version != 0 && !known && r.listed != nil && (b.Memo == nil || len(st.Members) > 1) {
		d.recallCommands(*r.listed)
	}
	if b.Version == 0 || d.memo.Carried != nil && r.carried.Version > d.memo.Carried.Version {
		d.memo.Carried = &r.carried
	}
	if d.memo.Carried != nil && r.Complete(d.list, st) { // any one member may have missed a command
		d.inherit()
	}
	d.recover(r.forgotten.Load(), r.settings)
	d.apply(r.applied(d, st), r.settings)
	d.withhold(st.Doubts)
	maps.DeleteFunc(d.memo.Settings, func(id uint64, _ servers.List) bool {
		return !has(members, servers.Server{Role: servers.Member, ID: id})
	})
	if d.memo.Settings[r.own.ID] = r.settings; len(d.memo.Settings) == len(members.Servers) {
		d.conclude()
	}
	d.memo.Lease.name(members, r.own.ID, r.keys)
	r.fillPorts(&d, st.Leads)
	return d
}

// recallCommands finds those of release 0.3, which kept no memo. They are the parts of its list that no member's settings explain.
func (d *draft) recallCommands(settings servers.List) {
	var differs servers.List
	for _, s := range slices.Concat(d.list.Servers, settings.Servers) {
		if s.Role != servers.Member && has(d.list, s) != has(settings, s) {
			differs = with(differs, s)
			d.memo.Dropped = with(d.memo.Dropped, s)
		}
	}
	if d.memo.Unexplained = among(d.memo.Unexplained, differs); d.from.Memo == nil {
		d.memo.Unexplained = differs
	}
	if settings.CDN != d.list.CDN {
		d.memo.Dropped.CDN = cmp.Or(d.memo.Dropped.CDN, settings.CDN)
	}
}

// conclude tidies the memo, once it has every member's settings.
func (d *draft) conclude() {
	for _, s := range d.memo.Unexplained.Servers {
		d.memo.Commanded = with(d.memo.Commanded, s)
	}
	var dropped servers.List
	for _, id := range slices.Sorted(maps.Keys(d.memo.Settings)) {
		own := among(d.memo.Settings[id], d.memo.Dropped)
		for _, s := range without(own, func(s servers.Server) bool { return has(d.list, s) }).Servers {
			dropped = with(dropped, s)
		}
		if own.CDN != d.list.CDN {
			dropped.CDN = cmp.Or(dropped.CDN, own.CDN)
		}
	}
	d.memo.Unexplained, d.memo.Dropped = servers.List{}, dropped
}

// inherit repeats the last broadcast's commands, except for the servers that one has named since.
func (d *draft) inherit() {
	for _, s := range without(d.memo.Carried.Named, func(s servers.Server) bool { return has(d.memo.Commanded, s) }).Servers {
		if d.memo.Commanded = with(d.memo.Commanded, s); has(d.memo.Carried.Added, s) {
			d.list = with(d.list, s)
		} else {
			d.list = without(d.list, same(s))
		}
	}
	d.memo.Carried = nil
}

// applied returns this member's settings as they were last applied to a list.
func (r *Roster) applied(d draft, st ledger.Status) servers.List {
	was, known := d.memo.Settings[r.own.ID]
	switch all := slices.Collect(maps.Values(d.memo.Settings)); {
	case d.from.Version == 0:
		return among(r.carried.Dropped, r.settings)
	case known && !r.blank:
		return was
	case len(st.Members) == 1 && len(all) == 1: // an origin that is alone may change its address
		return all[0]
	case r.listed != nil:
		return *r.listed
	case st.Last.Seq == 0 && !known:
		return among(r.carried.Dropped, r.settings)
	}
	return r.settings // once the broadcast has begun, a member that is new to it, or rebuilt, may have old settings, and so changes nothing
}

// apply makes the changes that lie between two states of a member's settings.
func (d *draft) apply(was, is servers.List) {
	for _, s := range slices.Concat(was.Servers, is.Servers) {
		switch wanted := has(is, s); {
		case wanted == has(was, s), wanted == has(d.list, s):
		case has(d.memo.Commanded, s):
			d.overruled = append(d.overruled, s.Address)
		case wanted:
			d.list = with(d.list, s)
		default:
			d.list, d.memo.Dropped = without(d.list, same(s)), with(d.memo.Dropped, s)
		}
	}
	if was.CDN != is.CDN && d.list.CDN != is.CDN {
		d.list.CDN, d.memo.Dropped.CDN = is.CDN, cmp.Or(d.memo.Dropped.CDN, d.list.CDN)
	}
}

func (d draft) amendment() (ledger.Amendment, error) {
	next, err := readDraft(d.from).list.Revise(d.list)
	if err != nil {
		return ledger.Amendment{}, seat.Invalid("%v", err)
	}
	d.memo.Lease.list(d.from, next)
	memo, err := json.Marshal(d.memo)
	return ledger.Amendment{Topic: stream.Servers, Body: next.Encode(), Memo: memo, Replaces: d.from.Version}, err
}

// Settle brings the signed list up to date with this member and its settings. Once it has, it returns the servers for which a change in the settings has yielded to a command.
func (r *Roster) Settle() (overruled []string, err error) {
	d := r.draft()
	a, err := d.amendment()
	if err != nil || bytes.Equal(a.Body, d.from.Body) && bytes.Equal(a.Memo, d.from.Memo) {
		return nil, err
	} else if err := r.ledger.Amend(a); err != nil {
		return nil, err
	}
	return d.overruled, nil
}

// Carry notes in the data folder what commands, and other members' settings, have done to the signed list.
func (r *Roster) Carry(f folder.Folder) error {
	d := readDraft(r.ledger.Bulletin(stream.Servers))
	c := r.toCarry(d)
	if d.from.Memo == nil || d.memo.Carried != nil || len(c.Named.Servers)+len(c.Dropped.Servers)+len(c.Dropped.CDN) == 0 && !f.Has(folder.CommandedFile) {
		return nil
	}
	text, err := json.Marshal(c)
	return cmp.Or(err, f.Note(folder.CommandedFile, string(text)))
}

func (r *Roster) toCarry(d draft) commanded {
	return commanded{d.memo.Commanded, among(d.memo.Commanded, d.list), among(d.memo.Dropped, d.memo.Settings[r.own.ID]), d.from.Version}
}

var errNoTracker = errors.New("nobody could join a broadcast with no tracker")

// Link returns the one that leads to a list's servers. It is the same at every member that has the same settings.
func (r *Roster) Link(list servers.List) (streamlink.Link, error) {
	l, members := r.template, list.Addresses(servers.Member)
	l.Trackers, l.Relays, l.CDN = slices.Concat(members, list.Addresses(servers.Tracker)), list.Addresses(servers.Relay), list.CDN
	l.Direct = streamlink.Directs(list)
	if len(l.Trackers) == 0 {
		return l, errNoTracker
	}
	l.Page = cmp.Or(l.Page, append(members, r.url)[0])
	l.Lone = len(members) == 0 && len(l.Trackers) > 1 // an only one has no choice to make
	if len(members) < len(l.Trackers) {
		l.Members = len(members)
	}
	l.VouchForHLS(r.key)
	return l, nil
}

// Complete reports whether every member has listed itself.
func (r *Roster) Complete(list servers.List, st ledger.Status) bool {
	return !slices.ContainsFunc(st.Members, func(m ledger.Member) bool { return !has(list, r.member(m.Address)) })
}
