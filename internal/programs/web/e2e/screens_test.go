//go:build browser

package e2e

import (
	"fmt"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
)

// Eight are joining, as at halftime, and the origin sends half as much again as is watched.
func TestAPhonesFirstScreenHasTheAudienceAndItsQuality(t *testing.T) {
	t.Parallel()
	d := dashboard.New()
	for i := range 10 {
		d.Record(dashboard.Snapshot{
			At: time.Duration(i+1) * time.Second, Name: "2027-03-06-bxefvswo", Status: dashboard.OnAir, Seq: uint32(i + 1), SentBytes: int64(i) * 525_000,
			Format: stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 500, 700, 1000, 1400}}, Programme: new(programme.Programme), UploadLimit: 7.5e6,
			Census: tracker.Census{Audience: 10, Reports: 2, BaseOnTime: 1, States: [5]int{mesh.Joining: 8, mesh.Playing: 2}, Layers: [9]int{0: 8, 5: 2}},
		})
	}
	server := httptest.NewServer(d)
	t.Cleanup(server.Close)
	b := newTab(t)
	b.before(`window.$ = (selector) => document.querySelector(selector)`)
	b.bePhone(320, 568)
	b.do(chromedp.Navigate(server.URL))
	b.until(`$("#audience b").textContent == "10" && $("#plan").checkVisibility()`)
	b.insist(`["#audience", "#base", "#layers"].every((id) => $(id).getBoundingClientRect().bottom <= 568)`, `document.documentElement.scrollWidth <= 320`,
		`$("#dark b").textContent == "8" && $("#dark p").textContent == "8 joining"`, `$("#facts").textContent.endsWith("at least 8 s behind live")`,
		`$("#saved b").textContent == "−50.0%" && $("#saved p").textContent.includes("lost so far")`)
	b.photograph("dashboard-320")
	b.do(chromedp.EmulateViewport(1280, 900))
	b.photograph("dashboard-desktop")
}

func TestADoubleTapOnTheHiddenTimelineOnlyShowsIt(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClip()
	b := onAPhone(t, o, 320, 568)
	b.until(buttonsGone + ` && !node("timeline").hidden`)
	eval[any](b, `window.moves = 0; window.lifts = 0; node("seek").addEventListener("input", () => moves++); addEventListener("touchend", () => lifts++, true)`)
	x, y := b.middle("seek")
	began := time.Now()
	// Each touch carries its own time, so a slow machine changes nothing.
	tap := func(after time.Duration) {
		at, lifts := input.TimeSinceEpoch(float64(began.Add(after).UnixMilli())/1000), eval[int](b, "lifts")
		must(chromedp.Call(b.ctx, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchStart", TouchPoints: []*input.TouchPoint{{X: x / 2, Y: y}}, Timestamp: at}))
		must(chromedp.Call(b.ctx, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: "touchEnd", TouchPoints: []*input.TouchPoint{}, Timestamp: at}))
		b.until(fmt.Sprint(`node("stage").matches(".awake") && lifts > `, lifts))
	}
	tap(0)
	tap(200 * time.Millisecond)
	b.insist("!moves && !player.behind")
	eval[any](b, "player.pause()") // which keeps the buttons there
	tap(time.Second)
	b.until("moves")
}

func TestUnmutingAfterADragToSilenceGivesTheEarlierVolume(t *testing.T) {
	t.Parallel()
	b := overhear(t, startOrigin(t, small, 2).link.String(), onScreen)
	b.until("player?.stats")
	eval[any](b, `for (const drag of [[0.8, 0.6], [0.4, 0.05, 0]]) {
		for (const to of drag) (node("volume").value = to), node("volume").dispatchEvent(new Event("input"));
		node("volume").dispatchEvent(new Event("change"));
	}`)
	b.insist(`player.muted && localStorage["layermesh.volume"] == 0.6`, `(node("mute").click(), player.volume == 0.6 && !player.muted)`)
}

func TestWarningsReplaceEachOtherAndLeaveTheWayBackToLive(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.playClip()
	b := newVisitor(t)
	b.before(boxes + refusesToShare)
	b.bePhone(320, 568)
	b.do(chromedp.Navigate(o.link.String()))
	b.until("events.segment.some((s) => s.layers)")
	// The tab is made to miss one segment, and then two.
	eval[any](b, `player.style.height = "auto"; {
		const { play } = layermeshHost, from = events.segment.at(-1).seq + 2;
		layermeshHost.play = (s) => play([1, 3, 4].includes(s.seq - from) ? { seq: s.seq, layers: 0 } : s);
		window.from = from;
	}`)
	b.until("events.segment.at(-1).seq > from + 6")
	eval[any](b, "player.behind = events.segment.at(-1).seq - from + 1.5")
	b.until(`text("warning").includes("2 s of video")`)
	b.insist(`text("warning").match(/left out/g).length == 1`, `box("live").bottom <= box("warning").top && inSight("live")`)
	b.photograph("warning-320")
}

// remembering hands a tab with no server the segments from 1 to 60, but for a gap. It is told of the matches' ends by a function.
// It returns the first position within reach, and then where each press of Back leads.
const remembering = `async ([gapStart, gapEnd], matches, presses) => {
	const now = () => 0;
	class Replay {
		constructor(video, past, captions, from) { Object.assign(this, { position: from, seq: Math.floor(from) }); }
		stop() {}
	}
	%s
	let seq;
	const peer = { aired: () => seq, showing: () => ({ matches: matches(seq) }), recall: { reach: (done) => done(null) } };
	const rewind = new Rewind({ video: { addEventListener() {}, readyState: 4 }, lend() {} }, { peer: () => peer, changed() {} });
	for (seq = 1; seq <= 60; seq++) {
		if (seq < gapStart || seq >= gapEnd) rewind.add({ seq, due: 0, layers: 1, base: [], top: [] }, { video: { samples: [{ start: 0, end: 1 }] } });
	}
	seq = 60;
	await rewind.past.look();
	const places = [60 - rewind.furthest];
	while (presses--) await rewind.seek(rewind.behind + 10), places.push(rewind.seq);
	return places;
}`

func TestGoingBackStepsOverAGapAndReachesTheStartOfTheMatch(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	model := fmt.Sprintf(remembering, script("recent.js")+script("past.js")+script("rewind.js"))
	for given, want := range map[string]string{
		"[39, 55], () => [], 4": "[1 34 24 14 4]",
		"[50, 51], () => [], 2": "[1 50 40]",
		"[0, 0], (seq) => [{ id: 1, last: 20 }, { id: 2, last: seq > 55 ? Math.min(seq + 1, 60) : 0 }], 0": "[21]", // its end is moved as its last pictures come
	} {
		eval[any](b, fmt.Sprintf("window.places = null, (%s)(%s).then((all) => (places = all)), 0", model, given))
		b.until("places")
		if got := fmt.Sprint(eval[[]int](b, "places")); got != want {
			t.Errorf("%s: %s, want %s", given, got, want)
		}
	}
}
