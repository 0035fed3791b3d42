package peer_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// choke keeps whatever the viewer says from reaching anyone, for a while.
func (v *viewer) choke(d time.Duration) {
	v.Hear = nil
	v.run(d)
	v.Hear = v.answer
}

func TestAChokedViewerShedsItsChildrenAndKeepsItsParents(t *testing.T) {
	v := watching(t, ann, bob, dan)
	v.Say(cat, v.show.Subscribe(0))
	v.wipe()
	before := v.Stats().Upload
	v.choke(4 * time.Second)
	if s := v.Stats(); !v.Told(cat, wire.KindDismiss) || s.Parents != 3 || s.Upload > before/4 {
		t.Errorf("cat was sent %v, and the viewer is left with %+v", script.Heard[wire.Kind](v.Scene, cat), s)
	}
	if !v.Bars(v.Now, script.Crowd) {
		t.Error("it would answer a stranger's handshake")
	}
	v.wipe()
	v.Say(ann, &wire.Contacts{Parents: []mesh.Addr{script.Crowd}})
	if v.choke(2 * time.Second); len(v.Dialled) > 0 {
		t.Errorf("it dialled %v", v.Dialled)
	}
	v.run(40 * time.Second)
	v.wantLately("333")
}

func TestOneParentThatSitsOnManifestsDoesNotMakeAViewerThinkItselfChoked(t *testing.T) {
	v := watching(t, ann, eve)
	before := v.Stats().Upload
	v.parent(eve).serve = func(stream.Segment, int) []byte { return nil }
	if v.run(20 * time.Second); v.Stats().Upload < before {
		t.Errorf("its upload fell from %.0f to %.0f", before, v.Stats().Upload)
	}
}

func TestAViewerThatCannotAskDoesNotSayThatTheBroadcastIsOffAir(t *testing.T) {
	v := watching(t, ann, bob, cat)
	v.choke(3 * time.Second)
	v.offAir = v.Now // as it seems to parents in the same plight
	v.Hear = nil
	if v.wantEveryDeadlineReported(10 * time.Second); len(v.missed) < 3 || slices.Contains(v.states, mesh.OffAir) {
		t.Errorf("it was told %v", v.states)
	}
}

func TestAFeebleNeighbourIsNotNamedToOthers(t *testing.T) {
	v := watching(t, ann, bob)
	v.parent(bob).report = func(r *wire.Report) { r.Upload = 4000 }
	v.run(time.Second)
	v.Say(cat, v.show.Subscribe(4000))
	v.Say(dan, v.show.Subscribe(0))
	for range 10 {
		v.Say(dan, wire.KindAskContacts)
	}
	for _, m := range script.Heard[*wire.Contacts](v.Scene, dan) {
		if !slices.Equal(m.Parents, []mesh.Addr{ann}) || len(m.Children) > 0 {
			t.Fatalf("dan was told of %+v", m)
		}
	}
}

func TestAViewerWhoseRequestsAreHeldUpIsToldToWaitWhenTheBroadcastReturns(t *testing.T) {
	v := watching(t, ann)
	v.pause()
	v.run(30 * time.Second)
	v.wantState(mesh.OffAir)
	v.resume()
	v.parent(ann).serve = func(stream.Segment, int) []byte { return nil }
	v.run(v.show.Format.Delay) // until the first is due
	v.wantState(mesh.Queued)
}

func TestAViewerThatIsFarFromEveryoneDoesNotThinkItselfChoked(t *testing.T) {
	v := newViewer(t, ann, bob, cat)
	for _, q := range v.parents {
		q.gone = true
	}
	before := v.join(10).Stats().Upload
	v.run(2500 * time.Millisecond)
	for _, q := range v.parents {
		q.gone = false
		v.Connect(q.addr)
	}
	if after := v.Stats().Upload; after < before {
		t.Errorf("its upload fell from %.0f to %.0f", before, after)
	}
}

func TestParentsThatCrashTogetherDoNotMakeAViewerThinkItselfChoked(t *testing.T) {
	for phase := range time.Duration(10) {
		v := watching(t, ann, bob, dan)
		v.run(phase * 1100 * time.Millisecond)
		before := v.Stats().Upload
		v.parents[phase%3].gone, v.parents[(phase+1)%3].gone = true, true
		for range 30 {
			if v.run(200 * time.Millisecond); v.Stats().Upload < before/2 {
				t.Fatalf("in phase %d its upload fell from %.0f to %.0f", phase, before, v.Stats().Upload)
			}
		}
	}
}

func TestAChokedViewerDoesNotFollowUpAReferralToTheOrigin(t *testing.T) {
	v := watching(t, ann, bob, dan)
	v.wipe()
	v.choke(4 * time.Second)
	asked := func() []*wire.Hello { return script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0)) }
	for end := v.Now + 10*time.Second; len(asked()) == 0 && v.Now < end; {
		v.choke(100 * time.Millisecond)
	}
	hellos := asked()
	if len(hellos) == 0 {
		t.Fatal("it never asked the tracker")
	}
	v.Say(mesh.Tracker(0), &wire.Introduction{Nonce: hellos[len(hellos)-1].Nonce, Time: v.Now, ComeBack: v.comeBack, Contacts: []mesh.Addr{mesh.Origin}})
	if slices.Contains(v.Dialled, mesh.Origin) {
		t.Error("it dialled the origin")
	}
}

// A request is abandoned and made again, and the answer to the first then seems a prompt one to the second.
func TestALateAnswerToAnAbandonedRequestDoesNotEndAChoke(t *testing.T) {
	const queue = 3500 * time.Millisecond
	v := watching(t, ann, bob, dan)
	var held []script.Sent
	var due []mesh.Time
	v.Hear = func(f script.Sent) { held, due = append(held, f), append(due, v.Now+queue) }
	for began := v.Now; v.Now < began+20*time.Second; v.run(50 * time.Millisecond) {
		for ; len(due) > 0 && due[0] <= v.Now; held, due = held[1:], due[1:] {
			v.answer(held[0])
		}
		if v.Now > began+queue && !v.Bars(v.Now, script.Crowd) {
			t.Fatalf("it would answer a stranger's handshake after %v", v.Now-began)
		}
	}
}
