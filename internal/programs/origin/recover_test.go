package origin

import (
	"log/slog"
	"net/http/httptest"
	"net/http/httputil"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer"
	"layermesh/internal/ledger/publish"
	"layermesh/internal/ledger/store"
	"layermesh/internal/network/rtc"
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
	cfg := testConfig(t)
	cfg.Key, cfg.Name, cfg.Synthetic = filepath.Join(t.TempDir(), "key"), "final", true
	must(CreateKey(cfg.Key))

	// The link names a proxy, so that it outlasts the first origin's port.
	var backend atomic.Value
	front := httptest.NewServer(&httputil.ReverseProxy{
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
	used := first.announcer.condition().seq
	time.Sleep(cfg.Format().Delay + time.Second)

	cfg.Data = t.TempDir()
	second := start(t, cfg, false)
	backend.Store(second.public.Addr().String())
	t.Logf("after %d, the viewer went on with %d", used, played.after(t, used))
	second.stop()
	for _, seg := range must(must(publish.Open(0, second.broadcast, openDir(t, cfg))).Saved(0)) {
		if seg.Seq <= used {
			t.Errorf("number %d was used again", seg.Seq)
		}
	}
}

func openDir(t *testing.T, cfg Config) *store.Dir {
	dir := must(store.OpenDir(filepath.Join(cfg.Data, broadcastsDir, cfg.Name)))
	t.Cleanup(func() { dir.Close() })
	return dir
}
