package port

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

// Such a proxy's requests are the same, to the byte, as those that come through the operator's own tunnel, and here it has the same user.
func TestAProxyThatLeavesNoSignDoesNotOpenTheDashboard(t *testing.T) {
	admin := httptest.NewServer(OperatorsOnly("token", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	defer admin.Close()
	proxy := httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(must(url.Parse(admin.URL))) }}
	w := httptest.NewRecorder()
	if proxy.ServeHTTP(w, httptest.NewRequest("GET", "http://live.example.org/metrics", nil)); w.Code != http.StatusUnauthorized {
		t.Errorf("a stranger with no token got %d", w.Code)
	}
}

func TestOnlyWhatSeemsLocalPassesTheAdminPortsQueue(t *testing.T) {
	request := func(host string, change func(*http.Request)) bool {
		r := httptest.NewRequest("GET", "http://"+host+"/healthz", nil)
		r.RemoteAddr = "127.0.0.1:999"
		change(r)
		return isLocal(r)
	}
	asItIs := func(*http.Request) {}
	if !request("localhost:8081", asItIs) || !request("[::1]:8081", asItIs) || request("rebound.example", asItIs) {
		t.Error("the host is misjudged")
	}
	if request("localhost", func(r *http.Request) { r.ProtoMinor = 0 }) || request("localhost", func(r *http.Request) { r.RemoteAddr = "192.0.2.1:999" }) {
		t.Error("nginx, or another machine, passes for local")
	}
	for _, sign := range []string{"X-Forwarded-For", "X-Forwarded-Proto", "X-Real-IP", "Forwarded", "Via"} {
		if request("localhost", func(r *http.Request) { r.Header.Set(sign, "x") }) {
			t.Errorf("a request with %s passes for local", sign)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
