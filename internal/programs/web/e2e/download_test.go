//go:build browser

package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"layermesh/internal/programs/web"
)

func TestAPageWhoseDownloadFailsSaysSoAndTriesAgain(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	module := must(os.ReadFile(filepath.Join(siteFolder, corePath)))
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
				if strings.HasSuffix(r.URL.Path, corePath) && !well.Load() {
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

// The origin is restarted, or the computer changes its network, while the page is loading.
func TestAPageWhoseScriptsBreakOffFetchesThemAgain(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	for _, c := range []struct {
		file    string
		freezes bool
	}{{"/", false}, {"/", true}, {scriptPath(), false}, {scriptPath(), true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			var asked atomic.Int32
			begun := make(chan struct{})
			files := http.FileServer(http.Dir(siteFolder))
			if c.file == "/" { // the origin's own page, which ends with the player's script
				files = web.Handler()
			}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !strings.HasSuffix(r.URL.Path, c.file) || asked.Add(1) > 2 || c.freezes && asked.Load() > 1 {
					files.ServeHTTP(w, r)
					return
				}
				whole := httptest.NewRecorder()
				files.ServeHTTP(whole, httptest.NewRequest("GET", r.URL.Path, nil))
				maps.Copy(w.Header(), whole.Header())
				w.Write(whole.Body.Next(whole.Body.Len() / 2))
				if w.(http.Flusher).Flush(); c.freezes {
					<-r.Context().Done()
				} else if c.file == "/" { // a page that breaks off before any of it has run can only be reloaded
					select {
					case <-begun:
					case <-r.Context().Done():
					}
				}
				panic(http.ErrAbortHandler)
			}))
			t.Cleanup(server.Close)
			link, b := o.link, newTab(t)
			link.Page = server.URL
			b.before(`window.expected = (e) => e.target.matches?.("link, script") || e.error instanceof SyntaxError`)
			b.goTo(link.String())
			eventually(t, "a request", func() bool { return asked.Load() > 0 })
			b.until(`document.querySelector("layermesh-player")?.hasAttribute("src")`)
			close(begun)
			b.until("window.player?.stats?.received")
		})
	}
}

// openFrom opens the origin's link from a host of the page, which leaves the player's own file to a handler.
func openFrom(t *testing.T, o *origin, module http.HandlerFunc) tab {
	files := http.NewServeMux()
	files.Handle("/", http.FileServer(http.Dir(siteFolder)))
	files.Handle("/"+corePath, module)
	server := httptest.NewServer(files)
	t.Cleanup(server.Close) // once the tab has gone
	page, fields, _ := strings.Cut(o.link.String(), "#")
	b := newTab(t)
	b.before(`window.expected = (e) => e.target.rel == "preload"`)
	b.goTo(server.URL + "/#" + fields + "&tracker=" + strings.TrimSuffix(page, "/"))
	return b
}

// Only the first request freezes, as when the computer has changed its network, or the host has lost its power.
func TestAPageWhoseDownloadFreezesSaysSoAndTriesAgain(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	module := must(os.ReadFile(filepath.Join(siteFolder, corePath)))
	for name, sent := range map[string]int{"at once": 0, "half way": len(module) / 2} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Int32
			b := openFrom(t, o, func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("ETag", `"1"`)
				if asked.Add(1) > 1 {
					w.Write(module)
					return
				}
				if sent > 0 {
					w.Write(module[:sent])
				}
				<-r.Context().Done()
			})
			b.until(`window.player?.state == "queued" && player.shadowRoot.textContent.includes("download")`)
			b.watch(1)
		})
	}
}

func TestASlowDownloadIsExplainedAndLeftToFinish(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	module := must(os.ReadFile(filepath.Join(siteFolder, corePath)))
	var asked atomic.Int32
	b := openFrom(t, o, func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		for part := range slices.Chunk(module, len(module)/25+1) {
			time.Sleep(time.Second)
			w.Write(part)
		}
	})
	b.until(`window.player?.state == "queued" && player.shadowRoot.textContent.includes("download")`)
	if b.watch(1); asked.Load() > 1 {
		t.Errorf("it asked %d times", asked.Load())
	}
}

// The file is damaged once, on its way. The host then says, rightly, that it has not changed.
func TestADamagedDownloadIsNotTakenFromTheCacheAgain(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	module := must(os.ReadFile(filepath.Join(siteFolder, corePath)))
	for name, at := range map[string]int{"its first byte": 0, "its middle": len(module) / 2, "its checksum": len(module) - 6} {
		t.Run(name, func(t *testing.T) {
			var asked atomic.Int32
			openFrom(t, o, func(w http.ResponseWriter, r *http.Request) {
				body := bytes.Clone(module)
				if asked.Add(1) == 1 {
					body[at] ^= 0xff
				}
				w.Header().Set("ETag", `"1"`)
				w.Header().Set("Cache-Control", "no-cache")
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
			}).watch(1)
		})
	}
}

func TestAPageWhoseHostHasADamagedPlayerStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	module := must(os.ReadFile(filepath.Join(siteFolder, corePath)))
	short := module[:len(module)/4]
	for _, hasLength := range []bool{true, false} {
		t.Run(fmt.Sprint("length=", hasLength), func(t *testing.T) {
			t.Parallel()
			openFrom(t, startOrigin(t, small, 4), func(w http.ResponseWriter, _ *http.Request) {
				if hasLength {
					w.Header().Set("Content-Length", fmt.Sprint(len(short)))
				}
				w.Write(short)
			}).until(`window.player?.state == "failed" && player.error.message.includes("damaged")`)
		})
	}
}

// The first request freezes. From then on the line breaks each time that it has carried a third of the file.
func TestADownloadThatOnceFrozeStillGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	module := must(os.ReadFile(filepath.Join(siteFolder, corePath)))
	var asked atomic.Int32
	b := openFrom(t, o, func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == 1 {
			<-r.Context().Done()
			return
		}
		whole := httptest.NewRecorder()
		whole.Header().Set("ETag", `"1"`)
		whole.Header().Set("Cache-Control", "no-cache")
		http.ServeContent(whole, r, "", time.Time{}, bytes.NewReader(module))
		maps.Copy(w.Header(), whole.Header())
		w.WriteHeader(whole.Code)
		w.Write(whole.Body.Next(len(module)/3 + 1))
	})
	for asked.Load() < 3 {
		time.Sleep(100 * time.Millisecond)
	}
	b.watch(1)
}

func TestADownloadThatIsCutShortOrIsAPortalsPageIsAskedForAgain(t *testing.T) {
	t.Parallel()
	module := must(os.ReadFile(filepath.Join(siteFolder, corePath)))
	var asked atomic.Int32
	openFrom(t, startOrigin(t, small, 4), func(w http.ResponseWriter, _ *http.Request) {
		w.Write([][]byte{module[:len(module)/4], module[:len(module)/4], []byte("<html>Sign in</html>"), module}[min(asked.Add(1), 4)-1])
	}).until("window.player?.stats")
}
