package ledger

import (
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// That a member's process runs says little. It is of use to its group only if it can save, and has the group's settings.

// timing is the settings that every member must share.
type timing struct{ Segment, Delay time.Duration }

func timingOf(f stream.Format) timing { return timing{f.Segment, f.Delay} }

// differs returns what is wrong with these settings in a group that has the others, or nil.
func (t timing) differs(from timing) error {
	if t == from {
		return nil
	}
	name, is, want := "delay_ms", t.Delay, from.Delay
	if t.Segment != from.Segment {
		name, is, want = "segment_ms", t.Segment, from.Segment
	}
	return fmt.Errorf("%w: %s is %d, and must be %d as in the rest of the group; correct it, and restart that member", ErrFormat, name, is.Milliseconds(), want.Milliseconds())
}

// misfit returns why a member's settings keep it from running, or nil. The first segment fixes them, and until then a majority's hold.
// A misfit still answers the others, who could not otherwise start without it.
func (t timing) misfit(fixed timing, members []string, others peers, running bool) error {
	if fixed != (timing{}) {
		return t.differs(fixed)
	}
	with, against, other := 1, 0, t
	for _, address := range members {
		if p := others[address]; p == nil || p.Boot == 0 {
			continue
		} else if p.Wants == t {
			with++
		} else {
			against, other = against+1, p.Wants
		}
	}
	if with >= majority(members) || running && against < majority(members) {
		return nil
	}
	return t.differs(other)
}

// unfit returns why a member, or one that would be, is of no use to the group although it is in touch, or nil.
func (m *member) unfit(now mesh.Time, address string) (why error) {
	if p := m.peers[address]; address == m.self {
		why = m.diskFault(now)
	} else if p != nil && p.Failing {
		why = fmt.Errorf("%w; check its disk", ErrDisk)
	} else if p != nil && p.Boot != 0 {
		why = p.Wants.differs(m.wants)
	}
	if why != nil {
		return fmt.Errorf("%s: %w", address, why)
	}
	return nil
}

// outdated reports whether a member that is in touch has a log that this one cannot follow.
func (m *member) outdated(now mesh.Time) bool {
	for address, p := range m.peers {
		if p.Least > version && m.peers.inTouch(now, address) {
			return true
		}
	}
	return false
}

// able returns how many of some members, of whom this may be one, could help to commit an entry now.
func (m *member) able(now mesh.Time, members []string) (n int) {
	if slices.Contains(members, m.self) && m.raft != nil && m.diskFault(now) == nil {
		n++
	}
	return n + m.peers.running(now, members)
}
