//go:build browser && twins

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	seeded "layermesh/internal/lab/script"
)

const (
	twinFaults = 5
	twinMbps   = 20
	// With the loader, a player may be dry for mostDrier more than its twin, and once a fault is over, be under its twin's quality for mostLower.
	mostDrier = time.Second
	mostLower = 10 * time.Second
)

func TestTheLoaderIsNoWorseThanATwinInHLSJS(t *testing.T)   { besideATwin(t, 0) }
func TestTheLoaderIsNoWorseThanATwinInShaka(t *testing.T)   { besideATwin(t, 1) }
func TestTheLoaderIsNoWorseThanATwinInVideoJS(t *testing.T) { besideATwin(t, 2) }

// besideATwin plays in two like homes, with and without the loader, through faults that are drawn from the seed.
func besideATwin(t *testing.T, player int) {
	if apart(t) {
		return
	}
	w := startTwins(t, ownPlayers[player])
	faults, draw := w.faults(), seeded.Rand(1, uint64(player))
	draw.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = slices.Insert(faults[:twinFaults], draw.IntN(twinFaults), fault{"the line falls", 15 * time.Second, w.lineFalls})
	// After another ETag the viewer stays out, so that is last.
	for _, f := range append(faults, fault{"another ETag", 5 * time.Second, w.edge.does(retag)}) {
		w.watchUntilCarried()
		w.watch(time.Duration(draw.Int64N(int64(time.Second))))
		undo := f.begin()
		time.Sleep(f.lasts)
		undo()
		w.level = time.Now()
		w.watch(3 * time.Second)
		ours, twin := w.ours.look(), w.twin.look()
		t.Logf("%s: dry for %.0f ms, and its twin for %.0f; lower for %v; %.1f s in hand, and its twin %.1f; %s", f.name,
			ours.DryMs, twin.DryMs, w.lowest.Round(time.Second), ours.InHand, twin.InHand, ours.Mesh.State)
	}
	w.watch(mostLower)

	ours, twin := w.ours.look(), w.twin.look()
	w.ours.checkFiles(ours)
	t.Logf("%+v, through %v", ours.Mesh, ours.States)
	if ours.DryMs > twin.DryMs+float64(mostDrier.Milliseconds()) {
		t.Errorf("it was dry for %.0f ms, and its twin for %.0f: %q", ours.DryMs, twin.DryMs, ours.Stalls)
	}
	if w.lowest > mostLower {
		t.Errorf("it stayed under its twin's quality for %v", w.lowest)
	}
	if len(ours.Errors) > len(twin.Errors) || ours.Mesh.State == "failed" {
		t.Errorf("it had the errors %q, and its twin %q", ours.Errors, twin.Errors)
	}
}

type twins struct {
	*asIs
	edge       *edge
	homes      []home
	ours, twin ownTab
	level      time.Time     // when ours last had its twin's quality
	lowest     time.Duration // the longest that it has gone without
}

func startTwins(t *testing.T, player string) *twins {
	w := &twins{asIs: startForHomes(t)}
	w.edge = startEdge(t, w.url)
	w.homes = []home{w.newHome(t, twinMbps), w.newHome(t, twinMbps)}
	open := func(h home, word string) ownTab {
		b := w.viewer(visit(t, h.browser), player, word)
		source := strings.Replace(b.source(w.playlist), w.url, w.edge.url, 1)
		b.do(chromedp.Navigate(w.address(b, player, with{"plain": word == "plain", "source": source})))
		return b
	}
	w.ours, w.twin = open(w.homes[0], ""), open(w.homes[1], "plain")
	w.ours.carried(high, 1)
	w.level = time.Now()
	return w
}

// watch follows the two players' quality for a while.
func (w *twins) watch(d time.Duration) {
	isHigh := func(v ownView) bool {
		return len(v.Files) > 0 && strings.Contains(v.Files[len(v.Files)-1].URL, "/high/")
	}
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		if isHigh(w.ours.look()) || !isHigh(w.twin.look()) {
			w.level = time.Now()
		}
		w.lowest = max(w.lowest, time.Since(w.level))
	}
}

// watchUntilCarried shows that the loader comes back by itself, and has each fault meet one that is at work.
func (w *twins) watchUntilCarried() {
	from := w.ours.look().Mesh.FromMesh
	for deadline := time.Now().Add(2 * patience); w.ours.look().Mesh.FromMesh == from; w.watch(time.Millisecond) {
		if time.Now().After(deadline) {
			w.t.Fatal("the loader has not come back, after", w.ours.look().States)
		}
	}
}

type fault struct {
	name  string
	lasts time.Duration
	begin func() (undo func())
}

func (w *twins) lineFalls() (undo func()) {
	set := func(mbps float64) {
		for _, h := range w.homes {
			runScript(w.t, "tc qdisc replace dev %s root tbf rate %gmbit burst 15k latency 200ms", h.device, mbps)
		}
	}
	set(0.7)
	return func() { set(twinMbps) }
}

func (w *twins) faults() []fault {
	frozen := func(cmd *exec.Cmd) func() func() {
		return func() func() {
			cmd.Process.Signal(syscall.SIGSTOP)
			return func() { cmd.Process.Signal(syscall.SIGCONT) }
		}
	}
	return []fault{
		{"UDP is lost", 6 * time.Second, func() func() { return blockUDP(w.t) }},
		{"the origin is frozen", 6 * time.Second, frozen(w.origin.cmd)},
		{"the encoder is frozen", 6 * time.Second, frozen(w.encoder)},
		{"the CDN stands still", 2500 * time.Millisecond, w.edge.standsStill},
		{"the CDN keeps a 404", 3 * time.Second, func() func() { return w.edge.does(lacks(w.newest() + 1))() }},
		{"the CDN ignores ranges", 4 * time.Second, w.edge.does(ignoreRange)},
		{"the CDN answers ranges with 200", 4 * time.Second, w.edge.does(misstateRange)},
		{"the CDN refuses ranges", 4 * time.Second, w.edge.does(refuseRange)},
		{"the CDN never answers ranges", 9 * time.Second, w.edge.does(hangRange)},
	}
}

func (e *edge) standsStill() (undo func()) {
	e.still.Lock()
	return e.still.Unlock
}

func refuseWith(w http.ResponseWriter, status int) {
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.WriteHeader(status)
}

// lacks refuses each viewer a file until it has asked for all of it, so that the two players are told the same.
func lacks(n int) quirk {
	var told sync.Map
	return func(w http.ResponseWriter, r *http.Request, cdn httputil.ReverseProxy) {
		_, was := told.Load(r.URL.RawQuery)
		if was || numberOf(r.URL.Path) != n {
			cdn.ServeHTTP(w, r)
			return
		}
		if r.Header.Get("Range") == "" {
			told.Store(r.URL.RawQuery, true)
		}
		refuseWith(w, http.StatusNotFound)
	}
}

func ignoreRange(w http.ResponseWriter, r *http.Request, cdn httputil.ReverseProxy) {
	r.Header.Del("Range")
	cdn.ServeHTTP(w, r)
}

func refuseRange(w http.ResponseWriter, r *http.Request, cdn httputil.ReverseProxy) {
	if r.Header.Get("Range") != "" {
		refuseWith(w, http.StatusServiceUnavailable)
		return
	}
	cdn.ServeHTTP(w, r)
}

func hangRange(w http.ResponseWriter, r *http.Request, cdn httputil.ReverseProxy) {
	if r.Header.Get("Range") != "" {
		<-r.Context().Done()
		return
	}
	cdn.ServeHTTP(w, r)
}

func retag(w http.ResponseWriter, r *http.Request, cdn httputil.ReverseProxy) {
	cdn.ModifyResponse = func(reply *http.Response) error {
		reply.Header.Set("ETag", fmt.Sprintf("%q", r.URL.Path))
		return nil
	}
	cdn.ServeHTTP(w, r)
}
