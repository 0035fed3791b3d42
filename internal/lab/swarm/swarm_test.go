package swarm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"layermesh/internal/lab/fabric"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	sockets "layermesh/internal/network/host"
)

// TestMain lets the test binary be a supervised host: "host RANK SCENARIO OUT".
func TestMain(m *testing.M) {
	if len(os.Args) != 5 || os.Args[1] != "host" {
		os.Exit(m.Run())
	}
	if err := beHost(os.Args[2], os.Args[3], os.Args[4]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func beHost(rank, path, out string) error {
	cfg := Config{Out: out, Data: out, Wait: 10 * time.Second}
	cfg.Rank, _ = strconv.Atoi(rank)
	s, err := scenario.Load(path, scenario.Overrides{})
	if err != nil {
		return err
	}
	if cfg.Plan = s.Plan(); s.Name == stampede {
		cutStaysShort(cfg.Plan)
	}
	ctx, listener, err := Attach(context.Background(), &cfg, os.Stdin, os.Stdout)
	if err == nil {
		_, err = Run(ctx, cfg, listener, os.Stdout)
	}
	return err
}

func hostCommand(ctx context.Context, rank int, path, out string) *exec.Cmd {
	program, _ := os.Executable()
	return exec.CommandContext(ctx, program, "host", strconv.Itoa(rank), path, out)
}

func load(t testing.TB, name string) *scenario.Scenario {
	s, err := scenario.Load(name, scenario.Overrides{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// machines is the hosts of a swarm as they would be on several machines, but in one process.
type machines struct {
	cfg       Config
	listeners []net.Listener
}

func newMachines(t testing.TB, s *scenario.Scenario, hosts int) *machines {
	m := &machines{cfg: Config{Plan: s.Plan(), Secret: "ours", Out: t.TempDir(), Data: t.TempDir(), Wait: time.Minute}}
	for range hosts {
		l, err := sockets.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		m.listeners, m.cfg.Hosts = append(m.listeners, l), append(m.cfg.Hosts, l.Addr().String())
	}
	return m
}

func (m *machines) run(ctx context.Context, rank int, stdout io.Writer) error {
	cfg := m.cfg
	cfg.Rank = rank
	_, err := Run(ctx, cfg, m.listeners[rank], stdout)
	return err
}

func (m *machines) runAll(ctx context.Context, stdout io.Writer) error {
	group, ctx := errgroup.WithContext(ctx)
	for rank := range m.listeners {
		group.Go(func() error { return m.run(ctx, rank, stdout) })
	}
	return group.Wait()
}

// screen is what a run has printed so far.
type screen struct {
	sharedWriter
	text strings.Builder
}

func newScreen() *screen {
	s := new(screen)
	s.w = &s.text
	return s
}

func (s *screen) String() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.text.String()
}

// await returns the rest of the first line that has the given words.
func (s *screen) await(t *testing.T, words string) string {
	t.Helper()
	for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
		if _, rest, found := strings.Cut(s.String(), words); found {
			rest, _, _ = strings.Cut(rest, "\n")
			return rest
		}
	}
	t.Fatalf("%q never came:\n%s", words, s)
	return ""
}

// wantPromisesKept reads a record back, and holds it to the promises.
func wantPromisesKept(t *testing.T, dir string, printed *screen) *record.Record {
	t.Helper()
	r, err := record.Read(dir)
	if err != nil {
		t.Fatalf("%v\n%s", err, printed)
	}
	if s := score.Of(r); s.Check() != nil || !(s.Figures["base_on_time"] >= 0.99) {
		s.Print(printed)
		t.Errorf("%s\n%s", printed, r.Scenario.Marshal())
	}
	return r
}

func readHealth(t testing.TB, dir string) (hosts []Health) {
	text, err := os.ReadFile(filepath.Join(dir, healthFile))
	for line := range bytes.Lines(text) {
		hosts = append(hosts, Health{})
		err = errors.Join(err, json.Unmarshal(line, &hosts[len(hosts)-1]))
	}
	if err != nil {
		t.Fatal(err)
	}
	return hosts
}

// traffic returns how many bytes were played, and how many crossed a socket.
func traffic(t *testing.T, r *record.Record, dir string) (played, crossed int64) {
	for _, v := range r.Viewers {
		played += v.Received.Played
	}
	for _, h := range readHealth(t, dir) {
		crossed += h.Fabric.Received
	}
	return played, crossed
}

func TestEveryEventIsPlayed(t *testing.T) {
	memnet.Test(t, testEveryEventIsPlayed)
}

func testEveryEventIsPlayed(t *testing.T) {
	s := load(t, "testdata/small.toml")
	s.Events = []scenario.Event{
		{AtS: 7, Do: scenario.Leave, Share: 0.1, How: scenario.HowBye},
		{AtS: 8, Do: scenario.Leave, Share: 0.1},
		{AtS: 8, OverS: 2, Do: scenario.Join, Share: 0.2},
		{AtS: 9, Do: scenario.Throttle, Share: 0.2, UploadFactor: new(0.5), ForS: 3},
		{AtS: 10, Do: scenario.Pause, Share: 0.1, ForS: 2},
		{AtS: 12, Do: scenario.Partition, Share: 0.1, ForS: 2},
		{AtS: 16, Do: scenario.OriginCrash, ForS: 1},
	}
	m, printed := newMachines(t, s, 3), newScreen()
	if err := m.runAll(t.Context(), printed); err != nil {
		t.Fatal(err)
	}
	r := wantPromisesKept(t, m.cfg.Out, printed)
	if r.Scenario.LostViewers != 0 || len(r.Scenario.Events) < len(s.Events) {
		t.Errorf("the record is of another scenario:\n%s", r.Scenario.Marshal())
	}

	if played, crossed := traffic(t, r, m.cfg.Out); played == 0 || crossed < played {
		t.Errorf("%d bytes were played, and %d crossed a socket", played, crossed)
	}
	if left, _ := os.ReadDir(m.cfg.Data); len(left) > 0 {
		t.Errorf("the origin left %v behind", left)
	}
}

func TestAGroupOutlivesItsLeaders(t *testing.T) {
	memnet.Test(t, testAGroupOutlivesItsLeaders)
}

func testAGroupOutlivesItsLeaders(t *testing.T) {
	s := load(t, "testdata/small.toml")
	s.Viewers, s.DurationS, s.Origin = 24, 18, scenario.Origin{UploadMbps: 6, Members: 3}
	s.Events = []scenario.Event{
		{AtS: 6, Do: scenario.OriginLoss, Pick: scenario.PickLeader, How: scenario.HowBlank, ForS: 2},
		{AtS: 12, Do: scenario.OriginLoss, Pick: scenario.PickLeader, How: scenario.HowCrash},
	}
	m, printed := newMachines(t, s, 3), newScreen()
	if err := m.runAll(t.Context(), printed); err != nil {
		t.Fatal(err)
	}
	wantPromisesKept(t, m.cfg.Out, printed)
}

func TestEveryBehaviourIsPlayed(t *testing.T) {
	memnet.Test(t, testEveryBehaviourIsPlayed)
}

func testEveryBehaviourIsPlayed(t *testing.T) {
	s := load(t, "testdata/small.toml")
	s.DurationS, s.Classes[0].Share = 15, 0.8
	for _, b := range []scenario.Behaviour{scenario.Freeride, scenario.Corrupt, scenario.Blackhole, scenario.Greedy, scenario.Forge} {
		class := s.Classes[0]
		class.Name, class.Behaviour, class.Share = string(b), b, 0.04
		s.Classes = append(s.Classes, class)
	}
	m, printed := newMachines(t, s, 3), newScreen()
	if err := m.runAll(t.Context(), printed); err != nil {
		t.Fatal(err)
	}
	wantPromisesKept(t, m.cfg.Out, printed)
}

func TestShortenedPayloadsArePlayedWholeAndOwnedUpTo(t *testing.T) {
	memnet.Test(t, testShortenedPayloadsArePlayedWholeAndOwnedUpTo)
}

func testShortenedPayloadsArePlayedWholeAndOwnedUpTo(t *testing.T) {
	s := load(t, "testdata/small.toml")
	s.DurationS = 15
	m, printed := newMachines(t, s, 3), newScreen()
	m.cfg.Short = true
	if err := m.runAll(t.Context(), printed); err != nil {
		t.Fatal(err)
	}
	r := wantPromisesKept(t, m.cfg.Out, printed)
	if played, crossed := traffic(t, r, m.cfg.Out); crossed > played/2 || !r.Run.ShortPayloads || !strings.Contains(printed.String(), shortNotice) {
		t.Errorf("%d bytes were played and %d crossed a socket, in %+v\n%s", played, crossed, r.Run, printed)
	}
}

func TestTheWebRTCWireCarriesShortenedSlicesAmongEveryNewKindOfViewer(t *testing.T) {
	memnet.Test(t, testTheWebRTCWireCarriesShortenedSlicesAmongEveryNewKindOfViewer)
}

func testTheWebRTCWireCarriesShortenedSlicesAmongEveryNewKindOfViewer(t *testing.T) {
	s := load(t, "testdata/small.toml")
	s.DurationS, s.Network.Wire, s.Classes[0].Share = 15, scenario.WebRTC, 0.6
	for i, c := range []scenario.Class{
		{NAT: scenario.ConeNAT}, {NAT: scenario.SymmetricNAT}, {KeepsUpload: true}, {Behaviour: scenario.Understate}, {Behaviour: scenario.Overstate},
	} {
		c.Name, c.Share, c.Behaviour = strconv.Itoa(i), 0.08, cmp.Or(c.Behaviour, scenario.Honest)
		c.UploadMbps, c.DownloadMbps = s.Classes[0].UploadMbps, s.Classes[0].DownloadMbps
		s.Classes = append(s.Classes, c)
	}
	m, printed := newMachines(t, s, 3), newScreen()
	m.cfg.Short = true
	if err := m.runAll(t.Context(), printed); err != nil {
		t.Fatal(err)
	}
	r := wantPromisesKept(t, m.cfg.Out, printed)
	if played, crossed := traffic(t, r, m.cfg.Out); crossed > played/2 {
		t.Errorf("%d bytes were played and %d crossed a socket", played, crossed)
	}
	for _, v := range r.Viewers {
		if s.Class(v.Class).KeepsUpload && v.Sent.Blocks > 0 {
			t.Errorf("viewer %d chose to share nothing, and sent %+v", v.ID, v.Sent)
		}
	}
}

func TestALateHostCostsOnlyItsOwnViewers(t *testing.T) {
	memnet.Test(t, testALateHostCostsOnlyItsOwnViewers)
}

func testALateHostCostsOnlyItsOwnViewers(t *testing.T) {
	s := load(t, "testdata/small.toml")
	s.DurationS, s.Events = 16, []scenario.Event{{AtS: 12, Do: scenario.Join, Share: 0.125}}
	m, printed := newMachines(t, s, 4), newScreen()
	m.cfg.Wait = 4 * time.Second
	// Until host 2 comes, nothing answers at its address.
	m.listeners[2].Close()
	var group errgroup.Group
	for _, rank := range []int{0, 1, 3} {
		group.Go(func() error { return m.run(t.Context(), rank, printed) })
	}
	printed.await(t, " 5s ")
	var err error
	if m.listeners[2], err = sockets.Listen(m.cfg.Hosts[2]); err == nil {
		err = m.run(t.Context(), 2, printed)
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		t.Fatal(err)
	}
	// It was too late for its third of the audience, but not of those who join.
	if r := wantPromisesKept(t, m.cfg.Out, printed); r.Scenario.LostViewers != s.Viewers/3 {
		t.Errorf("%d viewers were lost", r.Scenario.LostViewers)
	}
}

func TestAHostOfAnotherSwarmIsToldSo(t *testing.T) {
	for want, spoil := range map[error]func(*Config){
		fabric.ErrSecret:  func(c *Config) { c.Secret = "theirs" },
		fabric.ErrPurpose: func(c *Config) { c.Scheduler = "another" },
	} {
		memnet.Run(t, want.Error(), func(t *testing.T) {
			ours := newMachines(t, load(t, "testdata/small.toml"), 2)
			theirs := *ours
			spoil(&theirs.cfg)
			ctx, stop := context.WithCancel(t.Context())
			var wg sync.WaitGroup
			wg.Go(func() { ours.run(ctx, 0, io.Discard) })
			if err := theirs.run(ctx, 1, io.Discard); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
			stop()
			wg.Wait()
		})
	}
}

func TestAHostsErrorEndsALocalRun(t *testing.T) {
	err := Supervise(t.Context(), 2, func(ctx context.Context, rank int) *exec.Cmd {
		return hostCommand(ctx, rank, []string{"testdata/small.toml", "missing", "testdata/small.toml"}[rank], t.TempDir())
	}, io.Discard)
	if err == nil || !strings.Contains(err.Error(), `no scenario "missing"`) {
		t.Error(err)
	}
}

func TestTheLeadersHostCanBeLost(t *testing.T) {
	memnet.Test(t, testTheLeadersHostCanBeLost)
}

func testTheLeadersHostCanBeLost(t *testing.T) {
	s := load(t, "testdata/small.toml")
	s.Viewers, s.DurationS, s.Network.Wire = 24, 16, scenario.WebRTC
	s.Origin, s.Trackers = scenario.Origin{UploadMbps: 6, Members: 3}, scenario.Trackers{Count: 2, UploadMbps: 5}
	m, printed := newMachines(t, s, 6), newScreen()
	m.cfg.Apart, m.cfg.Wait = 3, 4*time.Second
	var hosts sync.WaitGroup
	stop := map[string]func(){}
	for rank := range m.listeners {
		ctx, cancel := context.WithCancel(t.Context())
		stop[strconv.Itoa(rank)] = cancel
		hosts.Go(func() {
			if err := m.run(ctx, rank, printed); err != nil && ctx.Err() == nil {
				t.Error(err)
			}
		})
	}
	stop[printed.await(t, "leader is host ")]()
	hosts.Wait()
	r := wantPromisesKept(t, m.cfg.Out, printed)
	noted := slices.ContainsFunc(r.Scenario.Events, func(e scenario.Event) bool { return e.Do == scenario.OriginLoss && e.AtS >= 5 && e.ForS == 0 })
	if last := r.Segments[len(r.Segments)-3]; !noted || r.Run.HostsLost != 1 || len(last.By) != 2 {
		t.Errorf("at the end %v announced, in %+v of:\n%s", last.By, r.Run, r.Scenario.Marshal())
	}
}
