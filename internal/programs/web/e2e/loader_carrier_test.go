//go:build browser

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
)

const carrierPage = `<script type="importmap">{"imports": {"go:wasm_exec": "data:text/javascript,export default 0"}}</script>
<script type="module" src="/carrier.js"></script>`

func TestTheLoaderGivesWayToThePlayersLineAndBuffer(t *testing.T) {
	t.Parallel()
	files := http.NewServeMux()
	files.Handle("/", http.FileServer(http.Dir("../player")))
	files.Handle("/carrier.js", http.FileServer(http.Dir("testdata/players")))
	files.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, carrierPage) })
	sources := httptest.NewServer(files)
	t.Cleanup(sources.Close)
	b := newVisitor(t)
	b.do(chromedp.Navigate(sources.URL))
	eventually(t, "the results", func() bool { return eval[bool](b, `"results" in window`) })
	// The player is told the wait for the first byte and the time of the rest, or the rate to which its line has fallen and by what factor.
	results := eval[map[string]string](b, "results")
	for _, c := range []struct{ name, what, want string }{
		{"within", "the wait, with 7 s in hand", "5000"},
		{"usual", "a tail that came as usual", "50 40"},
		{"late", "a tail that began 2.5 s late", "50 40"},
		{"broken", "a tail that stood still half way", "50 40"},
		{"full", "the mesh finds the line full, under the rendition's rate", "narrow 100 25"},
		{"stocked", "the same, with enough in hand for the player to find that out", "narrow"},
		{"ample", "it finds it full at twenty times that", "carrying"},
		{"hiccups", "it twice finds it full, and the next file shows that it is not", "joining narrow"},
		{"filling", "a player that is still filling its buffer", "idle"},
		{"steady", "one that has done so", "joining"},
		{"losing", "one that has fallen under its reserve, and has yet to recover", "idle"},
		{"slipping", "one that is too busy to keep up, though it has plenty yet", "idle"},
		{"jittery", "one that only reads its playlist unevenly", "joining"},
		{"close", "one that is too close to live", "short_buffer"},
		{"checked", "the range of a file that is checked whole", "undefined"},
		{"closer", "one that has moved closer to live, but not too close", "joining"},
		{"lapsed", "one whose token has lapsed", "idle"},

		{"stalls", "files from the mesh just after three stalls, and whether most are so in the next two minutes", "0 true"},
		{"pauses", "the seconds of a wait, with 7 in hand, on a page that has stood still for 1.5", "3"},
		{"wary", "the same, after the CDN has stood still for 2.5", "3.5"},
		{"rangeless", "one answer of 200 to a range, and ten seconds later", "undefined no_ranges carrying"},
		{"retries", "whether a CDN with no ranges is tried only a few times in 400 s, and the states meanwhile", "true no_ranges"},
		{"differs", "ten minutes after a difference, under other tokens", "0 differs"},
		{"backup", "a file of another length, and ten seconds later", "differs carrying"},
		{"advert", "whether an advert with a like name leaves the programme shared", "true"},
		{"etags", "two ranges with two ETags", "undefined differs"},
		{"tokens", "files from the mesh, of 20 with a token each in a leading folder", "18"},
		{"slate", "a line that is full under the rate of a match that began with a slate", "narrow"},
		{"recovers", "whether the player hears within 8 s that its line has recovered, and what it hears next", "true 50 30"},
		{"regrows", "whether it hears within 20 s of a connection that gains speed only with each whole file", "true"},
		{"stranded", "whether it doubts the list, before and after a swarm that has parents loses its files", "false true"},
		{"lot", "how many answers 40 loads of a page have, at a rollout of 50", "1"},

		{"whole", "the guard, given the CDN's whole answer", "the file"},
		{"throws", "an exception at once", "its own request, and failed"},
		{"rejects", "an exception later", "its own request, and failed"},
		{"unprepared", "an exception in the adapter", "its own request, and failed"},
		{"part", "a part, for a whole file", "its own request"},
		{"short", "a file of another length than the player asked for", "its own request"},
		{"hung", "a peer that never answers", "its own request"},
		{"silent", "a range that is never answered", "its own request"},
		{"patient", "a whole file that is slow to begin", "the file"},
		{"prompt", "whether a silent range is given up before the buffer is spent", "true"},
		{"slow", "an answer that is late, but coming", "the file"},
		{"versions", "hls.js 1.3 and 1.10, Shaka 4, video.js 8.9 and one too old to say", "no yes no no no"},
	} {
		if results[c.name] != c.want {
			t.Errorf("%s: got %q, want %q", c.what, results[c.name], c.want)
		}
	}
}
