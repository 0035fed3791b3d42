// Package script runs one machine in isolation for a test, which then
// plays all of its neighbours and its clock. There are no links and no delays:
// what the test says arrives at once, and what the machine says is written down.
package script

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
)

// The viewers that tests speak of.
const (
	Me = mesh.FirstViewer + iota
	Ann
	Bob
	Cat
	Dan
	Eve
	Crowd // and all addresses above it
)

// mostWakes is how often in one instant a machine may ask to be woken before it
// is taken to be spinning.
const mostWakes = 3

// Sent is a message that the machine sent.
type Sent struct {
	At mesh.Time
	To mesh.Addr
	mesh.Frame
	Cost int // to the uplink; a piggyback's is counted with its carrier
}

// Scene is the [mesh.Network] and the driver of one machine.
type Scene struct {
	T       testing.TB
	Machine mesh.Machine
	Now     mesh.Time
	Rand    *rand.Rand

	Sent          []Sent
	Dialled, Left []mesh.Addr // Left is those hung up on

	// Hear, if set, is told of each frame once the call that sent it has returned,
	// and so may answer it.
	Hear    func(Sent)
	unheard []Sent
	hearing bool
}

// NewScene returns a scene at [Start], to be given its Machine.
func NewScene(t testing.TB) *Scene {
	return &Scene{T: t, Now: Start, Rand: Rand(1, 2)}
}

// Dial implements [mesh.Network].
func (s *Scene) Dial(to, _ mesh.Addr) { s.Dialled = append(s.Dialled, to) }

// Hangup implements [mesh.Network].
func (s *Scene) Hangup(to mesh.Addr) { s.Left = append(s.Left, to) }

// Send implements [mesh.Network]. A frame that does not decode fails the test.
func (s *Scene) Send(to mesh.Addr, f mesh.Frame) {
	piggyback, rest := wire.SplitPiggyback(f)
	if piggyback.Len() > 0 {
		s.record(to, piggyback, 0)
	}
	s.record(to, rest, mesh.Cost(f.Len()))
}

func (s *Scene) record(to mesh.Addr, f mesh.Frame, cost int) {
	if _, err := Decode(f); err != nil {
		s.T.Fatalf("the machine sent %x to %d: %v", f.Head, to, err)
	}
	sent := Sent{s.Now, to, mesh.Frame{Head: bytes.Clone(f.Head), Body: f.Body}, cost}
	s.Sent = append(s.Sent, sent)
	if s.Hear != nil {
		s.unheard = append(s.unheard, sent)
	}
}

// Wipe clears the record, so that the test can look at what happens next.
func (s *Scene) Wipe() { s.Sent, s.Dialled, s.Left = nil, nil, nil }

// HungUp reports whether the machine hung up on a node.
func (s *Scene) HungUp(on mesh.Addr) bool { return slices.Contains(s.Left, on) }

// Spent returns what the frames on record cost the machine's uplink.
func (s *Scene) Spent() (bytes int) {
	for _, f := range s.Sent {
		bytes += f.Cost
	}
	return bytes
}

// Deliver hands the machine a frame, then overwrites the head, which was only lent.
func (s *Scene) Deliver(from mesh.Addr, f mesh.Frame) {
	f.Head = bytes.Clone(f.Head)
	s.Machine.Receive(s.Now, from, f)
	clear(f.Head)
	s.tell()
}

// Say hands the machine a message.
func (s *Scene) Say(from mesh.Addr, m Message) { s.Deliver(from, mesh.Frame{Head: m.Append(nil)}) }

// Give hands the machine a piece of a segment.
func (s *Scene) Give(from mesh.Addr, seg stream.Segment, piece int) {
	s.GiveAs(from, wire.Ref{Seq: seg.Seq, Piece: piece}, seg.Pieces[piece])
}

// GiveAs hands the machine any bytes under the name of a piece.
func (s *Scene) GiveAs(from mesh.Addr, ref wire.Ref, data []byte) {
	m := wire.Piece{Ref: ref, Sent: wire.StampAt(s.Now)}
	s.Deliver(from, mesh.Frame{Head: m.Append(nil), Body: data})
}

// Connect tells the machine that a dial succeeded.
func (s *Scene) Connect(to mesh.Addr) {
	s.Machine.Connected(s.Now, to)
	s.tell()
}

// Run lets time pass, waking the machine whenever it asks. Adding to Now instead
// freezes the machine for that long.
func (s *Scene) Run(d time.Duration) {
	end := s.Now + d
	for wakes := 0; s.Machine.NextWake() <= end; wakes++ {
		if at := s.Machine.NextWake(); at > s.Now {
			s.Now, wakes = at, 0
		} else if wakes > mostWakes {
			s.T.Fatalf("the machine spins at %v", s.Now-Start)
		}
		s.Machine.Wake(s.Now)
		s.tell()
	}
	s.Now = end
}

func (s *Scene) tell() {
	if s.hearing {
		return
	}
	for s.hearing = true; len(s.unheard) > 0; {
		sent := s.unheard[0]
		s.unheard = s.unheard[1:]
		s.Hear(sent)
	}
	s.hearing = false
}
