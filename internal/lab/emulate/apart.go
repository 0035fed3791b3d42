package emulate

// A group whose members each run in a process of their own, so that one can really be killed. The encoder's
// process notes the lines, from what the members tell it. All that passes between them goes as packets that no link charges for.

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"layermesh/internal/core/ladder"
	"layermesh/internal/core/mesh"
	"layermesh/internal/lab/link"
	"layermesh/internal/lab/scenario"
	"layermesh/internal/ledger"
)

const (
	// groupMember marks those packets. Each is to or from a member's tracker's address, or else encoderAddr.
	groupMember = 254
	encoderAddr = mesh.Origin
	// A member tells the encoder's process how it is every pulseEvery. One that has missed a few is out
	// of reach, and one that has been silent for lostAfter is written down as lost.
	pulseEvery   = 50 * time.Millisecond
	missedPulses = 3
	lostAfter    = time.Second
)

// What such a packet holds. No frame begins with any of these.
const (
	postLedger = 0xf0 + iota
	postShared
	postHandover
	postAnswer
	postAnnouncement
	postPulse
)

// pulse is how a member is.
type pulse struct {
	Leads bool
	Asked int   // the last segment that the encoder handed it
	Sent  int64 // by this process
}

// answer is a member's to a handover.
type answer struct {
	N       int
	Receipt ledger.Receipt
	Advice  ladder.Rates
	Error   string
	Verdict int // one more than the error's place in verdicts, if it has one
}

// verdicts are the errors that the encoder tells apart.
var verdicts = []error{ledger.ErrOverdue, ledger.ErrInvalid, ledger.ErrConflict, ledger.ErrRival}

// farMember is what is known of a member in another process.
type farMember struct {
	pulse
	earlier int64 // sent by its earlier processes
	heard   mesh.Time
	losses  []scenario.Span
}

// Losses returns when each member in another process fell silent, and until when.
func (b *Broadcaster) Losses() (byMember [][]scenario.Span) {
	for _, m := range b.members {
		if m.far == nil {
			return nil
		}
		losses := slices.Clone(m.far.losses)
		if b.now-m.far.heard > lostAfter {
			losses = append(losses, scenario.Span{From: m.far.heard, To: mesh.Never})
		}
		byMember = append(byMember, losses)
	}
	return byMember
}

// Leader returns the number of a member that leads, or -1.
func (b *Broadcaster) Leader() int { return slices.IndexFunc(b.members, (*machine).leads) }

func (b *Broadcaster) post(from, to mesh.Addr, kind byte, body []byte) {
	p := link.Packet{At: b.now + groupHop, From: from, To: to, Member: groupMember}
	p.SetFrame(mesh.Frame{Head: append([]byte{kind}, body...)})
	b.cfg.Carrier.Carry(p)
}

func (b *Broadcaster) postJSON(from, to mesh.Addr, kind byte, v any) {
	body, err := json.Marshal(v)
	if b.fail(err); err == nil {
		b.post(from, to, kind, body)
	}
}

func (m *machine) addr() mesh.Addr { return mesh.Tracker(m.index) }

// beat sends the member's pulse, from now on.
func (m *machine) beat() {
	use := m.link.Usage(m.now)
	m.postJSON(m.addr(), encoderAddr, postPulse, pulse{m.leads(), m.asked, use.Sent() - use.Buffered})
	m.at(m.now+pulseEvery, m.beat)
}

// take has the member's process take what another has posted.
func (m *machine) take(p *link.Packet) {
	head := p.Frame().Head
	body := slices.Clone(head[1:])
	m.deliver(func(own *process, steady mesh.Time) {
		switch head[0] {
		case postLedger:
			own.ledger.Receive(steady, m.members[p.From-mesh.FirstTracker].address, body)
		case postShared:
			own.shared(body)
		case postHandover:
			var h handover
			m.fail(json.Unmarshal(body, &h))
			m.asked = h.N
			m.feeder.use(h.N, h.Ladder)
			own.submit(steady, h, m.feeder.encode(h.N), func(r ledger.Receipt, err error) {
				a := answer{N: h.N, Receipt: r, Advice: own.advice(), Verdict: 1 + slices.IndexFunc(verdicts, func(v error) bool { return errors.Is(err, v) })}
				if err != nil {
					a.Error = err.Error()
				}
				m.postJSON(m.addr(), encoderAddr, postAnswer, a)
			})
		}
	})
}

// hearFrom has the encoder's process take what the member has posted.
func (m *machine) hearFrom(p *link.Packet) {
	far, head := m.far, p.Frame().Head
	if p.At-far.heard > lostAfter {
		far.losses = append(far.losses, scenario.Span{From: far.heard, To: p.At})
	}
	switch far.heard = max(far.heard, p.At); head[0] {
	case postPulse:
		was := far.Sent
		if m.fail(json.Unmarshal(head[1:], &far.pulse)); far.Sent < was {
			far.earlier += was
		}
	case postAnnouncement:
		var a announcement
		m.fail(json.Unmarshal(head[1:], &a))
		m.note(m.index, a)
	case postAnswer:
		var a answer
		m.fail(json.Unmarshal(head[1:], &a))
		m.feeder.hear(m, a.N, a.Receipt, a.Advice, a.err())
	}
}

func (a answer) err() error {
	switch {
	case a.Verdict > 0:
		return verdicts[a.Verdict-1]
	case a.Error != "":
		return errors.New(a.Error)
	}
	return nil
}
