package doctor

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/programs/relay"
	"layermesh/internal/programs/replica"
)

func someSettings(t *testing.T) settings.Config {
	t.Parallel()
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.LayersKbps = t.TempDir(), "127.0.0.1:0", ports.Loopback(), []int{40}
	return c
}

func broadcast(t *testing.T, cfg settings.Config) streamlink.Link {
	o := must(origin.Start(t.Context(), cfg, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	return o.Link()
}

func serve(t *testing.T, h http.Handler) string {
	server := httptest.NewServer(h)
	t.Cleanup(server.Close)
	return server.URL
}

// within ends a check that would wait for ever.
func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

func TestAnOriginBeforeAndAfterItStarts(t *testing.T) {
	cfg := someSettings(t)
	topic := func(topic string) []Finding {
		return answers(t, ForOrigin(t.Context(), cfg, "ffmpeg", func(l streamlink.Link) []Check { return ForLink(l, nil) }), topic)
	}
	want(t, topic("origin")[0], Warn, "not running")
	want(t, topic("ports")[2], OK, cfg.Admin+" is free")
	want(t, topic("certificate")[0], Warn, "Set host")

	broadcast(t, cfg)
	want(t, topic("origin")[0], Warn, "no feed")
	want(t, topic("ports")[0], OK, "the origin has")
	want(t, topic("clock")[1], OK, "agrees")
	want(t, topic("tracker")[0], OK, "WebRTC connected")
	want(t, topic("relay")[0], Warn, "there is none")

	os.Remove(filepath.Join(cfg.Data, "link"))
	want(t, topic("tracker")[0], Fail, "cannot read the link")
	cfg.DelayMs = 1
	want(t, topic("origin")[0], Fail, "delay_ms")
}

func TestAnOriginThatCannotStartIsFailed(t *testing.T) {
	good := someSettings(t)
	ctx, stop := context.WithCancel(t.Context())
	good.Synthetic = true // until its first segment, a broadcast may change its delay
	o := must(origin.Start(ctx, good, origin.Options{Log: quiet}))
	awaitFinding(t, good, "origin", OK, "on air")
	stop()
	o.Wait()
	verdict := func(cfg settings.Config) Finding {
		return answers(t, ForOrigin(t.Context(), cfg, "ffmpeg", nil), "origin")[0]
	}
	want(t, verdict(good), Warn, "not running")
	for words, spoil := range map[string]func(*settings.Config){
		"check url":     func(c *settings.Config) { c.URL = "live.example.org" },
		"trackers":      func(c *settings.Config) { c.Trackers = []string{"tracker1.example.org"} },
		"check relays":  func(c *settings.Config) { c.Relays = []string{"relay1.example.org"} },
		"ticket_issuer": func(c *settings.Config) { c.TicketIssuer = "cut-short" },
		"no-such.key":   func(c *settings.Config) { c.Key = "no-such.key" },
		"must be 8000":  func(c *settings.Config) { c.DelayMs = 6000 },
	} {
		cfg := good
		spoil(&cfg)
		want(t, verdict(cfg), Fail, words)
	}
	os.WriteFile(filepath.Join(good.Data, "origin.key"), []byte("corrupt"), 0o600)
	want(t, verdict(good), Fail, "origin.key")
}

func TestARunningOriginWhoseCertificatesFilesAreBrokenIsFailed(t *testing.T) {
	cfg := someSettings(t)
	broadcast(t, cfg)
	cfg.TLSCert = filepath.Join(t.TempDir(), "renewed.pem")
	cfg.TLSKey = cfg.TLSCert
	os.WriteFile(cfg.TLSCert, []byte("cut short"), 0o600)
	found := answers(t, ForOrigin(t.Context(), cfg, "ffmpeg", func(streamlink.Link) []Check { return nil }), "certificate")
	if len(found) == 0 {
		t.Fatal("they were not looked at")
	}
	want(t, found[0], Fail, "matching pair")
}

func TestWhatOnlyRootMayUseIsFound(t *testing.T) {
	cfg := someSettings(t)
	broadcast(t, cfg)
	rootOwns := func(name string) (Finding, bool) {
		return checkOwners(cfg, func(path string) (uint32, bool) {
			if filepath.Base(path) == name {
				return 0, true
			}
			return 999, true
		}, anyGroup)
	}
	if f, found := rootOwns("nothing"); found {
		t.Errorf("got %+v", f)
	}
	for name, verdict := range map[string]Verdict{"origin.key": Fail, "ingest.token": Fail, "broadcasts": Fail, "lock": Fail, filepath.Base(cfg.Data): Warn} {
		f, _ := rootOwns(name)
		want(t, f, verdict, name)
	}
	current := must(os.ReadFile(filepath.Join(cfg.Data, "current")))
	f, _ := rootOwns(strings.TrimSpace(string(current)))
	if want(t, f, Fail, "chown -R 999 "); !strings.HasSuffix(f.Remedy, filepath.Base(cfg.Data)) {
		t.Errorf("one command does not mend it all: %s", f.Remedy)
	}
}

func TestWhatAnOriginSaysOfItself(t *testing.T) {
	ask := func(status int, metrics string) localOrigin {
		address := serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { http.Error(w, metrics, status) }))
		o, _ := findOrigin(t.Context(), settings.Config{Admin: address[len("http://"):]})
		return o
	}
	o := ask(200, "layermesh_status{status=\"failing\"} 0\nlayermesh_status{status=\"on_air\"} 1\nprocess_max_fds 1.048576e+06")
	if want(t, o.finding, OK, "on air"); o.files != 1<<20 {
		t.Errorf("it may open %d files", o.files)
	}
	want(t, ask(200, `layermesh_status{status="failing"} 1`).finding, Fail, "journalctl")
	want(t, ask(401, "").finding, Warn, "sudo")
	want(t, ask(404, "some other program").finding, Warn, "not running")
}

func TestTrackers(t *testing.T) {
	cfg := someSettings(t)
	link := broadcast(t, cfg)
	unlisted := replica.New(link, mesh.Mbps, quiet)
	defer unlisted.Close()
	link.Trackers = append(link.Trackers, "http://"+ports.Loopback(), serve(t, http.NotFoundHandler()), serve(t, unlisted))
	want(t, checkTracker(within(t, time.Minute), link, 0, nil), OK, "introduced")
	want(t, checkTracker(t.Context(), link, 1, nil), Fail, "refused")
	want(t, checkTracker(t.Context(), link, 2, nil), Fail, "passes WebSockets")
	want(t, checkTracker(within(t, 2*time.Second), link, 3, nil), Fail, link.Trackers[3])

	// packaging/test-deb blocks UDP in earnest.
	want(t, joining{diagnosis: transport.NoPath}.judge("it"), Fail, "UDP port")
	want(t, joining{diagnosis: transport.NoOrigin}.judge("it"), Fail, "lists it in trackers")
	want(t, joining{diagnosis: transport.OlderTracker}.judge("it"), Fail, "same release")
	want(t, joining{diagnosis: transport.BadTicket}.judge("it"), Fail, "about tickets")
	want(t, joining{ticket: ticket.Status{State: ticket.Lacking, Message: "Pay first."}}.judge("it"), Fail, "Pay first.")
}

func TestAParentWithNothingIsNoSignOfTheOrigin(t *testing.T) {
	var j joining
	if j.joined(peer.Stats{}, true) || j.joined(peer.Stats{Parents: 1}, false) {
		t.Error("it has joined")
	}
	want(t, j.judge("it"), Fail, "UDP port")
}

func TestATrackerThatWantsATicket(t *testing.T) {
	cfg := someSettings(t)
	public, key, _ := ed25519.GenerateKey(nil)
	cfg.TicketIssuer = ticket.KeyText(public)
	link := broadcast(t, cfg)
	issuer := ticket.Issuer{Key: key, Audience: ticket.RuleOf(link).Audience}
	want(t, checkTracker(t.Context(), link, 0, nil), Warn, "--ticket-key")
	want(t, checkTracker(within(t, time.Minute), link, 0, issuer.Source()), OK, "introduced")
	refuse := func(ticket.Request) (string, error) { return "", errors.New("pay first") }
	want(t, checkTracker(within(t, 2*time.Second), link, 0, refuse), Fail, link.Trackers[0])
}

func TestRelays(t *testing.T) {
	cfg := someSettings(t)
	cfg.Synthetic = true
	link := broadcast(t, cfg)
	start := func(link streamlink.Link) *relay.Relay {
		r := must(relay.Start(relay.Config{Link: link, Upload: 10 * mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
		t.Cleanup(r.Close)
		return r
	}
	cutOff := link
	cutOff.Trackers = []string{"http://" + ports.Loopback()}
	good := start(link)
	for ctx := within(t, time.Minute); !good.Health().OK && ctx.Err() == nil; {
		time.Sleep(50 * time.Millisecond)
	}
	objectsOnly := http.NewServeMux()
	objectsOnly.Handle("/objects/", good)
	link.Relays = []string{serve(t, good), "http://" + ports.Loopback(), serve(t, start(cutOff)), serve(t, objectsOnly)}
	found := answers(t, ForLink(link, nil), "relay")
	want(t, found[0], OK, "has the stream")
	want(t, found[1], Fail, "refused")
	want(t, found[2], Fail, "does not have the stream")
	want(t, found[3], Warn, "/healthz")
	rehearsal := link
	rehearsal.Stream.Key, _, _ = ed25519.GenerateKey(nil)
	want(t, checkRelay(t.Context(), rehearsal, 0), Fail, "another key")
	link.Stream.Name = "replay"
	want(t, checkRelay(t.Context(), link, 0), Fail, "another key or name")
	judge := func(h relay.Health) Finding {
		h.OK, h.Tag = true, dashboard.Veil(link.TagText())
		return judgeRelay("it", link, h)
	}
	want(t, judge(relay.Health{TicketProblem: "Pay first."}), Fail, "--ticket-url")
	want(t, judge(relay.Health{Places: 1, Relay: dashboard.Relay{Queued: 3}}), Warn, "3 waiting")
	want(t, judge(relay.Health{}), Fail, "no place")
}

func TestAServersClock(t *testing.T) {
	check := func(ahead time.Duration) Finding {
		return compareClock(t.Context(), serve(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", time.Now().Add(ahead).UTC().Format(http.TimeFormat))
		})))
	}
	want(t, check(0), OK, "agrees")
	want(t, check(time.Hour), Fail, "time server")
	want(t, check(-time.Minute), Fail, "time server")
	want(t, compareClock(t.Context(), "http://"+ports.Loopback()), Warn, "did not tell")
}

func TestPage(t *testing.T) {
	want(t, checkPage(t.Context(), serve(t, http.FileServer(http.Dir(t.TempDir())))), OK, "is there")
	want(t, checkPage(t.Context(), serve(t, http.NotFoundHandler())), Fail, "404")
}

func TestACertificateInAFolderThatOnlyRootMayEnterIsFound(t *testing.T) {
	cfg := someSettings(t)
	broadcast(t, cfg)
	archive, live := filepath.Join(t.TempDir(), "archive"), t.TempDir()
	cfg.TLSCert = filepath.Join(live, "cert.pem")
	if err := errors.Join(os.Mkdir(archive, 0o700), os.WriteFile(filepath.Join(archive, "1.pem"), nil, 0o644), os.Symlink(filepath.Join(archive, "1.pem"), cfg.TLSCert), os.Chmod(live, 0o700)); err != nil {
		t.Fatal(err)
	}
	for _, shut := range []string{live, archive} {
		f, _ := checkOwners(cfg, func(path string) (uint32, bool) {
			if filepath.Base(path) == filepath.Base(shut) {
				return 0, true
			}
			return 999, true
		}, anyGroup)
		want(t, f, Fail, "may not enter")
	}
}

func TestAnOriginThatRootRunsInAnothersFolderIsNotFailed(t *testing.T) {
	cfg := someSettings(t)
	broadcast(t, cfg)
	f, _ := checkOwners(cfg, func(path string) (uint32, bool) {
		if filepath.Base(path) == "origin.key" {
			return 0, true
		}
		return 999, true
	}, anyGroup)
	if err := os.WriteFile(filepath.Join(must(filepath.Glob(filepath.Join(cfg.Data, "broadcasts", "*")))[0], "1-1.seg"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	want(t, f, Fail, "origin.key")
	want(t, excuseRoot(f, cfg, func(string) (uint32, bool) { return 0, true }), Warn, "running as root")
	want(t, excuseRoot(f, cfg, func(string) (uint32, bool) { return 999, true }), Fail, "origin.key")
}
