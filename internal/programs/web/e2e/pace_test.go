//go:build browser

package e2e

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"

	"layermesh/internal/lab/known"
)

// script returns one of the page's modules as a plain script, to which a test gives what it imports.
func script(name string) string {
	return regexp.MustCompile(`(?m)^import .*|^export `).ReplaceAllString(string(must(os.ReadFile("../player/"+name))), "")
}

// computer runs the pace in virtual time, on a computer that usually takes so long to start its sound and to seek. In a first spell
// it is slow to start, and then to seek too. It returns the share of the time for which the video runs, long after that spell.
const computer = `({ length, lead, spell = 0, start = 0.08, seek = 0.03 }) => {
	const step = 0.01, end = spell + 30, counted = 20;
	let now = 0, at = 0, rate = 0, soughtAt = 0, movesAt = 0, next = 0, running = 0;
	const video = {
		paused: false, readyState: 4, HAVE_CURRENT_DATA: 2,
		get seeking() { return now < soughtAt; },
		get currentTime() { return at; },
		set currentTime(to) { [at, soughtAt] = [to, now + (now > 2 && now < spell ? 3 : seek)]; },
		get playbackRate() { return rate; },
		set playbackRate(to) { [movesAt, rate] = [rate ? movesAt : now + (now < spell ? 0.35 : start), to]; },
	};
	const pace = new Pace(video), all = Array.from({ length: end / length + 5 }, (_, i) => ({ start: 2 + i * length, due: lead + i * length, length }));
	for (; now < end; now += step) {
		if (now >= movesAt && !video.seeking && !(now > 3 && now < spell)) at += rate * step;
		if (now >= next) next = now + pace.steer(now, all.filter((s) => s.due - lead <= now && now < s.due + length + LATE));
		if (now > end - counted && pace.running) running += step;
	}
	return running / counted;
}`

// wantRunning checks that the video runs on a computer with such traits, whether segments of that length come promptly or not.
func (b tab) wantRunning(length float64, traits string) {
	b.Helper()
	for _, lead := range []float64{0.24, 0.38} {
		model := fmt.Sprintf("{ length: %v, lead: %v, %s }", length, lead, traits)
		if share := eval[float64](b, fmt.Sprintf("{ %s; (%s)(%s) }", script("pace.js"), computer, model)); share < 0.99 {
			b.Errorf("with %s, it runs %.0f%% of the time", model, 100*share)
		}
	}
}

func TestThePictureReturnsAfterABadSpell(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, length := range []float64{0.2, 0.5, 1, 2} {
		for _, spell := range []int{2, 8, 15} {
			b.wantRunning(length, fmt.Sprint("spell: ", spell))
		}
	}
}

func TestThereIsAPictureThoughSoundIsSlowToStart(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, start := range []float64{0.3, 0.4, 0.45, 0.5, 0.6, 0.7, 0.8} {
		b.wantRunning(1, fmt.Sprint("start: ", start))
	}
	b.wantRunning(2, "start: 1.5")
}

func TestThereIsAPictureThoughEverySeekIsSlow(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, length := range []float64{1, 2} {
		for _, seek := range []float64{0.2, 0.3, 0.4, 0.5, 0.6} {
			b.wantRunning(length, fmt.Sprint("seek: ", seek))
		}
	}
}

func TestThereIsAPictureThoughStartingTakesAWholeSegment(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "screen-10", `it runs \d% of the time`) {
		return
	}
	b := newVisitor(t)
	b.wantRunning(1, "start: 1")
	b.wantRunning(1, "seek: 1")
	b.wantRunning(0.2, "start: 0.4")
}

// forgetting hands a screen segments in virtual time, each just before the last has been played.
// It returns, for each, how many of the earlier ones the video still holds once it has made room.
const forgetting = `async (length) => {
	let time = 0, held = [];
	const now = () => time, setTimeout = () => {}, clearTimeout = () => {};
	class Captions { async add() {} forget() {} }
	class Source {
		lanes = {};
		async append(tracks, shift) { held.push(shift); }
		// As in a browser, a segment goes whole with its key picture.
		async forget(before) { held = held.filter((start) => start >= before); }
	}
	%s
	const video = { addEventListener() {}, async play() {}, buffered: { get length() { return held.length; }, start: () => held[0] } };
	const screen = new Screen(video, () => {}), track = { samples: [{ start: 0, end: length }] }, kept = [];
	for (let i = 0; i < 40; i++, time += length) {
		screen.add({ layers: 1, due: time + 0.4 }, { video: track, sound: track });
		await new Promise((done) => globalThis.setTimeout(done));
		kept.push(held.length - 1);
	}
	return kept;
}`

func TestMakingRoomSparesTheSegmentThatIsPlaying(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	model := fmt.Sprintf(forgetting, script("pace.js")+script("screen.js"))
	for _, length := range []float64{1, 6, 10, 12, 30, 60} {
		eval[any](b, fmt.Sprintf("window.kept = null, (%s)(%v).then((all) => (kept = all)), 0", model, length))
		b.until("kept")
		kept := eval[[]int](b, "kept")
		if slices.Contains(kept[1:], 0) || float64(slices.Max(kept)-2)*length > 20 {
			t.Errorf("of segments of %v s, it kept so many before the newest: %v", length, kept)
		}
	}
}
