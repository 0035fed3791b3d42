//go:build browser

package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"layermesh/internal/ledger/ingest"
	"layermesh/internal/video/media/mediatest"
)

// changing is twenty-four seconds in groups. Half way, the middle rendition goes and the top one shrinks.
func changing(t *testing.T) []mediatest.Grouped {
	return slices.Concat(mediatest.Groups(t, 0, 12, 108, 180), mediatest.Groups(t, 12, 12, 0, 144))
}

// playGroups feeds the origin those in a loop.
func (o *origin) playGroups(feed []mediatest.Grouped) {
	o.ladder = []int{250, 150, 300, 60}
	o.feed(func(n int) ingest.Segment {
		if g := feed[n%len(feed)]; len(g.Layers[1]) > 0 {
			return ingest.Segment{Layers: g.Layers, Ladder: o.ladder}
		}
		return ingest.Segment{Layers: feed[n%len(feed)].Layers, Ladder: []int{250, 1, 200, 50}}
	})
}

// groupNotes is what groups.js posts.
type groupNotes struct {
	Reported []struct {
		Seq, Layers int
		Reason      string
	}
	Presented      []struct{ Seq, Height int }
	Warned, Errors []string
	Ranges         int
}

func (n groupNotes) shown() (layers string) {
	for _, s := range n.Reported {
		layers += fmt.Sprint(s.Layers)
	}
	return layers
}

func TestGroupsPlayWholeThroughFallsRisesAndChangesOfLadder(t *testing.T) {
	t.Parallel()
	feed, o := changing(t), startOrigin(t, nil, 0, "LISTEN="+strings.Replace(newAddress(), "127.0.0.1", serverIP, 1)) // Firefox dials no loopback
	var mu sync.Mutex
	var notes groupNotes
	var decoded [][]byte // each begins with a header
	mux := http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir(".")))
	mux.Handle("/built/", http.FileServer(http.Dir(siteFolder)))
	mux.HandleFunc("/{$}", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `<!doctype html><layermesh-player autoplay muted></layermesh-player>`)
		if *firefox != "" { // a tab of Chromium's has it already
			fmt.Fprint(w, `<script type="module" src="probe.js"></script>`)
		}
		fmt.Fprint(w, `<script type="module" src="frames.js"></script><script type="module" src="groups.js"></script><script type="module" src="built/layermesh-player.js"></script>`)
	})
	mux.HandleFunc("POST /{name}", func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		mu.Lock()
		defer mu.Unlock()
		if r.PathValue("name") == "notes" {
			json.Unmarshal(body, &notes)
		} else if bytes.HasPrefix(body[4:], []byte("ftyp")) {
			decoded = append(decoded, body)
		} else {
			decoded[len(decoded)-1] = append(decoded[len(decoded)-1], body...)
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	browse(t, server.URL+"/?"+url.QueryEscape(o.link.String()))
	o.playGroups(feed)
	// Each round has every kind of change, and a change of ladder follows it.
	const round = "413443113344"
	for rounds := range 3 {
		eventually(t, "the feed to be played", func() bool {
			mu.Lock()
			defer mu.Unlock()
			return len(notes.Reported) > 6 && strings.Contains(notes.shown(), strings.Repeat(round, rounds))
		})
	}
	mu.Lock()
	defer mu.Unlock()

	// What came of a slow start says nothing of groups.
	var want, got []string
	for _, s := range notes.Reported {
		if s.Layers == 0 {
			want = nil
			continue
		}
		g := feed[(s.Seq-1)%len(feed)]
		want = append(want, g.Shows[s.Layers-1]...)
		height := []int{72, 108, 180, 180}[s.Layers-1]
		if len(g.Layers[1]) == 0 {
			height = min(height, 144)
		}
		if !slices.Contains(notes.Presented, struct{ Seq, Height int }{s.Seq, height}) && s != notes.Reported[len(notes.Reported)-1] {
			t.Errorf("segment %d was reported with %d layers, and had no picture of %d lines", s.Seq, s.Layers, height)
		}
	}
	for _, file := range decoded {
		if bytes.Contains(file, []byte("moof")) {
			got = append(got, mediatest.Digests(t, file)...)
		}
	}
	if !bytes.Contains(fmt.Append(nil, got), bytes.Trim(fmt.Append(nil, want), "[]")) {
		t.Errorf("the decoder was given %d pictures, among which are not the %d that were reported", len(got), len(want))
	}
	if t.Log(notes.shown()); len(notes.Warned)+len(notes.Errors) > 0 || notes.Ranges != 1 {
		t.Errorf("it has %d ranges, and said %q and %q", notes.Ranges, notes.Warned, notes.Errors)
	}
}

func TestGroupsAreReplayedAsTheyWereShownFromAnyPlace(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, nil, 0)
	o.playGroups(changing(t)[:12])
	b := rewinder(newLoneTab(t), o.link)
	b.until("reported.filter((s) => s.layers == 4).length > 8")
	for parity := range 2 {
		// A busy computer may have been given less of some, and would rightly replay less.
		b.until(fmt.Sprintf(`handed.slice(-8).every((s) => s.Layers == 4) &&
			(replayed.length = 0, player.behind = 3.5 + (handed.at(-1).Seq + %d) %% 2)`, parity))
		b.until("replayed.length >= 3")
		b.insist("replayed.every((s, i) => s.layers == 4 && s.seq == replayed[0].seq + i)", "!warned.length")
		eval[any](b, "reported.length = 0; player.behind = 0, 0")
		b.until("reported.filter((s) => s.layers == 4).length > 2")
	}
}

func TestGroupsAreReplayedFromACDNAndRiseAtAKeyFrame(t *testing.T) {
	t.Parallel()
	o := startBehindACDN(t, nil, "all", func(string, []byte) int { return 0 })
	o.playGroups(changing(t)[12:])
	o.awaitMade(20)
	b := rewinder(newTab(t), o.link)
	b.until("reported.some((s) => s.layers) && player.rewindable > handed.length + 10")
	eval[any](b, "player.behind = Infinity, 0")
	b.until("replayed.some((s) => s.layers == 4 && s.seq % 2 == 0)")
	b.insist("replayed.every((s, i) => s.seq % 2 || !i || s.layers == 1 || replayed[i - 1].layers > 2)", "replayed.every((s) => s.layers != 2)", "!warned.length")
}

func TestAPhoneOnMobileDataTakesTheBestThatFitsItsCap(t *testing.T) {
	t.Parallel()
	feed, o := changing(t), startOrigin(t, nil, 0)
	var advised atomic.Pointer[[]int]
	rates := []int{400, 1, 2200, 200}
	advised.Store(&[]int{400, 1, 2200, 200})
	o.feed(func(n int) ingest.Segment {
		if n%2 == 0 {
			rates = *advised.Load()
		}
		if rates[1] > 1 {
			return ingest.Segment{Layers: feed[n%12].Layers, Ladder: rates}
		}
		return ingest.Segment{Layers: feed[12+n%12].Layers, Ladder: rates}
	})
	b := overhear(t, o.link.String(), fmt.Sprintf(onNetwork, "cellular"))
	b.await("the base", func(v view) bool { return v.lately(6, 1, 1) })
	b.insist("player.maxKbps == 1600", "Math.max(...seen.Layers) == 1")
	advised.Store(&[]int{400, 1200, 1900, 200})
	b.await("the middle", func(v view) bool { return v.lately(3, 2, 2) })
	b.insist("player.qualities.length == 3", "Math.max(...seen.Layers) == 2")
	advised.Store(&[]int{400, 1, 1090, 100})
	b.await("a top that fits", func(v view) bool { return v.lately(3, 4, 4) })
}

func TestAReplayKeepsToTheCapAtTheRatesOfItsOwnTime(t *testing.T) {
	t.Parallel()
	const before = 14
	feed, o := changing(t), startBehindACDN(t, nil, "all", func(string, []byte) int { return 0 })
	o.feed(func(n int) ingest.Segment {
		if n < before {
			return ingest.Segment{Layers: feed[n%12].Layers, Ladder: []int{400, 1000, 2400, 200}}
		}
		return ingest.Segment{Layers: feed[12+n%12].Layers, Ladder: []int{400, 1, 1000, 100}}
	})
	o.awaitMade(before + 8)
	b := newTab(t)
	b.before(fmt.Sprintf(onNetwork, "cellular"))
	rewinder(b, o.link).until("reported.some((s) => s.layers == 4) && player.rewindable > handed.length + 10")
	eval[any](b, "player.behind = Infinity, 0")
	b.until("replayed.length >= 8")
	b.insist("Math.max(...replayed.slice(0, 8).map((s) => s.layers)) == 2")
}
