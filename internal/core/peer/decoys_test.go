//go:build !race

package peer_test

// Contacts that answer, and have no video.

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// decoy has an address say Hello now and then, and be a parent to whoever dials it. It passes on
// manifests a second late, says that the mesh is full, names others like itself, and never sends a block.
func (a *alias) decoy() { a.bait(0.5, 1, false) }

// bait is a decoy that tells of any cover and aim, and may buy each child's belief with one block.
func (a *alias) bait(cover float64, aim int, oneBlock bool) {
	children, supply := map[mesh.Addr]bool{}, cover*a.show.Format.Rate(1)
	owed := map[mesh.Addr]bool{}
	newest := func() uint32 { return a.show.Live(a.now - time.Second) }
	var advertise func(to mesh.Addr)
	advertise = func(to mesh.Addr) {
		if children[to] {
			holdings := []wire.Holding{{Seq: newest(), Pieces: stream.Only(stream.ManifestPiece)}}
			for seq := newest() - 5; owed[to] && seq <= newest(); seq++ {
				holdings = slices.Insert(holdings, len(holdings)-1, wire.Holding{Seq: seq - 1, Pieces: a.show.Segment(seq - 1).Upto(1)})
			}
			a.say(to, &wire.Advert{
				Sent: wire.StampAt(a.now), HasReport: true, Report: wire.Report{Upload: 1e5, Share: supply / 7, Supply: supply, Yield: 0.9, Aim: aim},
				Holdings: holdings,
			})
			a.after(time.Second, func() { advertise(to) })
		}
	}
	a.closed = func(by mesh.Addr) { delete(children, by) }
	a.hear = func(from mesh.Addr, m script.Message) {
		switch m := m.(type) {
		case *wire.Subscribe:
			if !children[from] {
				children[from], owed[from] = true, oneBlock
				a.give(from, wire.Ref{Seq: newest()})
				advertise(from)
			}
		case *wire.Request:
			for _, w := range m.Wants {
				if w.Piece == stream.ManifestPiece || owed[from] {
					owed[from] = owed[from] && w.Piece == stream.ManifestPiece
					a.give(from, w.Ref)
				}
			}
		case wire.Kind:
			if m == wire.KindUnsubscribe {
				delete(children, from)
			} else if m == wire.KindAskContacts {
				var named []mesh.Addr
				for i := range 7 {
					named = append(named, a.gang.aliases[(int(a.now/time.Millisecond%1e6)+7*int(a.addr)+i)%len(a.gang.aliases)].addr)
				}
				a.say(from, &wire.Contacts{Parents: named[:3], Children: named[3:]})
			}
		}
	}
	a.every(5*time.Second, func() { a.say(mesh.Tracker(0), &wire.Hello{Stream: a.show.Tag(), Upload: 1e9, First: true}) })
}

func TestOneMachinesDecoysCannotKeepNewcomersFromThePicture(t *testing.T) {
	t.Parallel()
	for name, early := range map[string]int{"after 60 have come": 60, "before anyone": 0} {
		t.Run(name, func(t *testing.T) {
			w := newFrugalTown(t, []int{400, 500, 700}, 8*mesh.Mbps)
			w.settle(early, townUploads...)
			g := &gang{town: w}
			for range 1000 {
				g.alias().decoy()
				w.run(5 * time.Millisecond)
			}
			for i := range 120 {
				w.join(townUploads[i%len(townUploads)] * mesh.Mbps)
				w.run(200 * time.Millisecond)
			}
			w.run(time.Minute)
			w.viewers = w.viewers[early:]
			if got, up, down := g.cost(30 * time.Second); got < 0.99 {
				t.Errorf("a minute after they came, 120 newcomers had %.1f%% of their pictures, and say %v; the machine sent %.1f Mbps and took %.1f", 100*got, gangReasons(w.viewers), up, down)
			}
		})
	}
}

// The tracker draws by address for a viewer in a crowd, so nearly all of this one's first contacts are decoys.
func TestHowOftenANewcomerAmongDecoysHasNoPictureAfterTenSeconds(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `newcomer \d+ has no picture`, Failed: 2, Of: 200, Few: 3}).Holds(t) {
		return
	}
	w := newFrugalTown(t, []int{400, 500, 700}, 8*mesh.Mbps)
	w.settle(30, townUploads...)
	g := &gang{town: w}
	for range 1000 {
		g.alias().decoy()
		w.run(5 * time.Millisecond)
	}
	w.viewers = nil
	for i, upload := range slices.Repeat([]float64{2, 0.3, -1}, 4) {
		n := w.joinAs(firstAlias+2000+mesh.Addr(i), upload*mesh.Mbps) // behind the same NAT as the machine
		w.after(10*time.Second, func() {
			if len(n.picture) == 0 {
				t.Errorf("newcomer %d has no picture, and says %v", i, n.reason)
			}
		})
		w.run(500 * time.Millisecond)
	}
	w.run(10 * time.Second)
	if got := w.watch(20 * time.Second); got < 0.99 {
		t.Errorf("then they had %.1f%% of their pictures, and say %v", 100*got, gangReasons(w.viewers))
	}
}

func TestHowOftenDecoysThatEachSendOneBlockCostNewcomersPictures(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `they had 9\d\.\d% of their pictures`, Failed: 7, Of: 200, Few: 3}).Holds(t) {
		return
	}
	amongBaits(t, 4, 1, true)
}

// Parents that are queued do not count towards those wanted, so the viewer goes on dialling until it has no place left.
func TestDecoysThatSayTheyAreQueuedCannotHoldEveryPlace(t *testing.T) {
	t.Parallel()
	amongBaits(t, 4, 0, false)
}

func TestHowOftenDecoysThatEachSendOneBlockQueueANewcomer(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `they had 9[6-8]\.\d% of their pictures`, Failed: 1, Of: 20, Few: 2}).Holds(t) {
		return
	}
	amongBaits(t, 0.5, 1, true)
}

// amongBaits has newcomers join from behind the same NAT as the machine.
func amongBaits(t *testing.T, cover float64, aim int, oneBlock bool) {
	w := newFrugalTown(t, []int{400, 500, 700}, 8*mesh.Mbps)
	w.settle(40, townUploads...)
	g := &gang{town: w}
	for range 1000 {
		g.alias().bait(cover, aim, oneBlock)
		w.run(5 * time.Millisecond)
	}
	w.viewers = nil
	for i := range 30 {
		w.joinAs(firstAlias+2000+mesh.Addr(i), townUploads[i%len(townUploads)]*mesh.Mbps)
		w.run(200 * time.Millisecond)
	}
	w.run(25 * time.Second)
	if got := w.watch(20 * time.Second); got < 0.99 {
		t.Errorf("25 s after they came, they had %.1f%% of their pictures, and say %v", 100*got, gangReasons(w.viewers))
	}
}
