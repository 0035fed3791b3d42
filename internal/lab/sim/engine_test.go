package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/emulate"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
)

// chatterer does next to nothing but send a peer's mix of frames, so that what
// a run of them costs is the simulator's own. What it says depends on all that
// it has heard, and when.
type chatterer struct {
	*link.Link
	friends []mesh.Addr
	next    mesh.Time
	digest  uint64
	head    [24]byte
}

const (
	chatFriends = 20
	chatEvery   = 100 * time.Millisecond
	chatFrames  = 17 // of which three are blocks
)

var chatBlock = wire.Split(append([]byte{byte(wire.KindPiece), 1}, make([]byte, 12_000)...))

func (c *chatterer) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	c.digest = c.digest*31 + uint64(now) + uint64(from) + uint64(f.Head[2])
}
func (c *chatterer) Connected(mesh.Time, mesh.Addr) {}
func (c *chatterer) Closed(mesh.Time, mesh.Addr)    {}
func (c *chatterer) NextWake() mesh.Time            { return c.next }

func (c *chatterer) Wake(now mesh.Time) {
	first := c.next < chatEvery
	c.next, c.head[2] = now+chatEvery, byte(c.digest)
	for i, to := range c.friends {
		if first {
			c.Dial(to, 0)
		} else if turn := (i + int(c.head[2])) % chatFriends; turn < 3 {
			c.Send(to, chatBlock)
		} else if turn < chatFrames {
			c.Send(to, mesh.Frame{Head: c.head[:]})
		}
	}
}

type chat struct {
	world  *emulate.World
	people []*chatterer
}

func newChat(viewers int, rttMs scenario.Range) *chat {
	s := scenario.Scenario{Viewers: viewers, DurationS: 1, Network: scenario.Network{RTTMs: rttMs}}
	s.Classes = []scenario.Class{{Share: 1, UploadMbps: scenario.Range{1, 1}, DownloadMbps: scenario.Range{1, 1}}}
	return &chat{emulate.NewWorld(s.Plan()), make([]*chatterer, 1+viewers)}
}

func (c *chat) spawner(upload, loss float64) func(int, link.Carrier) emulate.Node {
	return func(node int, carrier link.Carrier) emulate.Node {
		rng := rand.New(rand.NewPCG(1, uint64(node)))
		l := link.New(0, link.Config{Self: addrOf(node), Upload: upload * (1 + rng.Float64()), Download: 5 * upload, Loss: loss, World: c.world, Carrier: carrier})
		me := &chatterer{Link: l, next: mesh.Time(rng.IntN(100)) * time.Millisecond}
		for range chatFriends {
			me.friends = append(me.friends, addrOf(rng.IntN(len(c.people))))
		}
		l.Attach(0, me, nil)
		c.people[node] = me
		return l
	}
}

func (c *chat) digests() (digests []uint64) {
	for _, p := range c.people {
		digests = append(digests, p.digest)
	}
	return digests
}

// queue is the obvious simulator: one list of packets, and one event at a time.
type queue struct{ packets []link.Packet }

func (q *queue) Carry(p link.Packet) {
	i, _ := slices.BinarySearchFunc(q.packets, p, func(a, b link.Packet) int {
		return arrival{b.At, &b}.compare(arrival{a.At, &a})
	})
	q.packets = slices.Insert(q.packets, i, p)
}

func (q *queue) run(nodes []emulate.Node, end mesh.Time) {
	for {
		first := slices.MinFunc(nodes, func(a, b emulate.Node) int { return int(a.NextWake() - b.NextWake()) })
		if n := len(q.packets) - 1; n >= 0 && q.packets[n].At < min(first.NextWake(), end) {
			p := q.packets[n]
			q.packets = q.packets[:n]
			nodes[(&engine{nodes: len(nodes)}).nodeAt(p.To)].Arrive(p.At, &p)
		} else if first.NextWake() < end {
			first.Wake(first.NextWake())
		} else {
			return
		}
	}
}

func TestEngineAgreesWithOneQueue(t *testing.T) {
	const viewers, end, loss = 20, 6 * time.Second, 0.05
	for _, c := range []struct {
		rttMs  scenario.Range
		upload float64
	}{
		{scenario.Range{20, 120}, 400_000},
		{scenario.Range{0, 0}, 400_000},
		{scenario.Range{0, 900}, 400_000},
		{scenario.Range{20, 20}, 8_000}, // packets are known long before they leave
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			obvious, q := newChat(viewers, c.rttMs), new(queue)
			var nodes []emulate.Node
			for node := range obvious.people {
				nodes = append(nodes, obvious.spawner(c.upload, loss)(node, q))
			}
			q.run(nodes, end)
			if slices.Max(obvious.digests()) == 0 {
				t.Fatal("nobody heard anything")
			}
			for _, workers := range []int{1, 3} {
				fast := newChat(viewers, c.rttMs)
				newEngine(fast.world, 1+viewers, workers, end, fast.spawner(c.upload, loss)).run(func(mesh.Time) bool { return true })
				if !slices.Equal(fast.digests(), obvious.digests()) {
					t.Errorf("with %d workers, nodes heard something else", workers)
				}
			}
		})
	}
}

// Finishing a viewer can release a packet whose turn came at the last instant.
func TestEngineTakesAPacketAfterTheEnd(t *testing.T) {
	const viewers, end = 50, time.Second
	c := newChat(viewers, scenario.Range{20, 120})
	e := newEngine(c.world, 1+viewers, 1, end, c.spawner(400_000, 0))
	e.run(func(mesh.Time) bool { return true })
	for node := range 1 + viewers {
		from, to := addrOf(1), addrOf(node)
		e.shards[0].Carry(link.Packet{At: end + c.world.Leg(from) + c.world.Leg(to), From: from, To: to})
	}
}

// BenchmarkFrame reports what engine and link spend on one frame, on one core.
func BenchmarkFrame(b *testing.B) {
	for _, viewers := range []int{1000, 10_000, 100_000} {
		b.Run(fmt.Sprint(viewers), func(b *testing.B) {
			const warmUp = time.Second
			c := newChat(viewers, scenario.Range{20, 120})
			perSecond := viewers * chatFrames * int(time.Second/chatEvery)
			end := warmUp + time.Duration(float64(b.N)/float64(perSecond)*float64(time.Second))
			newEngine(c.world, 1+viewers, 1, mesh.Never/2, c.spawner(400_000, 0)).run(func(now mesh.Time) bool {
				if now < warmUp {
					b.ResetTimer()
				}
				return now < end
			})
		})
	}
}
