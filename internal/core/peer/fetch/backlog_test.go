package fetch_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/downlink"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func TestTheOriginHearsOfNeedsSoonerInABacklog(t *testing.T) {
	for _, backlog := range []bool{false, true} {
		v := newViewer(t)
		v.add(mesh.Origin, plenty, 0)
		v.CatchingUp = backlog
		v.ageTo(0.7)
		v.round()
		v.wait(200 * time.Millisecond)
		v.round()
		if told := len(script.Heard[*wire.Needs](v.Scene, mesh.Origin)) > 0; told != backlog {
			t.Errorf("backlog=%t, and told again=%t", backlog, told)
		}
	}
}

func TestANarrowDownloadTriesForABacklogThatNeedsMostOfItButNotAll(t *testing.T) {
	for need, tries := range map[float64]bool{0.7: true, 0.95: false} {
		v := newViewer(t)
		v.CatchingUp = true
		v.add(ann, plenty, 5)
		v.add(bob, plenty, 5)
		v.Parents.Find(ann).Deliver()
		v.Parents.Find(bob).Deliver()
		v.wait(v.Clock.PlayTime(v.seg.Due) - v.Now - time.Second)
		v.Downlink = downlink.New(v.Now-time.Second, float64(v.Window.Slot(v.seg.Seq).Bytes(base))/need)
		v.Downlink.Open(v.show.Format)
		v.offer(ann, base)
		if asked := v.round()[ann]; (asked != 0) != tries {
			t.Errorf("it needed %.2f of the download, and asked for %b", need, asked)
		}
	}
}

func TestALimitOfTheDownloadIsNotForgottenWhileTheStreamIsAway(t *testing.T) {
	for _, away := range []bool{false, true} {
		v := newViewer(t)
		v.add(ann, plenty, 0)
		for i := range 30 { // a queue grows
			v.Now += 30 * time.Millisecond
			v.Downlink.Arrived(v.Now, mesh.Frame{Body: make([]byte, 2000)})
			v.Downlink.Delayed(v.Now, time.Duration(min(i, 6))*20*time.Millisecond, 0)
		}
		if v.Downlink.Rate() == 0 {
			t.Fatal("it found no limit")
		}
		v.Starved = away
		v.run(15*time.Second, func() { v.Downlink.Arrived(v.Now, mesh.Frame{}) })
		if known := v.Downlink.Rate() > 0; known != away {
			t.Errorf("away=%t, and the limit is known=%t", away, known)
		}
	}
}
