package transport

import (
	"bytes"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/future"
)

func TestANeighbourOfTheNextVersionIsTakenAndItsKindsArePassedOver(t *testing.T) {
	r, ann := newRig(t), Anonymous()
	p := r.offered(ann.addr)
	p.Message(Control, future.Message(ann.prove(r.site.link.Stream, binding(sample, sample))))
	p.sent = nil
	p.Message(Control, []byte{future.TransportKind})
	p.Message(Bulk, []byte{future.TransportKind})
	p.Message(Control, frame)
	if p.closed || r.frames != 1 || len(p.sent) > 0 {
		t.Errorf("the machine got %d frames, and the pipe is %+v", r.frames, p)
	}
	if p.Message(Control, future.Message([]byte{msgBye})); len(r.closed) != 1 {
		t.Error("its goodbye was not understood")
	}
}

func TestUnknownKindsDoNotKeepAStrangersConnection(t *testing.T) {
	r := newRig(t)
	p := r.neighbour(Anonymous())
	p.Message(Control, []byte{future.Kind})
	p.Message(Control, []byte{future.TransportKind})
	if r.after(strangerTimeout + sweepEvery); !p.closed {
		t.Error("it is still open")
	}
}

func TestATrackerTakesAnyVersionFromItsLeastAndTellsAnEarlierOneWhy(t *testing.T) {
	for version, answer := range map[byte]byte{wire.Least - 1: msgOutdated, wire.Version: msgPong, wire.Version + 1: msgPong} {
		r, p, ann := newRig(t), &pipe{}, Anonymous()
		p.Events = r.board.Accept(p, here)
		proof := future.Message(ann.prove(r.site.link.Stream, p.sent[0][2:]))
		proof[len(proof)-proofLen] = version
		p.Message(Control, proof)
		p.Message(Control, []byte{future.Kind})
		p.Message(Control, future.Message(append([]byte{msgPing}, make([]byte, pingLen-1)...)))
		if len(p.sent) != 2 || p.sent[1][0] != answer || p.closed != (answer == msgOutdated) || r.frames > 0 {
			t.Errorf("version %d left the socket as %+v", version, p)
		}
	}
}

// A native viewer answers a Challenge before it has seen it, so its proof cannot depend on the tracker's version.
func TestAViewerGivesATrackerOfTheNextVersionTheSameProof(t *testing.T) {
	r := newRig(t)
	var proofs [][]byte
	for _, msg := range [][]byte{challenge(wire.Version), future.Message(challenge(wire.Version))} {
		r.site.loop.Do(func(mesh.Time) {
			r.board.Close()
			r.Send(mesh.Tracker(0), mesh.Frame{Head: frame})
		})
		socket := r.last()
		if socket.Message(Control, msg); socket.closed || len(socket.sent) == 0 {
			t.Fatalf("it left the socket as %+v", socket)
		}
		proofs = append(proofs, socket.sent[0])
		socket.Closed()
	}
	if !bytes.Equal(proofs[0], proofs[1]) {
		t.Errorf("it proved itself with %x", proofs)
	}
}
