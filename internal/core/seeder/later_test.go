package seeder_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/future"
)

func TestTheOriginTakesAChildOfTheNextVersion(t *testing.T) {
	const child = mesh.FirstViewer
	s := newFixture(t, 4)
	s.Deliver(child, wire.Split(future.Ridden(s.show.Subscribe(mesh.Mbps).Append(nil))))
	for _, news := range future.News() {
		s.Deliver(child, wire.Split(news))
	}
	if s.Stats().Children != 1 || s.Told(child, wire.KindDismiss) || s.HungUp(child) {
		t.Error("it was turned away")
	}
}
