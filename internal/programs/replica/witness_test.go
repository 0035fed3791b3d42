package replica

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/objects"
	"layermesh/internal/network/ports"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/settings"
)

func TestATrackerShowsTheSignedListToAnOriginThatHasLostIt(t *testing.T) {
	t.Parallel()
	tracker, c, log := httptest.NewUnstartedServer(nil), settings.Default(), slog.New(slog.DiscardHandler)
	c.Data, c.Listen, c.Admin, c.Synthetic = t.TempDir(), "127.0.0.1:0", "127.0.0.1:0", true
	relay := ports.Loopback()
	c.Trackers, c.Relays = []string{"http://" + tracker.Listener.Addr().String()}, []string{"http://" + relay}
	o, err := origin.Start(t.Context(), c, origin.Options{Log: log})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { o.Wait() })
	r := New(o.Link(), mesh.Mbps, log)
	tracker.Config.Handler = r
	tracker.Start()
	t.Cleanup(tracker.Close)
	t.Cleanup(r.Close)
	now := objects.Names{Tag: o.Link().Stream.Tag()}.Folder(objects.Manifest) + objects.NowName
	for limit := time.Now().Add(20 * time.Second); time.Now().Before(limit); time.Sleep(50 * time.Millisecond) {
		w := httptest.NewRecorder()
		if r.ServeHTTP(w, httptest.NewRequest(http.MethodGet, now, nil)); bytes.Contains(w.Body.Bytes(), []byte(relay)) {
			return
		}
	}
	t.Error("its news never names the relay")
}
