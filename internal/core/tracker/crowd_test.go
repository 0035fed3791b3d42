package tracker

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func TestWhileOthersWaitAtTheDoorANewcomerIsGivenTheFewestContacts(t *testing.T) {
	d, crowded := newFixture(t, 60*mesh.Mbps), false
	d.crowded = func() bool { return crowded }
	arrive := func(addr mesh.Addr) *wire.Introduction {
		d.Run(time.Second)
		return d.hello(addr, wire.Hello{Upload: 1e5, First: true, Seeded: true})
	}
	for i := range mesh.Addr(100) {
		arrive(1000 + i)
	}
	// Contacts are drawn at random and may coincide, so it takes several newcomers to show how many are allowed.
	most := func(first mesh.Addr) (contacts int) {
		for i := range mesh.Addr(20) {
			m := arrive(first + i)
			if crowded && !m.Busy {
				t.Errorf("with a queue, a newcomer was told %+v", m)
			}
			contacts = max(contacts, len(m.Contacts))
		}
		return contacts
	}
	calm := most(2000)
	crowded = true
	if queued := most(3000); calm != wire.MaxContacts || queued != fewContacts {
		t.Errorf("newcomers were given up to %d contacts, and with a queue up to %d", calm, queued)
	}
}

func TestASmallHostAsksFewerBack(t *testing.T) {
	const upload, audience = 3 * mesh.Mbps, 5000
	d := newFixture(t, upload)
	var bytes float64
	for round := range 2 {
		for i := range mesh.Addr(audience) {
			d.Run(3 * time.Millisecond)
			switch m := d.hello(1000+i, wire.Hello{Upload: 1e5, Seeded: true}); {
			case round == 0:
			case m.OnPanel:
				bytes += reportBytes / reportEvery.Seconds()
			default:
				bytes += returnBytes / m.ComeBack.Seconds()
			}
		}
	}
	if bytes > 2*upkeepShare*upload {
		t.Errorf("its audience would take %.0f%% of its upload", 100*bytes/upload)
	}
}

func TestOnlyTheFirstOfACrowdAreGivenMoreThanOneContact(t *testing.T) {
	d, several := newFixture(t, 60*mesh.Mbps), 0
	d.crowded = func() bool { return true }
	for i := range mesh.Addr(3000) {
		d.Run(time.Millisecond / 3)
		if len(d.hello(1000+i, wire.Hello{Upload: 1e5, First: true, Seeded: true}).Contacts) > 1 {
			several++
		}
	}
	if several < mostFounders-fewContacts || several > mostFounders+mostFounders/int(allowanceTime/time.Second) {
		t.Errorf("%d were", several)
	}
}

func TestAYoungMeshIsMixedWhileTheDoorHasNoQueue(t *testing.T) {
	const upload, perSecond = 60 * mesh.Mbps, 1667
	d := newFixture(t, upload)
	var contacts [8]int // given in each second
	for i := range len(contacts) * perSecond {
		d.Run(time.Second / perSecond)
		contacts[i/perSecond] += len(d.hello(mesh.Addr(1000+i), wire.Hello{Upload: 1e5, First: true, Seeded: true}).Contacts)
	}
	for second, n := range contacts {
		each := float64(n) / perSecond
		if second < 4 && each < 3.9 || second > 5 && each > 1.2 {
			t.Errorf("in second %d, each newcomer was given %.1f", second, each)
		}
	}
}
