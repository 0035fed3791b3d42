package rtc

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/transport"
)

func TestFramesOfEveryLengthArriveWhole(t *testing.T) {
	w := newWorld(t)
	ann, bob := w.viewer(), w.viewer()
	w.tracker.send(ann.addr, hello)
	ann.want("frame", w.tracker.addr)
	ann.meet(bob, w.tracker.addr)
	const most = transport.MaxMessage
	for _, n := range []int{10, 16_800, most - 1, most} {
		f := block(n)
		ann.send(bob.addr, f)
		if !bytes.Equal(bob.want("frame", ann.addr), slices.Concat(f.Head, f.Body)) {
			t.Errorf("a frame of %d bytes was changed", n)
		}
	}
}

func TestControlOvertakesBulk(t *testing.T) {
	w := newWorld(t)
	ann, bob := w.viewer(), w.viewer()
	ann.meet(bob, w.tracker.addr)
	ann.loop.Do(func(mesh.Time) {
		for range 2 * longest {
			ann.net.Send(bob.addr, block(transport.MaxMessage))
		}
		ann.net.Send(bob.addr, hello)
	})
	for range 2 * longest {
		if len(bob.want("frame", ann.addr)) == 1 {
			return
		}
	}
	t.Error("a control frame waited for two megabytes of blocks")
}

// longest is how many messages the longest block fills.
const longest = wire.MaxFrame / transport.MaxMessage

func TestNeighboursIntroduceEachOtherWithoutATracker(t *testing.T) {
	w := newWorld(t)
	ann, bob, cat, dan := w.viewer(), w.viewer(), w.viewer(), w.viewer()
	for _, p := range []*party{ann, cat, dan} {
		p.meet(bob, w.tracker.addr)
	}
	w.tracker.stop()
	ann.meet(cat, bob.addr)

	ann.dial(12345, bob.addr)
	ann.want("closed", 12345)

	// A full node names its neighbours and hangs up, but still introduces them.
	bob.send(ann.addr, hello)
	bob.hangup(ann.addr)
	ann.want("frame", bob.addr)
	ann.want("closed", bob.addr)
	ann.meet(dan, bob.addr)

	// Nobody else knows the way to bob, so this must be the old connection.
	ann.meet(bob, 0)
}

func TestSimultaneousDialsMakeOneConnection(t *testing.T) {
	w := newWorld(t)
	for range 5 {
		ann, bob := w.viewer(), w.viewer()
		ann.dial(bob.addr, w.tracker.addr)
		bob.dial(ann.addr, w.tracker.addr)
		ann.want("connected", bob.addr)
		bob.want("connected", ann.addr)
		ann.chat(bob)
		ann.meet(bob, w.tracker.addr) // and once more, now that it is open
	}
}

func TestRediallingAtOnceMakesANewConnection(t *testing.T) {
	w := newWorld(t)
	ann, bob := w.viewer(), w.viewer()
	ann.meet(bob, w.tracker.addr)
	for range 5 {
		ann.loop.Do(func(mesh.Time) {
			ann.net.Hangup(bob.addr)
			ann.net.Dial(bob.addr, w.tracker.addr)
		})
		bob.want("closed", ann.addr)
		ann.want("connected", bob.addr)
		ann.chat(bob)
	}
}

func TestTheOriginIsReachableAfterEitherRestarts(t *testing.T) {
	w := newWorld(t)
	id := transport.Vouched(w.key, mesh.Origin)
	origin, ann := w.start(id), w.start(transport.Anonymous())
	ann.reach(mesh.Origin, w.tracker.addr) // with no Hello
	ann.chat(origin)

	origin.stop()
	ann.want("closed", mesh.Origin)
	w.tracker.stop()
	origin = w.start(id)
	w.startTracker(w.server.Listener.Addr().String())
	ann.reach(mesh.Origin, w.tracker.addr)
	ann.chat(origin)
}

func TestASiteSummonsTheNodesThatItStandsFor(t *testing.T) {
	w := newWorld(t)
	summoned := make(chan *party, 2)
	w.tracker.loop.Do(func(mesh.Time) {
		w.site.Summon = func(addr mesh.Addr) {
			p := &party{t: t, loop: w.tracker.loop, events: make(chan event, 10)}
			w.serve(p, w.site, transport.Vouched(w.key, addr))
			summoned <- p
		}
	})
	ann := w.viewer()
	ann.dial(100, w.tracker.addr)
	ann.want("connected", 100)
	ann.chat(<-summoned)
	ann.dial(101, 100)
	ann.want("connected", 101)
	ann.chat(<-summoned)
}

func TestOnlyTheBroadcasterCanBeTheOrigin(t *testing.T) {
	w := newWorld(t)
	_, stolen, _ := ed25519.GenerateKey(nil)
	// Even with the tracker's help.
	impostor := &party{t: t, loop: w.tracker.loop, events: make(chan event, 10)}
	impostor.loop.Do(func(mesh.Time) { w.serve(impostor, w.site, transport.Vouched(stolen, mesh.Origin)) })
	ann := w.viewer()
	ann.dial(mesh.Origin, w.tracker.addr)
	ann.want("closed", mesh.Origin)
}

func TestTheTrackerKeepsOnlyRecentVisitors(t *testing.T) {
	w := newWorld(t)
	w.tracker.loop.Do(func(mesh.Time) { w.board.Pool = 2 })
	ann, bob := w.viewer(), w.viewer()
	cat := w.start(transport.Anonymous())
	cat.send(w.tracker.addr, hello)
	w.tracker.want("closed", ann.addr)
	w.tracker.want("frame", cat.addr)
	cat.dial(ann.addr, w.tracker.addr)
	cat.want("closed", ann.addr)
	cat.meet(bob, w.tracker.addr)
}
