package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/watch"
)

// team is a group of origins, set up as docs/operators/group.md says.
type team struct {
	*testing.T
	cfgs    []settings.Config
	members []running
	secrets []byte
	options func(i int) Options
}

func newTeam(t *testing.T, size int) *team {
	g := &team{T: t}
	g.begin(testConfig(t), size, nil)
	return g
}

func (g *team) begin(base settings.Config, size int, options func(i int) Options) {
	g.options = options
	for range size {
		base.Members = append(base.Members, ports.Loopback())
	}
	for _, address := range base.Members {
		g.add(base, address)
	}
	for i := range size {
		g.start(i)
	}
	for _, m := range g.members {
		await(g.T, "each member has the link", func() bool { return m.tender.Text() != "" && isClosed(m.Linked()) })
	}
}

// add makes a machine ready, and returns its index.
func (g *team) add(cfg settings.Config, address string) int {
	cfg.Data, cfg.Member, cfg.Listen, cfg.Admin, cfg.UDP = g.TempDir(), address, ports.Loopback(), ports.Loopback(), "127.0.0.1:0"
	if len(g.cfgs) == 0 {
		must(folder.NewGroup(cfg, lineup.Main))
	} else {
		var secrets bytes.Buffer
		if g.secrets == nil {
			must(0, folder.Export(g.cfgs[0], &secrets))
			g.secrets = secrets.Bytes()
		}
		must(folder.Import(cfg, bytes.NewReader(g.secrets)))
	}
	g.cfgs, g.members = append(g.cfgs, cfg), append(g.members, running{})
	return len(g.cfgs) - 1
}

// recruit starts a new machine that is not yet a member.
func (g *team) recruit() int {
	cfg, address := g.cfgs[0], ports.Loopback()
	cfg.Members = append(seat.Addresses(g.members[g.leader()].seat.Status()), address)
	i := g.add(cfg, address)
	g.start(i)
	return i
}

func (g *team) start(i int) {
	var o Options
	if g.options != nil {
		o = g.options(i)
	}
	g.members[i] = startWith(g.T, g.cfgs[i], o)
}

// crash ends a member with no handing over.
func (g *team) crash(i int) {
	g.members[i].Server.fail(errors.New("crashed"))
	g.members[i].stop()
}

func (g *team) leader() (i int) {
	g.Helper()
	await(g.T, "there is a leader", func() bool {
		i = slices.IndexFunc(g.members, func(m running) bool { return m.Server != nil && m.Server.ctx.Err() == nil && m.seat.Status().Leads })
		return i >= 0
	})
	return i
}

func (g *team) awaitServing(i int) {
	g.Helper()
	await(g.T, "the member is serving", func() bool { return g.members[i].seat.Status().Problem == nil && g.members[i].seeding.IsPresent() })
}

func (g *team) encoder() *encoder {
	var admins []string
	for _, cfg := range g.cfgs {
		admins = append(admins, cfg.Admin)
	}
	return startEncoder(g.T, g.cfgs[0].Format(), must(g.members[0].folder.Token(folder.IngestTokenFile)), admins...)
}

func (g *team) client(i int) *control.Client { return must(control.NewClient(g.cfgs[i], "")) }

// wantUnbroken checks that the encoders were given every number from 1 on, each once, and that the members' disks agree.
func (g *team) wantUnbroken(encoders ...*encoder) {
	g.Helper()
	var seqs []uint32
	for _, e := range encoders {
		e.stop()
		for _, ack := range e.acked() {
			seqs = append(seqs, ack.Seq)
		}
	}
	slices.Sort(seqs)
	for i, seq := range seqs {
		if seq != uint32(i+1) {
			g.Fatalf("the numbers were %v", seqs)
		}
	}
	sums := map[string]string{}
	for _, m := range g.members {
		for _, path := range must(filepath.Glob(filepath.Join(m.saved.Path, "*.video"))) {
			seq, sum, _ := strings.Cut(filepath.Base(path), "-")
			if was := sums[seq]; was != "" && was != sum {
				g.Errorf("two members have different video for segment %s", seq)
			}
			sums[seq] = sum
		}
	}
}

// audience is a few real viewers, who watch until the test ends.
type audience struct {
	mu      sync.Mutex
	played  []uint32 // by each, last
	skipped []uint32
}

func newAudience(size int) *audience {
	return &audience{played: make([]uint32, size)}
}

type armchair struct {
	*audience
	i int
}

func (armchair) Status(mesh.Time, watch.Status) error { return nil }

func (s armchair) Play(_ mesh.Time, p peer.Play) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Layers > 0 {
		s.played[s.i] = p.Seq
	} else if s.played[s.i] > 0 {
		s.skipped = append(s.skipped, p.Seq)
	}
	return nil
}

// watching returns once each viewer has a picture.
func watching(t *testing.T, link streamlink.Link) *audience {
	a, viewers := newAudience(3), new(sync.WaitGroup)
	for i := range a.played {
		viewers.Go(func() {
			watch.Run(t.Context(), watch.Config{Link: link, Network: rtc.Config{Listen: "127.0.0.1:0"}, Outputs: []watch.Output{armchair{a, i}}})
		})
	}
	t.Cleanup(viewers.Wait)
	a.reach(t, 1)
	return a
}

// reach waits until every viewer has played as far as a segment, and returns those that any has skipped.
func (a *audience) reach(t *testing.T, seq uint32) []uint32 {
	t.Helper()
	await(t, fmt.Sprint("every viewer has played segment ", seq), func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		return slices.Min(a.played) >= seq
	})
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Clone(a.skipped)
}

func (a *audience) wantNoSkip(t *testing.T, e *encoder) {
	t.Helper()
	e.more(t, 5)
	acks := e.acked()
	if skipped := a.reach(t, acks[len(acks)-1].Seq); len(skipped) > 0 {
		t.Errorf("viewers skipped %v", skipped)
	}
}

func TestEveryMemberHasTheSameLinkAndTakesSegments(t *testing.T) {
	memnet.Test(t, testEveryMemberHasTheSameLinkAndTakesSegments)
}

func testEveryMemberHasTheSameLinkAndTakesSegments(t *testing.T) {
	g := newTeam(t, 3)
	for i, m := range g.members {
		if link := must(folder.ReadLink(m.cfg.Data)); link.String() != g.members[0].tender.Text() || !slices.Contains(link.Trackers, m.public.URL) {
			t.Errorf("member %d has the link %v, and the first %v", i, link, g.members[0].tender.Text())
		}
		if ack := m.insist(t, i); ack.Seq != uint32(i+1) {
			t.Errorf("member %d gave number %d", i, ack.Seq)
		}
	}
	await(t, "the word that the broadcast is new has been used up", func() bool { return !g.members[0].folder.Has(folder.BeginFile) })
	g.members[1].stop()
	alone, named, blank := g.cfgs[1], g.cfgs[1], g.cfgs[1]
	alone.Member, alone.Members, named.Name, blank.Data = "", nil, g.members[0].broadcast.Name, t.TempDir()
	refused(t, alone, false, "belongs to a member")
	refused(t, named, true, "has already begun")
	refused(t, blank, false, "layermesh group import")
}

// What one origin can only jump over, a group goes through with no gap, whoever is left to witness it.
func TestALeaderThatLosesItsDiskLeavesNoGap(t *testing.T) {
	for fate, restore := range map[string]func(folder, backup string) error{
		"blank": func(folder, _ string) error { return os.RemoveAll(folder) },
		"restored from a backup": func(folder, backup string) error {
			return errors.Join(os.RemoveAll(folder), os.CopyFS(folder, os.DirFS(backup)))
		},
		"an old image": func(folder, backup string) error {
			return errors.Join(os.RemoveAll(folder), os.Rename(backup+".image", folder))
		},
	} {
		memnet.Run(t, fate, func(t *testing.T) {
			g := newTeam(t, 3)
			first := g.encoder()
			first.more(t, 3)
			viewers := watching(t, g.members[0].Link())
			// Each in turn is stopped and copied. The very folder is put aside, and it goes on with the copy.
			backups := t.TempDir()
			for i, m := range g.members {
				m.stop()
				backup := filepath.Join(backups, fmt.Sprint(i))
				must(0, errors.Join(os.CopyFS(backup, os.DirFS(m.saved.Path)), os.Rename(m.saved.Path, backup+".image"), os.CopyFS(m.saved.Path, os.DirFS(backup))))
				g.start(i)
				g.awaitServing(i)
			}
			first.more(t, 10)
			lost := g.leader()
			g.crash(lost)
			must(0, restore(g.members[lost].saved.Path, filepath.Join(backups, fmt.Sprint(lost))))
			first.more(t, 3)
			g.start(lost)
			g.awaitServing(lost)
			// It must now be one of the two that make a majority.
			g.crash((lost + 1) % 3)
			viewers.wantNoSkip(t, first)
			g.wantUnbroken(first)
		})
	}
}

// No receipt, viewer or tracker says how far the broadcast had got, and the answer to the last request was lost.
func TestASegmentInFlightLeavesNoGapWithNoWitnessButTheGroup(t *testing.T) {
	memnet.Test(t, testASegmentInFlightLeavesNoGapWithNoWitnessButTheGroup)
}

func testASegmentInFlightLeavesNoGapWithNoWitnessButTheGroup(t *testing.T) {
	g := newTeam(t, 3)
	lost := g.leader()
	handInRun(t, g.members[lost], "a", 0, 3)
	g.crash(lost)
	os.RemoveAll(g.members[lost].saved.Path)
	g.start(lost)
	for i, want := range []uint32{3, 4} {
		if got := handInRun(t, g.members[lost], "a", 2+i, 1)[0].Seq; got != want {
			t.Errorf("its segment %d got number %d", 2+i, got)
		}
	}
}

func TestAWholeGroupThatStopsAtOnceGoesOnUnaided(t *testing.T) {
	memnet.Test(t, testAWholeGroupThatStopsAtOnceGoesOnUnaided)
}

func testAWholeGroupThatStopsAtOnceGoesOnUnaided(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 5)
	for i := range g.members {
		g.members[i].Server.fail(errors.New("lost power"))
	}
	var starting sync.WaitGroup
	for i, m := range g.members {
		m.stop()
		starting.Go(func() {
			g.members[i] = startWith(t, g.cfgs[i], Options{machine: func(c *ledger.Config) { c.Boot = "another" }})
		})
	}
	starting.Wait()
	e.more(t, 5)
	g.wantUnbroken(e)
}

func TestALeaderThatIsStoppedHandsOverFirst(t *testing.T) {
	memnet.Test(t, testALeaderThatIsStoppedHandsOverFirst)
}

func testALeaderThatIsStoppedHandsOverFirst(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 2)
	for range 3 {
		was := g.leader()
		g.members[was].stop()
		if heir := seat.Leader(g.members[was].seat.Status()); heir == "" || heir == g.cfgs[was].Member {
			t.Errorf("it stopped while the leader was %q", heir)
		}
		g.start(was)
		g.awaitServing(was)
	}
	g.wantUnbroken(e)
}

func TestASecondEncoderTakesOverAtAnyMember(t *testing.T) {
	memnet.Test(t, testASecondEncoderTakesOverAtAnyMember)
}

func testASecondEncoderTakesOverAtAnyMember(t *testing.T) {
	g := newTeam(t, 3)
	first := g.encoder()
	first.more(t, 2)
	standby := startEncoder(t, g.cfgs[0].Format(), must(g.members[0].folder.Token(folder.IngestTokenFile)), g.cfgs[(g.leader()+1)%3].Admin)
	viewers := watching(t, g.members[0].Link())
	first.stop()
	viewers.wantNoSkip(t, standby)
}

func TestWithNoMajorityNothingIsSignedUntilTheOperatorGoesOnAlone(t *testing.T) {
	memnet.Test(t, testWithNoMajorityNothingIsSignedUntilTheOperatorGoesOnAlone)
}

func testWithNoMajorityNothingIsSignedUntilTheOperatorGoesOnAlone(t *testing.T) {
	g := newTeam(t, 3)
	e := g.encoder()
	e.more(t, 3)
	gone := []string{g.cfgs[1].Member, g.cfgs[2].Member}
	wantRefusal(t, g.client(0), control.Change{Alone: gone}, "still running")
	g.crash(1)
	g.crash(2)
	last := g.members[0]
	await(t, "/healthz says why", func() bool { code, body := last.healthz(); return code == 503 && strings.Contains(body, "no_majority") })
	if problem := last.judge.Now().Problem; !strings.Contains(problem, gone[0]) || !strings.Contains(problem, gone[1]) {
		t.Errorf("the log is told %q", problem)
	}
	used := max(g.members[1].judge.Now().Seq, g.members[2].judge.Now().Seq, last.judge.Now().Seq)
	wantRefusal(t, g.client(0), control.Change{Alone: gone[:1]}, "every other member")
	answered := make(chan error)
	go func() {
		_, err := g.client(0).Change(t.Context(), control.Change{Alone: gone})
		answered <- err
	}()
	<-last.Channel.ctx.Done()
	if err := context.Cause(last.Channel.ctx); !errors.Is(err, control.ErrGoAlone) || last.judge.Now().Seq > used {
		t.Fatalf("it ended with %v, at segment %d of %d", err, last.judge.Now().Seq, used)
	}
	must(0, <-answered)
	g.members[0].Channel = last.slots[0].channel.Load()
	g.members[0].released(t)
	e.more(t, 3)
	if st := g.members[0].seat.Status(); st.Jumped <= used+1 {
		t.Errorf("after %d, it went on with %d", used, st.Jumped)
	}

	// A restart needs no such word, and the others come back one at a time.
	g.members[0].stop()
	g.start(0)
	for _, i := range []int{1, 2} {
		os.RemoveAll(g.members[i].saved.Path)
		g.start(i)
		must(g.client(0).Change(t.Context(), control.Change{Role: control.RoleMember, Add: g.cfgs[i].Member}))
	}
	g.crash(0)
	e.more(t, 3)
}

// An origin that nobody feeds has the same key and name, and reaches the same lone tracker. The real one restarts.
func TestAnIdleSecondOriginTakesNoViewers(t *testing.T) {
	memnet.Test(t, testAnIdleSecondOriginTakesNoViewers)
}

func testAnIdleSecondOriginTakesNoViewers(t *testing.T) {
	cfg, begin := sharedTracker(t)
	cfg.Listen, cfg.Admin, cfg.UDP = ports.Loopback(), ports.Loopback(), "127.0.0.1:0"
	first := start(t, cfg, true)
	begin(first)
	e := startEncoder(t, cfg.Format(), must(first.folder.Token(folder.IngestTokenFile)), cfg.Admin)
	viewers := watching(t, first.Link())

	other := cfg
	other.Data, other.Listen, other.Admin, other.URL = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0", first.public.URL
	second := start(t, other, false)
	await(t, "the second has heard of the broadcast", func() bool { return second.judge.Now().Seq > 0 })
	first.stop()
	time.Sleep(cfg.Format().Delay / 4)
	start(t, cfg, false)
	e.more(t, 2*cfg.Format().Window())
	viewers.wantNoSkip(t, e)
	await(t, "the second has joined the mesh", second.seeding.IsPresent)
	if children := second.seeding.Measure().Children; children > 0 {
		t.Errorf("the second has %d children", children)
	}
	if code, body := second.healthz(); code != 503 {
		t.Errorf("the second's /healthz answers %d %s", code, body)
	}
}
