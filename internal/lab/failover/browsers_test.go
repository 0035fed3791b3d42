//go:build linux && failover

package failover

import (
	"encoding/json"
	"fmt"
	"html"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// noUDP is the group id of processes whose UDP the firewall drops.
const noUDP = 7100

// reporter is a page on another site that embeds the player, and posts all that it has played after each segment.
const reporter = `<!doctype html><script type="module" src="built/layermesh-player.js"></script>
<layermesh-player src="%s" autoplay muted></layermesh-player>
<script>const plays = [];
const post = (play) => fetch(location, {method: "POST", body: JSON.stringify((plays.push(play), plays))});
addEventListener("layermesh:segment", ({detail}) => post({seq: detail.seq, layers: detail.layers}));
addEventListener("layermesh:missed", () => post({}));</script>`

// browsers are some that cannot use the mesh.
type browsers struct {
	*group
	lock  sync.Mutex
	plays map[string][]play
}

// openWithoutUDP starts a Chromium and a Firefox whose UDP is dropped, and a Firefox with WebRTC turned off.
func openWithoutUDP(g *group) *browsers {
	b, link := &browsers{group: g, plays: map[string][]play{"chromium": nil, "firefox": nil, "firefox-no-webrtc": nil}}, g.describe(0).Link
	g.shell("%s player %s/site", *program, g.dir)
	mux := http.NewServeMux()
	mux.Handle("/built/", http.FileServer(http.Dir(g.dir+"/site")))
	mux.HandleFunc("/{name}", func(w http.ResponseWriter, r *http.Request) {
		var plays []play
		if json.NewDecoder(r.Body).Decode(&plays) != nil {
			fmt.Fprintf(w, reporter, html.EscapeString(link))
			return
		}
		b.lock.Lock()
		defer b.lock.Unlock()
		if name := r.PathValue("name"); len(plays) > len(b.plays[name]) {
			b.plays[name] = plays
		}
	})
	site := httptest.NewServer(mux)
	g.Cleanup(site.Close)
	g.Cleanup(func() {
		if g.Failed() {
			g.Log("the browsers with no UDP played", b.look())
		}
	})
	for name := range b.look() {
		profile, page := filepath.Join(g.dir, name), site.URL+"/"+name
		g.must(os.Mkdir(profile, 0o700))
		cmd := exec.Command("chromium", "--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--disable-background-networking",
			"--remote-debugging-port=0", "--user-data-dir="+profile, page)
		if name != "chromium" {
			g.must(os.WriteFile(filepath.Join(profile, "user.js"), fmt.Appendf(nil, `user_pref("media.peerconnection.enabled", %v);`, name == "firefox"), 0o600))
			cmd = exec.Command("firefox", "--headless", "--no-remote", "--profile", profile, page)
		}
		p := g.launch(name, noUDP, func(string) {}, cmd)
		g.Cleanup(func() { syscall.Kill(-p.Process.Pid, syscall.SIGKILL) }) // with its children
	}
	return b
}

func (b *browsers) look() map[string][]play {
	b.lock.Lock()
	defer b.lock.Unlock()
	return maps.Clone(b.plays)
}

// awaitPictures waits until each has shown a whole delay of new pictures.
func (b *browsers) awaitPictures() {
	for name, before := range b.look() {
		b.await(name+" to have a picture", func() bool { return pictured(before, b.look()[name], int(delay/segment)) })
	}
}

// skipNothing requires each to show every segment while something happens, and for a delay after.
func (b *browsers) skipNothing(happen func()) {
	b.Helper()
	b.awaitPictures()
	before := b.look()
	happen()
	b.awaitPictures()
	for name, plays := range b.look() {
		if n := skips(plays[len(before[name]):]); n > 0 {
			b.Errorf("%s had no picture %d times: %v", name, n, plays[len(before[name]):])
		}
	}
}

// checkOrder requires each to have reported every number once, and in order.
func (b *browsers) checkOrder() {
	for name, plays := range b.look() {
		plays = slices.DeleteFunc(slices.Clone(plays), func(p play) bool { return p.Seq == 0 })
		for i, p := range plays[1:] {
			if p.Seq != plays[i].Seq+1 {
				b.Errorf("%s reported %d after %d", name, p.Seq, plays[i].Seq)
			}
		}
	}
}
