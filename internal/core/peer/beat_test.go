package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func TestAViewerIsLeisuredOnlyWhileAFewMillisecondsDoNotCount(t *testing.T) {
	if v := newViewer(t, ann, bob).join(10); v.Leisured(v.Now) {
		t.Error("a newcomer is")
	}
	for story, word := range map[string]func(*viewer){
		"a child keeps a pace": func(v *viewer) {
			v.Say(cat, &wire.Subscribe{Stream: v.show.Identity.Tag(), Aim: 1})
			v.Say(cat, &wire.Request{Aim: 1, Pace: 100_000})
		},
		"its site is timing it": func(v *viewer) { v.Say(cat, &wire.Mate{Word: wire.Probe}) },
		"it has left":           func(v *viewer) { v.Leave(v.Now) },
	} {
		v := watching(t, ann, bob)
		if !v.Leisured(v.Now) {
			t.Fatal("one that is watching is not")
		}
		if word(v); v.Leisured(v.Now) {
			t.Errorf("it is, though %s", story)
		}
	}
}

// longBeat is a machine that is woken only on that.
type longBeat struct{ mesh.Machine }

func (m longBeat) NextWake() mesh.Time {
	return (m.Machine.NextWake() + mesh.LongBeat - 1).Truncate(mesh.LongBeat)
}

func TestAViewerOnTheLongBeatSkipsNothing(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.Machine = longBeat{v.Peer}
	v.OnLongBeat(true)
	v.run(time.Minute)
	v.wantUnbroken()
	v.wantLately("333")
}
