package roster

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// relearnFor is how long a disk that is in doubt waits for any server to answer.
const relearnFor = 15 * time.Second

// glanceEvery is how often a member that is catching up is looked at meanwhile.
const glanceEvery = 50 * time.Millisecond

// forgotten is a list of servers that an origin signed, and that its disk does not have.
type forgotten struct {
	servers.List
	replaces uint64 // the version that the disk has
}

// Relearn asks the trackers and relays for the list that they hold.
// The origin's disk, or every member's, may be blank or old, and so have missed commands.
func (r *Roster) Relearn(server context.Context, b ledger.Config, log *slog.Logger) {
	if b.New {
		return
	}
	st, id := r.ledger.Status(), r.template.Stream
	for ; errors.Is(st.Problem, ledger.ErrCatchingUp) && server.Err() == nil; st = r.ledger.Status() {
		time.Sleep(glanceEvery)
	}
	ctx, cancel := context.WithTimeout(server, relearnFor)
	defer cancel()
	if st.Problem == nil {
		time.AfterFunc(askTimeFor, cancel)
	}
	found := r.draft()
	named, _ := r.Current()
	named.Servers = slices.Concat(named.Servers, r.settings.Servers, r.carried.Added.Servers)
	addresses, readings := named.Addresses(servers.Tracker, servers.Relay), make(chan *cdn.Reading)
	for _, address := range addresses {
		go func() { readings <- askNow(ctx, r.Client, id, address) }()
	}
	var latest stream.Bulletin
	for range addresses {
		if reading := <-readings; reading != nil {
			time.AfterFunc(askTimeFor, cancel)
			for _, b := range reading.News.Bulletins {
				if b.Topic == stream.Servers && b.Version > latest.Version && id.Posted(b) {
					latest = b
				}
			}
		}
	}
	r.adopt(latest, found, log)
}

// adopt goes by the latest list that has been shown, if that is later than the one found on the disk. A command since the start is later still.
func (r *Roster) adopt(latest stream.Bulletin, found draft, log *slog.Logger) {
	now, own := r.draft(), found.from.Version
	named := func(s servers.Server) bool {
		return has(now.list, s) != has(found.list, s) || has(now.memo.Commanded, s) != has(found.memo.Commanded, s)
	}
	if list, err := servers.Decode(latest.Body); err == nil && latest.Version > own {
		list.Servers = append(without(list, named).Servers, without(now.list, func(s servers.Server) bool { return !named(s) }).Servers...)
		r.forgotten.Store(&forgotten{list, now.from.Version})
		log.Warn("the disk lacks the latest list of servers, so it was taken from one of them", "trackers", list.Addresses(servers.Tracker))
	}
}

// recover redoes the commands that a forgotten list shows. A tracker that is only in the settings may be one for a new machine.
func (d *draft) recover(f *forgotten, settings servers.List) {
	if f == nil || f.replaces != d.from.Version {
		return
	}
	for _, s := range slices.Concat(d.list.Servers, settings.Servers, f.Servers) {
		switch {
		case s.Role == servers.Member:
		case !has(f.List, s) && (s.Role == servers.Relay || has(d.list, s)):
			d.command(s, false, d.next(subject(s), false))
		case has(d.list, s), has(settings, s):
		case s.Role == servers.Relay:
			d.memo.Withheld = with(d.memo.Withheld, s)
		default:
			d.command(s, true, d.next(subject(s), false))
		}
	}
}

// doubt withholds every relay, if decisions have just been found to be in doubt. A relay is trusted with secrets and with the base,
// and no witness can prove that one has not been retired since it last heard.
func (d *draft) doubt(isNews bool, doubts uint32) {
	d.memo.Doubts = max(d.memo.Doubts, doubts)
	for _, s := range d.list.Servers {
		if isNews && s.Role == servers.Relay {
			d.withhold(s)
		}
	}
}

// withhold keeps a relay off the list until a command adds it again.
func (d *draft) withhold(s servers.Server) {
	d.command(s, false, d.next(subject(s), false))
	d.memo.Withheld = with(d.memo.Withheld, s)
}

// Withheld returns the relays that wait for a command.
func (r *Roster) Withheld(st ledger.Status) []string {
	return r.revise(r.ledger.Bulletin(stream.Servers), st).memo.Withheld.Addresses(servers.Relay)
}
