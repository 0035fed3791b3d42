//go:build browser

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// BenchmarkHeadphones plays through PulseAudio, which holds the sound for so long before it is heard.
// The page may take some segments to learn that, and must then show every one, on time.
func BenchmarkHeadphones(b *testing.B) {
	const learning, counted = 8, 20
	for _, ms := range []int{150, 300, 700} {
		b.Run(fmt.Sprint("ms=", ms), func(b *testing.B) {
			home := must(os.MkdirTemp("", "sound")) // a socket's name must be short
			b.Cleanup(func() { os.RemoveAll(home) })
			socket := filepath.Join(home, "socket")
			server := exec.Command("pulseaudio", "-n", "--exit-idle-time=-1", "-L", "module-null-sink", "-L", "module-native-protocol-unix auth-anonymous=1 socket="+socket)
			server.Env = append(os.Environ(), "HOME="+home, "XDG_RUNTIME_DIR="+home)
			start(b, server)
			o := startOrigin(b, small, 4, usualDelay)
			o.playClip()
			time.Sleep(3 * time.Second)
			browser, stop := newChromium(chromedp.Flag("autoplay-policy", "no-user-gesture-required"),
				chromedp.Env("PULSE_SERVER=unix:"+socket, fmt.Sprint("PULSE_LATENCY_MSEC=", ms)))
			b.Cleanup(stop)
			must(0, chromedp.Do(browser))
			viewer := visit(b, browser).film(o.link)
			viewer.until(fmt.Sprint("window.reported?.length >= ", learning+counted))
			learnt := eval[int](viewer, fmt.Sprintf("reported[%d].seq", learning))
			var shown, late [2]int // while it learns, and after
			for _, f := range viewer.frames(o) {
				i := min(max(f.Seq-learnt+1, 0), 1)
				if shown[i]++; f.late > mostLate {
					late[i]++
				}
			}
			b.Logf("%d pictures of %d were late while it learnt, and %d of %d after", late[0], shown[0], late[1], shown[1])
			if late[1] > 0 || shown[1] < 25*counted {
				b.Error("it has not learnt")
			}
			viewer.insist("!video.muted")
		})
	}
}
