//go:build browser

package e2e

import (
	"bytes"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"layermesh/internal/programs/web"
)

// scriptPath returns that by which the exported page loads the player.
func scriptPath() string {
	needs, _ := web.Needs(must(os.ReadFile(filepath.Join(siteFolder, "index.html"))))
	return needs[1]
}

// oldHost serves an export that any cache may keep. While it is old, its page is another release's, whose core has gone.
type oldHost struct {
	old          atomic.Bool
	pages, looks atomic.Int32 // the requests for the page by the browser, and by the page itself
}

func (h *oldHost) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name, old := strings.TrimPrefix(r.URL.Path, "/"), h.old.Load()
	if name == "" && r.Header.Get("Sec-Fetch-Mode") == "navigate" {
		h.pages.Add(1)
	} else if name == "" {
		h.looks.Add(1)
	}
	if name == "" {
		name = "index.html"
	}
	data, err := os.ReadFile(filepath.Join(siteFolder, strings.Replace(name, "-OLD", "-", 1)))
	if err != nil || strings.Contains(name, "mesh-OLD") {
		http.NotFound(w, r)
		return
	}
	if old || strings.Contains(name, "-OLD") {
		for _, stem := range []string{`"page-`, `"hint-`, "built/layermesh-player-", "/mesh-"} {
			data = bytes.ReplaceAll(data, []byte(stem), []byte(stem+"OLD"))
		}
	}
	w.Header().Set("Cache-Control", "max-age=86400")
	w.Header().Set("Content-Type", map[string]string{".html": "text/html", ".js": "text/javascript", ".css": "text/css"}[filepath.Ext(name)])
	w.Write(data)
}

// linkAt returns the origin's link with its page at another host.
func (o *origin) linkAt(host string) string {
	page, fields, _ := strings.Cut(o.link.String(), "#")
	return host + "/#" + fields + "&tracker=" + strings.TrimSuffix(page, "/")
}

// openStopped opens an address, and waits for its player to stop.
func openStopped(t *testing.T, address string) tab {
	b := newTab(t)
	b.before(`window.expected = (e) => e.target.rel == "preload"`)
	b.do(chromedp.Navigate(address))
	b.until(`player?.state == "failed"`)
	return b
}

func TestAnOldPageReloadsItselfOnceThereIsANewOne(t *testing.T) {
	t.Parallel()
	o, host := startOrigin(t, small, 2, "PAGE="), new(oldHost)
	host.old.Store(true)
	server := httptest.NewServer(host)
	t.Cleanup(server.Close)
	b := openStopped(t, o.linkAt(server.URL))
	eventually(t, "a look for a newer page", func() bool { return host.looks.Load() > 0 })
	host.old.Store(false)
	eventually(t, "a reload", func() bool { return host.pages.Load() > 1 })
	b.untilLoaded("window.player?.stats")
	if host.pages.Load() != 2 {
		t.Errorf("the page was loaded %d times", host.pages.Load())
	}
}

func TestAPageWhoseHostsDisagreeReloadsOnlyOnce(t *testing.T) {
	t.Parallel()
	o, stale, fresh := startOrigin(t, small, 2, "PAGE="), new(oldHost), new(oldHost)
	stale.old.Store(true)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		map[bool]*oldHost{true: stale, false: fresh}[r.Header.Get("Sec-Fetch-Mode") == "navigate"].ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	b := newTab(t)
	// The page's waits take almost no time, so a loop would show within a hundred requests.
	b.before(`window.expected = () => true; { const wait = setTimeout; window.setTimeout = (f, ms, ...rest) => wait(f, ms / 1000, ...rest) }
		addEventListener("error", (e) => e.target == player && (async () => { for (let i = 0; i < 100; i++) await fetch("page.css"); window.settled = true })(), true)`)
	eval[any](b, fmt.Sprintf("location = %q", o.linkAt(server.URL)))
	eventually(t, "a reload", func() bool { return stale.pages.Load() > 1 })
	b.untilLoaded(`window.settled && performance.getEntriesByType("navigation")[0].type == "reload"`)
	if stale.pages.Load() != 2 || fresh.looks.Load() != 1 {
		t.Errorf("the page was loaded %d times, and looked %d times", stale.pages.Load(), fresh.looks.Load())
	}
}

func TestASiteThatEmbedsAnOldScriptHasTheNewOneAfterAReload(t *testing.T) {
	t.Parallel()
	o, host, renewed := startOrigin(t, small, 2, "PAGE="), new(oldHost), make(chan struct{})
	host.old.Store(true)
	mux := http.NewServeMux()
	mux.Handle("/built/", host)
	mux.HandleFunc("/"+web.Script, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Sec-Fetch-Dest") != "script" {
			host.old.Store(false)
			defer close(renewed)
		}
		host.ServeHTTP(w, r)
	})
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<!doctype html><script type="module" src="%s"></script><layermesh-player autoplay src="%s">`, web.Script, html.EscapeString(o.link.String()))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	b := openStopped(t, server.URL)
	b.until(`performance.getEntriesByType("resource").some((e) => e.initiatorType == "fetch" && e.name.endsWith("player.js"))`)
	<-renewed
	b.do(chromedp.Reload())
	b.until("player?.stats")
}

func TestASandboxedFramePlaysOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000", "PAGE=")
	o.playClip()
	// A sandboxed frame stays in the page's process, where the probe runs.
	browser, stop := newChromium(chromedp.Flag("disable-features", "IsolateSandboxedIframes"))
	t.Cleanup(stop)
	must(0, chromedp.Do(browser))
	frame := func(link string) tab {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `<!doctype html><iframe sandbox="allow-scripts" allow="autoplay" width="700" height="450" src="%s"></iframe>`, html.EscapeString(link))
		}))
		t.Cleanup(server.Close)
		b := visit(t, browser)
		b.before(`window.expected = (e) => e.target.matches?.("link, script");
			if (origin == "null") setInterval(() => player?.shadowRoot || top.postMessage({ State: player?.textContent }, "*"), 100)`)
		b.do(chromedp.Navigate(server.URL))
		return b
	}
	frame(o.link.String()).watch(1)
	b := frame(o.linkAt(site))
	b.await("a reason", func(v view) bool { return strings.Contains(v.State, "allow-same-origin") })
	b.photograph("sandboxed")
}
