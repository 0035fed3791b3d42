//go:build browser

package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/klauspost/compress/gzhttp"

	"layermesh/internal/programs/web"
)

var ownPlayers = []string{"hls.js", "shaka", "video.js"}

// asIs is a broadcaster's own stream and site, and an origin that carries the stream as it is.
type asIs struct {
	*ownStream
	origin   *origin
	encoder  *exec.Cmd
	page     string
	playlist string
	viewers  int
}

func startAsIs(t testing.TB, p packaging, playlist string, settings ...string) *asIs {
	a := &asIs{ownStream: startOwnStream(t, p), playlist: playlist}
	files := http.NewServeMux()
	files.Handle("/", http.FileServer(http.Dir("testdata/players")))
	files.Handle("/built/", http.FileServer(http.Dir(siteFolder)))
	address, compress := publicAddress(), must(gzhttp.NewWrapper(gzhttp.ExceptContentTypes([]string{"application/octet-stream"})))
	page := http.Server{Handler: compress(files)}
	go page.Serve(must(net.Listen("tcp", strings.TrimPrefix(address, serverIP))))
	t.Cleanup(func() { page.Close() })
	a.page, address = "http://"+address, publicAddress()
	a.origin = startOrigin(t, nil, 0, append([]string{"DELAY_MS=3000", "LAYERS_KBPS=400", "LISTEN=" + address, "URL=http://" + address}, settings...)...)
	a.encoder = a.origin.encode(a.url+"/"+playlist+"?token=origin", "--as-is", "--same-for-all", "--second", a.url+"/"+playlist+"?token=second")
	return a
}

// ownTab is a viewer of the broadcaster's own page.
type ownTab struct {
	tab
	stream *ownStream
	token  string
}

// ownView is what testdata/players/page.js reports.
type ownView struct {
	Files                            []struct{ URL, Sum string }
	Errors, States, Warnings, Stalls []string
	Frames, Height                   int
	Time, InHand, Estimate           float64
	FirstPictureMs, DryMs            float64
	Keys                             bool
	Mesh                             struct {
		State, Track                                                                string
		Played, FromMesh, FromCdn, Requests, FromPeers, FromOrigin, Served, Parents int
	}
}

type with = map[string]any

// view opens the page for a viewer whose token has a word in it.
func (a *asIs) view(player, word string, settings with) ownTab {
	b := a.viewer(newVisitor(a.t), player, word)
	b.do(chromedp.Navigate(strings.Replace(a.address(b, player, settings), serverIP, "127.0.0.1", 1))) // which is secure, as DRM needs
	return b
}

func (a *asIs) viewer(b tab, player, word string) ownTab {
	a.viewers++
	return ownTab{b, a.ownStream, fmt.Sprint(player, "-", word, a.viewers)}
}

func (a *asIs) address(b ownTab, player string, settings with) string {
	all := with{
		"player": player, "source": b.source(a.playlist), "behind": a.behind.Load(), "loader": "/" + web.LoaderScript,
		"mesh": with{"link": a.origin.link.String(), "sharing": "on"},
	}
	if a.packaging == cmaf {
		all["licence"] = b.source("licence")
	}
	maps.Copy(all, settings)
	return a.page + "/#" + url.PathEscape(string(must(json.Marshal(all))))
}

func (b ownTab) source(name string) string { return b.stream.url + "/" + name + "?token=" + b.token }

func (b ownTab) run(script string) { b.Helper(); eval[bool](b.tab, script+";true") }

func (b ownTab) look() ownView { return eval[ownView](b.tab, "window.report?.() ?? {}") }

// await returns the first view that passes.
func (b ownTab) await(what string, passes func(ownView) bool) ownView {
	b.Helper()
	for deadline := time.Now().Add(2 * patience); ; time.Sleep(250 * time.Millisecond) {
		v := b.look()
		if len(v.Errors) > 0 || time.Now().After(deadline) {
			v.Files = v.Files[max(len(v.Files)-1, 0):]
			b.Fatalf("%s, waiting for %s: %+v", b.token, what, v)
		}
		if passes(v) {
			return v
		}
	}
}

// until waits for a script to be true.
func (b ownTab) until(claim string) {
	b.Helper()
	b.await(claim, func(ownView) bool { return eval[bool](b.tab, "Boolean("+claim+")") })
}

func (b ownTab) awaitState(state string) ownView {
	b.Helper()
	return b.await(state, func(v ownView) bool { return v.Mesh.State == state })
}

// carried waits until the mesh has given so many more segments' worth of a rendition.
func (b ownTab) carried(rendition, segments int) ownView {
	b.Helper()
	r, from := ownRenditions[rendition], -1
	return b.await(fmt.Sprint(segments, " segments of ", r.name, " from the mesh"), func(v ownView) bool {
		if from < 0 && strings.Contains(v.Mesh.Track, fmt.Sprint(r.height)) {
			from = v.Mesh.FromMesh
		}
		return from >= 0 && v.Mesh.FromMesh-from >= segments*r.kbps*125
	})
}

// plays waits for so many more seconds of pictures.
func (b ownTab) plays(seconds int) ownView {
	b.Helper()
	from := b.await("a picture", func(v ownView) bool { return v.FirstPictureMs > 0 })
	return b.await("pictures", func(v ownView) bool { return v.Time >= from.Time+float64(seconds) && v.Frames > from.Frames })
}

// choose first waits for a buffer, since a player that has only just begun may run dry while it fetches another playlist.
func (b ownTab) choose(rendition int) {
	b.Helper()
	b.await("a buffer", func(v ownView) bool { return v.FirstPictureMs > 0 && v.InHand >= holdBack/2 })
	b.run(fmt.Sprintf("own.choose(%d)", ownRenditions[rendition].height))
}

// reaches waits until the player has been given a segment of the programme.
func (b ownTab) reaches(last int) {
	b.Helper()
	b.await(fmt.Sprint("segment ", last), func(v ownView) bool { return v.newest() >= last })
}

func (v ownView) newest() (n int) {
	for _, f := range v.Files {
		if strings.Contains(f.URL, "live/") && !strings.Contains(f.URL, "sound") {
			n = max(n, numberOf(f.URL))
		}
	}
	return n
}

// audit checks that the player has been given only what its CDN has for it, and has never run dry.
func (b ownTab) audit() ownView {
	b.Helper()
	return b.check(b.await("a report", func(v ownView) bool { return len(v.Files) > 0 }))
}

func (b ownTab) checkFiles(v ownView) {
	b.Helper()
	for _, f := range v.Files {
		if f.Sum != b.stream.sum(f.URL) {
			b.Errorf("%s was given other bytes than those of %s", b.token, f.URL)
		}
	}
}

func (b ownTab) check(v ownView) ownView {
	b.Helper()
	b.checkFiles(v)
	if b.Logf("%s: %+v, through %v", b.token, v.Mesh, v.States); len(v.Stalls) > 0 {
		b.Errorf("%s stalled %q", b.token, v.Stalls)
	}
	return v
}

func (v ownView) wasGiven(part string) bool {
	return slices.ContainsFunc(v.Files, func(f struct{ URL, Sum string }) bool { return strings.Contains(f.URL, part) })
}

func each(tabs []ownTab, do func(ownTab)) {
	for _, b := range tabs {
		do(b)
	}
}
