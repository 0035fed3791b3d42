package ledger_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
)

// audit holds all that is signed or acknowledged in a world to the promises.
type audit struct {
	w      *world
	quorum int // how many disks must have a segment before it is announced, or 0 if that is not checked
	broken error

	manifests map[uint32]*stream.Manifest
	first     map[uint32]time.Duration // when each was first announced
	numbers   map[string]uint32        // by the base's bytes
	video     map[uint32]string        // and the other way round
	notices   []stream.Notice
	last      uint32
	acked     []acked
}

type acked struct {
	ledger.Handover
	got ledger.Receipt
}

func (a *audit) fail(text string, args ...any) {
	if a.broken == nil {
		a.broken = fmt.Errorf("at %v: %s", a.w.now, fmt.Sprintf(text, args...))
	}
}

func (a *audit) announce(seg stream.Segment) {
	if before := a.manifests[seg.Seq]; before != nil {
		if !bytes.Equal(before.Raw, seg.Raw) {
			a.fail("number %d was signed twice: %+v, and then %+v", seg.Seq, before.Heading, seg.Heading)
		}
		return
	}
	a.manifests[seg.Seq], a.first[seg.Seq], a.last = seg.Manifest, a.w.now, max(a.last, seg.Seq)
	for _, n := range a.notices {
		a.keeps(n, seg.Manifest)
	}
	if seg.Sizes[0] == 0 {
		return
	}
	if base := string(seg.Layer(0)[0]); a.numbers[base] != 0 {
		a.fail("%s has the numbers %d and %d", base, a.numbers[base], seg.Seq)
	} else {
		a.numbers[base], a.video[seg.Seq] = seg.Seq, base
	}
	saved := 0
	for _, n := range a.w.nodes {
		if saved < a.quorum && n.saved() >= seg.Seq {
			saved++
		}
	}
	if saved < a.quorum {
		a.fail("segment %d was announced when %d disks had it", seg.Seq, saved)
	}
}

func (a *audit) notify(n stream.Notice) {
	if len(a.notices) > 0 && a.notices[len(a.notices)-1] == n {
		return
	}
	a.notices = append(a.notices, n)
	for seq := n.Newest.Seq + 1; seq <= a.last; seq++ {
		if m := a.manifests[seq]; m != nil {
			a.keeps(n, m)
		}
	}
}

func (a *audit) keeps(n stream.Notice, m *stream.Manifest) {
	if m.Seq > n.Newest.Seq && m.Due < n.Until {
		a.fail("segment %d is due %v before the end of a pause that was promised", m.Seq, n.Until-m.Due)
	}
}

func (a *audit) acknowledge(h ledger.Handover, r ledger.Receipt) {
	if h.Feed != "" {
		a.acked = append(a.acked, acked{h, r})
	}
}

// finish checks what can be only once everything has settled. Jumps in the numbers are allowed, or not.
func (a *audit) finish(jumps bool) error {
	var before *stream.Manifest
	for _, seq := range slices.Sorted(maps.Keys(a.manifests)) {
		m := a.manifests[seq]
		switch {
		case before == nil && seq != 1 && !jumps:
			a.fail("the first number is %d", seq)
		case before == nil:
		case seq != before.Seq+1 && !jumps:
			a.fail("there is a gap from %d to %d", before.Seq, seq)
		case m.Due-before.Due < m.Format.Segment*998/1000:
			a.fail("segment %d is due %v after %d", seq, m.Due-before.Due, before.Seq)
		case m.Breaks < before.Breaks || m.Seq-m.Run.Vacant < before.Seq-before.Run.Vacant:
			a.fail("a count falls from %+v to %+v", before.Heading, m.Heading)
		}
		before = m
	}
	for _, ack := range a.acked {
		if seq := ack.got.Seq; a.video[seq] != string(ack.Layers[0]) || a.manifests[seq].Due != ack.got.Due {
			a.fail("%s was acknowledged as %d, which was announced with %q", ack.Layers[0], seq, a.video[seq])
		}
	}
	return a.broken
}

// lead returns how long before it was due a segment was first announced, by the true time.
func (a *audit) lead(seq uint32) time.Duration { return a.manifests[seq].Due - epoch - a.first[seq] }
