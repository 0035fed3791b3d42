//go:build browser && relay

package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
)

// guideConfig returns what the guide gives for nginx, before two relays.
func guideConfig(a, b, own string) string {
	_, config, _ := strings.Cut(string(must(os.ReadFile("../../../../docs/operators/relays.md"))), "```nginx")
	config, _, _ = strings.Cut(config, "```")
	return strings.NewReplacer("/var/cache/nginx/hls", "cache", "relay1.example.org:443", a, "relay2.example.org:443", b,
		"server {", "server { listen "+own+";").Replace(config)
}

// hlsCache is nginx, taking turns at two relays and obeying their Cache-Control.
type hlsCache struct {
	dir, address string // of the master playlist
	relays       []relayProcess
	origin       *origin
}

func fullLadder(o *origin) {
	o.ladder = full
	o.encode("test", "--layers-kbps", "400,1200,2400")
}

func startCDN(t *testing.T, feed func(*origin)) hlsCache {
	o := startOrigin(t, nil, 0, usualDelay)
	feed(o)
	a, b, own := newAddress(), newAddress(), newAddress()
	c := hlsCache{origin: o, dir: t.TempDir(), relays: []relayProcess{o.startRelay(a, "--proxies", "127.0.0.1"), o.startRelay(b, "--proxies", "127.0.0.1")}}
	if err := os.WriteFile(filepath.Join(c.dir, "nginx.conf"), fmt.Appendf(nil, nginxConfig, guideConfig(a, b, own)), 0o600); err != nil {
		t.Fatal(err)
	}
	start(t, exec.Command("nginx", "-e", "stderr", "-p", c.dir, "-c", "nginx.conf"))
	o.link.CDN = "http://" + own
	c.address = o.link.HLS()
	for _, r := range c.relays {
		eventually(t, "a playlist", func() bool {
			resp := must(http.Get(r.url + o.link.HLSPath() + "1.m3u8"))
			defer resp.Body.Close()
			return listedSeconds(string(must(io.ReadAll(resp.Body)))) >= 12
		})
	}
	return c
}

func listedSeconds(playlist string) (total float64) {
	for _, entry := range strings.Split(playlist, "#EXTINF:")[1:] {
		var seconds float64
		fmt.Sscanf(entry, "%f,", &seconds)
		total += seconds
	}
	return total
}

// count returns how many lines of the proxy's log match.
func (c hlsCache) count(pattern string) int {
	return len(regexp.MustCompile(pattern).FindAll(must(os.ReadFile(filepath.Join(c.dir, "access.log"))), -1))
}

const hlsPage = `{
	const video = document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, autoplay: true }));
	window.hls = new Hls();
	window.faults = [];
	hls.on(Hls.Events.ERROR, (_, e) => faults.push(e.details + (e.fatal ? " (fatal)" : "")));
	hls.loadSource(%q);
	hls.attachMedia(video);
}`

// forgiving is the setting that the guide gives for hls.js.
const forgiving = `hls.config.errorPenaltyExpireMs = 10000;`

func TestRelayHLSPlaysInHLSJSThroughACache(t *testing.T) {
	c := startCDN(t, fullLadder)
	open := func() tab {
		b := newTab(t)
		b.limitDownload(0)
		b.do(chromedp.Navigate(site + "/built/")) // any page of another site
		eval[bool](b, string(must(os.ReadFile("testdata/players/node_modules/hls.js/dist/hls.min.js")))+"\n"+fmt.Sprintf(hlsPage, c.address)+"true")
		return b
	}
	plays := func(b tab, variant int) {
		t.Helper()
		const state = `(v => [hls.currentLevel + 1, v.getVideoPlaybackQuality().totalVideoFrames, v.webkitAudioDecodedByteCount, v.videoHeight])(hls.media)`
		eventually(t, fmt.Sprint("variant ", variant), func() bool { return eval[[]int](b, state)[0] == variant })
		from := eval[[]int](b, state)
		eventually(t, "pictures and sound", func() bool { now := eval[[]int](b, state); return now[1] > from[1]+200 && now[2] > from[2] })
		faults := eval[string](b, "faults.join()")
		if t.Logf("variant %d, %d lines, faults so far: %q", variant, eval[[]int](b, state)[3], faults); strings.Contains(faults, "fatal") {
			t.FailNow()
		}
	}
	steady, cramped := open(), open()
	plays(cramped, 3)
	cramped.limitDownload(1000)
	plays(cramped, 1)
	c.relays[0].Process.Kill()
	// nginx cannot take back an answer that it has begun. If the relay dies in one, this is relay-106, which has its own test.
	plays(cramped, 1)
	cut := strings.Contains(string(must(os.ReadFile(filepath.Join(c.dir, "error.log")))), "while reading upstream")
	if cut {
		eval[bool](steady, forgiving+"true")
		eval[bool](cramped, forgiving+"true")
	}
	cramped.limitDownload(0)
	plays(cramped, 3)
	plays(steady, 3)
	hits, faults := c.count(`\.ts 200 HIT`), eval[string](steady, "faults.join()")
	if cut && faults == "fragLoadError" {
		faults = ""
	}
	if t.Logf("segments: %d from the cache, %d from a relay", hits, c.count(`\.ts 200 MISS`)); hits == 0 || faults != "" {
		t.Error("nothing was cached, or the player with a clear link had a fault")
	}
}

func TestRelayHLSPlaysInFFmpegThroughACache(t *testing.T) {
	c := startCDN(t, fullLadder)
	for program := range 3 {
		var complaints strings.Builder
		cmd := exec.Command("ffmpeg", "-v", "warning", "-i", c.address, "-map", fmt.Sprint("0:p:", program), "-t", "10", "-f", "framecrc", "-")
		cmd.Stderr = &complaints
		out, err := cmd.Output()
		pictures, packets := strings.Count(string(out), "\n0,"), strings.Count(string(out), "\n1,")
		if t.Logf("variant %d: %d pictures, %d packets of sound", program+1, pictures, packets); err != nil || complaints.Len() > 0 || pictures < 240 || packets < 460 {
			t.Error(err, &complaints)
		}
	}

	// ffmpeg never changes variant by itself. Its player does at a key.
	log, display := filepath.Join(c.dir, "ffplay.log"), append(os.Environ(), "DISPLAY=:77", "SDL_AUDIODRIVER=dummy")
	start(t, exec.Command("Xvfb", ":77", "-nolock", "-nolisten", "unix"))
	press := func(args ...string) error {
		cmd := exec.Command("xdotool", args...)
		cmd.Env = display
		return cmd.Run()
	}
	eventually(t, "a display", func() bool { return press("mousemove", "640", "512") == nil })
	player := exec.Command("ffplay", "-nostats", "-vf", "showinfo", "-vst", "0", c.address)
	player.Env = append(display, "FFREPORT=level=32:file="+log)
	start(t, player)
	shown := func(height int) int {
		text, _ := os.ReadFile(log)
		return strings.Count(string(text), fmt.Sprintf("x%d i:", height))
	}
	eventually(t, "the base in ffplay", func() bool { return shown(432) > 100 })
	press("key", "c")
	eventually(t, "the next variant in ffplay", func() bool { return shown(720) > 200 })
	t.Logf("ffplay showed %d pictures of 432 lines, and then %d of 720", shown(432), shown(720))
}
