package transport

import (
	"net/netip"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/streamlink"
)

func TestAnOfferToTheOriginOutlivesOneStaleSocket(t *testing.T) {
	r := newRigFor(t, streamlink.Link{Trackers: []string{"http://a", "http://b"}})
	r.site.loop.Do(func(now mesh.Time) {
		l := r.line(mesh.Tracker(1))
		l.pipe, l.ready = &pipe{}, true
		r.Dial(mesh.Origin, l.addr)
		c := r.handshakes[mesh.Origin]
		c.local.Add(Candidate{IP: netip.MustParseAddr("192.0.2.1"), Port: 5000})
		c.describe(now, true)
		l.fail(now)
		if r.handshakes[mesh.Origin] != c || !slices.ContainsFunc(l.waiting, func(msg []byte) bool { return msg[0] == msgRelay }) {
			t.Errorf("the new socket has %x waiting", l.waiting)
		}
		l.ready = true
		if l.fail(now); r.handshakes[mesh.Origin] != nil {
			t.Error("it outlived a second")
		}
	})
}
