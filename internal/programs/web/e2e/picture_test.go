//go:build browser

package e2e

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"layermesh/internal/video/media/mediatest"
)

func (o *origin) encode(args ...string) *exec.Cmd {
	args = slices.Concat([]string{"encode", "--origin", o.admin, "--token-file", o.token, "--receipts", o.t.TempDir()}, args)
	cmd := exec.Command(layermesh, args...)
	start(o.t, cmd)
	return cmd
}

// before runs a script in each of the tab's pages, before the page's own.
func (b tab) before(script string) {
	must(chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}))
}

// onlyManaged makes Chromium look like an iPhone, which has one kind of Media Source.
const onlyManaged = `window.ManagedMediaSource = MediaSource; delete window.MediaSource`

// alternate has the page show only the base of the second segment of each group, and keeps
// each caption that is on the screen, with the height of the picture behind it.
const alternate = `{
	const { play } = layermeshHost;
	layermeshHost.play = (s) => play(s.continues ? { ...s, top: s.base, continues: false } : s);
	window.read = {};
	setInterval(() => {
		for (const track of video.textTracks) for (const cue of track.mode === "showing" ? track.activeCues : []) (read[video.videoHeight] ??= {})[cue.text] = true;
	}, 50);
}`

// The viewer is there before the encoder, which brings the origin its ladder.
func TestCaptionsReachTheScreenAtEveryQuality(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, nil, 0)
	b := newTab(t)
	b.before(onlyManaged)
	b.do(chromedp.Navigate(o.link.String()))
	b.await("the peer", func(view) bool { return eval[string](b, `player?.name ?? ""`) == o.link.Stream.Name })
	eval[any](b, alternate)
	said := []string{"KICK OFF", "A <GOAL>", "HALF TIME"}
	o.encode(mediatest.Captioned(t, "60000/1001", said...), "--loop", "--size", "640x360", "--layers-kbps", "130,400")

	b.await("a track of captions", func(view) bool { return eval[int](b, "video.textTracks.length") == 1 })
	b.do(chromedp.KeyEvent("c"))
	v := b.await("every caption, on both pictures", func(view) bool {
		read := eval[map[int]map[string]bool](b, "read")
		return !slices.ContainsFunc(said, func(words string) bool {
			words = strings.Replace(words, "<", "&lt;", 1)
			return !read[180][words] || !read[360][words]
		})
	})
	b.photograph("captions")
	if !eval[bool](b, `video.buffered.length == 1 && video.disableRemotePlayback && localStorage["layermesh.captions"] == "CC1"`) || slices.Contains(v.Layers, 0) {
		t.Errorf("the timeline has a hole, or the choice was forgotten; layers %v", v.Layers)
	}
}

func TestABrowserFetchesAndSharesWhatIsNotVideo(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, []int{100, 100, 100, 100, 100}, 1.5, "SYNTHETIC=true") // too little for both
	tabs := []tab{open(t, o.link), open(t, o.link)}
	for _, b := range tabs {
		b.await("every layer, some from the other", func(v view) bool { return v.State == "no_video" && v.lately(1, 5, 5) && v.Stats.FromPeers > 0 })
	}
}

// clock is a camera that films the time, in hundredths of a second, as sixteen stripes.
const clock = `color=s=16x2:r=%d,format=gray,realtime,geq='255*mod(floor(time(0)*100/2^X),2)',scale=1280:720:flags=neighbor,setsar=1,format=yuv420p[out0];sine=r=48000[out1]`

// readClock resolves to how far behind the next picture's clock is, as it is shown.
const readClock = `window.behind = null; video.requestVideoFrameCallback((_, { expectedDisplayTime }) => {
	const canvas = new OffscreenCanvas(160, 1).getContext("2d");
	canvas.drawImage(video, 0, 0, 160, 1);
	const row = canvas.getImageData(0, 0, 160, 1).data, shown = Date.now() + expectedDisplayTime - performance.now();
	let filmed = 0;
	for (let bit = 0; bit < 16; bit++) filmed |= (row[40 * bit + 20] >> 7) << bit;
	behind = ((shown / 10 - filmed) % 65536) / 100;
})`

// BenchmarkCameraToScreen sends a clock over SRT, as OBS would, to an encoder and an
// origin that have no settings, and reads it off the page once a second.
func BenchmarkCameraToScreen(b *testing.B) {
	for _, fps := range []int{25, 30, 50} {
		b.Run(fmt.Sprint("fps=", fps), func(b *testing.B) {
			o, srt := startOrigin(b, nil, 0, usualDelay), mediatest.FreeAddress(b, "srt")
			o.encode("--listen", srt)
			viewer := open(b, o.link)
			time.Sleep(3 * time.Second)
			start(b, exec.Command("ffmpeg", "-v", "error", "-f", "lavfi", "-i", fmt.Sprintf(clock, fps),
				"-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency", "-g", fmt.Sprint(2*fps), "-c:a", "aac", "-pes_payload_size", "0", "-f", "mpegts", srt))
			viewer.watch(10)
			var seconds []float64
			for b.Loop() {
				eval[any](viewer, readClock)
				time.Sleep(time.Second)
				seconds = append(seconds, eval[float64](viewer, "behind"))
			}
			b.ReportMetric(median(seconds), "median-s")
			b.ReportMetric(slices.Max(seconds), "worst-s")
		})
	}
}
