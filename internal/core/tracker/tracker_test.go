package tracker

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const ann, bob, cat = script.Ann, script.Bob, script.Cat

// fixture is a tracker whose visitors are played by the test.
type fixture struct {
	*script.Scene
	*Tracker
	show *script.Broadcast
}

func newFixture(t testing.TB, upload float64) *fixture {
	d := &fixture{Scene: script.NewScene(t), show: script.Final()}
	d.Tracker = New(d.Now, Config{Stream: d.show.Identity, Upload: upload}, d.Scene, d.Rand)
	d.Machine = d.Tracker
	return d
}

// hello returns the answer to a Hello, or nil.
func (d *fixture) hello(from mesh.Addr, m wire.Hello) *wire.Introduction {
	d.Wipe()
	m.Stream = d.show.Tag()
	d.Say(from, &m)
	if len(d.Sent) == 0 {
		return nil
	}
	if len(d.Sent) > 1 || d.Sent[0].To != from || d.Sent[0].Len() > wire.HelloLen {
		d.T.Fatalf("one Hello drew %v", d.Sent)
	}
	return d.Sent[0].Message().(*wire.Introduction)
}

func (d *fixture) wantContacts(of mesh.Addr, want ...mesh.Addr) {
	d.T.Helper()
	if got := slices.Sorted(slices.Values(d.hello(of, wire.Hello{Upload: 1e5}).Contacts)); !slices.Equal(got, want) {
		d.T.Errorf("%d was introduced to %v, want %v", of, got, want)
	}
}

func TestAnIntroductionGivesTheTimeAndAnAppointment(t *testing.T) {
	d := newFixture(t, 0)
	if m := d.hello(ann, wire.Hello{Nonce: 42}); m.Nonce != 42 || m.Time != d.Now || m.ComeBack < time.Second {
		t.Errorf("got %+v", m)
	}
}

func TestAnIntroductionNamesTheOriginsNewestSegmentWhateverViewersSay(t *testing.T) {
	d := newFixture(t, 0)
	if m := d.hello(ann, wire.Hello{State: mesh.Playing}); m.Newest != (stream.Mark{}) {
		t.Errorf("before the broadcast it named %+v", m.Newest)
	}
	newest := d.show.Segment(d.show.First).Mark()
	if d.Announce(newest, 0); d.hello(bob, wire.Hello{}).Newest != newest {
		t.Errorf("it did not name %+v", newest)
	}
}

func TestAnIntroductionTellsOfTheLastJumpAndIsNoLongerForIt(t *testing.T) {
	d := newFixture(t, 0)
	for i := range mesh.Addr(50) {
		d.hello(ann+i, wire.Hello{Upload: mesh.Mbps})
	}
	d.Announce(stream.Mark{Seq: 300}, 300)
	d.Announce(stream.Mark{Seq: 301}, 0) // a later run, whose manifests do not show it
	if m := d.hello(ann, wire.Hello{}); m.Jumped != 300 || len(m.Contacts) != wire.MaxContacts-1 {
		t.Errorf("it told of a jump to %d, with %d contacts", m.Jumped, len(m.Contacts))
	}
}

func TestViewersMeetThoseWhoAreStillThere(t *testing.T) {
	d := newFixture(t, 0)
	d.wantContacts(ann, mesh.Origin)
	d.wantContacts(bob, mesh.Origin, ann)
	d.wantContacts(ann, mesh.Origin, bob) // never herself

	d.Closed(d.Now, bob)
	d.wantContacts(cat, mesh.Origin, ann)

	d.Run(time.Hour) // in which nobody keeps an appointment
	d.wantContacts(bob, mesh.Origin)
}

func TestOnlyAWholeHelloForThisStreamIsAnswered(t *testing.T) {
	d := newFixture(t, 0)
	hello := (&wire.Hello{Stream: d.show.Tag()}).Append(nil)
	for n := range hello {
		d.Deliver(ann, mesh.Frame{Head: hello[:n]}) // an answer to this would be longer than it
	}
	d.Say(ann, &wire.Hello{Stream: d.show.Tag() + 1})
	d.Say(ann, d.show.Subscribe(0))
	d.Deliver(mesh.Tracker(1), mesh.Frame{Head: hello})
	if len(d.Sent) > 0 {
		t.Errorf("the tracker sent %v", d.Sent)
	}
}

func TestAChildOfTheOriginUsesUpNoReferral(t *testing.T) {
	d := newFixture(t, 0)
	for range 2 * referralBurst {
		if slices.Contains(d.hello(ann, wire.Hello{Seeded: true, Upload: 1e6}).Contacts, mesh.Origin) {
			t.Fatal("she was sent there again")
		}
	}
	d.wantContacts(bob, mesh.Origin, ann)
}

// pester has ann come back every second for a minute, with a round of appointments
// taking 100 s, and so many others coming after her each time. It returns her referrals.
func (d *fixture) pester(others int, between func()) (referred int) {
	next := script.Crowd
	arrive := func(viewers int) {
		for range viewers {
			d.hello(next, wire.Hello{First: true, Upload: 1e5})
			next++
		}
	}
	arrive(100 * returnRate)
	for range 60 {
		if d.Now += time.Second; slices.Contains(d.hello(ann, wire.Hello{Upload: 1e9}).Contacts, mesh.Origin) {
			referred++
		}
		arrive(others)
		between()
	}
	return referred
}

func TestComingBackOftenDoesNotWinTheOriginsPlaces(t *testing.T) {
	for story, trick := range map[string]func(*fixture){
		"plainly":                   func(*fixture) {},
		"on a new socket":           func(d *fixture) { d.Closed(d.Now, ann) },
		"after claiming to be slow": func(d *fixture) { d.hello(ann, wire.Hello{Upload: 3000, Seeded: true}) },
	} {
		d := newFixture(t, 0)
		if n := d.pester(referralRate, func() { trick(d) }); n != 1 {
			t.Errorf("coming back %s, ann was sent to the origin %d times", story, n)
		}
	}
}

func TestTheLastViewersLeftNeedNotWaitTheirTurnForTheOrigin(t *testing.T) {
	if n := newFixture(t, 0).pester(0, func() {}); n < 50 {
		t.Errorf("ann was sent to the origin only %d times", n)
	}
}

func TestAStampedeGetsOnlyAShareOfTheUploadAndIsKeptFromTheOrigin(t *testing.T) {
	const upload, seconds, viewers = 200_000, 10, 20_000
	d := newFixture(t, upload)
	var spent, answered, referred int
	for i := range mesh.Addr(viewers) {
		d.Run(seconds * time.Second / viewers)
		if m := d.hello(script.Crowd+i, wire.Hello{Upload: 1e9}); m != nil {
			spent, answered = spent+d.Spent(), answered+1
			if slices.Contains(m.Contacts, mesh.Origin) {
				referred++
			}
		}
	}
	if spent > upload*seconds/2 || spent < upload*seconds/20 {
		t.Errorf("answers took %d of %d bytes", spent, upload*seconds)
	}
	if referred == 0 || referred > answered/10 {
		t.Errorf("%d of %d viewers were sent to the origin", referred, answered)
	}
}

func FuzzTracker(f *testing.F) {
	f.Add(script.Noise(0, 3000))
	f.Fuzz(func(t *testing.T, story []byte) {
		d := newFixture(t, 1e6)
		d.Hear = func(f script.Sent) {
			if f.To != mesh.Origin && f.Len() > wire.HelloLen { // which has proved that it holds the key
				t.Errorf("an answer of %d bytes is longer than any question", f.Len())
			}
		}
		script.Fuzzer{Scene: d.Scene, Show: d.show, Pass: d.Run}.Play(story)
		if c := d.Census(d.Now); c.Audience < 0 || !(c.BaseOnTime <= 1) || !(c.Spare <= 1) {
			t.Errorf("the census is %+v", c)
		}
	})
}

func TestAViewerWithAFeebleUplinkIsAnsweredButNotIntroducedToOthers(t *testing.T) {
	d := newFixture(t, 0)
	if d.hello(ann, wire.Hello{Upload: 4000}) == nil {
		t.Error("ann got no answer")
	}
	d.wantContacts(bob, mesh.Origin)
}

func TestAViewerWhoSharesNothingIsIntroducedOnlyToThoseWhoShare(t *testing.T) {
	d := newFixture(t, 0)
	d.hello(ann, wire.Hello{})
	d.wantContacts(bob, mesh.Origin, ann) // whom he may invite
	if got := d.hello(cat, wire.Hello{Seeded: true}).Contacts; !slices.Equal(got, []mesh.Addr{bob}) {
		t.Errorf("cat was introduced to %v, want only %d", got, bob)
	}
}

func TestInASurgeOnlyThoseWhoKnowNobodyAreGivenAFewContacts(t *testing.T) {
	d, next := newFixture(t, 60*mesh.Mbps), mesh.Addr(1000)
	arrive := func(perSecond int) (contacts int) {
		for range 3 * perSecond {
			d.Run(time.Second / time.Duration(perSecond))
			next++
			contacts = len(d.hello(next, wire.Hello{Upload: 1e5, First: true}).Contacts)
		}
		return contacts
	}
	if calm, surge := arrive(300), arrive(3333); calm != wire.MaxContacts || surge != 1 {
		t.Errorf("a newcomer got %d contacts, and in a surge %d", calm, surge)
	}
	settled, stranded := d.hello(ann, wire.Hello{Upload: 1e5, Seeded: true}), d.hello(bob, wire.Hello{Upload: 1e5, Stranded: true})
	if len(settled.Contacts) != 0 || len(stranded.Contacts) != fewContacts {
		t.Errorf("a settled viewer got %v, and a stranded one %v", settled.Contacts, stranded.Contacts)
	}
	if got := arrive(480); got <= fewContacts || got >= wire.MaxContacts {
		t.Errorf("in a mild surge a newcomer got %d contacts", got)
	}
	if got := arrive(300); got != wire.MaxContacts {
		t.Errorf("after the surge a newcomer got %d contacts", got)
	}
}

func TestASmallHostGivesTheStrandedOnlyTheContactsThatItCanRelay(t *testing.T) {
	const upload, audience = mesh.Mbps / 2, 80
	d, contacts := newFixture(t, upload), 0
	for i := range mesh.Addr(audience) {
		d.Run(time.Second)
		d.hello(1000+i, wire.Hello{Upload: 1e5, First: true})
	}
	for i := range mesh.Addr(audience) {
		d.Run(50 * time.Millisecond)
		contacts += len(d.hello(1000+i, wire.Hello{Upload: 1e5, Stranded: true}).Contacts)
	}
	if contacts > audience*wire.MaxContacts/2 {
		t.Errorf("%d viewers were given %d contacts in 4 s", audience, contacts)
	}
}

// So few arrivals are no surge by themselves. But its gate lets in no more while the rest of its upload is taken.
func TestTheHellosOfItsAudienceLeaveASmallHostLessForNewcomers(t *testing.T) {
	d, contacts := newFixture(t, 1.2*mesh.Mbps), 0
	for i := range mesh.Addr(250) {
		d.Run(20 * time.Millisecond)
		if d.hello(1000+i, wire.Hello{Upload: 1e5, Seeded: true}); i%8 == 0 {
			contacts = len(d.hello(2000+i, wire.Hello{Upload: 1e5, First: true, Seeded: true}).Contacts)
		}
	}
	if contacts != fewContacts {
		t.Errorf("a newcomer got %d contacts", contacts)
	}
}

func TestACrowdThatAsksAgainIsGivenOneContactEach(t *testing.T) {
	const crowd = 200
	d, contacts := newFixture(t, 1.2*mesh.Mbps), 0
	for i := range mesh.Addr(crowd) {
		d.Run(20 * time.Millisecond)
		got := len(d.hello(1000+i, wire.Hello{Upload: 1e5, Stranded: true, Seeded: true}).Contacts)
		if i >= crowd/2 {
			if contacts += got; got == 0 {
				t.Fatal("a stranded viewer was given nobody")
			}
		}
	}
	if contacts > crowd*3/4 {
		t.Errorf("the last %d were given %d contacts", crowd/2, contacts)
	}
	if got := len(d.hello(ann, wire.Hello{First: true, Seeded: true}).Contacts); got != fewContacts {
		t.Errorf("a newcomer among them got %d", got)
	}
}

// referred has viewers come for a while, a hundred a second and half of them
// fast, and returns how many of the slow and of the fast are sent to the origin.
func (d *fixture) referred(first mesh.Addr, length time.Duration) (slow, fast int) {
	for i := range mesh.Addr(length / (10 * time.Millisecond)) {
		d.Run(10 * time.Millisecond)
		quick := d.Rand.IntN(2)
		if m := d.hello(first+i, wire.Hello{Upload: float64(1+quick) * mesh.Mbps}); m != nil && slices.Contains(m.Contacts, mesh.Origin) {
			slow, fast = slow+1-quick, fast+quick
		}
	}
	return slow, fast
}

func TestTheLastReferralsGoToFastViewers(t *testing.T) {
	d := newFixture(t, 0)
	d.referred(1000, 2*time.Second)
	if slow, fast := d.referred(2000, time.Minute); fast < 2*slow {
		t.Errorf("%d slow viewers were referred, and %d fast", slow, fast)
	}
}

func TestASmallOriginIsSentFewViewers(t *testing.T) {
	d := newFixture(t, mesh.Mbps/2)
	if slow, fast := d.referred(1000, 10*time.Second); slow+fast > 20 {
		t.Errorf("%d were referred in 10 s", slow+fast)
	}
}
