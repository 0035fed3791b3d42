package peer_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestViewersWhoShareNothingAreNotNamedToEachOther(t *testing.T) {
	// named gives a tracker the Hellos of two viewers with an upload, and reports whether it names the first to the second.
	named := func(upload float64) bool {
		desk, show := script.NewScene(t), script.Final()
		desk.Machine = tracker.New(desk.Now, tracker.Config{Stream: show.Identity}, desk, desk.Rand)
		for _, self := range []mesh.Addr{ann, bob} {
			v := newViewer(t)
			v.Hear = nil
			v.Peer = peer.New(v.Now, peer.Config{Stream: show.Identity, Trackers: 1, Self: self, Upload: upload}, v.Scene, v, v.Rand)
			v.Machine = v.Peer
			v.Run(time.Second)
			for _, sent := range v.Sent {
				if hello, ok := sent.Message().(*wire.Hello); ok {
					desk.Say(self, hello)
				}
			}
		}
		for _, sent := range desk.Sent {
			if m, ok := sent.Message().(*wire.Introduction); ok && sent.To == bob {
				return slices.Contains(m.Contacts, ann)
			}
		}
		t.Fatal("the second viewer got no answer")
		return false
	}
	if !named(10 * mesh.Mbps) {
		t.Fatal("a viewer who shares is not named")
	}
	if named(-1) {
		t.Error("a viewer who shares nothing is named to another as a contact")
	}
}
