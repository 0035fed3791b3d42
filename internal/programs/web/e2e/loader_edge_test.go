//go:build browser

package e2e

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
)

func TestTheLoaderHandsOverNoPartThatCameWithTheStatus200(t *testing.T) {
	t.Parallel()
	a := startAsIs(t, mpegts, "master.m3u8")
	e := startEdge(t, a.url)
	e.does(misstateRange)()
	a.url = e.url
	var tabs []ownTab
	for _, player := range ownPlayers {
		tabs = append(tabs, a.view(player, "", nil))
	}
	each(tabs, func(b ownTab) { b.choose(low) })
	each(tabs, func(b ownTab) {
		b.await("no_ranges", func(v ownView) bool { return slices.Contains(v.States, "no_ranges") })
	})
	last := a.newest()
	each(tabs, func(b ownTab) { b.reaches(last) })
	each(tabs, func(b ownTab) { b.audit() })
}

// edge stands between viewers and their CDN.
type edge struct {
	url   string
	still sync.RWMutex
	quirk atomic.Pointer[quirk]
}

// quirk is how an edge answers a request for video.
type quirk func(w http.ResponseWriter, r *http.Request, cdn httputil.ReverseProxy)

func startEdge(t testing.TB, cdn string) *edge {
	address := publicAddress()
	e, proxy := &edge{url: "http://" + address}, httputil.NewSingleHostReverseProxy(must(url.Parse(cdn)))
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		e.still.RLock()
		q := e.quirk.Load()
		e.still.RUnlock()
		if q != nil && r.Method == http.MethodGet && numberOf(r.URL.Path) > 0 {
			(*q)(w, r, *proxy)
		} else {
			proxy.ServeHTTP(w, r)
		}
	})}
	go server.Serve(must(net.Listen("tcp", address)))
	t.Cleanup(func() { server.Close() })
	return e
}

func (e *edge) does(q quirk) func() func() {
	return func() func() {
		e.quirk.Store(&q)
		return func() { e.quirk.Store(nil) }
	}
}

func misstateRange(w http.ResponseWriter, r *http.Request, cdn httputil.ReverseProxy) {
	cdn.ModifyResponse = func(reply *http.Response) error {
		reply.StatusCode = http.StatusOK
		reply.Header.Set("Cache-Control", "max-age=600")
		return nil
	}
	cdn.ServeHTTP(w, r)
}
