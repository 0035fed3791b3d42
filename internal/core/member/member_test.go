package member_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/member"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

const ann, bob = script.Ann, script.Bob

var lone = mesh.Tracker(1)

// fixture is a member that has announced a segment, and posted a bulletin.
type fixture struct {
	*script.Scene
	*member.Member
	show *script.Broadcast
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Scene: script.NewScene(t), show: script.Final()}
	f.Member = member.New(f.Now, member.Config{
		Seeder:  seeder.Config{Stream: f.show.Identity, Format: f.show.Format, Upload: 60 * mesh.Mbps},
		Tracker: tracker.Config{Stream: f.show.Identity},
	}, f.Scene, f.Scene, f.Rand)
	f.Machine = f.Member
	f.Announce(f.Now, f.show.Segment(f.show.First))
	f.Post(f.Now, stream.Bulletin{Version: 1}.Sign(f.show.PrivateKey(), f.show.Name))
	return f
}

func (f *fixture) hello(from mesh.Addr, m wire.Hello) *wire.Introduction {
	f.Wipe()
	m.Stream = f.show.Tag()
	f.Tracker.Receive(f.Now, from, mesh.Frame{Head: m.Append(nil)})
	return script.Heard[*wire.Introduction](f.Scene, from)[0]
}

func (f *fixture) kindsTold(to mesh.Addr) (kinds []wire.Kind) {
	for _, sent := range f.Sent {
		if sent.To == to {
			kinds = append(kinds, wire.KindOf(sent.Frame))
		}
	}
	f.Wipe()
	slices.Sort(kinds)
	return slices.Compact(kinds)
}

func TestALoneTrackerIsToldAllThatItMissedAndThenOnlyNews(t *testing.T) {
	f := newFixture(t)
	want := func(when string, kinds ...wire.Kind) {
		t.Helper()
		if got := f.kindsTold(lone); !slices.Equal(got, kinds) {
			t.Errorf("%s, it was sent kinds %v, and not %v", when, got, kinds)
		}
	}
	all := []wire.Kind{wire.KindPiece, wire.KindSubscribe, wire.KindNotice, wire.KindPanel, wire.KindBulletin}
	f.Notify(f.Now, stream.Notice{At: f.Now, Until: f.Now}.Sign(f.show.PrivateKey(), f.show.Name))
	f.Connected(f.Now, lone)
	want("as it connected", all...)
	f.Run(3 * time.Second)
	want("with nothing new", wire.KindSubscribe, wire.KindPanel)
	f.SetServing(f.Now, false)
	f.Announce(f.Now, f.show.Segment(f.show.First+1))
	f.Run(3 * time.Second)
	want("by a member that is not serving", wire.KindSubscribe)
	f.SetServing(f.Now, true)
	want("once that served again", all...)
	f.Closed(f.Now, lone)
	f.Run(3 * time.Second)
	want("after its socket closed")
}

func TestAMemberThatIsNotServingSendsViewersOnToAnother(t *testing.T) {
	f := newFixture(t)
	f.Say(ann, f.show.Subscribe(mesh.Mbps))
	f.SetServing(f.Now, false)
	if slices.Contains(f.hello(bob, wire.Hello{}).Contacts, mesh.Origin) {
		t.Error("its tracker referred a viewer to it")
	}
	f.Give(bob, f.show.Segment(f.show.First+5), stream.ManifestPiece)
	f.Say(bob, f.show.Subscribe(mesh.Mbps))
	if !f.HungUp(bob) || len(f.Seeder.Shown()) != 1 {
		t.Error("it kept a newcomer, or ignored what that had to show")
	}
	if f.Run(f.show.Format.NoticeAfter() - time.Second); f.HungUp(ann) {
		t.Error("it let a child go that may still have been fetching")
	}
	if f.Run(1500 * time.Millisecond); !f.HungUp(ann) || f.Seeder.Stats().Children > 0 {
		t.Error("it kept a child that it cannot feed")
	}
	if f.Told(ann, wire.KindDismiss) || f.Told(bob, wire.KindDismiss) {
		t.Error("it dismissed a viewer, who will then not look for another member")
	}
}

func TestViewersGetABulletinFromTheTrackerOrTheSeederUnlessTheyHaveIt(t *testing.T) {
	f := newFixture(t)
	if f.hello(ann, wire.Hello{First: true}); !f.Told(ann, wire.KindBulletin) {
		t.Error("the tracker gave a newcomer none")
	}
	held := script.Heard[*wire.Bulletin](f.Scene, ann)[0]
	var board serving.Bulletins
	board.Post(f.show.Identity, stream.Bulletin(*held))
	f.hello(ann, wire.Hello{Posted: board.Digest()})
	f.Say(ann, &wire.Subscribe{Stream: f.show.Tag(), Aim: 1, Posted: board.Digest()})
	f.Say(bob, f.show.Subscribe(0))
	if f.Run(time.Second); f.Told(ann, wire.KindBulletin) || !f.Told(bob, wire.KindBulletin) {
		t.Error("it went to the one who had it, or not to the one who lacked it")
	}
}
