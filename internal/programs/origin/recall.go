package origin

import (
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/archive"
)

// recallEvery is how often the ledger is compared with the archive, which may learn more from its files or from other members.
const recallEvery = time.Second

// keepRecalling goes on until the server closes.
func (l *library) keepRecalling() {
	for ticks := time.Tick(recallEvery); ; {
		_ = l.recall() // the ledger reports its own troubles
		select {
		case <-ticks:
		case <-l.server.ctx.Done():
			return
		}
	}
}

// recall gives a ledger that is blank or old what the archive knows: how far the broadcast had got, and its programme.
func (l *library) recall() error {
	keeper, archived := l.server.keeper, l.archive.Catalogue()
	if archived.Last.Seq > keeper.Status().Last.Seq {
		if _, err := keeper.Submit(ledger.Handover{Receipt: ledger.Receipt{Mark: archived.Last, Format: archived.Format}}); err != nil {
			return err
		}
	}
	if own := keeper.Status().Programme; own.Recall(archived.Whole()).Equal(own) {
		return nil
	}
	return keeper.Amend(ledger.Amendment{Recall: new(archived.Whole())})
}

// recallFirst has a ledger that is in doubt catch up with the archive before an order is judged. Any other waits for no archive.
func (e *errand) recallFirst() error {
	s := e.server
	if !e.found.Lost && !s.keeper.Catalogue().InDoubt() {
		return nil
	}
	err := e.insist(s.library.recall)
	e.found = s.keeper.Status()
	return err
}

// vouches reports whether a ledger's catalogue can be taken as up to date, beside an archive's. A member's archive may be a moment ahead of its ledger.
func vouches(logged, archived archive.Catalogue) bool {
	return logged.Last.Seq > 0 && !logged.InDoubt() && (logged.Shared || logged.Last.Seq >= archived.Last.Seq)
}
