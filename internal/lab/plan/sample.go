package plan

import (
	"context"
	"fmt"
	"math"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/lab/score"
	"layermesh/internal/lab/sim"
)

const (
	// runs is how many samples are simulated, each on a core. Their spread gives the margin.
	runs = 4
	// work is what one run may cost, in viewer-seconds times the Mbps that each moves, with idleMbps for what it does besides.
	work, idleMbps = 100_000, 0.8
	// leastSample is the fewest viewers that behave as a large mesh does.
	leastSample = 100
	// depthCost is the share of its upload that a mesh loses for each tenfold of its size. See journal/planning.md.
	depthCost = 0.02
	// seedCopies of the ladder are the least that a sample's origin sends, if the real one can. Its share by viewers could not seed a mesh.
	seedCopies = 4
	// churn is the share of the audience that is replaced each minute.
	churn = 0.05
	// headroom is how much faster than a rendition a download must be for a broadcaster's own player to choose it.
	headroom = 1.25
	// leastTrack is the share of the bytes under which a rendition is not simulated, and is taken to save nothing.
	leastTrack = 0.02
	// usable is the part of a download that can be video, as in the score.
	usable = 0.9
)

// swarm is one mesh. Our player has one, and a stream that is shared as it is has one for each rendition.
type swarm struct {
	viewers    float64
	classes    classes
	originKbps float64
	kbps       int  // of its rendition, if it has only one
	skipped    bool // it is too small to matter
}

// swarms divides those who can join a mesh.
func swarms(a *Audience, b Broadcast) (all []swarm) {
	viewers, everyone := float64(a.Viewers)*(1-a.Televisions), a.classes
	if b.hasCDN() {
		everyone = everyone.blocking(a.NoUDP)
	} else {
		viewers *= 1 - a.NoUDP // the simulator has no relays
	}
	if !b.AsIs {
		return []swarm{{viewers: viewers, classes: everyone, originKbps: b.OriginMbps * 1000}}
	}
	var bytes float64
	for i, kbps := range b.RenditionsKbps {
		low, high := headroom*float64(kbps), math.Inf(1)
		if i == 0 {
			low = 0
		}
		if i+1 < len(b.RenditionsKbps) {
			high = headroom * float64(b.RenditionsKbps[i+1])
		}
		if part := everyone.downloading(low, high); len(part) > 0 {
			all = append(all, swarm{viewers: viewers * part.total(), classes: part.whole(), kbps: kbps, originKbps: b.OriginMbps * 1000 * float64(kbps) / b.totalKbps()})
			bytes += viewers * part.total() * float64(kbps)
		}
	}
	for i, s := range all {
		fits := s.classes.downloading(headroom*float64(s.kbps), math.Inf(1)).total() > 0.5
		all[i].skipped = !fits || s.viewers*float64(s.kbps) < leastTrack*bytes
	}
	return all
}

// supplyKbps returns the upload that there is for each viewer, less what a mesh loses by being larger than some sample.
func (s swarm) supplyKbps(sample float64) float64 {
	return (s.classes.uploadKbps() + s.originKbps/s.viewers) * (1 - depthCost*max(math.Log10(s.viewers/sample), 0))
}

// ladderKbps is the most that one of its viewers takes.
func (s swarm) ladderKbps(b Broadcast) float64 {
	if b.AsIs {
		return float64(s.kbps)
	}
	return b.totalKbps()
}

// isTight reports whether viewers may have to queue.
func (s swarm) isTight(b Broadcast) bool {
	return !b.hasCDN() && s.supplyKbps(leastSample) < b.safeSupply()
}

// timetable is the times of a run, in seconds.
type timetable struct{ ramp, settled, end float64 }

func (s swarm) timetable(b Broadcast) timetable {
	const ramp, settling, steering, scored, leastSegments = 10, 20, 20, 32, 12
	t := timetable{ramp: ramp, settled: ramp + settling + float64(b.DelayMs)/1000}
	if s.isTight(b) { // its queue lets newcomers in a few at a time, and it takes long to find how many it can carry
		t.ramp, t.settled = 3*ramp, t.settled+4*settling
	} else if b.MostKbps > 0 {
		t.settled += steering
	}
	t.end = t.settled + max(scored, leastSegments*float64(b.SegmentMs)/1000)
	return t
}

// sampleSizes shares out the work of one run, or a given number of viewers.
func sampleSizes(all []swarm, b Broadcast, asked int) []int {
	var viewers, cost float64
	for _, s := range all {
		if !s.skipped {
			mbps := min(s.ladderKbps(b), s.supplyKbps(s.viewers)) / 1000
			if b.CDNFill == string(scenario.FillAll) { // whose bytes are cheaper to simulate
				mbps += (s.ladderKbps(b)/1000 - mbps) / 2
			}
			if s.isTight(b) { // where messages cost more than video
				mbps += idleMbps
			}
			viewers, cost = viewers+s.viewers, cost+s.viewers*(mbps+idleMbps)*s.timetable(b).end
		}
	}
	share := work / cost
	if asked > 0 {
		share = float64(asked) / viewers
	}
	sizes := make([]int, len(all))
	for i, s := range all {
		if !s.skipped {
			sizes[i] = max(int(math.Round(min(max(s.viewers*share, leastSample), s.viewers))), 1)
		}
	}
	return sizes
}

// scenario returns a run of so many of the swarm's viewers, in which each has the upload that it would have among them all.
func (s swarm) scenario(a *Audience, b Broadcast, n int, seed int64) *scenario.Scenario {
	t, viewers := s.timetable(b), float64(n)
	supply := s.supplyKbps(viewers)
	originKbps := min(max(s.originKbps*viewers/s.viewers, seedCopies*min(s.ladderKbps(b), max(supply, 2000))), s.originKbps)
	run := &scenario.Scenario{
		Name: "plan", Seed: seed, Viewers: n, RampS: t.ramp, ScoreFromS: t.settled, DurationS: t.end,
		Stream: s.stream(b, supply), Origin: scenario.Origin{UploadMbps: originKbps / 1000}, Network: a.network, Classes: s.classes.times(1),
		Trackers: scenario.Trackers{Count: 1 + n/5000, UploadMbps: trackerMbps}, // so that arrivals cost the sample's small origin nothing
	}
	if b.hasCDN() {
		run.CDN = scenario.CDN{Fill: scenario.Fill(b.CDNFill), RTTMs: 30}
	}
	over := t.end - t.settled
	for _, do := range []scenario.Action{scenario.Leave, scenario.Join} {
		run.Events = append(run.Events, scenario.Event{AtS: t.settled, OverS: over, Do: do, Share: churn * over / 60})
	}
	for i := range run.Classes {
		run.Classes[i].Name = fmt.Sprint("class", i)
	}
	// A few fast viewers more or less would swing the answer, so the uploads are scaled to the mean that they are drawn around.
	var drawn float64
	for _, v := range run.Plan().Audience[:n] {
		if shares(*v.Class) {
			drawn += v.Rates[0].Upload / 125 / viewers
		}
	}
	if drawn > 0 && viewers < s.viewers-1 {
		own := classes(run.Classes).uploadKbps()
		run.Classes = classes(run.Classes).uploading(max(supply-originKbps/viewers, own/2) * own / drawn)
	}
	return run
}

// narrowerThan returns the share of its viewers whose download does not carry a rate.
func (s swarm) narrowerThan(kbps float64) float64 {
	return s.classes.downloading(0, kbps/usable).total()
}

func (s swarm) stream(b Broadcast, supplyKbps float64) scenario.Stream {
	made := scenario.Stream{SegmentMs: float64(b.SegmentMs), DelayMs: float64(b.DelayMs), SizeJitter: 0.2, Sliced: b.AsIs, Groups: !b.AsIs, MostKbps: b.MostKbps}
	layers := b.RenditionsKbps
	if b.AsIs {
		layers = stream.SlicedLadder(s.kbps)
	} else if b.MostKbps > 0 { // it begins near where it will settle, which would take it minutes
		const settlesAt, leastTop = 0.77, 870
		first := ladder.First()
		first.Top = min(max(int(settlesAt*supplyKbps)-first.Base, leastTop), b.MostKbps-first.Base)
		if b.CDNFill == string(scenario.FillAll) {
			first.Top = b.MostKbps - first.Base
		} else if lasting := ladder.Lasting(b.MostKbps, s.narrowerThan); first.Total() == b.MostKbps && lasting.Middle > 0 {
			first, made.MostKbps = lasting, 0 // a run would end before that middle was added, so it is fixed
		}
		layers = first.Layers()
	}
	for _, kbps := range layers {
		made.LayersKbps = append(made.LayersKbps, float64(kbps))
	}
	return made
}

// measured is how a run's mean viewer fared. Rates are in kbit/s.
type measured struct {
	shown, carried float64 // the picture, and all that was played for it
	cdn            float64 // fetched from there, whether or not it was played
	top, topShare  float64 // the highest rendition, and the share of viewing time at it
	baseShare      float64 // the share at the base, if there is more
	dark           float64 // the share with no picture
	total          float64 // of the ladder
	originUse      float64 // the share of its upload that the origin sent
	joins          []float64
}

func simulate(ctx context.Context, run *scenario.Scenario, cores int) (m measured, _ error) {
	if err := run.Validate(); err != nil {
		return m, err
	}
	r, err := sim.Run(ctx, run, sim.Options{Cores: cores})
	if err != nil {
		return m, err
	}
	return measure(run, score.Of(r.Record)), nil
}

func measure(run *scenario.Scenario, s *score.Score) (m measured) {
	var live float64
	var scored []*score.Moment
	for i := range s.Moments {
		if s.Moments[i].Scored && s.Moments[i].Live > 0 {
			scored, live = append(scored, &s.Moments[i]), live+float64(s.Moments[i].Live)
		}
	}
	if len(scored) < 2 { // no download carries the base
		return measured{dark: 1}
	}
	var made, nominal float64
	for _, at := range scored {
		var layout ladder.Layout
		for j := range at.Bytes {
			layout.Kbps = append(layout.Kbps, int(math.Round(at.Nominal[j+1]-at.Nominal[j])))
		}
		all := len(layout.Kbps)
		for layers, n := range at.Playing[:all+1] {
			share, shown := float64(n)/live, layout.Shown(layers)
			m.shown, m.carried = m.shown+share*float64(shown), m.carried+share*at.Nominal[layers]
			switch {
			case layers == 0:
				m.dark += share
			case layers == all:
				m.topShare += share
			case shown == layout.Kbps[0]:
				m.baseShare += share
			}
		}
		m.cdn += at.FetchedKbps / live
		m.top, m.total = m.top+float64(layout.Shown(all)*at.Live)/live, m.total+at.Nominal[all]*float64(at.Live)/live
		made, nominal = made+at.Kbps[all], nominal+at.Nominal[all]
	}
	m.cdn *= nominal / made // these few segments may be larger or smaller than a match's
	first, last := scored[0], scored[len(scored)-1]
	m.originUse = 8 * float64(last.SentBytes-first.SentBytes) / (last.AnnouncedMs - first.AnnouncedMs) / (run.Origin.UploadMbps * 1000)
	m.joins = s.Joins()
	return m
}
