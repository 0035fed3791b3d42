package peer_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAParentCannotPressItsFriendsOnTheViewer(t *testing.T) {
	v := watching(t, ann, eve)
	asked := len(script.Heard[wire.Kind](v.Scene, eve))
	const friends = 3000
	for i := mesh.Addr(0); i < friends; i += 3 {
		v.Say(eve, &wire.Contacts{Parents: []mesh.Addr{script.Crowd + i, script.Crowd + i + 1, script.Crowd + i + 2}})
	}
	v.run(3 * time.Second)
	if last := slices.Max(v.Dialled); last > script.Crowd+3*mesh.Addr(asked+1) {
		t.Errorf("eve was asked for contacts %d times, yet her friend number %d was dialled", asked, last-script.Crowd)
	}
}

func TestInvitersThatPoseAsQueuedCannotFillEveryPlace(t *testing.T) {
	v := watching(t, ann)

	// Each gets in with a large share, then claims to be queued, which ends its trial.
	for i := range mesh.Addr(100) {
		v.Say(script.Crowd+i, &wire.Invite{Stream: v.show.Tag(), Share: 1e9})
		v.Say(script.Crowd+i, &wire.Advert{HasReport: true, Report: wire.Report{Supply: 1e6}})
	}
	if n := v.Stats().Parents; n > 20 {
		t.Errorf("the viewer has %d parents, and so little room for one of its own choosing", n)
	}
}

func TestAParentCannotSendTheViewerToTheOrigin(t *testing.T) {
	v := watching(t, eve)
	v.wipe()
	v.Say(eve, &wire.Contacts{Parents: []mesh.Addr{mesh.Origin, mesh.Tracker(0), script.Me}, Children: []mesh.Addr{0, cat}})
	v.run(10 * time.Second)
	if !slices.Equal(slices.Compact(v.Dialled), []mesh.Addr{cat}) {
		t.Errorf("the viewer dialled %v, want cat alone", v.Dialled)
	}
}
