// Package report shows what happened in a run, or compares several, as one HTML
// page that needs nothing from the network.
package report

import (
	"cmp"
	"math"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/chart"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
)

// Run is what a report needs of one record. It keeps nothing for each viewer,
// so large records can be read one at a time and still be compared.
type Run struct {
	Label string
	record.Run
	Scenario   *scenario.Scenario
	Figures    score.Figures
	Violations score.Violations
	Targets    []score.Target

	moments   []score.Moment // those due within the run
	spread    record.Spread
	classes   []class
	upload    upload
	uploadUse []chart.Point // by upload in Mbit/s
	shares    []chart.Point // of fair share, by the part of the audience that got less
	joins     []chart.Point // the part of newcomers with a picture, by seconds waited
}

// class is the mean rates, in Mbit/s, of a class of viewers.
type class struct {
	name              string
	played, fair, cap float64
}

// upload is what became of all the bytes that the origin and the honest viewers
// could have sent.
type upload struct {
	played, unfinished, duplicate, other, control, headers, idle float64
}

// Summarise scores a record and keeps what a report draws.
func Summarise(label string, r *record.Record) *Run {
	s := score.Of(r)
	run := &Run{
		Label: label, Run: r.Run, Scenario: r.Scenario, Figures: s.Figures, Violations: s.Violations,
		Targets: score.Targets(r.Scenario.Name), spread: r.Spread,
	}
	if s.Moments == nil {
		return run // too malformed to score, as its violations say
	}
	for _, m := range s.Moments {
		if m.DueMs < r.Scenario.DurationS*1000 {
			run.moments = append(run.moments, m)
		}
	}
	run.classes, run.upload, run.uploadUse = classes(r, s), account(r, s), uploadUse(r, s)
	run.shares, run.joins = distributions(s)
	return run
}

func classes(r *record.Record, s *score.Score) (classes []class) {
	for _, c := range r.Scenario.Classes {
		var sum score.Outcome
		for i, o := range s.Outcomes {
			if r.Viewers[i].Class == c.Name {
				sum.Owed, sum.Played, sum.Fair, sum.Cap = sum.Owed+o.Owed, sum.Played+o.Played, sum.Fair+o.Fair, sum.Cap+o.Cap
			}
		}
		if per := 1000 * float64(sum.Owed); per > 0 {
			classes = append(classes, class{c.Name, sum.Played / per, sum.Fair / per, sum.Cap / per})
		}
	}
	return classes
}

func account(r *record.Record, s *score.Score) (u upload) {
	// The origin's line has only a total, which is nearly all full packets of blocks.
	sent := float64(r.Segments[len(r.Segments)-1].SentBytes)
	canSend := r.Scenario.OriginUpload() * r.Scenario.DurationS
	u.headers = sent * mesh.PacketHeader / (mesh.PacketPayload + mesh.PacketHeader)
	for _, i := range s.BySpeed {
		v, o := r.Viewers[i], &s.Outcomes[i]
		sent, canSend = sent+float64(v.SentBytes), canSend+o.CanSend
		u.played += float64(o.MeshBytes)
		u.unfinished += float64(v.Received.Unfinished)
		u.duplicate += float64(v.Received.Duplicate)
		u.control += float64(v.Sent.Control)
		u.headers += float64(v.Sent.Headers)
	}
	u.other = max(0, sent-u.played-u.unfinished-u.duplicate-u.control-u.headers)
	u.idle = max(0, canSend-sent)
	return u
}

// speedGroups is enough to show the fastest 2% of an audience on their own.
const speedGroups = 50

// leastGroup keeps a point from showing the luck of one or two viewers.
const leastGroup = 10

func uploadUse(r *record.Record, s *score.Score) (points []chart.Point) {
	n := len(s.BySpeed)
	groups := min(speedGroups, (n+leastGroup-1)/leastGroup)
	for g := range groups {
		group := s.BySpeed[g*n/groups : (g+1)*n/groups]
		use, _ := s.UploadUse(r, group)
		median := r.Viewers[group[len(group)/2]]
		points = append(points, chart.Point{X: median.Rates[0].UploadKbps() / 1000, Y: use})
	}
	return points
}

const (
	// curvePoints is how finely a distribution is drawn.
	curvePoints = 200
	// rarestShare is how far into the unlucky tail the chart of shares looks.
	rarestShare = 0.001
)

func distributions(s *score.Score) (shareCurve, joinCurve []chart.Point) {
	shares, joins := s.Shares(), s.Joins()
	for i := range curvePoints + 1 {
		q := float64(i) / curvePoints
		if len(joins) > 0 {
			joinCurve = append(joinCurve, chart.Point{X: score.Quantile(joins, q), Y: q})
		}
		if tail := math.Pow(rarestShare, 1-q); len(shares) > 0 {
			shareCurve = append(shareCurve, chart.Point{X: tail, Y: score.Quantile(shares, tail)})
		}
	}
	return shareCurve, joinCurve
}

// spells names the parts of the run in which something was going on.
func (r *Run) spells() (spells []chart.Spell) {
	s := r.Scenario
	if s.ScoreFromS > 0 {
		spells = append(spells, chart.Spell{Name: "not scored", To: s.ScoreFromS})
	}
	verbs := map[scenario.Action]string{
		scenario.Leave: "leave", scenario.Join: "join", scenario.Throttle: "throttled", scenario.Pause: "paused", scenario.Stall: "stalling", scenario.Partition: "cut off",
	}
	for _, e := range s.Events {
		name := chart.Percent(e.Share) + " " + verbs[e.Do]
		if e.Do == scenario.OriginCrash {
			name = "origin down"
		} else if e.Do == scenario.OriginLine {
			name = "the origin's line carries " + chart.Percent(*e.UploadFactor)
		} else if e.Do == scenario.OriginLoss {
			name = e.Pick + " lost (" + cmp.Or(e.How, scenario.HowCrash) + ")"
		} else if who := cmp.Or(e.Pick, e.Class); who != "" && who != scenario.PickRandom {
			name += " (" + who + ")"
		}
		if e.AtS < s.DurationS {
			spells = append(spells, chart.Spell{Name: name, From: e.AtS, To: e.AtS + e.OverS + e.ForS})
		}
	}
	slices.SortStableFunc(spells, func(a, b chart.Spell) int { return cmp.Compare(a.From, b.From) })
	return spells
}
