//go:build browser

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// unruly is a title that would be noticed if any page took it for markup.
const unruly = `<img src=x onerror=alert(1)> Köln & "Leeds"`

// match runs `layermesh match` against an origin.
func (o *origin) match(args ...string) string {
	o.t.Helper()
	out, err := exec.Command(layermesh, append([]string{"match", "--data", filepath.Dir(o.token), "--origin", o.admin}, args...)...).CombinedOutput()
	if err != nil {
		o.t.Fatalf("match %s: %v: %s", args, err, out)
	}
	return string(out)
}

// order presses one of a match's buttons on the dashboard, and says yes to its question.
func (b tab) order(button, title string) {
	b.Helper()
	find := fmt.Sprintf(`[...document.querySelectorAll("button")].find((b) => b.ariaLabel == %q)`, button+": "+title)
	b.until(find)
	eval[any](b, "confirm = () => true; "+find+".click()")
}

// awaitPreview waits for the dashboard's picture to move, under a heading.
func (b tab) awaitPreview(heading string) {
	b.Helper()
	const frames = `document.querySelector("#monitor video").getVideoPlaybackQuality().totalVideoFrames`
	b.until(fmt.Sprintf(`document.querySelector("#monitor h2").textContent == %q && document.querySelector("#monitor video").checkVisibility()`, heading))
	eval[any](b, `monitor.scrollIntoView(), 0`) // a browser leaves a video that is out of sight
	b.until(fmt.Sprint(frames, " > ", eval[int](b, frames)+25))
}

// coverFits is true if all that covers the picture can be read.
const coverFits = `[...player.shadowRoot.querySelectorAll("#cover p")].filter((p) => p.checkVisibility()).every((p) => {
	const own = p.getBoundingClientRect(), room = video.getBoundingClientRect();
	return own.top >= room.top && own.bottom <= room.bottom && own.left >= room.left && own.right <= room.right;
})`

func TestAMatchIsRunFromTheDashboardAndWatchedAtTheBareAddress(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 6, "PAGE=", "DELAY_MS=3000")
	desk := openDashboard(t, o)
	desk.until(`document.querySelector("#unplanned").checkVisibility()`)
	const schedule = `title.value = %q; planned.valueAsNumber = %d - 60000 * new Date().getTimezoneOffset(); submit.click()`
	kickOff := time.Now().Truncate(time.Minute).Add(30 * time.Minute)
	eval[any](desk, fmt.Sprintf(schedule, unruly, kickOff.Add(-24*time.Hour).UnixMilli()))
	desk.until(`refusal.textContent.startsWith("That start time has passed")`)
	eval[any](desk, fmt.Sprintf(schedule, unruly, kickOff.UnixMilli()))
	desk.untilVerdict("idle", "No match is live")
	o.playClip()

	fan := newLoneTab(t).agreed().overhear(o.link.Trackers[0], `window.endings = 0; addEventListener("ended", (e) => e.target == player && endings++, true);`)
	const counted = `player.shadowRoot.getElementById("countdown").textContent.split(":").reduce((m, s) => 60 * m + +s)`
	fan.until(fmt.Sprintf(`heading?.textContent == %q && Math.abs(%s - (%d - Date.now() / 1000)) < 3`, unruly, counted, kickOff.Unix()))
	fan.photographBoth("scheduled")
	desk.awaitPreview("From the encoder, not going out")
	desk.photograph("dashboard-scheduled")
	fan.until(`player.stats.parents > 0`)
	fan.insist(`player.stats.received == 0 && player.state == "off_air" && player.programme.state == "scheduled"`)

	desk.order("Start", unruly)
	fan.watch(2)
	fan.insist(fmt.Sprintf(`document.title.startsWith(%q) && player.shadowRoot.getElementById("title").textContent == %[1]q`, unruly))
	fan.photographBoth("live")
	desk.awaitPreview("Going out")

	o.match("schedule", "The replay of the final, "+fmt.Sprintf("%095d", 0), "--in", "72h")
	desk.order("End", unruly)
	fan.until(`player.ended && endings == 1 && heading.textContent.endsWith(" has ended")`)
	fan.photographBoth("ended")
	fan.do(chromedp.EmulateViewport(320, 568, chromedp.EmulateMobile))
	fan.insist(coverFits, `player.shadowRoot.getElementById("countdown").textContent == "In 3 days"`, `player.stats.skipped == 0`,
		`!player.shadowRoot.querySelector("img")`)
	if told := eval[string](fan, `told.join("|")`); strings.Contains(told, "off air") || strings.Contains(told, "not reaching") {
		t.Errorf("the fan was told %s", told)
	}
	desk.insist(`!document.querySelector("main img")`, `document.documentElement.scrollWidth <= innerWidth`)
	desk.do(chromedp.EmulateViewport(1280, 800))
	desk.photograph("dashboard-ended")
}

func TestTheBareAddressLeadsToAPageThatIsKeptElsewhereUnlessItIsUnlisted(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 4)
	b := overhear(t, startOrigin(t, small, 4, "UNLISTED=true").link.Trackers[0])
	b.awaitState("bad_link")
	b.do(chromedp.Navigate(o.link.Trackers[0] + "/?fbclid=abc#_=_"))
	eventually(t, "the page's own host", func() bool {
		at, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](`player.state == "off_air" ? location.href : ""`)) // it fails while the page changes
		return at == o.link.String()
	})
}
