package seeder_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
)

// testify lets time pass, while each child tells of its latest slice every half second, one round late if that was
// held up. It returns the lowest upload that the origin kept to, as a part of the stated one. Whoever is dismissed comes back.
func (s *fixture) testify(d time.Duration, delay func(child mesh.Addr) time.Duration) (lowest float64) {
	const every = 500 * time.Millisecond
	lowest = 1
	var earlier []*wire.Request
	var from []mesh.Addr
	for end := s.Now + d; s.Now < end; {
		s.run(every)
		for i, m := range earlier {
			s.Say(from[i], m)
		}
		earlier, from = nil, nil
		for _, f := range slices.Backward(s.Sent) {
			if m, ok := f.Message().(*wire.Piece); ok && m.Piece > 0 && !slices.Contains(from, f.To) {
				r := &wire.Request{Aim: 3, Upload: s.children[f.To], HasReceipt: true, Receipt: wire.Receipt{Sent: m.Sent, Delay: delay(f.To)}}
				r.Pace, r.Narrow = s.pace, s.pace > 0
				if r.Receipt.Delay == 0 {
					s.Say(f.To, r)
				} else {
					earlier, from = append(earlier, r), append(from, f.To)
				}
			}
		}
		left := s.Left
		s.Wipe()
		for _, child := range left {
			s.join(child, s.children[child])
		}
		lowest = min(lowest, s.Stats().Upload/s.upload)
	}
	return lowest
}

const stuck = 500 * time.Millisecond

func all(delay time.Duration) func(mesh.Addr) time.Duration {
	return func(mesh.Addr) time.Duration { return delay }
}

func TestHowOftenLiarsFeignAJamPastAFewHonestChildren(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `among 1 honest children talked the origin down`, Failed: 9, Of: 200, Few: 4}).Holds(t) {
		return
	}
	for _, c := range []struct {
		copies        float64
		liars, honest int
	}{{4, 23, 1}, {15, 89, 1}, {15, 87, 3}} {
		s := newFixture(t, c.copies)
		honest := s.crowd(c.liars + c.honest)[:c.honest]
		s.testify(5*time.Second, all(0))
		lowest := s.testify(2*time.Minute, func(child mesh.Addr) time.Duration {
			if slices.Contains(honest, child) {
				return 0
			}
			return stuck
		})
		if lowest < 1 {
			t.Errorf("%d liars among %d honest children talked the origin down to %.2f of its upload", c.liars, c.honest, lowest)
		}
	}
}

func TestAnOriginYieldsToAJamKeepsTheBaseGoingAndRecovers(t *testing.T) {
	s := newFixture(t, 15)
	crowd := s.crowd(20)
	s.testify(5*time.Second, all(0))
	s.testify(10*time.Second, all(stuck))
	if bases := s.Stats().Upload / s.show.Format.Rate(1); bases != 4 {
		t.Fatalf("in a flood it keeps to %.1f copies of the base", bases)
	}
	s.run(time.Second)
	for ref := range s.copies(crowd...) {
		if s.show.Segment(ref.Seq).LayerOf(ref.Piece) > 0 {
			t.Fatalf("it had no room for it, and sent %+v", ref)
		}
	}
	if len(s.copies(crowd...)) == 0 {
		t.Error("it sent no base")
	}
	if s.testify(40*time.Second, all(0)); s.Stats().Upload != s.upload {
		t.Errorf("40 s later it keeps to %.2f of its upload", s.Stats().Upload/s.upload)
	}
}

func TestTwoChildrenThatAreBothHeldUpCanSlowTheOriginAndOneCannot(t *testing.T) {
	slowest := func(delay func(mesh.Addr) time.Duration) float64 {
		s := newFixture(t, 1.5)
		s.crowd(2)
		s.testify(10*time.Second, delay)
		return s.Slowest() / s.upload
	}
	one := slowest(func(child mesh.Addr) time.Duration { return stuck * time.Duration(child%2) })
	if both := slowest(all(stuck)); both > 0.65 || both < 0.5 || one < 0.8 {
		t.Errorf("it may fall to %.2f of its upload while both are held up, and to %.2f while one is", both, one)
	}
}

// It needs all of its upload just then, to catch up.
func TestAnOutageIsNotTakenForAJam(t *testing.T) {
	s := newFixture(t, 15)
	s.crowd(20)
	s.testify(5*time.Second, all(0))
	s.Hear = nil
	s.run(2 * time.Second)
	s.Hear = s.take
	if lowest := min(s.testify(4*time.Second, all(stuck)), s.testify(5*time.Second, all(0))); lowest < 1 {
		t.Errorf("it fell to %.2f of its upload", lowest)
	}
}

// flooded returns an origin that some children have just brought to its least upload.
func flooded(t *testing.T, children int) *fixture {
	s := newFixture(t, 15)
	s.crowd(children)
	s.testify(5*time.Second, all(0))
	if s.testify(10*time.Second, all(stuck)) > 0.1 {
		t.Fatal("it did not slow down")
	}
	return s
}

func TestALineThatIsClearAgainIsSoonUsedInFull(t *testing.T) {
	s := flooded(t, 20)
	if s.testify(10*time.Second, all(0)); s.Stats().Upload != s.upload {
		t.Errorf("10 s later it keeps to %.2f of its upload", s.Stats().Upload/s.upload)
	}
}

// The page's allowance goes by the same figure.
func TestAFewChildrenWithFullDownloadsDoNotHoldTheOriginDown(t *testing.T) {
	s := flooded(t, 3)
	s.testify(20*time.Second, all(stuck))
	if lowest := s.testify(time.Minute, all(stuck)); lowest < 1 {
		t.Errorf("it still keeps to %.2f of its upload", lowest)
	}
}

func TestAnOriginRecoversInAPause(t *testing.T) {
	s := flooded(t, 20)
	s.next = math.MaxUint32 // so no more is announced
	if s.testify(time.Minute, all(stuck)); s.Stats().Upload != s.upload {
		t.Errorf("it keeps to %.2f of its upload", s.Stats().Upload/s.upload)
	}
}

// Known issue base-50 (base): If the origin has three or more children, and all either claim to have congested downlinks, or
// have them and no other parent, it concludes that its own uplink is congested. Until a healthy viewer joins, most first visits
// to its page then get a 503. That lasts 20 s at a time, or longer if the children are lying.

func TestAFewChildrenWithFullDownloadsCannotLowerTheUploadAtAll(t *testing.T) {
	if known.Bug(t, "base-50", `it fell to`) {
		return
	}
	s := newFixture(t, 15)
	s.crowd(3)
	s.testify(5*time.Second, all(0))
	if lowest := s.testify(10*time.Second, all(stuck)); lowest < 1 {
		t.Errorf("it fell to %.2f of its upload", lowest)
	}
}

func TestChildrenWhoKnowThatTheirOwnDownloadsAreFullDoNotLowerTheUpload(t *testing.T) {
	s := newFixture(t, 15)
	s.crowd(6)
	s.pace = 2 * s.show.Format.Rate(1)
	s.testify(5*time.Second, all(0))
	if lowest := s.testify(10*time.Second, all(stuck)); lowest < 1 {
		t.Errorf("it fell to %.2f of its upload", lowest)
	}
}

// Known issue base-20 (base): If a busy origin's uplink falls far below `upload_mbps`, viewers can skip a few segments before
// the origin slows down. Unless it has a relay, it does not slow down at all while one child falsely reports no congestion.

// These receipts are the very ones in TestLiarsCannotFeignAJamPastAFewHonestChildren, so a mend needs other evidence.
func TestOneChildThatFalselyFindsTheLineClearCannotKeepAFloodGoing(t *testing.T) {
	if known.Bug(t, "base-20", `it kept to all of its upload`) {
		return
	}
	s := newFixture(t, 15)
	liar := s.crowd(20)[0]
	s.testify(5*time.Second, all(0))
	lowest := s.testify(30*time.Second, func(child mesh.Addr) time.Duration {
		if child == liar {
			return 0
		}
		return stuck
	})
	if lowest == 1 {
		t.Error("it kept to all of its upload, though 19 children of 20 were held up")
	}
}

// Its few children find the line clear however high the figure is.
func TestALineDoesNotLeapFromAFigureThatItIsNotUsing(t *testing.T) {
	s := newFixture(t, 60)
	s.crowd(3)
	s.testify(5*time.Second, all(0))
	s.testify(10*time.Second, all(stuck))
	s.testify(8*time.Second, all(0))
	if part := s.Stats().Upload / s.upload; part < 0.05 || part > 0.7 {
		t.Errorf("they take a twentieth of its upload, and it keeps to %.2f", part)
	}
}
