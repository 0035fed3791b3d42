//go:build browser && embed

package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/accessibility"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// project is where `make test-embed` makes a fresh Vite project, with the package and testdata/site in it.
const project = "../../../../bin/embed"

// strictly serves a folder under the policy that docs/developers/embedding.md gives, with nothing else allowed but the site's own styles.
func strictly(o *origin, folder string) string {
	policy := "default-src 'none'; style-src 'self'; img-src 'self' data:; require-trusted-types-for 'script'; trusted-types layermesh; " +
		"script-src 'self' 'wasm-unsafe-eval'; worker-src 'self'; media-src blob:; connect-src 'self' " + o.link.Socket(0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		http.FileServer(http.Dir(folder)).ServeHTTP(w, r)
	}))
	o.t.Cleanup(server.Close)
	return server.URL
}

func embedding(o *origin, site string) chromedp.Action[chromedp.Void] {
	return chromedp.Navigate(site + "/?link=" + url.QueryEscape(o.link.String()))
}

func TestEmbeddedInVitesDevelopmentServer(t *testing.T) {
	t.Parallel()
	o, address := startOrigin(t, small, 4), newAddress()
	o.playClip()
	host, port, _ := net.SplitHostPort(address)
	vite := exec.Command("node_modules/.bin/vite", "--host", host, "--port", port)
	vite.Dir = project
	start(t, vite)
	b := newVisitor(t)
	b.before("console.log = console.debug") // Vite's own
	b.await("Vite", func(view) bool { _, err := http.Head("http://" + address); return err == nil })
	b.do(embedding(o, "http://"+address))
	b.until("player.state == 'idle'")
	eval[any](b, "player.autoplay = true")
	b.watch(2)
	b.insist(`performance.getEntriesByType("resource").some((e) => e.name.includes("timer-worker") && e.responseStatus != 404)`)
}

func TestEmbeddedUnderAStrictPolicyItIsUsedAsAVideoIs(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	b := newVisitor(t)
	b.before(`window.fired = []; window.timer = setTimeout; window.woken = 0;
		window.Worker = class extends Worker { constructor(url) { super(url); this.addEventListener("message", () => woken++) } };
		for (const type of ["play", "playing", "pause", "volumechange", "error"]) addEventListener(type, (e) => e.target == player && fired.push(type), true)`)
	b.do(chromedp.EmulateViewport(1000, 760), embedding(o, strictly(o, project+"/dist")))
	b.until("player.state == 'idle'")
	b.insist(`player.paused && !performance.getEntriesByType("resource").some((e) => e.name.includes("mesh-"))`)
	b.audit("idle")

	eval[any](b, "player.play().then(() => fired.push('resolved')), 0")
	b.watch(2)
	b.insist(`!player.paused && fired.includes("playing") && fired.includes("resolved") && document.title.endsWith("p")`,
		`player.stats.received > 0 && document.querySelector("output").value.endsWith("of 3")`,
		`woken > 10 && setTimeout == timer && !("process" in window) && !("Go" in window)`)
	b.audit("site")

	// The site answers, and the viewer has the last word.
	eval[any](b, "accept.click()")
	b.insist(`player.uploadLimit == 3 && ask.hidden && sharing.value == 3 && !localStorage["layermesh.sharing"]`)
	eval[any](b, "sharing.focus()")
	b.do(chromedp.KeyEvent(kb.End))
	eval[any](b, "player.sharing = 'on'")
	b.insist(`player.uploadLimit === 0`)

	eval[any](b, "fired = []; player.pause(); player.volume = 0.5")
	b.until(`player.paused && fired.includes("pause") && fired.includes("volumechange") && video.volume == 0.5`)
	eval[any](b, "player.play(); window.kept = player; document.querySelector('main').append(player)")
	b.watch(1)
	b.insist(`player.stats.played > 3`) // moving it did not start it afresh

	eval[any](b, "player.remove()")
	b.until(`kept.state == "idle" && kept.stats == null && kept.readyState == 0`)
	eval[any](b, "kept.autoplay = true; document.querySelector('main').append(kept, Object.assign(new kept.constructor(), { autoplay: true, src: kept.src }))")
	b.until(`[...document.querySelectorAll("layermesh-player")].filter((p) => p.played.length && p.stats.played > 2).length == 2`)

	eval[any](b, "player.src = 'https://example.org/#key=cut'; player.play().catch((e) => fired.push(e.name)), 0")
	b.until(`player.state == "bad_link" && player.error && fired.includes("error") && fired.includes("URIError")`)
	b.audit("stopped")
}

// pretendTelevision stands in for a device to cast to, and for the browser's list of them.
const pretendTelevision = `
	RemotePlayback.prototype.watchAvailability = async (found) => found(true);
	RemotePlayback.prototype.prompt = async function () { this.dispatchEvent(new Event("connect")) };
	HTMLMediaElement.prototype.canPlayType = () => "maybe"`

func TestEmbeddedInOurPageItWorksByKeyboardAndScreenReader(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "CDN=http://127.0.0.1:9", "RELAYS=http://127.0.0.1:29") // only a relay makes HLS
	held := o.playClip()
	b := newVisitor(t)
	b.before(pretendTelevision)
	b.before(fmt.Sprintf(onNetwork, "wifi"))
	b.do(chromedp.EmulateViewport(1100, 678), chromedp.Navigate(o.link.String()))
	b.watch(1)
	b.audit("asking")
	b.hears("status: ", "group: Share up to 25 Mbps", "button: Share", "button: Don’t share", "button: Details", "image: Quality: ")
	b.do(chromedp.EmulateViewport(360, 740, chromedp.EmulateMobile, chromedp.EmulateTouch))
	b.audit("asking-phone")

	b.tabTo("refuse")
	b.do(chromedp.KeyEvent(kb.Enter))
	b.insist(`player.uploadLimit === 0 && player.shadowRoot.activeElement == notice`)
	b.do(chromedp.KeyEvent(kb.Tab + kb.Enter + kb.Tab + kb.Enter + kb.Tab + kb.ArrowDown))
	b.insist(`player.uploadLimit == 10`)
	b.hears("combobox: How much of your upload to share")

	b.tabTo("details")
	b.do(chromedp.KeyEvent(" " + kb.Tab))
	b.insist(`details.ariaExpanded == "true" && player.shadowRoot.activeElement == panel`)
	b.audit("details-phone")
	b.do(chromedp.KeyEvent(kb.Escape + "k"))
	b.insist(`panel.hidden && player.shadowRoot.activeElement == details && player.paused`)
	b.do(chromedp.KeyEvent("k"))

	b.tabTo("television")
	b.do(chromedp.KeyEvent(kb.Enter))
	b.until(fmt.Sprintf(`address.value == %q && !cast.hidden`, o.link.HLS()))
	b.audit("television-phone")
	b.do(chromedp.EmulateViewport(1100, 678))
	b.audit("television")
	b.tabTo("cast")
	b.do(chromedp.KeyEvent(kb.Enter))
	b.until(`video.paused && player.shadowRoot.getElementById("remote").src == address.value`)

	eval[any](b, "player.goLive(), 0") // a paused player keeps its picture, and says only that it is paused
	held.Store(true)
	b.awaitState("off_air")
	b.audit("off-air")
	b.hears("StaticText: The broadcast is off air")
}

func TestEmbeddedTheProgrammeAndTheChoiceOfQualityAreAccessible(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.match("schedule", "Cup final", "--in", "1h")
	o.match("schedule", "Replay", "--in", "3h")
	o.playClip()
	b, desk := open(t, o.link), openDashboard(t, o)
	b.until(`player.programme && player.state == "off_air"`)
	b.audit("countdown")
	b.hears("timer: ", "StaticText: Cup final")
	b.do(chromedp.EmulateViewport(667, 320, chromedp.EmulateMobile, chromedp.EmulateTouch))
	b.audit("countdown-sideways")
	b.insist(coverFits)

	desk.order("Start", "Cup final")
	desk.awaitPreview("Going out")
	desk.audit("dashboard")
	b.watch(1)
	b.audit("sideways")
	b.tabTo("quality")
	b.do(chromedp.KeyEvent(kb.End))
	b.insist("player.maxKbps == 200")
	b.hears("combobox: Quality")
	b.audit("choosing-quality")

	desk.order("End", "Cup final")
	b.until("player.ended")
	b.audit("ended-sideways")
	b.insist(coverFits)
}

func TestEmbeddedInOurPageItNeedsNothingInline(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	o.playClip()
	link := o.link
	link.Page = strictly(o, siteFolder)
	open(t, link).watch(2)
}

// audit has axe-core check what is on the screen against all its usual rules.
func (b tab) audit(name string) {
	b.Helper()
	b.photograph(name)
	eval[any](b, string(must(os.ReadFile(project+"/node_modules/axe-core/axe.min.js")))+`;
		window.faults = null;
		axe.run({ preload: false }).then(({ violations }) => (faults = violations.map((v) => v.help + ": " + v.nodes.map((n) => n.target)))), 0`)
	b.until("faults != null")
	for _, fault := range eval[[]string](b, "faults") {
		b.Errorf("%s: %s", name, fault)
	}
}

// hears checks that the tree that a screen reader is given has nodes that begin "role: name".
func (b tab) hears(beginnings ...string) {
	b.Helper()
	text := func(v *accessibility.Value) (s string) { must(0, json.Unmarshal(v.Value, &s)); return s }
	var nodes []string
	for _, n := range must(chromedp.Call(b.ctx, accessibility.GetFullAXTree, accessibility.GetFullAXTreeParams{})).Nodes {
		if !n.Ignored && n.Name != nil {
			nodes = append(nodes, text(n.Role)+": "+text(n.Name))
		}
	}
	for _, want := range beginnings {
		if !slices.ContainsFunc(nodes, func(node string) bool { return strings.HasPrefix(node, want) }) {
			b.Errorf("there is no %q among %q", want, nodes)
		}
	}
}

// tabTo presses Tab until a control has the focus.
func (b tab) tabTo(id string) {
	b.Helper()
	for range 40 {
		if b.do(chromedp.KeyEvent(kb.Tab)); eval[string](b, `player.shadowRoot.activeElement?.id ?? ""`) == id {
			return
		}
		time.Sleep(20 * time.Millisecond)
	}
	b.Fatalf("Tab does not reach %s", id)
}
