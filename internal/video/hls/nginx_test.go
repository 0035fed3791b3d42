//go:build relay

package hls

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/network/ports"
)

// behindNginx returns a site that is the guide's nginx, some way from two servers.
func behindNginx(t *testing.T, a, b site) site {
	var addresses []string
	for _, s := range []site{a, b} {
		web := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(60 * time.Millisecond)
			s.handler.ServeHTTP(w, r)
		}))
		t.Cleanup(web.Close)
		addresses = append(addresses, web.Listener.Addr().String())
	}
	own, dir := ports.Loopback(), t.TempDir()
	_, config, _ := strings.Cut(string(must(os.ReadFile("../../../docs/operators/relays.md"))), "```nginx")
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
	return site{handler: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: own})}
}

// nginx lets those who ask for what it cannot cache through one at a time, for up to 5 s.
func TestRelayLastResortKeepsNoCrowdWaiting(t *testing.T) {
	all, missed := broadcast(0, "vvvvvvpvv")[6:], map[uint32]int{8: 0}
	a, b := newSite(all, missed), newSite(all, missed)
	cache := behindNginx(t, a, b)
	for _, name := range []string{a.list("1.m3u8")[1], "1.m3u8"} {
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

// The second time, nginx has left both out for refusing, and fails in another way than by their 503.
func TestRelayPlaylistOutlastsAnOutageAndThenGoesOn(t *testing.T) {
	all := broadcast(0, "vvvvvveeeev")
	a, b := newSite(all[:6], nil), newSite(all[:6], nil)
	cache := behindNginx(t, a, b)
	cache.get("1.m3u8")
	for _, want := range []int{6, 7} {
		for _, s := range []site{a, b} {
			if s.SetTime(all[9].Due, false); want == 7 {
				s.play(all[10:], nil)
			}
		}
		time.Sleep(2500 * time.Millisecond)
		if got := cache.list("1.m3u8"); len(got) != want {
			t.Error("the cache lists", got)
		}
	}
}

// Chromium's own player stops for good if a reload is held up for 3 s.
func TestRelayThatIsFrozenHoldsNobodyUpAndIsAskedIfItAloneHasASegment(t *testing.T) {
	frozen, well := newSite(steady(6), nil), newSite(steady(6), map[uint32]int{2: 0})
	thaw := make(chan struct{})
	frozen.handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-thaw:
			frozen.ServeHTTP(w, r)
		case <-time.After(10 * time.Second):
		}
	})
	cache, began := behindNginx(t, frozen, well), time.Now()
	for i := range 6 {
		cache.get(fmt.Sprint("1.m3u8?", i))
	}
	if close(thaw); time.Since(began) > 2*time.Second {
		t.Error("six playlists took", time.Since(began))
	}
	name := well.list("1.m3u8")[1]
	if resp, _ := cache.get(name); resp.StatusCode != 200 || resp.Request.URL.Path != folder+name {
		t.Error("it was sent to", resp.Request.URL)
	}
}

func TestRelayPrivatePlaylistOutlastsAnOutage(t *testing.T) {
	a, b := newSite(steady(6), nil), newSite(steady(6), nil)
	want := a.list("1.m3u8")[5]
	for _, s := range []site{a, b} {
		s.Admit, s.keptAt, s.inTouch = admitGood, s.keptAt.Add(-time.Minute), false
	}
	cache := behindNginx(t, a, b)
	for range 4 { // after the first, nginx has left both out
		if resp, body := cache.get("1.m3u8?token=good"); !strings.Contains(string(body), want) {
			t.Error(resp.Status)
		}
	}
	if resp, _ := cache.get("1.m3u8"); resp.StatusCode != 403 {
		t.Error("with no token:", resp.Status)
	}
}
