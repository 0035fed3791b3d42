package transport

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func TestAViewerIsToldWhenNoPathCanBeFound(t *testing.T) {
	hidden := sample
	hidden.Candidates = nil
	for name, c := range map[string]struct {
		local    Description
		answered bool
		want     Diagnosis
	}{
		"the far end is silent":        {sample, false, NoProblem},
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
			if r.after(fairHandshake + sweepEvery); r.Diagnosis() != c.want {
				t.Errorf("it is told %q, want %q", r.Diagnosis(), c.want)
			}
		})
	}
}

type dataChannel struct{ pipe }

func (*dataChannel) IsDirect() bool { return true }

func TestAViewerWhoseUDPReachesATrackerIsNotToldThatItIsBlockedByAStrangerWhoNeverConnects(t *testing.T) {
	r, ann := newRig(t), Anonymous()
	r.visitor(ann)
	r.site.loop.Do(func(now mesh.Time) {
		r.Dial(ann.addr, mesh.Tracker(0))
		r.lines[0].pipe, r.lines[0].ready, r.lines[0].asked = &dataChannel{}, true, now
	})
	r.last().Described(sample, true)
	r.site.loop.Do(func(now mesh.Time) {
		r.signalled(now, mesh.Tracker(0), ann.addr, signal{sigAnswer, r.handshakes[ann.addr].session, sample, far})
	})
	if r.after(fairHandshake + sweepEvery); r.Diagnosis() != NoProblem {
		t.Errorf("it is told %q", r.Diagnosis())
	}
}

func challenge(version byte) []byte {
	return append([]byte{msgChallenge, version}, make([]byte, challengeLen-1)...)
}

func TestAViewerIsToldThatItsTrackerIsOfAnotherVersion(t *testing.T) {
	for name, c := range map[string]struct {
		challenge []byte
		want      Diagnosis
	}{
		"one that needs a later viewer": {[]byte{msgOutdated}, NewerTracker},
		"the last":                      {challenge(wire.Least - 1), OlderTracker},
		"release 0.1, which names none": {challenge(wire.Version)[:challengeLen], OlderTracker},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.site.loop.Do(func(mesh.Time) { r.board.Close() })
			visit := func() *pipe {
				r.site.loop.Do(func(mesh.Time) { r.Send(mesh.Tracker(0), mesh.Frame{Head: frame}) })
				return r.last()
			}
			socket := visit()
			if socket.Message(Control, c.challenge); r.Diagnosis() != c.want || !socket.closed || len(socket.sent) > 0 {
				t.Fatalf("it is told %q, and left the socket as %+v", r.Diagnosis(), socket)
			}
			visit()
			if r.after(turnTimeout + sweepEvery); r.Diagnosis() != c.want {
				t.Errorf("after a visit that went unanswered, it is told %q", r.Diagnosis())
			}
			socket = visit()
			socket.Message(Control, challenge(wire.Version))
			if socket.Message(Control, frame); r.Diagnosis() != NoProblem {
				t.Errorf("once the versions agree, it is told %q", r.Diagnosis())
			}
		})
	}
}

func TestAViewerThatIsKeptWaitingBlamesNothingAndKeepsItsPlace(t *testing.T) {
	r := newRig(t)
	r.site.loop.Do(func(mesh.Time) {
		r.board.Close()
		for range 3 {
			r.Send(mesh.Tracker(0), mesh.Frame{Head: frame})
		}
	})
	socket := r.last()
	if r.after(lineTimeout + sweepEvery); r.Diagnosis() != NoProblem || socket.closed {
		t.Errorf("it is told %q; it gave up: %v", r.Diagnosis(), socket.closed)
	}
	socket.Message(Control, challenge(wire.Version))
	if socket.Message(Control, frame); r.Diagnosis() != NoProblem || len(socket.sent) != 2 {
		t.Errorf("it is told %q, and sent %d messages, not a proof and its latest Hello", r.Diagnosis(), len(socket.sent))
	}
}
