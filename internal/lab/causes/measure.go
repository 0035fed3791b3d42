package causes

import (
	"regexp"
	"strconv"
	"strings"

	"gonum.org/v1/gonum/floats"

	"layermesh/internal/lab/explore"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// Measure is a figure of one run, on which two programs are compared.
type Measure struct {
	Name   string
	worse  float64 // 1 if more is worse, and -1 if less is
	margin float64 // a mean that moves by less is not worth failing a build for
	digits int     // shown after the point
	of     func(finished) float64
}

// finished is a run and its score.
type finished struct {
	*record.Record
	*score.Score
	explored bool
}

const failedRuns = "failed"

// Measures are defined in docs/developers/lab.md.
var Measures = []Measure{
	{failedRuns, 1, 0, 0, failed},
	{"missed_%", 1, 0, 3, func(f finished) float64 { return 100 * (1 - f.Figures["base_on_time"]) }},
	{"lost_%", 1, 0, 3, lost},
	{"backlog_%", 1, 0, 1, backlog},
	{"efficiency", -1, 0.005, 3, figure("efficiency")},
	{"quality", -1, 0.005, 3, quality},
	{"picture_s", 1, 0.1, 2, meanWait},
	{"switches", 1, 0.2, 2, switches},
}

func figure(name string) func(finished) float64 {
	return func(f finished) float64 { return f.Figures[name] }
}

// quality is the score's. But a ladder that follows would earn full marks by asking for little, so that is judged by its picture.
func quality(f finished) float64 {
	if stream := f.Scenario.Stream; stream.Follows() {
		return f.Figures["picture_kbps"] / float64(stream.MostKbps)
	}
	return f.Figures["quality"]
}

// switches is how often in a minute a viewer's picture changed, by its own choice or by the ladder's.
func switches(f finished) float64 {
	return f.Figures["switches_per_min"] + 60*f.Figures["ladder_changes"]/(f.Scenario.DurationS-f.Scenario.ScoreFromS)
}

// failed is 1 for a run that broke the promise of the base. The explorer also draws what nothing could serve, and excuses that.
func failed(f finished) float64 {
	broken := f.Figures["viewers_under_99"]+f.Figures["watchers_short"]+f.Figures["evicted"] > 0
	if f.explored {
		broken = len(explore.Check(f.Record).Failures) > 0
	}
	if broken {
		return 1
	}
	return 0
}

// lost is the percentage of the base that viewers went without after their first picture, queued or not.
func lost(f finished) float64 {
	var watched, lost int
	for _, o := range f.Outcomes {
		watched += o.Watched
		lost += o.Lost
	}
	return 100 * float64(lost) / float64(max(watched, 1))
}

// A segment is part of a backlog if it was announced over heldMs late, and counts if it then had inHandMs left.
const heldMs, inHandMs = 100, 2000

// backlog is the percentage of such segments that honest viewers skipped. The score leaves out those of an outage of over 3 s.
func backlog(f finished) float64 {
	held := map[uint32]bool{}
	for _, s := range f.Segments {
		held[s.Seq] = s.AnnouncedMs-s.HandedMs > heldMs && s.DueMs-s.AnnouncedMs >= inHandMs
	}
	var due, skipped int
	for _, v := range f.Viewers {
		for p := range v.Plays.All() {
			if !held[p.Seq] || v.Behaviour != scenario.Honest {
				continue
			}
			due++
			if p.Layers == 0 {
				skipped++
			}
		}
	}
	return 100 * float64(skipped) / float64(max(due, 1))
}

// fewestLate viewers who came once there was video to play are enough to time a first picture by.
const fewestLate = 5

// meanWait is the mean time to a first picture, or to the end of the stay of one who never had any.
// Those who came before the first segment was due had to wait for that, so they count only if few came later.
func meanWait(f finished) float64 {
	var all, late []float64
	for i, o := range f.Outcomes {
		v := f.Viewers[i]
		if o.WaitS == 0 {
			continue
		}
		seconds := min(o.WaitS, (v.LeftMs-v.JoinedMs)/1000)
		all = append(all, seconds)
		if v.JoinedMs >= f.Segments[0].DueMs {
			late = append(late, seconds)
		}
	}
	if len(late) >= fewestLate {
		all = late
	}
	return floats.Sum(all) / float64(max(len(all), 1))
}

var (
	bytesLine = regexp.MustCompile(`(?m)^(audience|origin|blocks) (?:upload|sent): +(.*)$`)
	bytesPart = regexp.MustCompile(`(-?[\d.]+)% ([^,]+)`)
)

// parseBytes reads the percentages in sim's account of where the bytes went. The record has fewer kinds.
func parseBytes(printed string) map[string]float64 {
	percent := map[string]float64{}
	for _, line := range bytesLine.FindAllStringSubmatch(printed, -1) {
		for _, part := range bytesPart.FindAllStringSubmatch(line[2], -1) {
			kind, _, _ := strings.Cut(part[2], " ")
			percent[line[1]+" "+kind], _ = strconv.ParseFloat(part[1], 64) // the pattern allows only a number
		}
	}
	return percent
}
