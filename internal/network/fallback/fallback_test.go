package fallback

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
)

// scene plays the network and the peer, on either side of a fallback.
type scene struct {
	mesh.Network
	mesh.Machine
	f       *Fallback
	now     mesh.Time
	answers map[mesh.Addr]wire.Kind // what each relay says to a newcomer, if anything
	open    mesh.Addr               // the relay with which there is a socket
	opened  int
	inbox   []func()
	parents []mesh.Addr // who advertise over WebRTC
	intake  peer.Intake
	dead    mesh.Addr // a relay whose socket carries nothing
	sentTo  mesh.Addr
	last    wire.Kind // that the peer had from the origin
}

func frame(k wire.Kind) mesh.Frame { return mesh.Frame{Head: k.Append(nil)} }

// newScene has a relay for each answer. The viewer tries them in that order.
func newScene(answers ...wire.Kind) *scene {
	s := &scene{answers: map[mesh.Addr]wire.Kind{}}
	var relays []mesh.Addr
	for i, k := range answers {
		relays, s.answers[mesh.Tracker(1+i)] = append(relays, mesh.Tracker(1+i)), k
	}
	s.f = New(0, s, relays, rand.New(rand.NewPCG(1, 2)))
	s.f.status.Relay = 0
	s.f.Wrap(s)
	s.hello()
	return s
}

func (s *scene) Send(to mesh.Addr, _ mesh.Frame) {
	answer, isRelay := s.answers[to]
	if s.sentTo = to; isRelay && s.open != to {
		if s.open, s.opened = to, s.opened+1; answer != 0 {
			s.inbox = append(s.inbox, func() { s.f.Receive(s.now, to, frame(answer)) })
		}
	}
}

func (s *scene) Hangup(to mesh.Addr) {
	if to == s.open {
		s.open = 0
	}
}

func (s *scene) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) {
	if from == mesh.Origin {
		if s.last = wire.KindOf(f); s.last == wire.KindInvite {
			s.f.Send(from, frame(wire.KindSubscribe))
		}
	}
}

func (s *scene) Intake(mesh.Time) peer.Intake { return s.intake }
func (s *scene) Closed(mesh.Time, mesh.Addr)  {}
func (s *scene) Near(a mesh.Addr) bool        { return a >= 200 }
func (s *scene) HoldOut(bool)                 {}
func (s *scene) Seat(mesh.Time)               {}
func (s *scene) Wake(mesh.Time)               {}

// hello returns where a Hello goes.
func (s *scene) hello() mesh.Addr {
	s.f.Send(mesh.Tracker(0), frame(wire.KindHello))
	return s.sentTo
}

func (s *scene) pass(d time.Duration) {
	for end := s.now + d; s.now < end; s.now += 100 * time.Millisecond {
		inbox := s.inbox
		s.inbox = nil
		for _, deliver := range inbox {
			deliver()
		}
		for _, p := range s.parents {
			s.f.Receive(s.now, p, frame(wire.KindAdvert))
		}
		if s.f.is(Served) && s.open != s.dead {
			s.f.Receive(s.now, s.open, frame(wire.KindAdvert))
		}
		s.f.Wake(s.now)
	}
}

func (s *scene) want(t *testing.T, state State, socket, hello mesh.Addr) {
	t.Helper()
	if got := s.hello(); s.f.Status().State != state || s.open != socket || got != hello {
		t.Fatalf("%+v, with a socket to %d and Hellos to %d", s.f.Status(), s.open, got)
	}
}

const place, full, lacking, silent = wire.KindInvite, wire.KindDismiss, wire.KindRefusal, wire.Kind(0)

var tracker, first, second, third = mesh.Tracker(0), mesh.Tracker(1), mesh.Tracker(2), mesh.Tracker(3)

func TestAViewerInTheMeshLeavesRelaysAlone(t *testing.T) {
	s := newScene(place)
	s.pass(time.Second)
	s.parents = []mesh.Addr{100}
	if s.pass(time.Minute); s.opened > 0 {
		t.Error("it went to one")
	}
}

func TestItPassesOverRelaysThatAreSilentOrFull(t *testing.T) {
	s := newScene(silent, full, place)
	s.pass(4200 * time.Millisecond)
	s.want(t, Served, third, third)
}

func TestARelayThatThePeerGivesUpOnIsLeftForTheNext(t *testing.T) {
	s := newScene(place, place)
	s.pass(2 * time.Second)
	s.f.Hangup(mesh.Origin)
	s.pass(300 * time.Millisecond)
	s.want(t, Served, second, second)
}

func TestWhenAllAreFullItWaitsAtOneAndKeepsLooking(t *testing.T) {
	s := newScene(full, silent)
	s.pass(4500 * time.Millisecond)
	s.want(t, Queued, first, first)
	s.answers[second] = place
	s.pass(2 * queueWait)
	s.want(t, Served, second, second)
}

func TestWhenNoneAnswersItBacksOffAndKeepsToTheTracker(t *testing.T) {
	s := newScene(silent)
	if s.pass(2 * time.Minute); s.opened < 5 || s.opened > 15 || s.hello() != tracker {
		t.Error("it tried", s.opened, "times")
	}
}

func TestItLeavesItsRelayOnlyOnceTheMeshHasProvedItself(t *testing.T) {
	s := newScene(place)
	s.pass(2 * time.Second)
	s.parents = []mesh.Addr{100}
	s.pass(time.Minute)
	s.want(t, Served, first, tracker)
	s.parents = slices.Concat(s.parents, []mesh.Addr{101})
	s.pass(trial - time.Second)
	s.want(t, Served, first, tracker)
	s.pass(2 * time.Second)
	if s.want(t, Leaving, first, tracker); s.last != wire.KindDismiss {
		t.Error("the peer still takes the relay for the origin")
	}
	s.pass(trial)
	s.want(t, Unneeded, 0, tracker)
}

func TestParentsCountOnlyIfTheyFeedIt(t *testing.T) {
	few, many := []mesh.Addr{100, 101}, []mesh.Addr{100, 101, 102, 103, 104, 105, 106}
	office := []mesh.Addr{200, 201, 202, 203, 204, 205, 206}
	for name, c := range map[string]struct {
		intake  peer.Intake
		parents []mesh.Addr
		want    State
	}{
		"colleagues with nothing":               {peer.Unfed, many, Served},
		"colleagues with too little":            {peer.Refused, few, Served},
		"colleagues with no base":               {peer.Late, few, Served},
		"a mesh that is busy with other layers": {peer.Late, many, Unneeded},
		"a big office with too little":          {peer.Refused, office, Served},
		"a big office with no base":             {peer.Late, office, Served},
		"a full mesh":                           {peer.Refused, many, Unneeded},
		"the origin is down":                    {peer.Doubtful, many, Unneeded},
	} {
		s := newScene(place)
		s.intake, s.parents = c.intake, c.parents
		if s.pass(time.Minute); s.f.Status().State != c.want || s.opened > 1 {
			t.Errorf("%s: %+v, after %d sockets", name, s.f.Status(), s.opened)
		}
	}
}

func TestItKeepsItsPlaceIfItsParentsHadTheirVideoFromIt(t *testing.T) {
	s := newScene(place)
	s.pass(2 * time.Second)
	s.parents = []mesh.Addr{100, 101}
	s.pass(trial + 4*time.Second)
	s.intake = peer.Doubtful
	s.pass(100 * time.Millisecond)
	s.intake = peer.Fed
	s.pass(3 * trial)
	if s.want(t, Served, first, tracker); s.opened > 1 {
		t.Error("it had to ask for another")
	}
}

func TestARelayThatFallsSilentIsLeftWithVideoInHand(t *testing.T) {
	s := newScene(place, place)
	s.pass(2 * time.Second)
	s.dead = first
	s.pass(2500 * time.Millisecond)
	s.want(t, Served, second, second)
}

func TestARelayThatSpeaksAndDoesNotFeedIsLeftForTheNext(t *testing.T) {
	s := newScene(place, place)
	s.pass(2 * time.Second)
	s.intake = peer.Unfed
	s.pass(relayPatience + time.Second)
	s.want(t, Served, second, second)
}

func TestColleaguesDoNotKeepItFromTheNextRelay(t *testing.T) {
	s := newScene(place, place)
	s.pass(2 * time.Second)
	s.parents = []mesh.Addr{100, 101}
	s.pass(time.Second)
	s.f.Closed(s.now, first)
	s.f.Wake(s.now)
	s.pass(200 * time.Millisecond)
	s.want(t, Served, second, tracker)
}

func TestItTakesUpItsPlaceAsSoonAsColleaguesAreLate(t *testing.T) {
	s := newScene(place)
	s.pass(2 * time.Second)
	s.parents = []mesh.Addr{200, 201, 202, 203, 204, 205}
	s.pass(trial + time.Second)
	s.want(t, Leaving, first, tracker)
	s.intake = peer.Late
	s.pass(100 * time.Millisecond)
	s.want(t, Served, first, tracker)
}

// A relay hangs up when the origin goes down. Once that is back, it invites whoever it has put off.
// The segments that come then are nearly due.
func TestItHasItsRelayBackAsSoonAsTheOriginIs(t *testing.T) {
	for _, during := range [][]wire.Kind{{lacking}, {lacking, lacking}, {lacking, lacking, lacking}} {
		for outage := 8 * time.Second; outage < 60*time.Second; outage += time.Second {
			s := newScene(slices.Repeat([]wire.Kind{place}, len(during))...)
			s.pass(2 * time.Second)
			for i, answer := range during {
				s.answers[mesh.Tracker(1+i)] = answer
			}
			s.intake = peer.Doubtful
			s.f.Closed(s.now, first)
			if s.pass(outage); s.hello() != tracker || s.opened > len(during)*int(2+outage/(queueWait/2)) {
				t.Errorf("%v into an outage, it has opened %d sockets, and its Hellos go to %d", outage, s.opened, s.hello())
			}
			for relay := range s.answers {
				s.answers[relay] = place
			}
			if open := s.open; open != 0 {
				s.inbox = append(s.inbox, func() { s.f.Receive(s.now, open, frame(place)) })
			}
			if s.pass(time.Second); !s.f.is(Served) {
				t.Errorf("%d relays: a second after an outage of %v, it is not served", len(during), outage)
			}
		}
	}
}

func TestItWaitsAtARelayWithoutTheStreamOnlyIfNoOtherHasIt(t *testing.T) {
	for _, c := range []struct {
		answers       []wire.Kind
		state         State
		socket, hello mesh.Addr
	}{
		{[]wire.Kind{lacking, place}, Served, second, second},
		{[]wire.Kind{lacking, full}, Queued, second, second},
		{[]wire.Kind{full, lacking}, Queued, first, first},
		{[]wire.Kind{lacking, silent}, Waiting, first, tracker},
	} {
		s := newScene(c.answers...)
		s.pass(4500 * time.Millisecond)
		s.want(t, c.state, c.socket, c.hello)
	}
}

func TestAfterASilenceItGoesBackForItsPlaceIfTheOthersAreFull(t *testing.T) {
	s := newScene(place, full)
	s.pass(2 * time.Second)
	s.dead = first
	for s.f.is(Served) {
		s.pass(100 * time.Millisecond)
	}
	s.dead = 0
	s.pass(500 * time.Millisecond)
	s.want(t, Served, first, first)
}

// The one that it waits at stays full, and says no more. Only a new socket can reach another.
func TestItFindsAServerThatIsAddedBehindTheOnlyName(t *testing.T) {
	s := newScene(full)
	s.pass(3 * time.Second)
	s.want(t, Queued, first, first)
	s.answers[first] = place
	s.pass(2 * queueWait)
	s.want(t, Served, first, first)
}

// The relay counts its queue, so the origin must not count the same viewers.
func TestTheTrackersHearNothingWhileAQueuedViewerDialsAgain(t *testing.T) {
	s := newScene(full)
	for s.pass(3 * time.Second); s.opened < 4; s.pass(100 * time.Millisecond) {
		if s.hello() != first || s.now > time.Minute {
			t.Fatalf("at %v, and %+v, a Hello went to %d", s.now, s.f.Status(), s.sentTo)
		}
	}
	s.answers[first] = silent
	if s.pass(3 * queueWait); s.hello() != tracker {
		t.Error("it keeps to a relay that has gone")
	}
}

// The name leads to another server once the first has been silent, and back once that one has been.
func TestAfterASilenceItGoesBackForItsPlaceIfTheOthersOfTheNameAreFull(t *testing.T) {
	for others := 1; others <= 2; others++ {
		s := newScene(place)
		s.pass(2 * time.Second)
		s.dead, s.answers[first] = first, full
		for s.f.is(Served) {
			s.pass(100 * time.Millisecond)
		}
		for left := s.now; !s.f.is(Served); s.pass(100 * time.Millisecond) {
			if s.sentTo = 0; s.f.is(Queued) && s.hello() != 0 {
				t.Fatal("it sent a Hello, whose answer would keep it at this server")
			}
			if s.opened > others {
				s.dead, s.answers[first] = 0, place
			}
			if s.now-left >= 5*time.Second {
				t.Fatalf("with %d others, its place has gone: %+v", others, s.f.Status())
			}
		}
	}
}

func TestOnceItsPlaceHasGoneItWaitsAsOthersDo(t *testing.T) {
	s := newScene(place)
	s.pass(2 * time.Second)
	s.dead, s.answers[first] = first, full
	s.pass(10 * time.Second)
	opened := s.opened
	if s.pass(time.Minute); s.opened-opened > 15 {
		t.Error("it called", s.opened-opened, "times in a minute")
	}
}

// Viewers change relays in an outage, so more may be waiting at one than it has places for.
func TestIfItsRelayIsFullAfterAnOutageItLooksAtTheOthersAtOnce(t *testing.T) {
	for _, answers := range [][]wire.Kind{{lacking, lacking}, {lacking}} {
		s := newScene(answers...)
		s.pass(3 * time.Second)
		at, opened := s.open, s.opened
		s.want(t, Waiting, at, tracker)
		s.answers[first], s.answers[mesh.Tracker(len(answers))] = place, place
		s.answers[at] = full
		s.f.Receive(s.now, at, frame(full))
		for end := s.now + 3*time.Second; s.now < end; s.pass(100 * time.Millisecond) {
			if len(answers) == 1 && s.opened > opened && s.f.is(Queued) { // the name will lead elsewhere after this silence
				s.answers[at] = place
			}
		}
		if !s.f.is(Served) {
			t.Errorf("with %d listed: %+v", len(answers), s.f.Status())
		}
	}
}

// Or the name would lead to the same server again.
func TestAWaitInAQueueEndsInSilence(t *testing.T) {
	s := newScene(full)
	s.pass(3 * time.Second)
	for spoke, opened := s.now, s.opened; s.opened < 10; opened = s.opened {
		if s.sentTo = 0; s.f.is(Queued) && s.hello() == first {
			spoke = s.now
		}
		if s.pass(100 * time.Millisecond); s.opened > opened && s.now-spoke < relaySilence {
			t.Fatalf("it left %v after a Hello", s.now-spoke)
		}
	}
}

// An outage's segments are nearly due when they come. Here the second call finds a full server too.
func TestAfterAnOutageItLosesNoTimeAtAFullServerOfAName(t *testing.T) {
	if known.Bug(t, "relay-54", `it is still at the full server`) {
		return
	}
	s := newScene(lacking)
	s.pass(3 * time.Second)
	s.answers[first] = full
	s.f.Receive(s.now, first, frame(full))
	if s.pass(time.Second); s.f.is(Queued) {
		t.Error("it is still at the full server")
	}
}
