//go:build linux

package main

import (
	"fmt"
	"slices"
)

// A forgery doctors a record so as to break one promise. It changes the first few
// events of a kind that it picks.
type forgery struct {
	name, promise, kind string
	count               int
	pick                func(*event) bool
	doctor              func(*event)
}

// witness is a viewer that the plan leaves alone.
const witness = "v08.1"

func pictureSeen(e *event) bool { return e.Node == witness && e.Seq > 5 && e.Layers > 0 }
func toldPlaying(e *event) bool { return e.Node == witness && e.Text == "playing" }
func thirdAck(e *event) bool    { return e.Seq == 3 }
func always(*event) bool        { return true }

var forgeries = []forgery{
	{"wrong bytes", rightBytes, played, 1, pictureSeen, func(e *event) { e.Text = "0" + e.Text }},
	{"a layer that was not there", rightBytes, played, 1, pictureSeen, func(e *event) { e.Layers++ }},
	{"another segment's bytes", rightBytes, played, 1, pictureSeen, func(e *event) { e.Seq-- }},
	{"a step back", inOrder, played, 1, pictureSeen, func(e *event) { e.Seq -= 2 }},
	{"a late picture", onTime, played, 1, pictureSeen, func(e *event) { e.At = e.Due + lateMs + 1 }},
	{"a late skip", onTime, played, 3, pictureSeen, func(e *event) { e.At, e.Layers = e.Due+reportMs+1, 0 }},
	{"a picture chosen after its deadline", onTime, played, 1, pictureSeen, func(e *event) { e.Ms = e.Due + 1 }},
	{"an early skip", onTime, played, 1, pictureSeen, func(e *event) { e.At, e.Layers = e.Due-2*segmentMs, 0 }},
	{"a deadline missed before it came", onTime, played, 1, pictureSeen, func(e *event) { e.Kind, e.Due = missed, e.Due+2*segmentMs }},
	{"a missed segment that never got its skip", inOrder, played, 1, func(e *event) bool { return pictureSeen(e) && e.Seq > 9 }, func(e *event) { e.Kind = missed }},
	{"three skips", baseOnTime, played, 3, pictureSeen, func(e *event) { e.Layers = 0 }},
	{"a long darkness", notStarved, played, 2 * mostDark, pictureSeen, func(e *event) { e.Layers = 0 }},
	{"a gap", numbering, answered, 1, thirdAck, func(e *event) { e.Seq++ }},
	{"a number used twice", numbering, answered, 1, thirdAck, func(e *event) { e.Seq-- }},
	{"a segment gone from the disk", nothingLost, surveyed, 1, always, func(e *event) { e.IDs = e.IDs[1:] }},
	{"a repeat with a new due time", nothingLost, answered, 1, func(e *event) bool { return e.Seq == loseEvery }, func(e *event) { e.Due++ }},
	{"a broken rule accepted", answers, probed, 1, func(e *event) bool { return e.Want == 409 }, func(e *event) { e.Status = 200 }},
	{"an uneven due time", timetable, answered, 1, thirdAck, func(e *event) { e.Due += 5 * slewMs }},
	{"a skip of what was yet to be made", pauses, played, 1, pictureSeen, func(e *event) { e.At, e.Layers = e.Due-2*delayMs, 0 }},
	{"a picture for one who is queued", toldTruly, told, 1, toldPlaying, func(e *event) { e.Text = "queued" }},
	{"another state's reason", reasons, told, 1, toldPlaying, func(e *event) { e.Reason = "no_room" }},
	{"a full mesh that had room", reasons, told, 1, toldPlaying, func(e *event) { e.Text, e.Reason = "queued", "no_room" }},
	{"a limit exceeded", uploads, counted, 1, func(e *event) bool { return e.Node == witness }, func(e *event) { e.Bytes -= 1 << 30 }},
	{"a crash", carriesOn, killed, 1, always, func(e *event) { e.Kind = died }},
}

// catchForgeries checks the checker: each forgery must add a complaint about its promise.
func catchForgeries(p *plan, events []event, forgeries []forgery) error {
	honest := check(p, events)
	for _, f := range forgeries {
		doctored, left := slices.Clone(events), f.count
		for i := range doctored {
			if left > 0 && doctored[i].Kind == f.kind && f.pick(&doctored[i]) {
				f.doctor(&doctored[i])
				left--
			}
		}
		isNew := func(complaint string) bool { return !slices.Contains(honest.broken[f.promise], complaint) }
		if !slices.ContainsFunc(check(p, doctored).broken[f.promise], isNew) {
			return fmt.Errorf("the checker missed a record doctored to show %s", f.name)
		}
	}
	return nil
}
