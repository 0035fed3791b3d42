//go:build browser

package e2e

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestAPageWhoseDownloadFailsSaysSoAndTriesAgain(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	module := must(os.ReadFile(filepath.Join(siteFolder, "built", "mesh.bin")))
	for name, fail := range map[string]func(http.ResponseWriter){
		"busy":       func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) },
		"unanswered": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"cut short": func(w http.ResponseWriter) {
			w.Write(module[:len(module)*3/4])
			panic(http.ErrAbortHandler)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var well atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if strings.HasSuffix(r.URL.Path, "mesh.bin") && !well.Load() {
					fail(w)
					return
				}
				http.FileServer(http.Dir(siteFolder)).ServeHTTP(w, r)
			}))
			defer server.Close()
			page, fields, _ := strings.Cut(o.link.String(), "#")
			b := newTab(t)
			b.before(`window.expected = (e) => e.target.rel == "preload"`)
			b.do(chromedp.Navigate(server.URL + "/#" + fields + "&tracker=" + strings.TrimSuffix(page, "/")))
			b.until(`player?.state == "queued"`)
			well.Store(true)
			b.watch(1)
		})
	}
}
