package tracker_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// nowhere is a network that takes whatever is sent.
type nowhere struct{}

func (nowhere) Send(mesh.Addr, mesh.Frame) {}
func (nowhere) Dial(_, _ mesh.Addr)        {}
func (nowhere) Hangup(mesh.Addr)           {}

// Known issue census-late (relays): After a pause or a cut, a member can count departed viewers for 20 s.
func TestAReportThatWasHeldUpDoesNotBringBackAViewerWhoHasLeft(t *testing.T) {
	if known.Bug(t, "census-late", `the audience is 1`) {
		return
	}
	id, now := script.Final().Identity, script.Start
	var held [][]byte
	first := tracker.New(now, tracker.Config{Stream: id, Share: func(tally []byte) { held = append(held, tally) }}, nowhere{}, script.Rand(1, 0))
	second := tracker.New(now, tracker.Config{Stream: id}, nowhere{}, script.Rand(1, 0))
	hello := wire.Hello{Stream: id.Tag(), State: mesh.Playing, Layers: 3}
	first.Receive(now, mesh.FirstViewer, mesh.Frame{Head: hello.Append(nil)})
	first.Wake(first.NextWake())
	now += 2 * tracker.GoneAfter
	for _, tally := range held {
		second.Tally(now, mesh.Frame{Head: tally}, true)
	}
	if got := second.Census(now + time.Second).Audience; got != 0 {
		t.Errorf("the audience is %d", got)
	}
}

// lastAnswer is a network that keeps a tracker's.
type lastAnswer struct {
	nowhere
	wire.Introduction
}

func (a *lastAnswer) Send(_ mesh.Addr, f mesh.Frame) { a.Decode(f) }

// Known issue summary-lone-tracker (origin): With a standalone tracker, a crash loses reports that were not yet saved. The summary says so.
func TestAStandaloneTrackerLeavesReportsWithViewersWhileTheOriginSavesNone(t *testing.T) {
	if known.Bug(t, "summary-lone-tracker", `told to forget`) {
		return
	}
	id, now, answer := script.Final().Identity, script.Start+time.Minute, new(lastAnswer)
	member := tracker.New(script.Start, tracker.Config{Stream: id}, nowhere{}, script.Rand(1, 0))
	member.AwaitSaving(func() mesh.Time { return script.Start })
	lone := tracker.New(script.Start, tracker.Config{Stream: id, Replica: true}, answer, script.Rand(1, 0))
	for number := range byte(3) {
		now += 7 * time.Second
		panel := member.Panel(now)
		lone.Receive(now, mesh.Origin, mesh.Frame{Head: panel.Append(nil)})
		hello := wire.Hello{Stream: id.Tag(), State: mesh.Playing, Experience: wire.Experience{Number: number + 1, Span: 7 * time.Second}}
		lone.Receive(now, mesh.FirstViewer, mesh.Frame{Head: hello.Append(nil)})
	}
	if answer.OnPanel && !answer.Unheard {
		t.Error("the viewer is told to forget a report that is on no disk")
	}
}
