package peer_test

// Pauses that a viewer did not see.

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

// Only a segment that lies between two pauses is due neither as counted on from the last that was known, nor as counted back from the next.
func TestEachDeadlineIsReportedAfterACutThatHidTwoPauses(t *testing.T) {
	const cutAt = 3 * time.Second
	for _, feed := range []string{ // by the second: a segment is made, or none is
		"++++++++....",
		"++++..++++....",
		"++++....+++..",
		"++++...+...+...",
		".......+++....", // it is cut off in the first pause
	} {
		for _, fedAgain := range []bool{false, true} {
			for back := cutAt + 4*time.Second; back < 24*time.Second; back += 700 * time.Millisecond {
				v := watching(t, ann, bob, cat, dan)
				began, first, reported := v.Now, v.last+1, map[uint32]bool{}
				for at := time.Duration(0); at < 35*time.Second; at += 100 * time.Millisecond {
					if second := int(at / time.Second); at%time.Second == 0 {
						v.live() // which fixes its due time
						if v.offAir != 0 {
							v.show.First--
						}
						if v.offAir = 0; second < len(feed) && feed[second] == '.' {
							v.offAir = v.Now
						}
					}
					if at == cutAt && !fedAgain {
						v.strand()
					}
					if at >= cutAt && at < back {
						v.hearNothing(100 * time.Millisecond)
					} else {
						v.run(100 * time.Millisecond)
					}
					for seq := first; seq <= v.live().Seq; seq++ {
						if due := v.show.Segment(seq).Due; due < v.Now && !reported[seq] {
							if reported[seq] = true; seq > v.last && !slices.Contains(v.missed, due) {
								t.Errorf("feed %s, back after %v, fed again %v: nothing was said of the deadline at %v", feed, back, fedAgain, due-began)
							}
						}
					}
				}
			}
		}
	}
}

func TestAPauseThatWasSeenHasNoDeadlinesThoughTheFirstSegmentAfterItNeverComes(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.offAir = v.Now
	old := v.live()
	v.giveNotice(30*time.Second, old.Mark())
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq == old.Seq+1 {
				return 0
			}
			return everything
		}
	}
	v.show.First -= v.show.Live(v.Now) - (old.Seq + 2) // so that two are made now
	v.offAir = 0
	if v.run(15 * time.Second); len(v.missed) > 0 && v.missed[0] < v.show.Segment(old.Seq+1).Due-2*time.Second { // notices are that far apart
		t.Errorf("it reported %d deadlines, and played %q", len(v.missed), v.picture)
	}
	v.wantLately("333")
}

// cutOffTogether has a backlog end a pause just as the viewer and its parents, who still hear each other, lose everyone else.
// It wants each deadline of that backlog reported within some time.
func cutOffTogether(t *testing.T, within time.Duration) {
	for into := range 8 {
		v := watching(t, ann, bob)
		v.offAir = v.Now
		v.run(3 * time.Second)
		v.giveNotice(20*time.Second, v.live().Mark())
		v.run(time.Duration(into) * 250 * time.Millisecond)
		v.noTracker = true
		for seq, cut := v.show.Live(v.Now+2*time.Second-v.show.Format.Delay), v.Now; v.Now < cut+20*time.Second; seq++ {
			due := v.show.Segment(seq).Due
			if v.runUntil(due + within); !slices.Contains(v.missed, due) {
				t.Fatalf("nothing was said of a deadline %v into the cut, %v after it", due-cut, within)
			}
		}
	}
}

func TestViewersWhoAreCutOffTogetherInAPauseReportEachDeadlineWithinADelay(t *testing.T) {
	cutOffTogether(t, script.Final().Format.Delay)
}

func TestViewersWhoAreCutOffTogetherInAPauseReportEachDeadlineOnTime(t *testing.T) {
	if known.Bug(t, "time-80", `nothing was said of a deadline`) {
		return
	}
	cutOffTogether(t, time.Second)
}
