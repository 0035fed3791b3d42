//go:build netns

package e2e

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

// The homes can upload about half of what they would like to play, so that
// every uplink is worth filling.
func TestViewersBehindNATsFindTheirUploadAndKeepTheirBase(t *testing.T) {
	const (
		settling  = 45 * time.Second
		measuring = 45 * time.Second
	)
	startInternet(t)
	b := newBroadcast(t, fullLadder, 2, "--listen", serverIP+":8080")
	b.env = append(b.env, "LAYERMESH_ORIGIN_ICE="+stunServer, "LAYERMESH_ORIGIN_PUBLIC_IPS="+serverIP)
	b.start()

	var homes []*home
	var viewers []*viewer
	for i, kbps := range []int{600, 800, 1000, 1000, 1500, 1500, 2000, 2000, 2500, 3000, 4000, 5000} {
		// Two homes can reach the others only through TURN.
		strict, flags := i == 3 || i == 7, []string(nil)
		if strict {
			flags = []string{"--ice", turnServer}
		}
		h := newHome(t, 1+i, kbps, time.Duration(5+5*(i%6))*time.Millisecond, strict)
		homes, viewers = append(homes, h), append(viewers, b.watch(h.computer, flags...))
	}
	b.await(viewers, "[1-5]", "after joining")
	joined := time.Now()

	measure := func(when string) {
		time.Sleep(settling)
		estimates, overheads := make([][]int, len(homes)), make([][]int, len(homes))
		queues := make([][]time.Duration, len(homes))
		for end := time.Now().Add(measuring); time.Now().Before(end); time.Sleep(300 * time.Millisecond) {
			for i, h := range homes {
				s := viewers[i].Status()
				estimates[i], overheads[i] = append(estimates[i], s.UploadKbps), append(overheads[i], s.OverheadKbps)
				queues[i] = append(queues[i], h.queue())
			}
		}
		for i, h := range homes {
			found := quantile(estimates[i], 0.5)
			ratio := float64(found) / float64(h.kbps)
			t.Logf("%s: %4d kbit/s found as %4d (%.2f; tenths %.2f and %.2f), queue %3d ms, worst tenth %3d ms", when, h.kbps, found, ratio,
				float64(quantile(estimates[i], 0.1))/float64(h.kbps), float64(quantile(estimates[i], 0.9))/float64(h.kbps),
				quantile(queues[i], 0.5).Milliseconds(), quantile(queues[i], 0.9).Milliseconds())
			if math.Abs(ratio-1) > 0.2 {
				t.Errorf("%s, home %d is off by more than 20%%", when, 1+i)
			}
			// Overhead is counted, not found, so it must not stand in for the estimate.
			// Acknowledging the whole stream takes 160 kbit/s, and headers under a tenth of the uplink.
			overhead := quantile(overheads[i], 0.5)
			if t.Logf("    without its overhead of %d kbit/s, %.2f", overhead, float64(found-overhead)/float64(h.kbps)); overhead > 160+h.kbps/10 {
				t.Errorf("%s, too much of home %d's figure is overhead", when, 1+i)
			}
		}
	}
	measure("at first")
	homes[2].shape(2 * homes[2].kbps)
	homes[10].shape(homes[10].kbps / 2)
	measure("after two uplinks changed")

	for i, v := range viewers {
		if layers := v.Layers(joined); 100*strings.Count(layers, "0") > len(layers) || len(layers) < int(time.Since(joined).Seconds())-2 {
			t.Errorf("home %d had under 99%% of the base", 1+i)
		}
		t.Log(v.Layers(joined))
	}
}

func quantile[T cmp.Ordered](xs []T, q float64) T {
	return slices.Sorted(slices.Values(xs))[int(q*float64(len(xs)-1))]
}
