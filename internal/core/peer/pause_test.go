package peer_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// strand leaves the parents alive and prompt, but with nothing newer than they have.
func (v *viewer) strand() {
	last := v.live().Seq
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq > last {
				return 0
			}
			return everything
		}
	}
}

// speakOfNewer has a parent advertise, for a while, a manifest that it never sends.
func (v *viewer) speakOfNewer(addr mesh.Addr, d time.Duration) {
	for range d / (200 * time.Millisecond) {
		newer := wire.Holding{Seq: v.last + 1, Pieces: stream.Only(stream.ManifestPiece)}
		v.Say(addr, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{newer}})
		v.run(200 * time.Millisecond)
	}
}

// wantEverySkipOnTime lets time pass, and checks that each segment is reported by when it is due.
func (v *viewer) wantEverySkipOnTime(d time.Duration) {
	v.T.Helper()
	for end := v.Now + d; v.Now < end; {
		v.run(200 * time.Millisecond)
		if late := v.originTime() - v.show.Segment(v.last+1).Due; late > 0 {
			v.T.Fatalf("nothing was said of segment %d, %v after it was due; the viewer was told %v", v.last+1, late, v.states)
		}
	}
}

func TestWhenTheFeedStopsTheViewerIsToldAndNothingIsSkipped(t *testing.T) {
	for name, befall := range map[string]func(*viewer){
		"the encoder alone":       func(*viewer) {},
		"with origin and tracker": func(v *viewer) { v.noTracker = true },
		"with every parent":       func(v *viewer) { v.parent(ann).gone, v.parent(bob).gone = true, true },
		"with all but one parent": func(v *viewer) { v.noTracker, v.parent(ann).gone = true, true },
	} {
		t.Run(name, func(t *testing.T) {
			v := watching(t, ann, bob)
			v.offAir, v.states = v.Now, nil
			befall(v)
			v.run(2 * time.Minute)
			want := status.Paused
			if v.noTracker { // nothing tells this from a broadcast that goes on without it and its parents
				want = status.NoSignal
			}
			if v.wantReason(want); len(v.states) != 1 {
				t.Errorf("the viewer was told %v", v.states)
			}
			played := v.picture
			if v.parent(ann).gone { // and took with it blocks that were yet to be fetched
				played = played[:len(played)-2]
			}
			if slices.Contains(played, '0') || v.last != v.live().Seq {
				t.Errorf("the last segment was %d, but it played %q, up to %d", v.live().Seq, v.picture, v.last)
			}
		})
	}
}

func TestWhenTheFeedStopsAViewerWithNoTrackerIsToldByAnyParentThatIsLeft(t *testing.T) {
	for _, annGone := range []bool{false, true} {
		v := watching(t, ann, bob)
		v.offAir, v.noTracker, v.states, v.parent(ann).gone = v.Now, true, nil, annGone
		v.run(3 * time.Second)
		if v.giveNotice(2*time.Minute, v.live().Mark()); !slices.Equal(v.states, []mesh.State{mesh.OffAir}) || v.last != v.live().Seq {
			t.Errorf("the last segment was %d, but it played up to %d, and was told %v", v.live().Seq, v.last, v.states)
		}
	}
}

func TestAViewerWhoseParentsAreAsCutOffAsItIsGoesOnReportingSkips(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.strand()
	v.wantEverySkipOnTime(2 * time.Minute)
	if v.wantState(mesh.Queued); slices.Contains(v.states, mesh.OffAir) {
		t.Errorf("it was told %v", v.states)
	}
}

func TestAViewerThatIsLeftOutWhenTheBroadcastReturnsIsToldToWait(t *testing.T) {
	for _, noTracker := range []bool{false, true} {
		v := watching(t, ann, bob)
		v.strand()
		v.offAir, v.noTracker = v.Now, noTracker
		v.run(15 * time.Second)
		v.offAir, v.noTracker = 0, false
		v.run(v.show.Format.Delay)
		v.wantReason(status.NotReceiving)
		v.wantEverySkipOnTime(10 * time.Second)
	}
}

func TestAChokedViewerThatIsLeftOutWhenTheBroadcastReturnsIsToldToWait(t *testing.T) {
	for _, noTracker := range []bool{false, true} {
		v := watching(t, ann, bob)
		v.strand()
		v.offAir, v.noTracker = v.Now, noTracker
		v.run(3 * time.Second)
		v.giveNotice(12*time.Second, v.live().Mark())
		v.wantState(mesh.OffAir)
		v.offAir, v.noTracker = 0, false
		v.choke(v.show.Format.Delay)
		v.wantState(mesh.Queued)
		v.run(4 * time.Second) // it has nothing to skip by until a Hello gets out
		v.wantEverySkipOnTime(10 * time.Second)
	}
}

func TestAParentThatSpeaksOfNewerSegmentsIsNotBelieved(t *testing.T) {
	for noTracker, want := range map[bool]status.Reason{true: status.NoSignal, false: status.Paused} {
		v := watching(t, ann, bob, cat, dan)
		v.offAir, v.noTracker = v.Now, noTracker
		v.run(12 * time.Second)
		v.speakOfNewer(ann, 1600*time.Millisecond)
		v.wantReason(want)
		v.wantUnbroken()
	}
}

func TestAParentsWordInAPauseDoesNotCostAViewerItsPlace(t *testing.T) {
	v := arriving(t, 1, 1.3)
	v.run(40 * time.Second)
	v.cover, v.offAir, v.noTracker = 1.16, v.Now, true
	v.run(27 * time.Second)
	v.speakOfNewer(ann, 3*time.Second)
	v.show.First -= 30 // so that the next number is made now
	v.offAir, v.noTracker = 0, false
	v.run(40 * time.Second)
	v.wantUnbroken()
}

func TestALongPauseCostsNothingToAViewerThatLosesItsLinkInIt(t *testing.T) {
	v := watching(t, ann, bob)
	v.offAir = v.Now
	v.run(time.Minute)
	v.choke(20 * time.Second)
	v.run(10 * time.Second)
	v.wantState(mesh.OffAir)
	v.wantUnbroken()
}

func TestANewcomerWhoseParentsAreAsNewIsToldOffAirOnlyIfTheTrackerAgrees(t *testing.T) {
	for age, want := range map[time.Duration]mesh.State{time.Minute: mesh.OffAir, 0: mesh.Queued} {
		v := newViewer(t)
		v.Hear = func(f script.Sent) {
			if m, ok := f.Message().(*wire.Hello); ok {
				newest := stream.Mark{Seq: 1, Due: v.Now - age + v.show.Format.Delay}
				v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.Now, ComeBack: time.Minute, Newest: newest, Contacts: []mesh.Addr{ann}})
			}
		}
		v.join(10).run(100 * time.Millisecond)
		v.Connect(ann)
		for range 20 {
			v.Say(ann, &wire.Advert{Sent: wire.StampAt(v.Now)})
			v.run(500 * time.Millisecond)
		}
		v.wantState(want)
	}
}

func TestATrackerCannotSkipAViewerFarIntoTheFuture(t *testing.T) {
	v := watching(t, ann)
	v.offAir, v.noTracker = v.Now, true
	v.Say(mesh.Tracker(0), &wire.Introduction{Newest: stream.Mark{Seq: v.last + 1e6, Due: v.Now}})
	if v.run(10 * time.Second); v.last > v.show.Live(v.Now+v.show.Format.Delay) {
		t.Errorf("it skipped to %d, when the newest that can have been made is %d", v.last, v.show.Live(v.Now))
	}
}

func TestOneBadTrackerOfTwoDoesNotPutAViewerOffAir(t *testing.T) {
	for _, dead := range []bool{true, false} {
		v := newViewer(t, ann, bob, cat, dan)
		v.trackers = 2
		v.join(10).run(20 * time.Second)
		stale := v.live().Mark()
		v.Hear = func(f script.Sent) {
			if m, ok := f.Message().(*wire.Hello); !ok || f.To == mesh.Tracker(0) {
				v.answer(f)
			} else if !dead { // but it has lost the origin
				v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Newest: stale})
			}
		}
		v.strand()
		if v.wantEverySkipOnTime(5 * time.Minute); slices.Contains(v.states, mesh.OffAir) {
			t.Errorf("it was told %v", v.states)
		}
	}
}

func TestALapseInAPauseSkipsNothingThatIsYetToBeMade(t *testing.T) {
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
				v.offAir, v.noTracker = v.Now, c.noTracker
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
	for _, d := range []time.Duration{10 * time.Second, 15 * time.Second, 25 * time.Second} {
		v := watching(t, ann, bob, cat, dan)
		v.offAir = v.Now
		v.run(time.Second)
		v.Now += d
		if v.run(10 * time.Second); v.last > v.live().Seq {
			t.Errorf("frozen for %v: it skipped %d segments that are yet to be made", d, v.last-v.live().Seq)
		}
	}
}

func TestHandshakesThatWaitAtARelayInAPauseAreNotAChokedUplink(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.offAir = v.Now
	v.run(12 * time.Second)
	v.wantState(mesh.OffAir)
	v.states = nil
	next := script.Crowd
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Newest: v.live().Mark(), Contacts: []mesh.Addr{next, next + 1}})
			next += 2
			return
		}
		v.answer(f)
	}
	before, least := v.Stats().Upload, v.Stats().Upload
	for range 6 {
		v.wipe()
		for n := 0; len(v.Dialled) == 0 && n < 100; n++ {
			v.run(100 * time.Millisecond)
		}
		dialled := slices.Clone(v.Dialled)
		v.run(2500 * time.Millisecond)
		for _, to := range dialled {
			v.Connect(to)
		}
		least = min(least, v.Stats().Upload)
	}
	if v.run(time.Second); len(v.states) > 0 || least < before {
		t.Errorf("it was told %v, and its upload went from %.0f to %.0f", v.states, before, least)
	}
}

func TestAViewerThatSleepsIntoAPauseLosesNothingIfAnyoneAnswersWithinADelay(t *testing.T) {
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

func TestAJumpInTheNumbersIsNotTakenForAPause(t *testing.T) {
	v := watching(t, ann, bob)
	v.parent(ann).gone, v.parent(bob).gone = true, true
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			newest := v.live().Mark()
			newest.Seq += 100 // the origin has come back from an old disk
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Newest: newest})
		}
	}
	v.run(time.Minute)
	if v.wantState(mesh.Queued); slices.Contains(v.states, mesh.OffAir) {
		t.Errorf("it was told %v", v.states)
	}
}

func TestAStrandedViewerSaysOffAirAfterAJumpOnlyWhenTheFeedStops(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 4 * time.Second, 8 * time.Second} {
		for trackers := 1; trackers <= 2; trackers++ {
			t.Run(fmt.Sprint(delay, ", ", trackers), func(t *testing.T) {
				v := newViewer(t, ann, bob, cat, dan)
				v.show.Format.Delay, v.trackers = delay, trackers
				v.join(10).run(20 * time.Second)
				v.strand()
				stale := v.live().Mark()
				v.Hear = func(f script.Sent) {
					m, ok := f.Message().(*wire.Hello)
					if !ok {
						v.answer(f)
						return
					}
					newest := stream.Mark{Seq: v.live().Seq + 100, Due: v.live().Due}
					if f.To != mesh.Tracker(0) { // it has lost the origin
						newest = stale
					}
					v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Newest: newest})
				}
				v.run(2 * time.Minute)
				if v.wantState(mesh.Queued); slices.Contains(v.states, mesh.OffAir) {
					t.Errorf("it was told %v", v.states)
				}
				v.offAir = v.Now
				v.run(delay + 2*time.Second)
				v.wantState(mesh.OffAir)
			})
		}
	}
}

func TestAViewerThatArrivesBeforeTheBroadcastIsNotToldToWaitWhenItBegins(t *testing.T) {
	v := newViewer(t, ann, bob, cat, dan)
	resume := v.arriveInPause(time.Minute)
	v.run(20 * time.Second)
	v.wantState(mesh.OffAir)
	resume(0)
	v.run(20 * time.Second)
	if v.wantUnbroken(); slices.Contains(v.states, mesh.Queued) {
		t.Errorf("it was told %v", v.states)
	}
}

// arriveInPause has a viewer join so long after the last segment was made, when no parent has
// a manifest to show. It returns a function that starts the feed again, which reaches
// the tracker at once and the parents after a lag.
func (v *viewer) arriveInPause(after time.Duration) (resume func(lag time.Duration)) {
	v.offAir = v.Now
	old := v.live().Seq
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			if seg.Seq <= old {
				return 0
			}
			return everything
		}
	}
	v.Hear = func(f script.Sent) {
		if _, ok := f.Message().(*wire.Subscribe); ok {
			v.parent(f.To).subscribed = true
		} else {
			v.answer(f)
		}
	}
	v.Now += after
	v.join(10)
	return func(lag time.Duration) {
		v.show.First -= v.show.Live(v.Now) - (old + 1) // so that the next number is made now
		v.offAir, v.Hear = 0, v.answer
		v.run(lag)
		for _, q := range v.parents {
			v.Give(q.addr, v.live(), stream.ManifestPiece)
		}
	}
}

func TestANewcomerIsNeverToldToWaitForRoomBecauseOfAPause(t *testing.T) {
	for _, parents := range [][]mesh.Addr{{ann}, {ann, bob, cat, dan}} {
		for _, after := range []time.Duration{0, 2 * time.Second, 5 * time.Second, time.Minute} {
			for wait := time.Second; wait < 15*time.Second; wait += time.Second {
				v := newViewer(t, parents...)
				resume := v.arriveInPause(after)
				if v.run(wait); after+wait > 10*time.Second && wait > 4*time.Second {
					v.wantState(mesh.OffAir)
				}
				resume(time.Second)
				v.run(20 * time.Second)
				if v.wantUnbroken(); slices.Contains(v.states, mesh.Queued) {
					t.Errorf("with %d parents, %v into a pause that lasted %v more, it was told %v", len(parents), after, wait, v.states)
				}
			}
		}
	}
}

func TestANewcomerThatIsLeftOutIsToldToWaitWhateverCameBefore(t *testing.T) {
	for name, befall := range map[string]func(*viewer){
		"the feed returns": func(v *viewer) { v.offAir = 0 },
		"the tracker dies": func(v *viewer) { v.noTracker = true },
	} {
		for wait := 100 * time.Millisecond; wait < 7*time.Second; wait += time.Second {
			v := newViewer(t)
			v.arriveInPause(0)
			v.run(wait)
			befall(v)
			if v.run(4500 * time.Millisecond); !slices.Equal(v.states, []mesh.State{mesh.Queued}) {
				t.Errorf("%s after %v, and it was told %v", name, wait, v.states)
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
				v.noTracker = false
				v.run(10 * time.Second)
				v.wantState(mesh.OffAir)
				v.show.First -= v.show.Live(v.Now) - (old + 1)
				v.offAir = 0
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
	for name, lapse := range lapses {
		for _, from := range []time.Duration{0, 2 * time.Second, 20 * time.Second} {
			for _, d := range []time.Duration{12 * time.Second, 45 * time.Second} {
				t.Run(fmt.Sprint(name, " for ", d, ", from ", from, " into the pause"), func(t *testing.T) {
					v := watching(t, ann, bob, cat, dan)
					v.offAir = v.Now
					old := v.live().Seq
					v.run(from)
					lapse(v, d)
					var mostLost uint32
					if strings.Contains(name, "uplink") && from < v.show.Format.Delay { // it knows itself choked
						mostLost = 3
					}
					if v.wantState(mesh.Queued); v.last > old+mostLost {
						t.Fatalf("it has reported up to %d, and the last to be made was %d", v.last, old)
					}
					v.show.First -= v.show.Live(v.Now) - (old + 1) // so that the next number is made now
					v.offAir = 0
					v.runUntil(v.show.Segment(old + 15).Due)
					if v.picture = v.picture[len(v.picture)-15+int(mostLost):]; v.last != old+15 {
						t.Errorf("it played %q, up to %d, after %d", v.picture, v.last, old)
					}
					v.wantUnbroken()
				})
			}
		}
	}
}

func TestAViewerWithoutWordNeverSaysOffAirAndCatchesUpWithItsSkipsOnceItHasAny(t *testing.T) {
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

// congestions are the ways in which a viewer's link can fill up, after which nothing gets out.
var congestions = map[string]func(*viewer){
	"its uplink is choked": func(v *viewer) { v.Hear = nil },
	"and its parents give it up": func(v *viewer) {
		v.choke(4 * time.Second)
		v.fallSilent()
	},
	"one frame crawls down its link": func(v *viewer) {
		q := v.parents[len(v.parents)-1]
		v.fallSilent()
		v.run(6 * time.Second)
		q.late = 6 * time.Second
		v.advertise(q)
	},
}

func (v *viewer) fallSilent() {
	v.Hear = nil
	for _, q := range v.parents {
		q.gone = true
	}
}

func TestACongestedViewerReportsItsSkipsOnTimeForAMinuteWithoutWord(t *testing.T) {
	for name, congest := range congestions {
		for _, parents := range [][]mesh.Addr{{ann}, {mesh.Origin, ann}, {ann, bob, cat, dan}} {
			t.Run(fmt.Sprint(name, ", ", parents), func(t *testing.T) {
				v := watching(t, parents...)
				congest(v)
				v.wantEverySkipOnTime(time.Minute)
				v.run(15 * time.Second)
				if v.wantReason(status.NoSignal); slices.Contains(v.states, mesh.OffAir) {
					t.Errorf("it was told %v", v.states)
				}
			})
		}
	}
}

func TestAPauseCostsACongestedViewerAMinuteAtMostAndNothingOnceItHasWord(t *testing.T) {
	for name, congest := range congestions {
		for _, notified := range []bool{false, true} {
			v := watching(t, ann)
			congest(v)
			v.offAir = v.Now
			mostLost := uint32(60)
			if notified && !v.parent(ann).gone {
				v.giveNotice(6*time.Second, v.live().Mark())
				mostLost = 0
			}
			if v.run(3 * time.Minute); v.last > v.live().Seq+mostLost {
				t.Errorf("%s: it skipped %d that are yet to be made", name, v.last-v.live().Seq)
			}
		}
	}
}

func TestOneLyingParentCannotMakeAViewerSkipThroughAnOutage(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.offAir, v.noTracker = v.Now, true
	for range 150 {
		newer := wire.Holding{Seq: v.show.Live(v.Now), Pieces: stream.Only(stream.ManifestPiece)}
		v.Say(ann, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{newer}})
		v.run(200 * time.Millisecond)
	}
	if v.last > v.live().Seq+3 {
		t.Errorf("it skipped %d that are yet to be made", v.last-v.live().Seq)
	}
}

// notice returns the origin's word that its feed had paused so long ago.
func (v *viewer) notice(ago time.Duration, newest stream.Mark) *wire.Notice {
	return new(wire.Notice(stream.SignNotice(v.show.PrivateKey(), v.show.Name, v.originTime()-ago, newest)))
}

// giveNotice lets time pass, in which every parent passes on the origin's notices.
func (v *viewer) giveNotice(d time.Duration, newest stream.Mark) {
	for range d / (2 * time.Second) {
		m := v.notice(0, newest)
		for _, q := range v.parents {
			if !q.gone {
				v.Say(q.addr, m)
			}
		}
		v.run(2 * time.Second)
	}
}

func TestTheOriginsNoticeTellsOfAPauseWithoutATracker(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		v := watching(t, ann, bob, cat, dan)
		v.offAir, v.noTracker, v.states = v.Now, true, nil
		newest := v.live().Mark()
		if restarted {
			newest = stream.Mark{}
		}
		v.run(3 * time.Second)
		v.wipe()
		v.giveNotice(30*time.Second, newest)
		if hellos := script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0)); len(hellos) > 0 || !slices.Equal(v.states, []mesh.State{mesh.OffAir}) {
			t.Errorf("it said Hello %d times, and was told %v", len(hellos), v.states)
		}
		v.run(v.show.Format.Delay)
		v.wantReason(status.NoSignal)
		v.wantUnbroken()
	}
}

func TestANoticeIsPassedOnOnceAndOnlyIfItIsFreshAndGenuine(t *testing.T) {
	v := watching(t, ann, bob, eve)
	v.offAir, v.noTracker = v.Now, true
	v.run(20 * time.Second)
	v.Say(cat, v.show.Subscribe(0))
	newest := v.live().Mark()
	forged, genuine := v.notice(time.Second, newest), v.notice(0, newest)
	forged.At = genuine.At
	v.Say(ann, v.notice(10*time.Second, newest))
	v.Say(eve, forged)
	v.wantReason(status.NoSignal)
	v.Say(ann, genuine)
	v.Say(bob, genuine)
	v.wantReason(status.Paused)
	if got := script.Heard[*wire.Notice](v.Scene, cat); len(got) != 1 || *got[0] != *genuine {
		t.Errorf("its child was sent %v", got)
	}
	if !v.shuns(eve) || v.shuns(ann) {
		t.Error("it should shun the forger, and only the forger")
	}
}

func TestReplayedNoticesDoNotHideThatTheFeedIsBack(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	v.strand()
	v.offAir = v.Now
	old := v.live().Mark()
	v.giveNotice(20*time.Second, old)
	last := v.notice(0, old)
	v.show.First -= v.show.Live(v.Now) - (old.Seq + 1) // so that the next number is made now
	v.offAir = 0
	for range 20 {
		v.Say(ann, last)
		v.wantEverySkipOnTime(time.Second)
	}
	v.wantState(mesh.Queued)
}

func TestANewcomerInAPauseWaitsForANoticeIfItsTrackerHasForgottenTheNewestSegment(t *testing.T) {
	v := newViewer(t, ann, bob, cat, dan)
	v.offAir = v.Now
	v.Now += time.Minute
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Hello); ok {
			v.Say(f.To, &wire.Introduction{Nonce: m.Nonce, Time: v.originTime(), ComeBack: time.Minute, Contacts: v.contacts()})
		} else {
			v.answer(f)
		}
	}
	v.join(10).run(3 * time.Second)
	if v.giveNotice(10*time.Second, stream.Mark{}); !slices.Equal(v.states, []mesh.State{mesh.OffAir}) {
		t.Errorf("it was told %v", v.states)
	}
}
