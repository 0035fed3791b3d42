package neighbours_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

var walledAsk = &wire.AskContacts{Walled: true}

// dialSome has a newcomer dial six strangers, of whom some answer within a second.
func dialSome(t *testing.T, answering int) *viewer {
	v := newViewer(t, fast, 0)
	v.Parents.Want(parents.Least)
	v.meet()
	dialled := slices.Clone(v.Dialled[:6])
	v.Now += time.Second
	for _, addr := range dialled[:answering] {
		v.Wipe()
		v.Connected(v.situation(), addr)
	}
	return v
}

func TestAViewerWhoseDialsMostlyFailSaysSoAndGathersForTwoDelays(t *testing.T) {
	for answering, walled := range map[int]bool{1: true, 2: true, 3: false, 6: false} {
		v := dialSome(t, answering)
		said := slices.ContainsFunc(v.Sent, func(s script.Sent) bool { return bytes.Equal(s.Frame.Head, walledAsk.Append(nil)) })
		if said != walled || v.Gathering(v.Now, format) != walled {
			t.Errorf("with %d answers of 6, it said so: %v, and is gathering: %v", answering, said, v.Gathering(v.Now, format))
		}
		if v.Gathering(v.Now+format.Delay, format) != walled || v.Gathering(v.Now+2*format.Delay, format) {
			t.Errorf("with %d answers, it does not gather for just two delays", answering)
		}
	}
}

func TestAViewerIsOpenWhileTwoOfItsChildrenAreWalledIn(t *testing.T) {
	v := newViewer(t, 100*fast, 3)
	v.subscribe(ann)
	v.subscribe(script.Bob)
	for _, from := range []mesh.Addr{ann, ann, v.Parents.At(0).Addr(), v.stranger()} {
		if v.say(from, walledAsk); v.Open() {
			t.Fatal("one child was enough")
		}
	}
	if v.say(script.Bob, walledAsk); !v.Open() {
		t.Error("two were not")
	}
	if v.hangUp(ann); v.Open() {
		t.Error("it is open after one has left")
	}
}

func TestOnlyAChildThatIsWalledInIsToldOfOpenParentsFirst(t *testing.T) {
	v := newViewer(t, 100*fast, 12)
	open, report := v.Parents.At(5).Addr(), usual
	report.Open = true
	v.parent(open, report)
	for child, ask := range map[mesh.Addr]*wire.AskContacts{ann: walledAsk, script.Bob: {}} {
		v.subscribe(child)
		named := 0
		for range 20 {
			v.Wipe()
			if v.say(child, ask); slices.Contains(v.Sent[0].Message().(*wire.Contacts).Parents, open) {
				named++
			}
		}
		if (named == 20) != ask.Walled {
			t.Errorf("asked with %+v, it named the open parent %d times in 20", ask, named)
		}
	}
}
