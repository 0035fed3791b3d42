package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAViewerOnThePanelReportsInEveryPeriodWhateverElseItAsks(t *testing.T) {
	const period, floor = 7 * time.Second, 27
	for story, parents := range map[string][]mesh.Addr{"content": {ann, bob, cat, dan}, "lonely": {ann}} {
		v := newViewer(t, parents...)
		v.trackers, v.noTracker = 5, true
		v.Hear = func(f script.Sent) {
			if m, ok := f.Message().(*wire.Hello); ok {
				answer := wire.Introduction{Nonce: m.Nonce, Time: v.Now, ComeBack: period, OnPanel: true, Newest: v.live().Mark(), Contacts: v.contacts()}
				answer.Floor = floor
				v.Say(f.To, &answer)
			}
			v.answer(f)
		}
		v.join(10).run(20 * time.Second)
		for range 10 {
			v.wipe()
			v.run(period + time.Second)
			var said []*wire.Hello
			for i := range v.trackers {
				said = append(said, script.Heard[*wire.Hello](v.Scene, mesh.Tracker(i))...)
			}
			if len(said) == 0 || said[0].Floor != floor || said[0].Layers == 0 {
				t.Fatalf("%s, it reported %+v", story, said)
			}
		}
	}
}

func TestAViewerVouchesOnlyForAParentThatServesIt(t *testing.T) {
	v := newViewer(t, ann, eve)
	v.comeBack, v.parent(eve).serve = time.Second, func(stream.Segment, int) []byte { return nil }
	v.join(10).run(20 * time.Second)
	named := map[mesh.Addr]bool{}
	for _, m := range script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0)) {
		named[m.Parent] = true
	}
	if !named[ann] || named[eve] {
		t.Errorf("it named %v", named)
	}
}

func TestAViewerTellsATrackerThatItIsWalledInOnlyIfMostOfItsDialsFail(t *testing.T) {
	for _, walled := range []bool{false, true} {
		v := newViewer(t, ann, bob, cat, dan)
		for _, addr := range []mesh.Addr{bob, cat, dan} {
			v.parent(addr).gone = walled
		}
		v.comeBack = time.Second
		v.join(10).run(4 * time.Second)
		said := script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0))
		if last := said[len(said)-1]; last.Walled != walled || last.Parent == 0 {
			t.Errorf("walled in (%v), it said %+v", walled, last)
		}
	}
}

func TestAViewerSaysThatItIsStrandedOnlyOnceItsContactsHaveFailedIt(t *testing.T) {
	for _, phantoms := range []bool{false, true} {
		v := newViewer(t, ann, bob, cat)
		for _, q := range v.parents {
			q.gone = phantoms
		}
		v.comeBack = time.Second
		v.join(10).run(4 * time.Second)
		if said := script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0)); said[0].Stranded || said[len(said)-1].Stranded != phantoms {
			t.Errorf("with phantoms %v, it said %+v, and at last %+v", phantoms, said[0], said[len(said)-1])
		}
	}
}
