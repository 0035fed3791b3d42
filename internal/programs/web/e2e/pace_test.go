//go:build browser

package e2e

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
)

// script returns one of the page's modules as a plain script, to which a test gives what it imports.
func script(name string) string {
	return regexp.MustCompile(`(?m)^import .*|^export `).ReplaceAllString(string(must(os.ReadFile("../player/"+name))), "")
}

// computer runs the pace in virtual time, on a computer that usually takes so long to start its sound and to seek. In a first spell
// it is slow to start, and then to seek too. Its headphones may take the sound a standing time ahead, and stop when there is none.
// As in Chromium, the time that the video tells runs ahead by up to a buffer of sound while it waits for that to be heard.
// It tells the page of each picture, which lasts a frame, unless the page is unseen.
// It may falter for so long every so often, from some time on, and its page may doze for so long each second.
// Segments come by the lead that the pace asks for, up to the most that is given, but are held up on the way. Of every 20, so many may be
// skipped. The page can hide the picture, which takes it a frame, unless that has popped out into a window of its own. It returns the share of the
// time for which the video runs in view, long after that spell, and the most by which it ever showed a picture late, and early.
// It also returns for how long the video had next to nothing in hand, when it first moved, for how long it stood still after that,
// and how early it was at the end. The first segment comes so long before it is due. With lastMoment, every fourth comes only
// that long before, and Lost counts the segments of which no picture was shown.
const computer = `({ length, heldUp, first = LEAD, delay = 8, spell = 0, learning = 10, standing = 0, buffer = 0, falters = 0, every = 8, from = 0, dozes = 0, mostLead = 2, lastMoment = 0, skips = 0, popped = false, unseen = false, frame = 1 / 30, start = standing + 0.08, seek = 0.03 }) => {
	const step = 0.01, counted = 20, end = spell + learning + counted;
	let now = 0, at = 0, rate = 0, soughtAt = 0, movesAt = 0, next = 0, running = 0, dry = 0, handed = 0, come = 0, latest = 0, earliest = 0, cue = 0, releasedAt = 0;
	let sought = false, hiddenFrom = Infinity, onScreen = -Infinity, wasHidden = false; // onScreen is when the video's picture is due
	let moved = Infinity, stopped = 0;
	const awaiting = [], shown = new Set();
	const video = {
		requestVideoFrameCallback: (call) => awaiting.push(call), cancelVideoFrameCallback: () => (awaiting.length = 0),
		paused: false, readyState: 4, HAVE_CURRENT_DATA: 2,
		get seeking() { return now < soughtAt; },
		get currentTime() { return Math.max(at, rate && cue + Math.min(now - releasedAt, buffer)); },
		set currentTime(to) { [at, cue, sought, soughtAt] = [to, to, true, now + (now > 2 && now < spell ? 3 : seek)]; },
		get playbackRate() { return rate; },
		set playbackRate(to) {
			if (!rate) [releasedAt, movesAt] = [now, now + (now < spell ? 0.35 : start)];
			rate = to;
		},
	};
	const pace = new Pace(video, () => (soughtAt = Infinity), (hide) => (hiddenFrom = hide && !popped ? now + 0.035 : Infinity));
	const all = Array.from({ length: end / length + 15 }, (_, i) => ({ start: 2 + i * length, due: first - heldUp + (i + skips * Math.floor(i / (20 - skips))) * length, length, frame, delay }));
	const feed = () => { // as the screen does
		while (come < handed && pace.takes(now, all[come])) pace.makeWay(now, all[come++]), (next = now);
	};
	const early = () => {
		if (lastMoment && handed % 4 == 3) return lastMoment - heldUp;
		return (handed || first == LEAD ? Math.min(pace.lead(length), mostLead) : first + step) - heldUp;
	};
	for (; now < end; now += step) {
		while (all[handed].due - early() <= now) handed++, (next = now), feed();
		const moves = rate && now >= movesAt && !video.seeking && !(now > 3 && now < spell) && (now < from || now % every >= falters) && at + standing < all[come].start;
		const shows = moves || (sought && !video.seeking), hidden = now >= hiddenFrom;
		sought &&= video.seeking;
		const own = all.findLast((s, i) => i < come && s.start <= at);
		if (shows) onScreen = own.due + at - own.start;
		if (moves && !hidden) shown.add(own);
		if (shows && !unseen) for (const call of awaiting.splice(0)) call(0, { mediaTime: Math.floor(at / frame) * frame });
		if (shows || (wasHidden && !hidden)) latest = Math.max(latest, now - onScreen);
		if (!(wasHidden = hidden)) earliest = Math.max(earliest, onScreen - now);
		if (moves) [at, moved] = [at + rate * step, Math.min(moved, now)];
		else if (now > moved) stopped += step;
		if (now > end - counted && at >= all[come].start - 0.1) dry += step;
		if (now >= next && now % 1 <= 1 - dozes) (next = now + pace.steer(now, all.slice(0, come).filter((s) => now < s.due + length + LATE))), feed();
		if (now > end - counted && pace.running && !hidden) running += step;
	}
	const lost = all.filter((s) => s.due > end - counted && s.due < end - length && !shown.has(s));
	return { Lost: lost.length, Share: running / counted, Latest: latest, Earliest: earliest, Dry: dry, Moved: Math.min(moved, end), Stopped: stopped, EarlyAtLast: onScreen - now };
}`

type outcome struct{ Lost, Share, Latest, Earliest, Dry, Moved, Stopped, EarlyAtLast float64 }

// runComputer returns what comes of a computer with such traits, whether segments of that length come promptly or not.
func (b tab) runComputer(length float64, traits string) map[string]outcome {
	outcomes := map[string]outcome{}
	for _, heldUp := range []float64{0.16, 0.02} {
		model := fmt.Sprintf("{ length: %v, heldUp: %v, %s }", length, heldUp, traits)
		outcomes[model] = eval[outcome](b, fmt.Sprintf("{ %s; (%s)(%s) }", script("pace.js"), computer, model))
	}
	return outcomes
}

// wantRunning checks that the video runs there, and never late.
func (b tab) wantRunning(length float64, traits string) {
	b.Helper()
	for model, got := range b.runComputer(length, traits) {
		if got.Share < 0.99 || got.Latest > mostLate {
			b.Errorf("with %s, it runs %.0f%% of the time, and up to %.2f s late", model, 100*got.Share, got.Latest)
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
	b := newVisitor(t)
	b.wantRunning(1, "start: 1")
	b.wantRunning(1, "seek: 1")
	b.wantRunning(0.2, "start: 0.4")
}

func TestThereIsAPictureOnEveryMixOfSlowSoundAndSlowSeeks(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, length := range []float64{0.2, 0.5, 1, 2, 6} {
		for _, start := range []float64{0.05, 0.15, 0.35, 0.65, 1} {
			for _, seek := range []float64{0.03, 0.25, 0.7} {
				b.wantRunning(length, fmt.Sprintf("start: %v, seek: %v, learning: 20", start, seek))
			}
		}
	}
}

func TestAComputerThatFaltersOftenIsNotStoppedEachTime(t *testing.T) {
	t.Parallel()
	newVisitor(t).wantRunning(1, "falters: 0.12, seek: 0.1")
}

func TestABusyComputerIsNotStoppedByLongOrFrequentLostMoments(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	b.wantRunning(1, "dozes: 0.12, falters: 0.45, from: 5, seek: 0.3")
	b.wantRunning(1, "falters: 0.2, every: 2, seek: 0.3, learning: 20")
}

func TestAComputerThatLosesNearlyHalfASecondWithoutWarningLearnsNotToStop(t *testing.T) {
	t.Parallel()
	newVisitor(t).wantRunning(1, "falters: 0.45, seek: 0.3, learning: 80")
}

func TestAPageThatIsKeptWaitingKeepsEarlierBeforeItsVideoFirstFalters(t *testing.T) {
	t.Parallel()
	newVisitor(t).wantRunning(1, "dozes: 0.12, falters: 0.3, from: 16")
}

func TestABusyComputerKeepsNoEarlierThanItsSegmentsAllow(t *testing.T) {
	t.Parallel()
	for model, got := range newVisitor(t).runComputer(1, "dozes: 0.12, mostLead: 0.5") {
		if got.Dry > 0 || got.Share < 0.99 {
			t.Errorf("with %s, it gave %+.2f", model, got)
		}
	}
}

func TestABusyComputerShowsASegmentThatComesAtTheLastMoment(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, traits := range []string{"", "dozes: 0.12", "dozes: 0.12, start: 0.15, seek: 0.1", "dozes: 0.2, start: 0.2, seek: 0.2"} {
		for model, got := range b.runComputer(1, "lastMoment: 0.03, "+traits) {
			if got.Lost > 0 || got.Latest > mostLate {
				t.Errorf("with %s, it gave %+.2f", model, got)
			}
		}
	}
}

func TestThereIsAPictureThoughHeadphonesHoldTheSoundAllTheWhile(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, length := range []float64{0.2, 1, 2} {
		for _, standing := range []float64{0.2, 0.3, 0.5, 0.8, 1.2} {
			b.wantRunning(length, fmt.Sprint("buffer: 0.03, standing: ", standing))
		}
		b.wantRunning(length, "buffer: 0.35, standing: 0.7")
	}
}

func TestNoPictureIsLateThoughTheTimeThatTheVideoTellsRunsAhead(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, buffer := range []float64{0.15, 0.25, 0.35, 0.6} {
		for _, standing := range []float64{0.15, 0.3, 0.7} {
			b.wantRunning(1, fmt.Sprintf("buffer: %v, standing: %v", buffer, standing))
		}
	}
}

func TestTheVideoRunsThoughItsPicturesAreFewOrUnseen(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, traits := range []string{"frame: 1", "frame: 0.2", "unseen: true", "frame: 0.2, start: 0.4"} {
		b.wantRunning(1, traits)
	}
}

func TestNoPictureIsOverASegmentEarly(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, traits := range []string{"", "start: 0.3", "start: 0.6", "seek: 0.5", "seek: 1", "spell: 8"} {
		b.wantNoneEarly(1, traits)
		b.wantNoneEarly(2, traits)
	}
}

func TestNoStillIsOverASegmentEarlyThoughSegmentsAreShortOrSoundIsSlow(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, length := range []float64{0.2, 0.5, 1} {
		for _, traits := range []string{"", "start: 0.4", "start: 1", "seek: 0.7", "start: 1, seek: 0.25", "buffer: 0.03, standing: 1.2", "spell: 8", "spell: 15"} {
			b.wantNoneEarly(length, traits)
		}
	}
}

func TestTheVideoDoesNotRunOnEarlyAcrossASkip(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	b.wantNoneEarly(0.2, "skips: 1, popped: true")
	b.wantNoneEarly(0.2, "skips: 2, start: 0.4")
	b.wantNoneEarly(1, "skips: 1, start: 1")
}

func TestAPageThatIsKeptWaitingDoesNotRunOnEarlyAcrossASkip(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, length := range []float64{0.2, 0.25, 0.4} {
		for _, traits := range []string{"dozes: 0.12, skips: 1", "dozes: 0.2, skips: 1", "dozes: 0.2, skips: 3"} {
			b.wantNoneEarly(length, traits)
		}
	}
}

// Such a segment may come just as the video has run dry.
func TestNoPictureIsEarlyOrLateWheneverTheSegmentAfterASkipComes(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, length := range []float64{0.2, 0.5, 1} {
		for _, skips := range []int{1, 2, 4} {
			for _, traits := range []string{"", "spell: 8", "start: 0.2, seek: 0.25", "start: 0.4, spell: 8", "start: 0.7, spell: 8"} {
				for model, got := range b.runComputer(length, fmt.Sprintf("skips: %d, %s", skips, traits)) {
					if got.Earliest > length || got.Latest > mostLate || got.Share < 0.5 {
						b.Errorf("with %s, it gave %+.2f", model, got)
					}
				}
			}
		}
	}
}

func TestAQuickComputerNeedHideNoStillThoughSegmentsAreShort(t *testing.T) {
	t.Parallel()
	newVisitor(t).wantNoneEarly(0.2, "popped: true")
}

// A video shows the picture that it will start from, and must be let go as long before that is due as its sound takes to start.
// No page can hide it in picture-in-picture.
func TestAStillInPictureInPictureIsEarlyByLittleMoreThanSeekingAndStartingTake(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, start := range []float64{1, 1.2, 1.5} {
		for model, got := range b.runComputer(1, fmt.Sprintf("start: %v, popped: true, learning: 20", start)) {
			if got.Earliest > start+0.3 || got.Share < 0.99 || got.Latest > mostLate {
				b.Errorf("with %s, it gave %+.2f", model, got)
			}
		}
	}
}

func (b tab) wantNoneEarly(length float64, traits string) {
	b.Helper()
	for model, got := range b.runComputer(length, traits) {
		if got.Earliest > length {
			b.Errorf("with %s, a picture was %.2f s early", model, got.Earliest)
		}
	}
}

// forgetting hands a screen segments in virtual time, each just before the last has been played.
// It returns, for each, how many of the earlier ones the video still holds once it has made room.
const forgetting = `async (length) => {
	let time = 0, held = [];
	const now = () => time, setTimeout = () => {}, clearTimeout = () => {};
	class Captions { async add() {} forget() {} }
	class Source {
		lanes = {};
		takes() { return true; }
		park() {}
		async append(segment, tracks, shift) { held.push(shift); }
		// As in a browser, a segment goes whole with its key picture.
		async forget(before) { held = held.filter((start) => start >= before); }
	}
	%s
	const video = { addEventListener() {}, async play() {}, buffered: { get length() { return held.length; }, start: () => held[0] } };
	const screen = new Screen(video, () => {}, null, () => {}), track = { samples: [{ start: 0, end: length }] }, kept = [];
	for (let i = 0; i < 40; i++, time += length) {
		screen.add({ layers: 1, due: time + 0.4 }, { video: track, lowest: track, sound: track });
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

// withholding hands a screen two short segments at once, with a skip between them.
// It returns how many are in the video then, and at a look once the first is over.
const withholding = `async () => {
	let time = 0, appended = 0, look;
	const now = () => time, setTimeout = (f) => (look = f), clearTimeout = () => {};
	class Captions { async add() {} }
	class Source {
		lanes = {};
		takes() { return true; }
		async append() { appended++; }
	}
	%s
	const video = { paused: true, addEventListener() {}, buffered: { length: 1, start: () => 2 } };
	const screen = new Screen(video, () => {}, null, () => {}), track = { samples: [{ start: 0, end: 0.25 }] };
	const count = () => new Promise((done) => globalThis.setTimeout(() => done(appended)));
	for (const due of [0.4, 0.9]) screen.add({ layers: 1, due }, { video: track, lowest: track, sound: track });
	const atOnce = await count();
	(time = 0.65), look();
	return [atOnce, await count()];
}`

func TestTheSegmentAfterASkipIsKeptOutOfTheVideoUntilTheLastIsOver(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	eval[any](b, fmt.Sprintf("(%s)().then((all) => (window.counts = all)), 0", fmt.Sprintf(withholding, script("pace.js")+script("screen.js"))))
	if b.until("window.counts"); !slices.Equal(eval[[]int](b, "counts"), []int{1, 2}) {
		t.Error("the video held", eval[[]int](b, "counts"))
	}
}

func TestAFirstPictureMovesAtOnceAndEasesIntoTheTimetableWithNoStop(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	for _, first := range []float64{0.05, 0.3, 0.6, 0.9} {
		for _, traits := range []string{"", "start: 0.01", "start: 0.15, seek: 0.1"} {
			model := fmt.Sprintf("{ length: 1, heldUp: 0.02, delay: 8, learning: 20, first: %v, %s }", first, traits)
			got := eval[outcome](b, fmt.Sprintf("{ %s; (%s)(%s) }", script("pace.js"), computer, model))
			if got.Moved > 0.3 || got.Stopped > 0 || got.Earliest > 1 || got.Latest > mostLate || got.EarlyAtLast > 0.07 {
				t.Errorf("with %s, it gave %+.2f", model, got)
			}
		}
	}
}

func TestAHeadStartLeavesTimeToFetchAtAShortDelay(t *testing.T) {
	t.Parallel()
	for model, got := range newVisitor(t).runComputer(1, "delay: 3, mostLead: 0.75, first: 0.75") {
		if got.Stopped > 0 || got.Latest > mostLate {
			t.Errorf("with %s, it gave %+.2f", model, got)
		}
	}
}
