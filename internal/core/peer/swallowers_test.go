//go:build !race

package peer_test

// Children of the origin, each from a network of its own, that claim to need the base and pass none of it on.

import (
	"fmt"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// swallower is how one behaves.
type swallower struct {
	aim    int
	silent bool // it claims nothing, so that the honest seem few and peculiar
	fresh  bool // it comes back under a new address whenever it loses its place
	flits  bool // and gives that up every two seconds, to come back with a clean record
	pulses bool // it claims for only 6 s in each 20, and at the same time as its like
}

func (g *gang) swallowers(n int) { g.swallowersLike(n, swallower{aim: 1}) }

func (g *gang) swallowersLike(n int, how swallower) {
	for i := range n {
		g.swallow(firstAlias/2+mesh.Addr(i), how)
		g.run(10 * time.Millisecond)
	}
}

func (g *gang) swallow(addr mesh.Addr, how swallower) {
	a, since := g.aliasAs(addr), mesh.Never
	a.connected = func(to mesh.Addr) {
		since = a.now
		a.say(to, &wire.Subscribe{Stream: a.show.Tag(), Aim: how.aim, Upload: 1e7, Unfed: true})
	}
	a.hear = func(from mesh.Addr, m script.Message) {
		if advert, ok := m.(*wire.Advert); ok {
			ask := wire.Request{Aim: how.aim, Upload: 1e7}
			for _, h := range advert.Holdings {
				for piece := range (h.Pieces &^ stream.Only(stream.ManifestPiece)).All() {
					ask.Wants = append(ask.Wants, wire.Want{Ref: wire.Ref{Seq: h.Seq, Piece: piece}})
				}
			}
			a.say(from, &ask)
		}
	}
	var pester func()
	pester = func() {
		switch {
		case a.linked[a.pair(mesh.Origin)] && how.flits && a.now-since > 2*time.Second:
			a.Hangup(mesh.Origin)
			g.swallow(addr+networks, how)
			return
		case a.linked[a.pair(mesh.Origin)]:
			var needs wire.Needs
			silent := how.silent || how.pulses && a.now%(20*time.Second) < 14*time.Second
			for seq := a.show.Live(a.now) - 7; seq <= a.show.Live(a.now) && !silent; seq++ {
				needs.Holdings = append(needs.Holdings, wire.Holding{Seq: seq, Pieces: ^stream.Set(0)})
			}
			a.say(mesh.Origin, &needs)
		case since != mesh.Never && how.fresh:
			g.swallow(addr+networks, how)
			return
		default:
			a.Dial(mesh.Origin, mesh.Tracker(0))
		}
		a.after(time.Second/2, pester)
	}
	pester()
}

func TestFalseNeedsFromAHundredNetworksCannotTakeThePicture(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	w.settle(12, 3.2)
	(&gang{town: w}).swallowers(100)
	if got := w.watch(3 * time.Minute); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}

// There the first copies of each block go to the same children in every segment.
func TestFalseNeedsCannotTakeThePictureAtAShortDelay(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second} {
		show := script.Final()
		show.Format.Delay = delay
		w := buildTown(t, show, []int{400, 500, 700}, 12*mesh.Mbps, 0)
		w.settle(12, 3.2)
		(&gang{town: w}).swallowersLike(36, swallower{aim: 1, silent: true})
		if got := w.watch(time.Minute); got < 0.99 {
			t.Errorf("at a delay of %v the audience had %.1f%% of its pictures", delay, 100*got)
		}
	}
}

func TestLiarsCannotKeepAnOutagesBacklogFromTheAudience(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	w.settle(12, 3.2)
	(&gang{town: w}).swallowers(100)
	w.run(10 * time.Second)
	for _, outage := range []time.Duration{1500 * time.Millisecond, 3 * time.Second, 5 * time.Second} {
		w.onAir = w.now + outage
		if got := w.watch(15 * time.Second); got < 0.99 {
			t.Errorf("after an outage of %v the audience had %.1f%% of its pictures", outage, 100*got)
		}
	}
}

// Honest children hang up on a silent origin, and liars do not.
func TestLiarsWhoSitOutAFreezeOfTheOriginCannotTakeThePicture(t *testing.T) {
	t.Parallel()
	freezeAmongLiars(t, 1500*time.Millisecond)
	freezeAmongLiars(t, 3*time.Second)
}

// Known issue sec-62 (hostile): If the broadcaster runs no relay and the origin freezes for over 4 s, its dishonest children
// can cost the audience the oldest segments of the backlog. With 100 of them at 12 Mbps, a freeze of 5 s costs one or two
// segments, and a freeze of 7 s costs three or four. A network outage of 3 s costs one or two.

// With no liars, this costs nothing.
func TestLiarsTakeNoneOfALongFreezesBacklog(t *testing.T) {
	if t.Parallel(); !known.Bug(t, "sec-62", `after the freeze the audience had (8[5-9]|9)`) {
		freezeAmongLiars(t, 7*time.Second)
	}
}

func freezeAmongLiars(t *testing.T, length time.Duration) {
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	w.settle(12, 3.2)
	(&gang{town: w}).swallowers(100)
	w.run(10 * time.Second)
	w.nodes[mesh.Origin].thaws = w.now + length
	if got := w.watch(30 * time.Second); got < 0.99 {
		t.Errorf("after the freeze the audience had %.1f%% of its pictures", 100*got)
	}
}

func TestHowOftenLiarsWhoComeFirstTakeTheOriginsPlaces(t *testing.T) {
	if (known.Rate{Bug: "sec-34", Symptom: `the audience had 9\d`, Failed: 1, Of: 200, Few: 6}).Holds(t) {
		return
	}
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	(&gang{town: w}).swallowers(100)
	for range 12 {
		w.join(3.2 * mesh.Mbps)
	}
	w.run(30 * time.Second)
	if got := w.watch(30 * time.Second); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}

// The origin must find room for the audience, keep it, and hear it among so many.
func TestLiarsWhoComeFirstGainNothingByAnyTrick(t *testing.T) {
	for _, c := range []struct {
		mbps  float64
		liars int
		swallower
	}{
		{12, 100, swallower{aim: 3, silent: true, fresh: true}},
		{12, 100, swallower{aim: 1, silent: true, fresh: true}},
		{12, 100, swallower{aim: 1, fresh: true, flits: true}},
		{30, 300, swallower{aim: 1, silent: true}},
		{4, 30, swallower{aim: 3, fresh: true}},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			if got := afterSwallowers(t, c.mbps, c.liars, c.swallower); got < 0.99 {
				t.Errorf("the audience had %.1f%% of its pictures", 100*got)
			}
		})
	}
}

func TestHowOftenLiarsWhoFlitTakeSegmentsFromASmallOrigin(t *testing.T) {
	if (known.Rate{Bug: "sec-34", Symptom: `the audience had [7-9]\d`, Failed: 4, Of: 700, Few: 6}).Holds(t) {
		return
	}
	if got := afterSwallowers(t, 4, 30, swallower{aim: 1, fresh: true, flits: true}); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}

// Known issue sec-34 (hostile): If the broadcaster runs no relay, dishonest viewers who reach the origin first, or as it
// restarts, can deny the audience the picture. They must either be on more networks than the origin has places (21 for each
// Mbps, 400 at most), or leave its honest children under about 1.5 copies of the base. After a restart they can probably also
// withhold the backlog. Fewer can do some harm if they stay connected: at 12 Mbps, 130 of them cost the audience up to a sixth
// of the segments, and 100 cost it an occasional one.

func TestLiarsOnMoreNetworksThanTheOriginHasPlacesCannotTakeThePicture(t *testing.T) {
	if t.Parallel(); known.Bug(t, "sec-34", `the audience had`) {
		return
	}
	if got := afterSwallowers(t, 4, 150, swallower{aim: 1, fresh: true}); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}

// While they are silent the audience claims freely, which must not count against it when they all speak.
func TestLiarsWhoClaimInBurstsCannotTakeThePicture(t *testing.T) {
	t.Parallel()
	if got := afterSwallowers(t, 12, 100, swallower{aim: 1, pulses: true}); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}

func TestHowOftenSteadyLiarsWhoComeFirstTakeASegment(t *testing.T) {
	if (known.Rate{Bug: "sec-34", Symptom: `the audience had 9\d`, Failed: 10, Of: 200, Few: 4}).Holds(t) {
		return
	}
	if got := afterSwallowers(t, 12, 100, swallower{aim: 3, fresh: true}); got < 0.99 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}

// A few more take some in nine runs of ten, though the origin has places for twice as many.
func TestHowOftenSteadyLiarsInHalfOfTheOriginsPlacesTakeOverATenth(t *testing.T) {
	if (known.Rate{Bug: "sec-34", Symptom: `the audience had [78]\d`, Failed: 5, Of: 60, Few: 2}).Holds(t) {
		return
	}
	if got := afterSwallowers(t, 12, 130, swallower{aim: 3, fresh: true}); got < 0.9 {
		t.Errorf("the audience had %.1f%% of its pictures", 100*got)
	}
}

func afterSwallowers(t *testing.T, mbps float64, liars int, how swallower) float64 {
	w := newTown(t, []int{400, 500, 700}, mbps*mesh.Mbps)
	(&gang{town: w}).swallowersLike(liars, how)
	for range 12 {
		w.join(3.2 * mesh.Mbps)
	}
	w.run(30 * time.Second)
	return w.watch(time.Minute)
}

// The first of the audience to get a place is sent a part of each base, and passes that on to the rest.
func TestScrapsOfTheBaseDoNotKeepAnAudienceFromTheOrigin(t *testing.T) {
	t.Parallel()
	w := newTown(t, []int{400, 500, 700}, 12*mesh.Mbps)
	(&gang{town: w}).swallowersLike(130, swallower{aim: 3, fresh: true})
	w.join(3.2 * mesh.Mbps)
	w.run(10 * time.Second)
	for range 11 {
		w.join(3.2 * mesh.Mbps)
	}
	w.run(40 * time.Second)
	placed := 0
	for _, n := range w.viewers {
		if w.linked[n.pair(mesh.Origin)] {
			placed++
		}
	}
	if got := w.watch(30 * time.Second); placed < len(w.viewers)/2 || got < 0.5 {
		t.Errorf("%d had a place at the origin, and the audience had %.1f%% of its pictures", placed, 100*got)
	}
}
