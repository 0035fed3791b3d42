package origin

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"syscall"
	"testing"
)

func TestAProxyOfAnotherUserDoesNotOpenTheDashboard(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give a socket to another user")
	}
	admin := httptest.NewServer(operatorsOnly("token", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})))
	defer admin.Close()
	const nobody = 65534
	for _, c := range []struct {
		user  int
		token string
		want  int
	}{{0, "", 200}, {nobody, "", 401}, {nobody, "token", 200}} {
		dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(fd uintptr) { syscall.Fchown(int(fd), c.user, -1) })
		}}
		proxy := httputil.ReverseProxy{
			Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(must(url.Parse(admin.URL))) },
			Transport: &http.Transport{DialContext: dialer.DialContext},
		}
		w, r := httptest.NewRecorder(), httptest.NewRequest("GET", "http://live.example.org/metrics", nil)
		r.SetBasicAuth("anyone", c.token)
		if proxy.ServeHTTP(w, r); w.Code != c.want {
			t.Errorf("%+v: got %d", c, w.Code)
		}
	}
}

// This needs no privilege, since it is the origin that is said to have another user.
func TestTheKernelSaysWhoseAConnectionIs(t *testing.T) {
	admin := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if own := os.Geteuid(); !mayBeFrom(own, r) || mayBeFrom(own+1, r) {
			t.Error("the request is not known to be this user's alone")
		}
		r = r.Clone(r.Context())
		r.RemoteAddr = "127.0.0.1:1"
		w := httptest.NewRecorder()
		if operatorsOnly("token", http.NotFoundHandler()).ServeHTTP(w, r); w.Code != http.StatusUnauthorized {
			t.Errorf("a connection that the kernel does not know got %d", w.Code)
		}
	}))
	defer admin.Close()
	must(http.Get(admin.URL)).Body.Close()
}
