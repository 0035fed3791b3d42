//go:build relay

package objectserver_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/network/objectserver"
)

// Nginx counts the requests for an entry in ten bits. Without proxy_cache_min_uses, each 1,024th goes past the lock.
const nginxConfig = `daemon off; master_process off; user root; pid nginx.pid; error_log stderr; events { worker_connections 12000; }
http {
	access_log off; client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
	proxy_cache_path cache keys_zone=objects:1m;
	server {
		listen unix:%s backlog=12000;
		location / { proxy_pass %s; proxy_cache objects; proxy_cache_lock on; proxy_cache_min_uses 0; }
	}
}`

func TestRelayOrOriginBehindNginxIsAskedOnceByTenThousandWhoAreTooSoon(t *testing.T) {
	s, dir := newSite(objectserver.Config{}), t.TempDir()
	var asked, served atomic.Int64
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.Add(1)
		s.ServeHTTP(w, r)
	}))
	defer upstream.Close()
	t.Chdir(dir) // a socket's path must be short
	if err := os.WriteFile(filepath.Join(dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, "socket", upstream.URL), 0o600); err != nil {
		t.Fatal(err)
	}
	nginx := exec.CommandContext(t.Context(), "nginx", "-e", "stderr", "-p", dir, "-c", "nginx.conf")
	if nginx.Stderr = os.Stderr; nginx.Start() != nil {
		t.Fatal("cannot start nginx")
	}
	t.Cleanup(func() { nginx.Wait() })
	var clients []*http.Client
	for began := time.Now(); len(clients) < 10_000; {
		c, err := net.Dial("unix", "socket")
		if err == nil {
			defer c.Close()
			clients = append(clients, &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return c, nil }}})
		} else if time.Sleep(10 * time.Millisecond); time.Since(began) > 30*time.Second {
			t.Fatal(err)
		}
	}
	crowd := func(name string) {
		var all sync.WaitGroup
		for _, c := range clients {
			all.Go(func() {
				if reply, err := c.Head("http://cache" + s.Folder() + name); err != nil {
					t.Error(err)
				} else if reply.StatusCode == http.StatusOK {
					served.Add(1)
				}
			})
		}
		all.Wait()
	}
	first, _ := sign(t, 1)
	next, _ := sign(t, 2)
	s.Add(first)
	time.AfterFunc(time.Second, func() { s.Add(next) })
	if crowd("1/2.layer"); asked.Load() != 1 || served.Load() != 10_000 {
		t.Errorf("%d were served, for %d requests", served.Load(), asked.Load())
	}
	// In a pause it is refused. Nginx takes no lock for an entry that has expired.
	for range 2 {
		crowd("3.manifest")
		time.Sleep(2 * time.Second)
	}
	if asked.Load() > 5 {
		t.Errorf("in a pause, two crowds cost %d requests", asked.Load()-1)
	}
}
