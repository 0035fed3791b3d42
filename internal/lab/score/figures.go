package score

import (
	"math"
	"slices"

	"layermesh/internal/lab/record"
	"layermesh/internal/lab/scenario"
)

// Figures are a run's results, by the names in [Glossary].
type Figures map[string]float64

// Term names a figure and says what it means.
type Term struct{ Name, Meaning string }

// Glossary lists every figure, in the order that they are shown.
var Glossary = []Term{
	{"efficiency", "bits played on time, less those from a CDN, of the most that the links allowed"},
	{"efficiency_worst_10s", "the same, over the worst ten segments in a row"},
	{"quality", "bits played on time, from wherever, of the most that the downloads allowed"},
	{"cdn_share", "video fetched from the CDN, for each byte played"},
	{"crossing_share", "video that entered providers needlessly, for each byte that they played"},
	{"site_copies", "the most copies of the stream that any site drew in"},
	{"site_copies_out", "and that any sent out"},
	{"cdn_requests", "requests to the CDN, for each segment played"},
	{"saving_of_bound", "bytes that neither the CDN nor the origin sent, of the most that the viewers' upload could carry"},
	{"duplicates", "video that came twice, for each byte played"},
	{"mean_kbps", "the rate that the average live viewer played"},
	{"picture_kbps", "what the picture that was shown is worth, as a geometric mean"},
	{"picture_worst_tenth_kbps", "the same, for the tenth of viewers whose picture was worst"},
	{"ladder_changes", "times that a ladder which follows the audience changed"},
	{"worst_1pct", "what the unluckiest 1% played, of their fair share"},
	{"switches_per_min", "changes in the number of layers, for each viewer"},
	{"base_on_time", "base segments played, of those owed"},
	{"base_worst_segment", "the same, for the worst segment"},
	{"viewers_under_99", "viewers who got under 99% of the base that they were owed"},
	{"watchers_short", "viewers who lost over 1% of the base after their first picture, in the whole run"},
	{"wait_max_s", "the longest wait for a first picture in the whole run, queued or not"},
	{"join_p50_s", "seconds from arrival to first picture, at the median"},
	{"join_p99_s", "the same, at the 99th percentile"},
	{"settle_p50_s", "seconds from first picture to a newcomer's lasting quality, at the median"},
	{"queued_share", "viewing time spent rightly in the queue"},
	{"evicted", "viewers queued after they had had a picture"},
	{"cover_min", "upload at its scarcest, in base layers for each viewer"},
	{"off_air_s", "seconds of stream lost to the origin being down"},
	{"upload_use_slow_half", "upload used by the slower half of viewers"},
	{"upload_use_fast_tenth", "upload used by the fastest tenth"},
	{"neighbours_slow_half", "mean neighbours of the slower half"},
	{"neighbours_fast_tenth", "mean neighbours of the fastest tenth"},
	{"viewers", "everyone who came"},
	{"lost_viewers", "viewers whose lines were lost with a host"},
	{"violations", "broken promises"},
}

const (
	// worstRun is the number of segments in efficiency_worst_10s.
	worstRun = 10
	// leastOwed segments make a viewer's share more than the luck of a moment.
	leastOwed = 30
	// ampleCover stands for any cover so high that it says nothing.
	ampleCover = 999
)

// Shares returns, least first, what each viewer played of its fair share, if it
// stayed long enough for that to mean something.
func (s *Score) Shares() (shares []float64) {
	for _, o := range s.Outcomes {
		if o.Owed >= leastOwed {
			shares = append(shares, ratio(o.Played, o.Fair))
		}
	}
	slices.Sort(shares)
	return shares
}

// Joins returns, least first, the seconds that newcomers waited for a picture.
func (s *Score) Joins() (joins []float64) {
	for _, o := range s.Outcomes {
		if o.Newcomer {
			joins = append(joins, o.JoinS)
		}
	}
	slices.Sort(joins)
	return joins
}

// summarise boils moments and outcomes down to figures.
func (s *scorer) summarise() {
	s.Figures["viewers"], s.Figures["lost_viewers"] = float64(len(s.Viewers)), float64(s.Scenario.LostViewers)
	var scored []*Moment
	var offAirMs float64
	for i := range s.Moments {
		if m := &s.Moments[i]; m.OffAir {
			offAirMs += s.Scenario.Stream.SegmentMs
		} else if m.Scored && m.Live > 0 {
			scored = append(scored, m)
		}
	}
	s.Figures["off_air_s"] = offAirMs / 1000
	if len(scored) < worstRun {
		s.Violations.add(Timetable, "%d segments can be scored, and it takes %d", len(scored), worstRun)
		return
	}
	s.summariseMoments(scored)
	s.summariseOutcomes()
	s.summariseUpload()
	s.summarisePlaces()
	s.summariseCDN(scored)
	s.summarisePicture(scored)
}

func (s *scorer) summariseMoments(scored []*Moment) {
	var all Served
	var live, played, caps float64
	worstStretch, worstBase, cover := 1.0, 1.0, float64(ampleCover)
	for i, m := range scored {
		all.add(m.Served)
		live, played, cover = live+float64(m.Live), played+m.PlayedKbps(), min(cover, m.Cover)
		caps += m.CapsKbps
		worstBase = min(worstBase, 1-ratio(m.Missed, m.Owed))
		if i+worstRun <= len(scored) {
			worstStretch = min(worstStretch, efficiency(scored[i:i+worstRun]))
		}
	}
	f := s.Figures
	f["efficiency"], f["efficiency_worst_10s"] = efficiency(scored), worstStretch
	f["base_on_time"], f["base_worst_segment"] = ratio(all.Owed-all.Missed, all.Owed), worstBase
	f["mean_kbps"], f["cover_min"] = played/live, cover
	f["quality"] = ratio(played, caps)
	f["queued_share"] = float64(all.Queued) / live
	f["switches_per_min"] = float64(all.Changed) / (live * s.Scenario.Stream.SegmentMs / 60_000)
}

func efficiency(moments []*Moment) float64 {
	var played, bound float64
	for _, m := range moments {
		played, bound = played+m.PlayedKbps()-m.CDNKbps, bound+m.BoundKbps
	}
	return ratio(played, bound)
}

func (s *scorer) summariseOutcomes() {
	var under99, watchersShort, longestWait, evicted, played, fetched float64
	var settles []float64
	for i, o := range s.Outcomes {
		played, fetched = played+float64(o.PlayedBytes), fetched+float64(s.Viewers[i].CDNBytes)
		if short(o.Missed, o.Owed) {
			under99++
		}
		if short(o.Lost, o.Watched) {
			watchersShort++
		}
		longestWait = max(longestWait, o.WaitS)
		if o.Evicted {
			evicted++
		}
		if o.SettleS >= 0 {
			settles = append(settles, o.SettleS)
		}
	}
	f, joins := s.Figures, s.Joins()
	f["viewers_under_99"], f["evicted"] = under99, evicted
	f.setQuantile("worst_1pct", s.Shares(), 0.01)
	f.setQuantile("join_p50_s", joins, 0.5)
	f.setQuantile("join_p99_s", joins, 0.99)
	f["watchers_short"], f["wait_max_s"] = watchersShort, longestWait
	f["cdn_share"] = ratio(fetched, played)
	slices.Sort(settles)
	f.setQuantile("settle_p50_s", settles, 0.5)
}

// setQuantile leaves a figure out if the run has nobody to measure it on.
func (f Figures) setQuantile(name string, sorted []float64, q float64) {
	if len(sorted) > 0 {
		f[name] = Quantile(sorted, q)
	}
}

// short reports whether over 1% of some segments were missed. One miss is forgiven even among under a hundred.
func short(missed, of int) bool { return missed > 1 && 100*missed > of }

// summariseUpload ranks the honest viewers, and compares the two ends.
func (s *scorer) summariseUpload() {
	for i, v := range s.Viewers {
		if v.Behaviour == scenario.Honest && !s.keepsUpload(v) && stay(v).length() > 0 {
			s.BySpeed = append(s.BySpeed, i)
		}
	}
	slices.SortFunc(s.BySpeed, func(i, j int) int { return slower(s.Viewers[i], s.Viewers[j]) })
	describe := func(name string, group []int) {
		use, neighbours := s.UploadUse(s.Record, group)
		s.Figures["upload_use_"+name], s.Figures["neighbours_"+name] = use, neighbours
	}
	describe("slow_half", s.BySpeed[:len(s.BySpeed)/2])
	describe("fast_tenth", s.BySpeed[len(s.BySpeed)*9/10:])
}

// UploadUse returns the part of their upload that some of a record's viewers
// used, and their mean number of neighbours.
func (s *Score) UploadUse(r *record.Record, group []int) (use, neighbours float64) {
	var sent, canSend float64
	for _, i := range group {
		sent += float64(r.Viewers[i].SentBytes)
		canSend += s.Outcomes[i].CanSend
		neighbours += r.Viewers[i].Neighbours
	}
	return ratio(sent, canSend), ratio(neighbours, float64(len(group)))
}

// Quantile returns the value of nearest rank in a sorted list, or 0 if it is empty.
func Quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[int(math.Round(q*float64(len(sorted)-1)))]
}

// ratio divides, and takes a part of nothing to be 0.
func ratio[T int | float64](part, whole T) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}
