package neighbours_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/congestion"
	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/sharing"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const (
	ann  = script.Ann
	tick = neighbours.ReviewPeriod / 4

	// Uploads, in bytes a second. A parent's usual share is as much as a fast one, so nobody recruits.
	slow, fast = 20_000, 100_000
)

var (
	format = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{200, 800, 3000}}
	usual  = wire.Report{Upload: 1e6, Share: fast, Supply: 1e6, Aim: 3}
	queued = wire.Report{Upload: slow, Supply: 1e6}
)

type parting struct {
	addr mesh.Addr
	why  neighbours.Cause
}

// fetcher is a [neighbours.Fetcher] that only keeps the books.
type fetcher struct{ subscribed, barren parents.Set }

func (f *fetcher) Subscribe(_ mesh.Time, i, _ int, _ float64) { f.subscribed |= parents.Only(i) }
func (f *fetcher) Retire(mesh.Time, int) bool                 { return true }
func (f *fetcher) Barren(_ mesh.Time, i int) bool             { return f.barren.Has(i) }
func (f *fetcher) Needed() parents.Set                        { return 0 }
func (f *fetcher) Forget(i int) {
	f.subscribed &^= parents.Only(i)
	f.barren &^= parents.Only(i)
}

// viewer is a manager with the parts that it works with. It has long been watching in a mesh with
// room. The supply is unknown, so it wants as many parents as the test says.
type viewer struct {
	*script.Scene
	*neighbours.Manager
	neighbours.Config
	fares    neighbours.Situation
	fetcher  fetcher
	partings []parting

	busy   bool            // its uplink is full
	silent []mesh.Addr     // parents that have stopped advertising
	answer func(mesh.Addr) // if set, every dial succeeds, and this happens next

	named    mesh.Addr // the last stranger to be given an address
	answered int       // of the dials
}

// newViewer returns one that has as many good parents as it wants.
func newViewer(t *testing.T, upload float64, good int) *viewer {
	v := &viewer{Scene: script.NewScene(t), named: script.Crowd}
	up, longAgo := serving.NewUplink(v.Now, v.Scene, nil, max(upload, 0)), v.Now-time.Minute
	v.Config = neighbours.Config{
		Self: script.Me, Rand: v.Scene.Rand, Parents: parents.New(), Server: serving.NewServer(up), Uplink: up,
		Budget: sharing.New(v.Now, up, upload), Congestion: congestion.New(up), Fetcher: &v.fetcher,
		Parted: func(_ mesh.Time, addr mesh.Addr, why neighbours.Cause) {
			v.partings = append(v.partings, parting{addr, why})
		},
	}
	v.Manager = neighbours.New(v.Config)
	v.fares = neighbours.Situation{Format: format, Aim: 3, Room: 4, Started: true, Joined: longAgo, Since: longAgo, CutOff: longAgo}
	for v.Parents.Want(good); v.Parents.Short() > 0; {
		v.parent(v.stranger(), usual).Deliver()
	}
	return v
}

func (v *viewer) situation() *neighbours.Situation {
	if v.fares.Now, v.fares.Heard = v.Now, v.Now; v.fares.Starved {
		v.fares.CutOff = v.Now
	}
	return &v.fares
}

func (v *viewer) stranger() mesh.Addr { v.named++; return v.named }

// parent has a node advertise, and first makes it a parent of the viewer's choosing if it is none.
func (v *viewer) parent(addr mesh.Addr, r wire.Report) *parents.Parent {
	if !v.Parents.Has(addr) {
		v.fetcher.subscribed |= parents.Only(v.Parents.Add(v.Now, addr, mesh.Tracker(0)))
	}
	q := v.Parents.Find(addr)
	q.Advertised(v.Now, &wire.Advert{HasReport: true, Report: r})
	return q
}

// meet has a tracker name some strangers.
func (v *viewer) meet() {
	addrs := make([]mesh.Addr, wire.MaxContacts)
	for i := range addrs {
		addrs[i] = v.stranger()
	}
	v.Introduce(v.situation(), mesh.Tracker(0), addrs)
}

func (v *viewer) say(from mesh.Addr, m script.Message) {
	v.T.Helper()
	if _, err := v.Receive(v.situation(), from, mesh.Frame{Head: m.Append(nil)}); err != nil {
		v.T.Fatal(err)
	}
}

// subscribe has a node ask to be a child, and reports whether it is one.
func (v *viewer) subscribe(from mesh.Addr) bool {
	v.say(from, &wire.Subscribe{Aim: 1})
	return v.Server.Child(from) != nil
}

// plead is subscribe, by one that has few parents.
func (v *viewer) plead(from mesh.Addr) bool {
	v.say(from, &wire.Subscribe{Aim: 1, Needy: true})
	return v.Server.Child(from) != nil
}

// fill has strangers subscribe until one is turned away.
func (v *viewer) fill() {
	for v.subscribe(v.stranger()) {
	}
}

// invite has a node offer to be a parent, and reports whether it is one.
func (v *viewer) invite(from mesh.Addr, share float64) bool {
	v.say(from, &wire.Invite{Share: share})
	return v.Parents.Has(from)
}

func (v *viewer) hangUp(from mesh.Addr) { v.Closed(v.Now, from) }

// choke has two nodes in a row show that the viewer's requests are not getting out.
func (v *viewer) choke() {
	witnesses := parents.New()
	for range 2 {
		v.Congestion.Blame(v.Now, witnesses.At(witnesses.Add(v.Now, v.stranger(), 0)), v.Now)
	}
}

// dials returns how often a node has been dialled.
func (v *viewer) dials(to mesh.Addr) int {
	return len(slices.DeleteFunc(slices.Clone(v.Dialled), func(a mesh.Addr) bool { return a != to }))
}

// run lets time pass.
func (v *viewer) run(d time.Duration) {
	for range d / tick {
		v.Now += tick
		for _, q := range v.Parents.All() {
			if !slices.Contains(v.silent, q.Addr()) {
				q.Hear(v.Now)
			}
		}
		if v.busy {
			v.Uplink.Spend(v.Now, int64(v.Uplink.Rate()*tick.Seconds()))
		}
		if v.Now%neighbours.ReviewPeriod == 0 {
			v.Uplink.Review(v.Now)
			v.Review(v.situation())
		}
		v.FindParents(v.situation())
		for ; v.answer != nil && v.answered < len(v.Dialled); v.answered++ {
			v.Connected(v.situation(), v.Dialled[v.answered])
			v.answer(v.Dialled[v.answered])
		}
	}
}

// search lets time pass with no shortage of addresses, and returns how many were dialled.
func (v *viewer) search(d time.Duration) int {
	before := len(v.Dialled)
	for range d / time.Second {
		v.meet()
		v.run(time.Second)
	}
	return len(v.Dialled) - before
}
