//go:build linux

package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"layermesh/internal/lab/rig"
)

const (
	// ownPlayers has a page that plays in hls.js, Shaka or video.js, and reports the hash of each file that the player is given.
	ownPlayers = "internal/programs/web/e2e/testdata/players"
	fileS      = 2
	tabs       = 6 // with the loader. The next host has a control, which has none
)

// loader kills and freezes the origin, its encoder and a viewer of a stream as it is, and turns the rollout off and on across a crash.
var loader = loaderPlan("loader", func(s *script, b *broadcaster) {
	all := upTo(tabs)
	b.expectCarried(30, 45, all...)
	s.crash(46, 56)
	b.expectCarried(70, 85, all...)
	s.freeze(86, 98, originHost)
	s.send(100, killed, routerHost)
	s.at(103, b.startEncoder)
	b.expectCarried(115, 135, all...)
	s.send(130, killed, tabs-1)

	rest := all[:tabs-1]
	s.at(136, func() { b.rollOut("0") })
	s.crash(144, 145)
	b.expectState(141, 158, "left_out", rest...)
	s.at(159, func() { b.rollOut("100") })
	b.expectCarried(170, 190, rest...)
})

// loaderLies has forgers in the mesh. Then the CDN ignores three viewers' ranges, the others lose UDP for a while,
// and at last the origin signs files that differ from theirs in one byte.
var loaderLies = loaderPlan("loader-lies", func(s *script, b *broadcaster) {
	first, others := []int{0, 1, 2}, []int{3, 4, 5}
	s.at(20, func() { b.startForger(tabs + 1) }, func() { b.startForger(tabs + 2) })
	b.expectCarried(30, 55, upTo(tabs)...)
	s.at(55, func() { b.treat("rangeless", tabName(0), tabName(1), tabName(2)) })
	b.expectState(75, 80, "no_ranges", first...)
	s.at(80, func() { s.strand(stranded, others...) })
	s.at(95, func() { s.strand(rescued, others...) })
	b.expectCarried(110, 135, others...)
	s.at(135, func() { b.treat("marked", "encoder", "second") })
	b.expectState(155, 160, "differs", others...)
	s.at(160, func() {
		s.observe(ownBytes, b.forged.Load() > 0, "the forgers sent %d doctored frames", b.forged.Load())
	})
})

// loaderPlan has two of each player, at their usual three segments behind live. The origin cannot feed them all.
func loaderPlan(name string, write func(*script, *broadcaster)) *plan {
	return &plan{name: name, cores: 4, originKbps: 3000, only: true, tests: []string{ownBytes, playsOn, loaderObeys},
		settings: []string{"LAYERMESH_ORIGIN_DELAY_MS=0"}, write: func(s *script) {
			b := newBroadcaster(s)
			s.at(0, s.startOrigin, b.startEncoder)
			for host := range tabs + 1 {
				s.at(float64(3+2*host), func() { b.open(host) })
			}
			write(s, b)
		}}
}

// broadcaster is a packager, its CDN and its site. A viewer's token is its name, as the first folder of each address.
type broadcaster struct {
	*script
	began      time.Time
	treatments sync.Map // by token
	reports    sync.Map // the latest *pageReport, by token
	forged     atomic.Int64
}

type pageReport struct {
	Files          []struct{ URL, Sum string }
	Errors, Stalls []string
	Time           float64
	Mesh           struct {
		State    string
		FromMesh int64
	}
}

func tabName(host int) string { return fmt.Sprint("tab", host) }

func newBroadcaster(s *script) *broadcaster {
	shell(`%s player /run/site >/dev/null; mkdir /run/files; cd /run/files
		ffmpeg -nostdin -v error -f lavfi -i testsrc2=s=192x108:r=10,noise=c0s=60:c0f=t -f lavfi -i sine=r=16000 -t 230 -c:v libx264 -preset ultrafast -pix_fmt yuv420p \
			-g %[2]d0 -b:v 900k -maxrate 900k -bufsize 900k -c:a aac -aac_coder fast -b:a 24k -f hls -hls_time %[2]d -hls_segment_filename %%d.ts unused`, s.router.Program, fileS)
	b := &broadcaster{script: s, began: time.Now().Add(-6 * fileS * time.Second)}
	site := http.NewServeMux()
	site.Handle("/", http.FileServerFS(os.DirFS(ownPlayers)))
	site.Handle("/built/", http.FileServerFS(os.DirFS("/run/site")))
	site.HandleFunc("/cdn/{token}/live.m3u8", b.list)
	site.HandleFunc("/cdn/{token}/video/{file}", b.serve)
	site.HandleFunc("/report/{token}", b.hear)
	serve(outside, site)
	return b
}

func playlist(token string) string { return "http://" + outside + "/cdn/" + token + "/live.m3u8" }

func (b *broadcaster) list(w http.ResponseWriter, _ *http.Request) {
	const listed = 15
	next := int(time.Since(b.began).Seconds()) / fileS
	first := max(0, next-listed)
	fmt.Fprintf(w, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n", fileS, first)
	for n := first; n < next; n++ {
		fmt.Fprintf(w, "#EXTINF:%d.000,\nvideo/%d.ts\n", fileS, n)
	}
}

func (b *broadcaster) treat(how string, tokens ...string) {
	for _, token := range tokens {
		b.treatments.Store(token, how)
	}
}

// serve gives each file its hash for an ETag. A marked one has the same length and tail, and plays as well.
func (b *broadcaster) serve(w http.ResponseWriter, r *http.Request) {
	token, name := r.PathValue("token"), r.PathValue("file")
	file, err := os.ReadFile("/run/files/" + name)
	must(err)
	switch how, _ := b.treatments.Load(token); how {
	case "marked":
		file = bytes.Replace(file, []byte("Service01"), []byte("Service02"), 1)
	case "rangeless":
		r.Header.Del("Range")
	}
	sum := fmt.Sprintf("%x", sha256.Sum256(file))
	b.note(event{Kind: fetched, Node: token, ID: name, Text: sum, Reason: r.Header.Get("Range")})
	w.Header().Set("ETag", `"`+sum+`"`)
	w.Header().Set("Cache-Control", "no-store")
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(file))
}

// hear records what is new in a page's report.
func (b *broadcaster) hear(_ http.ResponseWriter, r *http.Request) {
	token, now := r.PathValue("token"), new(pageReport)
	if json.NewDecoder(r.Body).Decode(now) != nil {
		return // it was killed
	}
	was := b.report(token)
	b.reports.Store(token, now)
	for _, f := range now.Files[min(len(was.Files), len(now.Files)):] {
		b.note(event{Kind: given, Node: token, ID: filepath.Base(f.URL), Text: f.Sum})
	}
	for _, text := range slices.Concat(now.Stalls[min(len(was.Stalls), len(now.Stalls)):], now.Errors[min(len(was.Errors), len(now.Errors)):]) {
		b.note(event{Kind: faltered, Node: token, Text: text})
	}
	b.note(event{Kind: reached, Node: token, Ms: int64(1000 * now.Time), Text: now.Mesh.State, Bytes: now.Mesh.FromMesh})
}

func (b *broadcaster) report(token string) *pageReport {
	r, _ := b.reports.LoadOrStore(token, new(pageReport))
	return r.(*pageReport)
}

func (b *broadcaster) startEncoder() {
	b.start(routerHost, "encoder", 0, nil, "encode", playlist("encoder"), "--as-is", "--second", playlist("second"),
		"--token", token, "--origin", b.encoder.admin, "--receipts", "/run/receipts")
}

func (b *broadcaster) open(host int) {
	name := tabName(host)
	if host == tabs {
		name = control
	}
	settings, err := json.Marshal(map[string]any{"player": []string{"hls.js", "shaka", "video.js"}[host%3], "plain": name == control,
		"source": playlist(name), "post": "/report/" + name, "loader": "/built/layermesh-loader.js", "mesh": map[string]string{"link": b.link, "sharing": "on"}})
	must(err)
	b.browse(host, name, "--unsafely-treat-insecure-origin-as-secure=http://"+outside, "http://"+outside+"/#"+url.PathEscape(string(settings)))
}

// startForger puts one in the rendition's mesh.
func (b *broadcaster) startForger(host int) {
	_, list := rig.Outcome(client.Get("http://" + address(originHost) + ":8080/tracks"))
	fields, _ := url.ParseQuery(strings.ReplaceAll(string(list), "\n", "&"))
	b.startForgerAt(fields.Get("link"), host, fmt.Sprint("forger", host), func(string) { b.forged.Add(1) })
}

func (b *broadcaster) rollOut(percent string) {
	machine.Output(b.command(originHost, "rollout", percent, "--origin", b.encoder.admin, "--data", dataDir))
}

// compare gives each of some tabs' reports at two times to a function.
func (b *broadcaster) compare(from, to float64, hosts []int, f func(name string, was, now *pageReport)) {
	for _, host := range hosts {
		var was *pageReport
		name := tabName(host)
		b.at(from, func() { was = b.report(name) })
		b.at(to, func() { f(name, was, b.report(name)) })
	}
}

// expectCarried keeps the other promises from holding for want of a mesh.
func (b *broadcaster) expectCarried(from, to float64, hosts ...int) {
	b.compare(from, to, hosts, func(name string, was, now *pageReport) {
		b.observe(loaderObeys, now.Mesh.FromMesh > was.Mesh.FromMesh, "%s had %d bytes from the mesh in %.0f s, and was %s", name, now.Mesh.FromMesh-was.Mesh.FromMesh, to-from, now.Mesh.State)
	})
}

func (b *broadcaster) expectState(from, to float64, state string, hosts ...int) {
	b.compare(from, to, hosts, func(name string, was, now *pageReport) {
		b.observe(loaderObeys, was.Mesh.State == state && now.Mesh == was.Mesh, "%s should have stayed %s for %.0f s, and went from %v to %v", name, state, to-from, was.Mesh, now.Mesh)
	})
}
