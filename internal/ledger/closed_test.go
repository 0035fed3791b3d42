package ledger_test

import (
	"errors"
	"testing"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/store"
)

func TestAClosedLogOutlivesEachDiskInTurnButNotMostAtOnce(t *testing.T) {
	t.Parallel()
	w := onAir(1, 3)
	w.encoders[0].stopped = true
	w.follower().kill()
	w.leader().obey(t, w.fixture("final")) // which that member misses
	w.run(20 * sec)
	w.leader().obey(t, w.fixture("replay"))
	want := w.leader().status().Programme
	for _, n := range w.nodes {
		n.kill()
	}
	shown := func(but *node) map[string]ledger.Closed {
		all := map[string]ledger.Closed{}
		for _, n := range w.nodes {
			all[n.cfg.Self] = ledger.PeekClosed(n.disk)
		}
		delete(all, but.cfg.Self)
		return all
	}
	for i, n := range w.nodes {
		silent, blank, other := shown(n), shown(n), w.nodes[(i+1)%3].cfg.Self
		delete(silent, other)
		blank[other] = ledger.Closed{}
		for _, others := range []map[string]ledger.Closed{silent, blank} {
			if _, err := ledger.CatchUpClosed(n.cfg.Self, ledger.Closed{}, others); !errors.Is(err, ledger.ErrNotEnough) {
				t.Errorf("with one disk to go by, it says %v", err)
			}
		}
		n.swapDisk(new(store.Mem))
		save, err := ledger.CatchUpClosed(n.cfg.Self, ledger.Closed{}, shown(n))
		if err != nil || save(n.disk) != nil {
			t.Fatal("it has not caught up:", err)
		}
	}
	w.startAll()
	w.run(5 * sec)
	if got := w.leader().status(); got.Doubts > 0 || !got.Programme.Equal(want) || w.audit.broken != nil {
		t.Errorf("it has been in doubt %d times, and has %+v: %v", got.Doubts, got.Programme, w.audit.broken)
	}
}
