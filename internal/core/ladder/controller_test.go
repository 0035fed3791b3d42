package ladder_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// match is a controller, an encoder that heeds it two segments late, and an audience. Rates are in kbit/s.
type match struct {
	*testing.T
	*ladder.Controller
	now     mesh.Time
	seated  mesh.Time // when the viewers came
	rng     *rand.Rand
	made    ladder.Rates
	coming  [2]ladder.Rates
	deaf    bool // the encoder is
	bunched bool // the liars have all reported since anyone else did
	changes int

	supply, usable float64 // the second is the part of the first that shows in the tide, once the ladder needs more
	noise          float64
	upload, bought float64
	downloads      []float64 // of each viewer
	others         []ladder.Voice
}

// A phone's download is a cap, which it tells of even when the top fits.
const wide, phone = 100_000, 1600

func newMatch(t *testing.T, viewers int, supply float64) *match {
	m := &match{T: t, now: time.Hour, rng: rand.New(rand.NewPCG(1, 1)), supply: supply, usable: 1, upload: 60_000}
	m.join(viewers, wide)
	m.restart()
	m.Reset(m.now, m.upload*mesh.Kbps)
	m.made = m.Advice()
	m.coming = [2]ladder.Rates{m.made, m.made}
	return m
}

func (m *match) restart() {
	m.Controller = ladder.New(m.now, ladder.Config{MostKbps: ladder.DefaultMostKbps})
}

func (m *match) join(viewers int, download float64) {
	for range viewers {
		m.downloads = append(m.downloads, download)
	}
}

// lie adds viewers who say one thing, from so many sources.
func (m *match) lie(viewers, sources int, kbps, most float64) {
	for i := range viewers {
		said := wire.Means{Supply: kbps * mesh.Kbps, Tide: kbps * mesh.Kbps, Most: most * mesh.Kbps}
		m.others = append(m.others, ladder.Voice{Means: said, Source: uint32(1e6 + i%sources)})
	}
}

func (m *match) voices() (all []ladder.Voice) {
	total, supply := float64(m.made.Total()), m.supply*(1+m.noise*(2*m.rng.Float64()-1))
	tide := max(1.2*total, 0.9*supply)
	load := 0.0
	for _, download := range m.downloads {
		if download < total {
			load += float64(m.made.Base+m.made.Middle) / float64(len(m.downloads))
		} else {
			load += total / float64(len(m.downloads))
		}
	}
	if load > m.usable*m.supply {
		tide = m.usable * supply * total / load
	}
	for i, download := range m.downloads {
		v := ladder.Voice{Means: wire.Means{Supply: supply * mesh.Kbps, Tide: tide * mesh.Kbps}, Source: uint32(i)}
		if download < total || download == phone {
			v.Most = download * mesh.Kbps
		}
		all = append(all, v)
	}
	all = append(all, m.others...)
	for i := range all {
		all[i].At, all[i].Since = m.now-time.Duration(i%7)*time.Second, m.seated
		if m.bunched && i < len(m.downloads) {
			all[i].At = m.now - 3*time.Second
		}
	}
	return all
}

// run returns how often the rates changed.
func (m *match) run(d time.Duration) int {
	m.changes = 0
	for end := m.now + d; m.now < end; m.now += time.Second {
		if next := m.coming[0]; next != m.made && !m.deaf {
			m.made, m.changes = next, m.changes+1
		}
		if m.Due(m.now) {
			m.Review(m.now, ladder.Situation{Made: m.made, Segment: time.Second, Voices: m.voices(), Upload: m.upload * mesh.Kbps, Bought: m.bought * mesh.Kbps})
		}
		m.coming = [2]ladder.Rates{m.coming[1], cmp.Or(m.Advice(), m.coming[1])} // with no advice, an encoder keeps to the last
	}
	return m.changes
}

func (m *match) wantTotal(least, most int, why ladder.Why) {
	m.Helper()
	if total := m.made.Total(); total < least || total > most || m.Status().Why != why {
		m.Errorf("it makes %+v because of %q; want from %d to %d in all, because of %q", m.made, m.Status().Why, least, most, why)
	}
}

func TestItSettlesJustUnderTheSupplyAndStaysThere(t *testing.T) {
	for _, viewers := range []int{1, 5, 500} {
		for _, supply := range []int{1500, 2200, 3100, 4000} {
			m := newMatch(t, viewers, float64(supply))
			m.noise = 0.012
			m.run(2 * time.Minute)
			if changes := m.run(20 * time.Minute); changes > 0 || m.made.Middle > 0 {
				t.Errorf("%d viewers with %d: %+v after %d more changes", viewers, supply, m.made, changes)
			}
			m.wantTotal(supply*89/100, supply*97/100, ladder.Supply)
		}
	}
}

func TestASupplyThatWaversIsNotTakenForOneThatIsFalling(t *testing.T) {
	m := newMatch(t, 500, 3100)
	m.run(2 * time.Minute)
	before := m.made
	m.supply *= 0.957
	if m.run(8 * time.Second); float64(m.made.Total()) < 0.94*float64(before.Total()) {
		t.Errorf("it went from %+v to %+v", before, m.made)
	}
	if changes := m.run(time.Minute); changes > 0 {
		t.Errorf("it changed %d times more", changes)
	}
}

func TestItComesDownWithinSecondsAndRisesSlowly(t *testing.T) {
	m := newMatch(t, 500, 4500)
	m.run(2 * time.Minute)
	m.wantTotal(4000, 4000, ladder.Limit)
	m.supply = 1800
	m.run(4 * time.Second)
	if m.made.Total() > 1800 {
		t.Fatalf("four seconds after the fastest left, it makes %+v", m.made)
	}
	m.run(time.Minute)
	m.wantTotal(1600, 1750, ladder.Supply)

	m.supply = 4500
	for range 12 {
		before := m.made.Total()
		if changes := m.run(10 * time.Second); changes > 1 || float64(m.made.Total()) > 1.15*float64(before) {
			t.Errorf("it went from %d to %+v in %d changes", before, m.made, changes)
		}
		if why := m.Status().Why; m.made.Total() < 3000 && why != ladder.Rising {
			t.Errorf("at %+v, on its way up, the reason is %q", m.made, why)
		}
	}
	m.wantTotal(3900, 4000, ladder.Limit)
}

func TestItKeepsAheadOfASupplyThatIsFalling(t *testing.T) {
	m := newMatch(t, 500, 3100)
	m.run(2 * time.Minute)
	changes := 0
	for range 60 {
		m.supply -= 25
		if changes += m.run(time.Second); float64(m.made.Total()) > m.supply {
			t.Fatalf("it makes %+v from %.0f", m.made, m.supply)
		}
	}
	if changes > 6 {
		t.Errorf("that took %d changes", changes)
	}
}

func TestItTellsAPlungeFromADrain(t *testing.T) {
	for _, left := range []float64{2500, 1900, 1500} {
		m := newMatch(t, 500, 3100)
		m.run(2 * time.Minute)
		changes, lowest := 0, m.made.Total()
		for range 90 {
			m.supply += 0.3 * (left - m.supply) // as the viewers' averaging has it
			changes += m.run(time.Second)
			lowest = min(lowest, m.made.Total())
		}
		if changes > 3 || float64(lowest) < 0.8*left {
			t.Errorf("with %.0f left, it went down to %d, and changed %d times", left, lowest, changes)
		}
	}
}

func TestItDoesNotFollowASupplyThatSwellsAndSinks(t *testing.T) {
	m := newMatch(t, 500, 3100)
	changes := 0
	for second := range 900 {
		m.supply = 3100 * (1 + 0.025*math.Sin(float64(second)/10))
		if n := m.run(time.Second); second > 180 {
			changes += n
		}
	}
	if changes > 0 || m.made.Total() < 2750 {
		t.Errorf("it makes %+v, after %d changes", m.made, changes)
	}
}

func TestAMiddleRenditionIsMadeOnlyWhileEnoughDownloadsAreNarrow(t *testing.T) {
	m := newMatch(t, 90, 3100)
	m.join(10, 1300)
	if m.run(3 * time.Minute); m.made.Middle != 0 {
		t.Errorf("for a tenth, it makes %+v", m.made)
	}
	m.join(50, 1300)
	if m.run(time.Minute); m.made.Middle != 700 || m.made.Top < 2500 {
		t.Errorf("for two fifths: %+v", m.Status())
	}
	m.downloads = m.downloads[:95]
	if m.run(5 * time.Minute); m.made.Middle != 0 {
		t.Errorf("once they have gone, it makes %+v", m.made)
	}
}

func TestItDoesNotHuntRoundALimitThatShowsOnlyWhenPassed(t *testing.T) {
	for name, limit := range map[string]func(*match){
		"downloads":       func(m *match) { m.downloads = []float64{1800, 1800, 1800} },
		"stranded upload": func(m *match) { m.usable = 0.45 },
	} {
		m := newMatch(t, 100, 4000)
		limit(m)
		m.run(30 * time.Minute)
		over := 0
		changes := 0
		for range 3600 {
			if changes += m.run(time.Second); m.made.Total() > 1800 {
				over++
			}
		}
		if changes > 16 || over > 60 || m.made.Total() < 1500 {
			t.Errorf("%s: it ends at %+v, after %d changes in an hour, and %d s over the limit", name, m.made, changes, over)
		}
	}
}

func TestAPoorMeshKeepsATopThatIsWorthHaving(t *testing.T) {
	for _, supply := range []float64{300, 500, 900} {
		m := newMatch(t, 100, supply)
		m.run(time.Minute)
		if changes := m.run(10 * time.Minute); changes > 0 || m.made.Base != 400 || m.made.Top < 700 || m.made.Top > 900 {
			t.Errorf("from %.0f it makes %+v, after %d more changes", supply, m.made, changes)
		}
	}
}

func TestLiarsMoveItOnlyWithinBounds(t *testing.T) {
	honest := newMatch(t, 700, 3100)
	honest.run(3 * time.Minute)
	for name, c := range map[string]struct {
		viewers, sources int
		supply, most     float64
		least, highest   float64 // parts of the honest top
	}{
		"three tenths say that there is none":       {300, 300, 100, 0, 0.97, 1.03},
		"three tenths say that there is plenty":     {300, 300, 24_000, 0, 0.97, 1.03},
		"a machine makes up gloomy viewers":         {1300, 1, 100, 100, 0.97, 1.08},
		"a machine makes up boastful viewers":       {1300, 1, 24_000, 0, 0.97, 1.03},
		"a tenth say that they can take nothing":    {78, 78, 3100, 100, 0.97, 1.12},
		"a tenth say that they can take most of it": {78, 78, 3100, 2700, 0.78, 1.12},
	} {
		m := newMatch(t, 700, 3100)
		m.lie(c.viewers, c.sources, c.supply, c.most)
		m.run(3 * time.Minute)
		if part := float64(m.made.Top) / float64(honest.made.Top); part < c.least || part > c.highest || m.made.Middle > 0 {
			t.Errorf("%s: it makes %+v, not %+v", name, m.made, honest.made)
		}
	}
}

func TestMadeUpViewersCannotCrowdAFewRealOnesOutOfTheNewest(t *testing.T) {
	m := newMatch(t, 8, 2400)
	m.run(2 * time.Minute)
	m.lie(1000, 3, 100, 0)
	m.bunched = true
	if changes := m.run(time.Minute); changes > 0 {
		t.Errorf("it makes %+v", m.made)
	}
}

func TestEvenAnAudienceOfLiarsKeepsItBetweenItsLimits(t *testing.T) {
	m := newMatch(t, 0, 0)
	for range 300 {
		m.others = nil
		m.lie(20, 20, math.Exp2(15*m.rng.Float64()), math.Exp2(15*m.rng.Float64()))
		m.run(time.Duration(m.rng.IntN(40)) * time.Second)
		if r := m.made; r.Base != 400 || r.Top < 400 || r.Total() > 4000 || r.Middle > r.Top {
			t.Fatalf("it makes %+v", r)
		}
	}
}

func TestWhereItDoesNotKnowItHolds(t *testing.T) {
	m := newMatch(t, 100, 1800)
	m.run(2 * time.Minute)
	audience := m.downloads
	for name, doubt := range map[string]func(){
		"a restart, after which liars are back first": func() { m.restart(); m.downloads = nil; m.lie(3, 3, 200, 0) },
		"a break in the feed, which lowers the tide":  func() { m.now += 6 * time.Second; m.usable = 0.5 },
		"a crowd that has only just come":             func() { m.seated = m.now; m.supply = 900 },
		"a panel that has fallen silent":              func() { m.downloads = nil },
		"viewers who know nothing of the mesh":        func() { m.supply = 0 },
	} {
		doubt()
		if changes := m.run(9 * time.Second); changes > 0 || m.Advice() != m.made || m.Status().Why != ladder.Unknown {
			t.Errorf("after %s: %+v", name, m.Status())
		}
		m.downloads, m.others, m.usable, m.supply = audience, nil, 1, 1800
		if changes := m.run(time.Minute); changes > 0 {
			t.Errorf("a minute after %s: %+v", name, m.Status())
		}
	}
}

func TestARestartedControllerAdvisesNothingUntilItHasSeenASegment(t *testing.T) {
	m := newMatch(t, 100, 1800)
	if m.restart(); m.Advice() != (ladder.Rates{}) {
		t.Errorf("it advises %+v", m.Advice())
	}
}

// A member that starts is first shown the segments that are in flight, which may be from before a fall.
func TestAControllerThatStartsJustAfterAFallDoesNotUndoIt(t *testing.T) {
	m := newMatch(t, 100, 1500)
	before := m.made
	m.run(2 * time.Minute)
	m.restart()
	m.Review(m.now, ladder.Situation{Made: before, Segment: time.Second, Upload: m.upload * mesh.Kbps})
	if m.Advice() != (ladder.Rates{}) {
		t.Errorf("by one old segment, it advises %+v", m.Advice())
	}
	if changes := m.run(time.Minute); changes > 0 || m.Advice() != m.made {
		t.Errorf("the rates changed %d times, and it has %+v", changes, m.Status())
	}
}

func TestAFallThatAnotherMemberAdvisedIsNotUndone(t *testing.T) {
	m := newMatch(t, 0, 0)
	m.run(2 * time.Minute)
	m.made, m.deaf = ladder.Rates{Base: 400, Top: 600}, true
	if m.run(time.Second); m.Advice() != m.made {
		t.Errorf("an encoder that turned to this member would be told %+v", m.Advice())
	}
}

func TestWithNoViewersItMakesTheBestThatIsAllowed(t *testing.T) {
	m := newMatch(t, 0, 0)
	m.run(2 * time.Minute)
	m.wantTotal(4000, 4000, ladder.Limit)
}

func TestItNeverAsksForMoreThanTheOriginCanSend(t *testing.T) {
	m := newMatch(t, 3, 20_000)
	m.upload = 3000
	if m.Reset(m.now, m.upload*mesh.Kbps); m.Advice().Total() != 2000 {
		t.Errorf("it begins with %+v", m.Advice())
	}
	m.run(2 * time.Minute)
	m.wantTotal(1950, 2000, ladder.Origin)
}

func TestACDNThatSendsTheTopTakesThePlaceOfSupply(t *testing.T) {
	m := newMatch(t, 100, 1500)
	m.bought = math.MaxUint32 / mesh.Kbps
	m.run(2 * time.Minute)
	m.wantTotal(4000, 4000, ladder.Limit)
	m.bought = 0
	m.run(time.Minute)
	m.wantTotal(1300, 1450, ladder.Supply)
}

func TestItSteersFromWhatIsReallyMade(t *testing.T) {
	m := newMatch(t, 100, 6000)
	m.deaf = true
	m.run(5 * time.Minute)
	if s := m.Status(); !s.Ignored || float64(s.Advice.Total()) > 1.15*float64(m.made.Total()) {
		t.Errorf("with an encoder that does not follow: %+v", s)
	}
	m.made.Top = 1000 // as another member has advised
	for waited := 0; waited < 12 && m.Advice() != m.made; waited++ {
		m.run(time.Second)
	}
	if s := m.Status(); s.Ignored || s.Advice != m.made {
		t.Errorf("once the rates have changed: %+v", s)
	}
}

func TestAFixedLadderGetsNoAdvice(t *testing.T) {
	c := ladder.New(0, ladder.Config{})
	if c.Reset(0, 1e9); c.Due(time.Hour) || c.Advice() != (ladder.Rates{}) {
		t.Errorf("it advises %+v", c.Advice())
	}
}

func TestASegmentsLayersAreReadAsRenditions(t *testing.T) {
	for _, c := range []struct {
		layers []int
		adds   stream.Layers
		want   ladder.Rates
	}{
		{[]int{400}, 0, ladder.Rates{Base: 400}},
		{[]int{400, 1, 2500}, 0, ladder.Rates{Base: 400, Top: 2500}},
		{[]int{400, 700, 2100, 400}, 1 << 3, ladder.Rates{Base: 400, Middle: 700, Top: 2500}},
		{[]int{400, 1, 1, 2500}, 0, ladder.Rates{Base: 400, Top: 2500}},
		{[]int{400, 500, 700, 1000, 1400}, 0, ladder.Rates{Base: 400, Middle: 2200, Top: 1400}},
	} {
		var m stream.Manifest
		m.Format.Ladder, m.Run.Adds = c.layers, c.adds
		if got := ladder.LayoutOf(&m).Rates(); got != c.want {
			t.Errorf("%v is read as %+v", c.layers, got)
		}
	}
}
