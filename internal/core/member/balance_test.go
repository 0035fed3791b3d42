package member_test

import (
	"testing"
	"time"

	"layermesh/internal/core/member"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/seeder"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// colleague is a small member of a group, whose children take all that it offers.
type colleague struct {
	*script.Scene
	*member.Member
	show     *script.Broadcast
	next     uint32
	children []mesh.Addr // eldest first
	shared   [][]byte
}

func newColleague(t *testing.T, children int) *colleague {
	c := &colleague{Scene: script.NewScene(t), show: script.Final()}
	c.Member = member.New(c.Now, member.Config{
		Seeder:  seeder.Config{Stream: c.show.Identity, Format: c.show.Format, Upload: 2 * c.show.Format.Rate(stream.MaxLayers)},
		Tracker: tracker.Config{Stream: c.show.Identity, Share: func(m []byte) { c.shared = append(c.shared, m) }},
	}, c.Scene, c.Scene, c.Rand)
	c.Machine, c.Hear, c.next = c.Member, c.take, c.show.First
	defer func() { c.shared = nil }()
	for i := range mesh.Addr(children) {
		c.children = append(c.children, script.Crowd+i)
		c.Say(script.Crowd+i, c.show.Subscribe(mesh.Mbps))
		c.run(100 * time.Millisecond)
	}
	return c
}

func (c *colleague) take(f script.Sent) {
	advert, ok := f.Message().(*wire.Advert)
	if !ok || c.HungUp(f.To) {
		return
	}
	m := wire.Request{Aim: stream.MaxLayers, Upload: mesh.Mbps}
	for _, h := range advert.Holdings {
		for piece := range (h.Pieces &^ stream.Only(stream.ManifestPiece)).All() {
			m.Wants = append(m.Wants, wire.Want{Ref: wire.Ref{Seq: h.Seq, Piece: piece}})
		}
	}
	c.Say(f.To, &m)
}

func (c *colleague) run(d time.Duration) {
	for ; c.next <= c.show.Live(c.Now); c.next++ {
		c.Announce(c.Now, c.show.Segment(c.next))
	}
	c.Run(d)
}

// beside lets time pass for two members, while this one hears the other.
func (c *colleague) beside(other *colleague, d time.Duration) {
	const step = 50 * time.Millisecond
	for range d / step {
		other.run(step)
		for _, message := range other.shared {
			c.Shared(c.Now, message)
		}
		other.shared = nil
		c.run(step)
	}
}

func TestACrowdedMemberSendsItsLatestChildrenOnToOneThatHasRoom(t *testing.T) {
	crowded := newColleague(t, 12)
	crowded.beside(newColleague(t, 1), time.Second)
	if left := crowded.Seeder.Stats().Children; left == 12 || left < 6 {
		t.Fatalf("%d of 12 are left", left)
	}
	eldest, latest := crowded.children[0], crowded.children[11]
	if crowded.HungUp(eldest) || !crowded.HungUp(latest) || crowded.Told(latest, wire.KindDismiss) {
		t.Error("it did not keep the eldest, and leave the latest to try another member")
	}
}

func TestAMemberKeepsItsChildrenUnlessAnotherWouldServeThemMuchBetter(t *testing.T) {
	withdrawn := newColleague(t, 1)
	withdrawn.SetServing(withdrawn.Now, false)
	for name, other := range map[string]*colleague{
		"nearly as full":       newColleague(t, 8),
		"not serving":          withdrawn,
		"reached by no viewer": newColleague(t, 0),
	} {
		c := newColleague(t, 12)
		if c.beside(other, 5*time.Second); c.Seeder.Stats().Children != 12 {
			t.Errorf("beside one that is %s, it kept %d of 12", name, c.Seeder.Stats().Children)
		}
	}
}

func TestChildrenAreSentOnEverLessOftenToAMemberThatNoneReaches(t *testing.T) {
	crowded, unreached := newColleague(t, 12), newColleague(t, 5)
	crowded.beside(unreached, time.Second)
	sent := 0
	for range 60 {
		for crowded.Seeder.Stats().Children < 12 { // they come back
			sent++
			crowded.Say(script.Crowd+100+mesh.Addr(sent), crowded.show.Subscribe(mesh.Mbps))
		}
		crowded.beside(unreached, time.Second)
	}
	if sent == 0 || sent > 15 {
		t.Errorf("it sent %d on in a minute", sent)
	}
}

func TestNoChildIsSentOnWhileAnyMemberIsUnreached(t *testing.T) {
	crowded, roomy, unreached := newColleague(t, 12), newColleague(t, 1), newColleague(t, 0)
	for range 10 {
		crowded.beside(unreached, 300*time.Millisecond)
		crowded.beside(roomy, 300*time.Millisecond)
	}
	if left := crowded.Seeder.Stats().Children; left != 12 {
		t.Errorf("it kept %d of 12", left)
	}
}
