package peer_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/future"
)

// amongLater hands a machine every frame as the next version would have sent it, with that version's news.
type amongLater struct{ mesh.Machine }

func (m amongLater) Receive(now mesh.Time, from mesh.Addr, f mesh.Frame) {
	if from.IsTracker() {
		f.Head = future.Message(f.Head)
	} else {
		f.Head = future.Ridden(f.Head)
	}
	m.Machine.Receive(now, from, wire.Split(slices.Concat(f.Head, f.Body)))
	for _, news := range future.News() {
		m.Machine.Receive(now, from, wire.Split(news))
	}
}

func TestAViewerPlaysAndServesAmongThoseOfTheNextVersion(t *testing.T) {
	v := newViewer(t, ann, bob)
	v.Machine = amongLater{v.Machine}
	v.join(10).run(20 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
	v.Say(eve, v.show.Subscribe(0))
	if !v.Told(eve, wire.KindAdvert) || v.shuns(ann) || v.shuns(bob) {
		t.Error("it did not take a child, or shuns a parent")
	}
}

func TestWhatIsPassedOverDrawsNoAnswer(t *testing.T) {
	v := watching(t, ann)
	v.Wipe()
	for range 5000 {
		for _, news := range append(future.Kinds(), (&wire.Mate{Word: wire.Beat + 1}).Append(nil)) {
			v.Deliver(eve, wire.Split(news))
		}
	}
	if len(v.Sent) > 0 || v.HungUp(eve) {
		t.Errorf("it sent %d frames, or hung up", len(v.Sent))
	}
}

func TestAManifestOfALaterVersionIsHeldAgainstItsSenderOnlyIfItIsForged(t *testing.T) {
	for _, genuine := range []bool{true, false} {
		v := watching(t, ann, eve)
		next := v.show.Segment(v.live().Seq + 1)
		raw := append([]byte{200}, next.Raw[1:]...)
		if signed := raw[:len(raw)-ed25519.SignatureSize]; genuine {
			copy(raw[len(signed):], ed25519.Sign(v.show.PrivateKey(), append([]byte("layermesh manifest\x00"), signed...)))
		}
		if m, err := v.show.Open(raw); m != nil || (err == stream.ErrLater) != genuine {
			t.Errorf("it opens as %v: %v", m, err)
		}
		v.GiveAs(eve, wire.Ref{Seq: next.Seq}, raw)
		if v.shuns(eve) == genuine {
			t.Errorf("genuine: %v; its sender is shunned: %[1]v", genuine)
		}
	}
}
