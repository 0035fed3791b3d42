package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/settings"
)

// learnEvery is how soon a member knows of a command that another has taken.
const learnEvery = 100 * time.Millisecond

// book has the latest command or edit about each tracker and relay that was for the whole origin. Every channel follows it, so one that
// was not running takes the servers as they are now. It is only a copy of what the channels' ledgers have confirmed.
type book struct {
	home    folder.Folder
	origin  settings.Config
	written int64 // when their file was, in milliseconds
	latest  atomic.Pointer[[]entry]

	mu      sync.Mutex
	entries []entry
	unsaved bool
}

type entry struct {
	roster.Decision
	// Lacked says that an edit took the server out, and that this member's settings have since been seen without it.
	// Written is when their file was.
	Lacked  bool  `json:",omitzero"`
	Written int64 `json:",omitzero"`
	// Done has the broadcasts that have been seen to agree, though with no date. A member of release 0.5 drops those, and gives
	// none to its own commands. So if one of these comes to differ, that is by a later command.
	Done []string `json:",omitzero"`
}

// openBook takes a server that is back in the settings for another edit, which no channel may be running to see.
// As in package decision, a file that has been put back is none.
func openBook(home folder.Folder, origin settings.Config, written time.Time) *book {
	b := &book{home: home, origin: origin, written: written.UnixMilli()}
	text, _ := home.Read(folder.ServersFile)
	_ = json.Unmarshal(text, &b.entries) // one that is missing or damaged is made again
	for i, e := range b.entries {
		if e.Lacked && b.written >= e.Written && b.isSet(e.Decision) {
			e.Listed, e.At = true, e.At+1
		}
		b.put(i, e.Decision)
	}
	b.publish()
	return b
}

func (b *book) isSet(d roster.Decision) bool {
	set := map[servers.Role][]string{servers.Tracker: b.origin.Trackers, servers.Relay: b.origin.Relays}[d.Role]
	return slices.ContainsFunc(set, func(text string) bool {
		address, _ := streamlink.ParseAddress(text) // the channels report one that is wrong
		return about(d.Role, address)(d)
	})
}

func (b *book) put(i int, d roster.Decision) {
	e := entry{Decision: d}
	if d.Edited && !d.Listed && !b.isSet(d) {
		e.Lacked, e.Written = true, b.written
	}
	if b.entries[i].Decision == d {
		e.Done = b.entries[i].Done
	}
	b.entries[i], b.unsaved = e, b.unsaved || !reflect.DeepEqual(e, b.entries[i])
}

func (b *book) publish() { b.latest.Store(new(slices.Clone(b.entries))) }

// due returns those that a broadcast is to follow. It never waits for the disk.
func (b *book) due(broadcast string) (all []roster.Decision) {
	for _, e := range *b.latest.Load() {
		if !slices.Contains(e.Done, broadcast) {
			all = append(all, e.Decision)
		}
	}
	return all
}

// learnUndated takes in a broadcast's command that has no date, given the entry about the same server.
func (b *book) learnUndated(i int, broadcast string, d roster.Decision) {
	switch e := &b.entries[i]; {
	case e.Edited:
	case e.Listed == d.Listed && !slices.Contains(e.Done, broadcast):
		e.Done, b.unsaved = append(slices.Clip(e.Done), broadcast), true
	case e.Listed != d.Listed && slices.Contains(e.Done, broadcast):
		b.entries, b.unsaved = slices.Delete(b.entries, i, i+1), true
	}
}

// learn takes in one broadcast's decisions.
func (b *book) learn(broadcast string, decisions []roster.Decision) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, d := range decisions {
		switch i := slices.IndexFunc(b.entries, func(e entry) bool { return about(d.Role, d.Address)(e.Decision) }); {
		case i >= 0 && d.At == 0:
			b.learnUndated(i, broadcast, d)
		case !d.Whole:
		case i < 0:
			b.entries = append(b.entries, entry{})
			b.put(len(b.entries)-1, d)
		case d.Edited && !b.entries[i].Edited: // no setting undoes a command
		case d.At > b.entries[i].At || b.entries[i].Edited && !d.Edited:
			b.put(i, d)
		}
	}
	if !b.unsaved {
		return nil
	}
	b.publish()
	text, err := json.Marshal(b.entries)
	err = cmp.Or(err, b.home.Note(folder.ServersFile, string(text)))
	b.unsaved = err != nil
	return err
}

func about(role servers.Role, address string) func(roster.Decision) bool {
	return func(d roster.Decision) bool {
		return d.Role == role && d.Address == lineup.Address(address, lineup.Main)
	}
}

// keepBook has the book learn of the commands that other members take.
func (c *Channel) keepBook(ctx context.Context) {
	learn := func() { _ = c.house.book.learn(c.broadcast.Name, c.roster.Decisions()) } // the tender reports a disk that fails
	chore.Every(ctx, learnEvery, learn)
	learn()
}

// spread saves a command that has just been confirmed. A member of release 0.5 may already have taken its date out of the ledger.
func (c *Channel) spread(named ...servers.Server) error {
	now := uint64(c.seat.Status().Time.Milliseconds())
	return c.house.book.learn(c.broadcast.Name, withDates(c.roster.Decisions(), named, now))
}

func withDates(decisions []roster.Decision, named []servers.Server, now uint64) []roster.Decision {
	for _, s := range named {
		if i := slices.IndexFunc(decisions, about(s.Role, s.Address)); i >= 0 && decisions[i].At == 0 {
			decisions[i].At, decisions[i].Whole = now, true
		}
	}
	return decisions
}

// knownBeside reports whether another channel lists a server, or has just been told to retire it.
func (s *Server) knownBeside(server servers.Server) bool {
	return len(s.slots) > 1 && slices.ContainsFunc(s.slots, func(sl *slot) bool {
		c := sl.channel.Load()
		if c == nil {
			return false
		}
		own := servers.Server{Role: server.Role, Address: c.cfg.Address(server.Address)}
		return c.roster.Knows(own) || slices.ContainsFunc(c.roster.Decisions(), about(own.Role, own.Address))
	})
}
