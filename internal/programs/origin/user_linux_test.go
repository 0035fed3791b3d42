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
