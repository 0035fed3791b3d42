package summary

import (
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/bubble"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
	"layermesh/internal/network/programme"
)

// from returns a testimony as one of a viewer's reports.
func from(alias uint64, number byte, t tracker.Testimony) tracker.Testimony {
	t.ID, t.Number = alias<<8|uint64(number), number
	return t
}

// stand is a clerk and its viewers, in a match of a minute. Each viewer reports every 7 s, and is given up as the census would.
type stand struct {
	*Clerk
	folder string
	match  programme.Match
	at     time.Duration
	began  time.Duration            // when the clerk did
	leaves map[uint64]time.Duration // for each viewer
	change func(alias uint64, t *tracker.Testimony)
}

func newStand(t *testing.T, leaves ...time.Duration) *stand {
	w := &stand{folder: t.TempDir(), match: match(1, 0, 60*s), leaves: map[uint64]time.Duration{}}
	w.change = func(uint64, *tracker.Testimony) {}
	for i, at := range leaves {
		w.leaves[uint64(i+1)] = at
	}
	w.start()
	return w
}

func (w *stand) start() {
	w.began = w.at
	w.Clerk = NewClerk(w.folder, final, func() Air {
		p := programme.Programme{Matches: []programme.Match{w.match}, Count: 1}
		return Air{Now: kickOff + w.at, Format: format, Programme: p, Last: stream.Mark{Seq: 60, Due: kickOff + 59*s}}
	})
}

func (w *stand) report(alias uint64, until time.Duration) tracker.Testimony {
	t := from(alias, byte(1+until/(7*s)), watched(max(min(until, 60*s)-max(until-7*s, 0), 0), until-7*s, until))
	w.change(alias, &t)
	return t
}

func (w *stand) step() Summary {
	w.at += s
	for alias, leaves := range w.leaves {
		reports := func(at time.Duration) bool { return at > w.began && at < leaves && (at/s+time.Duration(alias))%7 == 0 }
		if last := w.at - tracker.GoneAfter; reports(w.at) {
			w.Hear(w.report(alias, w.at))
		} else if reports(last) && !reports(last+7*s) && last <= 60*s {
			guess := from(alias, byte(2+last/(7*s)), w.report(alias, last))
			guess.Until, guess.Viewers, guess.Guessed = guess.Until+7*s, 0.5, true
			w.Hear(guess)
		}
	}
	s, _ := w.shelf.sum(final, w.shelve(), w.match)
	return s
}

func (w *stand) runTo(at time.Duration) (last Summary) {
	for w.at < at {
		last = w.step()
	}
	must(0, w.shelf.writeAll())
	return last
}

func wantDoubt(t *testing.T, got Summary, words string) {
	t.Helper()
	if said := strings.Join(got.Doubts, " "); !strings.Contains(said, words) || words == "" && said != "" {
		t.Errorf("its doubts are %q, and not %q", said, words)
	}
}

func TestAnEndedMatchsSummaryDoesNotChangeOnceItHasNoDoubts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		rng := script.Rand(seed, 0)
		leaves := func() time.Duration { return time.Duration(40+rng.IntN(40)) * s }
		w := newStand(t, time.Hour, leaves(), leaves(), leaves())
		var first Summary
		for w.runTo(60 * s); w.at < 100*s; {
			if got := w.step(); first.Match != 0 && !reflect.DeepEqual(got, first) {
				t.Fatalf("seed %d: at %v it went from\n%+v to\n%+v", seed, w.at, first, got)
			} else if got.Doubts == nil {
				first = got
			} else if w.at >= 60*s+seenToGo {
				t.Fatalf("seed %d: at %v it still says %q", seed, w.at, got.Doubts)
			}
		}
	}
}

func TestASummaryHasNoDoubtsSoonAfterAMatchThatAllWatchedToItsEnd(t *testing.T) {
	t.Parallel()
	wantDoubt(t, newStand(t, time.Hour, time.Hour, 20*s).runTo(60*s+lastReports), "")
}

func TestASummaryIsDoubtedWhileAViewerIsStillBehindLive(t *testing.T) {
	t.Parallel()
	w := newStand(t, time.Hour, 120*s)
	w.change = func(alias uint64, report *tracker.Testimony) {
		if alias == 2 {
			report.Watched, report.Replayed = [stream.MaxLayers]time.Duration{}, report.Span
		}
	}
	wantDoubt(t, w.runTo(119*s), "still replaying")
	wantDoubt(t, w.runTo(120*s+seenToGo), "")
}

func TestASummaryIsDoubtedWhileItsWholeAudienceMayOnlyBeCutOff(t *testing.T) {
	t.Parallel()
	w := newStand(t, 30*s, 30*s)
	wantDoubt(t, w.runTo(100*s), "cut off")
	w.at = 30*s + wire.LongestExperience
	wantDoubt(t, w.step(), "")
}

func TestAViewerThatLeftWhileTheOriginWasDownLeavesADoubtForGood(t *testing.T) {
	t.Parallel()
	for leaves, want := range map[time.Duration]string{8 * s: "", 35 * s: "since the origin was down", time.Hour: ""} {
		w := newStand(t, time.Hour, leaves)
		w.runTo(30 * s)
		w.at += 10 * s
		w.start()
		wantDoubt(t, w.runTo(100*s), want)
		w.at += time.Hour
		wantDoubt(t, w.runTo(w.at+s), want)
		if k := must(w.shelf.minutesOf(book{final, w.match.First})); len(k.heard()) > 0 || k.minutes[int64(kickOff/time.Minute)].Edge.Awaited != nil {
			t.Error("it has kept the viewers' aliases")
		}
	}
}

func TestOneMembersRestartIsNoOutageWhileAnotherGoesOnCounting(t *testing.T) {
	for otherBegan, want := range map[time.Duration]string{0: "", 38 * s: "since the origin was down"} {
		bubble.Test(t, func(t *testing.T) {
			w, other := newStand(t, time.Hour, 35*s), newStand(t)
			other.at = otherBegan
			other.runTo(40 * s)
			w.runTo(30 * s)
			w.at += 10 * s
			w.start()
			go w.Comparer(reaching(other.Clerk), theOther)(t.Context())
			synctest.Wait()
			wantDoubt(t, w.runTo(100*s), want)
		})
	}
}

func TestAPaywallsOutageLeavesADoubtOfNewcomers(t *testing.T) {
	t.Parallel()
	for until, want := range map[time.Duration]string{27 * s: "", 48 * s: "newcomers"} {
		w := newStand(t, time.Hour, time.Hour)
		w.change = func(alias uint64, report *tracker.Testimony) {
			if at := report.Until - kickOff; alias == 1 && at > 20*s && at <= until {
				report.Watched, report.Dark, report.Lapsed = [stream.MaxLayers]time.Duration{}, report.Span, true
			}
		}
		wantDoubt(t, w.runTo(100*s), want)
	}
}

// Known issue summary-late (origin): A summary with no doubts still rises if a replay begins later, or if a viewer that was cut off
// through the match's end, while others were not, comes back within ten minutes.
func TestASummaryWithNoDoubtsNeverChanges(t *testing.T) {
	if known.Bug(t, "summary-late", `it rose`) {
		return
	}
	w := newStand(t, time.Hour, 20*s)
	first := w.runTo(100 * s)
	late := from(2, 9, watched(40*s, 20*s, 100*s))
	w.Hear(late)
	if later := w.step(); first.Doubts == nil && later.Minutes != first.Minutes {
		t.Errorf("it rose from %v minutes to %v", first.Minutes, later.Minutes)
	}
}
