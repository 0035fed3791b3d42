//go:build browser

package e2e

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os/exec"
	"slices"
	"testing"
	"time"

	"layermesh/internal/programs/watch"
	"layermesh/internal/video/hls"
	"layermesh/internal/video/timed"
)

const hearsBreaks = `window.breaks = []; addEventListener("layermesh:timed", ({ detail }) => breaks.push(detail));
	window.shown = []; addEventListener("layermesh:shown", ({ detail }) => shown.push(detail));`

// toldByWatch returns the timed data of the first three segments that a new `layermesh watch` plays, and the first one's number.
func toldByWatch(t *testing.T, o *origin) (told []watch.TimedLine, first int) {
	cmd := exec.Command(layermesh, "watch", o.link.String(), "--json")
	lines := json.NewDecoder(must(cmd.StdoutPipe()))
	start(t, cmd)
	for played := 0; played < 3; {
		var line watch.Line
		must(0, lines.Decode(&line))
		if line.Play == nil || line.Play.Layers == 0 {
			continue
		}
		if played == 0 {
			first = int(line.Play.Seq)
		}
		played++
		told = append(told, line.Play.Timed...)
	}
	return told, first
}

const (
	breakOut = `ID="half-time",SCTE35-OUT=0xFC,PLANNED-DURATION=900`
	breakIn  = `ID="half-time",SCTE35-IN=0xFC`
)

// playCued plays the clip. It returns a function that puts a date range 0.4 s into the next segment, and returns that one's number.
func (o *origin) playCued() (cue func(attributes string) (seq int)) {
	var reminder hls.Reminder
	cues, seqs, seq := make(chan string), make(chan int), 0
	o.playClipWith(func(layers [][]byte) {
		seq++
		var events []timed.Event
		select {
		case attributes := <-cues:
			events = []timed.Event{{Kind: timed.DateRange, At: 400 * time.Millisecond, Data: []byte(attributes)}}
			seqs <- seq
		default:
		}
		layers[0] = reminder.Append(timed.Append(slices.Clone(layers[0]), events, slog.Default()), time.Second)
	})
	return func(attributes string) int {
		cues <- attributes
		return <-seqs
	}
}

// wantLastCue checks the last event against the segment that had it: at its frame if that was shown, or else with the next that was.
func (b tab) wantLastCue(way string, seq int) {
	b.Helper()
	b.until(fmt.Sprintf("breaks.at(-1)?.splice.way == %q", way))
	next := eval[int](b, fmt.Sprintf("shown.find((s) => s.layers && s.seq >= %d).seq", seq))
	b.insist(fmt.Sprint("breaks.at(-1).seq == ", next), `breaks.at(-1).attributes.ID == "half-time"`)
	if next == seq {
		b.insist(`breaks.at(-1).offset == 0.4 && !("elapsed" in breaks.at(-1).splice)`)
	} else {
		b.insist("breaks.at(-1).offset == 0", fmt.Sprintf("Math.abs(%d - breaks.at(-1).splice.elapsed - %d.4) < 0.01", next, seq))
	}
}

func TestAViewerWhoJoinsDuringABreakIsToldOfItOnce(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 8, "DELAY_MS=3000")
	cue := o.playCued()
	join := func() tab {
		b := overhear(t, o.link.String(), hearsBreaks)
		b.watch(3)
		return b
	}
	early := join()
	began := cue(breakOut)
	early.wantLastCue("out", began)
	early.watch(2)

	late := join()
	late.wantLastCue("out", began)
	late.insist("breaks.length == 1 && breaks[0].splice.elapsed > 0 && breaks[0].splice.duration == 900")
	told, first := toldByWatch(t, o)
	if len(told) != 1 || told[0].ElapsedMs != int64(1000*(first-began)-400) {
		t.Errorf("the break began in segment %d, and watch, from %d, was told %+v", began, first, told)
	}

	ended := cue(breakIn)
	for _, b := range []tab{early, late} {
		b.wantLastCue("in", ended)
		b.insist("breaks.length == 2")
	}
	early.watch(2)
	join().insist("breaks.length == 0")
	told, _ = toldByWatch(t, o)
	if len(told) > 0 {
		t.Errorf("after the break, watch was told %+v", told)
	}
}

func TestAViewerWhoSkipsTheEndOfABreakIsToldOfItOnce(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 8)
	cue := o.playCued()
	b := overhear(t, o.link.String(), hearsBreaks)
	b.watch(1)
	b.wantLastCue("out", cue(breakOut))
	ended := cue(breakIn)
	b.tamper(fmt.Sprintf("(s) => (s.seq == %d ? { seq: s.seq, layers: 0 } : s)", ended))
	b.wantLastCue("in", ended)
	b.watch(3)
	b.insist("breaks.length == 2 && breaks[1].splice.elapsed > 0")
}

func TestAViewerWhoJoinsAfterAPauseInABreakIsToldHowLongItHasLasted(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 8, "DELAY_MS=3000")
	// This encoder repeats nothing, like one that has been restarted.
	first := true
	held := o.playClipWith(func(layers [][]byte) {
		if first {
			event := timed.Event{Kind: timed.DateRange, At: 400 * time.Millisecond, Data: []byte(breakOut)}
			layers[0] = timed.Append(slices.Clone(layers[0]), []timed.Event{event}, slog.Default())
		}
		first = false
	})
	o.awaitVideo(0)
	held.Store(true)
	time.Sleep(5 * time.Second)
	before := len(o.dueTimes())
	held.Store(false)
	o.awaitVideo(before + 3)
	elapsed := func(seq int) float64 { return (o.dueTimes()[seq] - o.dueTimes()[1] - 400) / 1000 }

	b := overhear(t, o.link.String(), hearsBreaks)
	b.until("breaks.length")
	b.watch(2)
	b.insist(`breaks.length == 1 && breaks[0].splice.way == "out" && breaks[0].splice.duration == 900 && breaks[0].attributes.ID == "half-time"`,
		fmt.Sprintf("Math.abs(breaks[0].splice.elapsed - %f) < 0.2", elapsed(eval[int](b, "breaks[0].seq"))))
	told, _ := toldByWatch(t, o)
	if len(told) != 1 || float64(told[0].ElapsedMs)/1000 < elapsed(before+1) {
		t.Errorf("watch was told %+v", told)
	}
}
