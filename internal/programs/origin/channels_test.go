package origin

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/programme"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/lineup"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/library"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/origin/shelf"
	"layermesh/internal/programs/origin/tally"
	"layermesh/internal/programs/relay"
	"layermesh/internal/programs/replica"
	"layermesh/internal/programs/watch"
)

type table = map[string]any

// withChannels returns settings with a table for each name, and ports that outlast a restart.
func withChannels(t *testing.T, names ...string) settings.Config {
	cfg := testConfig(t)
	cfg.Listen, cfg.Admin = ports.Loopback(), ports.Loopback()
	for _, name := range names {
		cfg.Tables = append(cfg.Tables, table{"name": name})
	}
	return cfg
}

// on returns the same server as one of its channels, once that is running and has its link.
func (r running) on(t *testing.T, name string) running {
	t.Helper()
	await(t, name+" is running", func() bool {
		r.Channel = r.named(name).channel.Load()
		return r.Channel != nil && r.tender.Text() != "" && r.named(name).isLinked()
	})
	r.cfg = r.Channel.cfg
	return r
}

// feed starts an encoder for a channel of some members.
func feed(t *testing.T, name string, members ...settings.Config) *encoder {
	var admins []string
	for _, cfg := range members {
		admins = append(admins, cfg.Admin+lineup.Path(name))
	}
	return startEncoder(t, must(members[0].Channel(name)).Format(), must(folder.Peek(members[0].Data).Token(folder.IngestTokenFile)), admins...)
}

func (r running) ask(path string) (int, string) {
	return get(http.DefaultClient, strings.Replace(r.admin.URL, "//", "//me:"+folder.ReadAdminToken(r.home.Path)+"@", 1)+path)
}

func order(t *testing.T, cfg settings.Config, name string, o control.Order) dashboard.Listing {
	return must(must(control.NewClient(must(cfg.Channel(name)), "")).Order(t.Context(), o))
}

func TestTwoMatchesRunAtOnce(t *testing.T) { memnet.Test(t, testTwoMatchesRunAtOnce) }

func testTwoMatchesRunAtOnce(t *testing.T) {
	cfg := withChannels(t, "north", "south")
	cfg.Tables[1]["layers_kbps"] = []int{50, 60, 70}
	s := start(t, cfg, false)
	north, south := s.on(t, "north").tender.Link(), s.on(t, "south").tender.Link()
	if !north.Stream.Key.Equal(south.Stream.Key) || north.Stream.Tag() == south.Stream.Tag() || lineup.NameOf(south) != "south" {
		t.Fatalf("the links are %v and %v", north, south)
	}
	order(t, cfg, "north", control.Order{Action: programme.Start, Title: "Derby"})
	first := feed(t, "north", cfg)
	first.more(t, 10)
	order(t, cfg, "south", control.Order{Action: programme.Start, Title: "Replay"})
	second := feed(t, "south", cfg)
	forNorth, forSouth := watching(t, north), watching(t, south)
	forNorth.wantNoSkip(t, first)
	order(t, cfg, "north", control.Order{Action: programme.End})
	forSouth.wantNoSkip(t, second)

	for path, wants := range map[string][]string{
		"/metrics":                  {`layermesh_status{channel="north",status="off_air"} 1`, `layermesh_status{channel="south",status="on_air"} 1`},
		"/channels/south/metrics":   {`layermesh_status{status="on_air"} 1`},
		"/healthz":                  {`"north":{"status":"off_air"`, `"south":{"status":"on_air"`},
		"/channels/north/lineup":    {`"name":"north"`, `"match":"Replay"`},
		"/":                         {"lineup.js"},
		"/channels/south/programme": {"Replay"},
		"/programme":                {"give --channel with one of: north, south"},
		"/channels/east/programme":  {`not running a channel "east"`},
	} {
		for _, want := range wants {
			if _, body := s.ask(path); !strings.Contains(body, want) {
				t.Errorf("%s lacks %s: %.300s", path, want, body)
			}
		}
	}
	for _, path := range []string{"/metrics", "/lineup", "/programme", "/channels/south/state", "/channels/east/state", "/channels/south/lineup"} {
		if status, _ := get(http.DefaultClient, s.admin.URL+path); status != http.StatusUnauthorized {
			t.Errorf("a stranger is answered %d at %s", status, path)
		}
	}
	scraper := must(ingest.ReadToken(filepath.Join(cfg.Data, folder.MetricsTokenFile)))
	for request, want := range map[string]int{
		"GET /metrics": 200, "GET /channels/south/metrics": 200, "POST /channels/south/metrics": 401, "GET /": 401, "GET /lineup": 401,
		"GET /channels/south/state": 401, "GET /channels/south/programme": 401, "PATCH /channels/south/programme": 401, "PATCH /channels/south/group": 401,
		"GET /channels/south/archive/metrics": 401, "PUT /channels/south" + ingest.Path + "metrics": 401,
	} {
		method, path, _ := strings.Cut(request, " ")
		r := must(http.NewRequestWithContext(t.Context(), method, s.admin.URL+path, nil))
		r.Header.Set("Authorization", "Bearer "+scraper)
		answer := must(http.DefaultClient.Do(r))
		if answer.Body.Close(); answer.StatusCode != want {
			t.Errorf("%s with the token for metrics got %d", request, answer.StatusCode)
		}
	}
	_, err := must(ingest.NewClient(s.admin.URL, must(s.home.Token(folder.IngestTokenFile)))).Format(t.Context())
	if err == nil || ingest.Passing(err) || !strings.Contains(err.Error(), "--channel") {
		t.Errorf("an encoder that names no channel got %v", err)
	}
	if _, bare := get(http.DefaultClient, s.public.URL+streamlink.LinkPath); bare != north.String() {
		t.Errorf("the bare address plays %s", bare)
	}
	// One CDN fetches from one address.
	if status, _ := get(http.DefaultClient, s.public.URL+shelf.CDNPath(s.broadcast.Key)+s.on(t, "south").shelf.Folder()+objects.NowName); status != http.StatusOK {
		t.Errorf("the CDN is answered %d for the second channel", status)
	}

	first.stop()
	second.stop()
	s.stop()
	for name, want := range map[string]struct {
		title  string
		layers int
	}{"north": {"Derby", 2}, "south": {"Replay", 3}} {
		own := must(cfg.Channel(name))
		kept := must(library.OpenArchive(t.Context(), own, "", ""))
		match := must(kept.Match(0))
		if seg := must(kept.Read(t.Context(), match.First)); match.Title != want.title || match.First != 1 || len(seg.Sizes) != want.layers {
			t.Errorf("%s has kept %+v, in %d layers", name, match, len(seg.Sizes))
		}
		if sum := must(tally.Summarise(t.Context(), own, "", "", 0)); !strings.Contains(sum.Heading(), want.title) {
			t.Errorf("%s sums up %s", name, sum.Heading())
		}
	}
}

// failing reports whether a channel's /healthz gives a cause.
func (r running) failing(name, cause string) func() bool {
	return func() bool {
		status, body := r.ask(lineup.Path(name) + "/healthz")
		return status == http.StatusServiceUnavailable && strings.Contains(body, cause)
	}
}

func TestAFaultInOneChannelLeavesTheOtherAlone(t *testing.T) {
	for fault, strike := range map[string]func(t *testing.T, cfg settings.Config, s running, e *encoder){
		"its encoder stops": func(t *testing.T, _ settings.Config, s running, e *encoder) {
			e.stop()
			await(t, "it has no feed", func() bool { return s.judge.Now().Status == dashboard.NoFeed })
		},
		"its disk fails": func(t *testing.T, _ settings.Config, s running, _ *encoder) {
			obstacle := filepath.Join(s.saved.Path, "ledger.draft")
			await(t, "the obstacle is in place", func() bool { return os.MkdirAll(filepath.Join(obstacle, "x"), 0o700) == nil })
			await(t, "it says so", s.failing("second", "disk"))
		},
		"it stops, and its folder is unusable for a time": func(t *testing.T, _ settings.Config, s running, e *encoder) {
			link, aside := s.tender.Text(), s.folder.Path+".aside"
			s.Channel.fail(errors.New("crashed"))
			await(t, "it is down", func() bool { return s.named("second").failure() != nil })
			must(0, errors.Join(os.Rename(s.folder.Path, aside), os.WriteFile(s.folder.Path, nil, 0o600)))
			await(t, "the dashboard says why", func() bool {
				_, body := s.ask("/channels/second/state")
				return strings.Contains(body, "cannot use the data folder")
			})
			if _, body := s.ask("/metrics"); !s.failing("second", "stopped")() || !strings.Contains(body, `layermesh_status{channel="second",status="failing"} 1`) {
				t.Error("monitors are not told")
			}
			must(0, errors.Join(os.Remove(s.folder.Path), os.Rename(aside, s.folder.Path)))
			if again := s.on(t, "second").tender.Text(); again != link {
				t.Errorf("it came back as %s", again)
			}
			e.more(t, 3)
		},
		"its tripwire finds a second origin": func(t *testing.T, _ settings.Config, s running, _ *encoder) {
			st := s.seat.Status()
			ahead := stream.Heading{Seq: st.Last.Seq + 50, Due: st.Last.Due + 50*st.Format.Segment, Format: st.Format}
			await(t, "it says so", func() bool {
				s.seat.Witness(&stream.Manifest{Heading: ahead})
				return s.failing("second", "rival")()
			})
		},
	} {
		memnet.Run(t, fault, func(t *testing.T) {
			cfg := withChannels(t, "main", "second")
			s := start(t, cfg, false)
			spared, struck := feed(t, "main", cfg), feed(t, "second", cfg)
			viewers := watching(t, s.Link())
			watching(t, s.on(t, "second").tender.Link())
			strike(t, cfg, s.on(t, "second"), struck)
			spared.more(t, 2*cfg.Format().Window())
			viewers.wantNoSkip(t, spared)
			if status, body := s.ask("/channels/main/healthz"); status != http.StatusOK || s.named("main").channel.Load() != s.Channel {
				t.Errorf("the other says %s", body)
			}
		})
	}
}

func TestAnOriginStartsIfAnyChannelCan(t *testing.T) {
	memnet.Test(t, testAnOriginStartsIfAnyChannelCan)
}

func testAnOriginStartsIfAnyChannelCan(t *testing.T) {
	cfg := withChannels(t, "first", "second")
	start(t, cfg, false).stop()
	damage := func(name string) {
		must(0, os.WriteFile(filepath.Join(must(cfg.Channel(name)).Data, folder.CurrentFile), []byte("../"), 0o600))
	}
	damage("second")
	s := start(t, cfg, false)
	if _, body := s.ask("/channels/second/programme"); !strings.Contains(body, "is damaged") {
		t.Errorf("a command is told %s", body)
	}
	if status, _ := get(http.DefaultClient, s.public.URL+"/channels/second"); status != http.StatusOK {
		t.Errorf("its page is answered %d", status)
	}
	s.stop()
	damage("first")
	refused(t, cfg, false, "no other channel is running")
	refused(t, cfg, true, "name it with --channel: first, second")
	must(0, os.Remove(filepath.Join(cfg.Data, folder.KeyFile)))
	must(0, os.RemoveAll(must(cfg.Channel("first")).Data))
	refused(t, cfg, false, "cannot read the signing key")
}

func TestAddingOrRemovingAChannelLosesNothing(t *testing.T) {
	memnet.Test(t, testAddingOrRemovingAChannelLosesNothing)
}

func testAddingOrRemovingAChannelLosesNothing(t *testing.T) {
	one := withChannels(t)
	both := one
	both.Tables = []table{{"name": "second"}}
	s := start(t, one, false)
	link, old := s.Link().String(), startEncoder(t, one.Format(), must(s.home.Token(folder.IngestTokenFile)), one.Admin)
	old.more(t, 3)
	s.stop()

	s = start(t, both, false)
	second, e := s.on(t, "second").tender.Text(), feed(t, "second", both)
	old.more(t, 3) // which still names no channel
	e.more(t, 3)
	e.stop()
	s.stop()

	s = start(t, one, false)
	old.more(t, 3)
	if _, body := s.ask("/metrics"); s.Link().String() != link || strings.Contains(body, "channel=") {
		t.Errorf("alone again, it has the link %v, or labelled metrics", s.Link())
	}
	wantEvery(t, must(library.OpenFolder(t.Context(), must(folder.Pick(one, true, "second")), "")), uint32(len(e.acked())))
	s.stop()

	s = startWith(t, both, Options{})
	if again := s.on(t, "second").tender.Text(); again != second {
		t.Errorf("the second came back as %s", again)
	}
	s.stop()
	s = startWith(t, both, Options{New: true, Channel: "second"})
	if s.on(t, "second").tender.Text() == second || s.Link().String() != link {
		t.Error("--new began the wrong one")
	}
	old.more(t, 3)
	(&team{T: t}).wantUnbroken(old)
}

// layers is a viewer that shares nothing, and notes what it last played.
type layers struct{ atomic.Int32 }

func (*layers) Status(mesh.Time, watch.Status) error { return nil }

func (l *layers) Play(_ mesh.Time, p peer.Play) error {
	l.Store(int32(p.Layers))
	return nil
}

func leech(t *testing.T, link streamlink.Link, n int) (all []*layers) {
	var viewers sync.WaitGroup
	for range n {
		l := new(layers)
		all = append(all, l)
		viewers.Go(func() {
			watch.Run(t.Context(), watch.Config{Link: link, Network: rtc.Config{Listen: "127.0.0.1:0"}, Peer: peer.Config{Upload: -1}, Outputs: []watch.Output{l}})
		})
	}
	t.Cleanup(viewers.Wait)
	return all
}

func allPlay(viewers []*layers, n int32) func() bool {
	return func() bool { return !slices.ContainsFunc(viewers, func(l *layers) bool { return l.Load() < n }) }
}

func TestChannelsShareOneUpload(t *testing.T) { memnet.Test(t, testChannelsShareOneUpload) }

func testChannelsShareOneUpload(t *testing.T) {
	cfg := withChannels(t, "busy", "quiet")
	cfg.SegmentMs, cfg.LayersKbps, cfg.UploadMbps = 1000, []int{100, 200}, 4
	s := start(t, cfg, false)
	busy, quiet := s.on(t, "busy"), s.on(t, "quiet")
	mbps := func(r running) float64 { return r.seeding.Measure().Upload / mesh.Mbps }
	feed(t, "busy", cfg)
	await(t, "one borrows what the other has no use for", allPlay(leech(t, busy.tender.Link(), 8), 2))
	if mbps(busy) < 3 {
		t.Errorf("with the other idle, it has %v Mbps", mbps(busy))
	}

	feed(t, "quiet", cfg)
	few := leech(t, quiet.tender.Link(), 3)
	await(t, "the other has it back", allPlay(few, 2))
	var rush sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer rush.Wait()
	defer stop()
	for range 20 {
		rush.Go(func() {
			for ctx.Err() == nil {
				if reply, err := http.Get(s.public.URL + "/channels/busy/"); err == nil {
					io.Copy(io.Discard, reply.Body)
					reply.Body.Close()
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}
	sent := func() int64 { return busy.seeding.Measure().Sent + quiet.seeding.Measure().Sent }
	const span = 20
	before := sent()
	for range span {
		time.Sleep(time.Second)
		if sum := mbps(busy) + mbps(quiet); sum > 1.001*cfg.UploadMbps || !allPlay(few, 2)() {
			t.Fatalf("in a rush on one, they may send %v and %v Mbps, and the other's viewers play %v", mbps(busy), mbps(quiet), few[0].Load())
		}
	}
	if got := float64(sent()-before) / span / mesh.Mbps; got > cfg.UploadMbps || got < 0.75*cfg.UploadMbps {
		t.Errorf("together they sent %v Mbps", got)
	}
}

// carry serves a tracker or relay that is given one link, and returns how to stop it.
func carry(t *testing.T, address string, link streamlink.Link, start func(string, streamlink.Link) (lineup.Service, error)) (stop func()) {
	c := must(lineup.Carry("server", []streamlink.Link{link}, start, quiet))
	ctx, cancel := context.WithCancel(t.Context())
	l, done := must(host.Listen(address)), make(chan struct{})
	go func() {
		defer close(done)
		httpd.Serve(ctx, l, c, quiet)
	}()
	stop = sync.OnceFunc(func() { cancel(); <-done; c.Close() })
	t.Cleanup(stop)
	return stop
}

func TestAGroupATrackerAndARelayCarryEveryChannel(t *testing.T) {
	memnet.Test(t, testAGroupATrackerAndARelayCarryEveryChannel)
}

func testAGroupATrackerAndARelayCarryEveryChannel(t *testing.T) {
	g, base, tracker, relayAt := &team{T: t}, withChannels(t, "main", "second", "third"), ports.Loopback(), ports.Loopback()
	base.Trackers, base.Relays = []string{"http://" + tracker}, []string{"http://" + relayAt}
	base.SegmentMs = 1000
	g.begin(base, 3, nil)
	// The others are begun beside the running group.
	for _, name := range []string{"second", "third"} {
		await(t, "it waits for a name", g.members[0].failing(name, "stopped"))
		must(folder.NewGroup(g.cfgs[0], name))
	}
	var secrets bytes.Buffer
	must(0, folder.Export(g.cfgs[0], &secrets))
	for _, cfg := range g.cfgs[1:] {
		must(folder.Import(cfg, bytes.NewReader(secrets.Bytes())))
	}

	link := g.members[0].Link()
	carry(t, tracker, link, func(_ string, link streamlink.Link) (lineup.Service, error) {
		return replica.New(link, 10*mesh.Mbps, quiet), nil
	})
	relays := must(relay.NewHost(relay.Config{Upload: 10 * mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	t.Cleanup(relays.Close)
	carry(t, relayAt, link, func(_ string, link streamlink.Link) (lineup.Service, error) {
		return relays.Carry(relay.Stream{Link: link}, quiet), nil
	})
	encoders, viewers := map[string]*encoder{}, map[string]*audience{}
	for _, name := range base.ChannelNames() {
		encoders[name] = feed(t, name, g.cfgs...)
		own := g.members[1].on(t, name).tender.Link()
		await(t, "the tracker has "+name, func() bool {
			status, _ := get(http.DefaultClient, "http://"+tracker+lineup.Path(name)+"/healthz")
			return status == http.StatusOK
		})
		await(t, "the relay has "+name+" from the mesh", func() bool {
			var h relay.Health
			_, body := get(http.DefaultClient, "http://"+relayAt+lineup.Path(name)+"/healthz")
			return json.Unmarshal([]byte(body), &h) == nil && h.OK && h.Parents > 0 && h.Tag == dashboard.Veil(own.TagText())
		})
		if status, _ := get(http.DefaultClient, "http://"+relayAt+objects.Names{Tag: own.Stream.Tag()}.Folder(objects.Manifest)+objects.NowName); status != http.StatusOK {
			t.Errorf("a CDN is answered %d for %s", status, name)
		}
		own.Trackers, own.Members = own.Trackers[len(g.members):], 0 // so they can come only by the lone one
		viewers[name] = watching(t, own)
	}
	if _, body := get(http.DefaultClient, "http://"+relayAt+"/channels/second/healthz"); strings.Contains(body, "second._") {
		t.Errorf("anyone can read a channel's link off %s", body)
	}
	g.crash(g.leader())
	for name, e := range encoders {
		e.more(t, 2*base.Format().Window())
		viewers[name].wantNoSkip(t, e)
	}
	for _, e := range encoders {
		(&team{T: t}).wantUnbroken(e)
	}
}

func TestARetiredRelayDoesNotComeBackWithANewChannel(t *testing.T) {
	memnet.Test(t, testARetiredRelayDoesNotComeBackWithANewChannel)
}

func testARetiredRelayDoesNotComeBackWithANewChannel(t *testing.T) {
	cfg, retired, added := withChannels(t), newTenant(t).URL, newTenant(t).URL
	cfg.Relays = []string{retired}
	s := start(t, cfg, false)
	s.changeRelays(t, retired, added)
	await(t, "the folder has noted that", func() bool { return s.folder.Has(folder.CommandedFile) })
	s.stop()
	cfg.Tables = []table{{"name": "second"}}
	second := start(t, cfg, false).on(t, "second")
	if got := second.tender.Link().Relays; !slices.Equal(got, []string{added + "/channels/second/"}) {
		t.Errorf("the new channel lists %v", got)
	}
	second.changeRelays(t, added, "")
	await(t, "a command needs only the relay's own address", func() bool { return len(second.tender.Link().Relays) == 0 })
}

func TestAChannelThatKeepsFailingToBeginLeavesNoFolders(t *testing.T) {
	memnet.Test(t, testAChannelThatKeepsFailingToBeginLeavesNoFolders)
}

func testAChannelThatKeepsFailingToBeginLeavesNoFolders(t *testing.T) {
	cfg := withChannels(t, "first", "second")
	cfg.Tables[1]["ticket_issuer"] = "not a key"
	s := start(t, cfg, false)
	time.Sleep(10 * restartAfter)
	s.stop()
	if left, _ := os.ReadDir(filepath.Join(must(cfg.Channel("second")).Data, folder.BroadcastsDir)); len(left) > 0 {
		t.Errorf("it has left %d", len(left))
	}
}
