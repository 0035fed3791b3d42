package relay

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
)

func TestAPageMayAskARelayWithItsOwnHeaders(t *testing.T) {
	memnet.Test(t, testAPageMayAskARelayWithItsOwnHeaders)
}

func testAPageMayAskARelayWithItsOwnHeaders(t *testing.T) {
	link := streamlink.Link{Stream: archiveID, Trackers: []string{"http://127.0.0.1:1"}}
	r := must(Start(Config{Link: link, Upload: mesh.Mbps, Network: rtc.Config{Listen: "127.0.0.1:0"}}, quiet))
	defer r.Close()
	for _, path := range []string{link.HLSPath() + "live.m3u8", r.source.objects.Folder() + "now", r.source.objects.PastFolder() + "1.manifest"} {
		w, req := httptest.NewRecorder(), httptest.NewRequest(http.MethodOptions, path, nil)
		req.Header.Set("Access-Control-Request-Headers", "cmcd-request")
		r.ServeHTTP(w, req)
		if h := w.Header(); w.Code != http.StatusNoContent || h.Get("Access-Control-Allow-Origin") != "*" || !strings.Contains(h.Get("Access-Control-Allow-Headers"), "*") {
			t.Errorf("%s gave %d, with %v", path, w.Code, h)
		}
	}
}
