package score

import (
	"slices"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

type (
	run   = record.Record
	plays = []record.Play
)

// replay rewrites the plays of the first viewer.
func replay(edit func(plays) plays) func(*run) {
	return func(r *run) {
		v := r.Viewers[0]
		edited := edit(slices.Collect(v.Plays.All()))
		v.Plays = record.Plays{}
		for _, p := range edited {
			v.Plays.Add(p)
		}
	}
}

// misplay changes one of them.
func misplay(edit func(*record.Play)) func(*run) {
	return replay(func(ps plays) plays { edit(&ps[50]); return ps })
}

// miss has the first viewer skip one so long after it was due, having reported its deadline at each of the times given.
func miss(skipMs int64, reportMs ...float64) func(*run) {
	return func(r *run) {
		misplay(func(p *record.Play) {
			for _, ms := range reportMs {
				r.Viewers[0].Missed = append(r.Viewers[0].Missed, record.Miss{float64(p.AtMs), float64(p.AtMs) + ms})
			}
			p.Layers, p.AtMs = 0, p.AtMs+skipMs
		})(r)
	}
}

// missLast has it report only the deadlines of so many last ones.
func missLast(n int) func(*run) {
	return func(r *run) {
		replay(func(ps plays) plays {
			for _, p := range ps[len(ps)-n:] {
				r.Viewers[0].Missed = append(r.Viewers[0].Missed, record.Miss{float64(p.AtMs), float64(p.AtMs)})
			}
			return ps[:len(ps)-n]
		})(r)
	}
}

// cutOff has everyone cut off for a minute, and the first viewer skip one late.
func cutOff(by scenario.Action) func(*run) {
	return func(r *run) {
		addEvent(scenario.Event{Do: by, AtS: 30, ForS: 60, Share: 1})(r)
		everyone(func(v *record.Viewer) { v.CutOff = [][2]float64{{30e3, 90e3}} })(r)
		miss(5000)(r)
	}
}

// stalled has the first viewer's computer stand still for 2 s from when a segment is due, and report the skip so long after that.
func stalled(afterMs int64) func(*run) {
	return func(r *run) {
		addEvent(scenario.Event{Do: scenario.Stall, Share: 1})(r)
		misplay(func(p *record.Play) {
			r.Viewers[0].Stalls = [][2]float64{{float64(p.AtMs), float64(p.AtMs + 2000)}}
			p.Layers, p.AtMs = 0, p.AtMs+2000+afterMs
		})(r)
	}
}

func everyone(edit func(*record.Viewer)) func(*run) {
	return func(r *run) {
		for _, v := range r.Viewers {
			edit(v)
		}
	}
}

func addEvent(e scenario.Event) func(*run) {
	return func(r *run) { r.Scenario.Events = append(r.Scenario.Events, e) }
}

// loseMember takes one of three members away from 50 s to 60 s. Member 0 had led, and the given ones announce meanwhile.
// The segment that is ready just then is held back for so long.
func loseMember(pick string, heldMs float64, by ...int) func(*run) {
	return func(r *run) {
		r.Scenario.Origin.Members = 3
		addEvent(scenario.Event{Do: scenario.OriginLoss, Pick: pick, AtS: 50, ForS: 10})(r)
		for i := range r.Segments {
			if r.Segments[i].By = []int{0, 1, 2}; i >= 50 && i < 60 {
				r.Segments[i].By = by
			}
			r.Segments[i].SentBytes /= 2 // to leave room for a shorter span between two announcements
		}
		r.Segments[50].AnnouncedMs += heldMs
	}
}

// Each case takes a faultless record and breaks one promise, or comes as near
// to it as is allowed.
func TestEveryBrokenPromiseIsCaught(t *testing.T) {
	const allowed = Kind("")
	for name, c := range map[string]struct {
		want   Kind
		damage func(*run)
	}{
		"a flipped bit":           {WrongBytes, misplay(func(p *record.Play) { p.CRC ^= 1 })},
		"a layer that is missing": {WrongBytes, misplay(func(p *record.Play) { p.Layers++ })},
		"a layer never made":      {UnknownSegment, misplay(func(p *record.Play) { p.Layers = 200 })},
		"a segment never made":    {UnknownSegment, misplay(func(p *record.Play) { p.Seq = 5000 })},
		"100 ms late":             {allowed, misplay(func(p *record.Play) { p.AtMs += 100 })},
		"101 ms late":             {Mistimed, misplay(func(p *record.Play) { p.AtMs += 101 })},
		"a segment early":         {allowed, misplay(func(p *record.Play) { p.AtMs -= 1000 })},
		"earlier still":           {Mistimed, misplay(func(p *record.Play) { p.AtMs -= 1001 })},
		"a skip a second late":    {allowed, misplay(func(p *record.Play) { p.Layers, p.AtMs = 0, p.AtMs+1000 })},
		"a skip later still":      {Mistimed, misplay(func(p *record.Play) { p.Layers, p.AtMs = 0, p.AtMs+1001 })},
		"a swap":                  {OutOfOrder, replay(func(ps plays) plays { ps[5], ps[6] = ps[6], ps[5]; return ps })},
		"a repeat":                {OutOfOrder, replay(func(ps plays) plays { return slices.Insert(ps, 5, ps[5]) })},
		"a silent skip":           {OutOfOrder, replay(func(ps plays) plays { return slices.Delete(ps, 5, 6) })},
		"falling silent":          {Unreported, replay(func(ps plays) plays { return ps[:len(ps)-3] })},
		"never a picture":         {Starved, replay(func(plays) plays { return nil })},
		"a picture while queued":  {WrongState, func(r *run) { r.Viewers[0].States[1].State = mesh.Queued }},

		"a late skip, missed in time":    {allowed, miss(5000, 1000)},
		"a late skip, missed late":       {Mistimed, miss(5000, 1001)},
		"a late skip while frozen":       {allowed, cutOff(scenario.Pause)},
		"a late skip behind a partition": {Mistimed, cutOff(scenario.Partition)},
		"a skip a second after a stall":  {allowed, stalled(1000)},
		"a skip longer after one":        {Mistimed, stalled(1001)},
		"a stall of its own accord":      {WrongAudience, func(r *run) { r.Viewers[0].Stalls = [][2]float64{{30e3, 31e3}} }},
		"missed early":                   {FalseMiss, miss(0, -1001)},
		"missed twice":                   {FalseMiss, miss(0, 0, 0)},
		"missed, and played":             {FalseMiss, func(r *run) { r.Viewers[0].Missed = []record.Miss{{60e3, 60e3}} }},
		"leaving without word":           {allowed, missLast(3)},
		"never catching up":              {Unreported, missLast(35)},

		"a gap in numbering":  {Numbering, func(r *run) { r.Segments = slices.Delete(r.Segments, 30, 31) }},
		"a number used again": {Numbering, func(r *run) { r.Segments[30].Seq-- }},
		"a moved due time":    {Timetable, func(r *run) { r.Segments[30].DueMs += 50 }},
		"one moved by 2 ms":   {Timetable, func(r *run) { r.Segments[30].DueMs += 2 }},
		"a stream cut short":  {Timetable, func(r *run) { r.Segments = r.Segments[:100] }},
		"nothing to score":    {Timetable, func(r *run) { r.Scenario.ScoreFromS = 115 }},
		"a held segment":      {LateAnnouncement, func(r *run) { r.Segments[119].AnnouncedMs += 1001 }},
		"held by a crash": {allowed, func(r *run) {
			r.Segments[119].AnnouncedMs += 2500
			addEvent(scenario.Event{Do: scenario.OriginCrash, AtS: 119, ForS: 2})(r)
		}},

		"announced while down":         {Malformed, addEvent(scenario.Event{Do: scenario.OriginCrash, AtS: 50.5, ForS: 1})},
		"a total that falls":           {Malformed, func(r *run) { r.Segments[119].SentBytes = 0 }},
		"held by a failover":           {allowed, loseMember(scenario.PickLeader, 1500, 1, 2)},
		"slewed by a failover":         {allowed, slewed(2)},
		"slewed by more":               {Timetable, slewed(3)},
		"held for longer":              {LateAnnouncement, loseMember(scenario.PickLeader, 1501, 1, 2)},
		"a follower lost":              {allowed, loseMember(scenario.PickFollower, 1000, 0, 2)},
		"held by a follower's loss":    {LateAnnouncement, loseMember(scenario.PickFollower, 1001, 0, 2)},
		"a lost leader that announces": {WrongMembers, loseMember(scenario.PickLeader, 0, 1, 0)},
		"nobody really lost":           {WrongMembers, loseMember(scenario.PickFollower, 0, 0, 1, 2)},
		"announced by nobody":          {WrongMembers, loseMember(scenario.PickFollower, 0)},

		"an origin too fast": {OverUpload, func(r *run) { r.Segments[119].SentBytes += 500_000 }},
		"a viewer too fast":  {OverUpload, func(r *run) { r.Viewers[0].SentBytes *= 2 }},
		"a burst":            {OverUpload, func(r *run) { r.Viewers[0].PeakBytes *= 2 }},
		"free bytes":         {OutOfNowhere, everyone(func(v *record.Viewer) { v.SentBytes /= 2 })},
		"a kept upload used": {Unwilling, func(r *run) { r.Scenario.Classes[0].KeepsUpload = true }},
		"a kept upload that only asks": {allowed, func(r *run) {
			keeper := r.Scenario.Classes[0]
			keeper.Name, keeper.Share, keeper.KeepsUpload, r.Scenario.Classes[0].Share = "keeper", 0.01, true, 0.99
			r.Scenario.Classes = append(r.Scenario.Classes, keeper)
			r.Viewers[0].Class, r.Viewers[0].SentBytes = keeper.Name, 2_800_000 // 15% of 14 MB, and 50 kbit/s, but for a little
		}},
		"a peak under the mean": {Malformed, func(r *run) { r.Viewers[0].PeakBytes /= 2 }},
		"no rates":              {Malformed, func(r *run) { r.Viewers[0].Rates = nil }},
		"no checksums":          {Malformed, func(r *run) { r.Segments[3].CRC = nil }},
		"no segments":           {Malformed, func(r *run) { r.Segments = nil }},

		"viewers left out":      {WrongAudience, func(r *run) { r.Viewers = r.Viewers[5:] }},
		"viewers declared lost": {allowed, func(r *run) { r.Viewers, r.Scenario.LostViewers = r.Viewers[5:], 5 }},
		"a faster link":         {WrongAudience, func(r *run) { r.Viewers[0].Rates[0][1] *= 2 }},
		"passed off as hostile": {WrongAudience, func(r *run) { r.Viewers[0].Behaviour = scenario.Greedy }},
		"an invented pause":     {WrongAudience, func(r *run) { r.Viewers[0].CutOff = [][2]float64{{30e3, 40e3}} }},
		"an invented throttle":  {WrongAudience, func(r *run) { r.Viewers[0].Rates = append(r.Viewers[0].Rates, record.Rate{30e3, 1200, 100}) }},
		"an invented exodus":    {WrongAudience, everyone(func(v *record.Viewer) { v.LeftMs -= 2000 })},
		"halftime left out":     {WrongAudience, addEvent(scenario.Event{Do: scenario.Leave, AtS: 60, Share: 0.2, Pick: scenario.PickFastest})},
		"a class left out": {WrongAudience, func(r *run) {
			r.Scenario.Classes[0].Share = 0.5
			r.Scenario.Classes = append(r.Scenario.Classes, scenario.Class{Name: "phone", Share: 0.5})
		}},
	} {
		r := made(t, even, steady)
		c.damage(r)
		s := Of(r)
		caught := slices.ContainsFunc(s.Violations, func(v Violation) bool { return v.Kind == c.want })
		if passed := s.Check() == nil; passed != (c.want == allowed) || !passed && !caught {
			t.Errorf("%s: want %q, got %v", name, c.want, s.Violations)
		}
	}
}

// slewed has the segment that follows a leader's loss fall due late.
func slewed(ms float64) func(*run) {
	return func(r *run) {
		loseMember(scenario.PickLeader, 300, 1, 2)(r)
		r.Segments[slices.IndexFunc(r.Segments, func(s record.Segment) bool { return s.HandedMs > 50_000 })].DueMs += ms
	}
}
