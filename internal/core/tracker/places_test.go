package tracker

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

var (
	newcomer = wire.Hello{First: true, Upload: 1e5}
	office   = mesh.Place{Site: 7, Provider: 7}
)

// newLocator returns a lone tracker of 60 Mbps whose panel has hardly anyone on it, as in a vast audience.
func newLocator(t *testing.T, placeOf func(mesh.Addr) mesh.Place) *fixture {
	d := &fixture{Scene: script.NewScene(t), show: script.Final()}
	d.Tracker = New(d.Now, Config{Stream: d.show.Identity, Upload: 60 * mesh.Mbps, Replica: true, PlaceOf: placeOf}, d.Scene, d.Rand)
	d.Machine = d.Tracker
	if m := d.hello(script.Me, newcomer); m.Where != (wire.Whereabouts{}) {
		t.Errorf("before it had the members' key, it gave %+v", m.Where)
	}
	d.Closed(d.Now, script.Me)
	d.Say(mesh.Origin, &wire.Panel{Key: [wire.PanelKeyLen]byte{1}, Cutoff: wire.Ranks - 1})
	return d
}

func TestEveryTrackerGivesAPlaceOneLabel(t *testing.T) {
	placeOf := func(a mesh.Addr) mesh.Place {
		return map[mesh.Addr]mesh.Place{ann: office, bob: office, cat: {Site: 8, Provider: 7}}[a]
	}
	one, other := newLocator(t, placeOf), newLocator(t, placeOf)
	a, b, c := one.hello(ann, newcomer).Where, other.hello(bob, newcomer).Where, one.hello(cat, newcomer).Where
	if a != b || a.Site == 0 || a.Site == a.Provider || c.Site == a.Site || c.Provider != a.Provider || one.hello(script.Dan, newcomer).Where != (wire.Whereabouts{}) {
		t.Errorf("two in an office have %+v and %+v, and their neighbour %+v", a, b, c)
	}
}

func TestTheSecondFromASiteStaysToMeetThoseWhoComeLater(t *testing.T) {
	d := newLocator(t, func(mesh.Addr) mesh.Place { return office })
	if m := d.hello(ann, newcomer); m.OnPanel || m.Where.Mate != 0 {
		t.Errorf("the first was told %+v", m)
	}
	d.Run(time.Minute)
	if m := d.hello(bob, newcomer); !m.OnPanel || m.ComeBack > hostAway || m.Where.Mate != 0 {
		t.Errorf("the second, when the first had long hung up, was told %+v", m)
	}
	d.hello(bob, wire.Hello{Upload: 1e5, Circle: 5})
	d.Run(30 * time.Second)
	if m := d.hello(cat, newcomer); m.OnPanel || m.Where.Mate != bob || m.ComeBack > recallAfter {
		t.Errorf("the third was told %+v", m)
	}
	if m := d.hello(cat, wire.Hello{Upload: 1e5, Circle: 5, Follows: true}); m.Where.Mate != 0 || len(m.Contacts) > 0 {
		t.Errorf("one who follows the host's lead was told %+v", m)
	}
	if m := d.hello(ann, wire.Hello{Upload: 1e5, Circle: 6}); m.Where.Mate != bob {
		t.Errorf("one with another lead was told %+v", m)
	}
}

func TestASiteWhoseViewersNeverMeetIsLeftAlone(t *testing.T) {
	d := newLocator(t, func(mesh.Addr) mesh.Place { return office })
	for i := range mesh.Addr(2 * vainMeetings) {
		d.hello(script.Crowd+i, newcomer)
	}
	d.Run(hostAway)
	if d.hello(script.Crowd+1, wire.Hello{Upload: 1e5}).OnPanel || d.hello(ann, newcomer).OnPanel || d.hello(bob, newcomer).Where.Mate != 0 {
		t.Error("it still brings a carrier's viewers together")
	}
}

func TestSitesCostAFixedPartOfTheUploadWhateverTheAudience(t *testing.T) {
	const seconds, rate, onPanel = 15, 3000, 5
	d := newLocator(t, func(a mesh.Addr) mesh.Place { return mesh.Place{Site: 1 + uint64(a)/4} })
	var stay, meet int
	for i := range mesh.Addr(seconds * rate) {
		d.Now += time.Second / rate
		m := d.hello(script.Crowd+i, newcomer)
		if m.OnPanel {
			stay++
		}
		if m.Where.Mate != 0 {
			meet++
		}
	}
	if allowed := meetingShare * d.upload / contactBytes * (seconds + meetingBurst.Seconds()); stay > mostHosts+onPanel || float64(meet) > allowed+1 || min(stay, meet) < mostHosts/2 {
		t.Errorf("%d were asked to stay, and %d were given a mate", stay, meet)
	}
}

func TestHalfOfTheContactsAreInTheViewersProvider(t *testing.T) {
	const providers = 20
	d := newLocator(t, func(a mesh.Addr) mesh.Place { return mesh.Place{Provider: 1 + uint64(a)%providers} })
	for i := range mesh.Addr(1000) {
		d.Now += 5 * time.Millisecond
		d.hello(script.Crowd+i, newcomer)
	}
	d.Run(3 * time.Second)
	all := d.hello(ann, newcomer).Contacts
	far := slices.DeleteFunc(slices.Clone(all), func(a mesh.Addr) bool { return a%providers == ann%providers || a == mesh.Origin })
	if 3*len(far) < len(all) || 3*len(far) > 2*len(all) {
		t.Errorf("of %v, %v are far", all, far)
	}
}

func TestAFollowerIsNotSentToOneThatSharesNothing(t *testing.T) {
	d := newLocator(t, func(a mesh.Addr) mesh.Place { return map[mesh.Addr]mesh.Place{bob: office}[a] })
	d.hello(ann, wire.Hello{First: true})
	if m := d.hello(bob, wire.Hello{Upload: 1e5, Circle: 5, Follows: true}); len(m.Contacts) > 0 {
		t.Errorf("it was given %v", m.Contacts)
	}
}
