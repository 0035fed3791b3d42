package serving_test

import (
	"testing"
	"time"

	"layermesh/internal/core/serving"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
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

func TestLoneAdvertsTakeLittleOfEitherEndsPace(t *testing.T) {
	adverts := func(own, childs, upload float64) int {
		s := newFixture(t, 1e6, ann)
		s.SetPace(own)
		s.Say(ann, &wire.Request{Aim: 1, Upload: upload, Pace: childs})
		s.Wipe()
		for range 32 {
			s.seq++
			s.Now += 125 * time.Millisecond
			s.stock(s.seq)
			s.Advertise(s.Now)
		}
		return len(script.Heard[*wire.Advert](s.Scene, ann))
	}
	const pace = 15_000
	if free, own, childs := adverts(0, 0, 1e5), adverts(pace, 0, 1e5), adverts(0, pace, 1e5); 2*own > free+6 || 2*childs > free {
		t.Errorf("%d adverts were sent with no pace, %d with the parent's, and %d with the child's", free, own, childs)
	}
	if free, thin := adverts(0, 0, 1e5), adverts(0, 0, 5000); 2*thin > free {
		t.Errorf("%d adverts were sent to a child with a brisk uplink, and %d to one with a trickle", free, thin)
	}
}

func TestNewsThatCanWaitGoesWithTheNextHeartbeatOrOtherNews(t *testing.T) {
	for _, c := range []struct {
		canWait  []bool // of each block
		wantTold bool
	}{{[]bool{false}, true}, {[]bool{true, true}, false}, {[]bool{true, false}, true}} {
		s := newFixture(t, 1e6, ann)
		s.Say(ann, &wire.Request{Aim: 3, Upload: 1e5})
		seg := s.show.Segment(s.seq + 1)
		slot := s.Open(seg.Manifest)
		s.Tell(s.Now, s.Child(ann))
		s.Wipe()

		for i, canWait := range c.canWait {
			if slot.Put(1+i, seg.Pieces[1+i]); canWait {
				s.CanWait()
			}
		}
		s.Advertise(s.Now + 300*time.Millisecond)
		if told := len(script.Heard[*wire.Advert](s.Scene, ann)) > 0; told != c.wantTold {
			t.Errorf("%+v: told is %v", c, told)
		}
		s.Advertise(s.Now + serving.Heartbeat)
		if all := script.Heard[*wire.Advert](s.Scene, ann); len(all) == 0 || len(all[0].Holdings) != 1 || !all[0].Holdings[0].Pieces.Has(1) {
			t.Errorf("%+v: by the next heartbeat it has not been told", c)
		}
	}
}
