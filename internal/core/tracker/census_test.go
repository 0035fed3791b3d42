package tracker

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

const (
	cupFinal = 200_000
	beat     = 250 * time.Millisecond
)

// crowd is an audience that keeps its appointments with some trackers, of which the first few are members', and count it.
type crowd struct {
	*testing.T
	now      mesh.Time
	rng      *rand.Rand
	cfg      Config
	trackers []*Tracker
	members  int
	dead     int // a tracker that answers nobody, or -1
	diary    map[mesh.Time][]member
	next     mesh.Addr
	answer   wire.Introduction

	// say, if set, may change a viewer's Hello, or return false if it has left.
	say func(viewer mesh.Addr, m *wire.Hello) bool
	// each, if set, is called every second.
	each func(Census)
	// Hellos from the panel, and from the rest after their first.
	reports, returns int
	passed           int // bytes of tallies
}

type member struct {
	addr            mesh.Addr
	tracker, floor  int
	back, reporting bool
}

func newCrowd(t *testing.T, trackers int) *crowd { return newGroupsCrowd(t, 1, trackers) }

func newGroupsCrowd(t *testing.T, members, trackers int) *crowd {
	t.Parallel()
	c := &crowd{T: t, now: script.Start, rng: script.Rand(1, 0), diary: map[mesh.Time][]member{}, next: script.Crowd, members: members, dead: -1}
	c.cfg.Stream = script.Final().Identity
	for i := range c.cfg.PanelKey {
		c.cfg.PanelKey[i] = byte(c.rng.Uint32())
	}
	for i := range trackers {
		c.trackers = append(c.trackers, nil)
		c.restart(i)
	}
	return c
}

func (c *crowd) Dial(_, _ mesh.Addr) {}
func (c *crowd) Hangup(mesh.Addr)    {}

func (c *crowd) Send(to mesh.Addr, f mesh.Frame) {
	if to == mesh.Origin {
		c.pass(-1, f)
	} else {
		c.answer.Decode(f)
	}
}

// pass hands a tally from a member, or else from a lone tracker, to the other members.
func (c *crowd) pass(member int, f mesh.Frame) {
	c.passed += f.Len()
	for i, t := range c.trackers[:c.members] {
		if i != member && i != c.dead {
			t.Tally(c.now, f, member >= 0)
		}
	}
}

func (c *crowd) restart(tracker int) {
	cfg := c.cfg
	if tracker >= c.members {
		cfg = Config{Stream: cfg.Stream, Replica: true}
	} else if c.members > 1 {
		cfg.Share = func(msg []byte) { c.pass(tracker, mesh.Frame{Head: msg}) }
	}
	c.trackers[tracker] = New(c.now, cfg, c, c.rng)
}

func (c *crowd) census() Census { return c.trackers[0].Census(c.now) }

// arrive has viewers come evenly over a span, and lets it pass.
func (c *crowd) arrive(viewers int, over time.Duration) {
	for i := range viewers {
		at := c.now + (over * time.Duration(i) / time.Duration(viewers)).Truncate(beat)
		c.diary[at] = append(c.diary[at], member{addr: c.next, tracker: c.rng.IntN(len(c.trackers))})
		c.next++
	}
	c.run(over)
}

func (c *crowd) hello(tracker int, from mesh.Addr, m wire.Hello) {
	m.Stream = c.trackers[0].tag
	c.trackers[tracker].Receive(c.now, from, mesh.Frame{Head: m.Append(nil)})
}

func (c *crowd) run(span time.Duration) {
	for end := c.now + span; c.now < end; c.now += beat {
		if c.now%time.Second == 0 {
			for i, member := range c.trackers[:c.members] {
				for _, replica := range c.trackers[c.members:] {
					if panel := member.Panel(c.now); i != c.dead {
						replica.Receive(c.now, mesh.Origin, mesh.Frame{Head: panel.Append(nil)})
					}
				}
			}
			if census := c.census(); c.each != nil {
				c.each(census)
			}
		}
		for _, v := range c.diary[c.now] {
			c.visit(v)
		}
		delete(c.diary, c.now)
		for i, t := range c.trackers {
			if i != c.dead {
				t.Wake(c.now)
			}
		}
	}
}

func (c *crowd) visit(v member) {
	// They upload nothing, so the directory, which is not on trial here, stays empty.
	m := wire.Hello{First: true, Seeded: true, Upload: 1000}
	if v.back {
		m.First, m.Floor, m.State, m.Layers, m.Room = false, v.floor, mesh.Playing, 3, 0.4
	}
	if c.say != nil && !c.say(v.addr, &m) {
		return
	}
	if v.tracker = (v.tracker + 1) % len(c.trackers); v.tracker == c.dead {
		v.tracker = (v.tracker + 1) % len(c.trackers)
	}
	if v.reporting {
		c.reports++
	} else if v.back {
		c.returns++
	}
	c.hello(v.tracker, v.addr, m)
	v.back, v.reporting, v.floor = true, c.answer.OnPanel, c.answer.Floor
	at := c.now + c.answer.ComeBack + time.Duration(c.rng.IntN(3))*beat // a viewer is not punctual
	c.diary[at] = append(c.diary[at], v)
}

// wantAudience checks the count at every second of a span.
func (c *crowd) wantAudience(span time.Duration, truth int, within float64) {
	c.Helper()
	worst := 0.0
	c.each = func(got Census) { worst = max(worst, math.Abs(float64(got.Audience)/float64(truth)-1)) }
	c.run(span)
	if c.each = nil; worst > within {
		c.Errorf("the count of %d viewers was out by %.1f%%, and ended as %+v", truth, 100*worst, c.census())
	}
	c.Logf("the count of %d viewers was out by %.1f%% at worst", truth, 100*worst)
}

// leave has so many in each hundred of the audience go without a word.
func (c *crowd) leave(percent mesh.Addr) {
	c.say = func(viewer mesh.Addr, _ *wire.Hello) bool { return viewer%100 >= percent }
}

func TestTheCensusFollowsAnAudienceAsItComesAndGoes(t *testing.T) {
	for story, s := range map[string]struct {
		viewers, trackers int
		within            float64
	}{
		"a cup final":                 {cupFinal, 1, 0.1},
		"a cup final, three trackers": {cupFinal, 3, 0.1},
		"twice the panel":             {2 * panelSize, 1, 0.1},
		"a hundred":                   {100, 1, 0},
		"a hundred, three trackers":   {100, 3, 0},
	} {
		t.Run(story, func(t *testing.T) {
			c := newCrowd(t, s.trackers)
			c.arrive(s.viewers, time.Minute)
			c.run(10 * time.Second)
			c.wantAudience(time.Minute, s.viewers, s.within)
			c.leave(30)
			c.run(22 * time.Second)
			c.wantAudience(25*time.Minute, s.viewers*7/10, s.within) // in which the panel grows back
		})
	}
}

func TestWhenNearlyAllHaveGoneTheCensusOwnsToItsDoubtUntilTheRestAreBack(t *testing.T) {
	c := newCrowd(t, 1)
	c.arrive(cupFinal, time.Minute)
	c.leave(99)
	c.run(30 * time.Second)
	if got := c.census(); got.Margin < got.Audience/4 || math.Abs(float64(got.Audience-cupFinal/100)) > 2*float64(got.Margin) {
		t.Errorf("the census is %+v", got)
	}
	c.run(mostAway + time.Minute)
	c.wantAudience(time.Minute, cupFinal/100, 0.05)
}

func TestTheCensusOutlivesARestartOfAnyTracker(t *testing.T) {
	c := newCrowd(t, 2)
	c.arrive(cupFinal, time.Minute)
	for _, tracker := range []int{0, 1, 0} {
		c.restart(tracker)
		c.run(10 * time.Second)
		c.wantAudience(2*time.Minute, cupFinal, 0.1)
	}
}

func TestEveryMemberCountsEachViewerOnceThoughAnotherDiesAndReturns(t *testing.T) {
	for story, s := range map[string]struct {
		viewers int
		within  float64
	}{"a hundred": {100, 0}, "a cup final": {cupFinal, 0.1}} {
		t.Run(story, func(t *testing.T) {
			c := newGroupsCrowd(t, 3, 4)
			c.arrive(s.viewers, time.Minute)
			c.run(10 * time.Second)
			c.passed = 0
			c.wantAudience(time.Minute, s.viewers, s.within)
			if rate := c.passed / 60; rate > 6000 {
				t.Errorf("the trackers passed on %d bytes a second", rate)
			}
			c.dead = 1
			c.wantAudience(time.Minute, s.viewers, s.within)
			c.dead = -1
			c.restart(1)
			c.wantAudience(10*time.Second, s.viewers, s.within)
			c.trackers[0], c.trackers[1] = c.trackers[1], c.trackers[0] // only to be read
			if got := c.census().Audience; math.Abs(float64(got)/float64(s.viewers)-1) > s.within {
				t.Errorf("ten seconds after its return, a member counts %d", got)
			}
		})
	}
}

func TestALoneTrackersCutoffIsNotBelieved(t *testing.T) {
	c := newCrowd(t, 2)
	c.arrive(100, 10*time.Second)
	c.pass(-1, mesh.Frame{Head: (&wire.Tally{Cutoff: 40}).Append(nil)})
	c.wantAudience(time.Minute, 100, 0)
}

func TestTheCensusTellsTheUnreachedFromTheQueuedAndLeavesOutThoseCountedElsewhere(t *testing.T) {
	d := newFixture(t, 0)
	d.Tracker = New(d.Now, Config{Stream: d.show.Identity, Elsewhere: func(a mesh.Addr) bool { return a == script.Eve }}, d.Scene, d.Rand)
	d.Machine = d.Tracker
	d.hello(ann, wire.Hello{State: mesh.Queued, NoRoom: true})
	d.hello(bob, wire.Hello{State: mesh.Queued})
	d.hello(cat, wire.Hello{Stranded: true})
	d.hello(script.Dan, wire.Hello{})
	d.hello(script.Eve, wire.Hello{State: mesh.Queued})
	if c := d.Census(d.Now); c.Audience != 4 || c.Unreached != 2 || c.NoRoom != 1 || c.States[mesh.Queued] != 2 {
		t.Errorf("the census is %+v", c)
	}
}

func TestLiarsCannotHaveASmallAudienceSampled(t *testing.T) {
	const honest, liars = 30, 400
	c := newCrowd(t, 1)
	c.say = func(viewer mesh.Addr, m *wire.Hello) bool {
		if viewer >= script.Crowd+honest {
			m.Floor = wire.Ranks - 1 // as if the tracker had restarted, and had sent nearly all away
		}
		return true
	}
	c.arrive(honest+liars, 5*time.Second)
	c.wantAudience(2*recallFor, honest+liars, 0)
}

func TestTheCensusSaysHowViewersFareAtALoadThatDoesNotGrow(t *testing.T) {
	for story, viewers := range map[string]int{"few": 400, "more": 20_000, "a cup final": cupFinal} {
		t.Run(story, func(t *testing.T) {
			c := newCrowd(t, 1)
			c.say = func(viewer mesh.Addr, m *wire.Hello) bool {
				if viewer%4 == 0 && !m.First {
					m.State = mesh.Queued // whatever it last played
				}
				return true
			}
			c.arrive(viewers, time.Minute)
			c.reports, c.returns = 0, 0
			c.run(time.Minute)
			got, n := c.census(), float64(viewers)
			near := func(got, want float64) bool { return math.Abs(got-want) <= 0.15*want }
			if !near(float64(got.States[mesh.Queued]), n/4) || !near(float64(got.Layers[3]), n*3/4) ||
				!near(got.BaseOnTime, 0.75) || !near(got.Spare, 0.4) || got.Joins != int64(viewers) {
				t.Errorf("the census is %+v", got)
			}
			t.Logf("%d reports and %d other returns a second", c.reports/60, c.returns/60)
			if c.reports/60 > 300 || c.returns/60 > returnRate*11/10 {
				t.Error("that is too many")
			}
		})
	}
}

func TestABlackoutShowsWithinTenSeconds(t *testing.T) {
	for story, dark := range map[string]wire.Hello{
		"they skip":        {State: mesh.Playing},
		"they are queued":  {State: mesh.Queued, Layers: 3},
		"they are off air": {State: mesh.OffAir, Layers: 3},
	} {
		t.Run(story, func(t *testing.T) {
			c := newCrowd(t, 1)
			c.arrive(cupFinal, time.Minute)
			c.say = func(_ mesh.Addr, m *wire.Hello) bool {
				m.State, m.Layers = dark.State, dark.Layers
				return true
			}
			if c.run(time.Second); c.census().BaseOnTime > 0.95 {
				t.Errorf("after a second, the census is %+v", c.census())
			}
			if c.run(9 * time.Second); c.census().BaseOnTime > 0 || c.census().Reports == 0 {
				t.Errorf("after ten, the census is %+v", c.census())
			}
			c.say = nil
			if c.run(10 * time.Second); c.census().BaseOnTime < 1 {
				t.Errorf("ten seconds after it ended, the census is %+v", c.census())
			}
		})
	}
}

func TestWithoutFreshReportsTheBaseIsUnknown(t *testing.T) {
	c := newCrowd(t, 1)
	if c.arrive(cupFinal, time.Minute); c.census().Reports == 0 {
		t.Errorf("the census is %+v", c.census())
	}
	c.leave(99) // or are cut off, and the few who can be heard say that all is well
	if c.run(7 * time.Second); c.census().Reports != 0 {
		t.Errorf("after 7 s of near silence, the census is %+v", c.census())
	}
	c.leave(100)
	if c.run(goneAfter + time.Second); c.census().Reports != 0 || c.census().Audience != 0 {
		t.Errorf("after silence, the census is %+v", c.census())
	}
}

func TestAReportCountsEvenIfItCannotBeAnswered(t *testing.T) {
	d := newFixture(t, 1)
	d.hello(ann, wire.Hello{State: mesh.Playing, Layers: 1})
	if d.hello(bob, wire.Hello{State: mesh.Queued}) != nil || d.Census(d.Now).BaseOnTime != 0.5 {
		t.Errorf("the census is %+v", d.Census(d.Now))
	}
}

func TestOneLiarInAHundredMovesNeitherFigureByTwo(t *testing.T) {
	for story, s := range map[string]struct {
		truth, lie wire.Hello
		pester     bool
	}{
		"they cry wolf":          {wire.Hello{State: mesh.Playing, Layers: 3}, wire.Hello{State: mesh.Queued, Floor: wire.Ranks}, true},
		"they hide a blackout":   {wire.Hello{State: mesh.Queued}, wire.Hello{State: mesh.Playing, Layers: 8, First: true}, true},
		"they keep out of sight": {truth: wire.Hello{State: mesh.Playing, Layers: 3}},
	} {
		t.Run(story, func(t *testing.T) {
			c, lying := newCrowd(t, 1), false
			c.say = func(viewer mesh.Addr, m *wire.Hello) bool {
				m.State, m.Layers = s.truth.State, s.truth.Layers
				return !lying || viewer%100 != 0
			}
			c.arrive(cupFinal, time.Minute)
			c.run(30 * time.Second)
			before, audience, base := c.census(), 0.0, 0.0
			lying, c.each = true, func(got Census) {
				audience = max(audience, math.Abs(float64(got.Audience)/float64(before.Audience)-1))
				base = max(base, math.Abs(got.BaseOnTime-before.BaseOnTime))
				for liar := mesh.Addr(100); s.pester && liar < c.next; liar += 100 {
					c.hello(0, liar, s.lie)
				}
			}
			c.run(time.Minute)
			if t.Logf("the audience moved by %.2f%%, and the base by %.2f%%", 100*audience, 100*base); audience > 0.02 || base > 0.02 {
				t.Error("that is too much")
			}
		})
	}
}

func TestAViewerHasOneSeatAndOneReportInEachPeriod(t *testing.T) {
	d := newFixture(t, 0)
	d.Run(d.hello(ann, wire.Hello{}).ComeBack)
	d.hello(ann, wire.Hello{State: mesh.Playing, Layers: 1})
	for range 100 {
		d.Closed(d.Now, ann)
		d.hello(ann, wire.Hello{State: mesh.Queued, First: true, Floor: wire.Ranks})
	}
	if c := d.Census(d.Now); c.Audience != 1 || c.Margin != 0 || c.BaseOnTime != 1 {
		t.Errorf("the census is %+v", c)
	}
}

func TestOnlyTheOriginCanTellAReplicaOfThePanel(t *testing.T) {
	d := newFixture(t, 0)
	d.Tracker = New(d.Now, Config{Stream: d.show.Identity, Replica: true}, d.Scene, d.Rand)
	d.Machine = d.Tracker
	for _, from := range []mesh.Addr{bob, mesh.Tracker(1), mesh.Origin} {
		if d.Say(from, &wire.Panel{}); d.hello(ann, wire.Hello{}).OnPanel != (from == mesh.Origin) {
			t.Errorf("after word from %d, the panel is %+v", from, d.Panel(d.Now))
		}
	}
}

func TestMadeUpAddressesCannotHideABlackout(t *testing.T) {
	const honest, madeUp = 100, 900
	c := newCrowd(t, 1)
	c.cfg.SourceOf = func(a mesh.Addr) mesh.Source { return mesh.Source(min(a, script.Crowd+honest)) }
	c.restart(0)
	c.say = func(viewer mesh.Addr, m *wire.Hello) bool {
		if viewer < script.Crowd+honest {
			m.Layers = 0
		}
		return true
	}
	c.arrive(honest+madeUp, time.Minute)
	if c.run(20 * time.Second); c.census().BaseOnTime > 0.5 {
		t.Errorf("no viewer has a picture, and on one machine's word the census is %+v", c.census())
	}
}

// oneSourceAmong returns the census of a hundred viewers with sources of their own, and nine hundred that share one and play so many layers.
func oneSourceAmong(t *testing.T, layers int) Census {
	const apart, together = 100, 900
	c := newCrowd(t, 1)
	c.cfg.SourceOf = func(a mesh.Addr) mesh.Source { return mesh.Source(min(a, script.Crowd+apart)) }
	c.restart(0)
	c.say = func(viewer mesh.Addr, m *wire.Hello) bool {
		if viewer >= script.Crowd+apart {
			m.Layers = layers
		}
		return true
	}
	c.arrive(apart+together, time.Minute)
	c.run(20 * time.Second)
	return c.census()
}

func TestABlackoutBehindOneCarriersAddressIsShownInFull(t *testing.T) {
	if c := oneSourceAmong(t, 0); c.Audience != 1000 || c.BaseOnTime > 0.11 {
		t.Errorf("the census is %+v", c)
	}
}

// Known issue K51 (relays): One machine that poses as many viewers can inflate the audience on the dashboard, or fake a
// blackout there. It looks just like a carrier's NAT.

// The tracker is told the very same as in the test above, so both cannot pass.
func TestMadeUpAddressesCannotFeignABlackout(t *testing.T) {
	if known.Bug(t, "K51", `one machine's word`) {
		return
	}
	if c := oneSourceAmong(t, 0); c.Audience > 200 || c.BaseOnTime < 0.5 {
		t.Errorf("a hundred viewers all have a picture, and on one machine's word the census is %+v", c)
	}
}
