package relay

import (
	"crypto/ed25519"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/settings"
)

// The listed relay has one place, and no setting but the link. Of two that are not listed, the operator has named one's key.
func TestTheOriginCountsEachViewerAtItsRelaysOnce(t *testing.T) {
	memnet.Test(t, testTheOriginCountsEachViewerAtItsRelaysOnce)
}

func testTheOriginCountsEachViewerAtItsRelaysOnce(t *testing.T) {
	port := memnet.Listen(t)
	public, key, _ := ed25519.GenerateKey(nil)
	c := settings.Default()
	c.Data, c.Listen, c.Admin, c.Synthetic, c.LayersKbps = t.TempDir(), "127.0.0.1:0", ports.Loopback(), true, []int{100, 200}
	c.Relays, c.RelayKeys = []string{"http://" + port.Addr().String()}, []string{dashboard.KeyText(public)}
	o := must(origin.Start(t.Context(), c, origin.Options{Log: quiet}))
	t.Cleanup(func() { o.Wait() })
	run := func(key ed25519.PrivateKey) *Relay {
		r := must(Start(Config{Link: o.Link(), Key: key, Upload: 0.25 * mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
		t.Cleanup(r.Close)
		return r
	}
	listed := run(nil)
	go httpd.Serve(t.Context(), httpd.NewGate(port, listed.Limits(), quiet), listed, quiet)
	run(key)
	run(nil) // a stranger, who counts as one viewer

	get := func(address string) string {
		reply := must(http.Get(address))
		defer reply.Body.Close()
		return string(must(io.ReadAll(reply.Body)))
	}
	awaitMetrics := func(lines ...string) {
		t.Helper()
		await(t, strings.Join(lines, ", "), func() bool {
			metrics := get("http://:" + folder.ReadAdminToken(c.Data) + "@" + c.Admin + "/metrics")
			for _, line := range lines {
				if !strings.Contains(metrics, "\nlayermesh_"+line+"\n") {
					return false
				}
			}
			return true
		})
	}
	awaitMetrics("relays 2", "audience 1", `verdict{level="good"} 1`)
	for range 3 {
		join(t, o.Link())
	}
	awaitMetrics("audience 4", "relay_children 1", "relay_queued 2", "base_on_time_ratio 0.5", `problem{cause="relays_full"} 1`)

	var h Health
	if json.Unmarshal([]byte(get(c.Relays[0]+"/healthz")), &h); h.Key == "" || h.Addr != 0 || h.Tag == o.Link().TagText() {
		t.Errorf("/healthz must give the key, and no address in the mesh or of the video: %+v", h)
	}
}

func TestARelayReportsToTheOriginAndNeverToALoneTracker(t *testing.T) {
	memnet.Test(t, testARelayReportsToTheOriginAndNeverToALoneTracker)
}

func testARelayReportsToTheOriginAndNeverToALoneTracker(t *testing.T) {
	lone := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if http.NotFound(w, r); r.Method == http.MethodPost {
			t.Error("the tracker was sent a report")
		}
	}))
	defer lone.Close()
	var reports atomic.Int32
	member := memnet.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == dashboard.ReportPath {
			reports.Add(1)
		}
		http.NotFound(w, r)
	}))
	defer member.Close()
	link := streamlink.Link{Stream: archiveID, Trackers: []string{lone.URL}, Lone: true}
	r := must(Start(Config{Link: link, Upload: mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	defer r.Close()
	_, stranger, _ := ed25519.GenerateKey(nil)
	for _, invitation := range []string{dashboard.Invite(stranger, link.TagText(), lone.URL), dashboard.Invite(archiveKey, link.TagText(), member.URL)} {
		visit := httptest.NewRequest(http.MethodGet, "/healthz", nil)
		visit.Header.Set(dashboard.InvitationHeader, invitation)
		r.ServeHTTP(httptest.NewRecorder(), visit)
	}
	await(t, "two rounds of reports", func() bool { return reports.Load() >= 2 })
}

func TestARelayRestartsAfterEveryServerInItsLinkHasBeenReplaced(t *testing.T) {
	memnet.Test(t, testARelayRestartsAfterEveryServerInItsLinkHasBeenReplaced)
}

func testARelayRestartsAfterEveryServerInItsLinkHasBeenReplaced(t *testing.T) {
	link, file := broadcast(t), filepath.Join(t.TempDir(), "trackers")
	for _, tracker := range []string{link.Trackers[0], "http://" + ports.Loopback()} {
		old := link
		old.Trackers = []string{tracker}
		r := must(Start(Config{Link: old, TrackersFile: file, Upload: mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
		await(t, "the relay to have the stream", func() bool { return r.Health().OK })
		r.Close()
	}
}
