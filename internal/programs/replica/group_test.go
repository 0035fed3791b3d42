package replica_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
)

// window is more segments than a viewer can have had in hand.
var window = format.Window() + 1

func TestEveryServerCanBeReplacedWhileViewersPlay(t *testing.T) {
	w := newWorld(t)
	old := []*server{w.linked(servers.Member), w.linked(servers.Member), w.linked(servers.Member), w.linked(servers.Tracker), w.linked(servers.Relay)}
	listed := slices.Clone(old)
	var newest *origin
	start := func(s *server) {
		switch s.Role {
		case servers.Member:
			newest = w.startMember(s)
		case servers.Tracker:
			w.startTracker(s)
		default:
			w.startRelay(s)
		}
	}
	w.post(listed...)
	w.broadcast()
	for _, s := range old {
		start(s)
	}
	for range 6 {
		w.watch(true)
	}
	relayed := w.watch(false)
	w.play("at first", 2)

	for i, s := range old {
		listed[i] = w.port(s.Role)
		start(listed[i])
		w.post(listed...)
		if s.Role != servers.Tracker { // which stays, as the only address in the link that still answers
			s.stop()
		}
		w.play("after a replacement", 3)
	}
	w.watch(true)
	late := w.watch(false)
	w.until("the newcomers play", func() bool { return late.Stats().Played > 0 && w.viewers[len(w.viewers)-2].Stats().Played > 0 })
	old[3].stop()
	w.play("with none of the link's servers", window)
	for _, v := range []*watcher{relayed, late} {
		if address, _ := v.Relay(); address != listed[4].Address {
			t.Errorf("a viewer with no UDP is served by %q, and the relay is %s", address, listed[4].Address)
		}
	}
	w.until("a new member counts all nine viewers, and the relay", func() bool { return newest.audience() == 10 })
}

// With one viewer there is no neighbour to hide the loss.
func TestAnOnlyViewerSkipsNothingWhenItsMemberFails(t *testing.T) {
	t.Parallel()
	for how, fail := range map[string]func(*world, *origin){
		"killed": func(_ *world, o *origin) { o.stop() },
		"frozen": (*world).freeze,
		"cut off": func(w *world, o *origin) {
			w.starve(o)
			o.loop.After(time.Second, func(now mesh.Time) { o.setServing(now, false) })
		},
	} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			ports := []*server{w.linked(servers.Member), w.linked(servers.Member), w.linked(servers.Member)}
			w.post(ports...)
			members := []*origin{w.startMember(ports[0]), w.startMember(ports[1]), w.startMember(ports[2])}
			w.broadcast()
			w.watch(true)
			w.play("at first", 1)
			for range 2 {
				i := slices.IndexFunc(members, func(o *origin) bool { return o.children() > 0 })
				failed := time.Now()
				fail(w, members[i])
				members = slices.Delete(members, i, i+1)
				w.until("another member has it", func() bool {
					return slices.ContainsFunc(members, func(o *origin) bool { return o.children() > 0 })
				})
				t.Logf("another member had it after %v", time.Since(failed).Round(10*time.Millisecond))
				w.play("after its member was "+how, window)
			}
		})
	}
}

func TestAnIdleOriginTakesNoChildrenWhenTheRealOneRestarts(t *testing.T) {
	t.Parallel()
	for story, serving := range map[string]bool{"it knows that it is lost": false, "it takes itself for a new broadcast": true} {
		t.Run(story, func(t *testing.T) {
			w := newWorld(t)
			own, lone := w.linked(servers.Member), w.linked(servers.Tracker)
			first := w.startMember(own)
			w.startTracker(lone)
			w.broadcast()
			for range 3 {
				w.watch(true)
			}
			w.play("at first", 2)
			idle := w.startIdle(w.port(servers.Member), serving)
			w.until("the idle origin has been shown a manifest", func() (shown bool) {
				idle.loop.Do(func(mesh.Time) { shown = len(idle.Seeder.Shown()) > 0 })
				return shown
			})
			first.stop()
			for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				if idle.children() > 0 {
					t.Fatal("the idle origin has a child")
				}
			}
			w.startMember(w.port(servers.Member)) // where only the lone tracker leads to it
			w.play("after the restart", window)
		})
	}
}
