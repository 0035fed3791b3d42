//go:build browser

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"layermesh/internal/programs/explain"
)

const (
	// listening keeps each text that has covered the picture, and counts the player's errors.
	listening = `window.told = []; window.errors = 0;
		addEventListener("error", (e) => e.target == player && errors++, true);
		setInterval(() => {
			const text = heading?.checkVisibility() && heading.textContent + ". " + words.textContent;
			if (text && text != told.at(-1)) told.push(text);
		}, 20);`
	// blockedUDP leaves WebRTC with no way out.
	blockedUDP = `RTCPeerConnection = class extends RTCPeerConnection { constructor(c) { super({ ...c, iceTransportPolicy: "relay" }); } };`
	// A browser with WebRTC turned off has either none, or one that refuses.
	absentWebRTC = `delete window.RTCPeerConnection;`
	brokenWebRTC = `RTCPeerConnection = class { constructor() { throw Error("off"); } static generateCertificate = async () => ({}); };`
)

// overhear opens a link in a tab that has run some scripts first.
func overhear(t *testing.T, link string, scripts ...string) tab {
	return newTab(t).overhear(link, scripts...)
}

func (b tab) overhear(link string, scripts ...string) tab {
	b.before(listening + strings.Join(scripts, "\n"))
	b.do(chromedp.Navigate(link))
	return b
}

// awaitMessage waits until the picture is covered by a message, and photographs it on a computer and on a phone.
func (b tab) awaitMessage(name string, m explain.Message) {
	b.Helper()
	b.until(fmt.Sprintf("told.at(-1) == %q && document.title.endsWith(%q)", m, m.Label))
	b.photographBoth(name)
}

// wantTold checks all that has covered the picture.
func (b tab) wantTold(messages ...explain.Message) {
	b.Helper()
	got := eval[[]string](b, "told")
	if !slices.EqualFunc(got, messages, func(text string, m explain.Message) bool { return text == m.String() }) {
		b.Errorf("it was told:\n%s\nwant %q", strings.Join(got, "\n"), messages)
	}
}

func TestViewersWhoseOriginStopsAreToldOneThing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		viewers int
		signal  syscall.Signal
	}{"killed, with one viewer": {1, syscall.SIGKILL}, "killed, with three": {3, syscall.SIGKILL}, "frozen, with three": {3, syscall.SIGSTOP}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startOrigin(t, small, 4)
			o.playClip()
			var tabs []tab
			for range c.viewers {
				tabs = append(tabs, newLoneTab(t).agreed().overhear(o.link.String()))
			}
			for _, b := range tabs {
				b.watch(1)
				eval[any](b, "told.length = 0")
			}
			o.cmd.Process.Signal(c.signal)
			time.Sleep(20 * time.Second)
			tabs[0].awaitMessage("no-signal", explain.NotReaching)
			if c.signal == syscall.SIGSTOP {
				o.cmd.Process.Signal(syscall.SIGCONT)
			} else {
				o.cmd.Wait()
				o.start()
			}
			for _, b := range tabs {
				b.watch(1)
				b.wantTold(explain.NotReaching)
				b.insist("errors == 0")
			}
		})
	}
}

// withPolicy serves the page under a Content-Security-Policy.
func withPolicy(t *testing.T, policy string) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		http.FileServer(http.Dir(siteFolder)).ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// refusalsExpected keeps the probe from taking what a policy refuses for a failure.
const refusalsExpected = `window.postMessage = () => {};`

func TestAViewerWhoCannotGetThroughIsToldWhy(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	cut, forbidden, dead := o.link, o.link, o.link
	cut.Stream.Name = cut.Stream.Name[:len(cut.Stream.Name)-1]
	forbidden.Page, forbidden.Direct = withPolicy(t, "connect-src 'self'"), nil // which cannot forbid a data channel
	dead.Trackers = []string{"http://" + newAddress()}
	cases := map[string]struct {
		tab
		want  explain.Message
		state string
	}{
		"blocked":     {overhear(t, o.link.String(), blockedUDP), explain.Blocked, "blocked"},
		"forbidden":   {overhear(t, forbidden.String(), refusalsExpected), explain.Forbidden, "blocked"},
		"no-webrtc":   {overhear(t, o.link.String(), absentWebRTC), explain.NoWebRTC, "unsupported"},
		"off-webrtc":  {overhear(t, o.link.String(), brokenWebRTC), explain.NoWebRTC, "unsupported"},
		"wrong-link":  {overhear(t, cut.String()), explain.WrongLink, "bad_link"},
		"offline":     {overhear(t, dead.String(), `Object.defineProperty(navigator, "onLine", { value: false });`), explain.Offline, ""},
		"not-started": {overhear(t, dead.String()), explain.NotReaching, ""},
	}
	time.Sleep(25 * time.Second) // for each to try several times
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			c.TB = t
			eval[any](c.tab, fmt.Sprintf("told[0] == %q && told.shift()", explain.Joining))
			if c.wantTold(c.want); c.state == "" {
				c.insist("errors == 0 && !player.error")
			} else {
				c.insist(fmt.Sprintf("errors == 1 && player.error && player.state == %q", c.state))
			}
			c.photographBoth(name)
		})
	}
}

func TestAPlayerThatGetsThroughAfterAllPlaysAndForgetsItsError(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	b := overhear(t, o.link.String(), "const Real = RTCPeerConnection; window.unblock = () => (RTCPeerConnection = Real);", blockedUDP)
	b.until("errors == 1")
	eval[any](b, "unblock(), 0")
	b.watch(1)
	b.insist(`errors == 1 && !player.error && !heading.checkVisibility()`)
}

func TestAPlayerThatThePolicyKeepsFromLoadingStopsAndSaysSo(t *testing.T) {
	t.Parallel()
	b := overhear(t, withPolicy(t, "connect-src 'none'")+"/#key=k", refusalsExpected)
	b.until(`player.state == "failed" && errors == 1 && heading.textContent.includes("This site") && player.error.message.includes("connect-src")`)
}

func TestALinkPlaysAsChatProgramsAndMailLeaveIt(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 20, "PAGE=")
	o.playClip()
	link := o.link.String()
	b := newTab(t)
	for _, mangled := range []string{
		link + ".", link + "?utm_source=mail", link + "&utm_source=mail", link + `">`, strings.ReplaceAll(link, "&", "&amp;"),
		strings.Replace(link, "#", "?fbclid=abc#", 1), strings.Replace(link, "#", "%23", 1),
	} {
		b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(mangled))
		b.until("player?.stats?.received")
	}
}

func TestABrowserThatLacksSomethingPlaysFromTheRelay(t *testing.T) {
	t.Parallel()
	relay := newAddress()
	o := startOrigin(t, small, 6, "RELAYS=http://"+relay)
	o.playClip()
	start(t, exec.Command(layermesh, "relay", o.link.String(), "--listen", relay))
	eventually(t, "the relay's HLS", func() bool {
		reply, err := http.Get(o.link.HLS())
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	})
	for name, lack := range map[string]string{"WebRTC": absentWebRTC, "working WebRTC": brokenWebRTC} {
		t.Run(name, func(t *testing.T) {
			b := overhear(t, o.link.String(), lack)
			b.until("window.player?.stats?.relay") // the first pictures come before there is a peer
			b.watch(1)
			b.insist("errors == 0 && player.stats.relay")
		})
	}
	t.Run("Media Source", func(t *testing.T) {
		b := overhear(t, o.link.String(), "delete window.MediaSource;")
		b.until(`player.state == "unsupported"`)
		b.insist(`errors == 1 && start.checkVisibility() && television.checkVisibility() && !video.src`, fmt.Sprintf("player.hls == %q", o.link.HLS()))
		b.photographBoth("hls-offered")
		b.click("start")
		b.until(`player.state == "hls" && !player.paused && video.getVideoPlaybackQuality().totalVideoFrames > 30`)
		b.photographBoth("hls")
		eval[any](b, `video.dispatchEvent(new Event("ended"))`)
		b.insist(`player.state == "unsupported" && start.checkVisibility() && heading.textContent.includes("not reaching you")`)
	})
}

// managed makes Chromium drop video as an iPhone may: now and then all that it holds, with an event to say so.
const managed = onlyManaged + `;
	const { addSourceBuffer } = ManagedMediaSource.prototype, buffers = [];
	ManagedMediaSource.prototype.addSourceBuffer = function (type) { return buffers[buffers.push(addSourceBuffer.call(this, type)) - 1]; };
	window.evict = () => buffers.forEach(function drop(buffer) {
		if (buffer.updating || !buffer.buffered.length) return setTimeout(drop, 10, buffer);
		buffer.addEventListener("updateend", () => buffer.dispatchEvent(new Event("bufferedchange")), { once: true });
		buffer.remove(buffer.buffered.end(buffer.buffered.length - 1) - 1.02, Infinity);
	});`

func TestVideoThatTheBrowserDropsIsGivenToItAgain(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	b := newLoneTab(t)
	b.before("{" + managed + `window.shown = []; addEventListener("layermesh:shown", (e) => shown.push(e.detail)) }`)
	b.do(chromedp.Navigate(o.link.String()))
	b.watch(3)
	eval[any](b, `window.dropped = []; addEventListener("layermesh:segment", ({ detail: { seq } }) => seq % 3 || setTimeout(() => (evict(), dropped.push(seq)), 100))`)
	// A busy computer may rightly skip any one, as too late.
	b.until(`dropped.map((seq) => +!!shown.find((s) => s.seq == seq)?.layers).join("").includes("111")`)
}

func TestTheDeviceIsBlamedOnlyForSkipsThatWereAllItsOwn(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	const told = `{
		%s;
		const status = new Status("joining");
		for (const skip of %q) status.segment({ layers: 0, reason: skip == "d" ? "late" : "" });
		status.describe({ explain: () => ({ state: "playing", reason: "" }) }, false, false).reason;
	}`
	// Each letter is a skip: the mesh's, or the device's.
	for skips, want := range map[string]string{"ddd": "late", "mmmddd": "late", "mmd": "", "mmmmmdd": "", "dddmmm": ""} {
		if got := eval[string](b, fmt.Sprintf(told, script("status.js"), skips)); got != want {
			t.Errorf("after %s, the reason is %q, not %q", skips, got, want)
		}
	}
}
