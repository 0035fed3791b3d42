package fetch_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/downlink"
	"layermesh/internal/core/stream"
)

// spill has every advert of two seconds meet a queue, and half of them be sent again.
func (v *viewer) spill() {
	v.Downlink.Open(v.Window.Format())
	for at := v.Now - 2*time.Second; at <= v.Now; at += time.Second {
		for i := range 20 {
			v.Downlink.AdvertDelayed(time.Duration(4-i%2*3) * 100 * ms)
		}
		v.Downlink.Arrived(at, mesh.Frame{})
	}
}

func newShallowViewer(t *testing.T, parents int) *viewer {
	v := newViewer(t)
	for i := range mesh.Addr(parents) {
		v.add(eve+1+i, plenty, 10/parents)
	}
	v.Downlink = downlink.New(v.Now-2*time.Second, 0)
	v.Downlink.SetParents(5, 50*ms)
	v.spill()
	return v
}

// A real link drops what its buffer cannot hold, and each parent sends that again. More requests only add to the loss.
func TestAShallowDownloadIsAskedForNoMoreWhileNothingComes(t *testing.T) {
	v := newShallowViewer(t, 5)
	for _, q := range v.Parents.All() {
		v.offer(q.Addr(), base)
	}
	var asked stream.Set
	for range 30 {
		for _, pieces := range v.round() {
			asked |= pieces
		}
		v.wait(30 * ms)
	}
	if asked == 0 || asked.Len() > blocks/2 {
		t.Errorf("%d blocks are on their way, and a router's buffer holds three", asked.Len())
	}
}

func TestAShallowDownloadAsksForItsBlocksOneByOne(t *testing.T) {
	v := newShallowViewer(t, 1)
	v.offer(eve+1, base)
	asked := 0
	for end := v.Now + 500*ms; v.Now < end; v.wait(v.Period(&v.Policy)) {
		n := v.round()[eve+1].Len()
		if asked += n; n > 1 {
			t.Errorf("it asked for %d at once", n)
		}
	}
	if asked != 2 {
		t.Errorf("it has %d open with one parent, which may answer them together", asked)
	}
}

func TestAShallowDownloadPassesOverABaseThatItCannotFinish(t *testing.T) {
	for held, want := range map[stream.Set]bool{0: false, base &^ first: true} {
		v := newShallowViewer(t, 1)
		v.hold(held)
		v.ageTo(0.92)
		v.offer(eve+1, base)
		if got := v.round()[eve+1] != 0; got != want {
			t.Errorf("with %d of %d blocks, it asked for more: %v", held.Len(), blocks, got)
		}
	}
}

func TestADownloadIsNotThoughtShallowIfItsParentsAreFewOrFarAway(t *testing.T) {
	for _, c := range []struct {
		parents mesh.Addr
		trip    time.Duration
		want    bool
	}{{3, 100 * ms, true}, {3, 300 * ms, false}, {2, 100 * ms, false}} {
		v := newViewer(t)
		for i := range c.parents {
			v.Subscribe(v.Now, v.Parents.Add(v.Now, eve+1+i, mesh.Tracker(0)), v.Aim, v.Upload)
		}
		v.wait(c.trip)
		for i := range c.parents {
			v.offer(eve+1+i, 0)
		}
		v.Downlink = downlink.New(v.Now-2*time.Second, 0)
		v.round()
		if v.spill(); v.Downlink.Shallow() != c.want {
			t.Errorf("with %d parents at %v, it is shallow: %v", c.parents, c.trip, !c.want)
		}
	}
}
