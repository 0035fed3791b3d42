package replica

import (
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/transport"
)

// toOrigin is a network that keeps the last frame.
type toOrigin struct {
	mesh.Network
	last mesh.Frame
}

func (n *toOrigin) Send(_ mesh.Addr, f mesh.Frame) { n.last = f }

func TestATrackerThatWasFrozenVouchesForNothingUntilItHasCaughtUp(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	id, format := stream.Identity{Key: public, Name: "final"}, stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}
	now, net, m := time.Hour, &toOrigin{}, &machine{log: slog.New(slog.DiscardHandler)}
	m.Tracker = tracker.New(now, tracker.Config{Stream: id, Replica: true, Behind: func() bool { return m.behind }}, net, node.Rand())
	send := func(seq uint32) {
		seg, _ := stream.Sign(key, id.Name, format, seq, now, [][]byte{nil})
		piece := wire.Piece{Ref: wire.Ref{Seq: seq}}
		m.Receive(now, mesh.Origin, mesh.Frame{Head: piece.Append(nil), Body: seg.Raw})
	}
	want := func(when string, seq uint32, vouches bool) {
		t.Helper()
		ask := wire.Subscribe{}
		m.Receive(now, mesh.Origin, mesh.Frame{Head: ask.Append(nil)})
		origin := seeder.NewSeeder(now, seeder.Config{Stream: id, Key: key, Format: format, Upload: mesh.Mbps}, net, node.Rand())
		origin.Receive(now, mesh.Tracker(1), net.last)
		if shown := origin.Shown(); len(shown) != 1 || shown[0].Seq != seq || (origin.Vouched() != nil) != vouches {
			t.Errorf("%s, it shows %d manifests, and that it vouches is %v", when, len(shown), origin.Vouched() != nil)
		}
	}
	ping := func(since mesh.Time) { m.ping(now, transport.Ping{Time: now, Since: since}) }

	ping(now)
	send(10)
	for end := now + time.Minute; now < end; now += pulse {
		m.look(now)
	}
	want("awake through an outage", 10, true)

	froze := now
	now += 10 * time.Second
	want("as it wakes", 10, false)
	ping(froze)
	send(11)
	want("with what was left in its socket", 11, false)
	ping(now)
	want("with an origin that sends no manifest", 11, false)
	send(20)
	want("once it has caught up", 20, true)
}
