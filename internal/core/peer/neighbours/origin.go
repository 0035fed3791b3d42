package neighbours

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/admission"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/serving"
)

const (
	// originRetry is how often a former child of the origin tries to get back to it. An unanswered try is
	// given half of the round trips of a dial, originSlack, and the time to send originPatience handshakes.
	originRetry    = 100 * time.Millisecond
	originSlack    = 150 * time.Millisecond
	originPatience = 2
	// originSilence is a heartbeat, and the time for one that is held up.
	originSilence = serving.Heartbeat + 200*time.Millisecond
	// restartWait is how long the origin is expected back at any moment.
	restartWait = 6 * time.Second
	// After that, tries are one part in retryDivisor of the further wait apart, up to mostRetry.
	retryDivisor = 32
	mostRetry    = time.Second
	// A child that a crowded member starves leaves it at one tick in crowdedOdds. All at once, they would crowd the next.
	crowdedOdds = 8
	// A relay that is turned away tries again ever less often, up to mostClaimWait. The origin may yet learn its key.
	mostClaimWait = 15 * time.Second
)

// originLink dials the origin. If that goes without dismissing this child it has probably crashed. It will need its
// children back the moment it restarts, and in a group the other members need them now. So each try is through the next tracker.
type originLink struct {
	*Config
	dialer *dialer

	via      mesh.Addr // if it was a parent and was lost, the tracker last tried
	lastSeen mesh.Time
	nextTry  mesh.Time

	claimVia  mesh.Addr // the tracker through which a relay last claimed its place
	claimWait time.Duration
}

// dial approaches the origin, which is worth a handshake unless the uplink is choked.
func (o *originLink) dial(now mesh.Time, via mesh.Addr) {
	if !o.Congestion.Choked(now) || o.dialer.ready(now) {
		o.dialer.dial(now, contact{mesh.Origin, via}, asChild)
	}
}

// silent reports whether the origin has missed a heartbeat while others were heard. To get back
// takes a dozen round trips, in which nobody has anything new, so this does not wait for a review.
// A narrow download may be holding the heartbeat up, but not once the stream has stopped.
func (o *originLink) silent(s *Situation, origin *parents.Parent) bool {
	return (!s.Narrow || s.Starved) && origin.Answered() && s.Now-origin.Heard() > originSilence && s.Heard-origin.Heard() > deafAfter
}

// crowded reports whether to try another member of a group, since the viewer lives on this one and is skipping.
// Members move children sooner, but only to one that some viewer has reached. This is how the first gets there.
func (o *originLink) crowded(s *Situation, origin *parents.Parent) bool {
	if !s.Grouped || !s.Dark || s.Starved || s.Now-origin.Since() <= trial {
		return false
	}
	supply := o.Parents.Supply(s.Now)
	livesOnIt := 2*origin.Report().Share > supply
	return livesOnIt && supply < admission.TightCover*s.Format.Rate(1) && o.Rand.IntN(crowdedOdds) == 0
}

// lose notes that a node is about to be forgotten without having said goodbye.
func (o *originLink) lose(addr mesh.Addr) {
	if q := o.Parents.Find(addr); q != nil && q.IsOrigin() {
		o.via, o.lastSeen, o.nextTry = q.Via(), q.Heard(), min(o.nextTry, q.Heard()+originRetry)
	}
}

// check notes if the origin is a parent again.
func (o *originLink) check() {
	if o.Parents.Has(mesh.Origin) {
		o.via = 0
	}
}

// recalled returns the dial that a connection stands for, if a lost origin has made that as it restarted.
func (o *originLink) recalled() (_ dial, wanted bool) {
	return dial{contact: contact{mesh.Origin, o.via}, role: asChild, at: o.lastSeen}, o.via != 0
}

// awaited reports whether it was lost a moment ago.
func (o *originLink) awaited(now mesh.Time) bool { return o.via != 0 && now-o.lastSeen < restartWait }

// retry dials a lost origin, if it is time to.
func (o *originLink) retry(s *Situation) {
	now := s.Now
	if now < o.nextTry {
		return
	}
	if o.via == 0 {
		o.claimPlace(now)
		return
	}
	if s.InLine && !o.awaited(now) { // the door would refuse the call
		return
	}
	patience := o.dialer.takes/2 + originSlack + time.Duration(originPatience/o.dialer.perSecond()*float64(time.Second))
	if d, ok := o.dialer.find(mesh.Origin); ok && now-d.at > patience {
		o.dialer.abandon(mesh.Origin)
	}
	if _, dialling := o.dialer.find(mesh.Origin); !dialling && o.NextTracker != nil {
		o.via = o.NextTracker(now, o.via)
	}
	o.dial(now, o.via)
	o.nextTry = now + min(max((now-o.lastSeen-restartWait)/retryDivisor, originRetry), mostRetry)
}

// claimPlace has a relay dial the origin without waiting for a tracker to send it there.
func (o *originLink) claimPlace(now mesh.Time) {
	if q := o.Parents.Find(mesh.Origin); q != nil && q.Answered() {
		o.claimWait = 0
	} else if q == nil && o.Relay {
		o.claimVia, o.claimWait = o.NextTracker(now, o.claimVia), min(2*o.claimWait+dialDoubt, mostClaimWait)
		o.dial(now, o.claimVia)
		o.nextTry = now + o.claimWait
	}
}
