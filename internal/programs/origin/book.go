package origin

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/programs/chore"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/roster"
)

// learnEvery is how soon a member knows of a command that another has taken.
const learnEvery = 100 * time.Millisecond

// book has the latest command or edit about each tracker and relay that was for the whole origin. Every channel follows it, so one that
// was not running takes the servers as they are now. It is only a copy of what the channels' ledgers have confirmed.
type book struct {
	home   folder.Folder
	latest atomic.Pointer[[]roster.Decision]

	mu      sync.Mutex
	unsaved bool
}

func openBook(home folder.Folder) *book {
	b := &book{home: home}
	var saved []roster.Decision
	text, _ := home.Read(folder.ServersFile)
	_ = json.Unmarshal(text, &saved) // one that is missing or damaged is made again
	b.latest.Store(&saved)
	return b
}

// all never waits for the disk.
func (b *book) all() []roster.Decision { return *b.latest.Load() }

// learn takes in one channel's decisions.
func (b *book) learn(decisions []roster.Decision) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	all := slices.Clone(b.all())
	for _, d := range decisions {
		switch i := slices.IndexFunc(all, about(d.Role, d.Address)); {
		case !d.Whole:
		case i < 0:
			all, b.unsaved = append(all, d), true
		case d.Edited && !all[i].Edited: // no setting undoes a command
		case d.At > all[i].At || all[i].Edited && !d.Edited:
			all[i], b.unsaved = d, true
		}
	}
	if !b.unsaved {
		return nil
	}
	b.latest.Store(&all)
	text, err := json.Marshal(all)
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
	learn := func() { _ = c.house.book.learn(c.roster.Decisions()) } // the tender reports a disk that fails
	chore.Every(ctx, learnEvery, learn)
	learn()
}

// spread saves a command that has just been confirmed. A member of release 0.5 may already have taken its date out of the ledger.
func (c *Channel) spread(named ...servers.Server) error {
	return c.house.book.learn(withDates(c.roster.Decisions(), named, uint64(c.seat.Status().Time.Milliseconds())))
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
