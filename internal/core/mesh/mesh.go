// Package mesh is the contract between the protocol's state machines and the
// drivers that run them.
//
// A [Machine] has no clock, socket, goroutine or disk. Its driver tells it the
// time and what arrived; it answers through a [Network] and says when it next
// wants to be woken. The simulator, the swarm, the native viewer and the
// browser differ only in how they keep their side of this contract.
package mesh

import (
	"math"
	"time"
)

// Time is an instant, counted from the Unix epoch on the driver's clock. The
// clock may be wrong by any amount, but never runs backwards.
type Time = time.Duration

// Never is later than every other Time.
const Never Time = math.MaxInt64

// Rates are in bytes a second throughout. These are the units that people use.
const (
	Kbps = 125
	Mbps = 1000 * Kbps
)

// LeastFeed is the upload for which a relay may keep one more child: a small base, with its overhead.
const LeastFeed = 250 * Kbps

// Addr names a node. Drivers map it to whatever reaches that node.
type Addr uint64

// The low addresses have fixed meanings. Zero names nobody.
const (
	Origin       Addr = 1
	FirstTracker Addr = 2
	FirstViewer  Addr = 64
)

// Tracker returns the address of the i'th tracker in a stream's link.
func Tracker(i int) Addr { return FirstTracker + Addr(i) }

// IsTracker reports whether a names a tracker.
func (a Addr) IsTracker() bool { return a >= FirstTracker && a < FirstViewer }

// Source names where a node's traffic comes from: an IPv4 address, or an IPv6 /56.
// Addresses cost nothing to make, and sources do. To the core it is only a key, and
// zero says that the node shares its source with nobody.
type Source uint64

// Place says where a node is: in which site, such as an office, and in which provider. To the core each is only a key, and zero says that it is not known.
type Place struct{ Site, Provider uint64 }

// Frame is one encoded message. On the wire it is Head followed by Body.
//
// Head is lent for the length of a call, and must be copied to be kept. Body
// is a block or a manifest: it is never written to again, so anyone may keep
// it without a copy.
type Frame struct {
	Head, Body []byte
}

// Len returns the frame's encoded length.
func (f Frame) Len() int { return len(f.Head) + len(f.Body) }

// LongBeat is how seldom a driver may call a viewer that has time in hand. A wake-up costs more than the frames that
// it handles. With a longer one, the queue that a pacer keeps in its uplink would run dry in between.
const LongBeat = 16 * time.Millisecond

// A link spends PacketHeader bytes on each started PacketPayload of a frame.
const (
	PacketPayload = 1200
	PacketHeader  = 48
)

// Cost returns the bytes that a frame of n encoded bytes takes on a link.
func Cost(n int) int {
	return n + (n+PacketPayload-1)/PacketPayload*PacketHeader
}

// Meter returns all the bytes that have left by a node's uplink, with whatever its transport
// adds to them, as far as the driver can tell. It may lag a moment behind [Network.Send].
type Meter func() int64

// Machine is one node's share of the protocol. A driver makes one call at a
// time, never from inside a [Network] call, and asks NextWake after each.
type Machine interface {
	// Receive hands over a frame. The driver vouches for the sender's address
	// on a connection; the bytes may be anything.
	Receive(now Time, from Addr, f Frame)
	// Connected says that a Dial succeeded. The side that was dialled is not
	// told: it learns of the connection from the first frame. A child may also
	// be told so with no Dial, if the origin has restarted and called it back.
	Connected(now Time, to Addr)
	// Closed says that the other side hung up, or that a connection or a Dial
	// is known to have failed. A node that vanishes may cause no call at all.
	Closed(now Time, to Addr)
	// Wake lets the machine do what has fallen due. Extra calls are harmless.
	Wake(now Time)
	// NextWake returns when Wake should next be called, or Never.
	NextWake() Time
}

// Gatekeeper is a [Machine] that will not hear from everyone. A driver leaves the
// Dial of a node that it bars unanswered: hanging up afterwards would be too late
// to save the handshake, and a slow uplink can afford only a few a second.
type Gatekeeper interface {
	Bars(now Time, from Addr) bool
}

// Bars reports whether m is a [Gatekeeper] that bars a node.
func Bars(m Machine, now Time, from Addr) bool {
	d, ok := m.(Gatekeeper)
	return ok && d.Bars(now, from)
}

// Decliner is a [Gatekeeper] that can sometimes afford to tell a caller that it is barred.
type Decliner interface {
	// Declines reports whether it is to.
	Declines(now Time, from Addr) bool
}

// Declines reports whether a machine answers a handshake that it bars with Busy. It does so only
// through a tracker, whose newcomer may have no other contact.
func Declines(m Machine, now Time, via, from Addr) bool {
	d, ok := m.(Decliner)
	return ok && via.IsTracker() && d.Declines(now, from)
}

// Visitor is a [Machine] that times a tracker's answers. A driver whose frames must wait for a socket tells it when they leave.
type Visitor interface {
	Opened(now Time, tracker Addr)
}

// Opened tells m, if it is a [Visitor], that what was waiting for a tracker's socket is about to leave.
func Opened(m Machine, now Time, tracker Addr) {
	if v, ok := m.(Visitor); ok {
		v.Opened(now, tracker)
	}
}

// Network is how a [Machine] reaches other nodes. No call blocks or fails.
type Network interface {
	// Dial opens a connection. Via is the tracker or neighbour that gave the
	// address, and can relay the handshake. A pair of nodes has one connection
	// at most: if it is already open, or both dial at once, every dialler is
	// still told Connected.
	Dial(to, via Addr)
	// Send queues a frame. Frames to or from a tracker need no connection;
	// any other is dropped without one. Frames may overtake each other, and
	// bulk frames (see wire.Bulk) should give way to the rest, and may be given up after [BulkLifetime].
	Send(to Addr, f Frame)
	// Hangup abandons a Dial, or closes a connection once the frames that are
	// not bulk have left. The caller is not told Closed.
	Hangup(to Addr)
}

// State is what a viewer is told about its place in the mesh.
type State uint8

// The states of a viewer.
const (
	Joining  State = iota // looking for neighbours and a first picture
	Queued                // no room, even for the base; let in when there is
	BaseOnly              // playing, with room for the base layer alone
	Playing               // playing as many layers as it can sustain
	OffAir                // nothing new is coming from the origin
)

// String returns the name that records and user interfaces use.
func (s State) String() string {
	if s > OffAir {
		return "unknown"
	}
	return [...]string{"joining", "queued", "base_only", "playing", "off_air"}[s]
}

// BulkLifetime is how long a transport should try to deliver a bulk frame. Its block has been asked of another parent by then.
// To go on would only hold up what follows it, and fill an uplink that has fallen.
const BulkLifetime = 1500 * time.Millisecond
