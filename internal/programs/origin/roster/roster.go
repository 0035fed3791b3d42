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
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/decision"
	"layermesh/internal/programs/origin/direct"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

// listedFile is where, in a broadcast's folder, release 0.3 kept a member's entry of [memo.Settings].
const listedFile = "listed"

// noteFile, in the channel's folder, is this member's [decision.Witness].
const noteFile = "seen-servers"

// Ledger is where the list is kept.
type Ledger interface {
	Status() ledger.Status
	Bulletin(stream.Topic) ledger.Bulletin
	Amend(ledger.Amendment) error
}

// Roster keeps this member's part of the signed list of servers true, and makes the link from that list.
//
// Each member lists itself, and strikes out those who are no longer members. The operator changes the other servers by command, or in
// the settings, by the rule of package decision. No setting changes a server that a command has named.
type Roster struct {
	// Client calls the trackers and relays.
	Client *http.Client
	// Origin, if set, returns the commands that the origin's channels have been given. It must be set before [Roster.Follow].
	Origin func() []Decision
	// Notes is where this member keeps its own.
	Notes decision.Place

	key      ed25519.PrivateKey
	channel  string
	common   map[servers.Role]bool // its settings list these for the whole origin
	alone    bool                  // by its settings
	url      string                // of this origin, for viewers
	own      servers.Server
	template streamlink.Link // with no servers
	settings servers.List
	keys     []string          // as in [settings.Config.RelayKeys]
	listed   *servers.List     // as in the listedFile, if there is one
	carried  commanded         // from the last broadcast
	ledger   Ledger            // set once that is running
	direct   *direct.Publisher // or nil

	witness *decision.Witness
	written time.Time   // when the settings' file was
	edited  func() bool // it now has other servers

	forgotten atomic.Pointer[forgotten]
}

// memo is how the list came to be. It is in the log beside the list, so no member's restart or old disk can undo a change.
type memo struct {
	Commanded   servers.List            // the servers that a command has added or retired
	Settings    map[uint64]servers.List // each member's, by its ID
	Dropped     servers.List            `json:",omitzero"` // the servers, and the last CDN, that an edit has taken out
	Unexplained servers.List            `json:",omitzero"` // see [draft.recallCommands]
	Withheld    servers.List            `json:",omitzero"` // see [draft.withhold]
	Doubts      uint32                  `json:",omitzero"` // the ledger's count of them, when that was last done
	Lease       lease
	Carried     *commanded `json:",omitzero"` // from the last broadcast, until every member has had its say

	// A member of release 0.5 drops the rest at once. So they are written only with a decision, and never put back.

	Decided   map[string]stamp `json:",omitzero"` // by subject
	Inherited decision.Set     `json:",omitzero"` // see [Roster.Inherited]
}

// New checks all that goes into the link. The address is that of this origin's own page and tracker.
func New(cfg settings.Config, b ledger.Config, address string, disk store.FS) (*Roster, error) {
	r := &Roster{Client: http.DefaultClient, key: b.Key, keys: cfg.RelayKeys, template: streamlink.Link{Stream: b.Identity(), ICE: cfg.ICE}}
	r.channel, r.alone = cfg.ChannelName(), len(cfg.Members) < 2
	r.common = map[servers.Role]bool{servers.Tracker: cfg.Inherits("trackers"), servers.Relay: cfg.Inherits("relays")}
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
	r.recall(cfg, b.Name, disk)
	return r, nil
}

// recall reads what the channel's folder, and the broadcast's, have kept.
func (r *Roster) recall(cfg settings.Config, broadcast string, disk store.FS) {
	own := folder.Peek(cfg.Data)
	remains, err := ledger.PeekRemains(disk)
	r.Notes = decision.Place{Folder: own, Broadcast: broadcast, Blank: err != nil || remains.Fetched}
	r.witness, r.edited = decision.Open(r.Notes, noteFile), func() bool { return false }
	if text, err := folder.Commanded(cfg); err == nil {
		_ = json.Unmarshal(text, &r.carried) // one that is damaged is made again
		r.readdress(&r.carried.Named, &r.carried.Added, &r.carried.Dropped)
	}
	if own.Has(noteFile) || folder.MayNotBeNew(cfg) {
		r.carried.Had = 1
	}
	if text, err := disk.Read(listedFile); err == nil {
		if was, err := servers.Decode(text); err == nil {
			r.listed = &was
		}
	}
	if hasList(remains) && !remains.Fetched {
		r.assume(r.read(remains.Bulletin(stream.Servers)))
	}
}

// Watch says when the settings' file was written, and how to tell that it has been given other servers since.
func (r *Roster) Watch(written time.Time, edited func() bool) { r.written, r.edited = written, edited }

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
	d := r.signed()
	noted, is := d.memo.Settings[r.own.ID]
	return is && d.memo.Carried == nil && bytes.Equal(noted.Encode(), r.settings.Encode())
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
	overruled []string // the subjects on which the settings have yielded to a decision

	now    mesh.Time
	doubts decision.Set
	direct bool // every member can read a [servers.Direct]
}

// readDraft returns one that changes nothing. What cannot be read is made again.
func readDraft(b ledger.Bulletin) draft {
	d := draft{from: b, memo: memo{Settings: map[uint64]servers.List{}}}
	d.list, _ = servers.Decode(b.Body)
	_ = json.Unmarshal(b.Memo, &d.memo)
	return d
}

// read returns one with this channel's addresses, since it may have been renamed.
func (r *Roster) read(b ledger.Bulletin) draft {
	d := readDraft(b)
	r.readdress(&d.list, &d.memo.Commanded, &d.memo.Dropped, &d.memo.Withheld)
	for id, own := range d.memo.Settings {
		r.readdress(&own)
		d.memo.Settings[id] = own
	}
	return d
}

func (r *Roster) signed() draft { return r.read(r.ledger.Bulletin(stream.Servers)) }

func (r *Roster) readdress(lists ...*servers.List) {
	for _, l := range lists {
		for _, s := range without(*l, isMember).Servers {
			if own := r.address(s.Address); own != s.Address {
				*l = with(without(*l, same(s)), servers.Server{Role: s.Role, Address: own})
			}
		}
	}
}

// Wanted returns the list as this member would have it.
func (r *Roster) Wanted(st ledger.Status) servers.List {
	return r.revise(r.ledger.Bulletin(stream.Servers), st).list
}

// draft returns that list, ready for further changes. The members are read last, so they are no older than the list.
func (r *Roster) draft() draft { return r.revise(r.ledger.Bulletin(stream.Servers), r.ledger.Status()) }

func (r *Roster) revise(b ledger.Bulletin, st ledger.Status) draft {
	d := r.read(b)
	if b.Before != nil {
		d.refill(r.read(*b.Before))
	}
	d.now, d.doubts, d.direct = st.Time, doubtsOf(st), takesDirect(d.list, st)
	var members servers.List
	for _, m := range st.Members {
		members = with(members, r.member(m.Address))
	}
	d.list = without(d.list, func(s servers.Server) bool { return isMember(s) && !has(members, s) })
	if !has(members, r.own) {
		return d
	}
	r.enter(&d, members)
	inDoubt := d.memo.Doubts < st.Doubts
	if d.memo.Carried != nil && r.Complete(d.list, st) { // any one member may have missed a decision
		inDoubt = d.inherit(len(st.Members)) || inDoubt
	}
	d.recover(r.forgotten.Load(), r.settings)
	if d.memo.Carried == nil {
		r.takeOrigins(&d, st)
		r.takeEdits(&d, st)
		d.takeUndecided(st)
		d.doubt(inDoubt, st.Doubts)
	}
	d.memo.Lease.name(members, r.own.ID, r.keys)
	r.fillPorts(&d, st.Leads)
	return d
}

// enter puts this member in the list, and its settings in the memo.
func (r *Roster) enter(d *draft, members servers.List) {
	d.list = with(d.list, r.own)
	_, known := d.memo.Settings[r.own.ID]
	switch {
	case d.from.Version == 0:
		d.memo.Carried = new(r.carried)
	case known:
	case d.memo.Carried != nil:
		d.bring(r.carried)
	case r.listed != nil && (d.from.Memo == nil || len(members.Servers) > 1):
		d.recallCommands(*r.listed)
	}
	maps.DeleteFunc(d.memo.Settings, func(id uint64, _ servers.List) bool {
		return !has(members, servers.Server{Role: servers.Member, ID: id})
	})
	if d.memo.Settings[r.own.ID] = r.settings; len(d.memo.Settings) == len(members.Servers) {
		for _, s := range d.memo.Unexplained.Servers {
			d.memo.Commanded = with(d.memo.Commanded, s)
		}
		d.memo.Unexplained = servers.List{}
	}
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

func (d draft) amendment() (ledger.Amendment, error) {
	next, err := readDraft(d.from).list.Revise(d.list)
	if err != nil {
		return ledger.Amendment{}, seat.Invalid("%v", err)
	}
	d.memo.Lease.list(d.from, next)
	memo, err := json.Marshal(d.memo)
	return ledger.Amendment{Topic: stream.Servers, Body: next.Encode(), Memo: memo, Replaces: d.from.Version}, err
}

// Settle brings the signed list up to date with this member and its settings.
// Once it has, it returns the subjects on which those have yielded to a decision.
func (r *Roster) Settle() (overruled []string, err error) {
	d := r.draft()
	a, err := d.amendment()
	if err != nil {
		return nil, err
	}
	understood, _ := json.Marshal(readDraft(d.from).memo) // so that it leaves alone what a later release adds
	if !bytes.Equal(a.Body, d.from.Body) || !bytes.Equal(a.Memo, understood) {
		if err := r.ledger.Amend(a); err != nil {
			return nil, err
		}
		overruled = d.overruled
	}
	return overruled, r.witnessed(d)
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
