package fetch_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func (v *viewer) refuseFirst(by mesh.Addr) {
	v.Say(by, &wire.Refusal{Refs: []wire.Ref{{Seq: v.seg.Seq, Piece: 1}}})
}

func TestAParentThatFailsToSendABlockHasHadItsTurn(t *testing.T) {
	for how, fail := range map[string]func(*viewer){
		"refuses": func(v *viewer) { v.refuseFirst(eve) },
		"leaves and comes back": func(v *viewer) {
			i := v.Parents.Index(eve)
			v.Parents.Remove(i)
			v.Forget(i)
			v.add(eve, trickle, 1)
			v.offer(eve, first)
		},
	} {
		v := newViewer(t)
		v.add(ann, trickle, 1)
		v.add(eve, trickle, 1)
		v.offer(eve, first)
		v.round()
		fail(v)
		v.offer(ann, first)
		v.busy(ann)
		if asked := v.round(); asked[ann] != first || len(asked) != 1 {
			t.Errorf("after the quicker parent %s, it asked %v", how, asked)
		}
	}
}

func TestALateBaseDoesNotWaitOnOneThatRefusedItWhileTheOthersWereBusy(t *testing.T) {
	v := newViewer(t)
	v.add(ann, trickle, 1)
	v.add(eve, trickle, 1)
	v.offer(eve, first)
	for range 3 {
		v.round()
		v.refuseFirst(eve)
	}
	v.ageTo(0.65)
	v.round()
	v.offer(ann, first)
	if asked := v.round(); asked[ann] != first {
		t.Errorf("it asked %v", asked)
	}
}

func TestAHolderThatCannotBeAskedKeepsNobodyFromAnotherTurn(t *testing.T) {
	v := newViewer(t)
	v.add(ann, trickle, 1)
	v.add(eve, trickle, 1)
	v.Say(eve, &wire.Advert{Sent: wire.StampAt(v.Now), HasReport: true, Report: wire.Report{Upload: 1}})
	v.offer(eve, first)
	v.offer(ann, first)
	for range 6 {
		if asked := v.round(); asked[ann] != first {
			t.Fatalf("it asked %v", asked)
		}
		v.refuseFirst(ann)
	}
}

func TestABlockThatWasNotAskedForProvesNothing(t *testing.T) {
	v := newViewer(t)
	v.add(eve, trickle, 0)
	if v.serve(eve, first); v.have() != first || v.Parents.Find(eve).Proven() {
		t.Errorf("it holds %b, and eve is proven: %v", v.have(), v.Parents.Find(eve).Proven())
	}
}

func TestAfterThreeFailuresASlowerHolderNeedNotWaitForEveryBoastersTurn(t *testing.T) {
	const each = 12
	v := newViewer(t)
	for i := range mesh.Addr(2 * each) {
		v.add(script.Crowd+i, trickle, 0)
		if v.offer(script.Crowd+i, first); i >= each {
			v.busy(script.Crowd + i)
		}
	}
	for failures := range each {
		for addr := range v.round() {
			if addr >= script.Crowd+each {
				if failures < 3 {
					t.Errorf("a slower holder was asked after %d failures", failures)
				}
				return
			}
			v.refuseFirst(addr)
		}
	}
	t.Error("every boaster had its turn first")
}
