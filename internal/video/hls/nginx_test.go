//go:build relay

package hls

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/core/stream"
)

// behindNginx returns a site that is the guide's nginx, some way from two servers.
func behindNginx(t *testing.T, a, b site) site {
	var addresses []string
	for _, s := range []site{a, b} {
		s.InTouch.Store(true)
		web := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(60 * time.Millisecond)
			s.mux.ServeHTTP(w, r)
		}))
		t.Cleanup(web.Close)
		addresses = append(addresses, web.Listener.Addr().String())
	}
	free := must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	own, dir := free.Addr().String(), t.TempDir()
	_, config, _ := strings.Cut(string(must(os.ReadFile("../../../docs/relays.md"))), "```nginx")
	config, _, _ = strings.Cut(config, "```")
	config = strings.NewReplacer("/var/cache/nginx/hls", "cache", "relay1.example.org:443", addresses[0], "relay2.example.org:443", addresses[1],
		"server {", "server { listen "+own+";").Replace(config)
	const around = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {} http { access_log off;
		client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t; %s }`
	if err := os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, "user root; "+around, config), 0o600); err != nil {
		t.Fatal(err)
	}
	nginx := exec.Command("nginx", "-e", "stderr", "-p", dir, "-c", "nginx.conf")
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { nginx.Process.Kill(); nginx.Wait() })
	for range 200 {
		if c, err := net.Dial("tcp", own); err == nil {
			c.Close()
			break
		}
		time.Sleep(50 * time.Millisecond)
	}
	return site{url: "http://" + own + "/hls/"}
}

// nginx lets those who ask for what it cannot cache through one at a time, for up to 5 s.
func TestRelayLastResortKeepsNoCrowdWaiting(t *testing.T) {
	a, b := newSite(t, 1, 1, 0, 1, 0, 0), newSite(t, 1, 1, 0, 1, 0, 0)
	cache := behindNginx(t, a, b)
	for _, name := range []string{"1/" + a.name(2), "1.m3u8"} {
		var crowd sync.WaitGroup
		began := time.Now()
		for range 100 {
			crowd.Go(func() {
				if resp, _ := cache.get(name); resp.StatusCode != 200 {
					t.Error(name, resp.Status)
				}
			})
		}
		if crowd.Wait(); time.Since(began) > 4*time.Second {
			t.Error(name, "took", time.Since(began))
		}
	}
}

func TestRelayPlaylistGoesOnThroughGapsAndOutlastsAnOutage(t *testing.T) {
	a, b := newSite(t, 1, 1, 1), newSite(t, 1, 1, 1)
	cache := behindNginx(t, a, b)
	cache.get("1.m3u8")
	for _, s := range []site{a, b} {
		s.Add(4, stream.Segment{}, 0)
	}
	for _, inTouch := range []bool{true, false} {
		a.InTouch.Store(inTouch)
		b.InTouch.Store(inTouch)
		time.Sleep(2500 * time.Millisecond)
		if resp, body := cache.get("1.m3u8"); !strings.Contains(string(body), a.name(4)) {
			t.Errorf("in touch is %v: %s\n%s", inTouch, resp.Status, body)
		}
	}
}

func TestRelayThatIsFrozenIsLeftOutUnlessItAloneHasASegment(t *testing.T) {
	frozen, well := newSite(t, 1, 1, 1, 1), newSite(t, 1, 1, 0, 1)
	thaw, awake := make(chan struct{}), frozen.mux
	frozen.mux = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-thaw:
			awake.ServeHTTP(w, r)
		case <-time.After(10 * time.Second):
		}
	})
	cache, began := behindNginx(t, frozen, well), time.Now()
	for i := range 6 {
		cache.get(fmt.Sprint("1.m3u8?", i))
	}
	if close(thaw); time.Since(began) > 8*time.Second {
		t.Error("six playlists took", time.Since(began))
	}
	if resp, _ := cache.get("1/" + well.name(2)); !strings.HasSuffix(resp.Request.URL.Path, frozen.kept[1].renditions[0].name) {
		t.Error("it was sent to", resp.Request.URL)
	}
}

func TestRelayPrivatePlaylistOutlastsAnOutage(t *testing.T) {
	a, b := newSite(t, 1, 1, 1), newSite(t, 1, 1, 1)
	cache := behindNginx(t, a, b)
	for _, s := range []site{a, b} {
		s.Admit, s.addedAt = admitGood, s.addedAt.Add(-time.Minute)
		s.InTouch.Store(false)
	}
	for range 4 { // after the first, nginx has left both out
		if resp, body := cache.get("1.m3u8?token=good"); !strings.Contains(string(body), a.name(2)) {
			t.Error(resp.Status)
		}
	}
	if resp, _ := cache.get("1.m3u8"); resp.StatusCode != 403 {
		t.Error("with no token:", resp.Status)
	}
}

// Once both have refused, nginx leaves them out, and fails in another way than by their 503.
func TestRelayPlaylistGoesOnThroughGapsThoughNginxHasLeftBothRelaysOut(t *testing.T) {
	a, b := newSite(t, 1, 1, 1), newSite(t, 1, 1, 1)
	cache := behindNginx(t, a, b)
	cache.get("1.m3u8")
	for _, s := range []site{a, b} {
		s.Add(4, stream.Segment{}, 0)
	}
	cache.get("1.m3u8?uncached")
	time.Sleep(2500 * time.Millisecond)
	if resp, body := cache.get("1.m3u8"); !strings.Contains(string(body), a.name(4)) {
		t.Errorf("%s\n%s", resp.Status, body)
	}
}
