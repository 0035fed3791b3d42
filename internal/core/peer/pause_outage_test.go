package peer_test

// A viewer that sleeps, or hears nothing, in or around a pause.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestALongPauseCostsNothingToAViewerThatLosesItsLinkInIt(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob)
	v.pause()
	v.run(time.Minute)
	v.choke(20 * time.Second)
	v.run(10 * time.Second)
	v.wantState(mesh.OffAir)
	v.wantUnbroken()
}

func TestALapseInAPauseSkipsNothingThatIsYetToBeMade(t *testing.T) {
	t.Parallel()
	freeze := func(v *viewer, d time.Duration) { v.Now += d }
	for name, c := range map[string]struct {
		lapse     func(*viewer, time.Duration)
		longest   time.Duration
		noTracker bool
	}{
		"frozen":                       {freeze, 9 * time.Second, false},
		"choked":                       {(*viewer).choke, 9 * time.Second, false},
		"frozen, with no tracker":      {freeze, 9 * time.Second, true},
		"a Hello lost, and no tracker": {(*viewer).choke, time.Second, true},
	} {
		for _, d := range []time.Duration{c.longest / 9, c.longest / 4, c.longest / 2, c.longest} {
			for at := 10 * time.Second; at < 36*time.Second; at += time.Second {
				v := watching(t, ann, bob, cat, dan)
				v.offAir, v.paused, v.noTracker = v.Now, !c.noTracker, c.noTracker
				v.run(at)
				c.lapse(v, d)
				if v.run(30 * time.Second); v.last > v.live().Seq {
					t.Errorf("%s for %v, %v into the pause: %d were skipped", name, d, at, v.last-v.live().Seq)
				}
			}
		}
	}
}

func TestAViewerThatSleepsIntoAPauseAsksBeforeItSkips(t *testing.T) {
	t.Parallel()
	for _, d := range []time.Duration{10 * time.Second, 15 * time.Second, 25 * time.Second} {
		v := watching(t, ann, bob, cat, dan)
		v.pause()
		v.run(time.Second)
		v.Now += d
		if v.run(10 * time.Second); v.last > v.live().Seq {
			t.Errorf("frozen for %v: it skipped %d segments that are yet to be made", d, v.last-v.live().Seq)
		}
	}
}

func TestAViewerThatSleepsIntoAPauseLosesNothingIfAnyoneAnswersWithinADelay(t *testing.T) {
	t.Parallel()
	for name, wake := range map[string]func(*viewer){
		"one Hello is lost":        func(v *viewer) { v.choke(300 * time.Millisecond) },
		"its link comes up slowly": func(v *viewer) { v.choke(4 * time.Second) },
		"only parents answer":      func(v *viewer) { v.noTracker = true; v.choke(2 * time.Second) },
		"it nods off again":        func(v *viewer) { v.choke(time.Second); v.Now += 9 * time.Second; v.choke(time.Second) },
		"one tracker of four lives": func(v *viewer) {
			v.Hear = func(f script.Sent) {
				if f.To == mesh.Tracker(0) {
					v.answer(f)
				}
			}
		},
	} {
		for _, awake := range []time.Duration{time.Second, 6 * time.Second} {
			for frozen := 3 * time.Second; frozen < 30*time.Second; frozen += 4 * time.Second {
				v := newViewer(t, ann, bob, cat, dan)
				v.trackers = 4
				v.join(10).run(20 * time.Second)
				v.offAir, v.noTracker = v.Now, true // so that no tracker confirms it beforehand
				v.run(awake)
				v.Now, v.noTracker = v.Now+frozen, false
				wake(v)
				if v.run(20 * time.Second); v.last > v.live().Seq {
					t.Errorf("frozen for %v, %v into the pause, and %s: %d were skipped", frozen, awake, name, v.last-v.live().Seq)
				}
			}
		}
	}
}

func TestAnyAnswerThatComesWithinADelayOfWakingSavesWhatFollowsAPause(t *testing.T) {
	t.Parallel()
	for name, wake := range map[string]func(v *viewer, wait time.Duration){
		"its link is down for": func(v *viewer, wait time.Duration) {
			v.choke(wait)
			v.run(20 * time.Second)
		},
		"its parents are gone, and each answer takes": func(v *viewer, wait time.Duration) {
			for _, q := range v.parents {
				q.gone = true
			}
			v.farFromTracker(func() (there, back time.Duration) { return wait / 2, wait / 2 })(20 * time.Second)
		},
	} {
		for wait := 2 * time.Second; wait < 7*time.Second; wait += 750 * time.Millisecond {
			v := watching(t, ann, bob, cat, dan)
			v.offAir = v.Now
			v.Now += 15 * time.Second
			if wake(v, wait); v.last > v.live().Seq {
				t.Errorf("%s %v: %d were skipped", name, wait, v.last-v.live().Seq)
			}
		}
	}
}

// hearNothing lets time pass in which nothing comes in or gets out.
func (v *viewer) hearNothing(d time.Duration) {
	v.Hear = nil
	v.Run(d)
	v.Hear = v.answer
}

func TestAViewerWhoseOnlyParentIsAnOriginThatDiesLosesNothingThatFollows(t *testing.T) {
	t.Parallel()
	for _, noTracker := range []bool{false, true} {
		for _, heard := range []time.Duration{2 * time.Second, 3 * time.Second, 6 * time.Second} {
			for silence := 12 * time.Second; silence < 50*time.Second; silence += 9 * time.Second {
				v := watching(t, mesh.Origin)
				v.offAir, v.noTracker = v.Now, noTracker
				old := v.live().Seq
				v.run(heard)
				v.hearNothing(silence)
				if v.last > old {
					t.Fatalf("it skipped %d that are yet to be made", v.last-old)
				}
				v.wantState(mesh.Queued)
				v.choke(2 * time.Second) // it hears its parents again before anyone answers
				v.noTracker, v.paused = false, true
				v.run(10 * time.Second)
				v.wantState(mesh.OffAir)
				v.resume()
				if v.run(20 * time.Second); v.last <= old || slices.Contains(v.picture, '0') {
					t.Errorf("silent for %v from %v into the pause, it played %q", silence, heard, v.picture)
				}
			}
		}
	}
}

// lapses are the ways in which a viewer can be left without word. Each lasts for the time given.
var lapses = map[string]func(*viewer, time.Duration){
	"its link is down":   (*viewer).hearNothing,
	"its uplink is dead": (*viewer).choke,
	"it has slept, and its link is down": func(v *viewer, d time.Duration) {
		v.Now += d / 2
		v.hearNothing(d / 2)
	},
	"its uplink dies, and then its link": func(v *viewer, d time.Duration) {
		v.choke(4 * time.Second)
		v.hearNothing(d - 4*time.Second)
	},
	"no tracker answers": func(v *viewer, d time.Duration) {
		v.noTracker = true
		v.run(d)
		v.noTracker = false
	},
}

func TestAViewerWithoutWordSaysSoAndResumesPromptlyAfterAPause(t *testing.T) {
	t.Parallel()
	for name, lapse := range lapses {
		for _, from := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
			for _, d := range []time.Duration{12 * time.Second, 45 * time.Second} {
				t.Run(fmt.Sprint(name, " for ", d, ", from ", from, " into the pause"), func(t *testing.T) {
					v := watching(t, ann, bob, cat, dan)
					v.pause()
					old := v.live().Seq
					v.run(from)
					v.cutOffParents()
					lapse(v, d)
					if v.wantState(mesh.Queued); v.last > old {
						t.Fatalf("it has reported up to %d, and the last to be made was %d", v.last, old)
					}
					v.resume()
					v.runUntil(v.show.Segment(old + 15).Due)
					if v.picture = v.picture[len(v.picture)-15:]; v.last != old+15 {
						t.Errorf("it played %q, up to %d, after %d", v.picture, v.last, old)
					}
					v.wantUnbroken()
				})
			}
		}
	}
}

func TestAViewerWithoutWordNeverSaysOffAirAndCatchesUpWithItsSkipsOnceItHasAny(t *testing.T) {
	t.Parallel()
	for name, lapse := range lapses {
		for _, parents := range [][]mesh.Addr{{mesh.Origin}, {ann, bob}, {ann, bob, cat, dan}} {
			t.Run(fmt.Sprint(name, ", ", parents), func(t *testing.T) {
				v := newViewer(t, parents...)
				v.comeBack = 15 * time.Second
				v.join(10).run(20 * time.Second)
				v.strand()
				lapse(v, 40*time.Second)
				v.wantState(mesh.Queued)
				v.runUntil(v.show.Segment(v.live().Seq+1).Due - 3*time.Second)
				v.wantEverySkipOnTime(20 * time.Second)
				if v.wantState(mesh.Queued); slices.Contains(v.states, mesh.OffAir) {
					t.Errorf("it was told %v", v.states)
				}
			})
		}
	}
}

// An origin that has restarted is handed its encoder's backlog, oldest first, and may be asked in the middle of that.
func TestWordFromTheMiddleOfABacklogIsNotTakenForAPause(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob)
	v.fallSilent()
	v.run(20 * time.Second)
	answered := false
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok && !answered {
			answered = true
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: v.comeBack, Newest: v.show.Segment(v.last + 1).Mark()})
			return
		}
		v.answer(f)
	}
	for !answered {
		v.run(10 * time.Millisecond)
	}
	if v.wantEveryDeadlineReported(5 * time.Second); slices.Contains(v.states, mesh.OffAir) {
		t.Errorf("it was told %v", v.states)
	}
	v.wantEverySkipOnTime(10 * time.Second)
}

// The first tracker dies with the origin, and a viewer on the census's panel still owes it reports.
func TestDeadTrackersDoNotLetAPromiseLapseWhileOneAnswers(t *testing.T) {
	t.Parallel()
	for trackers := 2; trackers <= 4; trackers++ {
		for _, comeBack := range []time.Duration{3 * time.Second, 4 * time.Second, 5 * time.Second, 7 * time.Second, time.Minute} {
			v := newViewer(t, ann, bob, cat, dan)
			v.trackers = trackers
			v.join(10).run(20 * time.Second)
			v.pause()
			v.cutOffParents()
			v.Hear = func(f script.Sent) {
				if m, ok := f.Message().(*wire.Hello); !ok {
					v.answer(f)
				} else if f.To == mesh.Tracker(trackers-1) {
					v.introduce(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: comeBack, OnPanel: true, Newest: v.live().Mark()})
				}
			}
			if v.run(10 * time.Minute); slices.Contains(v.states, mesh.Queued) {
				t.Errorf("with %d trackers, and asked back every %v, it changed state %d times", trackers, comeBack, len(v.states))
			}
		}
	}
}

// An origin that returns signs its encoder's backlog with the due times that it would have had.
func TestSkipsAreOnTimeWhenABacklogEndsAnOutage(t *testing.T) {
	t.Parallel()
	for into := range 64 {
		v := watching(t, ann, bob)
		v.offAir = v.Now
		v.run(30*time.Second + time.Duration(into)*250*time.Millisecond)
		v.offAir = 0
		for _, q := range v.parents {
			q.gone = true
		}
		due := v.show.Segment(v.show.Live(v.Now + 2*time.Second - v.show.Format.Delay)).Due // over a second away
		if v.runUntil(due + time.Second); v.show.Segment(v.last).Due < due && v.lastMissed() < due {
			t.Errorf("nothing was said of a deadline, a second after it; the viewer was told %v", v.states)
		}
	}
}

// Nothing shows which of the segments between two that it has heard of came before the pause.
func TestAViewerWithNoManifestsReportsEachDeadlineAroundAShortPause(t *testing.T) {
	t.Parallel()
	for _, fedAgain := range []bool{false, true} {
		for _, pause := range []uint32{2, 3, 5} {
			for into := range 24 {
				v := watching(t, ann, bob, cat, dan)
				v.strand()
				v.run(time.Duration(into) * 600 * time.Millisecond)
				v.pause()
				old := v.live().Seq
				run := func(d time.Duration) {
					for end := v.Now + d; v.Now < end; {
						v.run(200 * time.Millisecond)
						for seq := v.last + 1; seq <= v.live().Seq; seq++ {
							if due := v.show.Segment(seq).Due; due < v.Now && !slices.Contains(v.missed, due) {
								t.Fatalf("nothing was said of %d, %v after it was due; a pause of %d s followed %d", seq, v.Now-due, pause, old)
							}
						}
					}
				}
				run(time.Duration(pause) * time.Second)
				v.offAir, v.paused, v.show.First = 0, false, v.show.First-pause
				for _, q := range v.parents {
					q.holds = func(seg stream.Segment) stream.Set {
						if fedAgain && seg.Seq > old {
							return everything
						}
						return 0
					}
				}
				if run(25 * time.Second); fedAgain && v.picture[len(v.picture)-1] == '0' {
					t.Errorf("it played %q", v.picture)
				}
			}
		}
	}
}

// loseOrigin has the trackers and the mesh hear nothing from the origin for a minute, in which it may go on signing.
// It wants each deadline reported and the picture back, and returns what the viewer was told meanwhile.
func loseOrigin(t *testing.T, alone bool) (told []mesh.State) {
	for into := range 8 {
		v := watching(t, ann, bob, cat, dan)
		v.run(time.Duration(into) * 130 * time.Millisecond)
		v.offAir, v.states = v.Now, nil
		for seq := v.live().Seq + 1; v.Now < v.offAir+time.Minute; seq++ {
			for _, q := range v.parents {
				q.gone = alone
			}
			due := v.show.Segment(seq).Due
			if v.runUntil(due + 500*time.Millisecond); !slices.Contains(v.missed, due) {
				t.Fatalf("nothing was said of a deadline %v after the loss; the viewer was told %v", due-v.offAir, v.states)
			}
		}
		v.wantReason(status.NoSignal)
		told = append(told, v.states...)
		for _, q := range v.parents {
			q.gone = false
		}
		v.offAir = 0
		v.run(20 * time.Second)
		v.wantLately("333")
	}
	return slices.Compact(told)
}

func wantOnly(t *testing.T, want mesh.State, told []mesh.State) {
	t.Helper()
	if !slices.Equal(told, []mesh.State{want}) {
		t.Errorf("the viewer was told %v", told)
	}
}

// It may be dead or frozen, or be signing behind a cut. The viewer receives the same in each case.
func TestAnOriginThatPromisesNothingIsNoSignalAndItsDeadlinesAreReported(t *testing.T) {
	t.Parallel()
	wantOnly(t, mesh.Queued, loseOrigin(t, false))
}

// Everyone else may be watching.
func TestAViewerThatHasLostTheMeshIsNotToldOffAirByATrackerThatHearsNothing(t *testing.T) {
	t.Parallel()
	wantOnly(t, mesh.Queued, loseOrigin(t, true))
}

func TestAViewerWithNoParentStaysOffAirWhileOneTrackerAnswers(t *testing.T) {
	t.Parallel()
	for trackers := 2; trackers <= 4; trackers++ {
		for _, comeBack := range []time.Duration{3 * time.Second, 4 * time.Second, 5 * time.Second, 7 * time.Second, time.Minute} {
			v := newViewer(t, mesh.Origin)
			v.trackers = trackers
			v.join(10).run(20 * time.Second)
			v.offAir, v.paused, v.parents[0].gone, v.states = v.Now, true, true, nil
			v.Hear = func(f script.Sent) {
				if m, ok := f.Message().(*wire.Hello); ok && f.To == mesh.Tracker(trackers-1) {
					v.introduce(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: comeBack, OnPanel: true, Newest: v.live().Mark()})
				}
			}
			if v.run(10 * time.Minute); !slices.Equal(v.states, []mesh.State{mesh.OffAir}) || len(v.missed) > 0 {
				t.Errorf("with %d trackers, and asked back every %v, it changed state %d times and missed %d deadlines", trackers, comeBack, len(v.states), len(v.missed))
			}
		}
	}
}

// The shorter the delay, the less a promise lasts.
func TestAViewerWithNoParentFetchesEachPromiseInTime(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{2 * time.Second, 3 * time.Second, 8 * time.Second} {
		v := newViewer(t, mesh.Origin)
		v.show.Format.Delay = delay
		v.join(10).run(20 * time.Second)
		v.pause()
		v.parents[0].gone = true
		v.run(10 * time.Second)
		v.wantReason(status.Paused)
		v.wipe()
		v.states, v.missed = nil, nil
		if v.run(time.Minute); len(v.states)+len(v.missed) > 0 || v.hellos() > int(time.Minute/v.show.Format.NoticeEvery())*5/4 {
			t.Errorf("with a delay of %v it said Hello %d times, changed state %d times, and missed %d deadlines", delay, v.hellos(), len(v.states), len(v.missed))
		}
	}
}

// Every hop of a late block waits for a round, so rounds come quickly until the backlog is in.
func TestAfterAnOutageTheBaseIsAskedForAsSoonAsItIsOffered(t *testing.T) {
	t.Parallel()
	v := watching(t, ann, bob)
	v.offAir = v.Now
	v.run(4 * time.Second)
	for _, q := range v.parents {
		q.holds = func(stream.Segment) stream.Set { return stream.Only(stream.ManifestPiece) }
	}
	held := v.live().Seq + 1
	v.offAir = 0
	v.run(600 * time.Millisecond)
	for piece := range (v.live().Upto(1) &^ stream.Only(stream.ManifestPiece)).All() {
		v.wipe()
		v.Say(ann, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{{Seq: held, Pieces: stream.Only(piece)}}})
		v.Run(20 * time.Millisecond)
		if !slices.ContainsFunc(script.Heard[*wire.Request](v.Scene, ann), func(m *wire.Request) bool { return len(m.Wants) > 0 }) {
			t.Fatalf("block %d had not been asked for after 20 ms", piece)
		}
	}
}
