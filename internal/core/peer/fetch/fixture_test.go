package fetch_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/congestion"
	"layermesh/internal/core/peer/downlink"
	"layermesh/internal/core/peer/fetch"
	"layermesh/internal/core/peer/lanes"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/schedule"
	"layermesh/internal/core/peer/window"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const (
	origin, ann, bob, eve = mesh.Origin, script.Ann, script.Bob, script.Eve

	ms = time.Millisecond

	// The segment has two layers, and so many blocks in each.
	blocks            = 11
	base   stream.Set = (1<<blocks - 1) << 1
	upper             = base << blocks
	first  stream.Set = 1 << 1  // block of the base
	rate              = 100_000 // of both, in bytes a second

	// A parent's share is a trickle, which is worth one open request, or most of the supply.
	supply, trickle, plenty = 1e6, 1e4, 5e5

	roomy, tight = admission.Room(admission.RoomyCover), admission.Room(admission.TightCover)
)

// viewer is a fetcher among the real parts that it works with. It knows the time, and holds the
// manifest of one segment, which has just been made. The test plays its parents.
type viewer struct {
	*script.Scene
	*fetch.Fetcher
	mesh.Machine // of which only Receive is needed
	fetch.Policy
	show *script.Broadcast
	seg  stream.Segment
	gone mesh.Addr // a parent that has stopped advertising
}

// newViewer returns one that is watching both layers in a roomy mesh, and has no parents.
func newViewer(t *testing.T) *viewer { return newViewerWithDelay(t, 8*time.Second) }

func newViewerWithDelay(t *testing.T, delay time.Duration) *viewer {
	return newViewerOf(t, stream.Format{Segment: time.Second, Delay: delay, Ladder: []int{400, 400}})
}

func newViewerOf(t *testing.T, format stream.Format) *viewer {
	v := &viewer{Scene: script.NewScene(t), show: script.Final()}
	v.show.Format = format
	v.seg, v.Scene.Machine = v.show.Segment(v.show.First), v
	v.Policy = fetch.Policy{Aim: 2, Room: roomy, Supply: supply, Upload: rate, Started: true}

	up := serving.NewUplink(v.Now, v.Scene, nil, rate)
	server := serving.NewServer(up)
	v.Fetcher = fetch.New(fetch.Config{
		Stream: v.show.Tag(), Verifier: v.show.Identity, Scheduler: schedule.Greedy{}, Rand: v.Rand,
		Clock: new(clock.Clock), Window: window.New(server.Cache), Parents: parents.New(),
		Congestion: congestion.New(up), Downlink: downlink.New(v.Now, 0), Uplink: up, Server: server,
	})
	v.Lanes = lanes.New(v.Parents, v.Window, server, v.Scene.Rand)
	v.Downlink.Open(stream.Format{Segment: time.Second, Ladder: []int{100_000}}) // so that its window is no limit
	v.Clock.SetSegment(v.show.Format.Segment)
	v.Clock.Observe(v.Now, v.Now, v.Now)
	v.Window.Open(v.seg.Manifest)
	v.Window.Add(v.seg.Manifest, v.Aim)
	return v
}

// Receive implements [mesh.Machine].
func (v *viewer) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	i := v.Parents.Index(from)
	v.Parents.At(i).Hear(now)
	m, err := script.Decode(f)
	switch m := m.(type) {
	case *wire.Advert:
		err = v.Advert(now, i, f)
	case *wire.Refusal:
		err = v.Refusal(now, i, f)
	case *wire.Piece:
		if m.Piece == stream.ManifestPiece {
			_, err = v.Manifest(now, i, m, f.Body)
		} else {
			_, err = v.Slice(now, i, m, f.Body)
		}
	}
	if err != nil {
		v.T.Fatal(err)
	}
}

// add takes on a parent, which then serves so many blocks from the top of the segment. Eve invites herself.
func (v *viewer) add(addr mesh.Addr, share float64, served int) {
	via := mesh.Tracker(0)
	if addr == eve {
		via = 0
	}
	v.Subscribe(v.Now, v.Parents.Add(v.Now, addr, via), v.Aim, v.Upload)
	v.Say(addr, &wire.Advert{Sent: wire.StampAt(v.Now), HasReport: true, Report: wire.Report{Upload: 1e6, Share: share, Supply: supply, Aim: 2}})
	for range served {
		v.offer(addr, stream.Only(slices.Max(slices.Collect((upper &^ v.have()).All()))))
		v.serve(addr, v.round()[addr])
	}
}

func (v *viewer) have() stream.Set { return v.Window.Slot(v.seg.Seq).Have & (base | upper) }

// hold gives the viewer some blocks that it need not fetch.
func (v *viewer) hold(pieces stream.Set) {
	for piece := range pieces.All() {
		v.Window.Put(v.seg.Seq, piece, v.seg.Pieces[piece])
	}
}

func (v *viewer) offer(by mesh.Addr, pieces stream.Set) { v.offerOf(by, v.seg.Seq, pieces) }

func (v *viewer) offerOf(by mesh.Addr, seq uint32, pieces stream.Set) {
	v.Say(by, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{{Seq: seq, Pieces: pieces}}})
}

// busy has a parent say that requests would queue, which makes it the second choice.
func (v *viewer) busy(addr mesh.Addr) {
	v.Say(addr, &wire.Advert{Sent: wire.StampAt(v.Now), Wait: 100 * ms})
}

func (v *viewer) serve(by mesh.Addr, pieces stream.Set) {
	for piece := range pieces.All() {
		v.Give(by, v.seg, piece)
	}
}

// giveLate hands over a piece that has been so long on its way.
func (v *viewer) giveLate(by mesh.Addr, seg stream.Segment, piece int, late time.Duration) {
	m := wire.Piece{Ref: wire.Ref{Seq: seg.Seq, Piece: piece}, Sent: wire.StampAt(v.Now - late)}
	v.Deliver(by, mesh.Frame{Head: m.Append(nil), Body: seg.Pieces[piece]})
}

// wait lets time pass without a round, and then the parents are heard from.
func (v *viewer) wait(d time.Duration) {
	v.Now += d
	for _, q := range v.Parents.All() {
		if q.Addr() != v.gone {
			v.Say(q.Addr(), &wire.Advert{Sent: wire.StampAt(v.Now)})
		}
	}
}

// ageTo waits until a part of the segment's delay has passed.
func (v *viewer) ageTo(age float64) {
	v.wait(time.Duration((age - v.Clock.Age(v.Now, v.seg.Manifest)) * float64(v.show.Format.Delay)))
}

// round returns what one round asks of each parent, and leaves only its messages on record.
func (v *viewer) round() map[mesh.Addr]stream.Set {
	v.Wipe()
	v.Round(v.Now, &v.Policy)
	asked := map[mesh.Addr]stream.Set{}
	for _, f := range v.Sent {
		if m, ok := f.Message().(*wire.Request); ok {
			for _, w := range m.Wants {
				asked[f.To] |= stream.Only(w.Piece)
			}
		}
	}
	return asked
}

// run makes rounds as often as the fetcher likes, and the parents serve whatever is asked.
// It returns the bytes that the viewer sent.
func (v *viewer) run(d time.Duration, beforeEach func()) (spent int) {
	for end := v.Now + d; v.Now < end; v.wait(v.NextRound() - v.Now) {
		if beforeEach != nil {
			beforeEach()
		}
		for addr, pieces := range v.round() {
			v.serve(addr, pieces)
		}
		spent += v.Spent()
	}
	return spent
}

// askAll returns how many blocks a parent that answers nothing is asked for, over a few rounds.
func (v *viewer) askAll(of mesh.Addr) (n int) {
	for range 3 {
		n += v.round()[of].Len()
	}
	return n
}
