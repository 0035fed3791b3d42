package neighbours

import (
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
)

const (
	// mostDials bounds the handshakes in progress. One that takes longer than
	// dialDoubt is no longer counted on, and after dialTimeout it is abandoned.
	mostDials   = 16
	dialDoubt   = 800 * time.Millisecond
	dialTimeout = 5 * time.Second
	// But it is given dialTrips round trips, up to twice that, since it takes six or seven.
	dialTrips = 8
	// A viewer may spend a second's upload on handshakes in a burst, up to freeDials
	// of them, and then dialShare of it, or it would spend the base on looking for the
	// base. If it is more, it may spend idleDialShare of what would go unused.
	freeDials     = 24
	dialShare     = 1.0 / 30
	idleDialShare = 0.15
	// The uplink may be far slower than the viewer believes. So until something sent after them is
	// answered, only blindDials may be in progress, or as many as would take a second if it were worstSlump times slower.
	blindDials = 3
	worstSlump = 20
	// joinDials is how many parents a viewer approaches at once: enough for a first few to answer.
	joinDials = 6
	// dialDebt is how many handshakes one that is nearly cut off may have in advance.
	dialDebt = 4
	// unansweredCost is the part of a handshake that is spent even if nobody answers.
	unansweredCost = 0.2
	// A viewer is walled in if, of fewestJudged or more strangers that have had time to answer, under walledOdds did. Others reach
	// nine in ten. The counts are halved at mostJudged, since a viewer can move to another network.
	fewestJudged, mostJudged = 3, 32
	walledOdds               = 0.45
	// parentBytes is all that a new parent costs: the handshake, its signals, and the first messages with their acknowledgements.
	parentBytes = serving.HandshakeBytes + 800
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
	cold bool // there was no connection to its node, which is a viewer
}

// dialer opens and closes connections, as fast as the uplink can afford the handshakes.
type dialer struct {
	*Config
	book         *addressBook
	dials        []dial        // oldest first
	takes        time.Duration // dialTrips of this viewer's round trips
	credit       float64       // handshakes
	reciprocated []mesh.Addr   // neighbours that have been asked to
	cold, met    int           // the cold dials begun, and those that succeeded
	firstMet     mesh.Time
}

func (d *dialer) index(addr mesh.Addr) int {
	return slices.IndexFunc(d.dials, func(d dial) bool { return d.addr == addr })
}

func (d *dialer) find(addr mesh.Addr) (dial, bool) {
	if i := d.index(addr); i >= 0 {
		return d.dials[i], true
	}
	return dial{}, false
}

// pending counts the dials in a role that are likely to succeed.
func (d *dialer) pending(now mesh.Time, r role) (n int) {
	for _, d := range d.dials {
		if d.role == r && now-d.at < dialDoubt {
			n++
		}
	}
	return n
}

// dial approaches a node, and reports false if that would be pointless.
func (d *dialer) dial(now mesh.Time, c contact, r role) bool {
	if !d.worthwhile(now, c, r) {
		return false
	}
	if len(d.dials) == mostDials {
		if now-d.dials[0].at < d.takes && c.addr != mesh.Origin && !d.related(c.addr) {
			return false // or one that is far from everyone would give each up for the next
		}
		d.abandon(d.dials[0].addr)
	}
	cold := c.addr != mesh.Origin && !d.related(c.addr)
	if d.dials = append(d.dials, dial{c, r, now, cold}); cold {
		d.cold++
	}
	d.credit -= unansweredCost
	if r == asChild {
Tr(d.Self, now, "dial", int64(c.addr-mesh.FirstViewer), c.via.IsTracker()) //TR
}
	d.Uplink.Dial(c.addr, c.via)
	return true
}

func (d *dialer) worthwhile(now mesh.Time, c contact, r role) bool {
	switch {
	case d.index(c.addr) >= 0:
		return false
	case c.addr == mesh.Origin: // only on a tracker's word, or anyone could swamp it
		return r == asChild && c.via.IsTracker() && !d.Parents.Has(c.addr)
	case c.addr < mesh.FirstViewer || c.addr == d.Self || d.inSite(c.addr) || d.book.shunned.has(now, c.addr):
		return false
	case r == asParent:
		return d.Server.Child(c.addr) == nil
	}
	if child := d.Server.Child(c.addr); child != nil && child.Upload == 0 { // it would have to pay for saying no
		return false
	}
	return !d.Parents.Has(c.addr) && !d.book.doubted.has(now, c.addr) && (!d.book.full.has(now, c.addr) || d.Parents.NearlyAlone(now))
}

// reciprocate asks a neighbour, once, to carry blocks the other way as well, and reports whether it
// did. That takes no handshake, and what each sends can go with what it sends anyway.
func (d *dialer) reciprocate(now mesh.Time, addr mesh.Addr, r role) bool {
	if slices.Contains(d.reciprocated, addr) || !d.dial(now, contact{addr, addr}, r) {
		return false
	}
	d.reciprocated = append(slices.DeleteFunc(d.reciprocated, func(a mesh.Addr) bool { return !d.related(a) }), addr)
	d.credit++
	return true
}

// connected pays for the rest of a handshake.
func (d *dialer) connected() { d.credit -= 1 - unansweredCost }

// reached notes that a dial has succeeded.
func (d *dialer) reached(now mesh.Time, by dial) {
	if !by.cold {
		return
	}
	if d.dials[d.index(by.addr)].cold = false; d.firstMet == 0 {
		d.firstMet = now
	}
	if d.met++; d.cold-len(d.dials) > mostJudged {
		d.cold, d.met = (d.cold+len(d.dials))/2, d.met/2
	}
}

// walled reports whether the viewer can reach only a few of the others, as when it is behind a strict NAT.
func (d *dialer) walled(now mesh.Time) bool {
	judged := d.cold
	for _, dial := range d.dials {
		if dial.cold && now-dial.at < max(dialDoubt, d.takes) {
			judged--
		}
	}
	return judged >= fewestJudged && float64(d.met) < walledOdds*float64(judged)
}

// end forgets a dial, if there is one, and leaves its connection as it is.
func (d *dialer) end(addr mesh.Addr) {
	if i := d.index(addr); i >= 0 {
		d.dials = slices.Delete(d.dials, i, i+1)
	}
}

func (d *dialer) abandon(addr mesh.Addr) {
	d.end(addr)
	d.release(addr)
}

// expire abandons those that have had their time, given how far the viewer is from others.
func (d *dialer) expire(now mesh.Time, roundTrip time.Duration) {
	d.takes = min(dialTrips*roundTrip, 2*dialTimeout)
	d.abandonUntil(now - max(dialTimeout, d.takes) - 1)
}

// abandonUntil abandons those begun no later than a time.
func (d *dialer) abandonUntil(t mesh.Time) {
	for len(d.dials) > 0 && d.dials[0].at <= t {
		d.abandon(d.dials[0].addr)
	}
}

// release hangs up on a node unless there is still a reason to be connected.
func (d *dialer) release(addr mesh.Addr) {
	if !d.related(addr) && d.index(addr) < 0 {
		d.Uplink.Hangup(addr)
	}
}

// perSecond returns how many handshakes would fill the viewer's uplink.
func (d *dialer) perSecond() float64 { return d.Uplink.Rate() / serving.HandshakeBytes }

// save adds what has been saved since the last review, with a part of the uplink to spare.
func (d *dialer) save(spare float64) {
	saved := max(dialShare, idleDialShare*spare) * d.perSecond() * ReviewPeriod.Seconds()
	d.credit = min(max(d.credit, -dialDebt)+saved, d.perSecond(), freeDials)
}

// ready reports whether the viewer can afford a handshake.
func (d *dialer) ready(now mesh.Time) bool {
	if d.Congestion.Suspected(now) {
		return len(d.dials) == 0 && d.Parents.NearlyAlone(now)
	}
	if !d.budgeted(now, d.spareDials()) && (len(d.dials) > 0 || d.Parents.Len() > 0) { // with nobody at all, it has to try
		return false
	}
	recently := now - dialTimeout/2
	if d.begunSince(max(recently, d.Congestion.Through()), min(d.room(), d.blindRoom(now))) || d.begunSince(now-dialDoubt, d.room()) {
		return false
	}
	return d.credit > 0 || d.Parents.Len() < parents.Few && d.credit > -dialDebt
}

// spareDials returns how many handshakes it must have the budget for, to begin one. With a few parents, the base comes before more.
func (d *dialer) spareDials() int {
	if d.Parents.Len() > parents.Few {
		return parents.Few
	}
	return 1
}

// inFunds reports whether it has saved enough to look for a whole set of parents.
func (d *dialer) inFunds() bool { return d.credit > min(joinDials, d.perSecond()/2) }

// budgeted reports whether the viewer's choice of what to share leaves it enough for so many
// handshakes, besides those in progress. One that is no longer counted on may yet be paid for, so it counts for twice as long.
func (d *dialer) budgeted(now mesh.Time, handshakes int) bool {
	return d.Budget.Affords(now, (d.pending(now-dialDoubt, asChild)+handshakes)*parentBytes)
}

// room returns how many handshakes may be in progress. They must leave some of a
// second's upload free, or each would hold up the rest until it was doubted.
func (d *dialer) room() int { return min(max(int(d.perSecond())-1, 1), mostDials) }

// blindRoom returns how many of them may have been begun after the last message that is
// known to have got out.
func (d *dialer) blindRoom(now mesh.Time) int {
	room := max(blindDials, int(d.perSecond()/worstSlump))
	if d.Parents.NearlyAlone(now) {
		return max(room, joinDials)
	}
	return room
}

// begunSince reports whether n of the dials in progress were begun after a given time.
func (d *dialer) begunSince(t mesh.Time, n int) bool {
	return len(d.dials) >= n && d.dials[len(d.dials)-n].at > t
}
