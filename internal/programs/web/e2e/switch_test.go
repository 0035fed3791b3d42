//go:build browser

package e2e

import (
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/video/encode"
	"layermesh/internal/video/media"
)

var switchSeconds = flag.Int("switch-seconds", 120, "how long BenchmarkSwitching measures")

const (
	// The card's stripes spell the frame's number. The page draws each so wide.
	stripes, stripeWidth = 16, 32
	// Its tone is steady, but swells in the middle of each second, and dies down by its end.
	// It does so gently, since AAC at this rate can dent a tone that jumps.
	softTone, loudTone = 6000, 12000
	// A browser may falter as it starts, and the last second has nothing after it.
	warmUp, coolDown = 4, 1
)

const firefoxSettings = `user_pref("media.autoplay.default", 0); user_pref("browser.aboutwelcome.enabled", false);
user_pref("datareporting.policy.dataSubmissionEnabled", false); user_pref("termsofuse.bypassNotification", true);`

// BenchmarkSwitching plays the default ladder in real windows, and watches
// and listens from outside the browser: the screen is Xvfb's and the speaker is
// PulseAudio's. The steady runs show what is lost with no switching at all.
func BenchmarkSwitching(b *testing.B) {
	for _, fps := range []int{30, 50} {
		b.Run(fmt.Sprint("fps=", fps), func(b *testing.B) { switchIn(b, newCard(b, fps)) })
	}
}

func switchIn(b *testing.B, card card) {
	webkit, _ := filepath.Glob("/usr/lib/*/webkit2gtk-*/MiniBrowser")
	for _, browser := range []struct{ name, command string }{
		{"chromium", "chromium --no-sandbox --no-first-run --test-type --disable-gpu --disable-dev-shm-usage --autoplay-policy=no-user-gesture-required --window-position=0,0 --window-size=640,400 --app=URL"},
		{"firefox", "firefox-esr --no-remote --profile . --width 640 --height 400 URL"},
		{"webkit", strings.Join(webkit, "") + " --autoplay-policy=allow --geometry=640x400 URL"},
	} {
		// Every layer follows every other.
		for _, turns := range [][]int{{1, 2, 3, 1, 3, 2}, {3}} {
			b.Run(browser.name+map[bool]string{true: "/switching", false: "/steady"}[len(turns) > 1], func(b *testing.B) {
				layers := func(second int) int { return turns[second%len(turns)] }
				shown, heard := play(b, browser.command, card.segments, layers)
				card.judgePictures(b, shown, layers)
				card.judgeSound(b, shown, heard)
			})
		}
	}
}

// card is a test card, encoded.
type card struct {
	fps      int
	segments [][][]byte
}

func newCard(b *testing.B, fps int) card {
	var segments [][][]byte
	c := encode.Config{FFmpeg: "ffmpeg", Codec: "libx264", Segment: time.Second, Ladder: full, Ungrouped: true, Size: media.Size{Width: 1280, Height: 720}, SoundKbps: 48}
	frames := make(chan media.Frame)
	go func() {
		defer close(frames)
		for n := range (warmUp + *switchSeconds + coolDown) * fps {
			f := media.Frame{Picture: slices.Repeat([]byte{128}, c.Size.PictureLen())}
			for y := range c.Size.Height {
				for x := range c.Size.Width {
					f.Picture[y*c.Size.Width+x] = byte(20 + 180*(n>>(x*stripes/c.Size.Width)&1) + ((x+3*n)^(y+n))&31)
				}
			}
			for i := range media.SampleRate / fps {
				t := float64(n%fps)/float64(fps) + float64(i)/media.SampleRate
				level := softTone + (loudTone-softTone)*max(0, min(1, (t-0.48)/0.04, (0.9-t)/0.2))
				sample := uint16(int16(level * math.Sin(2*math.Pi*500*t)))
				f.Sound = binary.LittleEndian.AppendUint32(f.Sound, uint32(sample)*0x10001)
			}
			frames <- f
		}
	}()
	must(0, encode.Run(b.Context(), c, media.NewCadence(float64(fps), c.Segment), frames, slog.New(slog.DiscardHandler), func(layers [][]byte) error {
		segments = append(segments, layers)
		return nil
	}))
	return card{fps, segments}
}

// blip is the peak of two milliseconds of sound, which is one cycle of the tone.
type blip struct {
	at   time.Time
	peak int
}

const blipLength = 2 * time.Millisecond

// play returns when each frame first appeared, and all that was heard.
func play(b *testing.B, command string, segments [][][]byte, layers func(second int) int) (shown map[int]time.Time, heard []blip) {
	done, mux := make(chan string, 1), http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(".")))
	mux.Handle("/player/{name}", http.FileServer(http.Dir("..")))
	mux.HandleFunc("/done", func(_ http.ResponseWriter, r *http.Request) { done <- string(must(io.ReadAll(r.Body))) })
	mux.HandleFunc("/{layer}/{n}", func(w http.ResponseWriter, r *http.Request) {
		if n, _ := strconv.Atoi(r.PathValue("n")); n < len(segments) {
			w.Write(segments[n][map[string]int{"top": layers(n) - 1}[r.PathValue("layer")]])
		}
	})
	server := httptest.NewServer(mux)
	defer server.Close()

	home, display := must(os.MkdirTemp("", "screen")), fmt.Sprint(":", ports.Add(1))
	b.Cleanup(func() { os.RemoveAll(home) })
	must(0, os.WriteFile(filepath.Join(home, "user.js"), []byte(firefoxSettings), 0o600))
	program := func(line string) *exec.Cmd {
		cmd := exec.Command("sh", "-c", "exec "+line)
		cmd.Dir, cmd.Env = home, append(os.Environ(), "HOME="+home, "XDG_RUNTIME_DIR="+home, "DISPLAY="+display, "WEBKIT_DISABLE_SANDBOX_THIS_IS_DANGEROUS=1")
		return cmd
	}
	start(b, program("Xvfb "+display+" -screen 0 640x400x24 -nolock -nolisten unix -fbdir ."))
	start(b, program("pulseaudio -n --exit-idle-time=-1 -L module-native-protocol-unix -L 'module-null-sink rate=48000 norewinds=1'"))
	time.Sleep(3 * time.Second)
	ear := program("parec --format=s16le --channels=1 --rate=48000 --latency-msec=5 -d null.monitor")
	sound := must(ear.StdoutPipe())
	start(b, ear)
	screen := must(os.Open(filepath.Join(home, "Xvfb_screen0")))

	var senses sync.WaitGroup
	senses.Go(func() { shown = watchScreen(screen) })
	senses.Go(func() { heard = listen(sound) })
	start(b, program(strings.Replace(command, "URL", server.URL+"/switch.html", 1)))
	select {
	case said := <-done:
		b.Log("the browser says", said)
	case <-time.After(time.Duration(len(segments))*time.Second + patience):
		b.Error("the page did not finish")
	}
	screen.Close()
	sound.Close()
	senses.Wait()
	return shown, heard
}

// watchScreen reads a row of Xvfb's screen, which is a file in XWD's format, until that is closed.
func watchScreen(screen *os.File) map[int]time.Time {
	const headerLen, rowLen, colours, colourLen, pixelLen, middle = 0, 12, 19, 12, 4, 300
	var header [20]uint32
	must(0, binary.Read(screen, binary.BigEndian, &header))
	shown, row := map[int]time.Time{}, make([]byte, header[rowLen])
	for last := 0; ; time.Sleep(time.Millisecond) {
		if _, err := screen.ReadAt(row, int64(header[headerLen]+header[colours]*colourLen+middle*header[rowLen])); err != nil {
			return shown
		}
		n := 0
		for bit := range stripes {
			n |= int(row[(bit*stripeWidth+stripeWidth/2)*pixelLen]>>7) << bit
		}
		// Only a number that is read twice was not caught while it was being drawn.
		if n == last && shown[n].IsZero() {
			shown[n] = time.Now()
		}
		last = n
	}
}

func listen(sound io.Reader) (heard []blip) {
	for samples := make([]int16, media.SampleRate*blipLength/time.Second); binary.Read(sound, binary.LittleEndian, samples) == nil; {
		heard = append(heard, blip{time.Now(), int(slices.Max(samples))})
	}
	// Sound comes in bursts, and no part of it was played later than what followed it allows.
	for i := len(heard) - 1; i > 0; i-- {
		if latest := heard[i].at.Add(-blipLength); heard[i-1].at.After(latest) {
			heard[i-1].at = latest
		}
	}
	return heard
}

func (c card) judgePictures(b *testing.B, shown map[int]time.Time, layers func(second int) int) {
	var due int
	var lost []string
	for n := warmUp * c.fps; n < (warmUp+*switchSeconds)*c.fps; n++ {
		if layers(n/c.fps) > 1 || c.fps == 30 || n%2 == 0 { // at 50, the base has every second frame
			if due++; shown[n].IsZero() {
				lost = append(lost, fmt.Sprint(n/c.fps, ":", n%c.fps))
			}
		}
	}
	b.Log("lost, as second:frame", lost[:min(len(lost), 60)])
	b.ReportMetric(float64(due), "frames")
	b.ReportMetric(float64(len(lost)), "frames-lost")
}

func (c card) judgeSound(b *testing.B, shown map[int]time.Time, heard []blip) {
	// when returns the time of a frame or, if that was not shown, what the next one makes it.
	when := func(n int) time.Time {
		for later := range c.fps {
			if at := shown[n+later]; !at.IsZero() {
				return at.Add(-time.Duration(later) * time.Second / time.Duration(c.fps))
			}
		}
		b.Fatalf("nothing was shown for a second from frame %d", n)
		return time.Time{}
	}
	find := func(at time.Time) int {
		i, _ := slices.BinarySearchFunc(heard, at, func(s blip, at time.Time) int { return s.at.Compare(at) })
		return i
	}
	var gaps []string
	var behind []float64 // the picture, in milliseconds
	for second := warmUp; second < warmUp+*switchSeconds; second++ {
		from, to := find(when(second*c.fps)), find(when((second+1)*c.fps))
		for i := max(from, 1); i < to; i++ {
			if heard[i-1].peak >= softTone/2 && heard[i].peak < softTone/2 {
				gaps = append(gaps, fmt.Sprintf("%d+%v", second, time.Duration(i-from)*blipLength))
			}
		}
		swell := slices.IndexFunc(heard[from:to], func(s blip) bool { return s.peak >= (softTone+loudTone)/2 })
		if swell < 0 {
			b.Fatalf("the tone did not swell in second %d", second)
		}
		behind = append(behind, 1000*heard[from+swell].at.Sub(when(second*c.fps+c.fps/2)).Seconds())
	}
	b.Logf("gaps %q", gaps[:min(len(gaps), 20)])
	b.ReportMetric(float64(len(gaps)), "gaps-in-sound")
	b.ReportMetric(slices.Min(behind), "least-ms-sound-behind")
	b.ReportMetric(median(behind), "median-ms-sound-behind")
	b.ReportMetric(slices.Max(behind), "most-ms-sound-behind")
}
