package link

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// secondMember is where the test keeps the link of a group's member 1. Member 0's is at [mesh.Origin].
const secondMember mesh.Addr = 1000

// newGroup returns two members, each with a tracker, and the viewer ann.
func newGroup(webRTC bool) *pair {
	p := &pair{links: map[mesh.Addr]*Link{}}
	cfg := Config{Self: mesh.Origin, Upload: fast, WebRTC: webRTC, World: p, Carrier: p}
	for i, at := range []mesh.Addr{mesh.Origin, secondMember} {
		cfg.Member = i
		l := New(0, cfg)
		l.Attach(0, eventLog{p, fmt.Sprint("member", i)}, echoTracker{eventLog{p, "tracker"}, l.TrackerNetwork()})
		p.links[at] = l
	}
	cfg.Self, cfg.Member = ann, 0
	p.links[ann] = New(0, cfg)
	p.links[ann].Attach(0, eventLog{p, "ann"}, nil)
	return p
}

// reach has ann dial the origin through a member's tracker, and send it a frame of so many bytes a second later.
func (p *pair) reach(member, bytes int) {
	p.do(ann, func(l *Link) { l.Dial(mesh.Origin, mesh.Tracker(member)) })
	p.run(time.Second)
	p.do(ann, func(l *Link) { l.Send(mesh.Origin, control(bytes)) })
	p.run(time.Second)
}

// wantEvents is want, without the times.
func (p *pair) wantEvents(t *testing.T, events string) {
	t.Helper()
	for i, line := range p.diary {
		_, p.diary[i], _ = strings.Cut(line, " ")
	}
	if got := strings.Join(p.diary, "; "); got != events {
		t.Errorf("got  %s\nwant %s", got, events)
	}
}

func TestAViewerReachesTheMemberWhoseTrackerItDialsThrough(t *testing.T) {
	for _, webRTC := range []bool{false, true} {
		p := newGroup(webRTC)
		p.reach(1, 11)
		p.do(ann, func(l *Link) { l.Hangup(mesh.Origin) })
		p.run(time.Second)
		p.reach(0, 10)
		p.wantEvents(t, "ann connected; member1 11; member1 closed; ann connected; member0 10")
	}
}

func TestAMemberThatWasLeftIsNotHeard(t *testing.T) {
	for _, webRTC := range []bool{false, true} {
		p := newGroup(webRTC)
		p.reach(1, 11)
		p.cut = true // so that it misses the goodbye
		p.do(ann, func(l *Link) { l.Hangup(mesh.Origin) })
		p.cut = false
		p.reach(0, 10)
		p.do(secondMember, func(l *Link) { l.Send(ann, control(21)) })
		p.do(mesh.Origin, func(l *Link) { l.Send(ann, control(20)) })
		p.run(time.Second)
		p.wantEvents(t, "ann connected; member1 11; ann connected; member0 10; ann 20")
	}
}

func TestADialThroughAnotherTrackerDoesNotWaitForADeadOne(t *testing.T) {
	p := newGroup(true)
	p.links[mesh.Origin].Detach(0)
	p.do(ann, func(l *Link) { l.Dial(mesh.Origin, mesh.Tracker(0)) })
	p.reach(1, 11)
	p.wantEvents(t, "ann connected; member1 11")
}

func TestAViewerIsToldOfATrackerThatDoesNotAnswer(t *testing.T) {
	p := newGroup(true)
	p.links[mesh.Origin].Detach(0)
	p.do(ann, func(l *Link) { l.Send(mesh.Tracker(0), control(1)) })
	p.want(t, "8000 ann closed")
}

func TestAMemberThatIsNotServingIsPassedNoOffer(t *testing.T) {
	p := newGroup(true)
	p.links[secondMember].SetServing(false)
	p.reach(1, 11)
	p.wantEvents(t, "ann closed")
}
