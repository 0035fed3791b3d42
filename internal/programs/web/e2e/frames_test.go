//go:build browser

package e2e

import (
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/heapprofiler"
	"github.com/chromedp/cdproto/systeminfo"
	"github.com/chromedp/chromedp"
)

//go:embed frames.js
var framesProbe string

const (
	// A picture is on time from a segment before it is due until mostLate seconds after.
	mostLate, mostEarly = 0.1, 1.0
	// A segment is reported before the next but one is handed over, which on a quick computer is reportedBy seconds after it was due.
	// A slow one is handed that sooner, while it may yet show the end of the first.
	reportedBy = 1.6
	// A browser that has been kept off the processor draws the pictures that it had ready, before any script can stop it.
	// So many may be late each time, within so many ms. The page cannot see a stall of the sound or of the pictures alone, so as many
	// in all may be late by under unseenStall seconds, if the video ran on to them. None may that it sought, or had left over from a break.
	unstoppable, recovery, unseenStall = 3, 100, 0.3
)

// film opens a link, and has frames.js note what is shown.
func (b tab) film(link fmt.Stringer) tab {
	b.before("{" + framesProbe + "}")
	b.do(chromedp.Navigate(link.String()))
	return b
}

// dueTimes returns each segment's, in ms, as the origin acknowledged it to [origin.playClip].
func (o *origin) dueTimes() map[int]float64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.dues)
}

// frame is a picture as it was presented: so many seconds into its segment, at a time in ms, and so many seconds late.
type frame struct {
	Seq            int
	Into, At, late float64
}

func (f frame) String() string { return fmt.Sprintf("%d+%.2f by %.2f s", f.Seq, f.Into, f.late) }

// follows reports whether the video ran on to this picture from another.
func (f frame) follows(before frame) bool {
	gone := float64(f.Seq-before.Seq) + f.Into - before.Into
	return gone > 0 && gone < unseenStall && f.late > 0 && f.late-max(before.late, 0) < unseenStall
}

// frames returns every picture so far.
func (b tab) frames(o *origin) []frame {
	frames, dues := eval[[]frame](b, "presented"), o.dueTimes()
	for i, f := range frames {
		frames[i].late = (f.At-dues[f.Seq])/1000 - f.Into
	}
	return frames
}

// wantOnTime holds every picture so far to the origin's timetable, and the player's reports to the pictures.
func (b tab) wantOnTime(o *origin) {
	b.Helper()
	var all []float64
	var wrong []frame
	type stall struct {
		From, To float64
		excused  int
	}
	frames, stalls := b.frames(o), eval[[]*stall](b, "stalls")
	unseen := 0
	for n, f := range frames {
		if all = append(all, f.late); f.late <= mostLate && f.late >= -mostEarly {
			continue
		}
		if i := slices.IndexFunc(stalls, func(s *stall) bool { return s.From < f.At && f.At < s.To+recovery && s.excused < unstoppable }); i >= 0 {
			stalls[i].excused++
		} else if unseen < unstoppable && n > 0 && f.follows(frames[n-1]) {
			unseen++
		} else {
			wrong = append(wrong, f)
		}
	}
	if len(all) == 0 {
		b.Fatal("no picture was shown")
	}
	b.Logf("%d pictures, late by %.3f s in the median and %.3f at most; %d not on time, with %d stalls", len(all), median(all), slices.Max(all), len(wrong)+unseen, len(stalls))
	if len(wrong) > 0 || median(all) > mostLate {
		b.Errorf("these were not on time: %q", wrong[:min(len(wrong), 20)])
	}
	b.insist(`reported.every((s, i) => s.seq == handed[i].Seq)`,
		`reported.slice(0, -1).every((s) => !s.layers || presented.some((f) => f.Seq == s.seq))`)
	oldest := eval[struct{ Seq, Behind, At float64 }](b, `({ Seq: handed[reported.length]?.Seq, Behind: handed.length - reported.length, At: Date.now() })`)
	if since := (oldest.At - o.dueTimes()[int(oldest.Seq)]) / 1000; oldest.Behind > 2 && since > reportedBy {
		b.Errorf("segment %v had not been reported %.2f s after it was due", oldest.Seq, since)
	}
}

// keptOff is the ms for which a browser must have drawn nothing, within the time that it had for a segment, to be excused that segment.
// A video that has stopped needs about half of a second to seek and to start, and cannot do so in the last quarter.
const keptOff = 250

// wantEachShown checks that a picture was shown of each segment that came, unless the browser was kept off the processor then.
// Just one is also excused if it came at the last moment, and the next so early that the page may have cued to that instead.
// wantOnTime checks that such a segment is reported as skipped.
func (b tab) wantEachShown(o *origin) {
	b.Helper()
	stalls, dues := eval[[]struct{ From, To float64 }](b, "stalls"), o.dueTimes()
	unshown := eval[[]int](b, `handed.slice(1, -2).filter((s) => s.Layers && !presented.some((f) => f.Seq == s.Seq)).map((s) => s.Seq)`)
	overtaken := eval[[]int](b, `handed.filter((s, i) => s.left < 0.1 && handed[i + 1]?.left > 0.6).map((s) => s.Seq)`)
	for _, seq := range unshown {
		var lost float64
		for _, s := range stalls {
			lost += max(min(s.To, dues[seq]+1000)-max(s.From, dues[seq]-500), 0)
		}
		switch {
		case lost >= keptOff:
		case slices.Contains(overtaken, seq):
			overtaken = nil
		default:
			b.Errorf("segment %d was never shown, though the browser lost only %.0f ms then", seq, lost)
		}
	}
	b.Logf("these were never shown: %v", unshown)
}

// awaitSegments waits for so many more to fall due, and returns just after the last.
func (b tab) awaitSegments(n int) {
	b.Helper()
	n += eval[int](b, "handed.length")
	for deadline := time.Now().Add(patience + time.Duration(n)*time.Second); eval[int](b, "handed.length") < n; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("waiting for segments: %+v", b.look())
		}
	}
}

// collect frees all that the page no longer holds.
func (b tab) collect() { must(chromedp.Call(b.ctx, heapprofiler.CollectGarbage, cdp.Empty{})) }

// wantNoHoard checks that the page has let go of the segments whose time is over.
func (b tab) wantNoHoard() {
	b.Helper()
	b.collect()
	if held := eval[int](b, "handed.filter((s) => s.bytes?.deref()).length"); held > 5 {
		b.Errorf("the page holds %d of the %d segments that have fallen due", held, eval[int](b, "handed.length"))
	}
}

// newLoneTab returns a tab in a browser of its own. One thread draws all of a browser's windows, and one carries all their
// packets, so the other tests' would hold it up.
func newLoneTab(t *testing.T) tab {
	b, _ := newSleeper(t)
	return b
}

// newSleeper returns such a tab, and a way to stop all that browser's processes for a while.
func newSleeper(t *testing.T) (b tab, sleep func(time.Duration)) {
	browser, stop := newChromium()
	t.Cleanup(stop)
	must(0, chromedp.Do(browser))
	return visit(t, browser), func(d time.Duration) {
		processes := must(chromedp.CallBrowser(browser, systeminfo.GetProcessInfo, cdp.Empty{})).ProcessInfo
		signal := func(s syscall.Signal) {
			for _, p := range processes {
				syscall.Kill(int(p.ID), s)
			}
		}
		signal(syscall.SIGSTOP)
		time.Sleep(d)
		signal(syscall.SIGCONT)
	}
}
