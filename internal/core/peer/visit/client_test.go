package visit_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// newcomer is a client whose tracker answers at once, and always names the same segment.
type newcomer struct {
	*visit.Client
	now     mesh.Time
	clock   clock.Clock
	parents *parents.Table
	silent  bool // the tracker has stopped answering
	prompt  bool // it asks to be told of a fall in the supply
}

func arrive() *newcomer {
	n := &newcomer{now: script.Start, parents: parents.New()}
	n.Client = visit.NewClient(n.now, 1, 0, &n.clock, timetable.New(n.now, &n.clock), n.parents, script.Rand(1, 2))
	return n
}

// run lets time pass, and returns the Hellos sent.
func (n *newcomer) run(d time.Duration, v visit.Viewer) (sent []wire.Hello) {
	for end := n.now + d; n.now < end; n.now += s / 10 {
		for _, q := range n.parents.All() {
			q.Hear(n.now)
		}
		if to, m, send := n.Poll(n.now, v); send {
			if sent = append(sent, m); n.silent {
				continue
			}
			n.Answer(n.now, to, &wire.Introduction{Nonce: m.Nonce, Time: n.now, ComeBack: time.Minute, Prompt: n.prompt, Newest: stream.Mark{Seq: 1, Due: script.Start + 8*s}})
		}
	}
	return sent
}

func TestANewcomerAsksOnceAndThenAgainIfNoManifestComes(t *testing.T) {
	n := arrive()
	if sent := n.run(6*s, visit.Viewer{}); len(sent) != 1 || !sent[0].First || !n.clock.Known() || n.Introduced() != script.Start {
		t.Fatalf("at first it sent %+v", sent)
	}
	if sent := n.run(3*s, visit.Viewer{}); len(sent) == 0 || sent[0].First {
		t.Errorf("with no manifest, it sent %+v", sent)
	}
}

func TestAViewerTellsOfEachFallInTheSupplyOnlyIfItIsAskedTo(t *testing.T) {
	for prompt, want := range map[bool]int{false: 0, true: 1} {
		n := arrive()
		n.prompt = prompt
		n.run(s, visit.Viewer{Supply: 1000})
		if sent := len(n.run(s, visit.Viewer{Supply: 950})) + len(n.run(s, visit.Viewer{Supply: 2000})); sent > 0 {
			t.Errorf("with no fall, it sent %d", sent)
		}
		for _, supply := range []float64{900, 600} {
			if sent := n.run(s, visit.Viewer{Supply: supply}); len(sent) != want {
				t.Errorf("asked to: %v. Of a fall to %v, it sent %+v", prompt, supply, sent)
			}
		}
	}
}

func TestAViewerThatHasTheTimeFromARelayIsStillANewcomer(t *testing.T) {
	n := arrive()
	n.clock.Observe(n.now, n.now, n.now)
	if sent := n.run(9*s, visit.Viewer{Lonely: true}); len(sent) < 2 || !sent[0].First || sent[1].First {
		t.Errorf("it sent %+v", sent)
	}
}

func TestALonelyViewerSaysWhetherItIsStrandedAndVouchesOnlyForAViewerThatServesIt(t *testing.T) {
	n := arrive()
	n.run(2*s, visit.Viewer{})
	if m := n.run(2*s, visit.Viewer{Lonely: true})[0]; !m.Stranded || m.Seeded || m.Parent != 0 {
		t.Errorf("with nobody, it sent %+v", m)
	}
	for _, addr := range []mesh.Addr{mesh.Origin, script.Ann, script.Bob} {
		q := n.parents.At(n.parents.Add(n.now, addr, mesh.Tracker(0)))
		if q.Advertised(n.now, &wire.Advert{}); addr != script.Bob {
			q.Deliver()
		}
	}
	if m := n.run(5*s, visit.Viewer{Lonely: true})[0]; m.Stranded || !m.Seeded || m.Parent != script.Ann {
		t.Errorf("with three parents, it sent %+v", m)
	}
}

// A tracker that dies just after its first answer takes the newcomer's handshakes with it. When it is back,
// one Hello is spent on finding that the old socket is dead, so the newcomer is left out for up to two waits.
func TestANewcomerWithNoWayInBacksOffFromASilentTrackerNoFurtherThanAStranger(t *testing.T) {
	for name, c := range map[string]struct {
		parent, silent bool
		delay          time.Duration
		prompt         bool
	}{
		"it has no way in":      {silent: true, prompt: true},
		"its tracker answers":   {},
		"it has a parent":       {silent: true, parent: true},
		"it has had a manifest": {silent: true, delay: 8 * s},
	} {
		n := arrive()
		n.run(s/10, visit.Viewer{})
		if n.silent = c.silent; c.parent {
			n.parents.At(n.parents.Add(n.now, script.Ann, mesh.Tracker(0))).Advertised(n.now, &wire.Advert{})
		}
		var longest time.Duration
		for last := n.now; n.now < script.Start+time.Minute; longest = max(longest, n.now-last) {
			if len(n.run(s/10, visit.Viewer{Lonely: true, Delay: c.delay})) > 0 {
				last = n.now
			}
		}
		if prompt := longest <= 3*s/2; prompt != c.prompt {
			t.Errorf("when %s, it waited up to %v between Hellos", name, longest)
		}
	}
}

func TestANewcomerInASurgeVisitsOneLoneTracker(t *testing.T) {
	const members, lone = 3, 4
	first := map[mesh.Addr]bool{}
	for seed := range uint64(40) {
		for busy, want := range map[bool]int{true: 1, false: 2} {
			var c clock.Clock
			client := visit.NewClient(script.Start, members+lone, members, &c, timetable.New(script.Start, &c), parents.New(), script.Rand(seed, 2))
			visited := map[mesh.Addr]bool{}
			for now := script.Start; now < script.Start+3*s; now += s / 10 {
				if to, m, send := client.Poll(now, visit.Viewer{Lonely: busy}); send {
					visited[to], first[to] = true, first[to] || m.First
					client.Answer(now, to, &wire.Introduction{Nonce: m.Nonce, Time: now, ComeBack: 7 * s, Busy: busy, Newest: stream.Mark{Seq: 1, Due: now + 8*s}})
				}
			}
			if len(visited) != want {
				t.Fatalf("told that its tracker was busy (%v), it visited %v", busy, visited)
			}
		}
	}
	for i := range members + lone {
		if asFirst, ever := first[mesh.Tracker(i)]; i < members && ever || i >= members && !asFirst {
			t.Errorf("newcomers went to %v", first)
		}
	}
}

// visit has a newcomer visit a tracker, which gives an answer after a round trip of 50 ms. It returns the
// times of its Hellos, which of them were stranded, and when it hung up.
func (n *newcomer) visit(d time.Duration, v visit.Viewer, answer wire.Introduction) (hellos []time.Duration, stranded []bool, left time.Duration) {
	const trip = 50 * time.Millisecond
	for end := n.now + d; n.now < end; n.now += trip {
		for _, q := range n.parents.All() {
			q.Hear(n.now)
		}
		if n.Leave(n.now, v) != 0 {
			left = n.now - script.Start
		}
		if to, m, send := n.Poll(n.now, v); send {
			hellos, stranded = append(hellos, n.now-script.Start), append(stranded, m.Stranded)
			answer.Nonce, answer.Time, answer.Newest = m.Nonce, n.now, stream.Mark{Seq: 1, Due: n.now + 8*s}
			n.Answer(n.now+trip, to, &answer)
		}
	}
	return hellos, stranded, left
}

func TestANewcomerWhoseOneContactFailsSaysSoSoonAndThenAsksEverLessOften(t *testing.T) {
	hellos, stranded, left := arrive().visit(time.Minute, visit.Viewer{Lonely: true}, wire.Introduction{Busy: true, ComeBack: time.Hour})
	if len(hellos) < 6 || len(hellos) > 12 || hellos[1] < s || hellos[1] > 3*s/2 || !stranded[1] || left != 0 {
		t.Errorf("it asked at %v, stranded: %v, and hung up at %v", hellos, stranded, left)
	}
}

func TestAViewerHangsUpOnceItsVisitIsOverUnlessItIsOnThePanelOrAChildOfTheOrigin(t *testing.T) {
	for name, c := range map[string]struct {
		parent         mesh.Addr
		onPanel, stays bool
	}{"plain": {script.Ann, false, false}, "on the panel": {script.Ann, true, true}, "seeded": {mesh.Origin, false, true}} {
		n := arrive()
		n.parents.At(n.parents.Add(n.now, c.parent, mesh.Tracker(0))).Advertised(n.now, &wire.Advert{})
		hellos, _, left := n.visit(5*s, visit.Viewer{}, wire.Introduction{OnPanel: c.onPanel, ComeBack: time.Minute})
		if len(hellos) != 1 || c.stays != (left == 0) || !c.stays && left < wire.VisitLasts {
			t.Errorf("%s, it asked at %v, and hung up at %v", name, hellos, left)
		}
	}
}

func TestTheWaitForASocketIsNotPartOfTheTimesUncertainty(t *testing.T) {
	n := arrive()
	to, m, _ := n.Poll(n.now, visit.Viewer{})
	n.Schedule().Opened(n.now+s, to)
	n.now += s + s/10
	n.Answer(n.now, to, &wire.Introduction{Nonce: m.Nonce, Time: n.now, ComeBack: time.Minute})
	if width := n.clock.Latest(n.now) - n.clock.Earliest(n.now); n.AtOnce() || width > s/9 || n.RoundTrip() != s/10 {
		t.Errorf("it has the time to within %v, and would ask again: %v", width, n.AtOnce())
	}
}

func TestANewcomerWhoseOneContactAnswersGivesItTimeToNameOthers(t *testing.T) {
	n, busy := arrive(), wire.Introduction{Busy: true, ComeBack: time.Hour}
	n.visit(s/2, visit.Viewer{Lonely: true}, busy)
	n.parents.At(n.parents.Add(n.now, script.Ann, mesh.Tracker(0))).Advertised(n.now, &wire.Advert{})
	if hellos, _, _ := n.visit(3*s, visit.Viewer{Lonely: true}, busy); len(hellos) != 1 || hellos[0] < 5*s/2 {
		t.Errorf("it asked again at %v", hellos)
	}
}
