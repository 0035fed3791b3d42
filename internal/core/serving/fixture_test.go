package serving_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const ann, bob, cat, eve = script.Ann, script.Bob, script.Cat, script.Eve

// fixture is the least that makes a machine of a Server. It holds one whole segment,
// of many blocks.
type fixture struct {
	*script.Scene
	*serving.Server
	up       *serving.Uplink
	show     *script.Broadcast
	seq      uint32
	reviewed mesh.Time
	gone     []mesh.Addr
}

func newFixture(t testing.TB, limit float64, children ...mesh.Addr) *fixture {
	s := &fixture{Scene: script.NewScene(t), show: script.Final()}
	s.show.Format.Ladder = []int{400, 400, 400}
	s.up = serving.NewUplink(s.Now, s.Scene, nil, limit)
	s.Server, s.Machine, s.seq, s.reviewed = serving.NewServer(s.up), machine{s}, s.show.First, s.Now
	s.stock(s.seq)
	for _, child := range children {
		s.Adopt(s.Now, child, *s.show.Subscribe(0))
	}
	s.Run(100 * time.Millisecond)
	s.Wipe()
	return s
}

func (s *fixture) stock(seq uint32) {
	seg := s.show.Segment(seq)
	slot := s.Open(seg.Manifest)
	for piece, data := range seg.Pieces {
		slot.Put(piece, data)
	}
}

// askHonestly sends a request with a receipt for the child's latest piece. Without
// any, the fixture would in time take its uplink to be stuck.
func (s *fixture) askHonestly(child mesh.Addr, m *wire.Request) {
	if got := script.Heard[*wire.Piece](s.Scene, child); len(got) > 0 {
		m.HasReceipt, m.Receipt = true, wire.Receipt{Sent: got[len(got)-1].Sent}
	}
	s.Say(child, m)
}

// machine is the fixture as a [mesh.Machine].
type machine struct{ s *fixture }

func (t machine) Connected(mesh.Time, mesh.Addr) {}
func (t machine) Closed(mesh.Time, mesh.Addr)    {}

func (t machine) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if c := t.s.Child(from); c != nil && t.s.Request(now, c, f) != nil {
		t.s.Forget(from)
	}
}

func (t machine) NextWake() mesh.Time {
	return min(t.s.reviewed+500*time.Millisecond, t.s.Server.NextWake())
}

func (t machine) Wake(now mesh.Time) {
	s := t.s
	if s.Serve(now); now >= s.reviewed+500*time.Millisecond {
		s.reviewed = now
		s.up.Review(now)
		s.Review(now, func(child mesh.Addr) { s.gone = append(s.gone, child) })
	}
}
