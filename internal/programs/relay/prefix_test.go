package relay

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/ports"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
)

func TestARelayUnderAPathSendsItsProxyBackToThatPath(t *testing.T) {
	link := streamlink.Link{Stream: archiveID, Trackers: []string{"http://" + ports.Loopback()}}
	r := must(Start(Config{Link: link, Address: "https://example.org/relay/", Upload: mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	defer r.Close()
	w, req := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, link.HLSPath()+"1.m3u8", nil)
	req.Header.Set("X-Forwarded-For", "203.0.113.9")
	if r.ServeHTTP(w, req); w.Header().Get("X-Accel-Redirect") != "/relay"+req.URL.Path+"?last-resort=1" {
		t.Errorf("nginx is sent to %q", w.Header().Get("X-Accel-Redirect"))
	}
}
