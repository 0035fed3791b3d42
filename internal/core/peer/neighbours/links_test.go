package neighbours_test

// What a viewer does without when its own link is full.

import (
	"testing"
	"time"

	"layermesh/internal/core/wire"
)

func TestAViewerWhoseOwnLinkIsFullInvitesNobody(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*viewer)
		invites bool
	}{
		"none":       {func(*viewer) {}, true},
		"a download": {func(v *viewer) { v.fares.Narrow = true }, false},
		"an uplink":  {(*viewer).choke, false},
	} {
		v := newViewer(t, 100*fast, 7)
		c.trouble(v)
		if v.run(time.Second); len(v.Dialled) > 0 != c.invites {
			t.Errorf("with %s full, it dialled %v", name, v.Dialled)
		}
	}
}

func TestAViewerWhoseDownloadIsFullTakesNoHandshakesOnceItHasAChild(t *testing.T) {
	v := newViewer(t, fast, 7)
	v.fares.Narrow = true
	v.run(time.Second)
	childless := v.Bars(v.Now, v.stranger())
	v.subscribe(ann)
	if barred, swapped := v.Bars(v.Now, v.stranger()), v.invite(v.stranger(), 10*fast); childless || !barred || swapped {
		t.Errorf("it barred a stranger=%t, and with a child=%t; it took on another parent=%t", childless, barred, swapped)
	}
	v.fares.Narrow = false
	if v.run(time.Second); v.Bars(v.Now, v.stranger()) || !v.invite(v.stranger(), 10*fast) {
		t.Error("it keeps to itself, though its download is clear")
	}
}

func TestAHandshakeIsAllowedLongerBehindASlowWayDown(t *testing.T) {
	for late, abandoned := range map[time.Duration]bool{0: true, time.Second: false} {
		v := newViewer(t, slow, 7)
		for _, q := range v.Parents.All() {
			q.Advertised(v.Now, &wire.Advert{Sent: -wire.StampAt(late)})
		}
		v.Parents.Want(8)
		v.meet()
		dialled := v.Dialled[0]
		v.run(7 * time.Second)
		if v.Connected(v.situation(), dialled); v.Parents.Has(dialled) == abandoned {
			t.Errorf("behind %v, a handshake of 7 s was abandoned=%t", late, !abandoned)
		}
	}
}

func TestAThinUplinkKeepsOnlyTheParentsThatItCanAcknowledge(t *testing.T) {
	v := newViewer(t, 5000, 16)
	v.fares.Supply = 1e6
	v.run(8 * time.Second)
	if n := v.Parents.Len(); n < 5 || n > 6 {
		t.Errorf("it has %d parents, with %.0f bytes a second", n, v.Uplink.Rate())
	}
}
