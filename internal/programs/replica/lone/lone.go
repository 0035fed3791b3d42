// Package lone is the state machine of a tracker that stands apart from the origin. The lab runs it too.
//
// Viewers take the time from a tracker, and it must be the origin's. So a lone
// tracker passes on bounds on that, and answers nobody until it has some.
package lone

import (
	"math/rand/v2"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/transport"
)

// Network is the tracker's sockets.
type Network interface {
	mesh.Network
	// HasOrigin reports whether there is one to send viewers to.
	HasOrigin() bool
}

// Tracker is a [mesh.Machine]: a tracker that keeps bounds on the origin's clock.
type Tracker struct {
	*tracker.Tracker
	// Posted, if set, is told of each new bulletin.
	Posted func(mesh.Time, stream.Bulletin)

	stream    stream.Identity
	bulletins serving.Bulletins
	net       Network
	clock     clock.Clock
	name      uint32 // of that clock
	timed     bool   // since an origin last opened a socket
}

// New returns one that has yet to hear from an origin. It needs only the configuration's Stream, Upload and SourceOf.
func New(now mesh.Time, cfg tracker.Config, net Network, rng *rand.Rand) *Tracker {
	t := &Tracker{stream: cfg.Stream, net: net}
	cfg.Replica, cfg.Bulletins, cfg.Time, cfg.Clock = true, &t.bulletins, t.Time, t.ClockName
	t.Tracker = tracker.New(now, cfg, net, rng)
	return t
}

// Ping takes one from an origin that can feed a child.
func (t *Tracker) Ping(now mesh.Time, p transport.Ping) {
	if t.Announce(p.Newest, p.Jumped); p.Since == 0 {
		t.timed = false
		return
	}
	if !t.timed || p.Clock != t.name { // an origin that has restarted may be on a clock that is only a little off the old
		t.clock, t.timed = clock.Clock{}, true
	}
	t.clock.Observe(p.Since, now, p.Time)
	t.name = p.Clock
}

// KnowsTime reports whether any origin has given it the time.
func (t *Tracker) KnowsTime() bool { return t.clock.Known() }

// ClockName returns the name of the origin's clock.
func (t *Tracker) ClockName() uint32 { return t.name }

// Time returns bounds on what that shows.
func (t *Tracker) Time(now mesh.Time) (earliest, latest mesh.Time) {
	return t.clock.Earliest(now), t.clock.Latest(now)
}

// Post takes a bulletin, unless it is old or forged.
func (t *Tracker) Post(now mesh.Time, b stream.Bulletin) {
	if news, _ := t.bulletins.Post(t.stream, b); !news {
		return
	}
	if list, err := servers.Decode(b.Body); b.Topic == stream.Servers && err == nil {
		t.Follow(list)
	}
	if t.Posted != nil {
		t.Posted(now, b)
	}
}

// Receive implements [mesh.Machine].
func (t *Tracker) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	var bulletin wire.Bulletin
	var hello wire.Hello
	switch {
	case from == mesh.Origin && bulletin.Decode(f) == nil:
		t.Post(now, stream.Bulletin(bulletin))
	case from == mesh.Origin || t.clock.Known():
		t.Withdrawn = !t.net.HasOrigin()
		t.Tracker.Receive(now, from, f)
	case hello.Decode(f) == nil: // it cannot give the time, but it may know who can
		for b := range t.bulletins.For(hello.Posted) {
			t.net.Send(from, mesh.Frame{Head: b.Append(nil)})
		}
	}
}
