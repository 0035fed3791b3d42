package allowance

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/cdn"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// firstShutOut runs a census and a governor over 20 live viewers, who take the base from a CDN with a cap of 40 bases, and some others.
// Those have sources of their own, or all the same one. Every five seconds, report gives the total that one of them says it has taken.
// The result is the share of live viewers, in any ward but that one source's, that is first shut out, or 0 if none is in two minutes.
func firstShutOut(t *testing.T, others int, oneSource bool, report func(other int, more uint64) wire.Drawn) float64 {
	const live, every = 20, 5 * time.Second
	scene, show := script.NewScene(t), script.Final()
	census := tracker.New(scene.Now, tracker.Config{Stream: show.Identity, SourceOf: func(a mesh.Addr) mesh.Source {
		if oneSource {
			a = min(a, script.Crowd+live)
		}
		return mesh.Source(a)
	}}, scene, scene.Rand)
	format := stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400}}
	census.SetFormat(format)
	scene.Machine = census

	g, more := &governor{cap: 2 * live * format.Rate(1)}, uint64(format.Rate(1)*every.Seconds())
	var allowance servers.Allowance
	var before tracker.Drawn
	var taken uint64
	for range 8 {
		for range steerEvery / every {
			scene.Run(every)
			taken += more
			for i := range live + others {
				m := wire.Hello{Stream: show.Tag(), State: mesh.Playing, Layers: 1, Drawn: wire.Drawn{Base: taken}}
				if i >= live {
					m.Drawn = report(i-live, more)
				}
				scene.Say(script.Crowd+mesh.Addr(i), &m)
			}
		}
		c := census.Census(scene.Now)
		allowance = g.next(allowance, c.Drawn.RateSince(before, steerEvery), steerEvery, c.Audience, 0)
		before = c.Drawn
		for ward, live := range c.Drawn.Live {
			if theirs := oneSource && others > 0 && live == slices.Max(c.Drawn.Live[:]); !theirs && allowance.ShutIn(ward) > 0 {
				return allowance.ShutIn(ward)
			}
		}
	}
	return 0
}

func TestMadeUpViewersShutNobodyOutOfTheCDN(t *testing.T) {
	if shut := firstShutOut(t, 0, true, nil); shut > 0 {
		t.Fatalf("the live viewers alone do not fit: %.2f are shut out", shut)
	}
	var claims [100]wire.Drawn
	shut := firstShutOut(t, len(claims), true, func(i int, more uint64) wire.Drawn {
		claims[i].Base += more
		return claims[i]
	})
	if shut > 0 {
		t.Errorf("one machine's claims shut out %.0f%% of an audience that takes half the cap", 100*shut)
	}
}

// Known issue new-25 (relays): Made-up viewers at many addresses can shut real ones out of a capped CDN. At one address, they
// can take away its replays and upper layers, and shut out one viewer in 64.

// These say just what a hundred viewers would, who must be held to the cap.
func TestMadeUpViewersAtManyAddressesShutNobodyOutOfTheCDN(t *testing.T) {
	if known.Bug(t, "new-25", `their claims shut out \d+%`) {
		return
	}
	var claims [100]wire.Drawn
	if shut := firstShutOut(t, len(claims), false, func(i int, more uint64) wire.Drawn {
		claims[i].Base += more
		return claims[i]
	}); shut > 0 {
		t.Errorf("their claims shut out %.0f%% of an audience that takes half the cap", 100*shut)
	}
}

func TestReplaysShutNoLiveViewerOutOfTheCDN(t *testing.T) {
	var replayers [40]cdn.Parent
	if shut := firstShutOut(t, len(replayers), false, func(int, uint64) wire.Drawn { return wire.Drawn{} }); shut > 0 {
		t.Fatalf("the live viewers alone do not fit: %.2f are shut out", shut)
	}
	shut := firstShutOut(t, len(replayers), false, func(i int, more uint64) wire.Drawn {
		replayers[i].Charge(wire.Drawn{Base: more}) // as a viewer does for each older segment
		return replayers[i].Stats().Drawn
	})
	if shut > 0 {
		t.Errorf("replays shut out %.0f%% of a live audience that takes half the cap", 100*shut)
	}
}
