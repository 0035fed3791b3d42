package tracker

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestOnlyASmallPanelThatSteersIsHeardBetweenItsReports(t *testing.T) {
	for name, c := range map[string]struct {
		viewers        int
		steers, prompt bool
	}{"small": {20, true, true}, "large": {200, true, false}, "a fixed ladder's": {20, false, false}} {
		t.Run(name, func(t *testing.T) {
			all := newGroupsCrowd(t, 2, 2)
			all.cfg.Steers = c.steers
			all.restart(0)
			all.restart(1)
			all.arrive(c.viewers, time.Second)
			all.run(20 * time.Second)
			seat := all.trackers[0].census.seats.find(script.Crowd)
			for was := seat.reported; seat.reported == was; {
				all.run(beat)
			}
			all.run(2 * beat)
			before := *seat
			all.hello(1, script.Crowd, wire.Hello{State: mesh.Playing, Means: wire.Means{Supply: 1600 * mesh.Kbps}})
			all.hello(1, script.Crowd, wire.Hello{State: mesh.Playing, Means: wire.Means{Supply: 800 * mesh.Kbps}}) // too soon
			prompted := all.answer.Prompt
			all.run(2 * beat)
			if heard := seat.means.Supply == 1600*mesh.Kbps; heard != c.prompt || prompted != c.prompt || seat.reported != before.reported || seat.layers != before.layers {
				t.Errorf("it was asked to be prompt: %v. At the other member its seat was %+v, and is %+v", prompted, before, *seat)
			}
		})
	}
}

func TestViewersCannotAllBeTheNewestByReportingTogether(t *testing.T) {
	all := newCrowd(t, 1)
	for i := range mesh.Addr(700) {
		all.hello(0, script.Crowd+i, wire.Hello{State: mesh.Playing})
	}
	newest := 0
	for _, v := range all.trackers[0].Voices(all.now) {
		if all.now-v.At <= 2*time.Second {
			newest++
		}
	}
	if newest < 250 || newest > 400 {
		t.Errorf("%d of 700 count as made in the last two seconds", newest)
	}
}
