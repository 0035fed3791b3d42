package fetch_test

// What is asked of whom when the viewer's own link is slow.

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/downlink"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// lateBy has some parents' adverts come late.
func (v *viewer) lateBy(d time.Duration, parents ...mesh.Addr) {
	for _, addr := range parents {
		v.Say(addr, &wire.Advert{Sent: wire.StampAt(v.Now - d)})
	}
}

func TestASlowWayDownOpensMoreRequestsButNotOnOneParentsWord(t *testing.T) {
	asked := func(late ...mesh.Addr) int {
		v := newViewer(t)
		v.add(ann, 2*trickle, 6)
		v.add(bob, trickle, 1)
		v.add(script.Cat, trickle, 1)
		v.offer(ann, base)
		v.lateBy(time.Second, late...)
		return v.askAll(ann)
	}
	if usual, alone, all := asked(), asked(ann), asked(ann, bob, script.Cat); alone != usual || all < 3*usual {
		t.Errorf("it asks for %d blocks, %d if that parent is late, and %d if all are", usual, alone, all)
	}
}

func TestAParentIsKeptWhileItOwesSomeOfTheBase(t *testing.T) {
	for _, late := range []time.Duration{0, 1500 * ms} {
		v := newViewer(t)
		v.add(ann, plenty, 3)
		v.add(bob, plenty, 1)
		v.offer(ann, first)
		v.lateBy(late, ann, bob)
		v.round()
		v.offer(ann, base)
		v.lateBy(late, ann, bob)
		retire := func() bool { return v.Retire(v.Now+time.Second, v.Parents.Index(ann)) }
		if retire() || v.round()[ann] != 0 {
			t.Errorf("behind %v, it could be spared=%t, and was sent %v", late, retire(), v.Sent)
		}
		if v.giveLate(ann, v.seg, 1, late); !retire() {
			t.Errorf("behind %v, it is kept though it owes nothing", late)
		}
	}
}

func TestADelayOnTheViewersOwnWayDownIsNotReportedAtOnce(t *testing.T) {
	for lag, told := range map[time.Duration]bool{0: true, 600 * ms: false} {
		v := newViewer(t)
		v.add(ann, plenty, 0)
		v.add(bob, plenty, 0)
		v.lateBy(lag, ann, bob)
		v.giveLate(ann, v.seg, 1, 600*ms)
		if v.round(); v.Told(ann, wire.KindRequest) != told {
			t.Errorf("behind %v, it sent %d messages", lag, len(v.Sent))
		}
	}
}

func TestANarrowDownloadPassesOverABaseThatWouldTakeAllOfIt(t *testing.T) {
	for age, asks := range map[float64]bool{0.75: true, 0.9: false} {
		v := newViewer(t)
		v.add(ann, plenty, 1)
		v.add(bob, plenty, 1)
		v.Downlink = downlink.New(v.Now, 1.5*v.Window.Format().Rate(1))
		v.Downlink.Open(v.Window.Format())
		v.offer(ann, base)
		if v.ageTo(age); (v.round()[ann] != 0) != asks {
			t.Errorf("at an age of %v, asking should be %t", age, asks)
		}
	}
}

func TestANarrowDownloadStakesOnlyAFewBlocksOnOneParent(t *testing.T) {
	v := newViewer(t)
	v.add(ann, plenty, 6)
	v.add(bob, plenty, 1)
	v.Downlink = downlink.New(v.Now, 1.5*v.Window.Format().Rate(1))
	v.Downlink.Open(v.Window.Format())
	v.Downlink.Answered(time.Second, 0) // so that its window is no limit
	v.offer(ann, base)
	asked := 0
	for range 10 {
		v.wait(50 * ms)
		asked += v.round()[ann].Len()
	}
	if asked != 2 {
		t.Errorf("it has %d requests open with one parent", asked)
	}
}
