package ledger_test

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/network/programme"
)

func (w *world) order(action programme.Action, title string) ledger.Amendment {
	return ledger.Amendment{Once: w.once(), Order: &programme.Order{Action: action, Title: title}}
}

func (w *world) once() ledger.Once {
	return ledger.Once{ID: w.rng.Uint64(), Until: epoch + w.now + 10*sec}
}

func (n *node) obey(t *testing.T, a ledger.Amendment) {
	t.Helper()
	if err := n.amend(a); err != nil {
		t.Fatal(err)
	}
}

func TestNothingIsSignedBetweenMatchesWheneverTheLeaderFails(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := onAir(seed, 3)
		// The leader fails with each order on its way, and the order is then given again.
		throughFailover := func(a ledger.Amendment) {
			leader, asked := w.leader(), w.follower()
			asked.call(func(now mesh.Time) { asked.ledger.Amend(now, a, func(error) {}) })
			w.run(w.between(0, 60*ms))
			leader.kill()
			asked.obey(t, a)
			leader.start()
			w.run(10 * sec)
		}
		throughFailover(w.order(programme.End, ""))
		last := w.audit.last
		throughFailover(w.order(programme.Start, "second"))
		w.wantKept(t, false)
		for _, n := range w.nodes {
			p := n.status().Programme
			if len(p.Matches) != 2 || p.Matches[0].Last != last || p.Matches[1].First != last+1 || w.audit.manifests[last+1].Sizes[0] == 0 {
				t.Fatalf("seed %d: the first match went to %d, and %s has %+v", seed, last, n.cfg.Self, p)
			}
			if first := w.nodes[0].posts; !reflect.DeepEqual(n.posts[len(n.posts)-1], first[len(first)-1]) {
				t.Fatalf("seed %d: two members have signed different programmes", seed)
			}
		}
	}
}

func TestTheMainEncoderBeginsTheNextMatch(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := onAir(seed, 1)
		n := w.nodes[0]
		w.addEncoder(w.between(0, sec))
		n.obey(t, w.order(programme.End, ""))
		w.run(w.between(10*sec, 11*sec))
		n.obey(t, w.order(programme.Start, "second"))
		if w.wantKept(t, false); n.status().Turn != w.encoders[0].name {
			t.Fatalf("seed %d: the standby has taken over", seed)
		}
	}
}

func TestAFolderThatIsMovedBetweenMatchesKeepsItsProgrammeAndCanStartTheNext(t *testing.T) {
	w := onAir(1, 1)
	n := w.nodes[0]
	n.obey(t, w.order(programme.End, ""))
	last := w.audit.last
	n.cutPower()
	n.swapDisk(n.disk.Copy())
	n.start()
	if w.run(20 * sec); w.audit.last != last {
		t.Fatal("it has gone on air by itself")
	}
	n.obey(t, w.order(programme.Start, "second"))
	w.wantKept(t, true)
	if live, _ := n.status().Programme.Live(); live.First != n.status().Jumped {
		t.Errorf("the numbers jumped to %d, and the match is %+v", n.status().Jumped, live)
	}
}

func TestOnlyAMatchsFirstSegmentMayBringAnotherLadder(t *testing.T) {
	w := onAir(1, 1)
	n, other := w.nodes[0], ledger.Handover{Feed: "other", Index: "0", Ladder: []int{700}, Layers: [][]byte{{1}}}
	w.encoders[0].stopped = true
	n.obey(t, w.order(programme.End, ""))
	w.run(10 * sec)
	n.kill()
	n.cfg.Format.Ladder = nil
	n.start()
	n.obey(t, w.order(programme.Start, "second"))
	if got, err := n.submit(other); err != nil || !slices.Equal(w.audit.manifests[got.Seq].Format.Ladder, other.Ladder) {
		t.Fatalf("got %+v, %v", got, err)
	}
	other.Index, other.Ladder = "1", []int{800}
	if _, err := n.submit(other); !errors.Is(err, ledger.ErrInvalid) {
		t.Errorf("in mid-match, another ladder draws %v", err)
	}
}
