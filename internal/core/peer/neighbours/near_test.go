package neighbours_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const ourProvider wire.Label = 99

func (v *viewer) badge(from mesh.Addr, tag uint32) {
	if err := v.Badge(v.Now, from, mesh.Frame{Head: (&wire.Badge{Tag: tag, Answer: true}).Append(nil)}); err != nil {
		v.T.Fatal(err)
	}
}

// settleAmong has a viewer with far parents choose among strangers for a while. Those with odd addresses are in its provider. It returns its far parents.
func settleAmong(t *testing.T, near, far wire.Report) int {
	v := newViewer(t, slow, parents.Least)
	v.Locate(ourProvider)
	v.fares.Supply = near.Supply
	isNear := func(a mesh.Addr) bool { return a%2 == 1 && a > script.Crowd+parents.Least }
	draw := func(wantNear bool) mesh.Addr {
		if a := v.stranger(); isNear(a) == wantNear {
			return a
		}
		return v.stranger()
	}
	v.answer = func(a mesh.Addr) {
		if !isNear(a) {
			v.parent(a, far).Deliver()
			return
		}
		v.parent(a, near).Deliver()
		v.badge(a, ourProvider.Tag(a, script.Me))
	}
	for _, q := range v.Parents.All() {
		v.parent(q.Addr(), far)
	}
	v.answer(draw(true))
	for range 240 {
		v.Wipe()
		v.answered = 0
		v.run(time.Second / 2)
		for _, f := range v.Sent {
			if wire.KindOf(f.Frame) == wire.KindAskContacts && isNear(f.To) {
				v.say(f.To, &wire.Contacts{Parents: []mesh.Addr{draw(true), draw(true)}, Far: []mesh.Addr{draw(false)}})
			} else if wire.KindOf(f.Frame) == wire.KindAskContacts {
				v.say(f.To, &wire.Contacts{Parents: []mesh.Addr{draw(false), draw(false)}})
			}
		}
	}
	return (v.Parents.Used() &^ v.Parents.Near()).Len()
}

func TestAViewerKeepsTwoFarParentsUnlessItsProviderIsPoorer(t *testing.T) {
	home := wire.Report{Upload: 1e6, Share: 15_000, Supply: 150_000, Aim: 2}
	abroad := home
	if far := settleAmong(t, home, abroad); far != 2 {
		t.Errorf("among equals it keeps %d far parents", far)
	}
	abroad.Supply *= 1.5
	if far := settleAmong(t, home, abroad); far < parents.Least {
		t.Errorf("in a poor provider it keeps %d", far)
	}
}

func TestABadgeCannotBeBorrowed(t *testing.T) {
	v := newViewer(t, fast, 3)
	v.Locate(ourProvider)
	annServes(v)
	for _, tag := range []uint32{ourProvider.Tag(script.Me, ann), ourProvider.Tag(script.Bob, script.Me), (ourProvider + 1).Tag(ann, script.Me)} {
		if v.badge(ann, tag); v.Parents.Near() != 0 {
			t.Fatalf("%x passed", tag)
		}
	}
	if v.badge(ann, ourProvider.Tag(ann, script.Me)); v.Parents.Near().Len() != 1 {
		t.Error("her own did not")
	}
}

func TestAMateIsNotSentToAChildThatSharesNothing(t *testing.T) {
	v := newViewer(t, fast, 3)
	v.Config.InSite = func(a mesh.Addr) bool { return a == ann }
	v.Manager = neighbours.New(v.Config)
	v.subscribe(script.Bob)
	v.Wipe()
	if _, err := v.Receive(v.situation(), ann, mesh.Frame{Head: wire.KindAskContacts.Append(nil)}); err != nil {
		t.Fatal(err)
	}
	if m := v.Sent[0].Message().(*wire.Contacts); len(m.Children) > 0 {
		t.Errorf("it named %v", m.Children)
	}
}

func TestATrackerThatKnowsNobodyNewIsLeftAloneUntilAParentIsLost(t *testing.T) {
	v := newViewer(t, slow, 3)
	v.Parents.Want(parents.Least)
	first := v.Parents.At(0).Addr()
	if !v.Lonely(v.situation()) {
		t.Error("it is content with three parents")
	}
	if v.Introduce(v.situation(), mesh.Tracker(0), []mesh.Addr{first}); v.Lonely(v.situation()) {
		t.Error("it would ask again")
	}
	if v.hangUp(first); !v.Lonely(v.situation()) {
		t.Error("it is content with two")
	}
}

func TestANewcomerSeeksMoreThanTwoFarParents(t *testing.T) {
	v := newViewer(t, slow, parents.Least)
	v.Locate(ourProvider)
	for i, q := range v.Parents.All() {
		if i >= 2 {
			v.badge(q.Addr(), ourProvider.Tag(q.Addr(), script.Me))
		}
	}
	v.answer = func(mesh.Addr) {}
	if v.search(time.Second); v.Parents.Len() == parents.Least {
		t.Error("it is content with a provider of which it knows nothing")
	}
}
