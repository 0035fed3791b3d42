package replica

import (
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

// slowPath is a node's stack and its machine. Its sockets lead to a replica, and take so long to get there.
type slowPath struct {
	transport.Stack
	mesh.Machine
	replica *Replica
	there   time.Duration
	behind  chan time.Duration // each Introduction's later bound, behind that at which its Hello was sent
	asked   mesh.Time
}

// slowPipe is one direction of a socket.
type slowPipe struct {
	delay time.Duration
	queue chan func(transport.Events)
}

func (p slowPipe) Send(lane transport.Lane, msg []byte) {
	due := time.Now().Add(p.delay)
	p.queue <- func(ev transport.Events) {
		time.Sleep(time.Until(due))
		ev.Message(lane, msg)
	}
}
func (slowPipe) Buffered(transport.Lane) int { return 0 }
func (slowPipe) Close()                      {}

func (p slowPipe) deliver(ev transport.Events) {
	for f := range p.queue {
		f(ev)
	}
}

func (s *slowPath) Socket(_ string, ev transport.Events) transport.Pipe {
	up, down := slowPipe{s.there, make(chan func(transport.Events), 100)}, slowPipe{0, make(chan func(transport.Events), 100)}
	go down.deliver(ev)
	go func() { up.deliver(s.replica.board.Accept(down, netip.IPv6Loopback())) }()
	return up
}

func (s *slowPath) Receive(_ mesh.Time, _ mesh.Addr, f mesh.Frame) {
	var m wire.Introduction
	if m.Decode(f) == nil {
		s.behind <- s.asked - (m.Time + m.Spread)
	}
}
func (*slowPath) Connected(mesh.Time, mesh.Addr) {}
func (*slowPath) Closed(mesh.Time, mesh.Addr)    {}
func (*slowPath) NextWake() mesh.Time            { return mesh.Never }

// A viewer takes the time in an Introduction to be no earlier than its Hello left, whatever queue there is in the origin's uplink.
func TestAReplicaNeverGivesATimeThatHasPassed(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	link := streamlink.Link{Stream: stream.Identity{Key: public, Name: "final"}, Trackers: []string{"http://replica"}}
	r := Start(Config{Link: link, Upload: 60 * mesh.Mbps, Addresses: link.Trackers}, slog.New(slog.DiscardHandler))
	defer r.Close()
	join := func(id transport.Identity, there time.Duration) (loop *node.Loop, e *transport.Endpoint, s *slowPath) {
		loop, s = node.NewLoop(), &slowPath{replica: r, there: there, behind: make(chan time.Duration, 1)}
		t.Cleanup(loop.Stop)
		loop.Do(func(mesh.Time) {
			e = transport.NewSite(loop, link).Endpoint(s, id)
			e.Serve(s)
		})
		return loop, e, s
	}
	join(transport.Vouched(key, mesh.Origin), 1200*time.Millisecond)
	for known := false; !known; time.Sleep(100 * time.Millisecond) {
		r.loop.Do(func(mesh.Time) { known = r.machine.KnowsTime() })
	}

	loop, viewer, path := join(transport.Anonymous(), 0)
	loop.Do(func(now mesh.Time) {
		path.asked = now
		viewer.Send(mesh.Tracker(0), mesh.Frame{Head: (&wire.Hello{Stream: link.Stream.Tag()}).Append(nil)})
	})
	select {
	case behind := <-path.behind:
		if behind > time.Millisecond {
			t.Errorf("the replica's time is %v behind the origin's", behind.Round(time.Millisecond))
		}
	case <-time.After(time.Minute):
		t.Error("it gives no answer")
	}
}
