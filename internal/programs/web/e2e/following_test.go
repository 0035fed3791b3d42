//go:build browser

package e2e

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"html"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/programs/watch"
	"layermesh/internal/video/encode"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

const (
	// flashesAndBeeps is grain, which fills any rate. Half way through each second it turns white, and a tone starts.
	flashesAndBeeps = "color=0x404040:s=640x360:r=50:d=10,noise=c0s=20:c0f=t,negate=enable='between(mod(t,1),0.47,0.7)'[out0];" +
		"aevalsrc='sin(3000*t)*between(mod(t,1),0.48,0.7)':d=10:s=48000[out1]"

	// reportingPage posts what its player has shown, and how often it has waited since its picture began to move.
	reportingPage = `<!doctype html><script type="module" src="built/layermesh-player.js"></script>
<layermesh-player src="%s" autoplay muted sharing="1.5"></layermesh-player>
<script type="module">
const player = document.querySelector("layermesh-player"), seen = { Layers: [], Reasons: [], Stalls: 0 };
player.addEventListener("waiting", () => seen.Layers.some(Boolean) && seen.Stalls++);
player.addEventListener("layermesh:shown", ({ detail }) => {
	seen.Layers.push(detail.layers);
	if (detail.reason) seen.Reasons.push(detail.seq + " " + detail.reason);
	fetch("seen" + location.search, { method: "POST", body: JSON.stringify(seen) });
});
</script>`
)

// BenchmarkFollowing has the fastest viewers leave a real broadcast, and come back. Chromium and Firefox are among those who stay.
func BenchmarkFollowing(b *testing.B) {
	const slow, fast = 8, 4
	dir := b.TempDir()
	film := filepath.Join(dir, "film.mkv")
	mediatest.FFmpeg(b, nil, "-f", "lavfi", "-i", flashesAndBeeps, "-c:v", "libx264", "-preset", "ultrafast", "-qp", "16", "-c:a", "pcm_s16le", film)
	o := startOrigin(b, nil, 0, usualDelay, "UPLOAD_MBPS=8")
	o.encode(film, "--loop", "--size", "640x360", "--preset", "veryfast")
	top := o.followTop()
	viewers := func(count int, mbps string) (all []*exec.Cmd) {
		for range count {
			cmd := exec.Command(layermesh, "watch", o.link.String(), "--json", "--quiet", "--upload-mbps", mbps)
			cmd.Stdout = must(os.CreateTemp(dir, "watch"))
			start(b, cmd)
			all = append(all, cmd)
		}
		return all
	}
	stayers, leavers, browsers := viewers(slow, "1.5"), viewers(fast, "8"), openReporting(b, o)

	time.Sleep(90 * time.Second)
	before, left := top.now(), time.Now()
	for _, cmd := range leavers {
		cmd.Process.Kill()
	}
	eventually(b, "the ladder to come down", func() bool { return top.now() < before*9/10 })
	b.ReportMetric(time.Since(left).Seconds(), "s-to-fall")
	time.Sleep(time.Minute - time.Since(left))
	without := top.now()
	viewers(fast, "8")
	time.Sleep(150 * time.Second)

	b.ReportMetric(float64(before), "kbps-before")
	b.ReportMetric(float64(without), "kbps-without")
	b.ReportMetric(float64(top.now()), "kbps-after")
	if top.now() <= without {
		b.Error("the ladder did not rise again")
	}
	browsers(b)
	judgeStayers(b, stayers)
	judgeExport(b, o, filepath.Join(dir, "match.mp4"))
}

// topRate asks the origin for the top rendition's.
type topRate struct {
	testing.TB
	client *ingest.Client
}

func (o *origin) followTop() topRate {
	return topRate{o.t, must(ingest.NewClient(o.admin, must(ingest.ReadToken(o.token))))}
}

func (r topRate) now() int {
	rates, follows := encode.RatesOf(must(r.client.Format(r.Context())).Ladder)
	if !follows {
		r.Fatal("the ladder is fixed")
	}
	return rates.Top
}

// openReporting opens the broadcast in both browsers, and returns a function that judges what they have shown.
func openReporting(b *testing.B, o *origin) (judge func(*testing.B)) {
	type report struct {
		Layers  []int
		Reasons []string
		Stalls  int
	}
	var mu sync.Mutex
	seen, mux := map[string]report{}, http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(siteFolder)))
	mux.HandleFunc("/page", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, reportingPage, html.EscapeString(o.link.String()))
	})
	mux.HandleFunc("/seen", func(_ http.ResponseWriter, r *http.Request) {
		var latest report
		json.NewDecoder(r.Body).Decode(&latest)
		mu.Lock()
		defer mu.Unlock()
		seen[r.URL.RawQuery] = latest
	})
	server := httptest.NewServer(mux)
	b.Cleanup(server.Close)
	newVisitor(b).do(chromedp.Navigate(server.URL + "/page?chromium"))
	home := b.TempDir()
	must(0, os.WriteFile(filepath.Join(home, "user.js"), []byte(firefoxSettings), 0o600))
	firefox := exec.Command("firefox-esr", "--headless", "--no-remote", "--profile", home, server.URL+"/page?firefox")
	firefox.Env = append(os.Environ(), "HOME="+home)
	start(b, firefox)
	return func(b *testing.B) {
		mu.Lock()
		defer mu.Unlock()
		for _, name := range []string{"chromium", "firefox"} {
			r := seen[name]
			b.Log(name, strings.Trim(strings.ReplaceAll(fmt.Sprint(r.Layers), " ", ""), "[]"), r.Reasons)
			b.ReportMetric(float64(r.Stalls), name+"-stalls")
			b.ReportMetric(float64(skips(r.Layers)), name+"-skips")
			if len(r.Layers) < 240 {
				b.Errorf("%s showed only %d segments", name, len(r.Layers))
			}
		}
	}
}

// skips counts those after the first segment that was played.
func skips(layers []int) (count int) {
	for i, n := range layers {
		if n == 0 && slices.Max(layers[:i+1]) > 0 {
			count++
		}
	}
	return count
}

func judgeStayers(b *testing.B, stayers []*exec.Cmd) {
	var skipped, played, atTop int
	for _, cmd := range stayers {
		var layers []int
		for text := range strings.Lines(string(must(os.ReadFile(cmd.Stdout.(*os.File).Name())))) {
			var line watch.Line
			if json.Unmarshal([]byte(text), &line) == nil && line.Play != nil {
				layers = append(layers, line.Play.Layers)
			}
		}
		skipped, played = skipped+skips(layers), played+len(layers)
		atTop += len(slices.DeleteFunc(layers, func(n int) bool { return n < 4 }))
	}
	b.ReportMetric(float64(skipped), "watch-skips")
	b.ReportMetric(100*float64(atTop)/float64(played), "watch-%-at-top")
}

// judgeExport checks that the match decodes from end to end, with every frame, and each beep at its flash.
func judgeExport(b *testing.B, o *origin, path string) {
	if out, err := exec.Command(layermesh, "export", "--data", filepath.Dir(o.token), "--origin", o.admin, "-o", path).CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	frames := len(mediatest.DigestsAt(b, path))
	shades := mediatest.FFmpeg(b, nil, "-i", path, "-an", "-fps_mode", "passthrough", "-s", "2x2", "-pix_fmt", "gray", "-f", "rawvideo", "-")
	sound := mediatest.FFmpeg(b, nil, "-i", path, "-vn", "-ac", "1", "-f", "s16le", "-")
	var flashes, beeps []float64
	for i := 4; i < len(shades); i += 4 {
		if shades[i] > 128 && shades[i-4] < 128 {
			flashes = append(flashes, float64(i/4)/50)
		}
	}
	for i := 0; i < len(sound); i += 2 {
		at := float64(i/2) / media.SampleRate
		if int16(binary.LittleEndian.Uint16(sound[i:])) > 8000 && (beeps == nil || at > beeps[len(beeps)-1]+0.5) {
			beeps = append(beeps, at)
		}
	}
	if len(flashes) < 280 || len(flashes) != len(beeps) || frames != 50*len(flashes) {
		b.Fatalf("the export has %d frames, %d flashes and %d beeps", frames, len(flashes), len(beeps))
	}
	worst := 0.0
	for i := range flashes {
		worst = max(worst, math.Abs(flashes[i]-beeps[i]))
	}
	b.ReportMetric(1000*worst, "export-ms-out-of-sync")
}
