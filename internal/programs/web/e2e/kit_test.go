//go:build browser

package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"layermesh/kit"
)

// appPlayer plays a kit's address, and returns how many pictures it has shown.
type appPlayer func(address string) (pictures func() int)

// webView is hls.js as it comes, on a page of another origin.
func webView(t testing.TB) appPlayer {
	b := newTab(t)
	b.do(chromedp.Navigate(site + "/built/"))
	eval[bool](b, string(must(os.ReadFile("testdata/players/node_modules/hls.js/dist/hls.min.js")))+"\ntrue")
	return func(address string) func() int {
		eval[bool](b, fmt.Sprintf(`window.hls?.destroy(); document.body.replaceChildren(); window.pictures = 0; window.fatal = ""; window.hls = new Hls(); {
			const video = document.body.appendChild(Object.assign(document.createElement("video"), { muted: true, autoplay: true }));
			const count = () => video.requestVideoFrameCallback(() => { pictures = video.getVideoPlaybackQuality().totalVideoFrames; count(); });
			hls.on(Hls.Events.ERROR, (_, e) => { if (e.fatal) fatal = e.details; });
			hls.loadSource(%q); hls.attachMedia(video); count();
		} true`, address))
		return func() int {
			if fatal := eval[string](b, "fatal"); fatal != "" {
				t.Fatal("hls.js gave up: " + fatal)
			}
			return eval[int](b, "pictures")
		}
	}
}

// nativePlayer is ffmpeg, which stops at any error in decoding.
func nativePlayer(t testing.TB) appPlayer {
	return func(address string) func() int {
		cmd := exec.Command("ffmpeg", "-v", "error", "-xerror", "-threads", "1", "-i", address, "-an", "-threads", "1", "-flush_packets", "1", "-f", "framecrc", "-")
		lines, pictures := bufio.NewScanner(must(cmd.StdoutPipe())), new(atomic.Int64)
		start(t, cmd)
		go func() {
			for lines.Scan() {
				if !strings.HasPrefix(lines.Text(), "#") {
					pictures.Add(1)
				}
			}
		}()
		return func() int { return int(pictures.Load()) }
	}
}

func TestAnAppsPlayersPlayOnThroughTheOriginsRestart(t *testing.T) {
	o := startOrigin(t, small, 10)
	o.playClip()
	s := must(kit.NewSession(o.link.String()))
	defer s.Stop()
	address := must(s.Start())
	players := []func() int{webView(t)(address), nativePlayer(t)(address)}
	playOn := func(when string) {
		for i, pictures := range players {
			from := pictures()
			eventually(t, "player "+strconv.Itoa(i)+" to play "+when, func() bool { return pictures() > from+4*25 })
		}
	}
	playOn("at first")
	o.kill()
	eventually(t, "the app to be told", func() bool { return s.Status().State != kit.StatePlaying && s.Status().Kbps == 0 })
	o.start()
	played := s.Status().Played
	eventually(t, "the broadcast to be back", func() bool { return s.Status().Played > played })
	playOn("after the restart")
}

// Known issue app-start (players): On the local HLS of package `kit`, hls.js stalls once, for up to 0.3 s, in about half of its
// starts.

// BenchmarkAnAppsFirstPicture times from Start, with the usual delay.
func BenchmarkAnAppsFirstPicture(b *testing.B) {
	o := startOrigin(b, small, 10, "DELAY_MS=8000")
	o.playClip()
	time.Sleep(10 * time.Second)
	for name, player := range map[string]func(testing.TB) appPlayer{"hls.js": webView, "ffmpeg": nativePlayer} {
		b.Run(name, func(b *testing.B) {
			play, s := player(b), must(kit.NewSession(o.link.String()))
			var waits []float64
			var shown, due float64
			for b.Loop() {
				time.Sleep(time.Duration(len(waits)) * 137 * time.Millisecond) // to begin at any point of a segment
				began := time.Now()
				pictures := play(must(s.Start()))
				for pictures() == 0 {
					time.Sleep(10 * time.Millisecond)
				}
				waits = append(waits, time.Since(began).Seconds())
				time.Sleep(6 * time.Second)
				shown, due = shown+float64(pictures()), due+6
				s.Stop()
			}
			slices.Sort(waits)
			b.ReportMetric(waits[len(waits)/2], "median-s")
			b.ReportMetric(waits[len(waits)-1], "worst-s")
			b.ReportMetric(shown/due, "pictures/s")
		})
	}
}
