package visit_test

import (
	"cmp"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/clock"
	"layermesh/internal/core/peer/parents"
	"layermesh/internal/core/peer/timetable"
	"layermesh/internal/core/peer/visit"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// inASurge runs a newcomer for a minute. Its first tracker is slow by some time, and so are all but some of its eight parents.
func inASurge(slow time.Duration, right int) (wrongBy time.Duration, hellos int) {
	var c clock.Clock
	c.SetSegment(s)
	family := parents.New()
	for i := range 8 {
		family.Add(script.Start, script.Crowd+mesh.Addr(i), 0)
	}
	client := visit.NewClient(script.Start, 3, 0, &c, timetable.New(script.Start, &c), family, script.Rand(1, 2))
	now, first := script.Start, mesh.Addr(0)
	for ; now < script.Start+time.Minute; now += s / 10 {
		if to, m, send := client.Poll(now, visit.Viewer{}); send {
			answer := wire.Introduction{Nonce: m.Nonce, Time: now, ComeBack: 5 * time.Minute, Busy: true}
			if first = cmp.Or(first, to); to == first {
				answer.Time -= slow
			}
			client.Answer(now, to, &answer)
			hellos++
		}
		client.Answer(now, 0, &wire.Introduction{Newest: stream.Mark{Seq: 1, Due: now + 8*s}}) // so that the feed is known to be running
		for i, q := range family.All() {
			own := time.Duration(i) * 7 * s // each stamps by a clock of its own
			report := wire.Report{Upload: 1, Ahead: wire.StampAt(own)}
			if i >= right {
				report.Ahead -= wire.StampAt(slow)
			}
			q.Hear(now)
			q.Advertised(now, &wire.Advert{Sent: wire.StampAt(now - own), HasReport: true, Report: report})
		}
	}
	return max(now-c.Latest(now), c.Earliest(now)-now, c.Latest(now)-now).Abs(), hellos
}

func TestANewcomerInASurgeIsNotLeftWithOneWrongTrackersTime(t *testing.T) {
	for _, slow := range []time.Duration{s, s / 4, -s} {
		for _, right := range []int{2, 8} {
			if wrongBy, _ := inASurge(slow, right); wrongBy > clock.LeastJump {
				t.Errorf("with a tracker %v slow and %d parents right, its time is still %v out", slow, right, wrongBy)
			}
		}
	}
}

func TestANewcomerInASurgeAsksOnceUnlessItsParentsDisagree(t *testing.T) {
	if _, hellos := inASurge(0, 8); hellos != 1 {
		t.Errorf("with every parent agreeing, it sent %d Hellos", hellos)
	}
	if _, hellos := inASurge(s, 1); hellos != 1 {
		t.Errorf("on one parent's word, it sent %d Hellos", hellos)
	}
}
