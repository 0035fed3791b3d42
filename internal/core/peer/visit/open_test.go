package visit_test

import (
	"testing"
	"time"

	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

func TestANewcomerInASurgeIsNotLeftWithOneWrongTrackersTime(t *testing.T) {
	if known.Bug(t, "lim-17", `its time is still`) {
		return
	}
	var c clock.Clock
	client := visit.NewClient(script.Start, 3, 0, &c, timetable.New(script.Start, &c), parents.New(), script.Rand(1, 2))
	now, slow := script.Start, s
	for ; now < script.Start+time.Minute; now += s / 10 {
		if to, m, send := client.Poll(now, visit.Viewer{}); send {
			client.Answer(now, to, &wire.Introduction{Nonce: m.Nonce, Time: now - slow, ComeBack: 5 * time.Minute, Busy: true})
			slow = 0
		}
		client.Answer(now, 0, &wire.Introduction{Newest: stream.Mark{Seq: 1, Due: now + 8*s}}) // so that the feed is known to be running
	}
	if behind := now - c.Latest(now); behind > clock.LeastJump {
		t.Errorf("after a minute, its time is still %v behind", behind)
	}
}
