package transport

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/streamlink"
)

func TestOnlyAServerThatIsLeftWhileItIsFullIsPassedOver(t *testing.T) {
	link := streamlink.Link{Trackers: []string{"http://a"}, Relays: []string{"http://b"}}
	r, relay := newRigFor(t, link), mesh.Tracker(len(link.Trackers))
	for _, c := range []struct {
		said   []wire.Kind
		passed bool
	}{
		{[]wire.Kind{wire.KindRefusal, wire.KindDismiss, wire.KindIntroduction}, true},
		{[]wire.Kind{wire.KindRefusal}, false},
		{[]wire.Kind{wire.KindDismiss, wire.KindInvite}, false}, // it keeps the place for a while
	} {
		r.site.loop.Do(func(mesh.Time) { r.Send(relay, mesh.Frame{Head: wire.KindHello.Append(nil)}) })
		socket := r.last()
		socket.Message(Control, append([]byte{msgChallenge, wire.Version}, make([]byte, challengeLen-1)...))
		for _, kind := range c.said {
			socket.Message(Control, kind.Append(nil))
		}
		if r.site.loop.Do(func(mesh.Time) { r.Hangup(relay) }); socket.passed != c.passed {
			t.Errorf("after %v, passed over: %v", c.said, socket.passed)
		}
	}
}
