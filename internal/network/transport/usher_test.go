package transport

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/tracker"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
)

// withTracker gives the rig a real tracker, on a host with so much upload.
func (r *rig) withTracker(upload float64) *rig {
	r.site.loop.Do(func(now mesh.Time) {
		r.board.Serve(tracker.New(now, tracker.Config{Stream: r.site.link.Stream, Upload: upload}, r.board, node.Rand()))
	})
	return r
}

// arrive has a viewer say its first Hello, and returns its socket and the contacts that it was given.
func (r *rig) arrive(id Identity) (*pipe, []mesh.Addr) {
	p := r.visitor(id)
	p.Message(Control, (&wire.Hello{Stream: r.site.link.Stream.Tag(), Upload: 1e6, First: true, State: mesh.Joining}).Append(nil))
	var m wire.Introduction
	if len(p.sent) > 0 {
		_ = m.Decode(wire.Split(p.sent[0]))
	}
	p.sent = nil
	return p, m.Contacts
}

// page asks to be ushered under one key, and signs with another.
func (r *rig) page(named, signer Identity) *pipe {
	p := &pipe{}
	p.Events = r.board.Accept(p, here)
	signature := ed25519.Sign(signer.key, append([]byte(usherContext), p.sent[0]...))
	p.Message(Control, slices.Concat([]byte(usherContext), []byte(named.key.Public().(ed25519.PublicKey)), signature))
	return p
}

func (p *pipe) offerMany() {
	for range 3 * maxUshered {
		p.Message(Control, []byte(sample.SDP(true)))
	}
}

func TestAPeerAdoptsTheHandshakeThatItsPageWasUsheredThrough(t *testing.T) {
	r, ann, bob := newRig(t).withTracker(0), Anonymous(), Anonymous()
	parent, _ := r.arrive(bob)
	page := r.page(ann, ann)
	if page.offerMany(); len(parent.sent) != 1 {
		t.Fatalf("the one contact was sent %d offers", len(parent.sent))
	}
	from, s, _ := openEnvelope(parent.sent[0])
	for range 2 {
		parent.Message(Control, envelope(msgRelay, from, signal{kind: sigAnswer, session: s.session, Description: sample}))
	}

	viewer := otherProcess(t, gate{rig: r}, Resumed(ann.key.Seed()), "http://a")
	texts := slices.DeleteFunc(slices.Clone(page.sent), func(msg []byte) bool { return !isFrame(msg) })
	if len(texts) != 1 || !strings.HasSuffix(string(texts[0]), " "+sample.SDP(false)) {
		t.Fatalf("the page was sent %q", texts)
	}
	viewer.at(node.Now(), func() {
		viewer.Dial(viewer.Adopt(node.Now(), mesh.Tracker(0), strings.Fields(string(texts[0]))[1]), mesh.Tracker(0))
		viewer.Send(mesh.Tracker(0), mesh.Frame{Head: frame})
	})
	connection, socket := viewer.pipes[0], viewer.pipes[1]
	connection.Described(sample, true)
	for _, msg := range slices.DeleteFunc(page.sent, isFrame) {
		socket.Message(Control, msg)
	}
	for _, msg := range socket.sent {
		page.Message(Control, msg)
	}
	connection.Opened()
	connection.Message(Control, bob.prove(r.site.link.Stream, binding(sample, sample)))
	connection.Message(Control, frame)
	if viewer.frames != 1 || len(viewer.pipes) != 2 || len(parent.sent) != 1 || page.closed {
		t.Errorf("%d frames came, on %d pipes, after %d offers; the socket is closed: %v", viewer.frames, len(viewer.pipes), len(parent.sent), page.closed)
	}
}

func TestAPageIsIntroducedToNobodyAndIsNotKeptLong(t *testing.T) {
	r, ann := newRig(t).withTracker(0), Anonymous()
	page := r.page(ann, ann)
	if _, contacts := r.arrive(Anonymous()); page.closed || slices.Contains(contacts, ann.addr) {
		t.Errorf("closed %v; the next viewer was given %x", page.closed, contacts)
	}
	if r.after(lineTimeout); !page.closed {
		t.Error("a page whose peer never started still has its socket")
	}
}

func TestAPageReachesFewContactsAndInASurgeNone(t *testing.T) {
	for upload, want := range map[float64]int{0: maxUshered, 1e6: 0} {
		r, ann, offers := newRig(t).withTracker(upload), Anonymous(), 0
		var crowd []*pipe
		for range 300 {
			p, _ := r.arrive(Anonymous())
			crowd = append(crowd, p)
		}
		r.site.loop.Do(func(now mesh.Time) { // however long those took
			for i := range mesh.Addr(100) {
				r.board.machine.Receive(now, anonymousBit|i, wire.Split((&wire.Hello{Stream: r.site.link.Stream.Tag(), First: true}).Append(nil)))
				r.board.machine.Closed(now, anonymousBit|i)
			}
		})
		r.page(ann, ann).offerMany()
		for _, p := range crowd {
			offers += len(p.sent)
		}
		if offers > want || offers < want-1 { // one may be the origin
			t.Errorf("with an upload of %v, %d offers were passed on, want %d", upload, offers, want)
		}
	}
}

func TestAPageIsUsheredOnlyInItsOwnNameAndAtAnOpenBroadcast(t *testing.T) {
	r, ann, bob := newRig(t).withTracker(0), Anonymous(), Anonymous()
	real := r.visitor(ann)
	if fake := r.page(ann, bob); !fake.closed || real.closed {
		t.Errorf("closed: the impostor's socket %v, the owner's %v", fake.closed, real.closed)
	}
	page := r.page(bob, bob)
	if page.Message(Control, ann.prove(r.site.link.Stream, page.sent[0][2:])); !page.closed {
		t.Error("a socket has changed its address")
	}
	if !newGate(t).page(ann, ann).closed {
		t.Error("a page with no ticket was let in")
	}
}

func FuzzUshering(f *testing.F) {
	f.Add([]byte(sample.SDP(true)), "800000000000000100000002")
	f.Add([]byte(usherContext+strings.Repeat("k", 96)), "")
	f.Fuzz(func(t *testing.T, msg []byte, token string) {
		r, ann := newRig(t).withTracker(0), Anonymous()
		parent, _ := r.arrive(Anonymous())
		r.board.Accept(&pipe{}, here).Message(Control, msg)
		page := r.page(ann, ann)
		page.Message(Control, msg)
		page.Message(Control, msg)
		for _, sent := range parent.sent {
			if from, s, ok := openEnvelope(sent); !ok || from != ann.addr || s.kind != sigOffer {
				t.Errorf("the contact was sent %x", sent)
			}
		}
		r.at(node.Now(), func() { r.Adopt(node.Now(), mesh.Tracker(0), token) })
	})
}
