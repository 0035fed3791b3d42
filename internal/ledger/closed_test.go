package ledger_test

import (
	"errors"
	"slices"
	"strings"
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
	fetch := func(member, name string) ([]byte, error) {
		i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.cfg.Self == member })
		return ledger.ReadVideo(w.nodes[i].disk, name)
	}
	videos := func(n *node) []string {
		names, _ := n.disk.List()
		return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".video") })
	}
	had := videos(w.nodes[0])
	for i, n := range w.nodes {
		silent, blank, other := shown(n), shown(n), w.nodes[(i+1)%3].cfg.Self
		delete(silent, other)
		blank[other] = ledger.Closed{}
		for _, others := range []map[string]ledger.Closed{silent, blank} {
			if _, err := ledger.CatchUpClosed(n.cfg.Self, ledger.Closed{}, others, fetch); !errors.Is(err, ledger.ErrNotEnough) {
				t.Errorf("with one disk to go by, it says %v", err)
			}
		}
		n.swapDisk(new(store.Mem))
		cutOff, err := ledger.CatchUpClosed(n.cfg.Self, ledger.Closed{}, shown(n), func(string, string) ([]byte, error) {
			return nil, errors.New("no answer")
		})
		if err != nil || cutOff(n.disk) == nil || ledger.PeekClosed(n.disk).Original {
			t.Error("it has caught up without the video:", err)
		}
		save, err := ledger.CatchUpClosed(n.cfg.Self, ledger.Closed{}, shown(n), fetch)
		if err != nil || save(n.disk) != nil {
			t.Fatal("it has not caught up:", err)
		}
		if has := videos(n); len(had) == 0 || !slices.Contains(has, had[len(had)-1]) {
			t.Errorf("of the videos %v, it has %v", had, has)
		}
	}
	w.startAll()
	w.run(5 * sec)
	if got := w.leader().status(); got.Doubts > 0 || !got.Programme.Equal(want) || w.audit.broken != nil {
		t.Errorf("it has been in doubt %d times, and has %+v: %v", got.Doubts, got.Programme, w.audit.broken)
	}
}

func TestAClosedLogIsCopiedWithAllThatNoArchiveHas(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 3, format)
	for _, n := range w.nodes {
		n.cfg.Keep, n.cfg.Owes = 0, func(uint32) bool { return true }
	}
	w.addEncoder(sec)
	w.startAll()
	w.run(60 * sec)
	last := w.audit.last
	w.run(2 * sec)
	others, disks := map[string]ledger.Closed{}, map[string]store.FS{}
	for _, n := range w.nodes {
		n.kill()
	}
	for _, n := range w.nodes[1:] {
		others[n.cfg.Self], disks[n.cfg.Self] = ledger.PeekClosed(n.disk), n.disk
	}
	n := w.nodes[0]
	n.swapDisk(new(store.Mem))
	save, err := ledger.CatchUpClosed(n.cfg.Self, ledger.Closed{}, others, func(member, name string) ([]byte, error) {
		if member == w.nodes[1].cfg.Self {
			return []byte("damaged"), nil
		}
		return ledger.ReadVideo(disks[member], name)
	})
	if err != nil || save(n.disk) != nil || len(others[w.nodes[2].cfg.Self].Backlog) == 0 {
		t.Fatal("it has not caught up with a backlog:", err)
	}
	n.start()
	n.wantRecalled(t, 1, last)
}
