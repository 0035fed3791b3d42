package origin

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

const (
	// relearnFor is how long a disk that is in doubt waits for any server to answer.
	relearnFor = 15 * time.Second
	// It then waits listenFor for a viewer, and listenOn more after the first, whose list may not be the latest.
	listenFor, listenOn = 10 * time.Second, 3 * time.Second
)

// forgotten is a list of servers that an origin signed, and that its disk does not have.
type forgotten struct {
	servers.List
	replaces uint64 // the version that the disk has
}

// relearn asks the trackers and relays for the list that they hold.
// The origin's disk, or every member's, may be blank or old, and so name a relay that has been retired.
func (r *roster) relearn(server context.Context, b ledger.Config, log *slog.Logger) {
	if b.New {
		return
	}
	st, id := r.keeper.Status(), r.template.Stream
	for ; errors.Is(st.Problem, ledger.ErrCatchingUp) && server.Err() == nil; st = r.keeper.Status() {
		time.Sleep(followEvery)
	}
	ctx, cancel := context.WithTimeout(server, relearnFor)
	defer cancel()
	if st.Problem == nil {
		time.AfterFunc(askTimeFor, cancel)
	}
	found := r.draft()
	named, _ := r.current()
	named.Servers = slices.Concat(named.Servers, r.settings.Servers, r.carried.Added.Servers)
	addresses, readings := named.Addresses(servers.Tracker, servers.Relay), make(chan *cdn.Reading)
	for _, address := range addresses {
		go func() { readings <- askNow(ctx, id, address) }()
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
	switch {
	case !st.Lost && !errors.Is(st.Problem, ledger.ErrDoubt):
		r.adopt(latest, r.draft(), log)
	case latest.Version > 0:
		r.adopt(latest, found, log)
	default:
		r.listening.Store(true)
		go r.listen(server, found, log)
	}
}

// listen gives viewers a moment to show the list, when no server has. Those that commands added are not in the settings.
func (r *roster) listen(ctx context.Context, found draft, log *slog.Logger) {
	defer r.listening.Store(false)
	for left := listenFor; left > 0; {
		select {
		case <-time.After(followEvery):
		case <-ctx.Done():
			return
		}
		if r.hearsay.latest().Version > 0 {
			left = min(left, listenOn) - followEvery
		} else if r.keeper.Status().Serving {
			left -= followEvery
		}
	}
	shown := r.hearsay.latest()
	if relays := r.wanted(r.keeper.Status()).Addresses(servers.Relay); shown.Version == 0 && len(relays) > 0 {
		log.Warn("the disk may be old, and no server has confirmed these relays; retire again any that you had retired", "relays", relays)
	}
	r.adopt(shown, found, log)
}

// adopt goes by the latest list that has been shown, if that is later than the one found on the disk. A command since the start is later still.
func (r *roster) adopt(latest stream.Bulletin, found draft, log *slog.Logger) {
	now, own := r.draft(), found.from.Version
	named := func(s servers.Server) bool {
		return has(now.list, s) != has(found.list, s) || has(now.memo.Commanded, s) != has(found.memo.Commanded, s)
	}
	if list, err := servers.Decode(latest.Body); err == nil && latest.Version > own {
		list.Servers = append(without(list, named).Servers, without(now.list, func(s servers.Server) bool { return !named(s) }).Servers...)
		r.forgotten.Store(&forgotten{list, now.from.Version})
		log.Warn("the disk lacks the latest list of servers, so it was taken from one of them, or from a viewer", "relays", list.Addresses(servers.Relay))
	}
	r.hearsay.doubt(without(r.draft().list, named).Addresses(servers.Relay), max(own+1, latest.Version)-1)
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
			d.list, d.memo.Commanded = without(d.list, same(s)), with(d.memo.Commanded, s)
		case !has(d.list, s) && !has(settings, s):
			d.list, d.memo.Commanded = with(d.list, s), with(d.memo.Commanded, s)
		}
	}
}
