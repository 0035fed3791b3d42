package swarm

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/servers"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/viewer"
	"layermesh/internal/programs/watch"
)

var errSatisfied = errors.New("seen enough")

// spectator watches until it has played, fetched from peers, and served them.
type spectator struct {
	pictures int
	last     watch.Status
}

func (s *spectator) Play(_ mesh.Time, p peer.Play) error {
	s.pictures += min(p.Layers, 1)
	return nil
}

func (s *spectator) Status(_ mesh.Time, status watch.Status) error {
	const someBlocks = 100_000
	if s.last = status; s.pictures >= 5 && status.FromPeers > someBlocks && status.ServedBytes > someBlocks {
		return errSatisfied
	}
	return nil
}

func wantToTakePart(t *testing.T, text string) {
	link, err := streamlink.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	s := new(spectator)
	cfg := watch.Config{Link: link, Network: rtc.Config{Listen: "127.0.0.1:0"}, Peer: peer.Config{Upload: 500_000}, Outputs: []watch.Output{s}}
	if err := watch.Run(ctx, cfg); !errors.Is(err, errSatisfied) {
		t.Errorf("%v, after %d pictures: %+v", err, s.pictures, s.last)
	}
}

func TestARealViewerFetchesFromAndServesEmulatedOnes(t *testing.T) {
	for _, wire := range []scenario.Wire{scenario.Plain, scenario.WebRTC} {
		memnet.Run(t, string(wire), func(t *testing.T) { hostAGuest(t, wire) })
	}
}

func hostAGuest(t *testing.T, wire scenario.Wire) {
	s := load(t, "testdata/small.toml")
	s.Viewers, s.DurationS, s.Network.Wire = 20, 3600, wire
	m, printed := newMachines(t, s, 3), newScreen()
	m.cfg.Gateway, m.cfg.UDP = "127.0.0.1:0", "127.0.0.1"
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- m.runAll(ctx, printed) }()
	defer func() {
		if stop(); !errors.Is(<-done, context.Canceled) {
			t.Errorf("the swarm failed:\n%s", printed)
		}
	}()
	link := strings.Trim(printed.await(t, "layermesh watch "), "'")
	printed.await(t, " 5s ")
	wantToTakePart(t, link)
}

// guest is a real viewer, which counts its pictures.
type guest struct{ pictures atomic.Int32 }

func (*guest) Status(mesh.Time, status.Reason) {}
func (g *guest) Play(_ mesh.Time, p peer.Play) { g.pictures.Add(int32(min(p.Layers, 1))) }

func TestTheDemoTellsARealViewerOfNoServerOffTheMachine(t *testing.T) { memnet.Test(t, joinTheDemo) }

func joinTheDemo(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	links, done := make(chan string, 1), make(chan error, 1)
	go func() {
		done <- Demo(ctx, DemoConfig{Viewers: 3, Listen: "127.0.0.1:0", Dashboard: "127.0.0.1:0", UDP: "127.0.0.1", Ready: func(link, _ string) { links <- link }})
		close(links)
	}()
	defer func() { stop(); <-done }()
	link, err := streamlink.Parse(<-links)
	if err != nil {
		t.Fatal(err)
	}
	stack, err := rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer stack.Close()
	g := new(guest)
	v := viewer.Join(stack, link, peer.Config{Upload: -1}, g)
	defer v.Leave()
	time.Sleep(25 * time.Second)
	list := v.Servers()
	if g.pictures.Load() == 0 || slices.ContainsFunc(list.Servers, func(s servers.Server) bool { return !strings.Contains(s.Address, "//127.0.0.1:") }) {
		t.Errorf("after %d pictures, it knows of %+v", g.pictures.Load(), list)
	}
}

func TestTheDemoHoldsHalftimeAndCleansUp(t *testing.T) {
	temp := t.TempDir()
	for _, name := range []string{"TMPDIR", "TMP"} {
		t.Setenv(name, temp)
	}
	memnet.Test(t, holdHalftime)
	if left, _ := os.ReadDir(temp); len(left) > 0 {
		t.Errorf("it left %v behind", left)
	}
}

func holdHalftime(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	dashboard, done := make(chan string, 1), make(chan error, 1)
	go func() {
		done <- Demo(ctx, DemoConfig{Viewers: 14, Listen: "127.0.0.1:0", Dashboard: "127.0.0.1:0", UDP: "127.0.0.1", Ready: func(link, address string) {
			if _, err := streamlink.Parse(link); err != nil {
				t.Error(err)
			}
			dashboard <- address
		}})
		close(dashboard)
	}()
	address := <-dashboard
	ask := func(method, path string) string {
		request, _ := http.NewRequestWithContext(ctx, method, address+path, nil)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			stop()
			t.Fatal(err, <-done)
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return string(text)
	}
	// Nobody arrives after the first 14, unless it is halftime.
	joins := func(n string) bool {
		return slices.Contains(strings.Split(ask("GET", "metrics"), "\n"), "layermesh_joins_total "+n)
	}
	for _, want := range []string{"14", "16"} {
		for began := time.Now(); !joins(want); time.Sleep(100 * time.Millisecond) {
			if want == "16" {
				ask("POST", "actions/0")
			}
			if time.Since(began) > time.Minute {
				t.Fatalf("never %s joins:\n%s", want, ask("GET", "metrics"))
			}
		}
	}

	stop()
	if err := <-done; err != nil {
		t.Error(err)
	}
}
