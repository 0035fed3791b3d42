package library

import (
	"context"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
	"layermesh/internal/programs/chore"
)

// RecallEvery is how often the ledger is compared with the archive, which may learn more from its files or from other members.
const RecallEvery = time.Second

func (l *Library) keepRecalling(ctx context.Context) {
	chore.Every(ctx, RecallEvery, func() {
		_ = l.Recall() // the ledger reports its own troubles
	})
}

// Recall gives a ledger that is blank or old what the archive knows: how far the broadcast had got, and its programme.
func (l *Library) Recall() error {
	keeper, archived := l.seat, l.archive.Catalogue()
	if archived.Last.Seq > keeper.Status().Last.Seq {
		if _, err := keeper.Submit(ledger.Handover{Receipt: ledger.Receipt{Mark: archived.Last, Format: archived.Format}}); err != nil {
			return err
		}
	}
	lacks := func() bool {
		own := keeper.Status().Programme
		return !own.Recall(archived.Whole()).Equal(own)
	}
	if !lacks() {
		return nil
	}
	recall := ledger.Amendment{Recall: new(archived.Whole())}
	if !keeper.IsAlone(keeper.Status()) && keeper.Confirm() == nil && lacks() { // or it may only be a moment behind
		recall.Lacking = keeper.Catalogue().At
	}
	return keeper.Amend(recall)
}

// vouches reports whether a ledger's catalogue can be taken as up to date, beside an archive's. A member's archive may be a moment ahead of its ledger.
func vouches(logged, archived archive.Catalogue) bool {
	return logged.Last.Seq > 0 && !logged.InDoubt() && (logged.Shared || logged.Last.Seq >= archived.Last.Seq)
}
