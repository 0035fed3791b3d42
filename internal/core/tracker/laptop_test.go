package tracker_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// oneLaptop is a tracker, to which all addresses from laptopFirst up are one source.
type oneLaptop struct {
	*tracker.Tracker
	now    mesh.Time
	tag    uint64
	answer wire.Introduction
}

const laptopFirst mesh.Addr = 2_400_000

func newOneLaptop(upload float64) *oneLaptop {
	s, show := &oneLaptop{now: script.Start}, script.Final()
	cfg := tracker.Config{Stream: show.Identity, Upload: upload, SourceOf: func(a mesh.Addr) mesh.Source { return mesh.Source(min(a, laptopFirst)) }}
	s.Tracker, s.tag = tracker.New(s.now, cfg, s, script.Rand(1, 3)), show.Tag()
	return s
}

func (s *oneLaptop) Dial(_, _ mesh.Addr)            {}
func (s *oneLaptop) Hangup(mesh.Addr)               {}
func (s *oneLaptop) Send(_ mesh.Addr, f mesh.Frame) { _ = s.answer.Decode(f) }

func (s *oneLaptop) hello(from mesh.Addr, m wire.Hello) wire.Introduction {
	m.Stream, s.answer = s.tag, wire.Introduction{}
	s.Receive(s.now, from, mesh.Frame{Head: m.Append(nil)})
	return s.answer
}

func TestOneSourceCannotStopTheTrackerGivingContacts(t *testing.T) {
	s := newOneLaptop(60 * mesh.Mbps)
	for i := range mesh.Addr(50) {
		s.hello(script.Crowd+i, wire.Hello{First: true, Upload: 1e6})
	}
	for i := range mesh.Addr(2500) { // 50 sockets, at the 10 messages a second that each is allowed
		s.now += 2 * time.Millisecond
		s.hello(laptopFirst+i%50, wire.Hello{First: true, Seeded: true})
	}
	if got := s.hello(script.Crowd, wire.Hello{Seeded: true, Upload: 1e6}).Contacts; len(got) == 0 {
		t.Errorf("a viewer that wants more parents was given no contact, while one source sent %.1f Mbps", 500.0*float64(mesh.Cost(wire.HelloLen))/mesh.Mbps)
	}
}

// The laptop has made one address for each remainder of 240,000, which takes three million key pairs. It says Hello with 200 of them a
// second, keeps up those that are put on the panel, and has a few more ask often, to put off the appointments.
func TestOneSourceCannotPutEveryNewcomerOutOfTurn(t *testing.T) {
	const slots, step = 240_000, 5 * time.Millisecond
	s := newOneLaptop(60 * mesh.Mbps)
	var panel []mesh.Addr
	pest, hellos, newcomers, referred := laptopFirst+slots, 0, 0, 0
	say := func(a mesh.Addr) bool { hellos++; return s.hello(a, wire.Hello{Upload: 1e9}).OnPanel }
	for i := range 2*slots + 200*200 {
		s.now += step
		if a := laptopFirst + mesh.Addr(i%slots); say(a) && i < slots {
			panel = append(panel, a)
		} else {
			s.Closed(s.now, a)
		}
		if i%2000 == 0 {
			panel = slices.DeleteFunc(panel, func(a mesh.Addr) bool { return !say(a) })
		}
		if say(pest) {
			pest++
		}
		if i >= 2*slots && i%200 == 0 { // after 40 minutes, a newcomer a second, each from a network of its own
			newcomers++
			s.now += time.Millisecond
			if slices.Contains(s.hello(script.Crowd+mesh.Addr(newcomers*1009), wire.Hello{First: true, Upload: 1e6}).Contacts, mesh.Origin) {
				referred++
			}
		}
	}
	if referred < newcomers/2 {
		t.Errorf("%d of the first %d viewers were told of the origin; the laptop said Hello %.0f times a second", referred, newcomers, float64(hellos)/(s.now-script.Start).Seconds())
	}
}
