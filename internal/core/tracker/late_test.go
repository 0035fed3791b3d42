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

// Known issue census-late (relays): A member that has been paused or cut off dates the reports that were held up by when they come.
// For up to 20 s it can then count viewers who have left.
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
