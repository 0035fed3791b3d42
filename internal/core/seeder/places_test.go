package seeder_test

import (
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

const (
	// The audience is so large that a round of appointments outlasts the test.
	audience = 30_000
	arriving = 10 * time.Second
	// One viewer in liarEvery claims the speed of boast. Once all have come, the liars
	// try for a place tricksABeat times in each beat, and never leave one.
	liarEvery   = 10
	boast       = 1e9
	beat        = 100 * time.Millisecond
	tricksABeat = 50
)

// siege is a large origin, its tracker, and an audience with liars in it.
type siege struct {
	*fixture
	*tracker.Tracker
	trackerScene *script.Scene
	diary        map[mesh.Time][]mesh.Addr
	fresh        mesh.Addr // the latest address that the liars have made up
}

func newSiege(t *testing.T) *siege {
	s := &siege{fixture: newFixture(t, 15), trackerScene: script.NewScene(t), diary: map[mesh.Time][]mesh.Addr{}, fresh: 2 * audience}
	s.Tracker = tracker.New(s.Now, tracker.Config{Stream: s.show.Identity}, s.trackerScene, s.trackerScene.Rand)
	s.trackerScene.Machine = s.Tracker
	for i := range mesh.Addr(audience) {
		at := s.Now + (arriving * time.Duration(i) / audience).Truncate(beat)
		s.diary[at] = append(s.diary[at], script.Crowd+i)
	}
	return s
}

func lies(viewer mesh.Addr) bool { return viewer%liarEvery == 0 }

func (s *siege) stranger() mesh.Addr {
	s.fresh += liarEvery
	return s.fresh
}

// visit says Hello, and goes to the origin if it is sent there. It returns when to come back.
func (s *siege) visit(viewer mesh.Addr, claim float64) mesh.Time {
	_, seeded := s.children[viewer]
	s.trackerScene.Wipe()
	s.trackerScene.Now = s.Now
	s.trackerScene.Say(viewer, &wire.Hello{Stream: s.show.Tag(), Upload: claim, Seeded: seeded})
	m := s.trackerScene.Sent[0].Message().(*wire.Introduction)
	if slices.Contains(m.Contacts, mesh.Origin) {
		s.join(viewer, claim)
	}
	return s.Now + m.ComeBack
}

// honestPart returns the part of the places that the honest hold.
func (s *siege) honestPart() (part float64) {
	for _, gone := range s.Left {
		delete(s.children, gone)
	}
	s.Wipe()
	for child := range s.children {
		if !lies(child) {
			part += 1 / float64(len(s.children))
		}
	}
	return part
}

// hold lets two minutes pass, and returns the least that honestPart was once all had come.
func (s *siege) hold(trick func(s *siege, liar mesh.Addr)) float64 {
	least, allIn := 1.0, s.Now+arriving
	for end := s.Now + 2*time.Minute; s.Now < end; s.run(beat) {
		part, due := s.honestPart(), s.diary[s.Now]
		if s.Now >= allIn {
			least = min(least, part)
			for range tricksABeat {
				due = append(due, (script.Crowd/liarEvery+1+mesh.Addr(s.Rand.IntN(audience/liarEvery)))*liarEvery)
			}
		}
		s.Rand.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
		for _, viewer := range due {
			switch {
			case !lies(viewer):
				back := s.visit(viewer, 1e5+float64(viewer*7919%1000)*1e3)
				s.diary[back] = append(s.diary[back], viewer)
			case s.Now < allIn:
				s.visit(viewer, boast)
			default:
				trick(s, viewer)
			}
		}
	}
	return least
}

// Liars who are known by their addresses must not win most of the places. Those who
// cannot be known may win all that turn over, but only about their share of the seniors'.
func TestLiarsWhoNeverTireCannotSurroundTheOrigin(t *testing.T) {
	const known, unknown = 0.55, 0.4
	for story, c := range map[string]struct {
		least float64
		trick func(s *siege, liar mesh.Addr)
	}{
		"they ask again": {known, func(s *siege, liar mesh.Addr) { s.visit(liar, boast) }},
		"they claim a feeble upload first": {known, func(s *siege, liar mesh.Addr) {
			s.visit(liar, 3000)
			s.visit(liar, boast)
		}},
		"they make up addresses":         {unknown, func(s *siege, _ mesh.Addr) { s.visit(s.stranger(), boast) }},
		"they go straight to the origin": {unknown, func(s *siege, _ mesh.Addr) { s.join(s.stranger(), boast) }},
	} {
		t.Run(story, func(t *testing.T) {
			least := newSiege(t).hold(c.trick)
			if t.Logf("the honest held at least %.2f of the places", least); least < c.least {
				t.Errorf("want %.2f", c.least)
			}
		})
	}
}

func TestHowOftenLiarsWhoReconnectWinNearlyHalfOfThePlaces(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `the honest held only 0\.5`, Failed: 2, Of: 200, Few: 3}).Holds(t) {
		return
	}
	least := newSiege(t).hold(func(s *siege, liar mesh.Addr) {
		s.Tracker.Closed(s.Now, liar)
		s.visit(liar, boast)
	})
	if least < 0.55 {
		t.Errorf("the honest held only %.2f of the places", least)
	}
}
