package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/wire"
)

func TestStatsCountEachPartingByItsCause(t *testing.T) {
	v := watching(t, ann, bob, cat, dan, eve)
	for _, q := range v.parents[:3] {
		q.gone = true
	}
	v.Closed(v.Now, ann)
	v.Say(bob, wire.KindDismiss)
	v.run(5 * time.Second) // and Cat has vanished
	v.Leave(v.Now)
	want := [neighbours.Causes]int{neighbours.Closed: 1, neighbours.Quit: 1, neighbours.Silent: 1, neighbours.Leaving: 2}
	if got := v.Stats().Partings; got != want {
		t.Errorf("it counted %v, want %v", got, want)
	}
}

func TestStatsCountEachChangeOfState(t *testing.T) {
	v := watching(t, ann, bob, cat)
	want := v.Stats().Changes
	if want[status.Playing] != 1 {
		t.Fatalf("it counted %v on its way to a picture", want)
	}
	v.pause()
	v.run(20 * time.Second)
	v.wantReason(status.Paused)
	if want[status.Paused]++; v.Stats().Changes != want {
		t.Errorf("after a pause it counted %v, want %v", v.Stats().Changes, want)
	}
}
