package origin

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/streamlink"
)

// listedFile, in a broadcast's folder, holds the trackers and relays that the settings had when they were last put in the signed list.
const listedFile = "listed"

// roster keeps this member's part of the signed list of servers true, and makes the link from that list.
//
// Each member lists itself, and strikes out those who are no longer members. The operator changes the other servers
// by command, or in the settings. Only what has changed in the settings is applied, so a restart undoes no command.
type roster struct {
	key      ed25519.PrivateKey
	url      string // of this origin, for viewers
	own      servers.Server
	template streamlink.Link // with no servers
	settings servers.List
	disk     store.FS

	mu      sync.Mutex
	applied servers.List // the settings, as they were
	known   bool         // they have been applied before, in this run or an earlier one
	settled bool         // those are the present ones, and on the disk
	signed  servers.List
	version uint64          // of that, or 0 if there is none yet
	allowed stream.Bulletin // what viewers may take from the CDN
}

// newRoster checks all that goes into the link. The address is that of this origin's own page and tracker.
func newRoster(cfg Config, b ledger.Config, address string, disk store.FS) (*roster, error) {
	r := &roster{key: b.Key, disk: disk, template: streamlink.Link{Stream: b.Identity(), ICE: cfg.ICE}}
	var bad error
	parse := func(setting, text string) string {
		parsed, err := streamlink.ParseAddress(text)
		if err != nil && bad == nil {
			bad = fmt.Errorf("check %s: %w", setting, err)
		}
		return parsed
	}
	r.url, r.own = parse("url", address), servers.Server{Role: servers.Member, ID: r.id(cfg.Member)}
	if cfg.OwnTracker {
		r.own.Address = r.url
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
	if err := cmp.Or(bad, cfg.requireTickets(&r.template)); err != nil {
		return nil, err
	}
	if _, err := (servers.List{}).Revise(with(r.settings, r.own)); err != nil {
		return nil, fmt.Errorf("check trackers and relays: %w", err)
	}
	r.applied = r.settings
	if text, err := disk.Read(listedFile); err == nil {
		if was, err := servers.Decode(text); err == nil {
			r.applied, r.known, r.settled = was, true, bytes.Equal(text, r.encodedSettings())
		}
	}
	return r, nil
}

func (r *roster) encodedSettings() []byte {
	list, _ := servers.List{}.Revise(r.settings) // newRoster has checked it
	return list.Encode()
}

// id returns a member's name in the list, which is public. It gives away nothing of the address.
func (r *roster) id(member string) uint64 {
	return binary.BigEndian.Uint64(derive(r.key, "member "+member)) | 1
}

// same returns a test for the entries that stand for a server.
func same(s servers.Server) func(servers.Server) bool {
	return func(t servers.Server) bool {
		return s.Role == t.Role && s.ID == t.ID && (s.ID != 0 || s.Address == t.Address && (s.Address != "" || s.Key.Equal(t.Key)))
	}
}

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

// posted takes a bulletin that the ledger has signed.
func (r *roster) posted(b stream.Bulletin) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch b.Topic {
	case stream.Allowance:
		r.allowed = b
	case stream.Servers:
		r.signed, _ = servers.Decode(b.Body) // one that cannot be read is made again
		r.version = b.Version
	}
}

// current returns the signed list, and its version.
func (r *roster) current() (servers.List, uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.signed, r.version
}

func (r *roster) allowance() stream.Bulletin {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.allowed
}

// wanted returns the list as this member would have it.
func (r *roster) wanted(st ledger.Status) servers.List {
	list, version := r.current()
	return r.revised(list, version, st)
}

func (r *roster) revised(list servers.List, version uint64, st ledger.Status) servers.List {
	r.mu.Lock()
	applied, known := r.applied, r.known
	r.mu.Unlock()
	// Once the broadcast has begun, a member that is new to it may have settings that are out of date, and so changes nothing.
	if version == 0 || !known && st.Last.Seq == 0 {
		applied = servers.List{}
	}
	lacks := func(l servers.List, s servers.Server) bool { return !slices.ContainsFunc(l.Servers, same(s)) }
	list = with(without(list, func(s servers.Server) bool {
		if s.Role == servers.Member {
			return !slices.ContainsFunc(st.Members, func(m ledger.Member) bool { return r.id(m.Address) == s.ID })
		}
		return !lacks(applied, s) && lacks(r.settings, s)
	}), r.own)
	for _, s := range r.settings.Servers {
		if lacks(applied, s) {
			list = with(list, s)
		}
	}
	if applied.CDN != r.settings.CDN {
		list.CDN = r.settings.CDN
	}
	return list
}

// amender is a running ledger.
type amender interface {
	Status() ledger.Status
	Amend(ledger.Amendment) error
}

// amend has the ledger sign the list that this member wants, with any further change, unless it has that one already.
func (r *roster) amend(l amender, change func(servers.List) (servers.List, error)) error {
	old, version := r.current()
	wanted, err := change(r.revised(old, version, l.Status())) // the members are read last, so they are no older than the list
	if err != nil {
		return err
	}
	next, err := old.Revise(wanted)
	if err != nil {
		return fmt.Errorf("%w: %w", ledger.ErrInvalid, err)
	}
	if body := next.Encode(); !bytes.Equal(body, old.Encode()) {
		return l.Amend(ledger.Amendment{Topic: stream.Servers, Body: body, Replaces: version})
	}
	return nil
}

// settle brings the signed list up to date with this member and its settings. It is called by one goroutine.
func (r *roster) settle(l amender) error {
	if err := r.amend(l, func(list servers.List) (servers.List, error) { return list, nil }); err != nil || r.settled {
		return err
	}
	r.mu.Lock()
	r.applied, r.known = r.settings, true
	r.mu.Unlock()
	err := store.WriteFile(r.disk, listedFile, r.encodedSettings())
	r.settled = err == nil
	return err
}

var errNoTracker = errors.New("nobody could join a broadcast with no tracker")

// link returns the one that leads to a list's servers. It is the same at every member that has the same settings.
func (r *roster) link(list servers.List) (streamlink.Link, error) {
	l, members := r.template, list.Addresses(servers.Member)
	l.Trackers, l.Relays, l.CDN = slices.Concat(members, list.Addresses(servers.Tracker)), list.Addresses(servers.Relay), list.CDN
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

// complete reports whether every member has listed itself.
func (r *roster) complete(list servers.List, st ledger.Status) bool {
	return !slices.ContainsFunc(st.Members, func(m ledger.Member) bool {
		return !slices.ContainsFunc(list.Servers, same(servers.Server{Role: servers.Member, ID: r.id(m.Address)}))
	})
}
