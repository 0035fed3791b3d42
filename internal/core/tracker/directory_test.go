package tracker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

const (
	realViewers = 30
	phantoms    = 4000
	phantomWait = 22 * time.Second
	// The ranges of addresses.
	firstPhantom  mesh.Addr = 10_000
	firstNewcomer mesh.Addr = 20_000
)

// haunting is a tracker with a few real viewers, and many phantoms that claim top speed.
type haunting struct {
	*fixture
	collude bool // the phantoms vouch for each other
	said    mesh.Addr
}

// newHaunting puts the phantoms at so many sources. With none, each has its own.
func newHaunting(t *testing.T, seed uint64, sources mesh.Addr, collude bool) *haunting {
	h := &haunting{fixture: newFixture(t, 0), collude: collude}
	*h.Rand = *script.Rand(seed, 2)
	h.sourceOf = func(addr mesh.Addr) mesh.Source {
		if addr < firstPhantom || addr >= firstNewcomer || sources == 0 {
			return 0
		}
		return mesh.Source(1<<32 + addr%sources)
	}
	for range 2 * phantomWait / time.Second {
		h.second()
	}
	return h
}

// second lets one pass, and returns how many real viewers were referred in it.
func (h *haunting) second() (referred int) {
	const each = phantoms / int(phantomWait/time.Second)
	turn := h.Rand.IntN(each)
	for i := range each {
		h.Run(time.Second / time.Duration(each))
		h.said++
		m := wire.Hello{Upload: 1e9, Stranded: true}
		if h.collude {
			m.Parent = firstPhantom + (h.said-1)%phantoms
		}
		h.hello(firstPhantom+h.said%phantoms, m)
		if i%(each/3) == turn%(each/3) { // so each real viewer comes every ten seconds
			v := script.Crowd + h.said/mesh.Addr(each/3)%realViewers
			referred += count(h.hello(v, wire.Hello{Upload: 1e5, Parent: script.Crowd + mesh.Addr(h.Rand.IntN(realViewers))}), isOrigin)
		}
	}
	return referred
}

func isOrigin(addr mesh.Addr) bool { return addr == mesh.Origin }
func isReal(addr mesh.Addr) bool   { return addr >= script.Crowd && addr < firstPhantom }

func count(m *wire.Introduction, is func(mesh.Addr) bool) int {
	return len(slices.DeleteFunc(m.Contacts, func(a mesh.Addr) bool { return !is(a) }))
}

func TestHowOftenAStrandedViewerMeetsTooFewRealOnesAmongPhantoms(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `among 100 sources that collude: true, it met (1\.[5-9]|2\.0)`, Failed: 1, Of: 200, Few: 4}).Holds(t) {
		return
	}
	for _, c := range []struct {
		sources mesh.Addr
		collude bool
		least   float64 // real viewers in an Introduction
	}{{1, false, 8}, {100, false, 6}, {0, false, 6}, {1, true, 8}, {100, true, 2}} {
		h, met := newHaunting(t, 1, c.sources, c.collude), 0.0
		for range 100 {
			met += float64(count(h.hello(firstNewcomer, wire.Hello{Stranded: true}), isReal)) / 100
		}
		if met < c.least {
			t.Errorf("among %d sources that collude: %v, it met %.1f real viewers, not %v", c.sources, c.collude, met, c.least)
		}
	}
}

// Known issue sec-41 (hostile): An attacker on thousands of networks, whose nodes vouch for each other and are there from the
// start, can hide a small audience from newcomers. That can last a minute, or indefinitely.

func TestThousandsOfNetworksThatVouchForEachOtherCannotHideTheAudience(t *testing.T) {
	if known.Bug(t, "sec-41", `it met 0\.`) {
		return
	}
	h, met := newHaunting(t, 1, 0, true), 0.0
	for range 100 {
		met += float64(count(h.hello(firstNewcomer, wire.Hello{Stranded: true}), isReal)) / 100
	}
	if met < 1 {
		t.Errorf("it met %.1f real viewers in an Introduction", met)
	}
}

// The audience changes altogether while they are there, and each viewer names a parent that will outstay it.
func TestThousandsOfNetworksThatComeLaterCannotHideTheAudience(t *testing.T) {
	h := &haunting{fixture: newFixture(t, 0), collude: true}
	*h.Rand = *script.Rand(1, 2)
	first := script.Crowd
	report := func() {
		for v := first + realViewers - 1; v >= first; v-- {
			h.hello(v, wire.Hello{Upload: 1e5, Parent: v + min(realViewers/2, first+realViewers-1-v)})
		}
	}
	report()
	const each = phantoms / int(phantomWait/time.Second)
	for second := range 120 {
		for range each {
			h.Run(time.Second / time.Duration(each))
			h.said++
			h.hello(firstPhantom+h.said%phantoms, wire.Hello{Upload: 1e9, Parent: firstPhantom + (h.said-1)%phantoms})
		}
		if report(); second%3 == 0 {
			h.Closed(h.Now, first)
			first++
		}
	}
	met := 0.0
	for range 50 {
		h.Run(100 * time.Millisecond)
		met += float64(count(h.hello(firstNewcomer, wire.Hello{Stranded: true, Upload: 1e5}), isReal)) / 50
	}
	if t.Logf("it met %.1f real viewers in an Introduction", met); met < 0.5 {
		t.Error("that is too few")
	}
}

func TestOneMachinesAddressesAreNamedNoMoreThanAViewerIs(t *testing.T) {
	h, met := newHaunting(t, 1, 1, true), 0.0
	for range 100 {
		met += float64(count(h.hello(firstNewcomer, wire.Hello{First: true}), isReal)) / 100
	}
	if met < 9 {
		t.Errorf("a newcomer met %.1f real viewers in an Introduction", met)
	}
}

func TestPhantomsCannotTakeEveryReferral(t *testing.T) {
	for _, c := range []struct {
		sources mesh.Addr
		collude bool
	}{{1, false}, {100, false}, {0, false}, {1, true}, {100, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			const runs = 5
			watching, newcomers := 0, 0
			for seed := range uint64(runs) {
				h := newHaunting(t, seed, c.sources, c.collude)
				for i := range mesh.Addr(30) {
					watching += h.second()
					newcomers += count(h.hello(firstNewcomer+i, wire.Hello{First: true, Upload: 1e5}), isOrigin)
				}
			}
			t.Logf("in %d runs it referred %d of those watching, and %d of %d newcomers", runs, watching, newcomers, 30*runs)
			// Nothing tells a newcomer from a phantom with a source of its own.
			if watching < runs*realViewers*7/10 || c.sources > 0 && newcomers < runs*28 {
				t.Error("that is too few")
			}
		})
	}
}

func TestThousandsBehindOneAddressAreIntroducedAndReferredLikeAnyOthers(t *testing.T) {
	const inside, outside, seconds = 5000, 10, 10
	d := newFixture(t, 0)
	d.sourceOf = func(addr mesh.Addr) mesh.Source { return mesh.Source(min(addr/firstPhantom, 1)) }
	for i := range mesh.Addr(outside) {
		d.hello(script.Crowd+i, wire.Hello{Upload: 1e5})
	}
	referred, named := 0, 0
	for i := range mesh.Addr(inside) {
		d.Run(seconds * time.Second / inside)
		m := d.hello(firstPhantom+i, wire.Hello{First: true, Upload: 1e5})
		if i > 100 && len(m.Contacts) < wire.MaxContacts {
			t.Fatalf("viewer %d was given %v", i, m.Contacts)
		}
		if slices.Contains(m.Contacts, mesh.Origin) {
			referred++
		}
		if i >= inside/2 {
			named += count(m, isReal)
		}
	}
	if referred < referralRate*seconds || named > inside/2*wire.MaxContacts/100 {
		t.Errorf("%d were referred, and the few outside were named %d times", referred, named)
	}
}

func TestNobodyCanVouchForItselfOrForAStranger(t *testing.T) {
	d := newFixture(t, 0)
	d.hello(ann, wire.Hello{})
	d.hello(ann, wire.Hello{Parent: ann})
	d.hello(cat, wire.Hello{Parent: bob})
	d.hello(bob, wire.Hello{Parent: cat})
	d.hello(cat, wire.Hello{}) // which does not undo it
	for addr, want := range map[mesh.Addr]bool{ann: false, bob: false, cat: true} {
		if d.directory.isVouched(addr) != want {
			t.Errorf("%d is vouched for: %v", addr, !want)
		}
	}
}

func TestTheDirectoryAgreesWithAPlainMap(t *testing.T) {
	d, plain := newFixture(t, 0).directory, map[mesh.Addr]mesh.Source{}
	for range 10_000 {
		switch addr := script.Crowd + mesh.Addr(d.rng.IntN(20)); d.rng.IntN(3) {
		case 0:
			plain[addr] = mesh.Source(d.rng.IntN(4))
			d.enter(visitor{addr: addr, source: plain[addr]})
		case 1:
			delete(plain, addr)
			d.remove(addr)
		default:
			d.vouch(addr, false)
		}
		for _, v := range []visitor{d.draw(0), d.drawBySource(0, &d.everyone), d.drawBySource(0, &d.vouched)} {
			if source, ok := plain[v.addr]; v.addr != 0 && (!ok || source != v.source) || len(d.everyone.places) != len(plain) {
				t.Fatalf("it drew %+v from %v", v, plain)
			}
		}
	}
}

func TestAFullDirectoryMakesRoom(t *testing.T) {
	d := newFixture(t, 0).directory
	for i := range mesh.Addr(mostVisitors) {
		d.enter(visitor{addr: script.Crowd + i})
	}
	if d.enter(visitor{addr: ann}); d.visitors.find(ann) == nil || d.visitors.len() != mostVisitors {
		t.Errorf("it has %d entries, and ann's is %v", d.visitors.len(), d.visitors.find(ann))
	}
}

func TestOneSourceThatFillsTheDirectoryPushesOutNobodyElse(t *testing.T) {
	const others = 1000
	d := newFixture(t, 0).directory
	for i := range mesh.Addr(mostVisitors + mostVisitors/50) {
		d.enter(visitor{addr: script.Crowd + i, source: mesh.Source(min(i, others))})
	}
	if n := d.everyone.sources.len() - 1; n != others {
		t.Errorf("%d of %d are left", n, others)
	}
}

func TestContactsLeanToFastViewersAndToThoseSeenLately(t *testing.T) {
	d := directory{rng: script.Rand(1, 1)}
	for i := range 1000 {
		d.enter(visitor{addr: mesh.Addr(1000 + i), source: mesh.Source(1 + i), upload: float64(i % 2), seen: mesh.Time(i / 500), expiry: mesh.Never})
	}
	var all, fast, recent float64
	for range 500 {
		for _, addr := range d.contacts(1, nil, wire.MaxContacts, visitor{addr: ann, upload: 1}, false) {
			v := d.visitors.find(addr)
			all, fast, recent = all+1, fast+v.upload, recent+float64(v.seen)
		}
	}
	if min(fast, recent) < 0.57*all || max(fast, recent) > 0.7*all {
		t.Errorf("half are fast and half recent; of the contacts, %.2f and %.2f", fast/all, recent/all)
	}
}

func TestTheStrandedAreSentToThoseThatWalledViewersCouldReach(t *testing.T) {
	f := newFixture(t, 0)
	for i := range mesh.Addr(500) {
		f.hello(script.Crowd+i, wire.Hello{Upload: 1e5, Parent: script.Crowd + max(i, 1) - 1})
	}
	const open = script.Crowd + 123
	f.hello(script.Ann, wire.Hello{Walled: true, Parent: open})
	if got := f.hello(script.Bob, wire.Hello{Stranded: true}).Contacts; !slices.Contains(got, open) {
		t.Errorf("it was given %v", got)
	}
}

func TestTheStrandedMeetEachOtherWhenNobodyElseIsLeft(t *testing.T) {
	f := newFixture(t, 0)
	for i := range mesh.Addr(5000) {
		f.hello(script.Crowd+i, wire.Hello{Upload: 1e5, Parent: script.Crowd + max(i, 1) - 1})
	}
	const survivors, first = 10, script.Crowd + 5000 // apart from those that may be named by lot
	for i := range mesh.Addr(survivors) {
		got := f.hello(first+i, wire.Hello{Upload: 1e5, Stranded: true, State: mesh.Playing})
		met := count(got, func(a mesh.Addr) bool { return a >= first && a < first+i })
		if want := min(int(i), wire.MaxContacts/4); met != want {
			t.Errorf("survivor %d met %d of the others, want %d", i, met, want)
		}
	}
}
