package link

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// recalledAfter has the origin, whose child is ann, go at three seconds. It comes back after an outage, in which something may happen.
func recalledAfter(outage time.Duration, meanwhile func(*testMesh)) *testMesh {
	w := introduced(Config{Upload: fast})
	w.dial(ann, mesh.Origin, tracker)
	w.run(time.Second)
	w.do(ann, func(l *Link) { l.Send(mesh.Origin, control(1)) })
	w.do(mesh.Origin, func(l *Link) { l.Send(ann, control(1)) })
	w.run(time.Second)
	w.links[mesh.Origin].Detach(w.now)
	w.run(outage)
	meanwhile(w)
	w.restart()
	w.diary = nil
	w.do(mesh.Origin, (*Link).Recall)
	return w
}

func TestAChildThatHasGivenTheOriginUpIsBackInOneAndAHalfRoundTrips(t *testing.T) {
	w := recalledAfter(2*time.Second, func(w *testMesh) {
		w.do(ann, func(l *Link) { l.Hangup(mesh.Origin) })
		w.dial(ann, mesh.Origin, tracker)
	})
	w.run(3*oneWay + ms)
	w.do(ann, func(l *Link) { l.Send(mesh.Origin, control(7)) })
	w.run(oneWay + ms)
	if w.count("5060 ann connected") != 1 || w.count("5081 origin 7") != 1 {
		t.Error(w.diary)
	}
}

func TestARecallTellsAChildThatTheOriginHasForgottenIt(t *testing.T) {
	w := recalledAfter(100*ms, func(*testMesh) {})
	w.want(t, "3160 ann closed; 3160 ann connected")
}

func TestNoChildIsRecalledAfterALongOutage(t *testing.T) {
	w := recalledAfter(RecallWait+time.Second, func(*testMesh) {})
	if w.run(time.Second); w.count("connected") > 0 {
		t.Error(w.diary)
	}
}
