package serving_test

import (
	"testing"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/lab/script"
)

func TestAChildIsSentSinglePacketsAtItsPaceAndHoldsNobodyUp(t *testing.T) {
	const pace = 60_000
	s := newFixture(t, 10_000_000, ann, bob)
	s.Wipe()
	paced := script.Ask(s.seq, 200, 1, 2)
	paced.Pace = pace
	s.Say(ann, paced)
	s.Say(bob, script.Ask(s.seq, 0, 1))
	sent := func() (toAnn, toBob int) {
		for _, f := range s.Sent {
			if f.To == bob {
				toBob += len(f.Body)
			} else if toAnn += len(f.Body); len(f.Body) > stream.PacketLen {
				t.Fatalf("ann was sent a slice of %d bytes", len(f.Body))
			}
		}
		return toAnn, toBob
	}
	block := s.Newest().Len(1)
	if _, toBob := sent(); toBob != block {
		t.Errorf("bob was sent %d bytes at once, of %d", toBob, block)
	}
	for at := s.NextWake(); at < s.Now+time.Second; at = s.NextWake() {
		s.Serve(at)
		if toAnn, _ := sent(); float64(toAnn) > pace*(at-s.Now).Seconds()+2*stream.PacketLen {
			t.Fatalf("ann was sent %d bytes in %v", toAnn, at-s.Now)
		}
	}
	if toAnn, _ := sent(); toAnn != 2*block {
		t.Errorf("ann was sent %d bytes, of %d", toAnn, 2*block)
	}
}
