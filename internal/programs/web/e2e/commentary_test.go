//go:build browser

package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"layermesh/internal/video/media/mediatest"
)

// watchFlashes keeps when each white picture of a video is shown, by the page's clock and by the video's.
const watchFlashes = `window.flashes = []; window.watchFlashes = (video) => {
	const pixel = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
	video.requestVideoFrameCallback(function look(_, { expectedDisplayTime, mediaTime }) {
		pixel.drawImage(video, 0, 0, 1, 1);
		if (pixel.getImageData(0, 0, 1, 1).data[0] > 128) flashes.push({ ms: expectedDisplayTime, at: mediaTime });
		video.requestVideoFrameCallback(look);
	});
};`

// awkwardName would break a page or a playlist that did not keep it as text.
const awkwardName = `<img src=x> "Cymraeg" & S4C`

// listenTo keeps the pitch of what a video plays, to the nearest 500 Hz, ten times a second.
const listenTo = `window.heard = []; window.listenTo = (video) => {
	const audio = new AudioContext(), analyser = new AnalyserNode(audio, { smoothingTimeConstant: 0 }), levels = new Float32Array(analyser.frequencyBinCount);
	audio.createMediaElementSource(video).connect(analyser).connect(audio.destination);
	video.muted = false;
	setInterval(() => {
		analyser.getFloatFrequencyData(levels);
		heard.push(500 * Math.round(levels.indexOf(Math.max(...levels)) * audio.sampleRate / analyser.fftSize / 500));
	}, 100);
};`

func (o *origin) encodeTrilingual(t *testing.T) {
	film := mediatest.Trilingual(t, filepath.Join(t.TempDir(), "match.mkv"), 120, "-c:s", "copy", "-metadata:s:a:2", "title="+awkwardName)
	o.encode(film, "--loop", "--size", "256x144", "--layers-kbps", "130,200")
}

// newListener returns a tab in a browser that plays sound with no click.
func newListener(t *testing.T) tab {
	browser, stop := newChromium(chromedp.Flag("autoplay-policy", "no-user-gesture-required"))
	t.Cleanup(stop)
	must(0, chromedp.Do(browser))
	b := visit(t, browser).agreed()
	b.before(listenTo + watchFlashes + `window.part = (id) => player.shadowRoot.getElementById(id);`)
	return b
}

func (b tab) listen(address string) tab {
	b.Helper()
	b.do(chromedp.Navigate(address))
	b.until("window.seen?.FirstPictureMs")
	eval[any](b, "listenTo(video)")
	return b
}

// The tests of make test-season also time this, and try it in replays, in HLS and under faults.
func TestAViewerHearsTheCommentaryAndReadsTheSubtitlesThatItChooses(t *testing.T) {
	t.Parallel()
	relay := newAddress()
	o := startOrigin(t, nil, 0, "RELAYS=http://"+relay)
	o.encodeTrilingual(t)
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	b := newListener(t).listen(o.link.String())
	b.until("player.audioTracks.length == 3 && player.textTracks.length == 2")
	eval[any](b, `player.audioTracks[1].enabled = true, player.textTracks[1].mode = "showing"`)
	b.until("heard.includes(1500) && player.textTracks[1].cues.length")
	if got := eval[string](b, "player.textTracks[1].cues[0].getCueAsHTML().textContent"); got != mediatest.Sayings[1] {
		t.Errorf("the subtitle is %q", got)
	}
	b.insist("!heard.includes(3000)", `part("sound").value == 1`, `!player.shadowRoot.querySelector("img")`)
}
