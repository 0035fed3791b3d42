package tide

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

var format = stream.Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 500, 700, 1000, 1400}}

const (
	seeds   = 5
	viewers = 300
	degree  = 10
	// usual is between the ladder's ends.
	usual = 300_000
)

// sea is an audience's tides. Each viewer hears some others at random, samples the
// supply with an error of up to a third, and has children that aim as its tide tells it.
type sea struct {
	rng      *rand.Rand
	tides    [viewers]Tide
	parents  [viewers][]int
	supply   float64
	lateness float64
	tight    bool
	lie      func(honest Opinion) Opinion // told by every fifth viewer
}

func newSea(seed uint64) *sea {
	s := &sea{rng: script.Rand(seed, 1), supply: usual}
	for i := range s.tides {
		s.tides[i].Found(usual)
	}
	for range degree { // each is heard equally often, so a fifth of the viewers cast a fifth of the votes
		for i, parent := range s.rng.Perm(viewers) {
			s.parents[i] = append(s.parents[i], parent)
		}
	}
	return s
}

func (s *sea) honest(i int) bool { return s.lie == nil || i%5 > 0 }

// mean returns what the honest believe.
func (s *sea) mean() (o Opinion) {
	n := 0.0
	for i := range s.tides {
		if b := s.tides[i].Belief(); s.honest(i) {
			o.Supply, o.Yield, n = o.Supply+b.Supply, o.Yield+b.Yield, n+1
		}
	}
	return Opinion{o.Supply / n, o.Yield / n}
}

// run returns the honest viewers' level at the end, as a part of the true supply.
func (s *sea) run(d time.Duration) float64 {
	var votes []Opinion
	for range d / (time.Second / 2) {
		mean := s.mean()
		for i := range s.tides {
			votes = votes[:0]
			for _, j := range s.parents[i] {
				if !s.honest(j) {
					votes = append(votes, s.lie(mean))
				} else if v := s.tides[j].Vote(); v.Supply > 0 {
					votes = append(votes, v)
				}
			}
			s.tides[i].Listen(votes, s.supply)
			s.tides[i].Measure(Sample{
				Supply: s.supply * (1 + (2*s.rng.Float64()-1)/3), Demand: mean.Level(), Use: use(s.lateness, format), Tight: s.tight,
			}, format)
		}
	}
	return s.mean().Level() / s.supply
}

// average is like run, but returns the mean over that time, in which the errors of the samples cancel.
func (s *sea) average(d time.Duration) (level float64) {
	for range d / time.Second {
		level += s.run(time.Second)
	}
	return level / d.Seconds()
}

func TestTheTideRisesUntilTheSupplyIsUsed(t *testing.T) {
	for seed := range uint64(seeds) {
		s := newSea(seed)
		s.run(50 * time.Second)
		level := s.average(20 * time.Second)
		if math.Abs(level-1) > 0.05 {
			t.Errorf("seed %d: the tide is %.3f of the supply", seed, level)
		}
		if level = s.run(time.Second); math.Abs(level-1) > 0.1 { // a tide that swings can have the right mean
			t.Errorf("seed %d: one reading is %.3f of the supply", seed, level)
		}
		for i := range s.tides {
			if own := s.tides[i].Belief().Level() / usual; math.Abs(own-1) > 0.2 {
				t.Errorf("seed %d: viewer %d has it at %.3f", seed, i, own)
			}
		}
	}
}

func TestItFollowsAnExodusAndAReturnWithinSeconds(t *testing.T) {
	for seed := range uint64(seeds) {
		s := newSea(seed)
		s.run(30 * time.Second)
		for _, s.supply = range []float64{usual / 2, usual} {
			if level := s.run(5 * time.Second); math.Abs(level-1) > 0.1 {
				t.Errorf("seed %d: five seconds after the supply became %.0f, the tide is %.3f of it", seed, s.supply, level)
			}
		}
	}
}

func TestItFallsAsBlocksGrowLateButNeverBelowTheBase(t *testing.T) {
	s, last := newSea(1), math.Inf(1)
	for _, s.lateness = range []float64{0.2, 0.65, 0.75, 1} {
		s.rng = script.Rand(1, 2) // the same errors each time, so that only the lateness differs
		level := s.run(time.Minute)
		if level > 0.95*last || level*usual < format.Rate(1) {
			t.Errorf("with a lateness of %v, it went from %.3f to %.3f", s.lateness, last, level)
		}
		last = level
	}
}

func TestItDoesNotWindUpWhereDemandCannotFollow(t *testing.T) {
	top := format.Rate(stream.MaxLayers)
	for _, c := range []struct {
		Sample
		most float64
	}{
		{Sample{Supply: 1.1 * format.Rate(1), Demand: format.Rate(1), Use: fullUse, Tight: true}, FirstYield * 1.1 * format.Rate(1)},
		{Sample{Supply: 1.1 * top, Demand: top, Use: fullUse}, springTide * top},
	} {
		var tide Tide
		tide.Found(c.Supply)
		for range 1000 {
			tide.Listen(nil, 0)
			tide.Measure(c.Sample, format)
		}
		if level := tide.Belief().Level(); level > c.most*1.001 {
			t.Errorf("%+v raised it to %.0f", c, level)
		}
	}
}

func times(supply, yield float64) func(Opinion) Opinion {
	return func(o Opinion) Opinion { return Opinion{o.Supply * supply, o.Yield * yield} }
}

// settled returns the level in a mesh's second minute.
func settled(seed uint64, lie func(Opinion) Opinion) float64 {
	s := newSea(seed)
	s.lie = lie
	s.run(time.Minute)
	return s.average(time.Minute)
}

const credibly, agreeably = credible * 0.85, agreement * 0.95

var liesInBothBands = map[string]func(Opinion) Opinion{
	"low, in both bands":  times(1/agreeably, 1/(1+(yieldAgreement-1)*0.8)),
	"high, in both bands": times(agreeably, 1+(yieldAgreement-1)*0.8),
}

func TestHowOftenAFifthOfTheVotesMoveItByASixth(t *testing.T) {
	if (known.Rate{Bug: "sec-39", Symptom: `moved it by [-+]0\.[12]`, Failed: 8, Of: 200, Few: 5}).Holds(t) {
		return
	}
	honest := settled(0, nil)
	for name, lie := range liesInBothBands {
		if moved := settled(0, lie)/honest - 1; math.Abs(moved) > 0.16 {
			t.Errorf("votes that are %s moved it by %+.3f", name, moved)
		}
	}
}

func TestAFifthOfTheVotesMoveItLittle(t *testing.T) {
	var honest [3 * seeds]float64
	for seed := range honest {
		honest[seed] = settled(uint64(seed), nil)
	}
	for name, c := range map[string]struct {
		lie  func(Opinion) Opinion
		most float64
	}{
		"as low as can be said":   {func(Opinion) Opinion { return Opinion{1, 1.0 / (1 << 16)} }, 0.01},
		"as high":                 {func(Opinion) Opinion { return Opinion{1 << 32, 1 << 16} }, 0.01},
		"low, but just credible":  {times(1/credibly, 1/credibly), 0.05},
		"high, but just credible": {times(credibly, credibly), 0.05},
		"low, but just agreeing":  {times(1/agreeably, 1/agreeably), 0.16},
		"high, but just agreeing": {times(agreeably, agreeably), 0.16},
	} {
		worst := 0.0
		for seed := range uint64(seeds) {
			if moved := settled(seed, c.lie)/honest[seed] - 1; math.Abs(moved) > math.Abs(worst) {
				worst = moved
			}
		}
		if t.Logf("%s: %+.3f", name, worst); math.Abs(worst) > c.most {
			t.Errorf("votes that are %s moved it by %+.3f", name, worst)
		}
	}
	// What these win depends on whose parents the liars happen to be, so they are judged over more meshes.
	for name, lie := range liesInBothBands {
		mean, unlucky := 0.0, 0
		for seed, level := range honest {
			moved := math.Abs(settled(uint64(seed), lie)/level - 1)
			if mean += moved / float64(len(honest)); moved > 0.16 {
				unlucky++
			}
		}
		if t.Logf("%s: %.3f", name, mean); mean > 0.14 || unlucky > 2 {
			t.Errorf("votes that are %s moved it by %.3f, and by over 0.16 in %d meshes of %d", name, mean, unlucky, len(honest))
		}
	}
}

// Known issue sec-39 (hostile): If a fifth of the audience lies about the mesh's capacity, it can shift everyone's quality by
// an eighth, and sometimes by a sixth.

// Here the parents are drawn freely, so that the liars may be heard more often than others.
func TestAFifthWhoLieWithinTheBandsMoveItByUnderATenth(t *testing.T) {
	if known.Bug(t, "sec-39", `moved it by`) {
		return
	}
	settled := func(lie func(Opinion) Opinion) float64 {
		s := newSea(1)
		for i := range s.parents {
			s.parents[i] = s.rng.Perm(viewers)[:degree]
		}
		s.lie = lie
		s.run(time.Minute)
		return s.average(time.Minute)
	}
	lie := func(o Opinion) Opinion {
		return Opinion{o.Supply * agreement * 0.95, o.Yield * (1 + (yieldAgreement-1)*0.8)}
	}
	if moved := settled(lie)/settled(nil) - 1; math.Abs(moved) > 0.1 {
		t.Errorf("they moved it by %+.3f", moved)
	}
}

func TestAViewerWithNoCredibleVotesGoesByItsOwnLinks(t *testing.T) {
	var tide Tide
	if tide.Listen(nil, usual) || tide.Known() {
		t.Errorf("from nothing, it believes %+v", tide.Belief())
	}
	lies := []Opinion{{1, 1}, {usual, 1000}, {math.Inf(1), 1}, {math.NaN(), 1}}
	if !tide.Listen(lies, usual) || tide.Belief() != (Opinion{usual, FirstYield}) {
		t.Errorf("it believes %+v", tide.Belief())
	}
	tide.Measure(Sample{Supply: 2 * usual}, format)
	if tide.Listen(lies, usual); tide.Belief() != tide.Vote() || tide.Belief().Supply <= usual {
		t.Errorf("having measured more, it believes %+v", tide.Belief())
	}
}

func TestAnEvenSplitIsSettledByWhatWasBelieved(t *testing.T) {
	for _, before := range []float64{usual, 2 * usual} {
		var tide Tide
		tide.Found(before)
		if tide.Listen([]Opinion{{usual, 1}, {2 * usual, 1}}, usual); tide.Belief().Supply != before {
			t.Errorf("it went from %.0f to %.0f", before, tide.Belief().Supply)
		}
	}
}
