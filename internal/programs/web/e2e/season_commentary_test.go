//go:build browser && season

package e2e

import (
	"fmt"
	"io"
	"maps"
	"math"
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

// hearsTone waits for two seconds of one tone.
func (b tab) hearsTone(hertz int) {
	b.Helper()
	eval[any](b, "heard = []")
	b.until(fmt.Sprintf("heard.length >= 20 && heard.slice(-20).every((hertz) => hertz == %d)", hertz))
	b.Logf("%d Hz came after %.1f s", hertz, eval[float64](b, fmt.Sprintf("heard.indexOf(%d) / 10", hertz)))
}

// readsAtFlashes checks that a track of subtitles has only its own words, as text, and has them just while the picture is white.
func (b tab) readsAtFlashes(video, track string, n int) {
	b.Helper()
	eval[any](b, fmt.Sprintf("flashes = []; watchFlashes(%s)", video))
	b.until("flashes.length && flashes.at(-1).at > flashes[0].at + 4")
	for _, words := range eval[[]string](b, fmt.Sprintf(`[...%s.cues].map((cue) => cue.getCueAsHTML()).map((words) => (words.children.length ? "markup" : words.textContent))`, track)) {
		if words != mediatest.Sayings[n] {
			b.Errorf("a subtitle is %q", words)
		}
	}
	early := eval[float64](b, fmt.Sprintf(`Math.max(...flashes.slice(1).map(({ at }) => Math.min(...[...%s.cues].map((cue) => Math.max(cue.startTime - at, at - cue.endTime, 0)))))`, track))
	share := eval[float64](b, fmt.Sprintf(`((from) => Array.from({ length: 400 }, (_, i) => from + i / 100).filter((at) => [...%s.cues].some((cue) => cue.startTime <= at && at < cue.endTime)).length / 400)(flashes[0].at)`, track))
	if early > 0.04 || math.Abs(share-0.4) > 0.03 {
		b.Errorf("a white picture was %.3f s from its subtitle, and those were shown for %.2f of the time", early, share)
	}
}

// lastPitch returns that of the last second but one of a file's sound track.
func lastPitch(t *testing.T, path string, track int) int {
	const second = media.SampleRate * media.SampleLen
	sound := mediatest.FFmpeg(t, nil, "-i", path, "-map", fmt.Sprint("0:a:", track), "-ac", "2", "-f", "s16le", "-")
	return mediatest.Pitch(sound[len(sound)-2*second:][:second])
}

const (
	noteCalm   = "window.before = { stalls: seen.Stalls, skipped: player.stats.skipped }"
	stayedCalm = "seen.Stalls == before.stalls && player.stats.skipped == before.skipped"
)

func TestSeasonACommentaryAndSubtitlesAreChosenInThePage(t *testing.T) {
	relay := newAddress()
	o := startOrigin(t, nil, 0, "RELAYS=http://"+relay)
	o.encodeTrilingual(t)
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	b := newListener(t).listen(o.link.String())
	b.until(`player.audioTracks.length == 3 && player.textTracks.length == 2`)
	b.hearsTone(500)
	if got := eval[[]string](b, `[...part("sound").options, ...part("subtitles").options].map((o) => o.text)`); !slices.Equal(got, []string{"English", "Español", awkwardName, "Off", "العربية", "日本語"}) {
		t.Errorf("the menus have %q", got)
	}
	eval[any](b, noteCalm+`; window.changes = 0; player.audioTracks.addEventListener("change", () => changes++)`)
	b.press("sound", kb.ArrowDown)
	b.hearsTone(1500)
	b.insist(`[...player.audioTracks].map((t) => t.language + t.enabled) == "enfalse,estrue,cyfalse"`, `!player.shadowRoot.querySelector("img")`)
	eval[any](b, `player.audioTracks[2].enabled = true`)
	b.hearsTone(3000)
	b.press("subtitles", kb.ArrowDown+kb.ArrowDown)
	b.until(`[...player.textTracks].map((t) => t.kind + t.language + (t.mode == "showing")) == "subtitlesarfalse,subtitlesjatrue"`)
	b.readsAtFlashes("video", "player.textTracks[1]", 1)
	b.insist(stayedCalm, "changes == 2", `part("sound").value == 2`)
	b.photographBoth("commentary")

	// The tab played the first of these segments with the main sound.
	eval[any](b, "player.behind = Infinity, 0")
	b.until(`player.state == "replay" && !video.seeking && video.readyState > 2`)
	b.hearsTone(3000)
	eval[any](b, `window.waits = 0; video.addEventListener("waiting", () => waits++); player.audioTracks[1].enabled = true`)
	b.hearsTone(1500)
	b.insist(`player.state == "replay"`, "!waits", "!heard.includes(500)", "player.textTracks[1].cues.length")

	b.listen(strings.Replace(o.link.String(), "#", "?again#", 1))
	b.hearsTone(1500)
	b.insist(`player.textTracks[1].mode == "showing"`)
	eval[any](b, `player.audioTracks[1].enabled = false`)
	b.hearsTone(500)
}

func TestSeasonCommentariesAndSubtitlesReachHLSJSAndWatchAndAnExport(t *testing.T) {
	relay := newAddress()
	o := startOrigin(t, nil, 0, "RELAYS=http://"+relay)
	o.encodeTrilingual(t)
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	recording := filepath.Join(t.TempDir(), "watch.mp4")
	watch, said := exec.Command(layermesh, "watch", o.link.String(), "--sound-track", "cy", "--json", "-o", recording), new(strings.Builder)
	watch.Stdout = said
	start(t, watch)

	television := newListener(t)
	television.do(chromedp.Navigate(site + "/built/"))
	eventually(t, "a master playlist", func() bool { return fetchText(o.link.HLS()) != "" })
	eval[bool](television, string(must(os.ReadFile("testdata/players/node_modules/hls.js/dist/hls.min.js")))+"\n"+fmt.Sprintf(televisionPage, o.link.HLS())+"true")
	television.until("hls.media.currentTime > 0")
	eval[any](television, "listenTo(hls.media); hls.subtitleTrack = 1")
	for _, track := range []int{0, 1, 2, 0} {
		eval[any](television, fmt.Sprint("hls.audioTrack = ", track))
		television.hearsTone(mediatest.Tones[track])
	}
	television.readsAtFlashes("hls.media", `[...hls.media.textTracks].find((track) => track.mode == "showing")`, 1)
	television.insist(`hls.audioTracks.map((t) => t.lang) == "en,es,cy"`, `hls.audioTracks[2].name.endsWith("& S4C")`, `hls.subtitleTracks.map((t) => t.name) == "العربية,日本語"`)
	if faults := eval[string](television, "faults.join()"); faults != "" {
		t.Errorf("hls.js had %s", faults)
	}
	television.do(chromedp.Navigate(site + "/built/"))
	eval[any](television, fmt.Sprintf(`listenTo(document.body.appendChild(Object.assign(document.createElement("video"), { crossOrigin: "", src: %q, autoplay: true })))`, o.link.HLS()))
	television.hearsTone(500) // in Chromium's own player

	watch.Process.Signal(os.Interrupt)
	if watch.Wait(); lastPitch(t, recording, 0) != 3000 || !strings.Contains(said.String(), `S4C","subtitles":[{"track":"العربية","language":"ar","from_ms":600,"to_ms":1000,"text":"هدف!\nيا`) {
		t.Errorf("watch recorded %d Hz, and said\n%s", lastPitch(t, recording, 0), said)
	}

	file := filepath.Join(t.TempDir(), "match.mp4")
	if out, err := exec.Command(layermesh, "export", "--data", filepath.Dir(o.token), "-o", file).CombinedOutput(); err != nil || !strings.Contains(string(out), "commentary: Español (es)") {
		t.Fatalf("the export: %v: %s", err, out)
	}
	for track, want := range mediatest.Tones {
		if got := lastPitch(t, file, track); got != want {
			t.Errorf("the export's sound %d is at %d Hz", track, got)
		}
	}
	if words := string(mediatest.FFmpeg(t, nil, "-i", file, "-map", "0:s:m:language:ara", "-f", "srt", "-")); strings.Count(words, "يا له من هدف") < 10 {
		t.Errorf("the export's subtitles are\n%s", words)
	}
}

func TestSeasonACommentaryThatIsLateOrForgedGivesWayToTheMainSound(t *testing.T) {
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
	b.until("player.audioTracks.length == 3")
	if b.hearsTone(500); spanish.Load()+welsh.Load() > 0 {
		t.Error("it fetched a commentary that it had not chosen")
	}
	eval[any](b, `addEventListener("layermesh:segment", ({ detail }) => (window.base = new TextDecoder().decode(detail.base)))`)
	b.until(`window.base?.match(/ftypcmfc/g).length == 2`) // the pictures and the main sound

	eval[any](b, noteCalm+`; addEventListener("layermesh:sound", ({ detail }) => (window.lacking = detail.lacking)); player.audioTracks[1].enabled = true`)
	b.hearsTone(1500)
	for _, kind := range []string{"late", "forged"} {
		fault.Store(kind)
		b.hearsTone(500)
		b.insist("lacking", `/Español.*main sound/.test(part("warning").textContent)`, "player.audioTracks[1].enabled")
		fault.Store("")
		b.hearsTone(1500)
		b.insist("!lacking", `!part("warning").textContent`)
	}
	if b.insist(stayedCalm); welsh.Load() > 0 {
		t.Error("it fetched the other commentary too")
	}
}

func TestSeasonWithNoRelayOrCDNThereAreSubtitlesButNoCommentary(t *testing.T) {
	o := startOrigin(t, nil, 0)
	o.encodeTrilingual(t)
	b := newListener(t).listen(o.link.String())
	b.until("player.textTracks.length == 2")
	b.readsAtFlashes("video", "player.textTracks[0]", 0)
	b.insist(`!player.audioTracks.length`, `!part("sound").checkVisibility()`, `part("subtitles").checkVisibility()`)
}

func TestSeasonACommentaryNeedsATicketIfThePicturesDo(t *testing.T) {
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
	if got := mediatest.Pitch(mediatest.FFmpeg(t, nil, "-i", address, "-map", "a:m:language:cy", "-t", "2", "-ac", "2", "-f", "s16le", "-")); got != 3000 {
		t.Errorf("ffmpeg heard %d Hz", got)
	}
}
