package origin

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"layermesh/internal/lab/known"
)

// Such a proxy's requests are the same, to the byte, as those that come through the operator's own tunnel, and here it has the same user.
func TestAProxyThatLeavesNoSignDoesNotOpenTheDashboard(t *testing.T) {
	if known.Bug(t, "K45", `with no token got 200`) {
		return
	}
	admin := httptest.NewServer(operatorsOnly("token", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	defer admin.Close()
	proxy := httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(must(url.Parse(admin.URL))) }}
	w := httptest.NewRecorder()
	if proxy.ServeHTTP(w, httptest.NewRequest("GET", "http://live.example.org/metrics", nil)); w.Code != http.StatusUnauthorized {
		t.Errorf("a stranger with no token got %d", w.Code)
	}
}
