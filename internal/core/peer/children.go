package peer

// Links are directed. Every viewer keeps about the same number of parents, and
// children in proportion to its upload, so that every link has about the same
// share of an uplink behind it. Nobody knows what that share is: a viewer whose
// own share is above its parents' invites more children, and whoever accepts
// then leaves its most crowded parent.

import (
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

const (
	// Even a slow viewer takes leastChildren, or its upload would go unused.
	leastChildren = 2
	// mostChildren bounds a fast viewer's connections.
	mostChildren = 250
	// A viewer invites children while its share is over recruitAbove times the
	// usual one, and turns them away when it is under refuseBelow times.
	recruitAbove = 1.15
	refuseBelow  = 0.6
	// ventureIdle is how idle an uplink must be for its viewer to invite more than that.
	ventureIdle = 0.5
	// venturesEarned is how many strangers it tries for each who accepts. It is over
	// one, so that the search spreads for as long as it succeeds.
	venturesEarned = 2
	// An upload that is only a guess counts for guessedCover base layers at most, or a
	// crowd of slow newcomers would raise the tide just when it should fall.
	guessedCover = 1.35
	// mostInvites is how many invitations go out in one review.
	mostInvites = 8
)

// share returns the upload behind each link, were there so many more children.
func (p *Peer) share(more int) float64 {
	return p.netUpload() / float64(max(p.server.Watching()+more, 1))
}

// netUpload is the upload that counts as supply. Of a queued viewer's, that is
// only what it has been seen to give beyond what it takes.
func (p *Peer) netUpload() float64 {
	switch {
	case p.aim == 0:
		return max(p.up.Surplus(), 0)
	case !p.up.Measured() && p.window.known():
		return min(p.goodput(), guessedCover*p.window.format.Rate(1))
	}
	return p.goodput()
}

func (p *Peer) onSubscribe(now mesh.Time, from mesh.Addr, f mesh.Frame) error {
	var m wire.Subscribe
	if m.Decode(f) != nil || m.Stream != p.tag || p.contacts.shuns(now, from) {
		return wire.ErrMalformed
	}
	i := p.dialing(from)
	invited := i >= 0 && p.dials[i].role == asParent
	if invited {
		p.endDial(from)
		p.venture(now, from)
	}
	if p.choked(now) || p.server.Child(from) == nil && !p.roomForChild(invited || p.servedBy(from), m.Aim) {
		p.sendContacts(now, from)
		p.dismiss(now, from)
		p.release(from)
		return nil
	}
	c := p.server.Adopt(now, from, m)
	p.server.SetReport(p.report())
	p.server.Tell(now, c)
	return nil
}

// servedBy reports whether a node has served this one. It may be able to reach nobody else.
func (p *Peer) servedBy(addr mesh.Addr) bool {
	i := p.parents.index(addr)
	return i >= 0 && p.parents.all[i].proven()
}

// roomForChild reports whether to take a child. One that is welcome needs no share to spare.
func (p *Peer) roomForChild(welcome bool, aim int) bool {
	children := len(p.server.Children())
	usual, _ := p.parents.usualShare()
	switch {
	case p.upload() == 0 || children >= mostChildren:
		return false
	case p.cfg.Rules.EvenDegree:
		return children < p.parents.wanted*3/2
	case aim == 0: // queued, and so a small burden
		return children-p.server.Watching() <= max(p.server.Watching(), fewParents)
	}
	return welcome || p.aim > 0 && (children < leastChildren || p.up.Idle() > ventureIdle || p.share(1) >= refuseBelow*usual)
}

// venture follows up an invitation that was accepted. An idle viewer may be on an
// island of plenty, where its own share looks usual. So it invites a stranger now
// and then, and more, from that one's neighbours, for each who finds it an improvement.
func (p *Peer) venture(now mesh.Time, child mesh.Addr) {
	if p.up.Idle() > ventureIdle && now-p.joined > trial {
		p.contacts.ventures = min(p.contacts.ventures+venturesEarned, mostInvites)
		p.up.Send(now, child, wire.KindAskContacts.Append(p.up.Buffer()))
	}
}

// recruit invites children while this viewer's share is well above the usual,
// and returns how many more it would like. One that is underfed or starved keeps its handshakes for parents.
func (p *Peer) recruit(now mesh.Time) int {
	usual, ok := p.parents.usualShare()
	if !ok || p.cfg.Rules.EvenDegree || p.aim > 0 && (p.underfed(now) || p.starved(now)) {
		return 0
	}
	wanted := min(int(p.netUpload()/(recruitAbove*max(usual, 1))), mostChildren)
	if p.aim == 0 && p.upload() > 0 {
		wanted = helperChildren
	}
	short := min(wanted-p.server.Watching()-p.pending(now, asParent), mostInvites)
	for i := range p.parents.each() {
		if q := &p.parents.all[i]; short > 0 && p.aim > 0 && q.answered && !q.helper() && !q.quiet(now) && p.reciprocate(now, q.addr, asParent) {
			short--
		}
	}
	for n := 0; n < short && len(p.contacts.audience) > 0 && p.mayInvite(now); {
		if p.dial(now, p.pick(&p.contacts.audience), asParent) {
			n++
		}
	}
	for c := &p.contacts; c.ventures > 0 && len(c.strangers) > 0; c.ventures-- {
		if to := p.pick(&c.strangers); p.up.Idle() > ventureIdle && !p.related(to.addr) && p.roomForChild(true, 1) && p.mayDial(now) {
			p.dial(now, to, asParent)
		}
	}
	return max(short, 0)
}

func (p *Peer) dismiss(now mesh.Time, addr mesh.Addr) {
	p.server.Forget(addr)
	p.up.Send(now, addr, wire.KindDismiss.Append(p.up.Buffer()))
}

func (p *Peer) dismissAll(now mesh.Time) {
	for _, c := range slices.Backward(p.server.Children()) {
		p.dismiss(now, c.Addr)
		p.release(c.Addr)
	}
}
