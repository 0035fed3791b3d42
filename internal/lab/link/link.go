// Package link puts one node behind an emulated access link: token buckets,
// delay, loss and connections, as the scenario format specifies them.
//
// A [Link] has no clock and does no I/O. Its driver, the simulator or the
// swarm, tells it the time and carries its packets to other links. The machine
// behind it learns nothing of the link but what arrives, and when.
//
// Times here count from the start of the run. Only the machine sees its own,
// possibly wrong, wall clock.
package link

import (
	"cmp"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
)

// minSleep is how long a machine waits if, having just been woken, it asks for
// a time that has passed. Virtual time would otherwise stand still.
const minSleep = 100 * time.Microsecond

// World is the network between the links.
type World interface {
	// Route returns the one-way delay between two nodes, or false if a packet
	// that leaves now would never arrive.
	Route(now mesh.Time, from, to mesh.Addr) (time.Duration, bool)
}

// Carrier takes a packet to the link at p.To, which should be given it at p.At.
type Carrier interface {
	Carry(p Packet)
}

// Config describes one link.
type Config struct {
	Self             mesh.Addr
	Member           int       // an origin's number in its group, and so its tracker's
	Members          int       // in that group, if there may be lone trackers
	Upload, Download float64   // bytes a second; a Download of 0 has no limit
	WebRTC           bool      // or else the plain wire
	Loss             float64   // the chance that a packet must be sent again
	Clock            mesh.Time // what the machine's clock shows at the start of the run
	Seed             uint64
	World            World
	Carrier          Carrier

	// DownloadBuffer is how much of its rate the download holds on the WebRTC wire, or 0 for the usual 200 ms.
	DownloadBuffer time.Duration
	// DownloadLoss is the chance that a packet is lost on its way down, on that wire.
	DownloadLoss float64
	// Spare is the part of Upload that a tracker's visitors may take on the WebRTC wire
	// before new ones must wait, or 0 for no limit.
	Spare float64
	// NoUDP says that the node cannot knock at a tracker's door.
	NoUDP bool
	// Channels says that its link names the trackers' UDP ports, so that it visits by data channels if it has UDP.
	Channels bool
	// Signalled says that the node's offers have been relayed already, by other means.
	Signalled bool
	// Tickets are charged for on the WebRTC wire.
	Tickets Tickets
}

// Link is the [mesh.Network] of the machine attached to it. A driver makes one
// call at a time, with times that never decrease, and asks NextWake after each.
type Link struct {
	// Tap, if it is set, sees each frame that the machine sends, or gets from a neighbour.
	Tap func(now mesh.Time, f mesh.Frame, sent bool)

	now       mesh.Time
	next      mesh.Time // when anything is next due
	alarm     mesh.Time // when a machine is
	clock     mesh.Time
	self      mesh.Addr
	paused    bool
	noUDP     bool
	channels  bool // it visits trackers by data channels
	withdrawn bool // it is an origin that is not serving
	groupSize uint8
	machine   mesh.Machine
	tracker   mesh.Machine
	opened    []mesh.Addr // dialled when already open, and not yet told so
	down      downlink
	up        *outlet
	wire      wireModel
	members   *memberSockets // nil unless it is a lone tracker's
}

// wireModel is what differs between the wires: how connections are made, what
// a message costs, and in what order messages leave.
type wireModel interface {
	mesh.Network
	// reply sends a frame from the tracker that shares the link.
	reply(to mesh.Addr, f mesh.Frame)
	// toMember sends a message from a lone tracker.
	toMember(a *association, o *outgoing)
	// arrive charges a packet to the download bucket, and reports whether it passes at once.
	arrive(p *Packet) bool
	// receive takes a packet that has passed it.
	receive(p *Packet)
	connected(to mesh.Addr) bool
	// advance sends what has fallen due, and nextWake says when that next matters.
	advance(now mesh.Time)
	// wake does that, and whatever else is due, which may call the machines.
	wake(now mesh.Time)
	nextWake() mesh.Time
	setRate(now mesh.Time, upload float64)
	// buffered returns the bytes that have been charged ahead of their leaving.
	buffered(now mesh.Time) int64
	// flush lets last words leave, and reset forgets everything.
	flush(now mesh.Time)
	reset()
}

// New returns a link with nothing attached.
func New(now mesh.Time, cfg Config) *Link {
	l := &Link{now: now, next: mesh.Never, alarm: mesh.Never, clock: cfg.Clock, self: cfg.Self, noUDP: cfg.NoUDP, channels: cfg.Channels && !cfg.NoUDP, groupSize: uint8(cfg.Members)}
	out := outlet{member: uint8(cfg.Member), world: cfg.World, carrier: cfg.Carrier, loss: uint64(cfg.Loss * (1 << 32)), rng: *rand.NewPCG(cfg.Seed, uint64(cfg.Self)+uint64(cfg.Member)<<32)}
	if cfg.WebRTC {
		w := &webrtc{link: l, sctp: &sctp{link: l, outlet: out}, sweepAt: now + sweepEvery, signalled: cfg.Signalled, holder: newTicketHolder(now, cfg)}
		w.intake = intake{link: l, sctp: w.sctp, buffer: cmp.Or(cfg.DownloadBuffer, buffer), loss: uint64(cfg.DownloadLoss * (1 << 32))}
		w.reset()
		if w.sctp.gate.free = now - burst; cfg.Spare > 0 {
			w.sctp.gate.perByte = float64(time.Second) / cfg.Spare
		}
		l.wire, l.up = w, &w.sctp.outlet
	} else {
		w := &plain{link: l, uplink: uplink{outlet: out}}
		l.wire, l.up = w, &w.outlet
	}
	l.up.free, l.down.free = now-burst, now-burst
	l.SetRates(now, cfg.Upload, cfg.Download)
	return l
}

// Attach starts running a machine that was given the link as its network. On
// the broadcaster's link, a tracker that was given [Link.TrackerNetwork] runs
// beside it; elsewhere tracker is nil.
func (l *Link) Attach(now mesh.Time, machine, tracker mesh.Machine) {
	l.now, l.machine, l.tracker = now, machine, tracker
	l.settle()
}

// Detach is a crash: the machines, their connections and whatever was queued
// are gone, and nobody is told. The link is silent until the next Attach.
func (l *Link) Detach(now mesh.Time) {
	if !l.paused {
		l.wire.advance(now)
	}
	l.wire.reset()
	l.down.queue, l.opened = ring[waiting]{}, nil
	l.machine, l.tracker, l.next = nil, nil, mesh.Never
}

// Quit is Detach, but lets the machine's goodbyes leave first.
func (l *Link) Quit(now mesh.Time) {
	if l.now = now; !l.paused {
		l.wire.flush(now)
	}
	l.Detach(now)
}

// Now returns the time of the driver's latest call.
func (l *Link) Now() mesh.Time { return l.now }

// Do runs f, which may call the machines directly. It is given their clock.
func (l *Link) Do(now mesh.Time, f func(clock mesh.Time)) {
	l.now = now
	f(l.Clock(now))
	l.settle()
}

// Clock returns what the machine's clock shows at the given time.
func (l *Link) Clock(now mesh.Time) mesh.Time { return now + l.clock }

// SetRates changes the rates, in bytes a second. The machine is not told.
func (l *Link) SetRates(now mesh.Time, upload, download float64) {
	l.now = now
	if !l.paused {
		l.wire.advance(now)
	}
	l.wire.setRate(now, max(upload, 1))
	l.down.setRate(now, download)
	l.settle()
}

// SetPaused freezes or thaws the node. While it is frozen it sends nothing, and
// as much as a socket buffer would hold waits for it.
func (l *Link) SetPaused(now mesh.Time, paused bool) {
	if paused == l.paused {
		return
	}
	if paused {
		l.wire.advance(now)
	} else {
		l.up.refill(now)
	}
	l.now, l.paused = now, paused
	l.settle()
}

// SetServing says whether an origin can be relied on for new segments, as it is taken to be at first.
// If not, its tracker passes it no offer.
func (l *Link) SetServing(serving bool) { l.withdrawn = !serving }

// SetSpare replaces [Config.Spare].
func (l *Link) SetSpare(spare float64) {
	if w, ok := l.wire.(*webrtc); ok {
		w.sctp.gate.perByte = float64(time.Second) / spare
	}
}

// Crowded reports whether newcomers are waiting at the door of the link's tracker.
func (l *Link) Crowded() bool {
	w, ok := l.wire.(*webrtc)
	return ok && w.server.door != nil && w.server.door.Crowded(l.now)
}

// Sent is a [mesh.Meter].
func (l *Link) Sent() int64 { return l.up.total }

// Usage returns what the link has been charged for.
func (l *Link) Usage(now mesh.Time) Usage {
	if !l.paused {
		l.wire.advance(now)
	}
	u := l.up.Usage
	u.Peak = l.up.meter.peak()
	u.Dropped += l.down.dropped
	u.Buffered = l.wire.buffered(now)
	return u
}

// Arrive hands over a packet that has crossed the network. It is only lent.
func (l *Link) Arrive(now mesh.Time, p *Packet) {
	if l.machine == nil || p.From == mesh.Origin && p.Member != l.up.member && l.members == nil {
		return
	}
	l.now = now
	if l.wire.arrive(p) {
		l.wire.receive(p)
	}
	l.settle()
}

// Wake does what has fallen due.
func (l *Link) Wake(now mesh.Time) {
	if l.machine == nil || l.paused {
		return
	}
	l.now = now
	l.wire.wake(now)
	for l.down.nextWake() <= now {
		l.wire.receive(&l.down.queue.front().Packet)
		l.down.queue.pop()
	}
	if l.alarm > now {
		l.settle()
		return
	}
	clock := l.Clock(now)
	if l.machine.NextWake() <= clock {
		l.machine.Wake(clock)
	}
	if l.tracker != nil && l.tracker.NextWake() <= clock {
		l.tracker.Wake(clock)
	}
	l.settle()
	if l.alarm <= now {
		l.alarm = now + minSleep
		l.next = min(l.alarm, l.wire.nextWake(), l.down.nextWake())
	}
}

// NextWake returns when Wake should next be called, or [mesh.Never].
func (l *Link) NextWake() mesh.Time { return max(l.next, l.now) }

// settle follows anything that may have called a machine.
func (l *Link) settle() {
	if l.machine == nil || l.paused {
		l.next = mesh.Never
		return
	}
	if len(l.opened) > 0 {
		l.reportOpened()
	}
	l.alarm = l.machine.NextWake()
	if l.tracker != nil {
		l.alarm = min(l.alarm, l.tracker.NextWake())
	}
	if l.alarm != mesh.Never {
		l.alarm = max(l.alarm, l.Clock(l.now)) - l.clock
	}
	l.next = min(l.alarm, l.wire.nextWake(), l.down.nextWake())
}

func (l *Link) reportOpened() {
	for i := 0; i < len(l.opened); i++ { // the machine may dial again
		if to := l.opened[i]; l.wire.connected(to) {
			l.machine.Connected(l.Clock(l.now), to)
		}
	}
	l.opened = l.opened[:0]
}

// Dial implements [mesh.Network].
func (l *Link) Dial(to, via mesh.Addr) {
	switch {
	case to == 0 || to == l.self:
	case l.wire.connected(to):
		l.opened = append(l.opened, to)
	default:
		l.wire.Dial(to, via)
	}
}

// Send implements [mesh.Network].
func (l *Link) Send(to mesh.Addr, f mesh.Frame) {
	if l.Tap != nil {
		l.Tap(l.now, f, true)
	}
	l.up.SentFor[purposeOf(f)]++
	l.wire.Send(to, f)
}

// deliver hands a neighbour's frame to the machine.
func (l *Link) deliver(from mesh.Addr, f mesh.Frame) {
	if l.Tap != nil {
		l.Tap(l.now, f, false)
	}
	l.machine.Receive(l.Clock(l.now), from, f)
}

// Hangup implements [mesh.Network].
func (l *Link) Hangup(to mesh.Addr) { l.wire.Hangup(to) }

// TrackerNetwork returns the network of a tracker that shares this link, or has it to itself.
func (l *Link) TrackerNetwork() TrackerNetwork { return TrackerNetwork{l} }

// trackerAddr returns the address of that tracker.
func (l *Link) trackerAddr() mesh.Addr {
	if l.members != nil {
		return l.self
	}
	return mesh.Tracker(int(l.up.member))
}

// TrackerNetwork is a [mesh.Network] that has no connections.
type TrackerNetwork struct{ link *Link }

// Dial does nothing.
func (TrackerNetwork) Dial(_, _ mesh.Addr) {}

// Hangup does nothing.
func (TrackerNetwork) Hangup(mesh.Addr) {}

// Send replies to a visitor. What a lone tracker sends to the origin goes to every member.
func (t TrackerNetwork) Send(to mesh.Addr, f mesh.Frame) {
	if m := t.link.members; to == mesh.Origin && m != nil {
		for s := range m.All {
			m.send(s, outgoingFrame(t.link.self, to, f))
		}
	} else {
		t.link.wire.reply(to, f)
	}
}

// HasOrigin reports whether a lone tracker has a member to send viewers to.
func (t TrackerNetwork) HasOrigin() bool { return t.link.members.AnyFit() }
