//go:build browser

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"image/png"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"layermesh/internal/video/media/mediatest"
)

// filmClip starts a broadcast of the clip, and returns once a tab is showing it.
func filmClip(t *testing.T, b tab) (*origin, tab) {
	o := startOrigin(t, small, 4)
	o.playClip()
	b.film(o.link).watch(3)
	return o, b
}

// tamper passes each segment through a function, on its way from the peer to the screen.
func (b tab) tamper(change string) {
	eval[any](b, fmt.Sprintf(`{ const { play } = layermeshHost, change = %s; layermeshHost.play = (s) => play(change(s) ?? s) }`, change))
}

func TestAnUndisturbedScreenShowsPicturesWhenTheyAreDue(t *testing.T) {
	t.Parallel()
	o, b := filmClip(t, newLoneTab(t))
	b.watch(22) // by when old pictures have been forgotten
	b.wantOnTime(o)
	b.insist(`video.buffered.start(0) > 5`)
}

// A busy computer takes half a second to open a video, and as long again to set up its decoders.
func TestTheFirstSegmentComesSoonerAndFindsTheVideoOpen(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	b := newLoneTab(t).film(o.link)
	b.until(`window.video?.src && window.layermeshHost`)
	b.tamper(`(s) => { if (s.layers) window.firstLeft ??= s.left }`)
	o.playClip()
	b.watch(3)
	b.insist(`firstLeft > 0.4`) // which is the most for any other, on a quick computer
	b.wantOnTime(o)
}

func TestPlayReturnsToLive(t *testing.T) {
	t.Parallel()
	o, b := filmClip(t, newLoneTab(t))
	for _, into := range []time.Duration{100, 450, 800} {
		eval[any](b, "player.pause()")
		b.awaitSegments(3)
		time.Sleep(into * time.Millisecond)
		eval[any](b, "player.play(), 0")
		b.awaitSegments(1)
		b.watch(2)
	}
	b.wantOnTime(o)
	b.insist(`reported.filter((s) => !s.layers && s.reason == "unwatched").length >= 3`)
}

func TestNothingIsShownLateAfterTheComputerHasSlept(t *testing.T) {
	t.Parallel()
	for _, lasting := range []time.Duration{600 * time.Millisecond, 15 * time.Second} {
		t.Run(lasting.String(), func(t *testing.T) {
			t.Parallel()
			sleeper, sleep := newSleeper(t)
			o, b := filmClip(t, sleeper)
			b.awaitSegments(1)
			time.Sleep(50 * time.Millisecond)
			sleep(lasting)
			b.watch(5)
			b.wantOnTime(o)
		})
	}
}

// A browser that has been stopped draws the pictures that it had ready before any script runs. wantOnTime allows those, and no others.
func TestOnlyThePicturesThatWereReadyAreLateAfterAFreeze(t *testing.T) {
	t.Parallel()
	sleeper, sleep := newSleeper(t)
	o, b := filmClip(t, sleeper)
	for range 4 { // since the page sometimes wakes first
		sleep(600 * time.Millisecond)
		b.watch(2)
	}
	b.wantOnTime(o)
}

// slowSound is a script that has a video wait so many ms before it moves, each time that it is let go.
const slowSound = `{
	const { get, set } = Object.getOwnPropertyDescriptor(HTMLMediaElement.prototype, "playbackRate");
	let starting;
	Object.defineProperty(HTMLMediaElement.prototype, "playbackRate", { get, set(rate) {
		clearTimeout(starting);
		if (rate && !get.call(this)) starting = setTimeout(() => set.call(this, rate), %d);
		else set.call(this, rate);
	} });
}`

func TestASlowComputerIsHandedItsSegmentsSooner(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, usualDelay)
	o.playClip()
	b := newLoneTab(t)
	b.before(fmt.Sprintf(slowSound, 1000))
	b.film(o.link).until(`reported.length > 5 && reported.slice(-5).every((s) => s.layers)`)
}

// longBuffer goes with slowSound. It has the time that a video tells set off at once, for up to 0.35 s, as Chromium's does with such a buffer of sound.
const longBuffer = `{
	const media = HTMLMediaElement.prototype, [time, rate] = ["currentTime", "playbackRate"].map((name) => Object.getOwnPropertyDescriptor(media, name));
	let released;
	Object.defineProperty(media, "playbackRate", { get: rate.get, set(to) {
		released = to ? released ?? { from: time.get.call(this), at: performance.now() } : null;
		rate.set.call(this, to);
	} });
	Object.defineProperty(media, "currentTime", { set: time.set, get() {
		return Math.max(time.get.call(this), released ? released.from + Math.min((performance.now() - released.at) / 1000, 0.35) : 0);
	} });
}`

func TestALongBufferOfSoundHidesNoLateStart(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, usualDelay)
	o.playClip()
	b := newLoneTab(t)
	b.before(fmt.Sprintf(slowSound, 300) + longBuffer)
	b.film(o.link).until(`reported.length > 3 && reported.slice(-3).every((s) => s.layers)`)
	b.wantOnTime(o)
}

// The video's own picture is read off the screen, which is all that knows whether it is hidden.
func TestAStillThatIsOverASegmentEarlyIsNotOnTheScreen(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, usualDelay)
	o.playClip()
	b := newLoneTab(t)
	b.before(fmt.Sprintf(slowSound, 1400))
	b.film(o.link).until(`reported.length > 5 && reported.slice(-3).every((s) => s.layers)`)
	b.tamper(`(s) => (s.seq % 4 ? s : { seq: s.seq, layers: 0 })`)
	early, lit := 0, 0
	for deadline := time.Now().Add(2 * patience); early < 3 || lit < 3; {
		if time.Now().After(deadline) {
			t.Fatalf("only %d looks at the screen fell while the video had an early picture, and %d saw any", early, lit)
		}
		before := b.frames(o)
		black, by := b.videoIsBlack(), time.Now()
		still, after := before[len(before)-1], b.frames(o)
		ahead := -still.late - (float64(by.UnixMilli())-still.At)/1000
		if !black {
			lit++
		}
		if len(after) == len(before) && ahead > mostEarly {
			if early++; !black {
				t.Fatalf("a picture was on the screen %.2f s early", ahead)
			}
		}
	}
}

// videoIsBlack looks at a strip across the video, clear of the buttons.
func (b tab) videoIsBlack() bool {
	strip := eval[struct{ X, Y, Width float64 }](b, `(({ x, y, width, height }) => ({ x, y: y + height / 4, width }))(video.getBoundingClientRect())`)
	shot := must(png.Decode(bytes.NewReader(must(chromedp.Call(b.ctx, page.CaptureScreenshot, page.CaptureScreenshotParams{})).Data)))
	for x := strip.X; x < strip.X+strip.Width-1; x++ {
		if red, green, blue, _ := shot.At(int(x), int(strip.Y)).RGBA(); red+green+blue > 0x3000 {
			return false
		}
	}
	return true
}

// The peer is held up between reading its clock and handing a segment over, as it is when it collects its garbage.
func TestASlowHandOverMakesNoPictureLate(t *testing.T) {
	t.Parallel()
	o, b := filmClip(t, newLoneTab(t))
	eval[any](b, `{
		const { subarray } = Uint8Array.prototype;
		window.heldUp = 0;
		Uint8Array.prototype.subarray = function (...bounds) {
			if (bounds.length == 1 && this.length > 10e3 && handed.length % 3 == 0) {
				heldUp++;
				for (const end = performance.now() + 250; performance.now() < end; );
			}
			return subarray.apply(this, bounds);
		};
	}`)
	b.awaitSegments(12)
	b.insist("heldUp >= 3")
	b.wantOnTime(o)
}

// Chromium wants twice as much sound in hand to carry on after each time that it has run dry.
func TestASkipCostsOnlyItsOwnSegment(t *testing.T) {
	t.Parallel()
	o, b := filmClip(t, newLoneTab(t))
	b.tamper(`(s) => (s.seq % 4 ? s : { seq: s.seq, layers: 0 })`)
	b.awaitSegments(32)
	b.wantOnTime(o)
	b.wantEachShown(o)
}

// A peer whose timer is late hands a segment over when it is nearly due, by when the video has run dry.
func TestASegmentThatComesAtTheLastMomentIsShownAndCostsNoOther(t *testing.T) {
	t.Parallel()
	o, b := filmClip(t, newLoneTab(t))
	eval[any](b, `{
		const { play } = layermeshHost;
		layermeshHost.play = (s) => {
			const came = performance.now();
			if (s.seq % 4) return play(s);
			setTimeout(() => play({ ...s, left: s.left - (performance.now() - came) / 1000 }), 1000 * (s.left - 0.03));
		};
	}`)
	b.awaitSegments(20)
	b.until(`handed.some((s) => s.left < 0.1 && s.Seq % 4 == 0 && presented.some((f) => f.Seq == s.Seq))`)
	b.wantOnTime(o)
	b.wantEachShown(o)
	t.Log("they came with so long left:", eval[string](b, `handed.map((s) => s.left?.toFixed(2)).join(" ")`))
}

// After a break the video waits just beyond what it holds, which is where the next segment is put.
func TestASegmentThatReachesTheVideoTooLateIsNotShown(t *testing.T) {
	t.Parallel()
	o, b := filmClip(t, newLoneTab(t))
	eval[any](b, `{
		const { play } = layermeshHost;
		let n = 0, queue = Promise.resolve();
		layermeshHost.play = (s) => {
			const turn = n++ % 6, came = performance.now(), heldUp = () => (performance.now() - came) / 1000;
			queue = queue.then(async () => {
				if (turn == 1) await new Promise((done) => setTimeout(done, 1000 * (s.left + 0.6)));
				play(turn == 0 || turn == 2 ? { seq: s.seq, layers: 0 } : { ...s, left: s.left - heldUp() });
			});
		};
	}`)
	b.awaitSegments(18)
	b.wantOnTime(o)
}

// As with a middle click on the link. Chromium loads no media in a tab that has never been in front.
func TestATabOpenedInTheBackgroundHoardsNothing(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small[:1], 4) // so thin that the peer's own collector does not run
	o.playClip()
	b := newLoneTab(t)
	b.do(chromedp.Navigate("about:blank"))
	b.hide()
	b.film(o.link).awaitSegments(15)
	b.wantNoHoard()
	b.insist(`document.hidden && video.readyState == 0 && player.stats.played == 0`)
	must(chromedp.Call(b.ctx, page.BringToFront, cdp.Empty{}))
	b.watch(4)
	b.wantOnTime(o)
}

func TestAPlayerThatMayNotOpenItsVideoSaysSo(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	link := o.link
	link.Page = withPolicy(t, "media-src 'self'")
	b := newLoneTab(t)
	b.before(refusalsExpected)
	b.film(link).until(`player?.state == "failed"`)
	b.insist(`player.error.message.includes("media-src blob:") && reported.every((s) => !s.layers)`)
}

// spoil is a script for a function that makes a layer's key picture one that the decoder refuses.
const spoil = `(layer) => {
	const view = new DataView(layer.buffer, layer.byteOffset);
	let at = new TextDecoder("latin1").decode(layer).indexOf("mdat") + 4;
	while ((layer[at + 4] & 0x1f) != 5) at += 4 + view.getUint32(at);
	for (let i = 0; i < 30; i++) layer[at + 5 + i] = [0, 1, 255][i % 3];
}`

// filmSpoilt is [filmClip] with the given layers of each segment spoilt, for as long as the page's spoiling is true.
func filmSpoilt(t *testing.T, layers string) (*origin, tab) {
	b := newLoneTab(t)
	b.before(`Object.defineProperty(HTMLVideoElement.prototype, "onerror", { set() {} })`) // these errors are expected
	o, b := filmClip(t, b)
	b.until(`handed.at(-1).Layers == 3`)
	b.tamper(fmt.Sprintf(`(window.spoiling = true, (s) => void (spoiling && s.layers && %s.forEach(%s)))`, layers, spoil))
	return o, b
}

func TestADecoderThatRefusesTheTopLayerIsGivenTheBase(t *testing.T) {
	t.Parallel()
	o, b := filmSpoilt(t, "(s.layers > 1 ? [s.top] : [])")
	b.awaitSegments(12)
	b.insist(`player.state == "base_only" && warned.length < 6`,
		`reported.slice(-8).every((s) => s.layers <= 1) && reported.slice(-8).filter((s) => s.layers).length >= 6`)
	eval[any](b, "spoiling = false")
	b.until(`player.state == "playing" && reported.at(-1).layers == 3`)
	b.wantOnTime(o)
}

func TestATopLayerWithNoVideoLeavesThoseBelowIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		top  []byte
		want string
	}{
		"empty":      {nil, `s.layers == 2 && !s.reason`},
		"other data": {[]byte("not video"), `s.layers == 1 && s.reason == "undecodable"`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startOrigin(t, small, 4)
			o.playClipWith(func(layers [][]byte) { layers[2] = c.top })
			b := newLoneTab(t).film(o.link)
			b.until(`reported.some((s) => s.layers > 1 || s.reason == "undecodable" || s.reason == "no_video")`) // it has climbed
			b.awaitSegments(5)
			b.until(`reported.some((s) => ` + c.want + ` && presented.some((f) => f.Seq == s.seq))`) // it may have climbed only to the second
			b.insist(`reported.every((s) => s.reason != "no_video")`)
		})
	}
}

func TestSegmentsLostToTheDecoderAreReported(t *testing.T) {
	t.Parallel()
	o, b := filmSpoilt(t, "[s.base, s.top]")
	b.until(`player.state == "waiting" && player.stats.skipped >= 3`)
	b.insist(`heading.textContent.includes("cannot decode") && reported.at(-1).reason == "undecodable"`)
	eval[any](b, "spoiling = false")
	b.until(`reported.slice(-3).every((s) => s.layers)`)
	b.wantOnTime(o)
}

func TestADecoderErrorDoesNotEndAPause(t *testing.T) {
	t.Parallel()
	_, b := filmSpoilt(t, "[]")
	eval[any](b, "video.pause()") // as its own controls would
	// A picture of an impossible length is refused even by a video that is not playing.
	b.tamper(`(s) => {
		const at = new TextDecoder("latin1").decode(s.top).indexOf("mdat") + 4;
		if (!warned.length) s.top?.fill(255, at, at + 4);
	}`)
	b.until("warned.length")
	b.awaitSegments(3)
	b.insist("player.paused")
	eval[any](b, "presented.length = 0; player.play(), 0")
	b.until("presented.length > 30")
}

// The origin takes any length of segment up to a minute.
func TestLongSegmentsPlayWithoutFreezing(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, nil, 0, "SEGMENT_MS=6000", "DELAY_MS=12000")
	o.encode("test", "--size", "320x180", "--layers-kbps", "250,400")
	b := newLoneTab(t).film(o.link)
	b.until("presented.length > 30")
	time.Sleep(45 * time.Second)
	freezes := eval[[]float64](b, "presented.map((f, i) => (presented[i + 1]?.At ?? Date.now()) - f.At).filter((ms) => ms > 2000)")
	if v := b.look(); len(freezes) > 0 || slices.Contains(v.Layers, 0) {
		t.Errorf("the picture froze for %.0f ms, with layers %v", freezes, v.Layers)
	}
	b.insist(`video.buffered.start(0) > 5`)
}

func TestOneBroadcastsCaptionIsNotShownOverAnother(t *testing.T) {
	t.Parallel()
	captioned, plain := startOrigin(t, nil, 0), startOrigin(t, small, 4)
	captioned.encode(mediatest.Captioned(t, "60000/1001", "KICK OFF", "A GOAL", "HALF TIME"), "--loop", "--size", "320x180", "--layers-kbps", "130,200")
	plain.playClip()
	b := open(t, captioned.link)
	b.until("window.video?.textTracks.length")
	b.do(chromedp.KeyEvent("c"))
	b.until("video.textTracks[0].activeCues?.length")
	eval[any](b, fmt.Sprintf("player.src = %q", plain.link))
	b.until("player.stats?.played > 3")
	b.insist(`[...video.textTracks].every((track) => !track.activeCues?.length)`)
}

// captioning gives the captions some segments of a second, which begin at these times by their encoder. Only the first has a caption.
// As a broadcaster's encoder would, it puts that after another message. It returns until when it is shown. As on the screen, each segment is put where the last ended.
const captioning = `async (times) => {
	%s
	const cues = [], captions = new Captions({ textTracks: new EventTarget(), addTextTrack: () => ({ addCue: (cue) => cues.push(cue) }) });
	for (const [i, start] of times.entries()) {
		const pairs = i ? [] : [0x94, 0x20, 0x94, 0x70, 0x4f, 0xce, 0x94, 0x2f];
		const triplets = pairs.flatMap((byte, k) => (k %% 2 ? [byte] : [0xfc, byte]));
		const unit = i ? [1] : [6, 1, 1, 0x10, 4, 11 + triplets.length, 0xb5, 0, 0x31, 0x47, 0x41, 0x39, 0x34, 3, 0x44, 0xff, ...triplets, 0xff, 0x80];
		const view = new DataView(Uint8Array.of(0, 0, 0, unit.length, ...unit).buffer);
		await captions.add({ view, samples: [{ offset: 0, size: view.byteLength, start, end: start + 1 }] }, 2 + i - start);
	}
	return Math.max(0, ...cues.map((cue) => cue.endTime - 2));
}`

func TestACaptionEndsWhereThePicturesBreakOff(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	b.do(chromedp.Navigate(site + "/"))
	library := string(must(os.ReadFile("../player/lib/cml-608.js")))
	eval[any](b, fmt.Sprintf("window.library = URL.createObjectURL(new Blob([%s], { type: 'text/javascript' })), 0", must(json.Marshal(library))))
	model := fmt.Sprintf(captioning, strings.Replace(script("storage.js")+script("captions.js"), `await import("./lib/cml-608.js"`, "await import(window.library", 1))
	for times, want := range map[string]float64{"[7, 8, 9, 10]": 4, "[7, 8, 10, 11]": 2, "[7, 8, 0, 1]": 2} {
		eval[any](b, fmt.Sprintf("window.ended = null, (%s)(%s).then((at) => (ended = [at]), (e) => (ended = [''+e])), 0", model, times))
		if b.until("ended"); eval[any](b, "ended[0]") != want {
			t.Errorf("with segments at %s, it lasted %v s, not %v", times, eval[any](b, "ended[0]"), want)
		}
	}
}

func TestASiteCannotSeekToAPictureThatIsLate(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	b := open(t, o.link)
	b.until("player.stats?.played > 3")
	b.insist(`(() => { "use strict"; const at = player.currentTime; player.currentTime -= 3; return at > 3 && video.currentTime >= at; })()`)
}

func TestARemovedPlayerIsCollected(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	b.do(chromedp.Navigate(site + "/"))
	b.until("player?.shadowRoot")
	eval[any](b, `window.removed = Array.from({ length: 100 }, () => { const p = document.body.appendChild(new player.constructor()); p.remove(); return new WeakRef(p) }), 0`)
	b.await("the players to be collected", func(view) bool {
		b.collect()
		return eval[int](b, "removed.filter((p) => p.deref()).length") <= 5
	})
}
