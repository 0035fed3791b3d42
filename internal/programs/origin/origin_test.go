package origin

import (
	"context"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/node"
	"layermesh/internal/programs/dashboard"
)

var quiet = slog.New(slog.DiscardHandler)

func testConfig(t *testing.T) Config {
	t.Parallel()
	c := DefaultConfig()
	c.Data, c.Listen, c.Admin = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0"
	c.SegmentMs, c.DelayMs, c.LayersKbps = 200, 4000, []int{40, 80}
	return c
}

// running is a server that stops at the end of the test, if not before.
type running struct {
	*Server
	stop func() error
}

func start(t *testing.T, cfg Config, begin bool) running {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	s, err := Start(ctx, cfg, Options{New: begin, Log: quiet})
	if err != nil {
		t.Fatal(err)
	}
	r := running{s, sync.OnceValue(func() error { cancel(); return s.Wait() })}
	t.Cleanup(func() { r.stop() })
	return r
}

func refused(t *testing.T, cfg Config, begin bool, want string) {
	t.Helper()
	if _, err := Start(t.Context(), cfg, Options{New: begin, Log: quiet}); err == nil || !strings.Contains(err.Error(), want) {
		t.Fatalf("got %v, want a refusal that says %q", err, want)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// put hands over one segment from a new encoder.
func (r running) put(t *testing.T, index int) (ingest.Ack, error) {
	c := must(ingest.NewClient(r.admin.url, must(r.folder.token(ingestTokenFile))))
	return c.Put(t.Context(), ingest.Segment{Feed: "test", Index: index, Ready: time.Now(), Layers: make([][]byte, 2)}, "")
}

// insist repeats that while the origin is listening.
func (r running) insist(t *testing.T, index int) ingest.Ack {
	return patiently(func() (ingest.Ack, error) { return r.put(t, index) })
}

func patiently(put func() (ingest.Ack, error)) ingest.Ack {
	for limit := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if ack, err := put(); !ingest.Passing(err) || time.Now().After(limit) {
			return must(ack, err)
		}
	}
}

func get(c *http.Client, url string) (int, string) {
	resp := must(c.Get(url))
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

func TestResumesByDefaultAndBeginsOnlyWhenTold(t *testing.T) {
	cfg := testConfig(t)
	cfg.URL, cfg.SegmentMs, cfg.DelayMs = "https://live.example.org", 1000, 100_000
	first := start(t, cfg, false)
	must(first.put(t, 0))
	refused(t, cfg, false, "another origin is using this folder")
	if err := first.stop(); err != nil {
		t.Fatal(err)
	}

	again := start(t, cfg, false)
	if ack := again.insist(t, 1); ack.Seq != 2 || again.Link().String() != first.Link().String() {
		t.Fatalf("resumed with segment %d at %v", ack.Seq, again.Link())
	}
	again.stop()

	named, reshaped := cfg, cfg
	named.Name, reshaped.LayersKbps = first.Link().Stream.Name, []int{50, 80}
	refused(t, named, true, "has already begun")
	refused(t, reshaped, false, "--new")

	next := start(t, reshaped, true)
	if ack := must(next.put(t, 0)); ack.Seq != 1 || next.Link().Stream.Name == named.Name {
		t.Fatalf("began with segment %d at %v", ack.Seq, next.Link())
	}
}

func TestRestoredBackupReusesNoNumber(t *testing.T) {
	cfg := testConfig(t)
	cfg.SegmentMs, cfg.DelayMs = 500, 60_000
	backup, index := cfg, 0
	backup.Data = filepath.Join(t.TempDir(), "backup")
	// live runs an origin, with a new encoder, for one segment.
	live := func(cfg Config) uint32 {
		s := start(t, cfg, false)
		defer s.stop()
		for range 600 {
			index++
			if ack, err := s.put(t, index); err == nil {
				return ack.Seq
			}
			time.Sleep(50 * time.Millisecond)
		}
		t.Fatal("no segment was taken")
		return 0
	}
	live(cfg)
	if err := os.CopyFS(backup.Data, os.DirFS(cfg.Data)); err != nil {
		t.Fatal(err)
	}
	live(cfg)
	used, restored, next := live(cfg), live(backup), live(backup)
	if used != 3 || restored <= used || next != restored+1 {
		t.Fatalf("after %d, the backup went on with %d and %d", used, restored, next)
	}
}

func TestEmptyFolderWithNoViewerRefusesToBroadcast(t *testing.T) {
	cfg := testConfig(t)
	cfg.Key, cfg.Name, cfg.Synthetic, cfg.RecoverS = filepath.Join(t.TempDir(), "key"), "final", true, 1
	must(CreateKey(cfg.Key))
	s := must(Start(t.Context(), cfg, Options{Log: quiet}))
	if err := s.Wait(); err == nil || !strings.Contains(err.Error(), "--new") || s.announcer.condition().seq != 0 {
		t.Fatalf("got %v after segment %d", err, s.announcer.condition().seq)
	}
}

func TestRecoveredFolderResumesWithoutBeingNamed(t *testing.T) {
	cfg := testConfig(t)
	cfg.Key, cfg.Name = filepath.Join(t.TempDir(), "key"), "final"
	must(CreateKey(cfg.Key))
	recovered := start(t, cfg, false)
	acked := publish.Receipt{Seq: 7, Due: node.Now().Truncate(time.Millisecond)}
	recovered.bearOut(acked)
	patiently(func() (ingest.Ack, error) {
		_, err := recovered.announcer.publish(publish.Handover{ID: "next", Handed: node.Now(), Layers: make([][]byte, 2), Acked: acked})
		return ingest.Ack{}, err
	})
	recovered.stop()

	cfg.Name = ""
	if again := start(t, cfg, false); again.broadcast.Name != "final" || again.announcer.condition().seq != 8 {
		t.Fatalf("went on with %q, after segment %d", again.broadcast.Name, again.announcer.condition().seq)
	}
}

func TestKeyIsNeverOverwrittenOrReplaced(t *testing.T) {
	cfg := testConfig(t)
	start(t, cfg, false).stop()
	path := filepath.Join(cfg.Data, keyFile)
	if _, err := CreateKey(path); err == nil {
		t.Error("the key was overwritten")
	}
	os.WriteFile(path, []byte("-----BEGIN"), 0o600)
	refused(t, cfg, false, "not an Ed25519 key")
	os.Remove(path)
	refused(t, cfg, false, "restore it")
}

func TestDashboardAndIngestAreClosedToThePublic(t *testing.T) {
	s := start(t, testConfig(t), false)
	for _, path := range []string{"/state", "/metrics", "/healthz", ingest.Path} {
		if status, body := get(http.DefaultClient, s.Link().Page+path); status != http.StatusNotFound {
			t.Errorf("the public port answers %s with %q", path, body)
		}
	}
	admin, token := must(s.adminHandler()), must(s.folder.token(adminTokenFile))
	const here, away = "127.0.0.1:999", "192.0.2.1:999"
	for _, c := range []struct {
		from, url, header, value string
		want                     int
	}{
		{here, "http://localhost:8081/", "", "", 401},
		{here, "http://[::1]:8081/metrics", "", "", 401},
		{here, "http://localhost:8081/", "Authorization", "Basic " + base64.StdEncoding.EncodeToString([]byte("anyone:"+token)), 200},
		{here, "http://[::1]:8081/metrics", "Authorization", "Bearer " + token, 200},
		{here, "http://localhost/ingest/", "", "", 401},
		{here, "http://rebound.example/state", "", "", 401},
		{here, "http://localhost/state", "X-Forwarded-For", "192.0.2.1", 401},
		{here, "http://localhost/state", "X-Real-IP", "192.0.2.1", 401},
		{here, "http://localhost/state", "X-Forwarded-Proto", "https", 401},
		{here, "http://localhost/state", "Via", "1.1 proxy", 401},
		{away, "http://localhost/state", "", "", 401},
		{away, "http://origin/state", "Authorization", "Bearer guess", 401},
		{away, "http://origin/metrics", "Authorization", "Bearer " + token, 200},
		{away, "http://origin/ingest/", "Authorization", "Bearer " + token, 401},
		{away, "http://origin/healthz", "", "", 200},
	} {
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", c.url, nil)
		r.RemoteAddr = c.from
		r.Header.Set(c.header, c.value)
		if admin.ServeHTTP(w, r); w.Code != c.want {
			t.Errorf("%+v: got %d", c, w.Code)
		}
	}
	w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "http://127.0.0.1:8081/state", nil)
	r.RemoteAddr, r.ProtoMinor = here, 0
	if admin.ServeHTTP(w, r); w.Code != 401 {
		t.Errorf("a request as nginx passes it on by default got %d", w.Code)
	}
}

func TestTLS(t *testing.T) {
	cfg, donor := testConfig(t), httptest.NewTLSServer(nil) // for its certificate, and a client that trusts it
	defer donor.Close()
	pair := donor.TLS.Certificates[0]
	cfg.TLSCert, cfg.TLSKey = filepath.Join(cfg.Data, "cert.pem"), filepath.Join(cfg.Data, "key.pem")
	refused(t, cfg, false, "tls_cert")
	os.WriteFile(cfg.TLSCert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600)
	os.WriteFile(cfg.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(pair.PrivateKey))}), 0o600)

	page := start(t, cfg, false).Link().Page
	if status, _ := get(donor.Client(), page); status != http.StatusOK || !strings.HasPrefix(page, "https://") {
		t.Errorf("%s answers %d", page, status)
	}
}

// cache is an outlet with no viewers.
type cache []stream.Segment

func (s *cache) announce(seg stream.Segment, _ bool)                    { *s = append(*s, seg) }
func (s *cache) audience() ([]*stream.Manifest, *stream.Manifest, bool) { return nil, nil, false }

func TestFullDiskShowsInTheHealthCheckUntilItIsMended(t *testing.T) {
	format, disk, out := stream.Format{Segment: time.Minute, Delay: time.Minute, Ladder: []int{1}}, &store.Mem{}, cache{}
	cfg := publish.Config{Key: must(CreateKey(filepath.Join(t.TempDir(), "key"))), Format: format, New: true}
	s := &Server{announcer: newAnnouncer(must(publish.Open(node.Now(), cfg, disk)), quiet)}
	s.announcer.resume(&out)
	for _, step := range []struct {
		capacity, health, announced int
		status                      dashboard.Status
		err                         error
	}{{1, 503, 0, dashboard.Failing, store.ErrNoSpace}, {0, 200, 1, dashboard.OnAir, nil}} {
		disk.Capacity = step.capacity
		_, err := s.announcer.publish(publish.Handover{ID: "first", Handed: node.Now(), Layers: [][]byte{{1}}})
		w := httptest.NewRecorder()
		s.health(w, nil)
		if !errors.Is(err, step.err) || w.Code != step.health || len(out) != step.announced || s.announcer.condition().status != step.status {
			t.Errorf("%+v: got %v, %d %s with %d announced", step, err, w.Code, w.Body, len(out))
		}
	}
}
