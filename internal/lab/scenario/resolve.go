package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// Plan makes the scenario's draws. The scenario must be valid.
func (s *Scenario) Plan() *Plan {
	p := &Plan{Scenario: s, OriginRTT: millis(between(s.Network.RTTMs, 0.5))}

	// The ramp and each event draw from a generator of their own, so that adding
	// an event does not deal everyone else a new hand.
	generator := func(n int) *rand.Rand { return rand.New(rand.NewPCG(uint64(s.Seed), uint64(n))) }
	p.arrive(Event{OverS: s.RampS, Share: 1}, generator(0))
	var others []int
	for i, e := range s.Events {
		if e.Do == Join {
			p.arrive(e, generator(i+1))
		} else if e.Do.strikesViewers() {
			others = append(others, i)
		}
	}
	slices.SortStableFunc(p.Audience, func(a, b Viewer) int { return cmp.Compare(a.Join, b.Join) })
	for i := range p.Audience {
		p.Audience[i].ID = i
	}
	if s.HasPlaces() {
		p.locate(generator(-1))
	}

	slices.SortStableFunc(others, func(i, j int) int { return cmp.Compare(s.Events[i].AtS, s.Events[j].AtS) })
	throttles := map[*Viewer][]throttle{}
	for _, i := range others {
		p.strike(i, generator(i+1), throttles)
	}
	for i := range p.Audience {
		v := &p.Audience[i]
		v.settle(throttles[v])
	}
	return p
}

// arrive adds the viewers that an event brings before the run ends.
func (p *Plan) arrive(e Event, rng *rand.Rand) {
	classes := p.deal(p.count(e), e.Class)
	shuffle(classes, rng)
	p.Audience = slices.Grow(p.Audience, len(classes))
	skew := Range{-p.Network.ClockSkewMs, p.Network.ClockSkewMs}
	for i, class := range classes {
		at := e.time(i, len(classes))
		if at >= p.Duration() {
			break
		}
		p.Audience = append(p.Audience, Viewer{
			Class: class, Join: at, Leave: p.Duration(),
			RTT:  time.Duration(between(p.Network.RTTMs, rng.Float64()) * float64(time.Millisecond)),
			Skew: millis(between(skew, rng.Float64())),
			Rates: []Rate{{at,
				wholeKbit(between(class.UploadMbps, rng.Float64()) * 1000),
				wholeKbit(between(class.DownloadMbps, rng.Float64()) * 1000)}},
		})
	}
}

// deal returns a class for each of n viewers: the named one, or else each in
// exact proportion, so that a small audience has the mix of a large one.
func (p *Plan) deal(n int, only string) []*Class {
	share := func(c Class) float64 {
		if only == "" {
			return c.Share
		} else if c.Name == only {
			return 1
		}
		return 0
	}
	var total, sofar float64
	for _, c := range p.Classes {
		total += share(c)
	}
	classes := make([]*Class, 0, n)
	for i, c := range p.Classes {
		sofar += share(c)
		for len(classes) < int(math.Round(sofar/total*float64(n))) {
			classes = append(classes, &p.Classes[i])
		}
	}
	return classes
}

// throttle is one event's effect on one viewer's rates.
type throttle struct {
	Span
	upload, download float64
}

// strike applies the i'th event to the viewers that it picks.
func (p *Plan) strike(i int, rng *rand.Rand, throttles map[*Viewer][]throttle) {
	e, unchanged := p.Events[i], 1.0
	if e.Pick == PickImporters {
		p.try(seconds(e.AtS))
		return
	}
	picked := p.pick(e, rng)
	for k, v := range picked {
		span := Span{e.time(k, len(picked)), p.Duration()}
		if e.ForS > 0 {
			span.To = span.From + seconds(e.ForS)
		}
		if span.From >= v.Leave {
			continue
		}
		switch e.Do {
		case Leave:
			v.Leave, v.Exit = span.From, Crashes
			if e.How == HowBye {
				v.Exit = SaysBye
			}
		case Throttle:
			throttles[v] = append(throttles[v], throttle{span, *cmp.Or(e.UploadFactor, &unchanged), *cmp.Or(e.DownloadFactor, &unchanged)})
		case Pause:
			v.Pauses = append(v.Pauses, span)
		case Stall:
			v.Stalls = append(v.Stalls, e.stalls(Span{span.From, min(span.To, v.Leave)}, rng)...)
		case Partition:
			v.Partitions = append(v.Partitions, Side{span, i})
		}
	}
}

// stalls draws one computer's, which begin within a span.
func (e Event) stalls(within Span, rng *rand.Rand) (stalls []Span) {
	draw := func(r Range) time.Duration { return millis(between(r, rng.Float64())) }
	for from := within.From + draw(Range{0, e.RunMs[1]}); from < within.To; {
		to := from + draw(e.StallMs)
		stalls, from = append(stalls, Span{from, to}), to+draw(e.RunMs)
	}
	return stalls
}

// try gives a trial to every viewer that is in a site at a time.
func (p *Plan) try(at time.Duration) {
	for i := range p.Audience {
		if v := &p.Audience[i]; v.Site.Number != 0 && v.Join < at {
			v.Trials = append(v.Trials, at)
		}
	}
}

// pick returns the viewers that an event strikes, in the order that it does.
func (p *Plan) pick(e Event, rng *rand.Rand) []*Viewer {
	at := seconds(e.AtS)
	var pool []*Viewer
	for i := range p.Audience {
		if v := &p.Audience[i]; v.Join <= at && at < v.Leave && e.MayPick(v.Class.Name, v.Provider.Number) {
			pool = append(pool, v)
		}
	}
	n := min(p.count(e), len(pool))
	if e.Pick == PickFastest {
		slices.SortFunc(pool, func(a, b *Viewer) int {
			return cmp.Or(cmp.Compare(b.Rates[0].Upload, a.Rates[0].Upload), cmp.Compare(a.ID, b.ID))
		})
		pool = pool[:n]
	}
	shuffle(pool, rng)
	return pool[:n]
}

// settle turns throttles into changes of rate, multiplying those that overlap,
// and drops whatever was to happen after the viewer had gone.
func (v *Viewer) settle(throttles []throttle) {
	var changes []time.Duration
	for _, t := range throttles {
		changes = append(changes, t.From, t.To)
	}
	slices.Sort(changes)
	for _, at := range slices.Compact(changes) {
		if at >= v.Leave {
			break
		}
		upload, download := v.Rates[0].Upload/mesh.Kbps, v.Rates[0].Download/mesh.Kbps
		for _, t := range throttles {
			if t.Contains(at) {
				upload, download = upload*t.upload, download*t.download
			}
		}
		v.Rates = append(v.Rates, Rate{at, wholeKbit(upload), wholeKbit(download)})
	}
	v.Pauses = slices.DeleteFunc(Merge(v.Pauses), func(s Span) bool { return s.From >= v.Leave })
	v.Stalls = slices.DeleteFunc(Merge(v.Stalls), func(s Span) bool { return s.From >= v.Leave })
	v.Partitions = slices.DeleteFunc(v.Partitions, func(s Side) bool { return s.From >= v.Leave })
}

// count returns how many viewers an event's share comes to.
func (s *Scenario) count(e Event) int { return int(math.Round(e.Share * float64(s.Viewers))) }

// time returns when an event reaches the i'th of its n viewers.
func (e Event) time(i, n int) time.Duration {
	return seconds(e.AtS + e.OverS*float64(i)/float64(n))
}

// between returns the point that lies a part of the way along a range. The
// conversion forbids a fused multiply-add, which only some processors have.
func between(r Range, part float64) float64 { return r[0] + float64((r[1]-r[0])*part) }

// wholeKbit returns a rate in bytes a second that a record can hold exactly,
// and that is never zero.
func wholeKbit(kbps float64) float64 { return max(1, math.Round(kbps)) * mesh.Kbps }

func shuffle[T any](xs []T, rng *rand.Rand) {
	rng.Shuffle(len(xs), func(i, j int) { xs[i], xs[j] = xs[j], xs[i] })
}
