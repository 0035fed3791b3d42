package ledger

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
)

// version is that of the log and of these messages. A member passes over kinds and fields that it does not know, and may lose them.
// If that would be unsafe, the entry and the state have a Least above the member's version, and it takes neither.
const version = 0

// thisRelease is the minor number of the one in which members last learnt something that the others must know of.
const thisRelease = 6

// A message between members is a kind, and then one of these. Members have proved themselves to each other.
const (
	kindRaft    byte = iota + 1 // the epoch, two tokens, and a message of raft's; see [consensus.send]
	kindBeacon                  // a [beacon]
	kindFetch                   // a [fetch]
	kindCopy                    // a [copied], then the videos
	kindRequest                 // a [forwarded], then the layers
	kindAnswer                  // an [answered]
)

// beacon is what each member tells every other, all the time. It gives the time, and shows a member that has just started what it lacks.
type beacon struct {
	Boot  uint64 // new at each start
	Token uint64 // to be quoted by whoever asks for the sender's vote

	Sent    mesh.Time     // by the sender's steady count
	Time    mesh.Time     // by its broadcast's clock
	TimeSet bool          `json:",omitzero"`
	Clock   uint32        // the name that its log gives that
	Echo    echo          `json:",omitzero"`
	Held    time.Duration `json:",omitzero"` // since the beacon that is echoed came

	Running bool `json:",omitzero"` // it has caught up
	Leads   bool `json:",omitzero"`
	New     bool `json:",omitzero"`
	OffAir  bool `json:",omitzero"`
	Suspect bool `json:",omitzero"` // as in [member]
	Least   int  `json:",omitzero"` // as in [state]
	Release int  `json:",omitzero"` // the sender's, from 0.6 on
	Term    uint64
	Log     position
	Members []string `json:",omitzero"` // as far as it has applied the log
	Next    []string `json:",omitzero"` // and at the log's end, if that differs
	Novices []string `json:",omitzero"` // as in [state]
	Feeds   []Feed   `json:",omitzero"` // from a leader
	Holds   []uint64 `json:",omitzero"` // likewise: the forwarded requests that it has yet to answer

	grievance

	Failing bool          `json:",omitzero"` // its disk is
	Behind  bool          `json:",omitzero"` // it cannot keep up with the leader
	Pace    time.Duration `json:",omitzero"` // the most that a save is likely to take
	Wants   timing        // by its settings
	Fixed   timing        `json:",omitzero"` // by its log

	Parting uint64   `json:",omitzero"` // the number of its [farewell], once it is stopping
	Vouch   uint64   `json:",omitzero"` // that of the receiver's
	Stopped farewell `json:",omitzero"` // as in [member]
}

// echo is the Boot and Sent of the last beacon that the sender had from the receiver.
type echo struct {
	Boot uint64
	Sent mesh.Time
}

// position says how full a log is. That of a blank disk is zero.
type position struct {
	Epoch                   uint32 `json:",omitzero"`
	LastTerm, Last, Applied uint64
	Lineage                 uint64 `json:",omitzero"`
}

// compare orders logs as raft's elections do.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Epoch, q.Epoch), cmp.Compare(p.LastTerm, q.LastTerm), cmp.Compare(p.Last, q.Last))
}

func (b *book) position() position {
	return position{b.now.Epoch, b.lastTerm(), b.last(), b.at, b.now.Lineage}
}

// fetch asks for a copy of a member's log.
type fetch struct {
	Boot  uint64
	Has   []string // videos that need not come with it
	Chase uint64   `json:",omitzero"` // if set, it asks only for this to be sent back, behind the copy that it is waiting for
}

// copied is a member's whole log.
type copied struct {
	For   uint64 // the boot that asked
	Chase uint64 `json:",omitzero"` // if set, in place of the rest
	Book  book
	Files []string
	Sizes []int
}

// forwarded is a request on its way to the leader.
type forwarded struct {
	ID        uint64
	Handover  *Handover  `json:",omitzero"`
	Amendment *Amendment `json:",omitzero"`
	Sizes     []int      `json:",omitzero"`
	Handed    mesh.Time  `json:",omitzero"` // on the broadcast's clock, if the sender has that
}

// answered is the leader's answer to one.
type answered struct {
	ID      uint64
	Receipt Receipt `json:",omitzero"`
	Refusal int     `json:",omitzero"` // one more than its place in refusals
	Reason  string  `json:",omitzero"`
}

// refusals are the errors that keep their identity on the way from the leader. Any other counts as the first.
var refusals = []error{ErrBusy, ErrInvalid, ErrConflict, ErrOverdue, ErrCovered, ErrReplaced, ErrMissing, ErrEarly, ErrNoMajority, ErrLost, ErrDoubt, ErrDisk, ErrRival, ErrOffAir, ErrExpired}

func newAnswered(id uint64, r Receipt, err error) answered {
	if err == nil {
		return answered{ID: id, Receipt: r}
	}
	return answered{ID: id, Reason: err.Error(), Refusal: 1 + max(slices.IndexFunc(refusals, func(kind error) bool { return errors.Is(err, kind) }), 0)}
}

// err returns the refusal, or nil.
func (a answered) err() error {
	if a.Refusal == 0 {
		return nil
	}
	return a
}

func (a answered) Error() string { return a.Reason }
func (a answered) Unwrap() error { return refusals[min(max(a.Refusal-1, 0), len(refusals)-1)] }
