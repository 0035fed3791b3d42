package origin

// No disk can tell that it is not older than some channel. So at each start, a member is not well until a majority has told it which
// channels there are, and it has all that they have of those that it does not run. One that they still run cannot be copied until it rests.

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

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

// survey asks the members that have yet to say which channels there are. It returns what this one is to be waited for.
// A minority's silence is no reason, since their disks may have hung.
func (r *resting) survey(ctx context.Context, at *seat.Seat, members []ledger.Member) (lack error) {
	told := 1 // by itself
	for _, m := range members {
		if m.InTouch && m.Address != at.Self() && !r.told[m.Address] {
			held, silence := r.hear(ctx, at, "http://"+m.Address)
			lack, r.told[m.Address] = cmp.Or(lack, held), held == nil && silence == nil
		}
		if r.told[m.Address] {
			told++
		}
	}
	if told <= len(members)/2 {
		return cmp.Or(lack, errUncopied)
	}
	return lack
}

// hear takes the names of a member's resting channels, unless it has one that cannot be copied yet.
func (r *resting) hear(ctx context.Context, at *seat.Seat, member string) (held, silence error) {
	var running []string
	found, err := askMember(ctx, at, member+usedPath, &running)
	if err != nil {
		return nil, err
	}
	kept := r.kept()
	if i := slices.IndexFunc(kept, r.hasNone); !found && r.blank && i >= 0 { // a disk that is upgraded in place has lost nothing by that
		return fmt.Errorf("%w, such as %q; turn it on, or upgrade %s, which cannot give it", errUncopied, kept[i], member), nil
	}
	for _, name := range running {
		if r.hasNone(name) && (slices.Contains(kept, name) || name == lineup.Main || folder.Misses(r.origin, name)) { // or else it was deleted
			return fmt.Errorf("%w, such as %q, which %s still runs; turn it off there too, or on here", errUncopied, name, member), nil
		}
	}
	return nil, r.learnFrom(ctx, at, member)
}

// learnFrom takes the names of the broadcasts that a member has resting, if this disk or its secrets are older than they are.
func (r *resting) learnFrom(ctx context.Context, at *seat.Seat, member string) error {
	theirs, err := askResting(ctx, at, member)
	if err != nil {
		return err
	}
	for _, name := range theirs {
		if r.isRunning(name) || !folder.Misses(r.origin, name) {
			continue
		}
		var described json.RawMessage
		if found, err := askMember(ctx, at, member+restingPath+"/"+name+broadcastPath, &described); err != nil {
			return err
		} else if !found {
			continue
		}
		if err := folder.Learn(r.origin, name, described); err != nil {
			r.log.Warn("cannot copy a channel that is not running; check both disks", "channel", name, "from", member, "error", err)
		}
	}
	return nil
}
