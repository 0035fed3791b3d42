package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/wire"
)

// lateAdverts has the parents' adverts reach the viewer late for a while, in bursts.
// Between bursts, the viewer is either frozen or waiting.
func (v *viewer) lateAdverts(between func(time.Duration)) {
	v.Hear = nil
	for range 6 {
		began := v.Now
		between(600 * time.Millisecond)
		for _, q := range v.parents {
			for sent := began; sent < v.Now-150*time.Millisecond; sent += 200 * time.Millisecond {
				v.Say(q.addr, &wire.Advert{Sent: wire.StampAt(sent)})
			}
		}
		v.Run(0)
	}
}

func TestLateFramesMeanAFullDownlinkUnlessTheViewerItselfWasBusy(t *testing.T) {
	for name, busy := range map[string]func(*viewer, time.Duration){
		"the frames come first": func(v *viewer, d time.Duration) { v.Now += d },
		"the timer comes first": func(v *viewer, d time.Duration) { v.Now += d; v.Run(0) },
	} {
		v := watching(t, ann, bob)
		v.lateAdverts(func(d time.Duration) { busy(v, d) })
		if rate := v.Stats().Download; rate != 0 {
			t.Errorf("when %s, it took its downlink for one of %.0f bytes a second", name, rate)
		}
	}
	v := watching(t, ann, bob)
	if v.lateAdverts(v.Run); v.Stats().Download == 0 {
		t.Error("it did not notice a full downlink")
	}
}
