//go:build netns

package e2e

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/lab/rig"
	"layermesh/internal/network/streamlink"
)

var (
	browsers   = flag.String("browsers", "", "those that arrive in a rush besides watch, such as chromium,firefox-esr")
	guestsEach = flag.Int("guests", 3, "how many of each kind arrive")
	promised   = flag.Duration("promised", 2*time.Second, "how soon after the time that it was told each must have a picture")
)

// guestPage joins when it is bidden, and posts what it was told and when its first segment came. It never sees a picture, since the broadcast is noise.
const guestPage = `<!doctype html><script type="module" src="built/layermesh-player.js"></script><script type="module">
	for (let link; (link = await (await fetch("/bidden" + location.search)).text()); ) {
		const player = Object.assign(document.createElement("layermesh-player"), { muted: true, autoplay: true }), began = performance.now();
		const note = (notes) => fetch("/notes?" + link.split(" ")[0], { method: "POST", body: JSON.stringify({ ...notes, Ms: performance.now() - began }) });
		player.addEventListener("layermesh:state", ({ detail }) => note({ Said: detail.message }));
		player.addEventListener("layermesh:segment", ({ detail }) => detail.layers && (note({ Played: true }), player.remove()));
		player.setAttribute("src", link.split(" ")[1]);
		document.body.append(player);
	}
</script><body>`

const firefoxSettings = `user_pref("media.autoplay.default", 0); user_pref("browser.aboutwelcome.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false); user_pref("termsofuse.bypassNotification", true);`

// lanIP is where browsers find the origin.
const lanIP = "192.0.2.1"

// guests are the real viewers who arrive in a rush. Their page is hosted elsewhere.
type guests struct {
	t         *testing.T
	siege     *siege
	ticketKey string                 // for watch; a page has no ticket
	bidden    map[string]chan string // by browser
	all       sync.WaitGroup
	notes     sync.Map // a channel for each guest's name
}

// guestNote is what guestPage posts.
type guestNote struct {
	Ms     float64
	Said   string
	Played bool
}

func newGuests(t *testing.T, s *siege, ticketKey string) *guests {
	g := &guests{t: t, siege: s, ticketKey: ticketKey, bidden: map[string]chan string{}}
	if *browsers == "" {
		return g
	}
	on(t).AddLAN(lanIP)
	folder, mux := t.TempDir(), http.NewServeMux()
	shell(t, nil, "%s player %s", program, folder)
	mux.Handle("/", http.FileServer(http.Dir(folder)))
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, guestPage) })
	mux.HandleFunc("/notes", g.note)
	mux.HandleFunc("/bidden", func(w http.ResponseWriter, r *http.Request) {
		select {
		case link := <-g.bidden[r.URL.RawQuery]:
			fmt.Fprint(w, link)
		case <-t.Context().Done():
		}
	})
	for browser := range strings.SplitSeq(*browsers, ",") {
		g.bidden[browser] = make(chan string)
	}
	site := httptest.NewServer(mux)
	t.Cleanup(site.Close)
	for browser := range g.bidden {
		computer := on(t)
		home := filepath.Join(computer.Logs, browser)
		computer.Session = true
		computer.With("HOME="+home).Browse(rig.Job{Name: browser}, rig.Browser{Program: browser, Profile: home, Flags: "--disable-dev-shm-usage", Prefs: firefoxSettings}, site.URL+"/?"+browser)
	}
	return g
}

func (g *guests) note(_ http.ResponseWriter, r *http.Request) {
	var n guestNote
	if notes, known := g.notes.Load(r.URL.RawQuery); known && json.NewDecoder(r.Body).Decode(&n) == nil {
		notes.(chan guestNote) <- n
	}
}

// arrive brings each kind in turn, for some time.
func (g *guests) arrive(length time.Duration) {
	kinds := []string{"watch"}
	for browser := range g.bidden {
		kinds = append(kinds, browser)
	}
	gap := length / time.Duration(*guestsEach*len(kinds)+1)
	for i := 1; i <= *guestsEach*len(kinds); i++ {
		time.Sleep(gap)
		kind := kinds[i%len(kinds)]
		g.all.Go(func() { g.judge(kind, time.Duration(i)*gap) })
	}
}

func (g *guests) await() { g.all.Wait() }

// judge holds one to the time that it was told.
func (g *guests) judge(kind string, at time.Duration) {
	name := fmt.Sprint(kind, "@", at.Round(time.Second))
	follow := g.followBrowser
	if kind == "watch" {
		follow = g.followWatch
	}
	told, picture := follow(kind, name)
	g.t.Logf("%s was told %.1f s, and had a picture after %.1f s", name, told.Seconds(), picture.Seconds())
	if picture == 0 || told > 0 && picture > told+*promised {
		g.t.Errorf("%s was misled", name)
	}
}

// followWatch returns how long after its start a viewer was first told to expect its turn, and had a picture. Either may be 0.
func (g *guests) followWatch(_, _ string) (told, picture time.Duration) {
	began, v := time.Now(), g.siege.watch(nil, loopback, "--ticket-key="+g.ticketKey)
	defer v.Kill()
	for picture == 0 && time.Since(began) < *rush {
		time.Sleep(100 * time.Millisecond)
		for _, line := range v.Since(began) {
			after := time.UnixMilli(line.AtMs).Sub(began)
			if line.Status != nil && line.Status.WaitMs > 0 {
				told = cmp.Or(told, after+time.Duration(line.Status.WaitMs)*time.Millisecond)
			} else if line.Play != nil && line.Play.Layers > 0 {
				picture = cmp.Or(picture, after)
			}
		}
	}
	return told, picture
}

// turnIn returns the latest that a page's words can mean. It rounds a wait to five seconds.
func turnIn(words string) (turn time.Duration, said bool) {
	const rounding = 2500 * time.Millisecond
	_, when, waits := strings.Cut(words, "Your turn comes ")
	seconds := 0
	fmt.Sscanf(when, "in about %d seconds", &seconds) // or else in a moment
	if waits {
		return time.Duration(seconds)*time.Second + rounding, !strings.Contains(when, "minutes")
	}
	return 0, strings.HasPrefix(words, "It is your turn")
}

// followBrowser is the same for a page.
func (g *guests) followBrowser(browser, name string) (told, picture time.Duration) {
	notes := make(chan guestNote, 1000)
	g.notes.Store(name, notes)
	link := must(streamlink.Parse(g.siege.broadcast.link))
	fingerprint, ports := streamlink.OpenDirect(link.Direct[link.Trackers[0]])
	link.Direct[link.Trackers[0]] = streamlink.NewDirect(fingerprint, netip.AddrPortFrom(netip.MustParseAddr(lanIP), ports[0].Port()))
	g.bidden[browser] <- name + " " + link.String()
	for began := time.Now(); ; {
		select {
		case n := <-notes:
			after := time.Duration(n.Ms * float64(time.Millisecond))
			if n.Played {
				return told, after
			}
			if turn, said := turnIn(n.Said); said {
				told = min(cmp.Or(told, after+turn), after+turn)
			}
		case <-time.After(*rush - time.Since(began)):
			return told, 0
		}
	}
}
