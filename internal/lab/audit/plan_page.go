//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"

	"layermesh/internal/lab/rig"
)

// probe is the site's own script. It does what the audit tells it to, and tells the audit what it sees.
const probe = `import "./built/layermesh-player.js";
const player = document.querySelector("layermesh-player");
const say = (what, detail) => fetch("/say", {method: "POST", body: JSON.stringify({what, ...detail})});
addEventListener("securitypolicyviolation", (e) => say("violation", {text: e.violatedDirective + " " + e.blockedURI}));
addEventListener("layermesh:segment", ({detail}) => say(detail.layers ? "picture" : "skip"));
addEventListener("layermesh:stats", ({detail}) => say("stats", {served: detail.served, time: player.currentTime}));
say("loaded");
for (;;) player[await (await fetch("/next")).text()]();
`

// site embeds the player as docs/developers/embedding.md says, with no autoplay and under its policy.
type site struct {
	orders chan string

	mu         sync.Mutex
	said       map[string]int
	violations []string
	fetched    []string // of the player's files
	served     int
	time       float64
}

func newSite() *site { return &site{orders: make(chan string, 2), said: map[string]int{}} }

// page has Chromium load the player, be told to play, never answer the question about sharing, and remove the player.
var page = &plan{name: "page", cores: 2, originKbps: 8000, tests: append(slices.Clip(usual), pageKeeps), write: func(s *script) {
	const host = 3
	web := newSite()
	look := func(second float64, f func()) {
		s.at(second, web.mu.Lock, f, web.mu.Unlock)
	}
	s.begin(3, s.startEncoder)
	s.at(5, func() {
		s.open(web, host)
		shell("nft add rule ip audit router ip saddr %s ip daddr 10.9.0.0/16 counter", address(host))
	})
	packets := func() int64 {
		counts := machine.Counts("chain ip audit router")
		return counts[len(counts)-1].Packets
	}
	look(25, func() {
		heavy := slices.ContainsFunc(web.fetched, func(name string) bool { return !strings.HasSuffix(name, "layermesh-player.js") })
		s.observe(pageKeeps, web.said["loaded"] == 1 && !heavy && packets() == 0, "before play, it had fetched %v and sent the mesh %d packets", web.fetched, packets())
		web.orders <- "play"
	})
	look(60, func() {
		const owed = (35_000 - joinMs) / segmentMs
		s.observe(pageKeeps, web.said["picture"] >= owed && web.time > 0, "in 35 s it had %d pictures, and its screen reached %.1f s", web.said["picture"], web.time)
		s.observe(pageKeeps, web.said["stats"] > 0 && web.served == 0, "with no consent, it served %d bytes", web.served)
		s.observe(pageKeeps, len(web.violations) == 0, "it broke its policy %d times %v", len(web.violations), web.violations)
		web.orders <- "remove"
	})
	var before int64
	s.at(68, func() { before = packets() }) // a goodbye lingers for 5 s
	s.at(80, func() {
		s.observe(pageKeeps, packets() == before, "once removed, its count of packets went from %d to %d", before, packets())
	}, s.stopOrigin)
}}

// open serves the site, and has Chromium load it on a host.
func (s *script) open(web *site, host int) {
	shell("%s player /run/site >/dev/null", s.router.Program)
	at := network(host) + ".1:8000" // on the router, which counts only what it passes on
	serve(at, web.handler(s.link))
	s.browse(host, "chromium", "", "http://"+at)
}

func (w *world) browse(host int, name, flags, address string) {
	w.running[host] = w.admit(host, name, 0).Browse(rig.Job{Name: name}, rig.Browser{Program: "chromium", Profile: "/run/profile-" + name,
		Flags: "--disable-dev-shm-usage --disable-features=WebRtcHideLocalIpsWithMdns --autoplay-policy=no-user-gesture-required " + flags}, address)
}

func (s *site) handler(link string) http.Handler {
	policy := "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; worker-src 'self'; media-src blob:; connect-src 'self' ws://" + address(originHost) + ":8080"
	files := http.FileServerFS(os.DirFS("/run/site"))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		switch r.URL.Path {
		case "/":
			fmt.Fprintf(w, `<!doctype html><script type="module" src="probe.js"></script><layermesh-player src="%s"></layermesh-player>`, html.EscapeString(link))
		case "/probe.js":
			w.Header().Set("Content-Type", "text/javascript")
			fmt.Fprint(w, probe)
		case "/next":
			fmt.Fprint(w, <-s.orders)
		case "/say":
			s.hear(r)
		case "/favicon.ico":
		default:
			s.mu.Lock()
			s.fetched = append(s.fetched, r.URL.Path)
			s.mu.Unlock()
			files.ServeHTTP(w, r)
		}
	})
}

func (s *site) hear(r *http.Request) {
	var said struct {
		What, Text string
		Served     int
		Time       float64
	}
	must(json.NewDecoder(r.Body).Decode(&said))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.said[said.What]++
	s.served, s.time = max(s.served, said.Served), max(s.time, said.Time)
	if said.What == "violation" {
		s.violations = append(s.violations, said.Text)
	}
}
