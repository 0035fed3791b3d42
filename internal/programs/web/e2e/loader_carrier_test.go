//go:build browser

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
)

// carrierPage has the loader's carrier between a peer and a player that do as they are told. Files have 100 kB and last a second.
const carrierPage = `<script type="importmap">{"imports": {"go:wasm_exec": "data:text/javascript,export default 0"}}</script><script type="module">
import { Carrier } from "/loader/carrier.js";
let clock = 0;
performance.now = Date.now = () => clock;
const SIZE = 100e3, turn = () => new Promise((resolve) => setTimeout(resolve));
function joined() {
	const peer = { download: 0, want: (_, ms) => (peer.within ??= ms), unwant() {}, answer() {}, setUpload() {}, leave() {}, stats: () => ({ fromPeers: 0, fromOrigin: 0, parents: 1, download: peer.download }) };
	const core = { find: (name) => ({ link: "link", name, rate: 100, segment: 1000, top: true }), join: (link, upload, events) => Object.assign(peer, { events }) };
	const carrier = new Carrier({ included: true, core }, () => 0);
	const asked = [], errand = (wait, ms, inHand = 7) => ({
		url: location.href, signal: new AbortController().signal, video: { played: [0], currentTime: 0, playbackRate: 1, buffered: { length: 1, start: () => 0, end: () => inHand } },
		get: async (span) => (asked.push(span?.from), { bytes: new Uint8Array(span ? span.to - span.from : SIZE), status: span ? 206 : 200, wait, ms }),
	});
	carrier.loaded(errand(), SIZE, { wait: 50, ms: 40, etag: "tag" });
	// whole has the mesh bring all of a file but its tail.
	const whole = async (wait, ms) => {
		const got = carrier.take(errand(wait, ms));
		peer.events.get(1, location.href, SIZE - 5000, SIZE, true);
		await turn();
		peer.events.done(location.href, "whole", new Uint8Array(SIZE), SIZE - 5000);
		return got;
	};
	return { peer, carrier, errand, whole, asked };
}
const told = ({ wait, ms, fallen = 1 }) => [wait, ms, fallen].map(Math.round).join(" ");
const results = {};
{
	const { peer, whole } = joined();
	results.usual = told(await whole(50, 2));
	results.within = String(peer.within);
}
results.late = told(await joined().whole(2500, 2));
results.broken = told(await joined().whole(50, 2500));
for (const download of [90, 2000]) {
	const { peer, carrier, errand, whole } = joined();
	await whole(50, 2);
	peer.download = download;
	carrier.everySecond();
	results[download] = carrier.state + (carrier.swarm ? "" : " " + told(await carrier.take(errand(50, 1000)) ?? {}));
}
// Each is what the player has in hand at requests a second apart.
for (const [name, course] of Object.entries({ filling: [2, 2.6, 3.2, 3.8, 4.4], steady: [4, 4, 4, 4], losing: [7, 1.9, 1.5, ...Array(12).fill(3)], close: Array(25).fill(1.5) })) {
	const { carrier, errand, peer } = joined();
	for (const inHand of course) {
		clock += 1000;
		const got = carrier.take(errand(50, 40, inHand));
		peer.events?.done(location.href, "not_carried", new Uint8Array(), 0);
		await got;
	}
	results[name] = carrier.state;
}
{
	const { carrier, errand, peer, asked } = joined();
	carrier.take(errand(50, 40));
	peer.events.get(1, location.href, 0, SIZE, true);
	await turn();
	results.checked = String(asked[0]);
}
window.results = results;
</script>`

func TestTheLoaderGivesWayToThePlayersLineAndBuffer(t *testing.T) {
	t.Parallel()
	files := http.NewServeMux()
	files.Handle("/", http.FileServer(http.Dir("../player")))
	files.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, carrierPage) })
	sources := httptest.NewServer(files)
	t.Cleanup(sources.Close)
	b := newVisitor(t)
	b.do(chromedp.Navigate(sources.URL))
	eventually(t, "the results", func() bool { return eval[bool](b, `"results" in window`) })
	// The player is told the wait for the first byte, the time of the rest, and the factor by which the line has fallen.
	results := eval[map[string]string](b, "results")
	for _, c := range []struct{ name, what, want string }{
		{"within", "the wait, with 7 s in hand", "5000"},
		{"usual", "a tail that came as usual", "50 40 1"},
		{"late", "a tail that began 2.5 s late", "50 40 1"},
		{"broken", "a tail that stood still half way", "50 40 1"},
		{"90", "the mesh finds the line full, under the rendition's rate", "narrow 50 1000 25"},
		{"2000", "it finds it full at twenty times that", "carrying"},
		{"filling", "a player that is still filling its buffer", "idle"},
		{"steady", "one that has done so", "joining"},
		{"losing", "one that has fallen under its reserve, and has yet to recover", "idle"},
		{"close", "one that is too close to live", "short_buffer"},
		{"checked", "the range of a file that is checked whole", "undefined"},
	} {
		if results[c.name] != c.want {
			t.Errorf("%s: got %q, want %q", c.what, results[c.name], c.want)
		}
	}
}
