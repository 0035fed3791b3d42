package neighbours_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

func TestARicherMeshAffordsMoreParentsAndAQueuedViewerFew(t *testing.T) {
	for _, c := range []struct {
		supply    float64
		aim, want int
	}{{70_000, 1, 9}, {175_000, 1, 12}, {175_000, 3, 12}, {1e7, 3, 16}, {175_000, 0, 4}} {
		v := newViewer(t, fast, 20)
		v.fares.Supply, v.fares.Aim = c.supply, c.aim
		v.run(15 * time.Second)
		surplus := slices.DeleteFunc(v.partings, func(p parting) bool { return p.why != neighbours.Surplus })
		if kept := 20 - len(surplus); kept != c.want {
			t.Errorf("%+v: it kept %d", c, kept)
		}
	}
}

func TestALoaderKeepsFewerParentsOnlyWhileItIsAtEaseInARichMesh(t *testing.T) {
	for _, c := range []struct {
		supply float64
		atEase bool
		want   int
	}{{1e7, true, 9}, {1e7, false, 16}, {175_000, true, 12}} {
		v := newViewer(t, fast, 20)
		v.fares.Supply, v.fares.AtEase = c.supply, c.atEase
		if v.run(15 * time.Second); v.Parents.Wanted() != c.want {
			t.Errorf("%+v: it wants %d", c, v.Parents.Wanted())
		}
	}
}

func TestAViewerThatIsCutOffGoesBackToTheParentThatItLost(t *testing.T) {
	for _, c := range []struct {
		name  string
		fares func(*viewer)
		dials int
	}{
		{"it goes on trying while it is starved", func(v *viewer) { v.fares.Starved = true }, 3},
		{"it tries once if others have just fed it again", func(v *viewer) { v.fares.CutOff = v.Now }, 1},
		{"one that never went without lets it go", func(*viewer) {}, 0},
	} {
		v := newViewer(t, fast, 7)
		annServes(v)
		v.Parents.Want(8)
		v.silent = []mesh.Addr{ann}
		c.fares(v)
		if v.run(15 * time.Second); v.dials(ann) != c.dials {
			t.Errorf("%s: it dialled %d times", c.name, v.dials(ann))
		}
	}
}

func TestAStarvedViewerTriesAFewMoreParentsThanItWants(t *testing.T) {
	for starved, want := range []int{7, 10} {
		v := newViewer(t, fast, 7)
		v.fares.Starved, v.answer = starved == 1, func(mesh.Addr) {}
		if v.search(5 * time.Second); v.Parents.Len() != want {
			t.Errorf("starved=%t: it has %d parents, want %d", v.fares.Starved, v.Parents.Len(), want)
		}
	}
}

func TestOnlyATightMeshTakesHelpFromTheQueueAndOnlySoMuch(t *testing.T) {
	for _, c := range []struct {
		room admission.Room
		want int
	}{{admission.TightCover, 6}, {admission.RoomyCover, 0}} {
		v := newViewer(t, fast, 7)
		v.fares.Room = c.room
		for range 10 {
			if addr := v.stranger(); v.invite(addr, 0) {
				v.parent(addr, queued)
			}
		}
		if _, _, helpers := v.Parents.Kinds(); helpers != c.want {
			t.Errorf("%+v: it took %d", c, helpers)
		}
	}
}

func TestAParentThatFailedIsNotTakenBackForAWhileButMayBeAChild(t *testing.T) {
	for _, c := range []struct {
		name    string
		fails   func(*viewer)
		doubted bool
	}{
		{"it had nothing", annIsBarren, true},
		{"it refused a starved viewer", func(v *viewer) { annRefuses(v); v.fares.Starved = true }, true},
		{"it was only busy", annRefuses, false},
	} {
		v := newViewer(t, fast, 3)
		v.Parents.Want(7)
		annServes(v)
		c.fails(v)
		v.run(10 * time.Second)
		soon, child := v.invite(ann, fast), v.subscribe(ann)
		v.run(15 * time.Second)
		if later := v.invite(ann, fast); soon == c.doubted || !child || !later {
			t.Errorf("%s: taken back soon=%t, later=%t, as a child=%t", c.name, soon, later, child)
		}
	}
}

func TestASilentOriginIsGivenUpBeforeAnyOtherAndDialledUntilItIsBack(t *testing.T) {
	v := newViewer(t, fast, 5)
	v.Parents.Want(7)
	annServes(v)
	v.parent(mesh.Origin, usual).Deliver()
	v.silent = []mesh.Addr{ann, mesh.Origin}
	if v.run(2 * time.Second); !slices.Equal(v.partings, []parting{{mesh.Origin, neighbours.Silent}}) {
		t.Fatalf("it reported %v", v.partings)
	}

	v.run(3 * time.Second) // a dial to a process that is down is lost for good
	tries := v.dials(mesh.Origin)
	v.silent = nil
	v.Connected(v.situation(), mesh.Origin)
	if v.run(5 * time.Second); tries < 3 || v.dials(mesh.Origin) != tries || !v.Parents.Has(mesh.Origin) {
		t.Errorf("it dialled %d times while the origin was down, and %d in all", tries, v.dials(mesh.Origin))
	}
}

func TestAViewerThatHasLostItsParentsAsksNoSilentChildToBeOne(t *testing.T) {
	for silence, asked := range map[time.Duration]bool{0: true, 2 * time.Second: false} {
		v := newViewer(t, 1e6, 0)
		v.say(ann, &wire.Subscribe{Aim: 1, Upload: fast})
		v.Now += silence
		v.Parents.Want(7)
		if v.FindParents(v.situation()); v.Server.Child(ann) == nil || v.dials(ann) > 0 != asked {
			t.Errorf("a child that had been silent for %v was dialled %d times", silence, v.dials(ann))
		}
	}
}

func TestAnOriginThatRefusesIsDialledAtEveryTick(t *testing.T) {
	v := newViewer(t, fast, 5)
	annServes(v)
	v.parent(mesh.Origin, usual).Deliver()
	for range 16 {
		v.Closed(v.Now, mesh.Origin)
		v.run(125 * time.Millisecond)
	}
	if tries := v.dials(mesh.Origin); tries < 15 || tries > 16 {
		t.Errorf("it dialled %d times in 2 s", tries)
	}
}

// Without manifests it could not number its skips, and a tracker may be too crowded to let it in.
func TestAViewerKeepsTheLastParentThatItHearsUntilItHasAnother(t *testing.T) {
	for name, fails := range map[string]func(*viewer){"barren": annIsBarren, "refusing": annRefuses} {
		v := newViewer(t, fast, 0)
		v.Parents.Want(7)
		annServes(v)
		fails(v)
		if v.run(10 * time.Second); !v.Parents.Has(ann) {
			t.Errorf("%s: it was left with nobody", name)
		}
		v.parent(v.stranger(), usual).Deliver()
		if v.run(time.Second); v.Parents.Has(ann) {
			t.Errorf("%s: it was kept beside another", name)
		}
	}
}

func TestAnOriginThatMissesAHeartbeatIsDialledWithoutWaitingForAReview(t *testing.T) {
	v := newViewer(t, fast, 5)
	v.parent(mesh.Origin, usual).Deliver()
	v.silent = []mesh.Addr{mesh.Origin}
	if v.run(time.Second); v.dials(mesh.Origin) > 0 {
		t.Fatal("it did not wait for a heartbeat that was held up")
	}
	if v.run(tick); v.dials(mesh.Origin) == 0 {
		t.Error("it has not dialled")
	}
}

func TestAParentIsNotSwappedForOneThatIsMuchAlike(t *testing.T) {
	v := newViewer(t, fast, 7)
	if alike, better := v.invite(v.stranger(), 1.3*usual.Share), v.invite(v.stranger(), 2*usual.Share); alike || !better {
		t.Errorf("it took one with a third more=%t, and one with twice as much=%t", alike, better)
	}
}

func TestOneThatHasNoRoomIsNotDialledAgainAtOnce(t *testing.T) {
	v := newViewer(t, fast, 3)
	v.Parents.Want(7)
	v.answer = func(addr mesh.Addr) { v.say(addr, wire.KindDismiss) }
	v.busy = true // so that it invites nobody
	v.run(10 * time.Second)
	for range 30 {
		v.Introduce(v.situation(), mesh.Tracker(0), []mesh.Addr{ann})
		v.run(time.Second)
	}
	if n := v.dials(ann); n != 2 {
		t.Errorf("in 30 s it dialled her %d times", n)
	}
}

func TestALargeSurplusOfParentsIsSoonShed(t *testing.T) {
	v := newViewer(t, fast, 16)
	v.Parents.Want(7)
	if v.run(2 * time.Second); v.Parents.Len() != 7 {
		t.Errorf("it still has %d", v.Parents.Len())
	}
}

// Known issue base-303 (base): A viewer with a slow, busy uplink can take seconds to make a new connection to the origin after
// a failover or a long outage, and miss some of the backlog.

func TestASlowHandshakeWithAnOriginThatIsBackIsLeftToFinish(t *testing.T) {
	if known.Bug(t, "base-303", `back=true, and it dialled 2`) {
		return
	}
	for _, back := range []bool{false, true} {
		v := newViewer(t, fast, 5)
		v.parent(mesh.Origin, usual).Deliver()
		v.Closed(v.Now, mesh.Origin)
		if v.run(tick); back {
			show := script.Final()
			v.Server.Open(show.Segment(show.First + 100).Manifest)
		}
		if v.run(3 * tick); (v.dials(mesh.Origin) == 1) != back {
			t.Errorf("back=%t, and it dialled %d times", back, v.dials(mesh.Origin))
		}
	}
}
