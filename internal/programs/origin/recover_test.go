package origin

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http/httputil"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/watch"
)

// pictures is a viewer's output that passes on the number of each segment played.
type pictures chan uint32

func (c pictures) Status(mesh.Time, watch.Status) error { return nil }

func (c pictures) Play(_ mesh.Time, p peer.Play) error {
	if p.Layers > 0 {
		c <- p.Seq
	}
	return nil
}

// after waits for a picture later than the given segment.
func (c pictures) after(t *testing.T, seq uint32) uint32 {
	t.Helper()
	for timeout := time.After(time.Minute); ; {
		select {
		case played := <-c:
			if played > seq {
				return played
			}
		case <-timeout:
			t.Fatalf("nothing was played after segment %d", seq)
		}
	}
}

func TestBlankDiskCatchesUpFromAViewerWhoHasGoneOffAir(t *testing.T) {
	memnet.Test(t, testBlankDiskCatchesUpFromAViewerWhoHasGoneOffAir)
}

func testBlankDiskCatchesUpFromAViewerWhoHasGoneOffAir(t *testing.T) {
	cfg := testConfig(t)
	cfg.Key, cfg.Name, cfg.Synthetic = filepath.Join(t.TempDir(), "key"), "final", true
	must(folder.CreateSigningKey(cfg.Key))

	// The link names a proxy, so that it outlasts the first origin's port.
	var backend atomic.Value
	front := memnet.NewServer(t, &httputil.ReverseProxy{
		Rewrite:  func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", backend.Load().(string) },
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0),
	})
	t.Cleanup(front.Close)
	cfg.URL = front.URL
	first := start(t, cfg, true)
	backend.Store(first.public.Addr().String())

	played, left := make(pictures, 1000), make(chan error)
	go func() {
		left <- watch.Run(t.Context(), watch.Config{Link: first.Link(), Network: rtc.Config{Listen: "127.0.0.1:0"}, Outputs: []watch.Output{played}})
	}()
	t.Cleanup(func() { <-left })
	played.after(t, 0)
	first.stop()
	used := first.judge.Now().Seq
	time.Sleep(cfg.Format().Delay + time.Second)

	cfg.Data = t.TempDir()
	second := start(t, cfg, false)
	backend.Store(second.public.Addr().String())
	t.Logf("after %d, the viewer went on with %d", used, played.after(t, used))
	second.stop()
	for _, path := range must(filepath.Glob(filepath.Join(second.saved.Path, "*.video"))) {
		if filepath.Base(path) < fmt.Sprintf("%010d", used+1) {
			t.Errorf("the number of %s was used again", path)
		}
	}
}

// With no group, what was acknowledged comes back from the encoder, and then the numbers jump.
func TestALostDiskTakesBackWhatTheEncoderKeptAndThenJumps(t *testing.T) {
	memnet.Test(t, testALostDiskTakesBackWhatTheEncoderKeptAndThenJumps)
}

func testALostDiskTakesBackWhatTheEncoderKeptAndThenJumps(t *testing.T) {
	cfg := testConfig(t)
	cfg.Key, cfg.Name, cfg.Admin, cfg.DelayMs = filepath.Join(t.TempDir(), "key"), "final", ports.Loopback(), 12_000
	must(folder.CreateSigningKey(cfg.Key))
	first := start(t, cfg, true)
	e := startEncoder(t, cfg.Format(), must(first.folder.Token(folder.IngestTokenFile)), cfg.Admin)
	e.more(t, 5)
	first.stop()
	used := first.judge.Now().Seq

	cfg.Data = t.TempDir()
	os.WriteFile(filepath.Join(cfg.Data, folder.IngestTokenFile), must(first.folder.Read(folder.IngestTokenFile)), 0o600)
	second := start(t, cfg, false).found(t).released(t)
	await(t, "it is on air", func() bool { return second.judge.Now().Status == dashboard.OnAir })
	second.stop()
	for _, path := range must(filepath.Glob(filepath.Join(first.saved.Path, "*.video")))[:used] {
		if again, _ := os.ReadFile(filepath.Join(second.saved.Path, filepath.Base(path))); !bytes.Equal(again, must(os.ReadFile(path))) {
			t.Errorf("%s did not come back", filepath.Base(path))
		}
	}
	if jumped := second.seat.Status().Jumped; jumped <= used+1 {
		t.Errorf("after %d, it went on with %d", used, jumped)
	}
	cfg.Name = ""
	if again := start(t, cfg, false); again.broadcast.Name != "final" || !again.seat.Status().Serving {
		t.Errorf("the folder resumes %q, with %v", again.broadcast.Name, again.seat.Status().Problem)
	}
}
