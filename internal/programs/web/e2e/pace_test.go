//go:build browser

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
)

// badSpell runs the pace in virtual time, on a computer that for some seconds is slow to start its sound, and then to seek
// too. It returns the share of the time for which the video runs, once that computer has long been well again.
const badSpell = `(length, lead, spell) => {
	const step = 0.01, end = spell + 30, counted = 20;
	let now = 0, at = 0, rate = 0, soughtAt = 0, movesAt = 0, next = 0, running = 0;
	const video = {
		paused: false, readyState: 4, HAVE_CURRENT_DATA: 2,
		get seeking() { return now < soughtAt; },
		get currentTime() { return at; },
		set currentTime(to) { [at, soughtAt] = [to, now + (now > 2 && now < spell ? 3 : 0.03)]; },
		get playbackRate() { return rate; },
		set playbackRate(to) { [movesAt, rate] = [rate ? movesAt : now + (now < spell ? 0.35 : 0.08), to]; },
	};
	const pace = new Pace(video), all = Array.from({ length: end / length + 5 }, (_, i) => ({ start: 2 + i * length, due: lead + i * length, length }));
	for (; now < end; now += step) {
		if (now >= movesAt && !video.seeking && !(now > 3 && now < spell)) at += rate * step;
		if (now >= next) next = now + pace.steer(now, all.filter((s) => s.due - lead <= now && now < s.due + length + LATE));
		if (now > end - counted && pace.running) running += step;
	}
	return running / counted;
}`

func TestThePictureReturnsAfterABadSpell(t *testing.T) {
	t.Parallel()
	b := newVisitor(t)
	pace := strings.ReplaceAll(string(must(os.ReadFile("../player/pace.js"))), "export ", "")
	for _, length := range []float64{0.2, 0.5, 1, 2} {
		for _, lead := range []float64{0.24, 0.38} {
			for _, spell := range []int{2, 8, 15} {
				if share := eval[float64](b, fmt.Sprintf("{ %s; (%s)(%v, %v, %v) }", pace, badSpell, length, lead, spell)); share < 0.99 {
					t.Errorf("with segments of %v s that come %v s ahead, it runs %.0f%% of the time after a spell of %d s", length, lead, 100*share, spell)
				}
			}
		}
	}
}
