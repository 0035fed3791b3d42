package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/wire"
)

// lateAdverts has the parents' adverts pile up six times, while the viewer is either frozen or waiting.
// They then reach it with a gap between each and the next.
func (v *viewer) lateAdverts(meanwhile func(time.Duration), gap time.Duration) {
	v.Hear = nil
	for range 6 {
		began := v.Now
		meanwhile(600 * time.Millisecond)
		for sent, end := began, v.Now-150*time.Millisecond; sent < end; sent += 50 * time.Millisecond {
			for _, q := range v.parents {
				v.Say(q.addr, &wire.Advert{Sent: wire.StampAt(sent)})
				v.Run(gap)
			}
		}
	}
}

func TestLateFramesMeanAFullDownlinkUnlessTheViewerItselfWasBusy(t *testing.T) {
	const gap = 25 * time.Millisecond
	for name, busy := range map[string]func(*viewer, time.Duration){
		"the frames come first": func(v *viewer, d time.Duration) { v.Now += d },
		"the timer comes first": func(v *viewer, d time.Duration) { v.Now += d; v.Run(0) },
	} {
		v := watching(t, ann, bob)
		v.lateAdverts(func(d time.Duration) { busy(v, d) }, gap)
		if rate := v.Stats().Download; rate != 0 {
			t.Errorf("when %s, it took its downlink for one of %.0f bytes a second", name, rate)
		}
	}
	v := watching(t, ann, bob)
	if v.lateAdverts(v.Run, gap); v.Stats().Download == 0 {
		t.Error("it did not notice a full downlink")
	}
}

// A link that passes all that was waiting in no time has stalled, as Wi-Fi does. It is not full.
func TestLateFramesThatComeAllAtOnceSetNoLimit(t *testing.T) {
	v := watching(t, ann, bob)
	if v.lateAdverts(v.Run, 0); v.Stats().Download != 0 {
		t.Errorf("it took its downlink for one of %.0f bytes a second", v.Stats().Download)
	}
}
