package peer_test

// Parents that serve good blocks, and withhold the manifests that they offer.

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/known"
	"layermesh/internal/lab/script"
)

func crowd(n mesh.Addr) (addrs []mesh.Addr) {
	for i := range n {
		addrs = append(addrs, script.Crowd+i)
	}
	return addrs
}

func blocksOnly(seg stream.Segment, piece int) []byte {
	if piece == stream.ManifestPiece {
		return nil
	}
	return seg.Pieces[piece]
}

// tease lets a tenth of a second pass, and has a parent offer a manifest that is yet to be made.
func (v *viewer) tease(from mesh.Addr) {
	v.run(100 * time.Millisecond)
	next := wire.Holding{Seq: v.live().Seq + 1, Pieces: stream.Only(stream.ManifestPiece)}
	v.Say(from, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{next}})
}

// refuseManifests has a parent refuse each after a wait. The result must be called as time passes.
func (v *viewer) refuseManifests(from mesh.Addr, wait time.Duration) (catchUp func()) {
	var owed []wire.Ref
	var due []mesh.Time
	v.parent(from).serve = blocksOnly
	v.Hear = func(f script.Sent) {
		if m, ok := f.Message().(*wire.Request); ok && f.To == from {
			for _, w := range m.Wants {
				if w.Piece == stream.ManifestPiece {
					owed, due = append(owed, w.Ref), append(due, v.Now+wait)
				}
			}
		}
		v.answer(f)
	}
	return func() {
		for ; len(due) > 0 && due[0] <= v.Now; owed, due = owed[1:], due[1:] {
			v.Say(from, &wire.Refusal{Refs: owed[:1]})
		}
	}
}

func TestOneParentThatWithholdsManifestsCostsNoPictureAndGetsNobodyBarred(t *testing.T) {
	for name, trick := range map[string]func(*viewer) func(){
		"silent":         func(*viewer) func() { return func() {} },
		"sending junk":   func(v *viewer) func() { return func() { v.GiveAs(eve, wire.Ref{Seq: 1}, []byte{0}) } },
		"slow to refuse": func(v *viewer) func() { return v.refuseManifests(eve, 900*time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			v := watching(t, ann, bob, cat, dan, eve)
			v.parent(eve).serve = blocksOnly
			play, upload := trick(v), v.Stats().Upload
			for tenths := range 600 {
				v.tease(eve)
				if play(); tenths >= 40 && v.Bars(v.Now, script.Crowd) {
					t.Fatalf("a stranger was barred after %d tenths of a second", tenths)
				}
			}
			if v.wantUnbroken(); v.Stats().Upload < upload {
				t.Errorf("its upload fell from %.0f to %.0f", upload, v.Stats().Upload)
			}
		})
	}
}

func TestAViewerWithAParentTooManyDropsOneThatWithholdsManifestsThoughItsShareIsTheLargest(t *testing.T) {
	v := newViewer(t, eve, ann)
	v.parent(eve).report = func(r *wire.Report) { r.Upload, r.Share = 1.5*r.Upload, 2*r.Share }
	v.join(10).run(20 * time.Second)
	v.parent(eve).holds = func(stream.Segment) stream.Set { return everything &^ stream.Only(stream.ManifestPiece) }
	catchUp := v.refuseManifests(eve, 0)
	for i, q := range newViewer(t, crowd(8)...).parents {
		q.report = func(r *wire.Report) { r.Upload *= float64(2 + i) } // each is the quickest yet, and so is tried
		v.parents = append(v.parents, q)
		v.Say(q.addr, &wire.Invite{Stream: v.show.Tag(), Share: 1e6})
		v.tease(eve)
		v.run(200 * time.Millisecond)
		catchUp()
		v.run(2 * time.Second)
	}
	if !v.Told(eve, wire.KindUnsubscribe) {
		t.Errorf("eve is still among the viewer's %d parents", v.Stats().Parents)
	}
}

func TestAParentThatRefusesManifestsIsNotAskedAgainWhileAnotherHasThem(t *testing.T) {
	v := watching(t, ann, eve)
	v.parent(ann).report = func(r *wire.Report) { r.Upload /= 10 } // so eve seems the quicker
	catchUp, asked := v.refuseManifests(eve, 0), 0
	v.parent(eve).serve = func(seg stream.Segment, piece int) []byte {
		if piece == stream.ManifestPiece {
			asked++
		}
		return blocksOnly(seg, piece)
	}
	for range 400 {
		v.run(50 * time.Millisecond)
		catchUp()
	}
	if v.wantUnbroken(); asked > 4 {
		t.Errorf("eve was asked for %d manifests in 20 s", asked)
	}
}

func TestAManifestThatIsWithheldIsNextAskedOfTheParentThatSentTheLast(t *testing.T) {
	v := watching(t, crowd(7)...)
	v.parents[0].report = func(r *wire.Report) { r.Upload /= 10 } // so the others seem the quicker
	for _, q := range v.parents[1:] {
		q.serve = blocksOnly
	}
	v.run(10 * time.Second)
	v.wipe()
	v.run(30 * time.Second)
	inVain := map[uint32]int{}
	for _, q := range v.parents[1:] {
		for _, m := range script.Heard[*wire.Request](v.Scene, q.addr) {
			for _, w := range m.Wants {
				if w.Piece == stream.ManifestPiece {
					if inVain[w.Seq]++; inVain[w.Seq] > 1 {
						t.Fatalf("the manifest of segment %d was twice asked for in vain", w.Seq)
					}
				}
			}
		}
	}
}

func TestAParentDroppedForWithholdingManifestsIsNotSoonDialledAgain(t *testing.T) {
	v := watching(t, crowd(8)...)
	for _, q := range v.parents {
		q.serve = blocksOnly
	}
	v.wipe()
	v.run(15 * time.Second)
	dropped := map[mesh.Addr]bool{}
	for _, f := range v.Sent {
		switch wire.KindOf(f.Frame) {
		case wire.KindUnsubscribe:
			dropped[f.To] = true
		case wire.KindSubscribe:
			if dropped[f.To] {
				t.Fatalf("it went back to %d", f.To)
			}
		}
	}
	if len(dropped) == 0 {
		t.Error("it dropped nobody")
	}
}

// They all turn at once, so only a tracker can show that the viewer's uplink is not to blame.
func TestHowOftenAViewerWhoseParentsAllWithholdManifestsLosesASegment(t *testing.T) {
	if (known.Rate{Bug: "test-7", Symptom: `it played [1-3]+(0[1-3]*){1,4}\b`, Failed: 7, Of: 60, Few: 2}).Holds(t) {
		return
	}
	for phase := range time.Duration(100) {
		v := watching(t, crowd(8)...)
		v.run(phase * 300 * time.Millisecond)
		for _, q := range v.parents {
			q.serve = blocksOnly
		}
		v.parents = slices.Concat(newViewer(t, ann, bob).parents, v.parents)
		v.run(30 * time.Second)
		if v.wantLately("3"); bytes.Contains(v.picture, []byte("0")) {
			t.Fatalf("in phase %d it played %s", phase, v.picture)
		}
	}
}
