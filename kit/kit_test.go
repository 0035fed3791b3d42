package kit_test

import (
	"crypto/ed25519"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/ticket"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
	"layermesh/internal/video/clip"
	"layermesh/kit"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// broadcast runs an origin until the test ends. Unless it is synthetic, it shows the clip at 1 Mbps.
func broadcast(t *testing.T, change func(*settings.Config)) streamlink.Link {
	c, quiet, ctx := settings.Default(), slog.New(slog.DiscardHandler), t.Context()
	c.Data, c.Listen, c.Admin, c.LayersKbps, c.DelayMs = t.TempDir(), "127.0.0.1:0", ports.Loopback(), []int{200, 300, 500}, 4000
	change(&c)
	o := must(origin.Start(ctx, c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	if c.Synthetic {
		return o.Link()
	}
	feed := ingest.NewFeed(must(ingest.NewClient("http://"+c.Admin, must(ingest.ReadToken(filepath.Join(c.Data, "ingest.token"))))), quiet)
	go feed.Run(ctx)
	go func() {
		for n, second := 0, time.Tick(time.Second); ctx.Err() == nil; n++ {
			feed.Add(clip.Segment(n, c.LayersKbps))
			<-second
		}
	}()
	return o.Link()
}

func usual(*settings.Config) {}

func session(t *testing.T, link streamlink.Link) *kit.Session {
	s := must(kit.NewSession(link.String()))
	t.Cleanup(s.Stop)
	return s
}

// await has a limit that no busy machine reaches.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			pprof.Lookup("goroutine").WriteTo(t.Output(), 1)
			t.Fatal("gave up waiting until " + what)
		}
	}
}

func playsOn(t *testing.T, s *kit.Session, segments int) {
	t.Helper()
	from := s.Status().Played
	await(t, "it plays", func() bool { return s.Status().Played >= from+segments })
}

var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// get asks as a web page would.
func get(address string) (*http.Response, string) {
	request := must(http.NewRequest("GET", address, nil))
	request.Header.Set("Origin", "https://app.example.org")
	reply := must(client.Do(request))
	defer reply.Body.Close()
	return reply, string(must(io.ReadAll(reply.Body)))
}

func TestOnlyWhoeverIsToldTheAddressCanPlay(t *testing.T) {
	s := session(t, broadcast(t, usual))
	address := must(url.Parse(must(s.Start())))
	if address.Hostname() != "127.0.0.1" || must(s.Start()) != address.String() {
		t.Errorf("it serves at %s, and then at %s", address, must(s.Start()))
	}
	reply, playlist := get(address.String())
	lines := strings.Fields(playlist)
	segment := must(address.Parse(lines[len(lines)-1]))
	if _, video := get(segment.String()); !strings.Contains(video, "moof") || reply.Header.Get("Access-Control-Allow-Origin") == "" {
		t.Errorf("a web view cannot play %s, of:\n%s", segment, playlist)
	}
	folder := filepath.Dir(address.Path)
	for _, guess := range []string{"/", "/live.m3u8", "/0.m4s", folder[:len(folder)-1] + "/live.m3u8", strings.ToLower(address.Path)} {
		if reply, _ := get("http://" + address.Host + guess); reply.StatusCode != http.StatusNotFound || reply.Header.Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s gives %s, with %v", guess, reply.Status, reply.Header)
		}
	}
	s.Stop()
	if _, err := client.Get(address.String()); err == nil || s.Status().State != kit.StateStopped {
		t.Errorf("it still serves, or is %s", s.Status().State)
	}
	if again := must(s.Start()); strings.Contains(again, folder) {
		t.Error("the secret was used again")
	}
}

func TestItSharesOnlyWhileItHasConsent(t *testing.T) {
	link := broadcast(t, func(c *settings.Config) { c.UploadMbps = 3 }) // too little for all four
	s, others := session(t, link), []*kit.Session{session(t, link), session(t, link), session(t, link)}
	must(s.Start())
	playsOn(t, s, 1)
	for _, other := range others {
		other.SetConsent(true)
		must(other.Start())
	}
	for _, other := range others {
		playsOn(t, other, 2)
	}
	if got := s.Status(); got.SharedBytes != 0 || got.Children != 0 {
		t.Fatalf("with no consent: %+v", got)
	}

	s.SetConsent(true)
	for _, other := range others {
		other.SetConsent(false)
	}
	await(t, "it shares", func() bool { return s.Status().SharedBytes > 0 })

	s.SetConsent(false)
	playsOn(t, s, 2) // so that the status is from after that
	shared := s.Status().SharedBytes
	playsOn(t, s, 4)
	if got := s.Status(); got.SharedBytes != shared || got.Children != 0 {
		t.Errorf("it had shared %d bytes when consent was withdrawn, and now: %+v", shared, got)
	}
}

func TestItsLimitsHoldFromWhenTheyAreSet(t *testing.T) {
	link := broadcast(t, func(c *settings.Config) { c.UploadMbps = 3 })
	s := session(t, link)
	s.SetConsent(true)
	must(s.Start())
	await(t, "it has every layer", func() bool { return s.Status().Kbps > 700 })
	for range 3 {
		must(session(t, link).Start())
	}
	await(t, "it shares", func() bool { return s.Status().SharedBytes > 0 })

	const kbps = 200
	if err := errors.Join(s.SetUploadKbps(kbps), s.SetQualityKbps(250)); err != nil {
		t.Fatal(err)
	}
	began := time.Now()
	playsOn(t, s, 2)
	before := s.Status().SentBytes
	playsOn(t, s, 8)
	if sent, allowed := s.Status().SentBytes-before, kbps*125*time.Since(began).Seconds(); float64(sent) > allowed {
		t.Errorf("it sent %d bytes, and was allowed %.0f", sent, allowed)
	}
	await(t, "it has only the base", func() bool { return s.Status().Kbps > 0 && s.Status().Kbps < 350 })
}

type site func(broadcast, key string) (string, error)

func (s site) Ticket(broadcast, key string) (string, error) { return s(broadcast, key) }

func TestItTakesTicketsFromTheApp(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	s := session(t, broadcast(t, func(c *settings.Config) { c.TicketIssuer = ticket.KeyText(public) }))
	if _, err := s.Start(); err == nil || !strings.Contains(err.Error(), "SetTickets") {
		t.Fatalf("with no way to get one: %v", err)
	}
	var paid atomic.Bool
	s.SetTickets(site(func(broadcast, key string) (string, error) {
		if !paid.Load() {
			return "", errors.New("please subscribe")
		}
		holder, _ := streamlink.ParseKey(key)
		return ticket.Issuer{Key: private, Audience: broadcast}.Ticket(holder, time.Now().Add(time.Hour)), nil
	}))
	must(s.Start())
	await(t, "it passes on the refusal", func() bool { return strings.Contains(s.Status().TicketProblem, "Please subscribe") })
	paid.Store(true)
	playsOn(t, s, 2)
	if got := s.Status(); got.Ticket != "valid" {
		t.Errorf("%+v", got)
	}
}

type listener func(*kit.Status)

func (l listener) OnStatus(s *kit.Status) { l(s) }

func TestAListenerMayStopIt(t *testing.T) {
	s, stopped := session(t, broadcast(t, usual)), new(atomic.Bool)
	s.SetListener(listener(func(got *kit.Status) {
		if got.State == kit.StateStopped && got.Played > 0 {
			stopped.Store(true)
		} else if got.Played > 0 {
			s.Stop()
		}
	}))
	must(s.Start())
	await(t, "it is told that it has stopped", stopped.Load)
}

func TestItSaysWhyItCannotPlay(t *testing.T) {
	if _, err := kit.NewSession("final"); err == nil {
		t.Error("that is no link")
	}
	s := session(t, broadcast(t, func(c *settings.Config) { c.Synthetic = true }))
	if s.SetUploadKbps(-1) == nil || s.SetUploadKbps(kit.LeastUploadKbps-1) == nil || s.SetQualityKbps(-1) == nil {
		t.Error("it took a limit that it cannot keep")
	}
	first := must(s.Start())
	await(t, "it fails", func() bool { return s.Status().State == kit.StateFailed })
	if got := s.Status(); !strings.Contains(got.Message, "synthetic") || must(s.Start()) == first {
		t.Errorf("it cannot be started again, or does not say why: %+v", got)
	}
}

// The origin is in this process too, so this also waits for it to forget the viewers.
func TestStoppingLeavesNothingBehind(t *testing.T) {
	s := session(t, broadcast(t, usual))
	s.SetConsent(true)
	s.SetListener(listener(func(*kit.Status) {}))
	held := func() (goroutines, files int) {
		open, _ := os.ReadDir("/proc/self/fd") // on Linux
		return runtime.NumGoroutine(), len(open)
	}
	get(must(s.Start()))
	s.Stop()
	goroutines, files := held() // with whatever the origin keeps for good, once it has had a viewer
	for n := range 40 {
		if address := must(s.Start()); n%8 == 0 {
			get(address)
		} else {
			time.Sleep(time.Duration(n) * time.Millisecond) // to stop at each step of joining
		}
		s.Stop()
	}
	await(t, "it has let go", func() bool {
		g, f := held()
		return g <= goroutines && f <= files
	})
}
