package tide

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// viewer is an estimator that arrived at [script.Start].
type viewer struct {
	*Estimator
	Viewer
	table *parents.Table
}

// newViewer returns one with n parents, each of which gives it a share and votes for a supply.
func newViewer(n int, share, supply float64) *viewer {
	v := &viewer{Viewer: Viewer{Format: format, Aim: 1}, table: parents.New()}
	v.Estimator = NewEstimator(script.Start, v.table)
	for i := range mesh.Addr(n) {
		v.parent(script.Crowd+i, wire.Report{Share: share, Supply: supply, Yield: FirstYield, Aim: 1})
	}
	return v
}

func (v *viewer) parent(addr mesh.Addr, r wire.Report) {
	q := v.table.At(v.table.Add(script.Start, addr, mesh.Tracker(0)))
	q.Advertised(script.Start, &wire.Advert{HasReport: true, Report: r})
	q.Deliver()
}

// vote returns the viewer's after a round, some time after it arrived.
func (v *viewer) vote(after time.Duration, fellShort bool) Opinion {
	now := script.Start + after
	for _, q := range v.table.All() {
		q.Hear(now)
	}
	if v.Listen(now, v.Viewer) {
		v.Measure(now, v.Viewer, fellShort)
	}
	return v.Vote()
}

func TestAViewerWithPoorLinksBelievesSeveralParentsWhoSayThatThereIsRoom(t *testing.T) {
	base := format.Rate(1)
	for _, c := range []struct {
		name         string
		parents, aim int
		cover        float64
		believed     bool
	}{
		{"three agree", 3, 1, 4, true},
		{"two may be in league", 2, 1, 4, false},
		{"one that is watching needs no more than room", 3, 1, 20, false},
		{"one that is queued has nothing else to go by", 3, 0, 20, true},
	} {
		v := newViewer(c.parents, base/20, c.cover*base)
		v.Aim = c.aim
		if v.vote(0, false); (v.Supply() == c.cover*base) != c.believed {
			t.Errorf("%s: told of a cover of %v, it believes %.2f", c.name, c.cover, v.Supply()/base)
		}
	}
}

func TestAChildOfTheOriginFoundsATideOnlyOnceOthersHaveHadTheirChanceToAnswer(t *testing.T) {
	dialling := func(v *viewer) { v.Dialling = true }
	for _, c := range []struct {
		name   string
		others func(*viewer)
		after  time.Duration
		founds bool
	}{
		{"there are none", func(*viewer) {}, 0, true},
		{"one is being dialled", dialling, time.Second, false},
		{"one has yet to advertise", func(v *viewer) { v.table.Add(script.Start, script.Ann, mesh.Tracker(0)) }, time.Second, false},
		{"it does not wait for ever", dialling, 4 * time.Second, true},
	} {
		v := newViewer(0, 0, 0)
		v.parent(mesh.Origin, wire.Report{Share: usual})
		c.others(v)
		if vote := v.vote(c.after, false); (vote.Supply > 0) != c.founds {
			t.Errorf("%s: it votes %+v", c.name, vote)
		}
	}
}

func TestOnlyAViewerWhoseLinksAreTypicalPullsTheSupplyTowardsThem(t *testing.T) {
	for _, c := range []struct {
		name         string
		parents, aim int
		after        time.Duration
		pulls        bool
	}{
		{"a newcomer is still finding parents", parents.Least - 1, 1, time.Second, false},
		{"it has found them all", parents.Least, 1, time.Second, true},
		{"it has had the time to", parents.Least - 1, 1, 10 * time.Second, true},
		{"it is queued", parents.Least, 0, 10 * time.Second, false},
	} {
		v := newViewer(c.parents, usual/2/parents.Least, usual)
		v.Aim = c.aim
		if vote := v.vote(c.after, false); (vote.Supply < usual) != c.pulls {
			t.Errorf("%s: told %v, it votes %+v", c.name, usual, vote)
		}
	}
}

func TestAViewerThatMissesItsAimVotesTheTideDownThoughNoChildIsLate(t *testing.T) {
	v := newViewer(parents.Least, usual/parents.Least, usual)
	if met, missed := v.vote(time.Minute, false), v.vote(time.Minute, true); met.Yield <= FirstYield || missed.Yield >= FirstYield {
		t.Errorf("told %v, it votes %v if it met its aim and %v if not", FirstYield, met.Yield, missed.Yield)
	}
}

func TestAtAShortDelayAMissOfALayerThatFewParentsHaveDoesNotLowerTheTide(t *testing.T) {
	yield := func(holders int, fellShort bool) float64 {
		v := newViewer(8-holders, usual/8, usual)
		for i := range mesh.Addr(holders) {
			v.parent(script.Crowd+100+i, wire.Report{Share: usual / 8, Supply: usual, Yield: FirstYield, Aim: 2})
		}
		v.Format.Delay, v.Aim = 3*time.Second, 2
		return v.vote(time.Minute, fellShort).Yield
	}
	for holders, lowers := range map[int]bool{2: false, 4: true} {
		if met, missed := yield(holders, false), yield(holders, true); (missed < met) != lowers {
			t.Errorf("with %d holders of 8, it votes %v if it met its aim and %v if not", holders, met, missed)
		}
	}
}

func TestANewcomerWithPoorLinksBelievesThatARichMeshHasRoom(t *testing.T) {
	base := format.Rate(1)
	for started, want := range map[bool]float64{false: plainRoom * base, true: base} {
		v := newViewer(2, base/parents.Least, 10*base)
		v.Started = started
		if v.vote(0, false); !within(v.Supply(), want, 1.01) {
			t.Errorf("with a picture %v, it believes in a cover of %.2f", started, v.Supply()/base)
		}
	}
}
