package playout_test

import (
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/playout"
	"layermesh/internal/core/peer/status"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/serving"
	"layermesh/internal/lab/script"
)

// buffer is a [playout.Buffer] that aims for the base of everything.
type buffer struct {
	serving.Cache
	next   uint32
	passed uint32 // but for this one
}

func (b *buffer) Span() (next, end uint32) { return b.next, b.next + 16 }

func (b *buffer) Aim(seq uint32) int {
	if seq == b.passed {
		return 0
	}
	return 1
}

// viewer is a playout that has just arrived, with an exact clock.
type viewer struct {
	*playout.Playout
	show      *script.Broadcast
	buffer    buffer
	timetable *timetable.Timetable
	place     playout.Place
	now       mesh.Time
	reported  string // the layers of each segment, as digits; 0 is a skip
}

var roomy, tight = playout.Place{Aim: 3, Roomy: true}, playout.Place{Aim: 1, EverQueued: true}

func arrive(place playout.Place) *viewer {
	v := &viewer{show: script.Final(), place: place, now: script.Start + 100*time.Second}
	var c clock.Clock
	c.Observe(v.now, v.now, v.now)
	c.SetSegment(v.show.Format.Segment)
	v.buffer.next, v.timetable, v.place.Since = v.show.Live(v.now), timetable.New(script.Start, &c), v.now
	v.Playout = playout.New(v.now, &c, v.timetable, &v.buffer)
	v.Open(v.show.Format)
	return v
}

// receive goes through a story, with a character for each segment: the layers that are whole, or '-'
// for no manifest. Each comes as it is made.
func (v *viewer) receive(story string) {
	for _, layers := range story {
		if layers != '-' {
			seg := v.show.Segment(v.show.Live(v.now))
			v.buffer.Open(seg.Manifest).Have = seg.Upto(int(layers - '0'))
			v.timetable.Saw(seg.Manifest)
		}
		v.wait(v.show.Format.Segment)
	}
}

// playOut is receive, and then waits until the last of them is due.
func (v *viewer) playOut(story string) {
	v.receive(story + strings.Repeat("-", v.show.Format.Window()-1))
}

func (v *viewer) wait(d time.Duration) {
	for end := v.now + d; v.now < end; v.now = min(v.NextWake(), end) {
		v.poll()
	}
}

func (v *viewer) poll() {
	for {
		event, layers := v.Poll(v.now, v.place)
		if event == status.Waited || event == status.Stalled {
			v.Review(v.now, event, v.place)
			return
		}
		v.Note(v.now, layers, v.place)
		if v.Review(v.now, event, v.place); v.Started() {
			v.reported += string(rune('0' + layers))
		}
		v.buffer.Drop(v.buffer.next)
		v.buffer.next++
	}
}

func TestStories(t *testing.T) {
	settled := strings.Repeat("3", 16)
	for _, c := range []struct {
		name, story string
		place       playout.Place
		reported    string
		last        status.Reason
	}{
		{"no skip is owed before the first picture", "00123", roomy, "123", status.Playing},
		{"a later manifest shows that one was made", "33--3", roomy, "33003", status.Playing},
		{"nothing else does", "33-----", roomy, "33", status.NoSignal},
		{"a first picture waits until the next has begun to come", "3033", roomy, "33", status.Playing},
		{"but not for ever", "3030303", roomy, "30303", status.Playing},
		{"a newcomer sits through one skip", "330", roomy, "330", status.Playing},
		{"but not two, whatever the votes say", "3300", roomy, "3300", status.NotReceiving},
		{"later, two skips are sat through", settled + "00", roomy, settled + "00", status.Playing},
		{"but not three", settled + "000", roomy, settled + "000", status.NotReceiving},
		{"nor a third of all, however scattered", settled + "033033033030", roomy, settled + "033033033030", status.NotReceiving},
		{"though a few are", "330333303333033330", roomy, "330333303333033330", status.Playing},
		{"a lucky picture does not start the count again", "33000000100", roomy, "33000000100", status.NotReceiving},
		{"one that is gathering parents waits for three bases", "1101110", playout.Place{Aim: 1, Roomy: true, Gathering: true}, "1110", status.BaseOnly},
		{"a tight mesh waits for a safe start", "1101111", tight, "1111", status.BaseOnly},
		{"however long that takes", "1010101010101010111", playout.Place{Aim: 1}, "111", status.BaseOnly},
		{"and for a place", "1111", playout.Place{Aim: 1, Full: true}, "", status.NotReceiving},
		{"one that is not admitted plays nothing", "111", playout.Place{}, "", status.NoRoom},
	} {
		v := arrive(c.place)
		if v.playOut(c.story); v.reported != c.reported || v.Reason() != c.last {
			t.Errorf("%s: it reported %q and is %v, want %q and %v", c.name, v.reported, v.Reason(), c.reported, c.last)
		}
	}
}

func TestAViewerThatHasHadAPicturePlaysEveryBaseThatItHolds(t *testing.T) {
	v := arrive(roomy)
	v.receive("33330000")
	v.place = playout.Place{Aim: 1, EverQueued: true, Full: true}
	if v.playOut("0000101"); v.reported != "333300000000101" {
		t.Errorf("it reported %q", v.reported)
	}
}

func TestABaseThatANewcomerHoldsAndMayNotStartWithIsNoMiss(t *testing.T) {
	v := arrive(playout.Place{Aim: 1, Full: true})
	if v.playOut("1111"); v.Dark() != 0 {
		t.Errorf("it counts %d misses", v.Dark())
	}
}

func TestAViewerKeepsItsPlaceThroughSixSkipsButNotSeven(t *testing.T) {
	for story, keeps := range map[string]bool{"33000000": true, "330000000": false, "33000000100": false} {
		v := arrive(roomy)
		if v.playOut(story); v.Watching() != keeps {
			t.Errorf("after %q, watching is %v", story, v.Watching())
		}
	}
}

func TestOnlyAFirstBaseIsWaitedForUntilTheLastMoment(t *testing.T) {
	for _, c := range []struct {
		name, story string        // which ends when the 0 has a second left
		early       time.Duration // how long before it is due its base comes
		reported    string
	}{
		{"a first picture is just in time", "0333333", 100 * time.Millisecond, "1"},
		{"it is too late", "0333333", 10 * time.Millisecond, ""},
		{"a player that is running gets it in time to show it whole", "30333333", 260 * time.Millisecond, "31"},
		{"or not at all", "30333333", 240 * time.Millisecond, "30"},
	} {
		v := arrive(roomy)
		v.place.Since -= time.Minute // so that it takes any start
		v.receive(c.story)
		slot := v.buffer.Slot(v.buffer.next)
		base := slot.Upto(1)
		v.wait(time.Second - c.early)
		slot.Have = base
		if v.wait(c.early); v.reported != c.reported {
			t.Errorf("%s: it reported %q, want %q", c.name, v.reported, c.reported)
		}
	}
}

func TestASegmentWhoseDeadlineWasReportedAsMissedIsNotPlayed(t *testing.T) {
	v := arrive(roomy)
	v.playOut("33")
	seg := v.show.Segment(v.buffer.next)
	v.wait(seg.Due - 100*time.Millisecond - v.now)
	if due, missed := v.Missed(v.now); !missed || due != seg.Due {
		t.Fatalf("it reports %v, %v", due, missed)
	}
	v.buffer.Open(seg.Manifest).Have = seg.Upto(3)
	if v.poll(); v.reported != "330" {
		t.Errorf("it reported %q", v.reported)
	}
}

// A newcomer goes back for less as its guess of the cover falls, and may by then hold older segments.
func TestEvenWithRoomAFirstPictureDoesNotComeBeforeASegmentThatWasPassedOver(t *testing.T) {
	v := arrive(roomy)
	v.buffer.passed = v.buffer.next + 2
	if v.playOut("110111"); v.reported != "111" {
		t.Errorf("it reported %q", v.reported)
	}
}

func TestInATightMeshAFirstPictureIsNotOneThatTheViewerHasLeftOut(t *testing.T) {
	v := arrive(playout.Place{Aim: 1})
	v.buffer.passed = v.buffer.next
	if v.playOut("21111"); v.reported != "1111" {
		t.Errorf("it reported %q", v.reported)
	}
}

func TestInARushOrOnANarrowDownloadAFirstPictureWaitsForTheSecond(t *testing.T) {
	for place, want := range map[playout.Place]string{{}: "10111", {Rushed: true}: "111", {Narrow: true}: "111"} {
		place.Aim, place.Roomy = 3, true
		v := arrive(place)
		v.buffer.next -= 7 // it has gone back for segments that are nearly due
		for i, layers := range []int{1, 0, 1, 1, 1} {
			seg := v.show.Segment(v.buffer.next + uint32(i))
			v.buffer.Open(seg.Manifest).Have = seg.Upto(layers)
			v.timetable.Saw(seg.Manifest)
		}
		if v.wait(5 * time.Second); v.reported != want {
			t.Errorf("with %+v, it reported %q", place, v.reported)
		}
	}
}

func TestOnlyAFirstPictureIsHandedOverNearlyASegmentEarly(t *testing.T) {
	v := arrive(roomy)
	v.receive("3333333") // the first is then due in a second
	if v.wait(150 * time.Millisecond); v.reported != "3" {
		t.Errorf("850 ms before the first was due, it had reported %q", v.reported)
	}
	if v.wait(time.Second); v.reported != "3" {
		t.Errorf("as long before the second was due, it had reported %q", v.reported)
	}
}

func TestANewcomerWithNoManifestIsWokenWhenItsPatienceEnds(t *testing.T) {
	var c clock.Clock
	o := playout.New(script.Start, &c, timetable.New(script.Start, &c), new(buffer))
	o.Poll(script.Start+time.Second, roomy)
	if e, _ := o.Poll(min(o.NextWake(), script.Start+time.Hour), roomy); e != status.Stalled || o.NextWake() != mesh.Never {
		t.Errorf("it is still left to think that it is joining")
	}
	if o.Poll(script.Start, roomy); o.NextWake() > script.Start+4100*time.Millisecond {
		t.Errorf("it sleeps for %v", o.NextWake()-script.Start)
	}
}

func TestABaseThatComesTooLateToBeShownWholeIsASkip(t *testing.T) {
	v := arrive(roomy)
	v.place.Since -= time.Minute
	v.receive("30333333")
	slot := v.buffer.Slot(v.buffer.next)
	base := slot.Upto(1)
	v.wait(time.Second - 100*time.Millisecond)
	slot.Have = base
	if v.poll(); v.reported != "30" {
		t.Errorf("with 100 ms left, it was counted as played: %q", v.reported)
	}
}
