// Package times says where a run's time went: how long each phase took for half of the viewers,
// for most and for the last, what blocks waited for, and who was last.
package times

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/sim"
)

// Print writes the tables. Only honest viewers who were never cut off count.
func Print(w io.Writer, r *record.Record) {
	viewers := slices.DeleteFunc(slices.Clone(r.Viewers), func(v *record.Viewer) bool { return v.Behaviour != scenario.Honest || len(v.CutOff) > 0 })
	plan, readings := r.Scenario.Plan(), readingsOf(viewers)
	out := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	printPhases(out, r, viewers, readings)
	fmt.Fprintf(out, "\nlimits: one block by itself could reach 99%% in %.2f s on standing requests, or %.2f s on plain ones\n",
		sim.Roofline(plan, 1).Seconds(), sim.Roofline(plan, 3).Seconds())
	printWaits(out, viewers)
	printUplinks(out, viewers)
	printLast(out, r, plan, viewers, readings)
	out.Flush()
}

// reading is how old one segment was, in milliseconds, when one viewer had it.
type reading struct {
	viewer       *record.Viewer
	base, played uint16
}

func readingsOf(viewers []*record.Viewer) map[uint32][]reading {
	bySeq := map[uint32][]reading{}
	for _, v := range viewers {
		for i := range min(len(v.Ready.Base), len(v.Ready.Played)) {
			if seq := v.Ready.From + uint32(i); v.Ready.Base[i] > 0 {
				bySeq[seq] = append(bySeq[seq], reading{v, v.Ready.Base[i], v.Ready.Played[i]})
			}
		}
	}
	return bySeq
}

// marks are the shares at which a phase is read.
var marks = [...]float64{0.5, 0.9, 0.99, 1}

// at returns the values at the marks. It sorts them, and there must be some.
func at(values []float64) (read [len(marks)]float64) {
	slices.Sort(values)
	for i, share := range marks {
		read[i] = values[min(int(share*float64(len(values))), len(values)-1)]
	}
	return read
}

func printRow(w io.Writer, name string, ms [len(marks)]float64) {
	fmt.Fprintf(w, "%s\t%.3f\t%.3f\t%.3f\t%.3f\n", name, ms[0]/1000, ms[1]/1000, ms[2]/1000, ms[3]/1000)
}

func printSample(w io.Writer, name string, ms []float64) {
	if len(ms) > 0 {
		printRow(w, fmt.Sprintf("%s (%d)", name, len(ms)), at(ms))
	}
}

func printPhases(w io.Writer, r *record.Record, viewers []*record.Viewer, readings map[uint32][]reading) {
	fmt.Fprintln(w, "\nseconds until\thalf\t90%\t99%\tthe last")
	var first, announced, requests []float64
	for _, v := range viewers {
		for p := range v.Plays.All() {
			first = append(first, float64(p.AtMs)-v.JoinedMs)
			break
		}
		for _, waits := range v.Waits {
			for _, ms := range waits.Requests {
				requests = append(requests, float64(ms))
			}
		}
	}
	for _, s := range r.Segments {
		if len(readings[s.Seq]) > 0 {
			announced = append(announced, s.AnnouncedMs-s.HandedMs)
		}
	}
	printSample(w, "a newcomer has a picture", first)
	printSample(w, "a segment is saved and announced", announced)
	printSegments(w, "its base is whole", r, readings, func(x reading) uint16 { return x.base })
	printSegments(w, "all that is played is whole", r, readings, func(x reading) uint16 { return x.played })
	printSample(w, "a request is answered", requests)
}

// printSegments reads each segment by itself, among those who were there when it was made, and prints the median and the worst at each mark.
func printSegments(w io.Writer, name string, r *record.Record, readings map[uint32][]reading, age func(reading) uint16) {
	var columns [len(marks)][]float64
	for _, s := range r.Segments {
		var ages []float64
		for _, x := range readings[s.Seq] {
			if x.viewer.JoinedMs <= s.HandedMs {
				ages = append(ages, float64(age(x)))
			}
		}
		if len(ages) > 0 {
			for i, ms := range at(ages) {
				columns[i] = append(columns[i], ms)
			}
		}
	}
	if len(columns[0]) == 0 {
		return
	}
	var median, worst [len(marks)]float64
	for i, column := range columns {
		read := at(column)
		median[i], worst[i] = read[0], read[len(marks)-1]
	}
	printRow(w, name+": the median segment", median)
	printRow(w, name+": the worst", worst)
}

func printWaits(w io.Writer, viewers []*record.Viewer) {
	fmt.Fprintln(w, "\na block's mean seconds\tno parent had it\tnot yet asked for\tasked for")
	for i, name := range []string{"the base", "the layers above"} {
		var sum record.Waits
		for _, v := range viewers {
			if i < len(v.Waits) {
				x := v.Waits[i]
				sum = record.Waits{Blocks: sum.Blocks + x.Blocks, Unheard: sum.Unheard + x.Unheard, Unasked: sum.Unasked + x.Unasked, Asked: sum.Asked + x.Asked}
			}
		}
		if n := 1000 * float64(sum.Blocks); n > 0 {
			fmt.Fprintf(w, "%s\t%.3f\t%.3f\t%.3f\n", name, float64(sum.Unheard)/n, float64(sum.Unasked)/n, float64(sum.Asked)/n)
		}
	}
}

// printUplinks divides the time of each class's uplinks, over their whole stays.
func printUplinks(w io.Writer, viewers []*record.Viewer) {
	type use struct{ could, blocks, control, headers float64 }
	classes := map[string]use{}
	for _, v := range viewers {
		u, until := classes[v.Class], v.LeftMs
		for _, rate := range slices.Backward(v.Rates) {
			u.could, until = u.could+rate.UploadKbps()*(until-rate.FromMs())/8, rate.FromMs()
		}
		classes[v.Class] = use{u.could, u.blocks + float64(v.Sent.Blocks), u.control + float64(v.Sent.Control), u.headers + float64(v.Sent.Headers)}
	}
	fmt.Fprintln(w, "\nshare of uplinks' time\tvideo\tmessages\theaders\tidle")
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		if u := classes[class]; u.could > 0 {
			fmt.Fprintf(w, "%s\t%.3f\t%.3f\t%.3f\t%.3f\n", class, u.blocks/u.could, u.control/u.could, u.headers/u.could, 1-(u.blocks+u.control+u.headers)/u.could)
		}
	}
}
