package site_test

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/site"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

const (
	ann, bob, cat = script.Ann, script.Bob, script.Cat

	label wire.Label = 42
	tick             = 125 * time.Millisecond
)

var format = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 1200, 2400}}

// floor is some viewers who can all reach each other.
type floor struct {
	t        *testing.T
	now      mesh.Time
	way      time.Duration // between any two
	carries  float64       // that way
	sluggish mesh.Addr     // one who finds that it carries next to nothing
	desks    map[mesh.Addr]*desk
	pending  []event // in order
}

type event struct {
	at mesh.Time
	to mesh.Addr
	do func(*desk)
}

// desk is one viewer, and its network.
type desk struct {
	*site.Site
	*floor
	self    mesh.Addr
	viewer  site.Viewer
	parents *parents.Table
	wait    time.Duration // for which its requests would queue at any mate
}

func newFloor(t *testing.T, way time.Duration) *floor {
	return &floor{t: t, now: script.Start, way: way, carries: 100 * mesh.Mbps, desks: map[mesh.Addr]*desk{}}
}

func (f *floor) later(to mesh.Addr, do func(*desk)) {
	f.pending = append(f.pending, event{f.now + f.way, to, do})
}

func (d *desk) Dial(to, _ mesh.Addr) { d.later(d.self, func(*desk) { d.Connected(d.now, to) }) }
func (d *desk) Hangup(to mesh.Addr)  { d.later(to, func(other *desk) { other.Closed(d.now, d.self) }) }

func (d *desk) Send(to mesh.Addr, f mesh.Frame) {
	f.Head = bytes.Clone(f.Head)
	d.later(to, func(other *desk) {
		if _, err := other.Receive(d.now, d.self, f); err != nil {
			d.t.Errorf("%d sent %x: %v", d.self, f.Head, err)
		}
	})
}

// tick also says what a fetcher would, to show that the viewer lives.
func (d *desk) tick() {
	d.Carry(d.carries)
	if d.self == d.sluggish {
		d.Carry(mesh.Mbps / 2)
	}
	if d.Tick(d.now, d.viewer); d.now%time.Second == 0 {
		for _, q := range d.parents.All() {
			d.Send(q.Addr(), mesh.Frame{Head: (&wire.Request{}).Append(nil)})
		}
	}
}

// arrive adds a viewer whom a tracker has given a label and a mate, and gives it a second.
func (f *floor) arrive(self, mate mesh.Addr, label wire.Label, v site.Viewer) *desk {
	v.Format, v.Since, v.Layers = format, f.now, len(format.Ladder)
	d := &desk{floor: f, self: self, viewer: v, parents: parents.New()}
	d.Site = site.New(site.Config{
		Self: self, Rand: script.Rand(1, uint64(self)), Network: d, Parents: d.parents, Outside: serving.NewServer(serving.NewUplink(f.now, d, nil, 0)),
		Subscribe: func(mesh.Time, int) {}, Forget: func(int) {}, Claim: func(mesh.Time, mesh.Addr) {}, Release: d.Hangup,
		Wait: func(mesh.Time, int) time.Duration { return d.wait },
	})
	f.desks[self] = d
	d.Locate(f.now, mesh.Tracker(0), wire.Whereabouts{Site: label, Mate: mate})
	f.run(time.Second)
	return d
}

func (f *floor) run(d time.Duration) {
	for end := f.now + d; f.now < end; f.now += time.Millisecond {
		for len(f.pending) > 0 && f.pending[0].at <= f.now {
			e := f.pending[0]
			if f.pending = f.pending[1:]; f.desks[e.to] != nil {
				e.do(f.desks[e.to])
			}
		}
		if f.now%tick == 0 {
			for _, addr := range slices.Sorted(maps.Keys(f.desks)) {
				f.desks[addr].tick()
			}
		}
	}
}

func (f *floor) wantImporters(when string, want ...mesh.Addr) {
	f.t.Helper()
	got := slices.DeleteFunc(slices.Sorted(maps.Keys(f.desks)), func(a mesh.Addr) bool { return f.desks[a].Follows() })
	if !slices.Equal(got, want) {
		f.t.Errorf("%s, %v fetch from outside, want %v", when, got, want)
	}
}

func TestAnOfficeOfAnySizeHasOneLeadAndSoonHasAnother(t *testing.T) {
	f := newFloor(t, 2*time.Millisecond)
	const first = script.Crowd + 100
	for i := range mesh.Addr(100) { // each has a lower address than the last, and knows only the first
		f.arrive(first-i, first*min(i, 1), label, site.Viewer{})
	}
	f.wantImporters("at first", first)
	if limit := f.desks[first].OutsideLimit(); limit == 0 || limit > 2*format.Rate(stream.MaxLayers) {
		t.Errorf("the lead may send outsiders %v", limit)
	}
	delete(f.desks, first)
	for range 2 * time.Second / tick {
		if f.run(tick); slices.ContainsFunc(slices.Collect(maps.Values(f.desks)), func(d *desk) bool { return !d.Follows() && d.self != first-1 }) {
			t.Fatal("others went outside while the next was being chosen")
		}
	}
	f.wantImporters("when the first has vanished", first-1)
}

func TestOnlyThoseWithTheLabelAndAShortRoundTripAreMates(t *testing.T) {
	carrier := newFloor(t, 20*time.Millisecond)
	carrier.arrive(ann, 0, label, site.Viewer{})
	carrier.arrive(bob, ann, label, site.Viewer{})
	if carrier.run(5 * time.Second); carrier.desks[bob].Has(ann) {
		t.Error("he is still calling")
	}
	carrier.wantImporters("behind a carrier's NAT", ann, bob)

	office := newFloor(t, time.Millisecond)
	office.arrive(ann, 0, label, site.Viewer{})
	office.arrive(bob, ann, label+2, site.Viewer{})
	office.wantImporters("with two labels", ann, bob)
}

func TestOneThatHoldsBackDoesNotLeadOthers(t *testing.T) {
	for name, v := range map[string]site.Viewer{"shares nothing": {Limit: -1}, "has a small limit": {Limit: mesh.Mbps}, "has capped its picture": {Capped: true}} {
		f := newFloor(t, time.Millisecond)
		f.arrive(ann, 0, label, v)
		f.arrive(bob, ann, label, site.Viewer{})
		f.run(2 * time.Second)
		f.wantImporters("where the first "+name, bob)
	}
}

func TestALeadWhoseDownloadNarrowsGivesWayButOnlyOnce(t *testing.T) {
	f := newFloor(t, time.Millisecond)
	for _, addr := range []mesh.Addr{ann, bob, cat} {
		f.arrive(addr, ann, label, site.Viewer{})
	}
	f.desks[ann].viewer.Narrow = true
	f.run(3 * time.Second)
	f.wantImporters("in a short dip", ann)
	f.run(5 * time.Second)
	f.wantImporters("when her Wi-Fi stays weak", bob)
	f.desks[ann].viewer.Narrow, f.desks[bob].viewer.Narrow = false, true
	f.run(time.Minute)
	f.wantImporters("where it was the office's line", bob)
}

func TestNobodyLeadsUntilTheWayBetweenThemHasProvedFast(t *testing.T) {
	f := newFloor(t, time.Millisecond)
	f.carries = 2 * mesh.Mbps
	for _, addr := range []mesh.Addr{ann, bob, cat} {
		f.arrive(addr, ann, label, site.Viewer{})
	}
	f.run(5 * time.Second)
	f.wantImporters("on their own uplinks", ann, bob, cat)
	f.carries = 20 * mesh.Mbps
	f.run(time.Second)
	f.wantImporters("on a local network", ann)
}

// Known issue waiting-office (sites): A small office that waits for kick-off beside an ample origin gets no lead, so each viewer draws a copy.
// See journal/bugs/mesh-kick-off-office.md.

func TestAnOfficeGetsALeadThoughNoVideoHasProvedItsNetwork(t *testing.T) {
	if known.Bug(t, "waiting-office", `with no video`) {
		return
	}
	f := newFloor(t, time.Millisecond)
	f.carries = mesh.Mbps // which is the first guess
	f.arrive(ann, ann, label, site.Viewer{})
	f.arrive(bob, ann, label, site.Viewer{})
	f.run(6 * time.Second)
	f.wantImporters("with no video between them", ann)
}

func TestAMateTakesFromALimitOnlyWhatItIsSent(t *testing.T) {
	const limit = 10 * mesh.Mbps
	f := newFloor(t, time.Millisecond)
	sharer := f.arrive(ann, ann, label, site.Viewer{Limit: limit})
	f.arrive(bob, ann, label, site.Viewer{Limit: -1})
	for _, mbps := range []float64{0, 1, 5, 1} {
		for range 15 * time.Second / tick {
			sharer.Spend(f.now, mbps*mesh.Mbps*tick.Seconds())
			f.run(tick)
		}
		if left := (limit - sharer.OutsideLimit()) / mesh.Mbps; left < mbps || left > 1.1*mbps+1.5 {
			t.Errorf("its mate takes %v Mbps, and %.1f are kept from others", mbps, left)
		}
	}
}

func TestOneBehindAFullLineLeadsOnLessProof(t *testing.T) {
	f := newFloor(t, time.Millisecond)
	f.carries = 2 * mesh.Mbps
	for _, addr := range []mesh.Addr{ann, bob} {
		d := f.arrive(addr, ann, label, site.Viewer{})
		d.viewer.Layers, d.viewer.Narrow = 1, true
	}
	f.run(2 * time.Second)
	f.wantImporters("where only the base comes in", ann)
}

func TestMatesPartOnceTheWayBetweenThemHasProvedSlow(t *testing.T) {
	f := newFloor(t, time.Millisecond)
	f.carries = mesh.Mbps / 2
	f.arrive(ann, 0, label, site.Viewer{})
	f.arrive(bob, ann, label, site.Viewer{})
	if f.run(2 * time.Second); f.desks[bob].Has(ann) {
		t.Error("they are still mates, since they ask little of each other")
	}
}

func TestAFollowerWhoseComputerIsBusyKeepsItsMates(t *testing.T) {
	f := newFloor(t, time.Millisecond)
	f.arrive(ann, 0, label, site.Viewer{})
	f.sluggish = cat
	f.arrive(bob, ann, label, site.Viewer{})
	f.arrive(cat, ann, label, site.Viewer{})
	f.run(5 * time.Second)
	f.wantImporters("where one is slow to send", ann)
}
