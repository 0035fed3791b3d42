//go:build browser && relay

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"layermesh/internal/video/media/mediatest"
)

// The ladder is live CMAF in segments of 4 s, at 29.97 frames a second, with captions, and with sound apart, in mono at 44.1 kHz.
func TestRelayPageAndWatchPlayALadderThatIsPassedThrough(t *testing.T) {
	dir := t.TempDir()
	mediatest.FFmpeg(t, nil, "-i", mediatest.Captioned(t, "30000/1001", "KICK OFF", "A GOAL", "HALF TIME", "FULL TIME"), "-c", "copy", filepath.Join(dir, "film.mp4"))
	packager := exec.Command("ffmpeg", strings.Fields("-v error -re -stream_loop -1 -i film.mp4"+
		" -map 0:v -map 0:v -map 0:a -r 30000/1001 -af aresample=async=1 -s:v:0 160x90 -b:v:0 100k -b:v:1 300k -c:v libx264 -preset veryfast -g 60 -sc_threshold 0"+
		" -f hls -hls_time 4 -hls_segment_type fmp4 -hls_flags delete_segments -master_pl_name master.m3u8")...)
	packager.Dir, packager.Args = dir, append(packager.Args, "-var_stream_map", "v:0,agroup:a v:1,agroup:a a:0,agroup:a", "%v.m3u8")
	start(t, packager)
	eventually(t, "a ladder", func() bool { _, err := os.Stat(filepath.Join(dir, "master.m3u8")); return err == nil })

	o := startOrigin(t, nil, 0, usualDelay, "SEGMENT_MS=2000")
	o.encode("--passthrough", filepath.Join(dir, "master.m3u8"))
	recording := filepath.Join(dir, "watched.mp4")
	start(t, exec.Command(layermesh, "watch", o.link.String(), "-o", recording))

	page := open(t, o.link)
	page.until("window.video?.textTracks.length")
	page.do(chromedp.KeyEvent("c"))
	page.until(`[...video.textTracks[0].activeCues ?? []].some((cue) => cue.text.includes("A GOAL"))`)
	o.ladder = make([]int, 2)
	r := o.startRelay(newAddress())
	if v := page.watch(10); v.Height != 180 || slices.Contains(v.Layers, 0) || v.Stalls > 0 {
		t.Errorf("the page showed %d lines, with %d stalls; layers %v", v.Height, v.Stalls, v.Layers)
	}

	sets := []television{newTelevision(t, o.link.HLS(), true), newTelevision(t, o.link.HLS(), false)}
	for _, tv := range sets {
		tv.playsOn(t, 10, "the ladder")
	}
	eval[any](sets[1].tab, `for (const track of hls.media.textTracks) track.mode = "hidden"; 0`)
	sets[1].until(`[...hls.media.textTracks].some((track) => [...track.cues].some((cue) => cue.text.includes("A GOAL")))`)
	sets[1].insist(`faults.length == 0`, `hls.media.buffered.length == 1`)
	r.restart(t) // which brings blanks, whose sound is in another format
	sets[1].playsOn(t, 20, "after a restart")

	if said := mediatest.Captions(t, must(os.ReadFile(recording))); !strings.Contains(said, "HALF TIME") {
		t.Errorf("the recording's captions are %q", said)
	}
}
