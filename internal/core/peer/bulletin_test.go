package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestAViewerPassesOnABulletinThatItCannotReadAndShunsAForger(t *testing.T) {
	v := newViewer(t, ann, bob, cat)
	v.join(10).run(5 * time.Second)
	v.Say(eve, v.show.Subscribe(mesh.Mbps))
	genuine := wire.Bulletin(stream.Bulletin{Topic: stream.Topics - 1, Version: 3, Body: []byte("?")}.Sign(v.show.PrivateKey(), v.show.Name))
	forged := genuine
	forged.Version++
	v.Say(bob, &forged)
	v.Say(ann, &genuine)
	v.Say(cat, &genuine)
	v.run(time.Second)
	if got := script.Heard[*wire.Bulletin](v.Scene, eve); len(got) != 1 || got[0].Version != genuine.Version {
		t.Errorf("its child was sent %v", got)
	}
	if !v.HungUp(bob) || v.HungUp(ann) || v.HungUp(cat) {
		t.Errorf("it hung up on %v", v.Left)
	}
}
