package peer

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/thrift"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/wire"
)

const (
	// mostDials bounds the handshakes in progress. One that takes longer than
	// dialDoubt is no longer counted on, and after dialTimeout it is abandoned.
	mostDials   = 16
	dialDoubt   = 800 * time.Millisecond
	dialTimeout = 5 * time.Second
	// A viewer may spend a second's upload on handshakes in a burst, up to freeDials
	// of them, and then dialShare of it, or it would spend the base on looking for the
	// base. If it is more, it may spend idleDialShare of what would go unused.
	freeDials     = 24
	dialShare     = 1.0 / 30
	idleDialShare = 0.15
	// The uplink may be far slower than the viewer believes. While that is only a guess,
	// guessedDials may be in progress. And until something sent after them is answered, only
	// blindDials may, or as many as would take a second if it were worstSlump times slower.
	guessedDials = 8
	blindDials   = 3
	worstSlump   = 20
	// joinDials is how many parents a viewer approaches at once: enough for a first few to answer.
	joinDials = 6
	// dialDebt is how many handshakes one that is nearly cut off may have in advance.
	dialDebt = 4
	// unansweredCost is the part of a handshake that is spent even if nobody answers.
	unansweredCost = 0.2
)

// role is what this node means to be to the one that it dials.
type role bool

const (
	asChild  role = false
	asParent role = true
)

// dial is a handshake in progress, or an invitation not yet answered.
type dial struct {
	contact
	role role
	at   mesh.Time
}

func (p *Peer) dialing(addr mesh.Addr) int {
	return slices.IndexFunc(p.dials, func(d dial) bool { return d.addr == addr })
}

func (p *Peer) endDial(addr mesh.Addr) {
	if i := p.dialing(addr); i >= 0 {
		p.dials = slices.Delete(p.dials, i, i+1)
	}
}

// pending counts the dials in a role that are likely to succeed.
func (p *Peer) pending(now mesh.Time, r role) (n int) {
	for _, d := range p.dials {
		if d.role == r && now-d.at < dialDoubt {
			n++
		}
	}
	return n
}

func (p *Peer) related(addr mesh.Addr) bool {
	return p.parents.index(addr) >= 0 || p.server.Child(addr) != nil
}

// release hangs up on a node unless there is still a reason to be connected.
func (p *Peer) release(addr mesh.Addr) {
	if !p.related(addr) && p.dialing(addr) < 0 {
		p.up.Hangup(addr)
	}
}

// dial approaches a node, and reports false if that would be pointless.
func (p *Peer) dial(now mesh.Time, c contact, r role) bool {
	if !p.worthDialing(now, c, r) {
		return false
	}
	if len(p.dials) == mostDials {
		p.abandonDial(0)
	}
	p.dials = append(p.dials, dial{c, r, now})
	p.dialCredit -= unansweredCost
	p.up.Dial(c.addr, c.via)
	return true
}

// reciprocate asks a neighbour, once, to carry blocks the other way as well, and reports whether it
// did. That takes no handshake, and what each sends can ride with what it sends anyway.
func (p *Peer) reciprocate(now mesh.Time, addr mesh.Addr, r role) bool {
	if slices.Contains(p.reciprocated, addr) || !p.dial(now, contact{addr, addr}, r) {
		return false
	}
	p.reciprocated = append(slices.DeleteFunc(p.reciprocated, func(a mesh.Addr) bool { return !p.related(a) }), addr)
	p.dialCredit++
	return true
}

// dialOrigin approaches the origin, which is worth a handshake unless the uplink is choked.
func (p *Peer) dialOrigin(now mesh.Time, via mesh.Addr) {
	if !p.choked(now) || p.mayDial(now) {
		p.dial(now, contact{mesh.Origin, via}, asChild)
	}
}

func (p *Peer) worthDialing(now mesh.Time, c contact, r role) bool {
	switch {
	case p.dialing(c.addr) >= 0:
		return false
	case c.addr == mesh.Origin: // only on a tracker's word, or anyone could swamp it
		return r == asChild && c.via.IsTracker() && p.parents.index(c.addr) < 0
	case c.addr < mesh.FirstViewer || c.addr == p.cfg.Self || p.contacts.shuns(now, c.addr):
		return false
	case r == asParent:
		return p.server.Child(c.addr) == nil
	}
	return p.parents.index(c.addr) < 0 && !p.contacts.doubted.has(now, c.addr)
}

// dialsASecond returns how many handshakes would fill the viewer's uplink.
func (p *Peer) dialsASecond() float64 { return p.up.Rate() / serving.HandshakeBytes }

// saveForDials adds the savings since the last upkeep to what the viewer may spend on handshakes.
func (p *Peer) saveForDials(now mesh.Time) {
	spare := p.up.Idle()
	if p.underfed(now) {
		spare = 1 // its own base comes before its children's
	}
	saved := max(dialShare, idleDialShare*spare) * p.dialsASecond() * upkeep.Seconds()
	p.dialCredit = min(max(p.dialCredit, -dialDebt)+saved, p.dialsASecond(), freeDials)
}

// mayDial reports whether the viewer can afford a handshake.
func (p *Peer) mayDial(now mesh.Time) bool {
	if p.mayBeChoked(now) {
		return len(p.dials) == 0 && p.nearlyAlone(now)
	}
	if !p.allows(now, 1) && (len(p.dials) > 0 || p.parents.count() > 0) { // with nobody at all, it has to try
		return false
	}
	recently := now - dialTimeout/2
	if p.dialledSince(max(recently, p.choke.through), min(p.dialRoom(), p.blindRoom(now))) || p.dialledSince(now-dialDoubt, p.dialRoom()) {
		return false
	}
	return p.dialCredit > 0 || p.parents.count() < fewParents && p.dialCredit > -dialDebt
}

// allows reports whether the viewer's choice of what to share leaves it enough for so many
// handshakes, besides those in progress.
func (p *Peer) allows(now mesh.Time, handshakes int) bool {
	return p.cfg.Upload >= 0 || p.allowance.Left(now, p.totals()) >= float64((p.pending(now, asChild)+handshakes)*serving.HandshakeBytes)
}

func (p *Peer) totals() thrift.Totals {
	return thrift.Totals{Sent: p.up.Sent(), Played: p.stats.PlayedBytes}
}

// dialRoom returns how many handshakes may be in progress. They must leave some of a
// second's upload free, or each would hold up the rest until it was doubted.
func (p *Peer) dialRoom() int {
	room := min(max(int(p.dialsASecond())-1, 1), mostDials)
	if !p.up.Measured() {
		return min(room, guessedDials)
	}
	return room
}

// blindRoom returns how many of them may have been begun after the last message that is
// known to have got out.
func (p *Peer) blindRoom(now mesh.Time) int {
	room := max(blindDials, int(p.dialsASecond()/worstSlump))
	if p.nearlyAlone(now) {
		return max(room, joinDials)
	}
	return room
}

// dialledSince reports whether n of the dials in progress were begun after a given time.
func (p *Peer) dialledSince(t mesh.Time, n int) bool {
	return len(p.dials) >= n && p.dials[len(p.dials)-n].at > t
}

// mayInvite reports whether the viewer can afford a handshake for another child. One
// that is queued saves enough for the parents that it will need when it is let in.
func (p *Peer) mayInvite(now mesh.Time) bool {
	return p.mayDial(now) && (p.aim > 0 || p.dialCredit > min(joinDials, p.dialsASecond()/2))
}

func (p *Peer) abandonDial(i int) {
	addr := p.dials[i].addr
	p.dials = slices.Delete(p.dials, i, i+1)
	p.release(addr)
}

// Bars implements [mesh.Doorkeeper]. Callers cannot spend what the viewer needs for dials of its own.
func (p *Peer) Bars(now mesh.Time, from mesh.Addr) bool {
	return p.mayBeChoked(now) || !p.allows(now, joinDials) || p.contacts.shuns(now, from)
}

// Connected implements [mesh.Machine].
func (p *Peer) Connected(now mesh.Time, to mesh.Addr) {
	p.dialCredit -= 1 - unansweredCost
	if i := p.dialing(to); i >= 0 {
		p.choke.answered(p.dials[i].at)
		p.timeHandshake(now, to, now-p.dials[i].at)
	}
	switch i := p.dialing(to); {
	case i < 0 || p.left:
		p.release(to)
	case p.dials[i].role == asParent:
		m := wire.Invite{Stream: p.tag}
		if p.aim > 0 {
			m.Share = p.share(1)
		}
		p.up.Send(now, to, m.Append(p.up.Buffer()))
	default:
		c := p.dials[i].contact
		p.endDial(to)
		p.addParent(now, c)
	}
}

// Closed implements [mesh.Machine].
func (p *Peer) Closed(_ mesh.Time, addr mesh.Addr) {
	if !addr.IsTracker() {
		p.loseOrigin(addr)
		p.forget(addr)
	}
}

func (p *Peer) forget(addr mesh.Addr) {
	p.forgetParent(addr)
	p.server.Forget(addr)
	p.endDial(addr)
}
