package origin

import (
	"context"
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

// forgotten is a list of servers that an origin signed, and that its disk does not have.
type forgotten struct {
	servers.List
	replaces uint64 // the version that the disk has
}

// relearn asks the trackers and relays of an origin that is alone for the list that they hold.
// Its disk may be blank or old, and so name a relay that has been retired.
func (r *roster) relearn(ctx context.Context, b ledger.Config, log *slog.Logger) {
	st, id := r.keeper.Status(), r.template.Stream
	if b.New || max(len(b.Members), len(st.Members)) > 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, relearnFor)
	defer cancel()
	if st.Problem == nil {
		time.AfterFunc(askTimeFor, cancel)
	}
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
	_, own := r.current()
	if list, err := servers.Decode(latest.Body); err == nil && latest.Version > own {
		r.forgotten.Store(&forgotten{list, own})
		log.Warn("the disk lacks the latest list of servers, so it was taken from one of them", "relays", list.Addresses(servers.Relay))
	} else if relays := named.Addresses(servers.Relay); latest.Version == 0 && len(relays) > 0 && st.Problem != nil {
		log.Warn("the disk may be old, and no server has confirmed these relays; retire again any that you had retired", "relays", relays)
	}
	r.hearsay.doubt(r.wanted(st).Addresses(servers.Relay), max(own, latest.Version))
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
