//go:build browser && season

package e2e

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"layermesh/internal/video/media"
	"layermesh/internal/video/media/mediatest"
)

// awkwardName would break a page or a playlist that did not keep it as text.
const awkwardName = `<img src=x> "Cymraeg", S4C`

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
	o.encode(mediatest.Trilingual(t, "match.ts", 20), "--loop", "--size", "256x144", "--layers-kbps", "130,200",
		"--sound-label", "en,English", "--commentary", "spa,es,Español", "--commentary", "3,cy,"+awkwardName)
}

// newListener returns a tab in a browser that plays sound with no click.
func newListener(t *testing.T) tab {
	browser, stop := newChromium(chromedp.Flag("autoplay-policy", "no-user-gesture-required"))
	t.Cleanup(stop)
	must(0, chromedp.Do(browser))
	b := visit(t, browser).agreed()
	b.before(listenTo + `window.part = (id) => player.shadowRoot.getElementById(id);`)
	return b
}

func (b tab) listen(address string) tab {
	b.Helper()
	b.do(chromedp.Navigate(address))
	b.until("window.seen?.FirstPictureMs")
	eval[any](b, "listenTo(video)")
	return b
}

// hearsTone waits for three seconds of one tone.
func (b tab) hearsTone(hertz int) {
	b.Helper()
	eval[any](b, "heard = []")
	b.until(fmt.Sprintf("heard.length >= 30 && heard.slice(-30).every((hertz) => hertz == %d)", hertz))
}

// lastPitch returns that of a file's last second but one.
func lastPitch(t *testing.T, path string) int {
	const second = media.SampleRate * media.SampleLen
	sound := mediatest.FFmpeg(t, nil, "-i", path, "-vn", "-f", "s16le", "-")
	return mediatest.Pitch(sound[len(sound)-2*second:][:second])
}

func TestCommentaryIsChosenInThePageInWatchInHLSAndInAnExport(t *testing.T) {
	relay := newAddress()
	o := startOrigin(t, nil, 0, "RELAYS=http://"+relay)
	o.encodeTrilingual(t)
	b := newListener(t).listen(o.link.String())
	b.hearsTone(500)
	b.insist(`part("voices").hidden && !player.soundTracks.length`) // nobody has the tracks to give

	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	recording := filepath.Join(t.TempDir(), "watch.mp4")
	watch, said := exec.Command(layermesh, "watch", o.link.String(), "--sound-track", "cy", "--json", "-o", recording), new(strings.Builder)
	watch.Stdout = said
	start(t, watch)
	b.until(`!part("voices").hidden`)
	if got := eval[[]string](b, `[...part("commentary").options].map((o) => o.text)`); !slices.Equal(got, []string{"English", "Español", awkwardName}) {
		t.Errorf("the menu has %q", got)
	}
	eval[any](b, "window.before = { stalls: seen.Stalls, skipped: player.stats.skipped }")
	b.press("commentary", kb.ArrowDown)
	b.hearsTone(1500)
	b.insist(`player.soundTrack == "Español"`, `!player.shadowRoot.querySelector("img")`)
	eval[any](b, `player.soundTrack = "cy"`)
	b.hearsTone(3000)
	b.insist("seen.Stalls == before.stalls", "player.stats.skipped == before.skipped")
	b.photographBoth("commentary")

	// The tab played these segments with the main sound.
	eval[any](b, "player.behind = Infinity, 0")
	b.until(`player.state == "replay"`)
	b.hearsTone(3000)
	b.insist("!heard.includes(500)")

	b.listen(strings.Replace(o.link.String(), "#", "?again#", 1))
	b.hearsTone(3000)
	eval[any](b, `player.soundTrack = ""`)
	b.hearsTone(500)
	b.close()

	watch.Process.Signal(os.Interrupt)
	if watch.Wait(); lastPitch(t, recording) != 3000 || !strings.Contains(said.String(), `S4C"}`) {
		t.Errorf("watch recorded %d Hz, and said\n%s", lastPitch(t, recording), said)
	}

	television := newListener(t)
	television.do(chromedp.Navigate(site + "/built/"))
	eventually(t, "a master playlist", func() bool { return fetchText(o.link.HLS()) != "" })
	eval[bool](television, string(must(os.ReadFile("testdata/hlsjs/node_modules/hls.js/dist/hls.min.js")))+"\n"+fmt.Sprintf(televisionPage, o.link.HLS())+"true")
	television.until("hls.media.currentTime > 0")
	eval[any](television, "listenTo(hls.media)")
	for _, track := range []int{0, 1, 2, 0} {
		eval[any](television, fmt.Sprint("hls.audioTrack = ", track))
		television.hearsTone(mediatest.Tones[track])
	}
	television.insist("!faults.length", `hls.audioTracks.map((t) => t.lang) == "en,es,cy"`, `hls.audioTracks[2].name.endsWith(", S4C")`)
	television.do(chromedp.Navigate(site + "/built/"))
	eval[any](television, fmt.Sprintf(`listenTo(document.body.appendChild(Object.assign(document.createElement("video"), { crossOrigin: "", src: %q, autoplay: true })))`, o.link.HLS()))
	television.hearsTone(500) // in Chromium's own player

	for track, want := range map[string]int{"": 500, "Español": 1500, "cy": 3000, "fr": 0} {
		file := filepath.Join(t.TempDir(), "match.mp4")
		out, err := exec.Command(layermesh, "export", "--data", filepath.Dir(o.token), "-o", file, "--sound-track="+track).CombinedOutput()
		if want == 0 && (err == nil || !strings.Contains(string(out), "Español")) || want != 0 && (err != nil || lastPitch(t, file) != want) {
			t.Errorf("the export of %q: %v: %s", track, err, out)
		}
	}
}

func TestCommentaryThatIsLateOrForgedGivesWayToTheMainSound(t *testing.T) {
	var pull, fault atomic.Value
	var spanish, welsh atomic.Int64
	cdn := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		address, _ := pull.Load().(string)
		if address += r.URL.Path; strings.HasSuffix(address, ".sound") {
			map[bool]*atomic.Int64{true: &spanish, false: &welsh}[strings.Contains(r.URL.Path, "/1/")].Add(1)
			if fault.Load() == "late" {
				<-r.Context().Done()
			}
		}
		reply, err := http.Get(address)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer reply.Body.Close()
		body, _ := io.ReadAll(reply.Body)
		if fault.Load() == "forged" && strings.HasSuffix(address, ".sound") {
			body[15]++ // in a version number, so that it would still play
		}
		maps.Copy(w.Header(), reply.Header)
		w.WriteHeader(reply.StatusCode)
		w.Write(body)
	}))
	t.Cleanup(cdn.Close)
	o := startOrigin(t, nil, 0, "CDN="+cdn.URL)
	pull.Store(strings.TrimSpace(string(must(os.ReadFile(filepath.Join(filepath.Dir(o.token), "pull.url"))))))
	o.encodeTrilingual(t)
	b := newListener(t).listen(o.link.String())
	b.until("player.soundTracks.length == 3")
	if b.hearsTone(500); spanish.Load()+welsh.Load() > 0 {
		t.Error("it fetched a commentary that it had not chosen")
	}
	eval[any](b, `addEventListener("layermesh:segment", ({ detail }) => (window.base = new TextDecoder().decode(detail.base)))`)
	b.until(`window.base?.match(/ftypcmfc/g).length == 2`) // the pictures and the main sound

	eval[any](b, `window.before = { stalls: seen.Stalls, skipped: player.stats.skipped }; player.soundTrack = "es"`)
	b.hearsTone(1500)
	for _, kind := range []string{"late", "forged"} {
		fault.Store(kind)
		b.hearsTone(500)
		fault.Store("")
		b.hearsTone(1500)
	}
	b.insist("seen.Stalls == before.stalls", "player.stats.skipped == before.skipped")
	if welsh.Load() > 0 {
		t.Error("it fetched the other commentary too")
	}
}

func TestCommentaryNeedsATicketIfThePicturesDo(t *testing.T) {
	relay, key := newAddress(), filepath.Join(t.TempDir(), "tickets.key")
	_, issuer, _ := strings.Cut(string(must(exec.Command(layermesh, "keygen", "--tickets", key).Output())), "--ticket-issuer=")
	o := startOrigin(t, nil, 0, "TICKET_ISSUER="+strings.TrimSpace(issuer), "RELAYS=http://"+relay)
	o.encodeTrilingual(t)
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay, "--ticket-key", key, "--hls-secret", strings.Repeat("s", 32)))
	watch, said := exec.Command(layermesh, "watch", o.link.String(), "--ticket-key", key, "--sound-track", "es", "--json"), must(os.CreateTemp(t.TempDir(), "json"))
	watch.Stdout = said
	start(t, watch)
	eventually(t, "watch to have the commentary", func() bool {
		return strings.Count(string(must(os.ReadFile(said.Name()))), `"sound_track":"Español"`) > 9
	})
	for _, name := range []string{"1/10.sound", "past/1/1.sound"} {
		reply := must(http.Get("http://" + relay + "/objects/" + o.link.TagText() + "/" + name))
		if reply.Body.Close(); reply.StatusCode != http.StatusForbidden {
			t.Errorf("with no ticket, %s gave %s", name, reply.Status)
		}
	}
	address := o.link.HLS() + "?token=" + strings.TrimSpace(string(must(exec.Command(layermesh, "ticket", o.link.String(), "--hls", "--key", key).Output())))
	eventually(t, "a master playlist", func() bool { return fetchText(address) != "" })
	if got := mediatest.Pitch(mediatest.FFmpeg(t, nil, "-i", address, "-map", "a:m:language:cy", "-t", "2", "-f", "s16le", "-")); got != 3000 {
		t.Errorf("ffmpeg heard %d Hz", got)
	}
}
