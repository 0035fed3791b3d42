package transport

import (
	"testing"

	"layermesh/internal/mesh"
)

func TestAViewerIsToldWhenNoPathCanBeFound(t *testing.T) {
	hidden := sample
	hidden.Candidates = nil
	for name, c := range map[string]struct {
		local    Description
		answered bool
		want     Hindrance
	}{
		"the far end is silent":        {sample, false, Unhindered},
		"a firewall drops its packets": {sample, true, NoPath},
		"its browser names no address": {hidden, false, NoPath},
	} {
		t.Run(name, func(t *testing.T) {
			r, ann := newRig(t), Anonymous()
			r.visitor(ann)
			r.site.loop.Do(func(mesh.Time) { r.Dial(ann.addr, mesh.Tracker(0)) })
			r.last().Described(c.local, true)
			if c.answered {
				r.site.loop.Do(func(now mesh.Time) {
					r.signalled(now, mesh.Tracker(0), ann.addr, signal{sigAnswer, r.handshakes[ann.addr].session, sample, far})
				})
			}
			if r.after(fairHandshake + sweepEvery); r.Hindrance() != c.want {
				t.Errorf("it is told %q, want %q", r.Hindrance(), c.want)
			}
		})
	}
}

func TestAViewerThatIsKeptWaitingIsToldSoAndKeepsItsPlace(t *testing.T) {
	r := newRig(t)
	r.site.loop.Do(func(mesh.Time) {
		r.board.Close()
		for range 3 {
			r.Send(mesh.Tracker(0), mesh.Frame{Head: frame})
		}
	})
	socket := r.last()
	if r.after(lineTimeout + sweepEvery); r.Hindrance() != Crowded || socket.closed {
		t.Errorf("it is told %q; it gave up: %v", r.Hindrance(), socket.closed)
	}
	socket.Message(Control, append([]byte{msgChallenge}, make([]byte, challengeLen)...))
	if socket.Message(Control, frame); r.Hindrance() != Unhindered || len(socket.sent) != 2 {
		t.Errorf("it is told %q, and sent %d messages, not a proof and its latest Hello", r.Hindrance(), len(socket.sent))
	}
}
