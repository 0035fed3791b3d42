package congestion_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/congestion"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/lab/script"
)

// uplink is one that does or does not believe that it is choked.
type uplink bool

func (u uplink) Choked(mesh.Time) bool { return bool(u) }

// Each character of a story takes a second. In it Ann or Bob is late with a manifest asked for
// a second ago (a, b), or is so although a tracker has answered meanwhile (A, B); or a
// manifest is prompt (p); or nothing happens (space).
func TestItTakesTwoParentsInARowToShowAChokedUplink(t *testing.T) {
	for _, c := range []struct {
		name, story string
		up          uplink
		choked      bool
		discredited int
	}{
		{"two in a row", "ab", true, true, 0},
		{"one, however often", "aaaa", true, false, 0},
		{"two, with a prompt answer between", "apb", true, false, 0},
		{"an uplink that knows better", "ab", false, false, 0},
		{"it passes", "ab    ", true, false, 0},
		{"unless it is seen again", "ab ba   ", true, true, 0},
		{"parents that hold manifests back are to blame themselves", "AB", true, false, 2},
		{"and are no witnesses afterwards", "Aab", true, false, 1},
		{"until that is forgotten", "A      ab", true, true, 0},
		{"a verdict outlives one of its witnesses", "abA", true, true, 1},
		{"but not both", "abAB", true, false, 2},
	} {
		d, table, now := congestion.New(c.up), parents.New(), script.Start
		ann, bob := table.At(table.Add(now, script.Ann, 0)), table.At(table.Add(now, script.Bob, 0))
		for _, event := range c.story {
			asked := now
			now += time.Second
			if event == 'A' || event == 'B' {
				d.Answered(now, now-100*time.Millisecond)
			}
			switch event {
			case 'a', 'A':
				d.Blame(now, ann, asked)
			case 'b', 'B':
				d.Blame(now, bob, asked)
			case 'p':
				d.Prompt()
			}
		}
		if choked, n := d.Choked(now), table.Discredited(now).Len(); choked != c.choked || n != c.discredited {
			t.Errorf("%s: choked is %v, and %d are discredited", c.name, choked, n)
		}
	}
}

func TestOneWitnessIsEnoughToBeCarefulForAMoment(t *testing.T) {
	d, table, now := congestion.New(uplink(true)), parents.New(), script.Start
	d.Blame(now, table.At(table.Add(now, script.Ann, 0)), now-time.Second)
	if !d.Suspected(now+time.Second) || d.Choked(now) || d.Suspected(now+3*time.Second) {
		t.Error("it is not suspected for just a moment")
	}
}

func TestRequestsThatTimeOutShowAChokedUplinkUnlessALaterOneWasAnsweredPromptly(t *testing.T) {
	for _, c := range []struct {
		took   time.Duration
		served int
		choked bool
	}{{100 * time.Millisecond, 20, false}, {700 * time.Millisecond, 20, true}, {700 * time.Millisecond, 1, false}} {
		d, table, asked := congestion.New(uplink(true)), parents.New(), script.Start
		now := asked + 1500*time.Millisecond
		d.Answered(now, now-c.took)
		for _, addr := range []mesh.Addr{script.Ann, script.Bob} {
			q := table.At(table.Add(asked, addr, 0))
			for range c.served {
				q.Deliver()
			}
			q.Hear(now)
			d.TimedOut(now, q, asked, true)
		}
		if d.Choked(now) != c.choked {
			t.Errorf("%+v: it is not so", c)
		}
	}
}

func TestARequestThatWaitedForTheViewersOwnComputerIsNoEvidence(t *testing.T) {
	d, table, now := congestion.New(uplink(true)), parents.New(), script.Start
	d.Away(now)
	for _, addr := range []mesh.Addr{script.Ann, script.Bob} {
		d.Blame(now, table.At(table.Add(now, addr, 0)), now-time.Second)
	}
	if d.Suspected(now) {
		t.Error("it suspects its uplink")
	}
}
