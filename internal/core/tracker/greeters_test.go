package tracker

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// newRush returns a tracker with a queue at its door, which has let in the founders of that crowd.
func newRush(t *testing.T) *fixture {
	d := newFixture(t, 4*mesh.Mbps)
	d.crowded = func() bool { return true }
	d.surge.founders = tokenBucket{}
	return d
}

// crowd has newcomers come, sixty a second, and calls each with its address and its answer.
func (d *fixture) crowd(first mesh.Addr, length time.Duration, each func(mesh.Addr, *wire.Introduction)) {
	for i := range mesh.Addr(60 * length / time.Second) {
		d.Run(time.Second / 60)
		each(first+i, d.hello(first+i, wire.Hello{First: true, Upload: 60_000}))
	}
}

func TestANewcomerInARushIsGivenOneWhoHasHadTimeToJoinAndHasNotHungUp(t *testing.T) {
	d, gone, early, named := newRush(t), map[mesh.Addr]mesh.Time{}, 0, map[mesh.Addr]int{}
	came := map[mesh.Addr]mesh.Time{}
	d.crowd(script.Crowd, time.Minute, func(addr mesh.Addr, m *wire.Introduction) {
		came[addr], gone[addr] = d.Now, mesh.Never
		if !m.OnPanel {
			gone[addr] = d.Now + wire.VisitLasts
		}
		for other, at := range gone {
			if d.Now >= at {
				d.Closed(d.Now, other)
				delete(gone, other)
			}
		}
		for _, c := range m.Contacts {
			if named[c]++; c != mesh.Origin && (d.Now-came[c] < settleTime || d.Now > gone[c]-offerTime) {
				early++
			}
		}
	})
	if early > len(came)/20 {
		t.Errorf("%d of %d were given a contact that was too new, or about to hang up", early, len(came))
	}
	for addr, n := range named {
		if addr != mesh.Origin && n > int((reportEvery+leastAway)/time.Second) {
			t.Fatalf("%d, who can greet one a second, was named %d times", addr, n)
		}
	}
}

func TestOneWhoClaimsGreatUploadGreetsFewOfACrowd(t *testing.T) {
	d, named := newRush(t), 0
	d.crowd(script.Crowd, 5*time.Second, func(mesh.Addr, *wire.Introduction) {})
	d.crowd(firstNewcomer, 10*time.Second, func(addr mesh.Addr, m *wire.Introduction) {
		named += count(m, func(a mesh.Addr) bool { return a == ann })
		if addr%60 == 0 {
			d.hello(ann, wire.Hello{Upload: 1e9, Parent: bob})
		}
	})
	if most := int(10*time.Second/quickestGreeting) + 1; named == 0 || named > most {
		t.Errorf("she was named %d times", named)
	}
}

// The crowd has no WebRTC, so nobody vouches for the one real viewer. It is a child of the origin.
func TestANewcomerBehindACrowdThatNeverConnectsIsGivenAWayInWhenItAsksAgain(t *testing.T) {
	for _, crowded := range []bool{true, false} {
		d := newRush(t)
		d.crowd(script.Crowd, 18*time.Second, func(addr mesh.Addr, _ *wire.Introduction) {
			if addr%400 == 0 {
				d.hello(ann, wire.Hello{Upload: 1e5, Seeded: true, State: mesh.Playing})
			}
		})
		d.crowded = func() bool { return crowded }
		d.hello(bob, wire.Hello{First: true, Upload: 60_000})
		d.crowd(firstNewcomer, time.Second, func(mesh.Addr, *wire.Introduction) {})
		if got := d.hello(bob, wire.Hello{Stranded: true, Upload: 60_000}).Contacts; !slices.Contains(got, ann) || !slices.Contains(got, mesh.Origin) {
			t.Errorf("with a queue (%v), he was given %v, and not both the origin and %d", crowded, got, ann)
		}
	}
}

func TestAViewerThatHasParentsIsGivenOnlyThoseWhoStay(t *testing.T) {
	d, stays := newRush(t), map[mesh.Addr]bool{}
	d.crowd(script.Crowd, 30*time.Second, func(addr mesh.Addr, m *wire.Introduction) { stays[addr] = m.OnPanel })
	d.crowded = func() bool { return false }
	d.Run(5 * time.Second)
	m := d.hello(ann, wire.Hello{Upload: 1e5, Parent: bob, Seeded: true})
	if len(m.Contacts) == 0 || slices.ContainsFunc(m.Contacts, func(a mesh.Addr) bool { return !stays[a] }) {
		t.Errorf("she was given %v", m.Contacts)
	}
}

func TestThoseWhoAreStrandedWithoutEndLeaveARealViewerForANewcomer(t *testing.T) {
	d := newRush(t)
	d.Withdrawn = true // or it might be referred to the origin
	d.sourceOf = func(a mesh.Addr) mesh.Source { return mesh.Source(min(a, firstNewcomer+a%20)) }
	for round := range mesh.Addr(10) {
		d.hello(ann, wire.Hello{Upload: 1e6, Seeded: true, State: mesh.Playing})
		for i := range mesh.Addr(300) {
			d.Run(time.Second / 100)
			d.hello(firstNewcomer+100+i%100, wire.Hello{First: true, Stranded: true})
		}
		if got := d.hello(script.Crowd+round, wire.Hello{First: true, Stranded: true, Upload: 60_000}).Contacts; round > 1 && !slices.Contains(got, ann) {
			t.Errorf("after %v a newcomer was given %v, and not %d", d.Now, got, ann)
		}
	}
}

// A tenth of those who stay serve viewers that are walled in. The rest have served viewers whose first contact merely failed.
func TestInARushTheStrandedAreGivenOneThatCanBeReachedPastAStrictNAT(t *testing.T) {
	const staying, stranded = 340, 30
	d := newRush(t)
	d.Withdrawn = true // or they might be referred to the origin
	isOpen := func(a mesh.Addr) bool { return a >= script.Crowd && a < script.Crowd+staying && a%10 == 0 }
	for i := range mesh.Addr(staying) {
		d.Run(5 * time.Millisecond)
		parent := script.Crowd + i
		d.hello(parent, wire.Hello{Upload: 1e6, Seeded: true})
		d.hello(ann, wire.Hello{Stranded: !isOpen(parent), Walled: isOpen(parent), Parent: parent})
	}
	for visit := range 3 { // from the second, they are given elders too
		for i := range mesh.Addr(stranded) {
			d.Run(20 * time.Millisecond)
			m := d.hello(firstNewcomer+i, wire.Hello{Stranded: true, Upload: 60_000})
			if !slices.ContainsFunc(m.Contacts, isOpen) {
				t.Fatalf("at visit %d, one was given %v", visit, m.Contacts)
			}
		}
	}
}
