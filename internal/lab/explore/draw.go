package explore

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/scenario"
)

// Every run has the same acts, in seconds: the audience arrives, faults begin,
// the last of them ends and any shortage of upload is made good, the mesh has
// had time to recover, and it has shown that it did.
const (
	arrived   = 8
	troubled  = 16
	healed    = 56
	recovered = 86
	over      = 112
)

const (
	// mostViewers is few, because rare orderings come from many runs and not from
	// large ones, but more than a viewer has neighbours.
	mostViewers = 100
	mostFaults  = 5
	// healedCover is the upload, in base layers for each viewer, after healing.
	healedCover = 2.5
)

// FirstVaried is the first seed that may draw the WebRTC wire, NATs, viewers who keep their
// upload, and liars about capacity. Those before it are the scenarios that the regression
// tests and the journal know them by.
const FirstVaried = 1_000_001

// FirstHarsh is the first that may also draw narrow downloads, and short outages at short delays.
const FirstHarsh = 6_000_001

// FirstGrouped is the first that may also draw a group of origins, and the loss of its members.
const FirstGrouped = 10_000_001

// FirstLopsided is the first that may also draw fast uplinks with slow downloads, delays down to 2 s, and other download buffers.
const FirstLopsided = 20_000_001

// dice draws round numbers, so that a failing scenario is easy to read.
type dice struct{ *rand.Rand }

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(low, high float64) float64 { return round(low + (high-low)*d.Float64()) }

// scale is between, but as likely to fall in any one doubling as in another.
func (d dice) scale(low, high float64) float64 { return round(low * math.Pow(high/low, d.Float64())) }

// sometimes returns x half of the time, and otherwise 0.
func (d dice) sometimes(x float64) float64 { return x * float64(d.IntN(2)) }

func pick[T any](d dice, xs ...T) T { return xs[d.IntN(len(xs))] }

func round(x float64) float64 { return math.Round(x*100) / 100 }

// Draw returns a seed's scenario. It is as odd as may be while a good mesh could
// still keep every promise: the origin can send a few copies, and every download
// has room for the base.
func Draw(seed int64) *scenario.Scenario {
	d := dice{rand.New(rand.NewPCG(uint64(seed), 0x6578706c6f7265))}
	s := &scenario.Scenario{
		Name: fmt.Sprint("explore-", seed), Seed: seed, Viewers: int(d.scale(2, mostViewers) + d.between(-1, 10)),
		RampS: d.sometimes(d.between(1, arrived)), ScoreFromS: troubled, DurationS: over,
	}
	s.Stream.SegmentMs = pick(d, 250, 500, 1000, 1000, 1000, 1500, 2000.0)
	s.Stream.DelayMs = max(500*math.Round(d.between(10, 24)), 4*s.Stream.SegmentMs)
	s.Stream.SizeJitter = d.sometimes(d.between(0, 0.4))
	base, full := math.Round(d.scale(150, 600)), 0.0
	for j := range 1 + d.IntN(8) {
		kbps := base
		if j > 0 {
			kbps = math.Round(base * d.scale(0.3, 2))
		}
		s.Stream.LayersKbps, full = append(s.Stream.LayersKbps, kbps), full+kbps
	}
	base, full = base/1000, full/1000
	s.Origin.UploadMbps = round(full * d.scale(3, 15))

	near := math.Round(d.scale(2, 100))
	s.Network = scenario.Network{
		RTTMs:       scenario.Range{near, near + math.Round(d.between(0, 150))},
		LossPercent: d.sometimes(d.between(0, 3)), UnreachablePercent: d.sometimes(d.between(0, 25)),
		RatesKnown: d.chance(0.5), ClockSkewMs: d.sometimes(math.Round(d.scale(100, 1e8))),
	}
	hostile := []scenario.Behaviour{scenario.Freeride, scenario.Corrupt, scenario.Blackhole, scenario.Greedy, scenario.Forge}
	if seed < FirstVaried {
		d.classes(s, hostile, base, full)
	} else {
		d.classes(s, append(hostile, scenario.Understate, scenario.Overstate), base, full)
		d.vary(s)
	}
	for range d.IntN(mostFaults + 1) {
		s.Events = append(s.Events, d.fault(s))
	}
	if seed >= FirstHarsh {
		d.harshen(s, base)
	}
	if seed >= FirstLopsided {
		d.skew(s, base, full)
	}
	if seed >= FirstGrouped && d.chance(0.5) {
		d.group(s)
	}
	heal(s, base, full)
	return s
}

// classes deals the audience in twentieths, one or two of which may be hostile.
func (d dice) classes(s *scenario.Scenario, hostile []scenario.Behaviour, base, full float64) {
	left := 20
	add := func(name string, twentieths int, b scenario.Behaviour, upload, download float64) {
		left -= twentieths
		s.Classes = append(s.Classes, scenario.Class{
			Name: name, Share: float64(twentieths) / 20, Behaviour: b,
			UploadMbps:   scenario.Range{upload, round(upload * d.scale(1, 3))},
			DownloadMbps: scenario.Range{download, round(download * d.scale(1, 5))},
		})
	}
	for _, b := range hostile {
		if left > 16 && d.chance(0.12) {
			add(string(b), 1+d.IntN(2), b, d.scale(full, 5*full), d.scale(2*full, 10*full))
		}
	}
	for _, name := range []string{"few", "some", "rest"}[d.IntN(3):] {
		n := left
		if name != "rest" {
			n = 1 + d.IntN(left/2)
		}
		add(name, n, scenario.Honest, d.scale(0.4*base, 3*full), d.scale(4*base, 6*full))
	}
}

// vary draws the wire, the NATs, and who keeps their upload. The last class, which is
// honest and the largest, always shares, and everyone can connect to it.
func (d dice) vary(s *scenario.Scenario) {
	s.Network.Wire = pick(d, scenario.Plain, scenario.WebRTC)
	others, rest := s.Classes[:len(s.Classes)-1], &s.Classes[len(s.Classes)-1]
	rest.NAT = pick(d, scenario.OpenNAT, scenario.OpenNAT, scenario.ConeNAT)
	for i := range others {
		c := &others[i]
		if c.NAT = pick(d, scenario.OpenNAT, scenario.ConeNAT, scenario.SymmetricNAT); !c.NAT.Meets(rest.NAT) {
			c.NAT = scenario.ConeNAT
		}
		c.KeepsUpload = c.Behaviour == scenario.Honest && d.chance(0.25)
	}
}

// harshen may leave a class little more download than the base needs, and may
// take the origin away for a moment of a short delay.
func (d dice) harshen(s *scenario.Scenario, base float64) {
	if c := &s.Classes[d.IntN(len(s.Classes))]; d.chance(0.25) {
		c.DownloadMbps = scenario.Range{round(1.4 * base), round(d.between(1.5, 4) * base)}
	}
	if d.chance(0.25) {
		s.Stream.DelayMs = max(500*math.Round(d.between(8, 12)), 4*s.Stream.SegmentMs)
		s.Events = append(s.Events, scenario.Event{Do: scenario.OriginCrash, AtS: d.between(troubled, healed-10), ForS: d.between(0.5, 3)})
	}
}

// skew may give a class much upload and a download that cannot take every layer, shorten the delay, and change the downloads' buffers.
func (d dice) skew(s *scenario.Scenario, base, full float64) {
	if c := &s.Classes[d.IntN(len(s.Classes))]; d.chance(0.3) {
		upload, download := d.scale(full, 6*full), d.scale(2*base, max(full, 3*base))
		c.UploadMbps = scenario.Range{upload, round(upload * d.scale(1, 3))}
		c.DownloadMbps = scenario.Range{download, round(download * d.scale(1, 1.5))}
	}
	if d.chance(0.25) {
		s.Stream.DelayMs = max(500*math.Round(d.between(4, 8)), 3*s.Stream.SegmentMs)
	}
	if d.chance(0.5) && s.Network.Wire == scenario.WebRTC {
		s.Network.DownloadBufferMs = pick(d, 50, 100, 100, 1000.0)
	}
}

// fault returns an event that is over by the time that all is healed.
func (d dice) fault(s *scenario.Scenario) scenario.Event {
	e := scenario.Event{
		Do:  pick(d, scenario.Leave, scenario.Join, scenario.Throttle, scenario.Pause, scenario.Partition, scenario.OriginCrash),
		AtS: d.between(troubled, healed-10),
	}
	if d.chance(0.5) { // just as a segment is being saved
		e.AtS = math.Ceil(e.AtS*1000/s.Stream.SegmentMs) * s.Stream.SegmentMs / 1000
	}
	if e.Do != scenario.OriginCrash {
		e.Share, e.OverS = d.between(0.05, 0.5), d.sometimes(d.between(0, 5))
	}
	if e.Do != scenario.OriginCrash && e.Do != scenario.Join {
		e.Pick = pick(d, scenario.PickRandom, scenario.PickRandom, scenario.PickFastest, pick(d, s.Classes...).Name)
	}
	if e.Do != scenario.Leave && e.Do != scenario.Join {
		e.ForS = d.scale(0.2, healed-e.AtS-e.OverS)
	}
	switch e.Do {
	case scenario.Leave:
		e.How = pick(d, scenario.HowCrash, scenario.HowBye)
	case scenario.Join:
		e.Share, e.Class = d.scale(0.1, 1.5), pick(d, "", "rest")
	case scenario.Throttle:
		e.UploadFactor = new(d.scale(0.05, 1))
		// Two on one viewer would multiply, and leave no room for the base.
		if !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do == scenario.Throttle }) {
			e.DownloadFactor = new(d.between(0.5, 1))
		}
	}
	return e
}

// heal brings in fast viewers, if those who remain cannot carry the base with ease.
// If nobody remains it brings in one, or there would be nobody to show a recovery.
func heal(s *scenario.Scenario, base, full float64) {
	short, deserted := -assuredMbps(s), true
	for _, v := range s.Plan().Audience {
		if v.Exit == scenario.Stays {
			short, deserted = short+healedCover*base, false
			if v.Class.Behaviour == scenario.Honest && !v.Class.KeepsUpload {
				short -= v.Rates[0].Upload / mesh.Kbps / 1000
			}
		}
	}
	if short > 0 || deserted {
		upload := round(4 * healedCover * base)
		needed := max(math.Ceil(short/(upload-healedCover*base)), 1)
		s.Classes = append(s.Classes, scenario.Class{
			Name: "relief", Behaviour: scenario.Honest,
			UploadMbps: scenario.Range{upload, upload}, DownloadMbps: scenario.Range{round(4 * full), round(4 * full)},
		})
		s.Events = append(s.Events, scenario.Event{AtS: healed, Do: scenario.Join, Class: "relief", Share: needed / float64(s.Viewers)})
	}
}
