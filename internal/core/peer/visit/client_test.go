package visit_test

import (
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

// newcomer is a client whose tracker answers at once, and always names the same segment.
type newcomer struct {
	*visit.Client
	now     mesh.Time
	clock   clock.Clock
	parents *parents.Table
}

func arrive() *newcomer {
	n := &newcomer{now: script.Start, parents: parents.New()}
	n.Client = visit.NewClient(n.now, 1, &n.clock, timetable.New(n.now, &n.clock), n.parents, script.Rand(1, 2))
	return n
}

// run lets time pass, and returns the Hellos sent.
func (n *newcomer) run(d time.Duration, v visit.Viewer) (sent []wire.Hello) {
	for end := n.now + d; n.now < end; n.now += s / 10 {
		for _, q := range n.parents.All() {
			q.Hear(n.now)
		}
		if to, m, send := n.Poll(n.now, v); send {
			sent = append(sent, m)
			n.Answer(n.now, to, &wire.Introduction{Nonce: m.Nonce, Time: n.now, ComeBack: time.Minute, Newest: stream.Mark{Seq: 1, Due: script.Start + 8*s}})
		}
	}
	return sent
}

func TestANewcomerAsksOnceAndThenAgainIfNoManifestComes(t *testing.T) {
	n := arrive()
	if sent := n.run(6*s, visit.Viewer{}); len(sent) != 1 || !sent[0].First || !n.clock.Known() || n.Introduced() != script.Start {
		t.Fatalf("at first it sent %+v", sent)
	}
	if sent := n.run(3*s, visit.Viewer{}); len(sent) == 0 || sent[0].First {
		t.Errorf("with no manifest, it sent %+v", sent)
	}
}

func TestALonelyViewerSaysWhetherItIsStrandedAndVouchesOnlyForAViewerThatServesIt(t *testing.T) {
	n := arrive()
	n.run(2*s, visit.Viewer{})
	if m := n.run(2*s, visit.Viewer{Lonely: true})[0]; !m.Stranded || m.Seeded || m.Parent != 0 {
		t.Errorf("with nobody, it sent %+v", m)
	}
	for _, addr := range []mesh.Addr{mesh.Origin, script.Ann, script.Bob} {
		q := n.parents.At(n.parents.Add(n.now, addr, mesh.Tracker(0)))
		if q.Advertised(n.now, &wire.Advert{}); addr != script.Bob {
			q.Deliver()
		}
	}
	if m := n.run(5*s, visit.Viewer{Lonely: true})[0]; m.Stranded || !m.Seeded || m.Parent != script.Ann {
		t.Errorf("with three parents, it sent %+v", m)
	}
}
