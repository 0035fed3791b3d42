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

const hearsBreaks = `window.breaks = []; addEventListener("layermesh:timed", ({ detail }) => breaks.push(detail));`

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

func TestAViewerWhoJoinsDuringABreakIsToldOfItOnce(t *testing.T) {
	t.Parallel()
	o := startOrigin(t, small, 8, "DELAY_MS=3000")
	var reminder hls.Reminder
	cues := make(chan string, 1)
	o.playClipWith(func(layers [][]byte) {
		var events []timed.Event
		if len(cues) > 0 {
			events = []timed.Event{{Kind: timed.DateRange, At: 400 * time.Millisecond, Data: []byte(<-cues)}}
		}
		layers[0] = reminder.Append(timed.Append(slices.Clone(layers[0]), events, slog.Default()), time.Second)
	})
	join := func() tab {
		b := overhear(t, o.link.String(), hearsBreaks)
		b.watch(3)
		return b
	}
	early := join()
	cues <- `ID="half-time",SCTE35-OUT=0xFC,PLANNED-DURATION=900`
	early.until("breaks.length")
	early.watch(2)
	began := eval[int](early, "breaks[0].seq")

	late := join()
	late.insist("breaks.length == 1", `breaks[0].attributes.ID == "half-time" && breaks[0].offset == 0`, `breaks[0].splice.way == "out" && breaks[0].splice.duration == 900`,
		fmt.Sprintf("Math.abs(breaks[0].seq - breaks[0].splice.elapsed - %d.4) < 0.01", began))
	told, first := toldByWatch(t, o)
	if len(told) != 1 || told[0].ElapsedMs != int64(1000*(first-began)-400) {
		t.Errorf("the break began in segment %d, and watch, from %d, was told %+v", began, first, told)
	}

	cues <- `ID="half-time",SCTE35-IN=0xFC`
	for _, b := range []tab{early, late} {
		b.until(`breaks.at(-1).splice.way == "in"`)
		b.insist("breaks.length == 2")
	}
	early.insist(`breaks[0].offset == 0.4 && !("elapsed" in breaks[0].splice)`)
	early.watch(2)
	join().insist("breaks.length == 0")
	told, _ = toldByWatch(t, o)
	if len(told) > 0 {
		t.Errorf("after the break, watch was told %+v", told)
	}
}
