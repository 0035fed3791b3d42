package e2e

import (
	"cmp"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/rig"
	"layermesh/internal/network/ports"
)

var (
	fullLadder   = []int{400, 500, 700, 1000, 1400}
	modestLadder = []int{80, 100, 140, 200, 280}

	full = flag.Bool("full", false, "send twenty viewers 4 Mbps, which takes more than two cores")
)

const loopback = "--udp=127.0.0.1:0"

func TestTwentyViewersOutliveAThirdOfThemAndTheOrigin(t *testing.T) {
	t.Parallel()
	ladder := modestLadder
	if *full {
		ladder = fullLadder
	}
	b := newBroadcast(t, ladder, 3, "--listen", ports.Loopback())
	b.start()
	var viewers []*viewer
	for range 10 {
		viewers = append(viewers, b.watch(nil, loopback), b.watch(nil, loopback, "--upload-mbps", b.mbps(3)))
	}
	b.await(viewers, "55555", "after joining")
	settled := time.Now()

	// Those who take most from the origin are the ones that the rest will miss.
	slices.SortFunc(viewers, func(v, w *viewer) int { return cmp.Compare(w.Status().FromOrigin, v.Status().FromOrigin) })
	for _, v := range viewers[:7] {
		v.Kill()
	}
	viewers = viewers[7:]
	b.await(viewers, "55555", "after a third were killed")

	b.origin.Kill()
	time.Sleep(2 * time.Second)
	b.start()
	b.await(viewers, "55555", "after the origin was killed and restarted")

	for _, v := range viewers {
		// The promise is 99%, which in a run of under a hundred segments allows one.
		layers := v.Layers(settled)
		if t.Log(layers); strings.Count(layers, "0") > 1 {
			t.Errorf("a survivor did not carry on: %s", layers)
		}
	}
}

func TestAMeshCarriesOnWithoutItsTrackers(t *testing.T) {
	t.Parallel()
	addresses := []string{ports.Loopback(), ports.Loopback()}
	b := newBroadcast(t, modestLadder, 2, "--listen", "127.0.0.1:0", loopback)
	b.env = append(b.env, "LAYERMESH_ORIGIN_OWN_TRACKER=false",
		"LAYERMESH_ORIGIN_TRACKERS=http://"+strings.Join(addresses, ",http://"))
	b.start()
	tracker := func(i int) *rig.Process { return start(t, nil, program, "tracker", b.link, "--listen", addresses[i]) }

	first := tracker(0)
	viewers := []*viewer{b.watch(nil, loopback), b.watch(nil, loopback), b.watch(nil, loopback)}
	b.await(viewers, "[1-5]{3}", "with one tracker of two")
	first.Kill()
	b.await(viewers, "[1-5]{3}", "with no tracker")
	tracker(1)
	b.await(append(viewers, b.watch(nil, loopback)), "[1-5]{3}", "with a newcomer and the other tracker")
}
