package peer_test

// Pauses that a viewer did not see.

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
)

// Only a segment that lies between two pauses is due neither as counted on from the last that was known, nor as counted back from the next.
func TestEachDeadlineIsReportedAfterACutThatHidTwoPauses(t *testing.T) {
	t.Parallel()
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
						if v.offAir, v.paused = 0, false; second < len(feed) && feed[second] == '.' {
							v.pause()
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

func TestAPauseHasNoDeadlinesThoughTheFirstSegmentAfterItNeverComes(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob, cat, dan)
	v.pause()
	old := v.live()
	v.run(30 * time.Second)
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq == old.Seq+1 {
				return 0
			}
			return everything
		}
	}
	last, _ := v.promise()
	v.resume()
	v.show.First++ // so that two are made now
	if v.run(15 * time.Second); len(v.missed) > 0 && v.missed[0] < last.Until {
		t.Errorf("it reported %d deadlines, and played %q", len(v.missed), v.picture)
	}
	v.wantLately("333")
}

// An encoder that was only cut off may hand over segments for any deadline that was not promised.
func TestAViewerThatIsCutOffInAPauseReportsJustTheDeadlinesThatWereNotPromisedAndEachOnTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		parents []mesh.Addr
		cut     func(*viewer)
	}{
		"alone":                   {[]mesh.Addr{ann, bob}, (*viewer).fallSilent},
		"with only one parent":    {[]mesh.Addr{ann}, (*viewer).fallSilent},
		"along with its parents":  {[]mesh.Addr{ann, bob}, func(v *viewer) { v.cutOffParents(); v.noTracker = true }},
		"along with its trackers": {[]mesh.Addr{ann, bob}, func(v *viewer) { v.paused = false }},
	} {
		t.Run(name, func(t *testing.T) {
			for into := range 8 {
				v := watching(t, c.parents...)
				v.pause()
				v.run(20*time.Second + time.Duration(into)*250*time.Millisecond)
				last, _ := v.promise()
				c.cut(v)
				v.runUntil(last.Until - 10*time.Millisecond)
				if v.wantReason(status.Paused); len(v.missed) > 0 {
					t.Fatalf("it missed %v, in a pause until %v", v.missed, last.Until)
				}
				for due := last.Until; due < last.Until+20*time.Second; due += v.show.Format.Segment {
					if v.runUntil(due + 100*time.Millisecond); v.lastMissed() != due {
						t.Fatalf("%v after the promise lapsed, it had reported %v", due-last.Until, v.missed)
					}
					v.wantReason(status.NoSignal)
				}
			}
		})
	}
}
