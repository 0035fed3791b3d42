package visit_test

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// answer is a network that keeps what a tracker last sent.
type answer struct {
	wire.Introduction
	tally func(mesh.Frame)
}

func (*answer) Dial(_, _ mesh.Addr) {}
func (*answer) Hangup(mesh.Addr)    {}

func (a *answer) Send(to mesh.Addr, f mesh.Frame) {
	if to == mesh.Origin {
		a.tally(f)
	} else {
		a.Decode(f)
	}
}

// countedAfterRestart returns the census ten seconds after the origin and a lone tracker restart,
// just as their one viewer's report is lost. The origin tells that tracker the panel after a wait.
func countedAfterRestart(toldAfter mesh.Time) tracker.Census {
	var got answer
	id, rng := script.Final().Identity, script.Rand(1, 2)
	start := func(now mesh.Time) [2]*tracker.Tracker {
		return [2]*tracker.Tracker{
			tracker.New(now, tracker.Config{Stream: id}, &got, rng),
			tracker.New(now, tracker.Config{Stream: id, Replica: true}, &got, rng),
		}
	}
	trackers, v, restarted := start(0), visit.New(0, 2, 0, rng), mesh.Never
	v.Begin(mesh.Tracker(0))
	for now := mesh.Time(0); ; now += s / 10 {
		if restarted != mesh.Never && now > restarted+10*s {
			return trackers[0].Census(now)
		}
		got.tally = func(f mesh.Frame) { trackers[0].Tally(now, f, false) }
		if trackers[1].Wake(now); now-toldAfter >= restarted {
			panel := trackers[0].Panel(now)
			trackers[1].Receive(now, mesh.Origin, mesh.Frame{Head: panel.Append(nil)})
		}
		to, nonce, send := v.Poll(now, visit.Need{Wanted: now == 0, Overdue: mesh.Never})
		switch {
		case !send:
		case now > 0 && restarted == mesh.Never:
			trackers, restarted = start(now), now
		default:
			m := wire.Hello{Stream: id.Tag(), Nonce: nonce, Seeded: true, State: mesh.Playing, Layers: 1}
			trackers[to-mesh.Tracker(0)].Receive(now, script.Crowd, mesh.Frame{Head: m.Append(nil)})
			v.Answered(now, got.Nonce, got.ComeBack)
			v.SetFloor(got.Floor)
		}
	}
}

func TestAViewerIsCountedTenSecondsAfterTheOriginAndATrackerRestart(t *testing.T) {
	if c := countedAfterRestart(0); c.Audience != 1 {
		t.Fatalf("even with the panel known at once, the census is %+v", c)
	}
	if c := countedAfterRestart(s); c.Audience != 1 {
		t.Errorf("with the lone tracker told the panel after 1s, the audience is %d, with a margin of %d", c.Audience, c.Margin)
	}
}
