//go:build browser

package e2e

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// olderNumber returns that of the segment that a replay asks for at an address, or 0.
func olderNumber(address string) (seq int) {
	if strings.Contains(address, "/past/") {
		fmt.Sscanf(path.Base(address), "%d", &seq)
	}
	return seq
}

// The second and third segments are wrong, the fifth meets an outage, and from the seventh there is a long hole with one segment in it.
func TestAReplayLeavesOutNothingThatAServerHas(t *testing.T) {
	var failures atomic.Int32
	o := behindACDN(t, "base", func(name string, body []byte) int {
		switch seq := olderNumber(name); {
		case seq == 3:
			body[len(body)-1]++
		case seq == 5 && failures.Add(1) <= 6:
			return http.StatusBadGateway
		case seq >= 7 && seq <= 21 && seq != 18:
			return http.StatusNotFound
		}
		return 0
	})
	o.awaitMade(30)
	b := rewinder(newTab(t), o.link)
	b.until("reported.some((s) => s.layers) && player.rewindable > 23")
	eval[any](b, "player.behind = Infinity, 0")
	if got := b.awaitReplayed(7); !slices.Equal(got, []string{"1:1", "4:1", "5:1", "6:1", "18:1", "22:1", "23:1"}) {
		t.Errorf("it replayed %v", got)
	}
}

func TestAWrongReachDoesNotMoveTheLivePicture(t *testing.T) {
	_, b := lateBehindACDN(t, "base", func(name string, body []byte) {
		if strings.HasSuffix(name, "/past/reach") {
			body[5] ^= 1
		}
	})
	b.insist("player.rewindable < 1000")
	eval[any](b, "player.behind = 5, 0")
	b.awaitReplayed(2)
}

func TestAFanWhoResumesInAnOutageMissesNothing(t *testing.T) {
	var down atomic.Bool
	o := behindACDN(t, "base", func(name string, _ []byte) int {
		if down.Load() && strings.Contains(name, "/past/") {
			return http.StatusBadGateway
		}
		return 0
	})
	down.Store(true)
	b := rewinder(newVisitor(t), o.link)
	b.watch(2)
	b.press("stage", "k")
	b.until(`document.body.dataset.reason == "resting"`)
	b.until("player.behind > 15")
	o.awaitMade(len(o.dueTimes()) + 3)
	b.press("stage", "k")
	b.until(`heading.textContent.includes("earlier video is not reaching you")`)
	down.Store(false)
	b.until("replayed.length > 16")
	b.insist("replayed.every((s, i) => s.seq == replayed[0].seq + i)")
}

func TestRewindingStopsAtTheStartOfTheMatchOnTheScreen(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "DELAY_MS=3000")
	o.match("start", "First")
	o.playClip()
	b := rewinder(newTab(t), o.link)
	b.watch(2)
	o.match("end")
	b.until("player.ended")
	b.insist("player.rewindable > 2")
	last := eval[int](b, "handed.at(-1).Seq")
	o.match("start", "Second")
	b.until(`player.programme.title == "Second"`)
	b.watch(4)
	eval[any](b, "player.behind = Infinity, 0")
	b.until("replayed.length")
	b.insist(fmt.Sprint("replayed[0].seq > ", last))
}

func TestAPageThatRestedPlaysTheNextBroadcastAtTheBareAddress(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4, "PAGE=", "DELAY_MS=3000")
	held := o.playClip()
	b := overhear(t, o.link.Trackers[0], `localStorage["layermesh.sharing"] = -1;`)
	b.watch(7)
	b.press("stage", "k")
	b.until(`document.body.dataset.reason == "resting"`)
	held.Store(true)
	o.kill()
	o.args = append(o.args, "--new", "--name", "second")
	o.start()
	b.press("stage", "l")
	b.until(`player.name == "second" && player.rewindable < 3`)
	o.playClip()
	b.until("!player.paused && video.played.length && video.played.end(0) > video.played.start(0) + 1")
}

func TestAReplayShowsTheBaseOfWhatItsDecoderRefuses(t *testing.T) {
	t.Parallel()
	_, b := filmSpoilt(t, "(s.layers > 1 ? [s.top] : [])")
	b.awaitSegments(12)
	eval[any](b, `window.replayed = [], player.addEventListener("layermesh:replayed", (e) => replayed.push(e.detail)), player.behind = 8, 0`)
	b.awaitReplayed(4)
	b.insist("player.behind > 4 && replayed.every((s) => s.layers == 1)")
}
