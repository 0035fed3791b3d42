//go:build netns

package e2e

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"fmt"
	"math"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"layermesh/internal/programs/watch"
)

//go:embed testdata/compare/probe.js
var probe string

// startSite serves a player's page from the middle of the internet, as a CDN
// would, with the probe put in.
func startSite(t *testing.T, folder string) (address string) {
	page, err := os.ReadFile(filepath.Join(folder, "index.html"))
	if err != nil {
		t.Fatal(err)
	}
	listener, err := net.Listen("tcp", serverIP+":0")
	if err != nil {
		t.Fatal(err)
	}
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(folder)))
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Write(bytes.Replace(page, []byte("<head>"), []byte("<head><script>{"+probe+"}</script>"), 1))
	})
	compress, _ := gzhttp.NewWrapper(gzhttp.ExceptContentTypes([]string{"application/octet-stream"}))
	server := http.Server{Handler: compress(mux)}
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String()
}

// sight is one report from probe.js. Its times are seconds.
type sight struct {
	Opened        float64 // when the link was opened, in Unix milliseconds
	At            float64 // since then
	Position      float64
	Frames, Bytes int             // decoded so far
	Play          *watch.PlayLine // if set, there is nothing else
	Behind        float64         // the age of the picture, or 0 if it was not read
}

// browser is a Chromium with one tab, and what that has shown.
type browser struct {
	viewer // with only its plays, and only if the player is ours
	sights []sight
}

var sightLine = regexp.MustCompile(`SIGHT ({.*})`)

// browse starts a browser now, and has it open an address later, so that its
// own starting is no part of the time to a picture.
func (h *home) browse(address string, at time.Time) *browser {
	profile := h.t.TempDir()
	lobby := filepath.Join(profile, "lobby.html")
	if err := os.WriteFile(lobby, fmt.Appendf(nil, "<script>setTimeout(() => location = %q, %d - Date.now())</script>", address, at.UnixMilli()), 0o644); err != nil {
		h.t.Fatal(err)
	}
	// Browsers give way to the encoder and the network, which in life have machines of
	// their own. The namespace of processes sees to it that all of Chromium's end together.
	p := start(h.t, nil, slices.Concat(h.computer,
		[]string{"nice", "-n", "10", "unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", `exec "$@" 2>&1`, "sh"},
		strings.Fields(`chromium --headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --disable-component-update
			--no-proxy-server --mute-audio --autoplay-policy=no-user-gesture-required --window-size=400,300 --enable-logging=stderr --remote-debugging-port=0`),
		[]string{"--user-data-dir=" + profile, "file://" + lobby})...)
	b := new(browser)
	go func() {
		for p.stdout.Scan() {
			var s sight
			if match := sightLine.FindSubmatch(p.stdout.Bytes()); match != nil && json.Unmarshal(match[1], &s) == nil {
				b.mu.Lock()
				if s.Play != nil {
					b.lines = append(b.lines, watch.Line{AtMs: time.Now().UnixMilli(), Play: s.Play})
				} else {
					b.sights = append(b.sights, s)
				}
				b.mu.Unlock()
			}
		}
	}()
	return b
}

// result is what one run came to. Shares are of the whole audience's time, or upload.
type result struct {
	frozen       float64 // in the window, whether or not a viewer ever had a picture
	everFrozen   float64 // from each viewer's first picture to the end
	playedMbps   float64
	originMbps   float64
	uploadUsed   float64
	firstPicture []float64 // infinite for a viewer who had none
	behind       []float64
	busy         float64
}

func (r result) String() string {
	return fmt.Sprintf("%.2f | %.2f | %.2f | %.1f | %.0f | %.1f | %.1f | %.1f | %.0f", 100*r.frozen, 100*r.everFrozen, r.playedMbps, r.originMbps,
		100*r.uploadUsed, quantile(r.firstPicture, 0.5), quantile(r.firstPicture, 1), quantile(r.behind, 0.5), 100*r.busy)
}

// judge reads what the browsers showed. There was a picture between two sights
// if the video both advanced and decoded a frame. Time that a browser does not
// account for, because it had died or hung, is time without one.
func judge(t *testing.T, browsers []*browser, from, to time.Time) (r result) {
	time.Sleep(2 * time.Second) // for the sights that close the window
	var moved, everMoved, ever, decoded float64
	for i, b := range browsers {
		b.mu.Lock()
		sights := b.sights
		b.mu.Unlock()
		if len(sights) == 0 {
			t.Fatalf("browser %d never opened the page", 1+i)
		}
		begin, end := (float64(from.UnixMilli())-sights[0].Opened)/1000, (float64(to.UnixMilli())-sights[0].Opened)/1000
		first := math.Inf(1)
		for n, s := range sights[1:] {
			last := sights[n]
			overlap := func(from float64) float64 { return max(0, min(s.At, end)-max(last.At, from)) }
			// The first frames come with a seek to the start, which is not yet playing.
			if s.Frames > last.Frames && s.Position > last.Position && last.Frames > 0 {
				first = min(first, s.At)
				moved, everMoved = moved+overlap(begin), everMoved+overlap(first)
			}
			if begin < s.At && s.At <= end {
				decoded += float64(max(0, s.Bytes-last.Bytes))
				if s.Behind > 0 {
					r.behind = append(r.behind, s.Behind)
				}
			}
		}
		ever += max(0, end-first)
		r.firstPicture = append(r.firstPicture, first)
	}
	if len(r.behind) == 0 {
		t.Fatal("nobody had a picture")
	}
	all := to.Sub(from).Seconds() * float64(len(browsers))
	r.frozen, r.everFrozen, r.playedMbps = max(0, 1-moved/all), max(0, 1-everMoved/ever), decoded/125_000/all
	return r
}
