package origin

// A channel that is off here may still be running at the other members, and can then not be copied. Were they rebuilt too, with it off,
// nothing of it would be left. So a member that has none of it is not well until it rests there.

import (
	"context"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
)

// usedPath is where a member lists the channels that it runs, if they have anything to lose.
const usedPath = "/used"

func (r *resting) used() []string {
	return slices.DeleteFunc(slices.Clone(r.runs), func(name string) bool {
		cfg, _ := r.origin.Channel(name)                                   // only its folder matters
		broadcast, _ := folder.Peek(cfg.Data).Broadcast(settings.Config{}) // the channel reports that
		return !settings.IsName(broadcast) || !ledger.PeekClosed(store.Peek(ledgerPath(cfg, broadcast))).IsUsed()
	})
}

// hasNone reports whether a channel neither runs here, nor has a ledger.
func (r *resting) hasNone(name string) bool {
	if lineup.CheckName(name) != nil || r.isRunning(name) {
		return false
	}
	cfg, _ := r.origin.Channel(name) // only its folder matters
	return !folder.Peek(cfg.Data).Has(folder.BroadcastsDir)
}

// awaitStop returns what a member is to be waited for, until it has once had no such channel.
func (r *resting) awaitStop(ctx context.Context, at *seat.Seat, member string) (lack error) {
	job, kept := [2]string{usedPath, member}, r.kept()
	missing := slices.IndexFunc(kept, r.hasNone)
	if time.Now().Before(r.next[job]) {
		return nil
	}
	var theirs []string
	found, err := askMember(ctx, at, member+usedPath, &theirs)
	if err != nil {
		return errUncopied
	} else if !found && r.blank && missing >= 0 { // a disk that is upgraded in place has lost nothing by that
		return fmt.Errorf("%w, such as %q; turn it on, or upgrade %s, which cannot give it", errUncopied, kept[missing], member)
	}
	for _, name := range theirs {
		if r.hasNone(name) && (slices.Contains(kept, name) || name == lineup.Main || folder.Misses(r.origin, name)) { // or else it was deleted
			return fmt.Errorf("%w, such as %q, which %s still runs; turn it off there too, or on here", errUncopied, name, member)
		}
	}
	r.next[job] = time.Now().AddDate(1, 0, 0)
	return nil
}
