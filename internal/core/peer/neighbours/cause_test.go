package neighbours_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/peer/neighbours"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/wire"
)

// The ways in which Ann can be a neighbour, and can disappoint.

func annServes(v *viewer) {
	crowded := usual
	crowded.Share /= 2
	v.parent(ann, crowded).Deliver()
}

func annIsAChild(v *viewer) { v.subscribe(ann) }
func annIsQueued(v *viewer) { v.parent(ann, queued) }
func annIsChosen(v *viewer) { v.parent(ann, usual) }
func annIsBarren(v *viewer) { v.fetcher.barren = parents.Only(v.Parents.Index(ann)) }

func annRefuses(v *viewer) {
	for q := v.Parents.Find(ann); !q.Failing(); {
		q.Refuse()
	}
}

func annHasStayed(v *viewer) {
	for _, q := range v.Parents.All() {
		v.parent(q.Addr(), wire.Report{Upload: slow, Share: 1, Supply: 1e6, Aim: 3})
	}
	v.subscribe(ann)
	v.Now += time.Minute
	v.fill()
}

func annGivesWay(v *viewer) {
	for tries := 0; tries < 10_000 && v.Server.Child(ann) != nil; tries++ {
		v.plead(v.stranger())
	}
}

func TestEachPartingIsReportedOnceWithItsCause(t *testing.T) {
	nothing := func(*viewer) {}
	var seen [neighbours.Causes]bool
	for _, c := range []struct {
		name        string
		first, then func(*viewer)
		why         neighbours.Cause
	}{
		{"a parent hangs up", annServes, func(v *viewer) { v.hangUp(ann) }, neighbours.Closed},
		{"a child hangs up", annIsAChild, func(v *viewer) { v.hangUp(ann) }, neighbours.Closed},
		{"a parent says goodbye", annServes, func(v *viewer) { v.say(ann, wire.KindDismiss) }, neighbours.Quit},
		{"a child says goodbye", annIsAChild, func(v *viewer) { v.say(ann, wire.KindUnsubscribe) }, neighbours.Quit},
		{"a parent vanishes", annServes, func(v *viewer) { v.silent = append(v.silent, ann) }, neighbours.Silent},
		{"a child vanishes", annIsAChild, nothing, neighbours.Silent},
		{"a parent lies", annServes, func(v *viewer) { v.Shun(v.Now, ann) }, neighbours.BrokeProtocol},
		{"a stranger lies twice", nothing, func(v *viewer) { v.Shun(v.Now, ann); v.Shun(v.Now, ann) }, neighbours.BrokeProtocol},
		{"a boaster ignores its first request", annIsChosen, func(v *viewer) { v.Parents.Find(ann).TimeOut() }, neighbours.NeverServed},
		{"a parent has nothing", annServes, annIsBarren, neighbours.Barren},
		{"a parent turns down everything", annServes, annRefuses, neighbours.Refusing},
		{"an inviter never delivers", nothing, func(v *viewer) { v.invite(ann, fast) }, neighbours.Unproven},
		{"a spare parent never delivers", annIsChosen, func(v *viewer) { v.Parents.Want(3) }, neighbours.Unproven},
		{"the most crowded is one too many", annServes, func(v *viewer) { v.Parents.Want(3) }, neighbours.Surplus},
		{"the uplink chokes", annIsAChild, func(v *viewer) { v.choke(); v.Relieve(v.Now) }, neighbours.Choked},
		{"a child renews while it is choked", annIsAChild, func(v *viewer) { v.choke(); v.subscribe(ann) }, neighbours.Choked},
		{"a child gives way to one in need", annHasStayed, annGivesWay, neighbours.Displaced},
		{"the viewer stops sharing", annIsAChild, func(v *viewer) { v.StopSharing(v.Now) }, neighbours.NotSharing},
		{"a parent becomes a mate", annServes, func(v *viewer) { v.Yield(v.Now, ann) }, neighbours.InSite},
		{"a mate now fetches for the viewer", annIsAChild, func(v *viewer) { v.fares.Follows = true }, neighbours.InSite},
		{"the viewer leaves a parent", annServes, func(v *viewer) { v.Leave(v.Now) }, neighbours.Leaving},
		{"the viewer leaves a child", annIsAChild, func(v *viewer) { v.Leave(v.Now) }, neighbours.Leaving},
	} {
		v := newViewer(t, fast, 3)
		if c.why == neighbours.Displaced {
			v = newViewer(t, 10*fast, 3) // enough for its most children
		}
		v.Parents.Want(4)
		c.first(v)
		c.then(v)
		v.run(time.Minute)
		v.hangUp(ann) // the other end's own goodbye is no news
		if c.why == neighbours.Leaving || c.why == neighbours.InSite || c.why == neighbours.Displaced {
			v.partings = slices.DeleteFunc(v.partings, func(p parting) bool { return p.addr != ann })
		}
		if !slices.Equal(v.partings, []parting{{ann, c.why}}) || v.fetcher.subscribed != v.Parents.Used() {
			t.Errorf("%s: it reported %v, and fetches from %b of %b", c.name, v.partings, v.fetcher.subscribed, v.Parents.Used())
		}
		seen[c.why] = true
	}
	for why := neighbours.Closed; why < neighbours.Causes; why++ {
		if !seen[why] || why.String() == "" {
			t.Errorf("cause %d (%q) needs a name and a story", why, why)
		}
	}
}

func TestAPoorParentIsKeptWhileItIsNeededOrNotToBlame(t *testing.T) {
	for _, c := range []struct {
		name  string
		story func(*viewer)
	}{
		{"one that was chosen has not been asked yet", func(v *viewer) { annIsChosen(v); v.run(time.Minute) }},
		{"a queued viewer has nobody else for manifests", func(v *viewer) { annIsQueued(v); v.fares.Aim = 0; v.run(time.Minute) }},
		{"the viewer's own uplink is choked", func(v *viewer) { annServes(v); annRefuses(v); v.choke(); v.run(time.Second) }},
	} {
		v := newViewer(t, fast, 0)
		v.Parents.Want(4)
		if c.story(v); !v.Parents.Has(ann) {
			t.Errorf("%s: it reported %v", c.name, v.partings)
		}
	}
}
