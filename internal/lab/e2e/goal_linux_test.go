//go:build netns

package e2e

import (
	"flag"
	"fmt"
	"io"
	"math"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/rig"
	"layermesh/internal/network/ports"
)

var (
	goalArrivals = flag.Int("goal-arrivals", 3333, "browsers a second after a goal")
	goalRush     = flag.Duration("goal-rush", 30*time.Second, "how long they keep coming")
	oldSource    = flag.String("old", "", "a checkout of another version, with which to compare the cost of an arrival")
)

// Four lone trackers take a crowd. A third of the way through, one's machine dies without a word, and stays in the link. Half way, a fifth is added.
func TestKickOffThroughTrackersOutlivesOne(t *testing.T) {
	const trackers, crowds = 4, 4 // one process could not hold all of the crowd's sockets
	makeRoomForACrowd(t)
	t.Setenv("GOMAXPROCS", fmt.Sprint(min(max(runtime.NumCPU()/trackers, 1), 4))) // as if each process had a small machine
	s := prepare(t, fullLadder)
	tls := certify(t)
	var addresses []string
	for range trackers + 1 {
		addresses = append(addresses, ports.Loopback())
	}
	s.command = append([]string{"setsid"}, s.command...)
	s.env = append(slices.Concat(s.env, tls), "LAYERMESH_ORIGIN_TRACKERS=https://"+strings.Join(addresses[:trackers], ",https://"))
	s.start()
	lineMbps := 100 * float64(*goalArrivals) / 3333
	var running []*rig.Process
	var meters []func() [2]float64
	startTracker := func(address string) {
		_, cert, _ := strings.Cut(tls[0], "=")
		_, key, _ := strings.Cut(tls[1], "=")
		meters = append(meters, meter(t, address))
		running = append(running, start(t, nil, "setsid", program, "tracker", s.broadcast.link, "--listen", address, "--address", "https://"+address,
			"--tls-cert", cert, "--tls-key", key, "--upload-mbps", fmt.Sprint(lineMbps)))
	}
	for _, address := range addresses[:trackers] {
		startTracker(address)
	}
	s.seat(*watching)
	s.await(s.viewers, "[1-5]", "before the crowd")

	stranger()
	began, own, originCPU := time.Now(), meter(t, s.public), cpuSeconds(s.origin)
	var coming sync.WaitGroup
	var sites []io.Writer // from which each crowd takes the link
	rate := (*goalArrivals + crowds - 1) / crowds
	each := rate * int(goalRush.Seconds())
	for i := range crowds {
		crowd := exec.CommandContext(t.Context(), "setsid", stranger(), fmt.Sprint("-for=", *goalRush), fmt.Sprint("-rate=", rate), fmt.Sprint("-first=", i*each), "crowd", s.broadcast.link)
		sites = append(sites, must(crowd.StdinPipe()))
		coming.Go(func() {
			said, err := crowd.CombinedOutput()
			var introduced, came int
			slow := math.Inf(1)
			_, served, _ := strings.Cut(string(said), "waited under ")
			fmt.Sscanf(string(said), "%d of %d", &introduced, &came)
			fmt.Sscan(served, &slow)
			if t.Log(strings.TrimSpace(string(said))); err != nil || introduced < each || slow >= 1 {
				t.Errorf("not all were introduced, or over 1%% waited a second for a tracker (%v)", err)
			}
		})
	}

	time.Sleep(*goalRush / 3)
	_, port, _ := net.SplitHostPort(addresses[0])
	on(t).Filter("dead", "input", "ip daddr 127.0.0.1 th dport "+port+" drop", "ip saddr 127.0.0.1 th sport "+port+" drop")
	cpu := cpuSeconds(running[0])
	running[0].Kill()
	time.Sleep(time.Until(began.Add(*goalRush / 2)))
	startTracker(addresses[trackers])
	listed := shell(t, nil, "%s group add tracker https://%s --data %s --origin http://%s", program, addresses[trackers], s.data(), s.admin)
	fmt.Fprintf(io.MultiWriter(sites...), "%s\n", regexp.MustCompile(`https\S+#key=\S+`).Find(listed))
	time.Sleep(time.Until(began.Add(*goalRush + 10*time.Second)))
	counted, audience := s.port().Metrics().Sum("viewers"), float64(crowds*each+*watching)
	coming.Wait()

	wantTheBase(t, s.viewers, began)
	var megabits float64
	for i, count := range meters {
		if megabits += count()[0]; i > 0 {
			cpu += cpuSeconds(running[i])
		}
	}
	seconds, added := time.Since(began).Seconds(), meters[trackers]()[0]/megabits
	t.Logf("an arrival cost the trackers %.0f bytes and %.2f ms; the new one sent %.0f%% of that", megabits*125_000/audience, cpu*1000/audience, 100*added)
	t.Logf("the origin spent %.2f Mbps on visits and %.2f cores in all, and counted %.0f of %.0f", own()[0]/seconds, (cpuSeconds(s.origin)-originCPU)/seconds, counted, audience)
	if added < 0.05 {
		t.Error("the new tracker was hardly used")
	}
	if own()[0]/seconds > 4 { // a quarter of the returns and the census, each on a new socket, would be 3.3
		t.Error("the crowd went to the origin")
	}
	if counted < 0.9*audience || counted > 1.1*audience {
		t.Error("the census is wrong")
	}
}

// TestArrivalCost prints what each of a crowd costs an origin that is its own tracker, returns and the census included.
// With -old it measures the two versions in turn. Each has its own crowd, which speaks its protocol.
func TestArrivalCost(t *testing.T) {
	makeRoomForACrowd(t)
	type version struct{ name, program, crowd string }
	versions := []version{{"new", program, stranger()}}
	if dir := t.TempDir(); *oldSource != "" {
		shell(t, nil, "go build -C %q -o %q/ ./cmd/layermesh ./internal/lab/e2e/stranger", *oldSource, dir)
		versions = append(versions, version{"old", filepath.Join(dir, "layermesh"), filepath.Join(dir, "stranger")})
	}
	tls := certify(t)
	for _, v := range versions {
		t.Run(v.name, func(t *testing.T) {
			s := prepare(t, fullLadder)
			s.command, s.env = append([]string{"setsid", v.program}, s.command[1:]...), append(s.env, tls...)
			s.start()
			count, before := meter(t, s.public), cpuSeconds(s.origin)
			said := shell(t, nil, "setsid %s -for=%v -rate=%d crowd '%s'", v.crowd, *rush, *arrivals, s.broadcast.link)
			var introduced, came float64
			if fmt.Sscanf(string(said), "%f of %f", &introduced, &came); came == 0 || introduced < came {
				t.Error("not all were introduced")
			}
			t.Logf("%san arrival, %s: %.0f bytes, %.2f ms", said, v.name, count()[0]*125_000/came, (cpuSeconds(s.origin)-before)*1000/came)
		})
	}
}
