package dashboard

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/lab/bubble"
)

func request(d *Dashboard, method, path, site string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(method, path, nil)
	r.Header.Set("Sec-Fetch-Site", site)
	d.ServeHTTP(w, r)
	return w
}

func TestFigures(t *testing.T) {
	d := New()
	for i := range 2 * points {
		d.Record(Snapshot{
			At: time.Duration(i+1) * time.Second, Status: OnAir, Seq: uint32(i), SentBytes: int64(i) * 1000,
			Format: stream.Format{Segment: time.Second, Ladder: []int{8, 16}},
			Census: tracker.Census{Audience: 7, Reports: 7, States: [5]int{1: 1, 3: 6}, Layers: [9]int{1, 2, 4}},
		})
	}
	for path, want := range map[string]int{"/state": points, "/state?after=598000": 2} {
		var state struct{ Points []point }
		if err := json.NewDecoder(request(d, "GET", path, "none").Body).Decode(&state); err != nil || len(state.Points) != want {
			t.Fatalf("%s has %d points, %v", path, len(state.Points), err)
		}
		if p := state.Points[0]; p.Watched != 2*1000+4*2000 || p.Upload != 1000 {
			t.Errorf("got %+v", p)
		}
	}
	metrics := request(d, "GET", "/metrics", "none").Body.String()
	for _, want := range []string{`status{status="on_air"} 1`, `viewers{state="queued"} 1`, `viewers_by_layers{layers="2"} 4`, "played_bytes_per_second 14000", "saved_bytes_total 5.391e+06"} {
		if !strings.Contains(metrics, "\nlayermesh_"+want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func TestNothingIsClaimedWithoutFreshReports(t *testing.T) {
	d := New()
	for _, reports := range []int{5, 0} {
		d.Record(Snapshot{Format: stream.Format{Ladder: []int{8}}, Census: tracker.Census{Audience: 7, Layers: [9]int{1: 7}, Reports: reports}})
		metrics := request(d, "GET", "/metrics", "none").Body.String()
		watched := d.history[len(d.history)-1].watched(d.layout(d.latest))
		if played := !strings.Contains(metrics, "played_bytes_per_second 0\n"); played != (reports > 0) || played != (watched > 0) {
			t.Errorf("with %d reports, something is played: %v, and %v is watched", reports, played, watched)
		}
		for _, name := range []string{"base_on_time_ratio", "spare_capacity_ratio"} {
			if shown := strings.Contains(metrics, "\nlayermesh_"+name+" 0\n"); shown != (reports > 0) {
				t.Errorf("with %d reports, %s is shown: %v", reports, name, shown)
			}
		}
	}
}

func TestOnlyThePageCanPressItsButtons(t *testing.T) {
	pressed := 0
	d := New(Action{"Halftime", func() error { pressed++; return nil }})
	request(d, "POST", "/actions/0", "cross-site")
	request(d, "GET", "/actions/0", "same-origin")
	if w := request(d, "POST", "/actions/0", "same-origin"); w.Code != http.StatusOK || pressed != 1 {
		t.Fatalf("status %d after %d presses", w.Code, pressed)
	}
}

// The origin sends its one viewer every byte, a delay before that is played.
func TestNothingIsSavedOnAViewerThatTheOriginFeeds(t *testing.T) {
	const segments, delay = 20, 8
	format := stream.Format{Segment: time.Second, Delay: delay * time.Second, Ladder: []int{4000}}
	for _, c := range []struct{ viewers, stale int }{{1, 0}, {1, 7}, {3, 7}} { // a last report may be so many seconds old
		d := New()
		for i := range segments + 3*delay {
			census, made := tracker.Census{Audience: c.viewers, Reports: c.viewers}, min(i, segments)
			if i > delay && i <= segments+delay+c.stale {
				census.Layers[1] = c.viewers
			}
			d.Record(Snapshot{At: time.Duration(i+1) * time.Second, Format: format, Seq: uint32(made), Census: census, SentBytes: int64(made) * int64(format.Rate(1))})
		}
		if got, want := d.savedTotal()/format.Rate(1), float64((c.viewers-1)*segments); got != want {
			t.Errorf("%+v: %.0f segments were saved, want %.0f", c, got, want)
		}
	}
}

// origin stands in for one that is on air with three renditions, of 1, 3 and 6 kB a second.
type origin struct {
	*Dashboard
	Snapshot
	log *bytes.Buffer
}

func newOrigin() *origin {
	o := &origin{New(), Snapshot{
		Tag: "ours", Status: OnAir, Format: stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{8, 24, 48}},
		Census: watching(10),
	}, new(bytes.Buffer)}
	o.Log = slog.New(slog.NewTextHandler(o.log, nil))
	return o
}

// watching returns the census of viewers who all play every layer.
func watching(n int) tracker.Census {
	return tracker.Census{Audience: n, Reports: n, BaseOnTime: 1, States: [5]int{mesh.Playing: n}, Layers: [9]int{3: n}}
}

func (o *origin) tick() {
	if o.At += time.Second; o.Status == OnAir {
		o.Seq++
	}
	o.Record(o.Snapshot)
}

// pass lets seconds go by, which takes no time under synctest, and does some things in each.
func (o *origin) pass(seconds int, each ...func()) {
	for range seconds {
		time.Sleep(time.Second)
		for _, f := range each {
			f()
		}
		o.tick()
	}
}

func (o *origin) now() point { return o.history[len(o.history)-1] }

func (o *origin) wantMetrics(t *testing.T, lines ...string) {
	t.Helper()
	metrics := request(o.Dashboard, "GET", "/metrics", "none").Body.String()
	for _, line := range lines {
		if name, _, _ := strings.Cut(line, " "); !strings.Contains(metrics, "\nlayermesh_"+line+"\n") {
			t.Errorf("the metrics lack %s, and have %q", line, regexp.MustCompile(`\nlayermesh_`+regexp.QuoteMeta(name)+` .*`).FindString(metrics))
		}
	}
}

// want checks that the page, the metrics and the log all give just these causes, and returns the page's words.
func (o *origin) want(t *testing.T, level Level, causes ...Cause) (words string) {
	t.Helper()
	var state struct{ Verdict Verdict }
	if err := json.NewDecoder(request(o.Dashboard, "GET", "/state", "none").Body).Decode(&state); err != nil {
		t.Fatal(err)
	}
	var shown []Cause
	for _, f := range state.Verdict.Findings {
		shown, words = append(shown, f.Cause), words+f.Text+" "+f.Remedy+" "
		if !strings.Contains(o.log.String(), fmt.Sprintf("cause=%s remedy=%q", f.Cause, f.Remedy)) {
			t.Errorf("the log lacks %+v:\n%s", f, o.log)
		}
	}
	if state.Verdict.Level != level || !slices.Equal(shown, causes) {
		t.Fatalf("the verdict is %+v, want %s for %v", state.Verdict, level, causes)
	}
	o.wantMetrics(t, fmt.Sprintf(`verdict{level="%s"} 1`, level))
	for _, cause := range Causes {
		o.wantMetrics(t, fmt.Sprintf(`problem{cause="%s"} %d`, cause, oneIf(slices.Contains(causes, cause))))
	}
	return words
}

func wantWords(t *testing.T, said string, words ...string) {
	t.Helper()
	for _, w := range words {
		if !strings.Contains(said, w) {
			t.Errorf("%q is not in %q", w, said)
		}
	}
}

func TestAButtonSaysWhenItDidNothing(t *testing.T) {
	d := New(Action{"Halftime", func() error { return errors.New("under way") }})
	if w := request(d, "POST", "/actions/0", "same-origin"); w.Code != http.StatusConflict || w.Body.String() != "under way\n" {
		t.Errorf("status %d, %q", w.Code, w.Body)
	}
}

func TestOnlyTheRenditionThatIsShownIsSaved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.pass(60, func() { o.SentBytes += 15_000 })
		if p := o.now(); p.Watched != 60_000 || *p.Saved != 0.75 {
			t.Errorf("%v is watched, and %v of it saved", p.Watched, *p.Saved)
		}
		o.wantMetrics(t, "played_bytes_per_second 100000", "watched_bytes_per_second 60000", "saved_bytes_total 2.655e+06")
	})
}

func TestTheShareSavedDoesNotRiseAsTheFeedDies(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := newOrigin()
		o.pass(60, func() { o.SentBytes += 15_000 })
		for i := range 20 { // viewers play on, and report so for longer still
			if o.At += time.Second; i == 3 {
				o.Status = NoFeed
			}
			if o.Record(o.Snapshot); o.now().Saved != nil && (i >= 3 || *o.now().Saved > 0.75) {
				t.Fatalf("%d s after the last segment, %v is saved", i+1, *o.now().Saved)
			}
		}
	})
}

func TestTheTotalSavedOutlivesARestartButNotTheBroadcast(t *testing.T) {
	file := filepath.Join(t.TempDir(), "saved")
	run := func(tag string, seconds int) (first, last float64) {
		bubble.Test(t, func(t *testing.T) {
			o := newOrigin()
			o.Tag = tag
			keep := o.Keep(file)
			o.tick()
			first = o.savedTotal()
			go keep(t.Context())
			o.pass(seconds)
			time.Sleep(2 * Interval)
			o.mu.Lock()
			defer o.mu.Unlock()
			if last = o.savedTotal(); loadSavings(file).Most != last {
				t.Errorf("the counter is %v, and a crash would leave %v", last, loadSavings(file).Most)
			}
		})
		return first, last
	}
	_, before := run("ours", 10)
	if first, last := run("ours", 10); before != 600_000 || first != before || last != 2*before {
		t.Errorf("it was %v, and after a restart went from %v to %v", before, first, last)
	}
	if first, last := run("the next", 1); first != 0 || last != 60_000 {
		t.Errorf("in another broadcast it went from %v to %v", first, last)
	}
}
