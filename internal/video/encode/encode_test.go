package encode

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"layermesh/internal/video/feed"
	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

var (
	quiet = slog.New(slog.DiscardHandler)
	small = media.Size{Width: 320, Height: 180}
)

func config(ladder ...int) Config {
	return Config{FFmpeg: mediatest.Program(), Clock: mediatest.Clock(), Codec: "libx264", Segment: time.Second, Ladder: ladder, Size: small, SoundKbps: 32}
}

// film makes a file from a filter graph, with options for its encoding.
func film(t testing.TB, name, graph string, options ...string) string {
	path := filepath.Join(t.TempDir(), name)
	mediatest.FFmpeg(t, nil, slices.Concat([]string{"-f", "lavfi", "-i", graph}, options, []string{path})...)
	return path
}

// broadcast is a feed's segments, each with all its layers.
type broadcast [][][]byte

func encodeFile(t testing.TB, c Config, path string) (b broadcast) {
	t.Helper()
	if err := c.Validate(); err != nil {
		t.Fatal(err)
	}
	source := feed.Config{FFmpeg: c.FFmpeg, Clock: c.Clock, Hurry: true, Size: c.Size, Segment: c.Segment}
	source.Input = path
	err := feed.Run(t.Context(), source, quiet, func(ctx context.Context, cadence media.Cadence, frames <-chan media.Frame) error {
		return Run(ctx, c, cadence, frames, quiet, func(layers [][]byte) error {
			b = append(b, layers)
			return nil
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// seen returns what a viewer is shown, who has these numbers of layers by turns. 0 is a skip.
func (b broadcast) seen(t testing.TB, layers ...int) []byte {
	var played [][][]byte
	for n, segment := range b {
		if count := layers[n%len(layers)]; count > 0 {
			played = append(played, segment[:count])
		}
	}
	return mediatest.MP4(t, played...)
}

// wantEven checks that so many things come at a steady rate.
func wantEven(t *testing.T, times []float64, count int, perSecond float64) {
	t.Helper()
	if len(times) < count {
		t.Fatalf("got %d, want %d", len(times), count)
	}
	for i, at := range times {
		if off := at - times[0] - float64(i)/perSecond; math.Abs(off) > 1e-4 {
			t.Fatalf("number %d, of %.2f a second, is %.4f s out", i, perSecond, off)
		}
	}
}

func TestEachLayerKeepsItsRateAndImprovesThePicture(t *testing.T) {
	t.Parallel()
	const seconds = 6
	path := film(t, "grain.mkv", fmt.Sprintf("testsrc2=s=320x180:d=%d:r=30,noise=c0s=12:c0f=t[out0];anoisesrc=d=%[1]d[out1]", seconds), "-c:v", "ffv1")
	file, _ := os.ReadFile(path)
	source := mediatest.Pictures(t, file, small)
	for _, ladder := range [][]int{{300}, {100, 300, 600}, {100, 125, 175, 250, 350}, {90, 130, 180, 250, 350, 500, 700, 1000}} {
		b, last := encodeFile(t, config(ladder...), path), 0.0
		for j, want := range ladder {
			size := 0
			for _, layers := range b {
				size += len(layers[j])
			}
			pictures := mediatest.Pictures(t, b.seen(t, j+1), small)
			kbps, quality := size/125/seconds, mediatest.PSNR(pictures, source)
			// The rate control may be up to a second ahead.
			if len(pictures) != len(source) || kbps > want+want/seconds || kbps < want*9/10 || quality <= last {
				t.Errorf("layer %d of %v has %d pictures, %d kbit/s and %.1f dB, after %.1f", j+1, ladder, len(pictures), kbps, quality, last)
			}
			last = quality
		}
	}
}

func TestUpperLayersKeepTheFeedsFrameRate(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, rate string
		base, top  float64
	}{
		{"a.ts", "24000/1001", 24 / 1.001, 24 / 1.001}, {"a.flv", "25", 25, 25}, {"a.flv", "30000/1001", 30 / 1.001, 30 / 1.001}, {"a.ts", "30", 30, 30},
		{"a.ts", "50", 25, 50}, {"a.ts", "60000/1001", 30 / 1.001, 60 / 1.001}, {"a.flv", "60000/1001", 30 / 1.001, 60 / 1.001}, {"a.flv", "60", 30, 60},
		{"a.mp4", "100", 25, 50},
	} {
		t.Run(c.rate+" in "+c.name, func(t *testing.T) {
			// Each picture is a little lighter than the last.
			path := film(t, c.name, "color=s=16x16:d=3:r="+c.rate+",geq='16+mod(N,50)*4':128:128,scale=320:180,setsar=1[out0];sine=d=3[out1]", "-c:v", "libx264", "-c:a", "aac")
			b := encodeFile(t, config(100, 200), path)
			wantEven(t, mediatest.Times(t, b.seen(t, 1), "v"), int(3*c.base), c.base)
			wantEven(t, mediatest.Times(t, b.seen(t, 2), "v"), int(3*c.top), c.top)
			wantEven(t, mediatest.Times(t, b.seen(t, 1, 2), "a"), 140, 48000.0/1024)
			pictures := mediatest.Pictures(t, b.seen(t, 2), small)[:int(3*c.top)]
			for i := 1; i < len(pictures); i++ {
				if step := int(pictures[i][0]) - int(pictures[i-1][0]); step > -100 && (step < 2 || step > 6 && c.rate != "100") {
					t.Fatalf("picture %d is lighter by %d, so one was repeated or lost", i, step)
				}
			}
		})
	}
}

func TestEachFieldOfAnInterlacedFeedBecomesAPicture(t *testing.T) {
	t.Parallel()
	// A bar moves to the right in every field.
	const bar = "color=black:s=1920x1080:r=50:d=1[back];color=white:s=180x1080:r=50[bar];[back][bar]overlay=x='1500*t':shortest=1"
	for _, codec := range [][]string{{"-c:v", "libx264", "-preset", "ultrafast"}, {"-c:v", "mpeg2video", "-q:v", "4"}} {
		b := encodeFile(t, config(100, 300), film(t, "1080i.ts", bar, append(codec, "-vf", "interlace", "-flags", "+ildct+ilme")...))
		pictures := mediatest.Pictures(t, b.seen(t, 2), small)
		if len(pictures) != 50 {
			t.Fatalf("%s: a second came out as %d pictures", codec[1], len(pictures))
		}
		for i, p := range pictures[:48] {
			row := p[90*small.Width:][:small.Width]
			edge := slices.IndexFunc(row, func(luma byte) bool { return luma > 200 })
			blurred := len(slices.DeleteFunc(slices.Clone(row), func(luma byte) bool { return luma < 60 || luma > 200 }))
			if edge < 5*i-1 || edge > 5*i+1 || blurred > 3 {
				t.Fatalf("%s: in picture %d the bar is at %d, and %d pixels are of both fields", codec[1], i, edge, blurred)
			}
		}
	}
}

func TestAFeedMayChangeItsSize(t *testing.T) {
	t.Parallel()
	var joined []byte
	for i, size := range []string{"640x360", "1920x1080", "240x180"} {
		part, _ := os.ReadFile(film(t, "part.ts", "color=white:d=1:r=25:s="+size+"[out0];sine=d=1:r=48000[out1]",
			"-c:v", "libx264", "-preset", "ultrafast", "-c:a", "aac", "-output_ts_offset", fmt.Sprint(1+i)))
		joined = append(joined, part...)
	}
	path := filepath.Join(t.TempDir(), "joined.ts")
	if err := os.WriteFile(path, joined, 0o600); err != nil {
		t.Fatal(err)
	}
	file := encodeFile(t, config(100, 200), path).seen(t, 2)
	wantEven(t, mediatest.Times(t, file, "v"), 75, 25)
	for i, p := range mediatest.Pictures(t, file, small) {
		if barred := p[10] < 30; p[160] < 220 || i < 49 && barred || i > 51 && !barred {
			t.Fatalf("picture %d has %d at its side, and %d in the middle", i, p[10], p[160])
		}
	}
}

func TestCaptionsAreInEveryLayer(t *testing.T) {
	t.Parallel()
	said := []string{"KICK OFF", "IT IS A GOAL", "HALF TIME"}
	for _, fps := range []string{"30000/1001", "60000/1001"} {
		b := encodeFile(t, config(100, 150, 200, 40), mediatest.Captioned(t, fps, said...))
		for second, words := range said {
			group := b[second&^1 : second+1]
			for j := range b[second] {
				if got := mediatest.Captions(t, group.seen(t, j+1)); !strings.Contains(got, words) {
					t.Errorf("at %s, layer %d of second %d says %q", fps, j+1, second, got)
				}
			}
		}
	}
}

func TestSoundStaysWithThePictureThroughSwitchesAndSkips(t *testing.T) {
	t.Parallel()
	// Half way through each second the picture turns white and a tone starts.
	b := encodeFile(t, config(100, 200), film(t, "beeps.mkv",
		"color=black:s=320x180:r=50:d=12,negate=enable='between(mod(t,1),0.47,0.7)'[out0];aevalsrc='sin(3000*t)*between(mod(t,1),0.48,0.7)':d=12[out1]",
		"-c:v", "libx264", "-c:a", "pcm_s16le"))
	file := b.seen(t, 2, 1, 0, 0, 2, 2, 0, 1, 0, 0, 2, 0)

	var flashes, beeps []float64
	times, pictures := mediatest.Times(t, file, "v"), mediatest.Pictures(t, file, small)
	for i := 1; i < len(pictures); i++ {
		if pictures[i][0] > 128 && pictures[i-1][0] < 128 {
			flashes = append(flashes, times[i])
		}
	}
	packets, sound := mediatest.Times(t, file, "a"), mediatest.Sound(t, file)
	wantEven(t, packets, 6*46, 48000.0/1024)
	for i := 0; i < len(sound); i += media.SampleLen {
		at := packets[0] + float64(i/media.SampleLen)/media.SampleRate
		if int16(binary.LittleEndian.Uint16(sound[i:])) > 8000 && (beeps == nil || at > beeps[len(beeps)-1]+0.5) {
			beeps = append(beeps, at)
		}
	}
	if len(flashes) != 6 || !slices.EqualFunc(flashes, beeps, func(a, b float64) bool { return math.Abs(a-b) < 0.003 }) {
		t.Errorf("flashes at %.3f, and beeps at %.3f", flashes, beeps)
	}
}

func TestATrackIsAFileThatPlaysAsItIs(t *testing.T) {
	t.Parallel()
	b := encodeFile(t, config(100, 200), film(t, "a.mp4", "testsrc2=d=2"))
	base := b[1][0]
	soundAt := bytes.LastIndex(base, []byte("ftyp")) - 4
	for j, layer := range [][]byte{base[:soundAt], b[0][1]} {
		if got := mediatest.Pictures(t, layer, small); len(got) != 25 {
			t.Errorf("layer %d has %d pictures", j+1, len(got))
		}
	}
	if sound := mediatest.Sound(t, base[soundAt:]); len(sound) != 47*media.PacketSamples*media.SampleLen {
		t.Errorf("the base has %d bytes of sound", len(sound))
	}
}

func TestTheDefaultRenditions(t *testing.T) {
	c := Config{Ladder: []int{400, 1200, 2400}, SoundKbps: 48}
	for size, want := range map[media.Size]string{
		{Width: 1280, Height: 720}:  "768x432/25 1280x720/50 1280x720/50 ",
		{Width: 1920, Height: 1080}: "768x432/25 1280x720/50 1920x1080/50 ",
		{Width: 720, Height: 1280}:  "432x768/25 720x1280/50 720x1280/50 ",
	} {
		c.Size = size
		got := ""
		for _, r := range c.renditions(media.NewCadence(50, time.Second), 0) {
			got += fmt.Sprintf("%dx%d/%v ", r.size.Width, r.size.Height, r.cadence.FPS())
		}
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

// BenchmarkLive720p50 takes a grainy, panning feed of 12 Mbit/s through the whole
// live path, decoding included. Confine it to four cores, as with taskset.
func BenchmarkLive720p50(b *testing.B) {
	const seconds = 20
	path := film(b, "feed.ts", fmt.Sprintf("testsrc2=s=1280x720:r=50:d=%d,scroll=h=0.002,noise=c0s=10:c0f=t[out0];anoisesrc=d=%[1]d[out1]", seconds),
		"-c:v", "libx264", "-preset", "veryfast", "-b:v", "12M", "-c:a", "aac")
	c := Config{FFmpeg: mediatest.Program(), Codec: "libx264", Segment: time.Second, Ladder: DefaultLadder(), Size: media.Size{Width: 1280, Height: 720}, SoundKbps: 48}
	began := cpuTime()
	for b.Loop() {
		encodeFile(b, c, path)
	}
	live := float64(b.N * seconds)
	b.ReportMetric(live/b.Elapsed().Seconds(), "times-live")
	b.ReportMetric((cpuTime()-began).Seconds()/live, "cores")
}

// cpuTime returns that of this process, and of its children that have ended.
func cpuTime() (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var use syscall.Rusage
		syscall.Getrusage(who, &use)
		total += time.Duration(use.Utime.Nano() + use.Stime.Nano())
	}
	return total
}
