package origin

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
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

	"layermesh/internal/lab/memnet"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

var quiet = slog.New(slog.DiscardHandler)

func testConfig(t *testing.T) settings.Config {
	memnet.Parallel(t)
	c := settings.Default()
	c.Data, c.Listen, c.Admin = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0"
	c.SegmentMs, c.DelayMs, c.LayersKbps = 200, 4000, []int{40, 80}
	return c
}

// running is a server that stops at the end of the test, if not before.
type running struct {
	*Server
	*Channel
	cfg  settings.Config
	stop func() error
}

func start(t *testing.T, cfg settings.Config, begin bool) running {
	t.Helper()
	return startWith(t, cfg, Options{New: begin})
}

func startWith(t *testing.T, cfg settings.Config, o Options) running {
	t.Helper()
	r := startAny(t, cfg, o)
	r.Channel = r.slots[0].channel.Load()
	r.cfg = r.Channel.cfg
	return r
}

// startAny is for a server whose first channel may not run.
func startAny(t *testing.T, cfg settings.Config, o Options) running {
	t.Helper()
	o.Log = cmp.Or(o.Log, quiet)
	ctx, cancel := context.WithCancel(t.Context())
	s, err := Start(ctx, cfg, o)
	if err != nil {
		t.Fatal(err)
	}
	r := running{Server: s, stop: sync.OnceValue(func() error { cancel(); return s.Wait() })}
	t.Cleanup(func() { r.stop() })
	return r
}

func refused(t *testing.T, cfg settings.Config, begin bool, want string) {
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
	return r.encoder().Put(t.Context(), segment(index, 2), "")
}

// insist repeats that while the origin says to wait.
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

// await waits for a condition, with a limit that no busy machine reaches.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("gave up waiting until " + what)
		}
	}
}

// health returns the status and body of /healthz.
func (r running) healthz() (int, string) { return get(http.DefaultClient, r.admin.URL+"/healthz") }

func get(c *http.Client, url string) (int, string) {
	resp := must(c.Get(url))
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

func TestResumesByDefaultAndBeginsOnlyWhenTold(t *testing.T) {
	memnet.Test(t, testResumesByDefaultAndBeginsOnlyWhenTold)
}

func testResumesByDefaultAndBeginsOnlyWhenTold(t *testing.T) {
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

func TestEmptyFolderWithNoViewerRefusesToBroadcast(t *testing.T) {
	memnet.Test(t, testEmptyFolderWithNoViewerRefusesToBroadcast)
}

func testEmptyFolderWithNoViewerRefusesToBroadcast(t *testing.T) {
	cfg := testConfig(t)
	cfg.Key, cfg.Name, cfg.Synthetic, cfg.RecoverS = filepath.Join(t.TempDir(), "key"), "final", true, 1
	must(folder.CreateSigningKey(cfg.Key))
	s := must(Start(t.Context(), cfg, Options{Log: quiet}))
	c := s.slots[0].channel.Load()
	if err := s.Wait(); err == nil || !strings.Contains(err.Error(), "--new") || c.judge.Now().Seq != 0 {
		t.Fatalf("got %v after segment %d", err, c.judge.Now().Seq)
	}
}

func TestKeyIsNeverOverwrittenOrReplaced(t *testing.T) {
	memnet.Test(t, testKeyIsNeverOverwrittenOrReplaced)
}

func testKeyIsNeverOverwrittenOrReplaced(t *testing.T) {
	cfg := testConfig(t)
	start(t, cfg, false).stop()
	path := filepath.Join(cfg.Data, folder.KeyFile)
	if _, err := folder.CreateKey(path); err == nil {
		t.Error("the key was overwritten")
	}
	os.WriteFile(path, []byte("-----BEGIN"), 0o600)
	refused(t, cfg, false, "not an Ed25519 key")
	os.Remove(path)
	refused(t, cfg, false, "restore it")
}

func TestDashboardAndIngestAreClosedToThePublic(t *testing.T) {
	memnet.Test(t, testDashboardAndIngestAreClosedToThePublic)
}

func testDashboardAndIngestAreClosedToThePublic(t *testing.T) {
	s := start(t, testConfig(t), false)
	for _, path := range []string{"/state", "/metrics", "/healthz", control.GroupPath, ingest.Path} {
		if status, body := get(http.DefaultClient, s.Link().Page+path); status != http.StatusNotFound {
			t.Errorf("the public port answers %s with %q", path, body)
		}
	}
	ingestToken, token, _ := s.folder.Tokens()
	admin := s.forOperator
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
		{here, "http://localhost/group", "", "", 401},
		{here, "http://localhost/group", "Authorization", "Bearer " + ingestToken, 401},
		{here, "http://localhost/group", "Authorization", "Bearer " + token, 200},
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
