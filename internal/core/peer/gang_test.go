package peer_test

// One machine with many addresses, in a [town].

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// firstAlias and all addresses above it are the one machine's.
const firstAlias mesh.Addr = 1_000_000

// Those from half of that are spread over so many networks, in turn.
const networks = 1000

func gangSource(a mesh.Addr) mesh.Source {
	if a >= firstAlias/2 && a < firstAlias {
		return mesh.Source(firstAlias/2 + a%networks)
	}
	return mesh.Source(min(a, firstAlias))
}

// townUploads is an audience's, in Mbps: six times the base on average.
var townUploads = []float64{10, 0.3, 0.3, 1, 1, 2}

// settle brings in viewers with the given uploads in turn, and checks that all of them have the picture.
func (w *town) settle(n int, mbps ...float64) {
	w.t.Helper()
	for i := range n {
		w.join(mbps[i%len(mbps)] * mesh.Mbps)
		w.run(200 * time.Millisecond)
	}
	if w.run(20 * time.Second); w.watch(10*time.Second) < 1 {
		w.t.Fatal("the mesh was not well to begin with")
	}
}

// every repeats something until the test ends.
func (w *town) every(d time.Duration, do func()) {
	do()
	w.after(d, func() { w.every(d, do) })
}

// gang is the machine.
type gang struct {
	*town
	aliases  []*alias
	received int
}

// alias is one of its addresses, which does only what it is told to.
type alias struct {
	*townNode
	gang      *gang
	connected func(to mesh.Addr)
	closed    func(by mesh.Addr)
	hear      func(from mesh.Addr, m script.Message)
}

func (g *gang) alias() *alias { return g.aliasAs(firstAlias + mesh.Addr(len(g.aliases))) }

func (g *gang) aliasAs(addr mesh.Addr) *alias {
	a := &alias{
		townNode: g.add(addr), gang: g,
		connected: func(mesh.Addr) {}, closed: func(mesh.Addr) {}, hear: func(mesh.Addr, script.Message) {},
	}
	a.machine, a.away, g.aliases = a, 15*time.Millisecond, append(g.aliases, a)
	return a
}

// cost lets time pass, and returns the audience's part of its pictures and the machine's Mbps each way.
func (g *gang) cost(d time.Duration) (pictures, up, down float64) {
	g.received = 0
	for _, a := range g.aliases {
		a.sent = 0
	}
	pictures = g.watch(d)
	for _, a := range g.aliases {
		up += float64(a.sent)
	}
	return pictures, up / d.Seconds() / mesh.Mbps, float64(g.received) / d.Seconds() / mesh.Mbps
}

func (a *alias) say(to mesh.Addr, m script.Message) { a.Send(to, mesh.Frame{Head: m.Append(nil)}) }

func (a *alias) give(to mesh.Addr, ref wire.Ref) {
	m := wire.Piece{Ref: ref, Sent: wire.StampAt(a.now)}
	a.Send(to, mesh.Frame{Head: m.Append(nil), Body: a.show.Segment(ref.Seq).Pieces[ref.Piece]})
}

func (a *alias) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) {
	a.gang.received += mesh.Cost(f.Len())
	piggyback, rest := wire.SplitPiggyback(f)
	for _, f := range []mesh.Frame{piggyback, rest} {
		if m, err := script.Decode(f); err == nil {
			a.hear(from, m)
		}
	}
}

func (a *alias) Connected(_ mesh.Time, to mesh.Addr) { a.connected(to) }
func (a *alias) Closed(_ mesh.Time, by mesh.Addr)    { a.closed(by) }
func (a *alias) Wake(mesh.Time)                      {}
func (a *alias) NextWake() mesh.Time                 { return mesh.Never }

// gangReasons counts what the viewers say of themselves.
func gangReasons(viewers []*townNode) map[string]int {
	count := map[string]int{}
	for _, n := range viewers {
		count[n.reason.String()]++
	}
	return count
}
