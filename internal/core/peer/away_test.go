package peer_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

// stall has the viewer's computer stand still for 2 s in every 3.5, ten times.
func (v *viewer) stall() {
	for range 10 {
		v.Now += 2 * time.Second
		v.run(1500 * time.Millisecond)
	}
}

func TestSkipsWhileItsComputerStoodStillAreReportedButCostAViewerNothingMore(t *testing.T) {
	v := watching(t, ann, bob)
	v.stall()
	if skips := bytes.Count(v.picture, []byte("0")); skips < 10 || skips > 15 {
		t.Errorf("it played %s, and should skip only what it could not hand over beforehand", v.picture)
	}
	if slices.Contains(v.states, mesh.Queued) {
		t.Errorf("it was told %v", v.states)
	}
	for _, f := range v.Sent {
		if f.Message() == wire.KindUnsubscribe {
			t.Errorf("it left parent %d", f.To)
		}
	}
}

func TestAComputerThatKeepsStallingReportsItsSkipsAtOnce(t *testing.T) {
	v := watching(t, ann, bob)
	v.stall()
	v.noTracker = true
	before := len(v.skips)
	v.Now += 2500 * time.Millisecond
	if v.Run(0); len(v.skips) == before {
		t.Error("it waits to hear whether its clock was put forward")
	}
}

func TestAComputerThatKeepsStallingOffersOnlyWhatItSendsWhileItRuns(t *testing.T) {
	v := watching(t, ann, bob)
	before := v.Stats().Goodput
	if v.stall(); v.Stats().Goodput > 0.55*before {
		t.Errorf("it offers %.0f bytes a second of %.0f", v.Stats().Goodput, before)
	}
	if v.run(time.Minute); v.Stats().Goodput < 0.95*before {
		t.Errorf("a minute later it offers %.0f of %.0f", v.Stats().Goodput, before)
	}
}
