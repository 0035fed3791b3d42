package publish

import (
	"math/rand/v2"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
)

// Three hours of an encoder whose clock is 300 ppm out, whose segments come up
// to 400 ms late, and which stalls for 1.5 s once a minute.
func TestTimetableIsEvenAndFollowsDrift(t *testing.T) {
	f := stream.Format{Segment: second, Delay: 8 * second}
	for _, length := range []time.Duration{second - 300*time.Microsecond, second + 300*time.Microsecond} {
		rng := rand.New(rand.NewPCG(1, 2))
		var prev Receipt
		var handed mesh.Time
		var worstStep, worstRawStep, worstLag time.Duration
		for i := range 3 * 3600 {
			ideal, was := mesh.Time(i)*length, handed
			handed = max(handed, ideal+mesh.Time(rng.Int64N(int64(400*time.Millisecond))))
			if i%60 == 59 {
				handed = ideal + 1500*time.Millisecond
			}
			next := follow(f, prev, handed)
			if i > 0 {
				worstStep = max(worstStep, (next.Due - prev.Due - second).Abs())
				worstRawStep = max(worstRawStep, (handed - was - second).Abs())
			}
			worstLag, prev = max(worstLag, (next.Due-ideal-f.Delay).Abs()), next
		}
		t.Logf("segments of %v: steps off by %v (as handed: %v), delay off by %v", length, worstStep, worstRawStep, worstLag)
		if worstStep > 2*time.Millisecond || worstLag > 400*time.Millisecond {
			t.Fail()
		}
	}
}

func TestFeedThatReturnsGetsTheNextNumberAndTheFullDelay(t *testing.T) {
	s := newStudio(t)
	s.feed(1, 3)
	if r, err := s.hand(50); err != nil || r.Receipt != (Receipt{4, 58 * second}) {
		t.Fatalf("got %v, %v", r.Receipt, err)
	}
}

func TestBurstIsHeldBack(t *testing.T) {
	s := newStudio(t)
	for i := range 5 {
		for _, err := s.handAt(i, 0); err != nil; _, err = s.handAt(i, 0) {
			s.now += second / 10
		}
		if lead := s.acked.Due - s.now; int(s.acked.Seq) != i+1 || lead < 8*second || lead > 9*second {
			t.Fatalf("segment %d is due in %v", s.acked.Seq, lead)
		}
	}
}

func TestAJumpKeepsWithinTheBoundOfEveryEarlierSegment(t *testing.T) {
	f := stream.Format{Segment: second, Delay: 8 * second}
	first := Receipt{1, f.Delay}
	last := first
	for now := 10 * second; now < time.Hour; now += 3100 * time.Millisecond {
		last = follow(f, ceiling(f, last, now), 0)
		if bound := ceiling(f, first, now+f.Segment); last.Seq > bound.Seq {
			t.Fatalf("after %v the numbers are at %d, past the bound of %d", now, last.Seq, bound.Seq)
		}
	}
}
