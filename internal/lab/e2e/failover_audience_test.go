//go:build linux && failover

package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"layermesh/internal/lab/rig"

	"github.com/chromedp/chromedp"
)

// audience is some viewers of a group.
type audience struct {
	*group
	viewers []*viewer
	refresh func() // brings their lines up to date
}

// withoutUDP stands for the upload of a viewer whose UDP the firewall drops.
const withoutUDP = -1

// hearPlayer is run in a page. It keeps the player's events as lines of watch's, and then calls heard.
const hearPlayer = `window.lines = [];
	addEventListener("layermesh:segment", ({detail: {seq, layers}}) => (lines.push({Play: {seq, layers}}), window.heard?.()));
	addEventListener("layermesh:missed", () => (lines.push({Missed: {}}), window.heard?.()));`

// catchUp gives a viewer those of a page's lines that it lacks.
func catchUp(v *viewer, lines []rig.Line) {
	for _, line := range lines[min(len(v.Since(time.Time{})), len(lines)):] {
		v.Add(line)
	}
}

// gather returns some copies of watch and, last, a Chromium, once all have had a picture for a while. Each shares as many Mbps as it is told.
func gather(g *group, viewers int, upload func(viewer int) int) *audience {
	a, link := &audience{group: g}, g.describe(0).Link
	for i := range viewers {
		share, gid := "--no-upload", uint32(0)
		if mbps := upload(i); mbps > 0 {
			share = fmt.Sprint("--upload-mbps=", mbps)
		} else if mbps == withoutUDP {
			gid = noUDP
		}
		a.viewers = append(a.viewers, g.as(gid).Watch(fmt.Sprint("viewer", i), link, nil, share))
		time.Sleep(100 * time.Millisecond)
	}
	allocator, stop := chromedp.NewExecAllocator(context.Background(), chromedp.Headless, chromedp.NoSandbox, chromedp.DisableGPU, chromedp.NoFirstRun,
		chromedp.Flag("disable-background-networking", true), chromedp.Flag("disable-dev-shm-usage", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE "+groupIP+", EXCLUDE *.local"))
	g.Cleanup(stop)
	tab, _ := chromedp.NewContext(allocator)
	g.host.Must(chromedp.Do(tab, chromedp.Navigate(link)))
	_, err := chromedp.Run(tab, chromedp.Evaluate[bool](hearPlayer+`localStorage["layermesh.sharing"] = 25; document.querySelector("layermesh-player").uploadLimit = 25; true`))
	g.host.Must(err)
	a.viewers, a.refresh = append(a.viewers, new(viewer)), func() {
		lines, err := chromedp.Run(tab, chromedp.Evaluate[[]rig.Line]("lines"))
		g.host.Must(err)
		catchUp(a.viewers[viewers], lines)
	}
	a.awaitPictures(10)
	return a
}

// embedder is a page on another site that embeds the player, and posts all that it has played after each segment.
const embedder = `<!doctype html><script type="module" src="built/layermesh-player.js"></script>
<layermesh-player src="%s" autoplay muted></layermesh-player>
<script>window.heard = () => fetch(location, {method: "POST", body: JSON.stringify(lines)});` + hearPlayer + `</script>`

// openWithoutUDP returns browsers that cannot use the mesh: a Chromium and a Firefox whose UDP is dropped, and a Firefox with WebRTC turned off.
func openWithoutUDP(g *group) *audience {
	a, link, folder := &audience{group: g, refresh: func() {}}, g.describe(0).Link, g.TempDir()
	g.host.Shell("%s player %s", program, folder)
	mux := http.NewServeMux()
	mux.Handle("/built/", http.FileServer(http.Dir(folder)))
	site := httptest.NewServer(mux)
	g.Cleanup(site.Close)
	g.Cleanup(func() {
		if g.Failed() {
			g.Log("the browsers with no UDP played", a.look())
		}
	})
	for i, b := range []rig.Browser{
		{Program: "chromium", Flags: "--disable-dev-shm-usage"}, {Program: "firefox"}, {Program: "firefox", Prefs: `user_pref("media.peerconnection.enabled", false);`},
	} {
		var posting sync.Mutex
		v, name := new(viewer), fmt.Sprint(b.Program, i)
		mux.HandleFunc("GET /"+name, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintf(w, embedder, html.EscapeString(link)) })
		mux.HandleFunc("POST /"+name, func(_ http.ResponseWriter, r *http.Request) {
			var lines []rig.Line
			if json.NewDecoder(r.Body).Decode(&lines) == nil {
				posting.Lock()
				defer posting.Unlock()
				catchUp(v, lines)
			}
		})
		a.viewers, b.Profile = append(a.viewers, v), filepath.Join(g.host.Logs, name)
		g.as(noUDP).Browse(rig.Job{Name: name}, b, site.URL+"/"+name)
	}
	return a
}

// look returns a digit for each report of each viewer: the layers that it played, or 0 for a deadline that it missed.
func (a *audience) look() []string {
	a.refresh()
	reports := make([]string, len(a.viewers))
	for i, v := range a.viewers {
		var digits []byte
		for _, line := range v.Since(time.Time{}) {
			if p := cmp.Or(line.Play, line.Missed); p != nil {
				digits = append(digits, '0'+byte(p.Layers))
			}
		}
		reports[i] = string(digits)
	}
	return reports
}

// during returns the reports that came while something happened.
func (a *audience) during(happen func()) []string {
	before := a.look()
	happen()
	reports := a.look()
	for i := range reports {
		reports[i] = reports[i][len(before[i]):]
	}
	return reports
}

// awaitPictures waits until every viewer's last so many reports, all of them new, are of pictures.
func (a *audience) awaitPictures(n int) {
	before := a.look()
	a.await("everyone to have a picture", func() bool {
		for i, reports := range a.look() {
			if !pictured(before[i], reports, n) {
				return false
			}
		}
		return true
	})
}

// pictured reports whether a viewer's last n reports are all new, and of pictures.
func pictured(before, reports string, n int) bool {
	return len(reports) >= len(before)+n && !strings.Contains(reports[len(reports)-n:], "0")
}

func (a *audience) wantPictures(reports []string) {
	a.Helper()
	for i, digits := range reports {
		if n := strings.Count(digits, "0"); n > 0 {
			a.Errorf("viewer %d had no picture %d times: %s", i, n, digits)
		}
	}
}

// skipNothing requires each to show every segment while something happens, and for a delay after.
func (a *audience) skipNothing(happen func()) {
	a.Helper()
	a.awaitPictures(int(groupDelay / groupSegment))
	a.wantPictures(a.during(func() {
		happen()
		a.awaitPictures(int(groupDelay / groupSegment))
	}))
}

// check requires all to have played one stream. It returns the most segments that any skipped.
func (a *audience) check(maySkip bool) (most int) {
	if reports := a.look(); !maySkip {
		a.wantPictures(reports)
	}
	wantOneStream(a.T, a.viewers...)
	for _, v := range a.viewers {
		most = max(most, strings.Count(v.Layers(time.Time{}), "0"))
	}
	return most
}
