package neighbours_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/wire"
)

func TestAGuessedUploadIsPromisedAsLittleMoreThanTheBase(t *testing.T) {
	guessing := newViewer(t, 0, 7)
	sure := newViewer(t, guessing.Uplink.Rate(), 7)
	base := format.Rate(1)
	if guessed, known := guessing.Share(guessing.situation())/base, sure.Share(sure.situation())/base; guessed < 1 || guessed > 1.5 || known < 2 {
		t.Errorf("it promises %.2f base layers on a guess, and %.2f once it is sure", guessed, known)
	}
}

func TestAViewerWithNoShareToSpareStillServesOneThatHasServedIt(t *testing.T) {
	v := newViewer(t, slow, 7)
	stranger := v.subscribe(ann)
	annIsChosen(v)
	unproven := v.subscribe(ann)
	annServes(v)
	if proven := v.subscribe(ann); stranger || unproven || !proven {
		t.Errorf("it took a stranger=%t, an unproven parent=%t, a proven one=%t", stranger, unproven, proven)
	}
}

func TestAnIdleViewerInvitesAStrangerAndMoreForEachWhoAccepts(t *testing.T) {
	for _, c := range []struct {
		name                   string
		busy, newcomer, accept bool
		least, most            int
	}{
		{name: "nobody is invited to a full uplink", busy: true, accept: true},
		{name: "the search ends with a refusal", least: 1, most: 1},
		{name: "it spreads while it succeeds", accept: true, least: 6, most: wire.MaxContacts},
		{name: "a newcomer is idle only because it is new", newcomer: true, accept: true, least: 1, most: 1},
	} {
		v := newViewer(t, fast, 7)
		v.busy = c.busy
		if v.run(10 * time.Second); c.newcomer {
			v.fares.Joined = v.Now
		}
		invited := 0
		v.answer = func(addr mesh.Addr) {
			if !v.Told(addr, wire.KindInvite) {
				t.Errorf("%s: it dialled %d, and not to invite it", c.name, addr)
			} else if invited++; c.accept {
				v.subscribe(addr)
			}
		}
		v.meet()
		if v.run(4 * time.Second); invited < c.least || invited > c.most {
			t.Errorf("%s: it invited %d", c.name, invited)
		}
	}
}

func TestAQueuedViewerSavesEnoughHandshakesForWhenItIsLetIn(t *testing.T) {
	v := newViewer(t, slow, 4)
	v.fares.Aim = 0
	declined := 0
	v.answer = func(addr mesh.Addr) {
		if v.Parents.Has(addr) {
			v.parent(addr, usual).Deliver()
		} else {
			declined++
			v.say(addr, wire.KindUnsubscribe)
		}
	}
	for range 6 {
		v.meet()
		v.run(5 * time.Second)
	}

	had := v.Parents.Len() // it may be between one parent and the next
	v.fares.Aim = 1
	v.Parents.Want(7)
	if v.run(tick); declined < 10 || v.Parents.Len() < had+3 {
		t.Errorf("after %d offers of help, it goes from %d parents to %d at once", declined, had, v.Parents.Len())
	}
}

func TestAViewerThatCouldGiveAChildTheWholeStreamTakesItHoweverRichItsParents(t *testing.T) {
	whole := format.Rate(len(format.Ladder))
	v := newViewer(t, 4*whole, 0)
	v.parent(v.stranger(), wire.Report{Upload: 100 * whole, Share: 50 * whole, Supply: 50 * whole, Aim: 3}).Deliver()
	v.fill()
	if n := len(v.Server.Children()); n != 3 {
		t.Errorf("with nearly four copies to give, it took %d children", n)
	}
}

func TestAViewerWithItsMostChildrenMakesRoomOnlyForTheNeedy(t *testing.T) {
	v := newViewer(t, 1e9, 7)
	v.fill()
	most, atOnce := len(v.Server.Children()), v.plead(v.stranger())
	v.Now += time.Minute
	content, needy := v.subscribe(v.stranger()), v.plead(v.stranger())
	if atOnce || content || !needy || len(v.Server.Children()) != most {
		t.Errorf("it displaced a new child=%t, an old one for anyone=%t, for the needy=%t, and has %d of %d", atOnce, content, needy, len(v.Server.Children()), most)
	}
}

func TestOnlyARelayHasAsManyChildrenAsItsUploadFeeds(t *testing.T) {
	for relay, want := range map[bool]int{false: 250, true: 1000} {
		v := newViewer(t, 1e9, 7)
		v.Relay = relay
		v.Manager = neighbours.New(v.Config)
		for range 1000 {
			v.subscribe(v.stranger())
		}
		if n := len(v.Server.Children()); n != want {
			t.Errorf("a relay=%t has %d", relay, n)
		}
	}
}

func TestChildrenWhoHaveAllJustBeenQueuedAreNotTakenForIdle(t *testing.T) {
	v := newViewer(t, 1e9, 7)
	v.fill()
	for _, c := range v.Server.Children() {
		c.Squeeze()
	}
	v.Server.Review(v.Now, nil)
	for _, c := range v.Server.Children() {
		if err := v.Server.Request(v.Now, c, mesh.Frame{Head: (&wire.Request{}).Append(nil)}); err != nil {
			t.Fatal(err)
		}
	}
	if v.subscribe(v.stranger()) {
		t.Errorf("it made room: %v", v.partings)
	}
}

func TestAViewerThatTheStreamDoesNotReachInvitesNobody(t *testing.T) {
	for _, starved := range []bool{false, true} {
		v := newViewer(t, 100*fast, 7)
		v.fares.Starved = starved
		if v.run(time.Second); len(v.Dialled) > 0 == starved {
			t.Errorf("starved=%t: it dialled %v", starved, v.Dialled)
		}
	}
}

func TestAViewerTakesNoMoreChildrenThanItCouldSendABlock(t *testing.T) {
	v := newViewer(t, 5000, 0)
	v.parent(v.stranger(), wire.Report{Upload: slow, Share: 1, Supply: 1e6, Aim: 3}).Deliver()
	if v.fill(); len(v.Server.Children()) > 6 {
		t.Errorf("with a fifth of the base to give, it took %d children", len(v.Server.Children()))
	}
}
