//go:build browser

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/programs/explain"
)

// backup is a site's own live HLS. Its picture is 90 lines high, as none of the mesh's is.
type backup struct {
	address  string
	down     atomic.Bool
	requests atomic.Int32
}

func startBackup(t *testing.T) *backup {
	dir := t.TempDir()
	must(exec.Command("ffmpeg", append(strings.Fields(`-v error -f lavfi -i testsrc=160x90:r=10 -f lavfi -i sine=r=16000 -t 400 -pix_fmt yuv420p
		-c:v libx264 -preset ultrafast -g 20 -c:a aac -f segment -segment_time 2`), filepath.Join(dir, "%d.ts"))...).Output())
	var mu sync.Mutex
	b, began, first := new(backup), time.Now(), 0
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		b.requests.Add(1)
		w.Header().Set("Access-Control-Allow-Origin", "*")
		switch {
		case b.down.Load():
			w.WriteHeader(http.StatusServiceUnavailable)
		case r.URL.Path != "/live.m3u8":
			http.FileServer(http.Dir(dir)).ServeHTTP(w, r)
		default:
			mu.Lock()
			defer mu.Unlock()
			first = max(first+1, int(time.Since(began)/(2*time.Second))) // Chromium gives up on a playlist with nothing new
			w.Header().Set("Content-Type", "application/vnd.apple.mpegurl")
			fmt.Fprintf(w, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n", first)
			for n := range 6 {
				fmt.Fprintf(w, "#EXTINF:2.000,\n%d.ts\n", first+n)
			}
		}
	}))
	t.Cleanup(server.Close)
	b.address = server.URL + "/live.m3u8"
	return b
}

// open opens a link in a player that has the backup. Its states are kept, and a test may spoil its segments or put words in its peer's mouth.
func (b *backup) open(t *testing.T, o *origin, scripts ...string) tab {
	return overhear(t, o.link.String(), append(scripts, fmt.Sprintf(`window.states = []; window.handed = 0;
		addEventListener("layermesh:state", ({ detail }) => (states.push(detail.state), player.fallbackSrc ||= %q));
		Object.defineProperty(Object.prototype, "layermeshHost", { set(host) {
			const { play, joined } = host;
			host.play = (s) => (handed++, play(window.spoils?.(s.seq) ? { seq: s.seq, layers: 0, left: 0 } : s));
			host.joined = (peer) => joined({ ...peer, explain: (facts) => ({ ...peer.explain(facts), ...window.pretence }) });
			Object.defineProperty(this, "layermeshHost", { value: host });
		} });`, b.address))...)
}

// watchBackup waits for a second of the backup's picture.
func (b tab) watchBackup() {
	b.Helper()
	b.until(`player?.state == "fallback" && player.videoHeight == 90 && player.readyState > 2`)
	b.until(fmt.Sprint("player.currentTime > 1 + ", eval[float64](b, "player.currentTime")))
	b.insist(`!player.paused && !player.error && player.label == "Backup" && !heading.checkVisibility()`)
}

// watchMesh waits for the mesh's picture to be on the screen.
func (b tab) watchMesh() {
	b.Helper()
	b.until(`["playing", "base_only"].includes(player?.state) && player.stats && player.videoHeight > 90`)
	b.until(fmt.Sprint("player.stats.played > 1 + ", eval[int](b, "player.stats.played")))
}

func (b tab) awaitHanded(n int) {
	b.Helper()
	b.until(fmt.Sprint("handed >= ", n+eval[int](b, "handed")))
}

const noOwnHLS = `HTMLMediaElement.prototype.canPlayType = () => "";`

func TestTheFallbackPlaysWhileTheOriginIsDead(t *testing.T) {
	t.Parallel()
	own, o := startBackup(t), startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClip()
	b := own.open(t, o, onScreen, refusesToShare)
	b.watchMesh()
	if n := own.requests.Load(); n > 0 {
		t.Errorf("the backup had %d requests while the mesh played", n)
	}
	eval[any](b, "player.volume = 0.5")
	o.kill()
	b.watchBackup()
	newcomer := own.open(t, o)

	eval[any](b, "player.behind = 5")
	b.insist(`player.state == "fallback" && player.behind == 0 && player.rewindable == 0 && player.volume == 0.5`, `node("pause").title == "Pause"`)
	eval[any](b, `node("pause").click()`)
	b.until(`player.paused && player.label == "Paused" && player.state == "fallback"`)
	b.until("(window.quiet = player.stats == window.before ? quiet + 1 : 0, window.before = player.stats, quiet > 15)") // it has left the mesh
	eval[any](b, "player.play().then(() => (window.resumed = true)), 0")
	b.until("window.resumed")
	b.watchBackup()
	newcomer.watchBackup()

	o.start()
	for _, b := range []tab{b, newcomer} {
		b.watchMesh()
		b.insist("errors == 0", `states.filter((s) => s == "fallback").length == 1`)
	}
	b.insist("player.volume == 0.5")
}

func TestTheFallbackGivesWayOnlyToASteadyMeshOrTheBroadcastersWord(t *testing.T) {
	t.Parallel()
	own, o := startBackup(t), startOrigin(t, small, 4, "DELAY_MS=3000")
	held := o.playClip()
	b := own.open(t, o)
	b.watchMesh()
	eval[any](b, "window.spoils = () => true")
	b.watchBackup()
	eval[any](b, "states.length = 0, spoils = (seq) => seq % 3 == 0")
	b.awaitHanded(10)
	b.insist("!states.length")

	held.Store(true)
	b.awaitMessage("off-air", explain.OffAir)
	b.insist("player.videoHeight != 90")
	eval[any](b, "spoils = () => true")
	held.Store(false)
	b.watchBackup()

	// A refusal still holds once no tracker is left to repeat it.
	eval[any](b, `window.pretence = { obstacle: "no_ticket", label: "No ticket", heading: "You need a ticket to watch" }`)
	b.until(`player.state == "no_ticket" && player.videoHeight != 90`)
	eval[any](b, "states.length = 0, pretence = null")
	b.awaitHanded(6)
	b.insist(`player.label == "No signal" && !states.includes("fallback") && player.videoHeight != 90`)
}

func TestTheFallbackServesABrowserWithNoWebRTCOrSaysWhyNot(t *testing.T) {
	t.Parallel()
	own, o := startBackup(t), startOrigin(t, small, 4, "DELAY_MS=3000")
	o.match("start", "Final")
	held := o.playClip()
	absent, blocked, unable := own.open(t, o, absentWebRTC, refusalsExpected), own.open(t, o, blockedUDP, refusalsExpected), own.open(t, o, absentWebRTC, noOwnHLS)
	for _, b := range []tab{absent, blocked} {
		b.watchBackup()
		b.insist("errors == 0")
	}
	unable.until(`errors && player.error.message.endsWith("This browser cannot play the backup stream.")`)

	own.down.Store(true)
	absent.until(`player.state == "unsupported" && player.error && heading.checkVisibility()`)
	own.down.Store(false)
	absent.watchBackup()

	// They get no video, but still hear the broadcaster.
	for _, step := range []struct {
		label string
		do    func()
	}{{"Off air", func() { held.Store(true) }}, {"Ended", func() { o.match("end") }}} {
		step.do()
		for _, b := range []tab{absent, blocked} {
			b.until(fmt.Sprintf("player.label == %q && player.videoHeight != 90", step.label))
		}
	}
}
