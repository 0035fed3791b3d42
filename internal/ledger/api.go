// Package ledger is the origin's log. It turns what encoders hand over into the broadcast: it gives each
// segment a number and a due time, has a majority of the group save it, and only then signs it.
// One origin by itself is a group of one.
//
// A [Ledger] has no clock, socket or goroutine, so the simulator runs the same code as a real origin.
// docs/operators/group.md says what a group promises, and journal/the-ledger.md why it keeps those promises.
package ledger

import (
	"crypto/ed25519"
	"errors"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger/store"
)

// Reasons that a request is refused for good. An encoder stops at the first two, and drops the segment at the others.
var (
	ErrInvalid  = errors.New("unusable request")
	ErrConflict = errors.New("this id was already used for different bytes")
	ErrOverdue  = errors.New("the segment came too late to be played")
	ErrCovered  = errors.New("another encoder is feeding this broadcast; this one takes over if that one stops")
	ErrReplaced = errors.New("the bulletin has changed since it was read")
)

// Reasons to ask again.
var (
	ErrMissing    = errors.New("the origin has lost segments that were acknowledged; hand them over again")
	ErrEarly      = errors.New("the feed is ahead of the clock")
	ErrBusy       = errors.New("the request has not been decided yet")
	ErrCatchingUp = errors.New("this member is catching up with the others")
	ErrOutside    = errors.New("this origin is not a member of the group")
	ErrNoMajority = errors.New("a majority of the group cannot be reached, so nothing is being signed")
	ErrLost       = errors.New("waiting for a viewer or an encoder to show how far the broadcast had got")
	ErrDoubt      = errors.New("the disk may have missed segments and orders, so nothing is going out")
	ErrDisk       = errors.New("cannot save segments")
	ErrOutdated   = errors.New("the group has begun to use what only a later release can follow; upgrade this member")
	ErrRival      = errors.New("another origin is signing this broadcast; stop one of the two, then restart the other")
)

// ErrFormat says that a disk cannot be opened with the given settings.
var ErrFormat = errors.New("this broadcast was begun with other settings")

// MaxMembers is the size of the largest group, with room to replace a member of five.
const MaxMembers = 7

// Config describes a broadcast, and one member's place in its group.
type Config struct {
	Key    ed25519.PrivateKey
	Name   string
	Format stream.Format // with no ladder, if the first segment is to bring it
	// Keep is how many segments stay on disk, and so how long a repeat is recognised. [LeastKept] always do.
	Keep int
	// Owes, if set, reports whether the archive has yet to copy a segment. Its video then stays on disk beyond Keep, while there is room. Jobs call it.
	Owes func(seq uint32) bool
	// New is the caller's word that disks with no segments mean a name that has never
	// been used. Without it, they are taken for lost ones.
	New bool
	// OffAir has such a broadcast wait for the operator, as the one before it did between matches.
	OffAir bool

	// Self is the address by which the other members know this one. An origin that is alone may change it, or have none.
	Self string
	// Members are the group's addresses, for a blank disk. After that the log says who they are.
	Members []string
	// Alone is the operator's word that the other members are gone for good. This one
	// becomes a group of one, and passes over every number that they could have used.
	Alone bool

	// Every method of a ledger is given the time by a steady count, which nobody sets. Boot names that count,
	// if it outlasts the process, and Wall is how far the machine's wall clock is ahead of it.
	Boot string
	Wall time.Duration
}

// Identity returns what viewers know the broadcast by.
func (c Config) Identity() stream.Identity {
	return stream.Identity{Key: c.Key.Public().(ed25519.PublicKey), Name: c.Name}
}

// Lane is one of the two ways to another member. Messages keep their order within each.
type Lane uint8

// Video has a lane of its own, so that it holds up no heartbeat.
const (
	Quick Lane = iota
	Bulk
)

// MaxMessageLen bounds a message between members.
const MaxMessageLen = 80 << 20

// Host is what a ledger needs of the program that runs it. No method may block, or call the ledger.
type Host interface {
	// Send passes a message to another member, or loses it. The bytes are never written to again.
	Send(to string, lane Lane, message []byte)
	// Save runs a job on the disk, and later reports its result to [Ledger.Saved]. There is one at a time.
	Save(job func(store.FS) error)

	// The rest are given what a majority has saved, signed. Every member makes the same bytes.

	// Announce takes each segment once. After a start, it takes again the newest and those that are not yet due.
	// A place that an encoder passed over has empty layers, and is always overdue.
	Announce(stream.Segment)
	Notify(stream.Notice)
	Post(stream.Bulletin)
}

// Receipt is the place that a segment was given, with all that an origin which has lost
// its disk needs to sign it again. Numbers start at 1, so the zero Receipt stands for none.
type Receipt struct {
	stream.Mark
	Format stream.Format
	Breaks uint32
	Run    stream.Run
	stream.Filing
}

// Handover is a segment as an encoder gives it. An encoder hands them over in order, and repeats each until
// it gets a receipt or is told to drop it. One with no Feed has no segment, and only shows a receipt.
type Handover struct {
	Feed, Index string        // the encoder's run, and the segment's count in it
	Layers      [][]byte      `json:"-"`         // base first; never written to again
	Annexed     int           `json:",omitzero"` // so many of the last of those are not layers, but the [stream.Segment.Annex]
	Extras      []byte        // as in [stream.Heading]
	Ladder      []int         // the rates that the layers were made for, if the encoder says
	Length      time.Duration // of the segment, if it says
	Noise       bool          `json:",omitzero"` // it is the origin's own, and shows nothing
	Long        bool          // as in [stream.Run]
	Coding      stream.Coding `json:",omitzero"`
	Sound       string        `json:",omitzero"` // its format, if it has any. Televisions take up another only at a break.
	Age         time.Duration // how long ago the segment was ready
	Source      Source        `json:",omitzero"`
	Ahead       bool          `json:",omitzero"` // it is sent before the one before it has an answer; see ahead.go
	Skipped     int           // segments just before this one that the encoder has dropped

	Receipt  Receipt   // the last that the encoder has of this broadcast
	Former   bool      // the encoder has a later one, of another broadcast
	Again    bool      // the receipt is this very segment's
	Keeps    bool      // the encoder can hand over again what is not yet due
	Leftover bool      // the segment is kept from before, and is never to go out as new video
	Clock    mesh.Time // the broadcast's time, as the encoder has kept it, or 0
}
