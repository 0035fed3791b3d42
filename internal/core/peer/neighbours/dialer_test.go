package neighbours_test

import (
	"math"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
)

// spurned returns a slow viewer that has three parents, and has long been looking
// for more among strangers who shake hands and then hang up.
func spurned(t *testing.T, busy bool) *viewer {
	v := newViewer(t, slow, 3)
	v.Parents.Want(7)
	v.busy, v.answer = busy, v.hangUp
	v.search(20 * time.Second)
	return v
}

func TestAVainSearchTakesLittleOfAnUplinkThatOthersNeed(t *testing.T) {
	for _, c := range []struct {
		name           string
		busy, underfed bool
		part           float64
	}{
		{"a full uplink", true, false, 0.03},
		{"an idle one", false, false, 0.15},
		{"its own base comes before its children's", true, true, 0.15},
	} {
		v := spurned(t, c.busy)
		if c.underfed {
			v.fares.Supply = usual.Supply
			poor := usual
			poor.Share = format.Rate(1) / 3
			for _, q := range v.Parents.All() {
				v.parent(q.Addr(), poor)
			}
		}
		if part := float64(v.search(time.Minute)*serving.HandshakeBytes) / (60 * slow); math.Abs(part/c.part-1) > 0.25 {
			t.Errorf("%s: handshakes took %.3f of it, want about %.2f", c.name, part, c.part)
		}
	}
}

func TestAViewerThatIsNearlyCutOffDialsBeforeItCanAffordTo(t *testing.T) {
	v := spurned(t, true)
	dialled := len(v.Dialled)
	if v.meet(); len(v.Dialled) > dialled {
		t.Fatal("it had handshakes to spare")
	}
	v.hangUp(v.Parents.At(0).Addr())
	if v.FindParents(v.situation()); len(v.Dialled) == dialled {
		t.Error("with two parents left, it waits to save up")
	}
}

func TestHandshakesAreNotPiledIntoAnUplinkThatMayNotCarryThem(t *testing.T) {
	for _, c := range []struct {
		name   string
		upload float64
		gotOut bool // something sent after the first few was answered
		want   int
	}{
		{"a fast uplink may have slumped", fast, false, 3},
		{"it has not", fast, true, 6},
		{"a second of a feeble one holds only three", 3 * serving.HandshakeBytes, true, 2},
	} {
		v := newViewer(t, c.upload, 2)
		v.Parents.Want(12)
		if v.meet(); c.gotOut {
			v.Congestion.GotOut(v.Now)
		}
		if v.run(3 * tick); len(v.Dialled) != c.want {
			t.Errorf("%s: it began %d, want %d", c.name, len(v.Dialled), c.want)
		}
	}
}

func TestAChokedViewerAbandonsItsHandshakesUnlessItIsNearlyAlone(t *testing.T) {
	for good, abandons := range []bool{false, false, true} {
		v := newViewer(t, fast, good)
		v.Parents.Want(7)
		v.meet()
		v.choke()
		v.Relieve(v.Now)
		if v.HungUp(v.Dialled[0]) != abandons || (v.Dials(v.Now) > 0) == abandons {
			t.Errorf("with %d parents, it dialled %v and hung up on %v", good, v.Dialled, v.Left)
		}
	}
}

func TestCallersCannotSpendTheHandshakesOfOneWhoSharesNothing(t *testing.T) {
	v := newViewer(t, -1, 7)
	answered := 0
	for ; answered < 100 && !v.Bars(v.Now, v.stranger()); answered++ {
		v.Uplink.Spend(v.Now, serving.HandshakeBytes)
	}
	v.Parents.Want(10)
	if v.meet(); answered == 0 || len(v.Dialled) != 3 {
		t.Errorf("it answered %d callers, and could then dial %d of the 3 that it needed", answered, len(v.Dialled))
	}
}

// Asking it takes no handshake, so nothing else would stop one that is short of parents from asking several times a second.
func TestAChildThatSharesNothingIsNotAskedToBeAParent(t *testing.T) {
	for upload, asked := range map[float64]bool{0: false, slow: true} {
		v := newViewer(t, 1e6, 3)
		v.Parents.Want(7)
		v.say(ann, &wire.Subscribe{Aim: 1, Upload: upload})
		if v.Introduce(v.situation(), mesh.Tracker(0), []mesh.Addr{ann}); v.Server.Child(ann) == nil || v.dials(ann) > 0 != asked {
			t.Errorf("a child that offers %v was dialled %d times", upload, v.dials(ann))
		}
	}
}

func TestABusyTrackerIsAskedToRelayNoInvitations(t *testing.T) {
	v := newViewer(t, fast, 7)
	v.run(10 * time.Second)
	v.meet()
	v.Introduce(v.situation(), mesh.Tracker(0), nil)
	if v.run(10 * time.Second); len(v.Dialled) > 0 {
		t.Errorf("it dialled %v", v.Dialled)
	}
}

func TestAViewerThatSharesNothingKeepsBackTheCostOfHandshakesThatAreSlow(t *testing.T) {
	v := newViewer(t, -1, 0)
	v.Parents.Want(12)
	v.meet()
	v.Congestion.GotOut(v.Now)
	for range 56 { // 10 kB, as much as it has spent on them so far
		v.Uplink.Send(v.Now, mesh.Tracker(0), (&wire.Hello{}).Append(nil))
	}
	v.Now += time.Second
	first := len(v.Dialled)
	if v.meet(); first != 6 || len(v.Dialled) > first+1 {
		t.Errorf("to %d that were under way, it added %d", first, len(v.Dialled)-first)
	}
}

func TestAViewerThatSharesNothingCanPayIfItsHeldUpDialsAllSucceed(t *testing.T) {
	const each, advance, flatRate = 2700, 20_000, 50 * mesh.Kbps // the first is what a parent costs on the simulated WebRTC wire
	v := newViewer(t, -1, 1)
	v.Parents.Want(16)
	for stay := tick; stay <= 1500*time.Millisecond; stay += tick {
		v.meet()
		v.Congestion.GotOut(v.Now) // its uplink is well
		if v.run(tick); float64(each*len(v.Dialled)) > advance+flatRate*stay.Seconds() {
			t.Fatalf("after %v it has %d dials to pay for", stay, len(v.Dialled))
		}
	}
	if len(v.Dialled) < 6 {
		t.Errorf("it made only %d dials", len(v.Dialled))
	}
}
