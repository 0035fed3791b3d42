package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/programme"
)

// An operator's change has an ID and an end. No leader makes its entry after that end, and the log remembers the ID
// until then. So it happens at most once, and never late, however often it is repeated or however long it is held up.
// See journal/orders-happen-once.md.

// ErrExpired refuses a change whose time is over. It may have been made before that.
var ErrExpired = errors.New("it was held up for too long")

// Amendment changes the programme, or the members, or a bulletin.
type Amendment struct {
	Once Once `json:",omitzero"` // set for the operator's

	Order  *programme.Order     `json:",omitzero"`
	Recall *programme.Programme `json:",omitzero"` // as the archive has it
	// Lacking, if set, is the time of an entry as of which the sender had applied the whole log, and still lacked some of that.
	Lacking mesh.Time `json:",omitzero"`

	Add, Remove string // members' addresses

	Topic    stream.Topic
	Body     []byte // nil leaves the bulletin as it is
	Memo     []byte // as in [Bulletin]
	Replaces uint64 // the version that those were made from, or 0 if there was none
}

// Once names one of the operator's changes, and is the same in a repeat.
type Once struct {
	ID    uint64    // drawn at random
	Until mesh.Time // on the broadcast's clock
	Offer bool      `json:",omitzero"` // it is an encoder's, which no read need wait for
}

// Bulletin is a [stream.Bulletin] as the log has it.
type Bulletin struct {
	Topic   stream.Topic
	Version uint64
	Body    []byte
	Memo    []byte `json:",omitzero"` // what its authors must remember of it, which viewers are not sent
	// Before is the one that it replaced, if this process has applied that change. It has no Before of its own.
	Before *Bulletin `json:"-"`
}

// Bulletin returns the one on a topic, as far as this member has applied the log.
func (l *Ledger) Bulletin(topic stream.Topic) Bulletin { return l.member.book.now.bulletin(topic) }

// replaced returns the bulletin that follows this one, at a time.
func (b Bulletin) replaced(now mesh.Time, body, memo []byte) *Bulletin {
	return &Bulletin{Topic: b.Topic, Version: max(b.Version+1, uint64(max(now.Milliseconds(), 0))), Body: body, Memo: memo}
}

// amend returns the entry for an amendment, with errWait, or else the answer to it.
func (l *Ledger) amend(now mesh.Time, a *Amendment) (e *entry, err error) {
	s, t, operators := &l.member.book.now, l.member.clock.time(now), a.Once != Once{}
	switch {
	case slices.Contains(s.Done, a.Once):
		return nil, nil
	case operators && a.Once.Until <= max(t, s.At):
		return nil, ErrExpired
	case operators && s.lost() && a.Topic != stream.Tracks: // a stream of files uses none of this log's numbers
		return nil, ErrLost
	case a.Order != nil:
		e, err = s.obey(t, *a.Order)
	case a.Recall != nil:
		e = s.recall(t, *a.Recall, a.Lacking)
	case a.Body != nil:
		e, err = s.post(t, a)
	default:
		e, err = regroup(now, &l.member, a.Remove, a.Add)
	}
	if err != nil || e == nil && !operators {
		return nil, err
	}
	// Even if there is nothing to do, only a committed entry shows that this leader's state was the group's.
	e = cmp.Or(e, &entry{})
	e.Once = a.Once
	return e, errWait
}

// post returns the entry that replaces a bulletin, or nil if that is as it should be.
func (s *state) post(t mesh.Time, a *Amendment) (*entry, error) {
	switch was := s.bulletin(a.Topic); {
	case a.Add != "" || a.Remove != "" || a.Topic >= stream.Topics || len(a.Body) > stream.MaxBulletinLen:
		return nil, fmt.Errorf("%w: change one thing at a time, and keep a bulletin to %d bytes", ErrInvalid, stream.MaxBulletinLen)
	case bytes.Equal(a.Body, was.Body) && bytes.Equal(a.Memo, was.Memo):
		return nil, nil
	case s.unclaimed() && a.Once == Once{}:
		return nil, ErrDoubt
	case was.Version != a.Replaces:
		return nil, ErrReplaced
	default:
		return &entry{Bulletin: was.replaced(t, a.Body, a.Memo)}, nil
	}
}

// regroup returns the entry that changes the members, or nil if they are as they should be. A replacement takes one out before it brings
// one in, so that a dead member never counts toward a larger majority. Both steps are checked first, and the first entry promises the second.
func regroup(now mesh.Time, m *member, remove, add string) (*entry, error) {
	s := m.book.now
	var steps []*entry
	if remove != "" && slices.Contains(s.Members, remove) {
		steps = append(steps, &entry{Remove: remove})
	}
	if add != "" && !slices.Contains(s.Members, add) {
		steps = append(steps, &entry{Add: add})
	}
	for _, step := range steps {
		before := s.Members
		s = s.apply(step, m.book.keep)
		if err := canBecome(now, m, before, s.Members, step.Add); err != nil {
			return nil, err
		}
	}
	switch {
	case len(steps) == 0:
		return nil, nil
	case !slices.Contains(s.Members, m.self):
		m.handOver(now) // the next leader removes it, so that the group is never without one
		return nil, errWait
	case len(steps) > 1:
		steps[0].Then = add
	}
	return steps[0], nil
}

// owed returns the entry that the last has promised, or nil. Any leader makes it before it decides anything else.
func (s *state) owed() *entry {
	if s.Joining == "" {
		return nil
	}
	return &entry{Add: s.Joining}
}

// canBecome refuses a change of members after which the group could not go on.
func canBecome(now mesh.Time, m *member, before, after []string, added string) error {
	refuse := func(format string, a ...any) error {
		return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, a...))
	}
	running := m.able(now, after)
	switch p := m.peers[added]; {
	case running < majority(after) && (added == "" || running < len(before)):
		return refuse("only %d of the %d members would be running, and able to save; first remove one that is not", running, len(after))
	case added == "":
	case m.self == "":
		return refuse("this origin has no address by which other members could reach it")
	case len(after) > MaxMembers:
		return refuse("a group has at most %d members", MaxMembers)
	case !m.peers.inTouch(now, added):
		return refuse("nothing has been heard from %s; start it first, with this group's members in its settings", added)
	case p.Running && slices.Contains(p.Members, m.self):
		return fmt.Errorf("%w: %s has yet to hear that it was retired", ErrBusy, added)
	case p.Running:
		return refuse("%s is keeping a log of its own; start it with an empty folder for this broadcast", added)
	case m.unfit(now, added) != nil:
		return refuse("%v", m.unfit(now, added))
	}
	return nil
}
