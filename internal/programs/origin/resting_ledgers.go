package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

const (
	// closedPath, under a resting channel's, is followed by a broadcast's name, and gives a [ledger.Closed].
	closedPath = "/ledgers/"
	// catchUpAgainAfter is how long a member waits when the others cannot prove what a ledger has. One may be away, or still be running it.
	catchUpAgainAfter = 5 * time.Second
)

func ledgerPath(cfg settings.Config, broadcast string) string {
	return filepath.Join(cfg.Data, folder.BroadcastsDir, broadcast)
}

// catchUp gives this member the ledger of each resting channel of which its disk is blank or a copy.
// It returns only what this member is to be waited for.
func (r *resting) catchUp(ctx context.Context, at *seat.Seat) (lack error) {
	for _, name := range r.kept() {
		job := [2]string{name, at.Self()}
		if time.Now().Before(r.next[job]) {
			continue
		}
		switch err := r.catchUpWith(ctx, at, name); {
		case err == nil:
			r.next[job] = time.Now().AddDate(1, 0, 0)
		case errors.Is(err, errUncopied):
			lack = err
		case errors.Is(err, ledger.ErrNotEnough):
			r.next[job] = time.Now().Add(catchUpAgainAfter)
		default:
			r.log.Warn("cannot copy the ledger of a channel that is not running; check the disk", "channel", name, "error", err)
			r.next[job] = time.Now().Add(mirrorAgainAfter)
		}
	}
	return lack
}

func (r *resting) catchUpWith(ctx context.Context, at *seat.Seat, name string) error {
	cfg, _ := r.origin.Channel(name)                                   // only its folder matters
	broadcast, _ := folder.Peek(cfg.Data).Broadcast(settings.Config{}) // there is none until it has the channel's secrets
	if !settings.IsName(broadcast) {
		return ledger.ErrNotEnough
	}
	path := ledgerPath(cfg, broadcast)
	own := ledger.PeekClosed(store.Peek(path))
	if own.Original {
		return nil
	}
	others := map[string]ledger.Closed{}
	for _, m := range at.Status().Members {
		if !m.InTouch || m.Address == at.Self() {
			continue
		}
		var theirs ledger.Closed
		found, err := askMember(ctx, at, "http://"+m.Address+restingPath+"/"+name+closedPath+broadcast, &theirs)
		if err != nil {
			return fmt.Errorf("%w, such as %q: %w", errUncopied, name, err)
		} else if found {
			others[m.Address] = theirs
		}
	}
	save, err := ledger.CatchUpClosed(at.Self(), own, others)
	if err != nil {
		return err
	}
	return cmp.Or(store.MakeDir(path), save(store.Peek(path)))
}
