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
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/gzhttp"

	"layermesh/internal/lab/rig"
	"layermesh/internal/lab/scenario"
)

const (
	warmUp = 15 * time.Second // for the origin to have more than the delay in hand, and the browsers to start
	// A second of buffer, as the other test has, would hold up the requests of a
	// player that does not pace its uploads. We should not win a race by that.
	homeBuffer   = 200 * time.Millisecond
	originBuffer = 50 * time.Millisecond
	originHome   = 150
	originIP     = "198.18.150.2"
)

// camera is a feed, as a graph of ffmpeg's filters. The picture
// is small, so that one machine can decode forty, and grainy, so that it needs
// every bit of its rate. Along its top is the time, which probe.js reads.
const camera = `color=s=12x2:r=30,format=gray,realtime,geq='255*mod(floor(time(0)*50/2^X),2)',scale=384:24:flags=neighbor,setsar=1,format=yuv420p[clock];
	testsrc2=s=384x192:r=30,noise=c0s=40:c0f=t[picture]; [clock][picture]vstack[out0]; sine=r=48000[out1]`

// connect adds a home. A pair's round trip is the mean of their two, so a home is a quarter of its own from the middle.
func connect(t *testing.T, n, kbps int, rtt, buffer time.Duration) *home {
	h := newHome(t, n, kbps, rtt/4, false)
	h.buffer = buffer
	h.shape(kbps)
	return h
}

// connectOrigin adds the origin's. It runs on the router, whose address is public.
func connectOrigin(t *testing.T, plan *scenario.Plan) *home {
	origin := connect(t, originHome, int(plan.Origin.UploadMbps*1000), plan.OriginRTT, originBuffer)
	shell(t, origin.router, "nft flush ruleset; ip link set lo up")
	return origin
}

//go:embed testdata/probe.js
var probe string

// startSite serves a player's page from the middle of the internet, as a CDN
// would, with the probe put in.
func startSite(t *testing.T, folder string) (address string) {
	page := must(os.ReadFile(filepath.Join(folder, "index.html")))
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Access-Control-Allow-Origin", "*")
		http.FileServer(http.Dir(folder)).ServeHTTP(w, r)
	})
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Write(bytes.Replace(page, []byte("<head>"), []byte("<head><script>{"+probe+"}</script>"), 1))
	})
	compress, _ := gzhttp.NewWrapper(gzhttp.ExceptContentTypes([]string{"application/octet-stream"}))
	return serve(t, compress(mux))
}

// serve returns the address of a new site in the middle of the internet.
func serve(t *testing.T, site http.Handler) string {
	listener, server := must(net.Listen("tcp", serverIP+":0")), http.Server{Handler: site}
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	return "http://" + listener.Addr().String()
}

// hostPage is startSite for our own player.
func hostPage(t *testing.T) (address string) {
	folder := t.TempDir()
	shell(t, nil, "%s player %s", program, folder)
	return startSite(t, folder)
}

// encode starts the real encoder, wherever a wrapper enters.
func (b *broadcast) encode(wrapper []string, args ...string) {
	on(b.t, wrapper...).Run(rig.Job{Name: "encoder"}, append([]string{"encode", "--token-file", filepath.Join(b.data(), "ingest.token"), "--receipts", b.t.TempDir()}, args...)...)
}

// film has it encode the camera.
func (b *broadcast) film(wrapper []string, flags ...string) {
	b.encode(wrapper, append(flags, "--size", "384x216", "--allow-any-sender", camera, "--", "-f", "lavfi")...)
}

// sight is one report from probe.js. Its times are seconds.
type sight struct {
	Opened        float64 // when the link was opened, in Unix milliseconds
	At            float64 // since then
	Position      float64
	Frames, Bytes int       // decoded so far
	Stalls        int       // so far
	Play          *rig.Play // if set, there is nothing else
	Behind        float64   // the age of the picture, or 0 if it was not read
}

// browser is a Chromium with one tab, and what that has shown.
type browser struct {
	viewer // with only its plays, and only if the player is ours
	mu     sync.Mutex
	sights []sight
	note   string // the page's latest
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
	computer, b := on(h.t, h.computer...).Under("nice", "-n", "10", "unshare", "--pid", "--fork", "--kill-child", "--mount-proc"), new(browser)
	b.Process = computer.Browse(rig.Job{Name: numbered("chromium"), Hear: b.hear, HearLog: true}, rig.Browser{Program: "chromium", Profile: profile,
		Flags: "--disable-component-update --no-proxy-server --mute-audio --autoplay-policy=no-user-gesture-required --window-size=400,300 --enable-logging=stderr"}, "file://"+lobby)
	return b
}

func (b *browser) hear(line string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, note, found := strings.Cut(line, "NOTE "); found {
		b.note, _, _ = strings.Cut(note, `", source`)
	}
	var s sight
	if match := sightLine.FindStringSubmatch(line); match == nil || json.Unmarshal([]byte(match[1]), &s) != nil {
		return
	} else if s.Play != nil {
		b.Add(rig.Line{AtMs: time.Now().UnixMilli(), Play: s.Play})
	} else {
		b.sights = append(b.sights, s)
	}
}

// result is what an audience saw.
type result struct {
	frozen       float64 // the share of its time in the window, whether or not a viewer ever had a picture
	stalls       int     // from each viewer's first picture to the end
	playedMbps   float64
	firstPicture []float64 // infinite for a viewer who had none
	behind       []float64
}

// judge reads what the browsers showed. There was a picture between two sights
// if the video both advanced and decoded a frame. Time that a browser does not
// account for, because it had died or hung, is time without one.
func judge(t *testing.T, browsers []*browser, from, to time.Time) (r result) {
	time.Sleep(2 * time.Second) // for the sights that close the window
	var moved, decoded float64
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
			// The first frames come with a seek to the start, which is not yet playing.
			if s.Frames > last.Frames && s.Position > last.Position && last.Frames > 0 {
				first = min(first, s.At)
				moved += max(0, min(s.At, end)-max(last.At, begin))
			}
			if s.At <= end {
				r.stalls += s.Stalls - last.Stalls
			}
			if begin < s.At && s.At <= end {
				decoded += float64(max(0, s.Bytes-last.Bytes))
				if s.Behind > 0 {
					r.behind = append(r.behind, s.Behind)
				}
			}
		}
		r.firstPicture = append(r.firstPicture, first)
	}
	if len(r.behind) == 0 {
		t.Fatal("nobody had a picture")
	}
	all := to.Sub(from).Seconds() * float64(len(browsers))
	r.frozen, r.playedMbps = max(0, 1-moved/all), decoded/125_000/all
	return r
}
