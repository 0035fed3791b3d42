package fallback

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

func TestItFollowsTheListOfRelays(t *testing.T) {
	s := newScene()
	s.answers[first], s.answers[second], s.answers[third] = place, place, place
	use := func(listed, spare []mesh.Addr) {
		s.f.Use(s.now, listed, spare)
		s.pass(300 * time.Millisecond)
	}
	s.pass(5 * time.Second)
	s.want(t, Unneeded, 0, tracker)

	use([]mesh.Addr{first}, []mesh.Addr{third})
	s.want(t, Served, first, first)
	if use([]mesh.Addr{second}, []mesh.Addr{third, first}); s.opened != 1 {
		t.Error("it left a relay that is still serving it")
	}
	use([]mesh.Addr{second}, []mesh.Addr{third})
	s.want(t, Served, second, second)
	use(nil, nil)
	s.want(t, Unneeded, 0, tracker)
}
