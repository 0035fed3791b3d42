package site_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/site"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// newOffice returns a floor on which Ann leads Bob and Cat.
func newOffice(t *testing.T, others site.Viewer) *floor {
	f := newFloor(t, time.Millisecond)
	f.arrive(ann, ann, label, site.Viewer{})
	f.arrive(bob, ann, label, others)
	f.arrive(cat, ann, label, others)
	return f
}

// play has Ann get some layers of each segment, and the rest fare alike.
func (f *floor) play(segments, anns int, others site.Segment) {
	for range segments {
		for _, addr := range slices.Sorted(maps.Keys(f.desks)) {
			seg := others
			if addr == ann {
				seg.Had = anns
			}
			f.desks[addr].Played(f.now, seg)
		}
		f.run(time.Second)
	}
}

var (
	whole    = site.Segment{Had: 3, Sought: 3, Outside: 3}
	baseOnly = site.Segment{Had: 1, Sought: 3, Outside: 3}
)

func TestALeadIsJudgedByWhatReachesTheViewer(t *testing.T) {
	f := newOffice(t, site.Viewer{})
	poor := site.Segment{Had: 1, Sought: 3, Outside: 1}
	f.play(40, 1, poor)
	f.wantImporters("where the lead has no more than the rest, or than anyone outside", ann)
	f.play(6, 3, poor)
	f.wantImporters("where it keeps layers back", ann, bob)
}

func TestOneThatSharesNothingGoesOutsideIfTheLeadCannotFeedIt(t *testing.T) {
	f := newOffice(t, site.Viewer{Limit: -1})
	f.play(15, 3, site.Segment{Had: 1, Sought: 1})
	f.wantImporters("where they ask only for the base", ann)
	f.play(15, 3, site.Segment{Had: 1, Sought: 3})
	f.wantImporters("where they ask for more in vain", ann, bob, cat)
}

func TestALeadThatHoldsItsSiteToTheBaseIsPassedOverForGood(t *testing.T) {
	f := newOffice(t, site.Viewer{})
	f.play(10, 3, whole)
	f.play(10, 1, baseOnly)
	f.wantImporters("in a dip", ann)
	f.play(7, 1, baseOnly)
	f.wantImporters("when it lasts", ann, bob)
	f.play(300, 1, whole)
	f.wantImporters("long afterwards", ann, bob)
}

func TestNoNumberOfFalseLeadsHoldsASiteToTheBase(t *testing.T) {
	f := newOffice(t, site.Viewer{})
	name := script.Crowd + 1000
	for began := f.now; f.desks[bob].Follows() && f.desks[cat].Follows(); f.run(tick) {
		if f.now-began > 80*time.Second {
			t.Fatal("they still follow")
		}
		name--
		beat := wire.Mate{Word: wire.Beat, Shares: true, Lead: wire.Lead{Addr: name, Fit: true, Layers: 1, Had: 1}}
		for _, addr := range []mesh.Addr{bob, cat} {
			if f.desks[ann].Send(addr, mesh.Frame{Head: beat.Append(nil)}); f.now%time.Second == 0 {
				f.desks[addr].Played(f.now, baseOnly)
			}
		}
	}
	if !f.desks[bob].Has(cat) {
		t.Error("the one that went outside cannot feed the other")
	}
}

// hearOutside has each follower's two parents outside advertise, through a line with a queue.
func (f *floor) hearOutside(queue time.Duration) {
	for _, d := range f.desks {
		for _, addr := range []mesh.Addr{script.Dan, script.Eve} {
			if !d.parents.Has(addr) {
				d.parents.Add(f.now, addr, mesh.Tracker(0))
			}
			d.parents.Find(addr).Advertised(f.now, &wire.Advert{Sent: wire.StampAt(f.now - queue)})
		}
	}
}

func TestALeadIsNotBlamedForAFullLine(t *testing.T) {
	f := newOffice(t, site.Viewer{})
	f.hearOutside(0)
	f.play(22, 1, baseOnly)
	f.wantImporters("while the line seems to have room", ann, bob)
	f.hearOutside(200 * time.Millisecond)
	f.play(10, 1, baseOnly)
	f.wantImporters("when a second lead has only filled it", ann)
	f.hearOutside(0)
	f.play(50, 1, baseOnly)
	f.wantImporters("for a while afterwards", ann)
}

func TestThoseWhomTheSharersCannotFeedGoOutsideInTimeAndReturnWhenThereIsRoom(t *testing.T) {
	f := newOffice(t, site.Viewer{Limit: -1})
	offer := func(share float64, wait time.Duration, lasting time.Duration) {
		for _, addr := range []mesh.Addr{bob, cat} {
			d := f.desks[addr]
			d.wait = wait
			d.parents.Find(ann).Advertised(f.now, &wire.Advert{HasReport: true, Report: wire.Report{Share: share}})
		}
		f.run(lasting)
	}
	half := format.Rate(len(format.Ladder)) / 2
	offer(half, 0, 10*time.Second)
	f.wantImporters("where the sharer has yet to be kept busy", ann)
	offer(half, 200*time.Millisecond, 3*time.Second)
	f.wantImporters("where it is swamped", ann, bob, cat)
	offer(half, 0, 5*time.Minute)
	f.wantImporters("while it has no room", ann, bob, cat)
	offer(3*half, 0, time.Second)
	f.wantImporters("once it has", ann)
}

func TestAbsencesLongAgoAreNotHeldAgainstASite(t *testing.T) {
	f := newOffice(t, site.Viewer{Limit: -1})
	d := f.desks[bob]
	offer := func(share float64, wait time.Duration) {
		d.wait = wait
		d.parents.Find(ann).Advertised(f.now, &wire.Advert{HasReport: true, Report: wire.Report{Share: share}})
	}
	absence := func() (lasted time.Duration) {
		offer(1, 200*time.Millisecond)
		f.run(3 * time.Second)
		for offer(1e7, 0); !d.Follows(); lasted += time.Second {
			f.run(time.Second)
		}
		return lasted
	}
	first, second := absence(), absence()
	f.run(11 * time.Minute)
	if later := absence(); first == 0 || second < 2*first || later > first+time.Second {
		t.Errorf("he stayed outside for %v, then for %v, and long afterwards for %v", first, second, later)
	}
}
