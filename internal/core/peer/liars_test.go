package peer_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

func corrupt(data []byte) []byte {
	data = bytes.Clone(data)
	data[len(data)-1] ^= 1
	return data
}

func TestABadBlockIsTracedToItsSenderAndFetchedElsewhere(t *testing.T) {
	v := watching(t, ann, eve)
	v.parent(eve).serve = func(seg stream.Segment, piece int) []byte {
		if piece == stream.ManifestPiece {
			return seg.Raw
		}
		return corrupt(seg.Pieces[piece])
	}
	v.run(20 * time.Second)
	v.wantLately("333333333333")
	if !v.shuns(eve) || v.shuns(ann) {
		t.Error("eve should be shunned, and ann not")
	}
}

func TestABadBlockIsNeitherAdvertisedNorServed(t *testing.T) {
	v := watching(t, ann, eve)
	seg := v.lacking(func(stream.Segment) stream.Set { return stream.Only(1) })
	v.run(4 * time.Second)
	v.Say(cat, v.show.Subscribe(0))
	v.GiveAs(eve, wire.Ref{Seq: seg.Seq, Piece: 1}, corrupt(seg.Pieces[1]))
	v.run(time.Second)
	v.Say(cat, script.Ask(seg.Seq, 0, 1, 2))
	v.run(time.Second)
	if told, sent := v.Advertised(cat, seg.Seq), v.Blocks(cat); told.Has(1) || !told.Has(2) || len(sent) != 1 || sent[0].Piece != 2 {
		t.Errorf("cat was told of %b, and sent %v", told, sent)
	}
}

func TestABlockThatComesBeforeItsManifestIsNotKept(t *testing.T) {
	v := watching(t, ann, eve)
	seg := v.lacking(func(stream.Segment) stream.Set { return stream.Only(1) })
	v.GiveAs(eve, wire.Ref{Seq: seg.Seq, Piece: 1}, corrupt(seg.Pieces[1]))
	v.runUntil(seg.Due)
	v.wantLately("330")
}

func TestAFalseManifestGetsItsSenderShunned(t *testing.T) {
	for name, raw := range map[string]func(seq uint32) []byte{
		"tampered with":        func(seq uint32) []byte { return corrupt(script.Final().Segment(seq).Raw) },
		"of another key":       func(seq uint32) []byte { return script.NewBroadcast("eve", "final").Segment(seq).Raw },
		"of another broadcast": func(seq uint32) []byte { return script.NewBroadcast("the club", "semi").Segment(seq).Raw },
		"of another segment":   func(seq uint32) []byte { return script.Final().Segment(seq - 10).Raw },
	} {
		t.Run(name, func(t *testing.T) {
			v := watching(t, ann, eve)
			next := v.live().Seq + 1
			v.GiveAs(eve, wire.Ref{Seq: next}, raw(next))
			v.run(10 * time.Second)
			v.wantLately("333333333333")
			if !v.shuns(eve) {
				t.Error("eve is still welcome")
			}
		})
	}
}

func TestAMalformedFrameGetsItsSenderShunned(t *testing.T) {
	for _, head := range [][]byte{{}, {0}, {byte(wire.KindAdvert) | 0x40, 9, 0}, {byte(wire.KindAdvert)}, {byte(wire.KindRefusal)}, (&wire.Subscribe{Stream: 1}).Append(nil)} {
		v := watching(t, ann, eve)
		v.Deliver(eve, mesh.Frame{Head: head})
		if !v.shuns(eve) {
			t.Errorf("eve is still welcome after sending %x", head)
		}
	}
}

func TestAParentThatAdvertisesButNeverServesCostsNoPicture(t *testing.T) {
	v := newViewer(t, eve, ann, bob)
	v.parent(eve).serve = func(stream.Segment, int) []byte { return nil }
	v.parent(eve).report = func(r *wire.Report) { r.Upload, r.Share = 1e9, 1e9 }
	v.join(10).run(20 * time.Second)
	v.wantLately("333")
	v.wantUnbroken()
	if !v.shuns(eve) {
		t.Error("eve is still welcome")
	}
}

func TestAdvertsOfTheFutureMoveNothing(t *testing.T) {
	v := watching(t, ann, eve)
	for range 20 {
		live := v.live().Seq
		v.Say(eve, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{{Seq: live + 3, Pieces: everything}, {Seq: live + 1e6, Pieces: everything}}})
		v.run(time.Second)
	}
	v.wantUnbroken()
}

func TestOneParentInFourCannotMoveTheTide(t *testing.T) {
	for _, lie := range []float64{2, 4e9} {
		v := watching(t, ann, bob, cat, eve)
		before := v.Stats().Tide
		v.parent(eve).report = func(r *wire.Report) { r.Supply, r.Yield, r.Lateness = lie, lie/1e5, 2/lie }
		v.run(10 * time.Second)
		if after := v.Stats().Tide; after != before {
			t.Errorf("a report of %g moved the tide from %.0f to %.0f", lie, before, after)
		}
	}
}

func TestABoastThatEveryoneRepeatsIsNotBelieved(t *testing.T) {
	v := watching(t, ann, bob, cat, dan)
	before := v.Stats().Supply
	for _, q := range v.parents {
		q.report = func(r *wire.Report) { r.Supply *= 1000 }
	}
	v.run(5 * time.Second)
	if after := v.Stats().Supply; after > 10*before {
		t.Errorf("the supply went from %.0f to %.0f", before, after)
	}
}

func TestAnIntroductionMustComeFromATrackerAndEchoTheNonce(t *testing.T) {
	v := newViewer(t, ann)
	v.Hear = nil
	v.join(10).Run(0)
	nonce := script.Heard[*wire.Hello](v.Scene, mesh.Tracker(0))[0].Nonce
	v.Say(mesh.Tracker(0), &wire.Introduction{Nonce: nonce + 1, Time: v.Now + time.Hour, Contacts: []mesh.Addr{eve}})
	v.Say(eve, &wire.Introduction{Nonce: nonce, Time: v.Now + time.Hour, Contacts: []mesh.Addr{eve}})
	if v.Run(time.Second); len(v.Dialled) > 0 {
		t.Errorf("the viewer dialled %v", v.Dialled)
	}
}

func TestTwoParentsCannotMakeAViewerSkipWhatIsYetToBeMade(t *testing.T) {
	v := watching(t, crowd(12)...)
	v.offAir = v.Now
	v.run(2 * time.Second)
	made := v.live().Seq
	liars := slices.DeleteFunc(slices.Clone(v.parents), func(q *parent) bool { return !q.subscribed })[:2]
	for range 200 {
		for k, q := range liars {
			unmade := wire.Holding{Seq: max(made, v.last) + 1 + uint32(k), Pieces: stream.Only(stream.ManifestPiece)}
			v.Say(q.addr, &wire.Advert{Sent: wire.StampAt(v.Now), Holdings: []wire.Holding{unmade}})
		}
		v.run(200 * time.Millisecond)
	}
	if v.last != made {
		t.Errorf("it skipped %d segments", v.last-made)
	}
}

// Five of its seven contacts say that there is no room.
func TestLiarsWhoAreMostOfItsParentsCannotQueueAViewerOrHoldItAtTheBase(t *testing.T) {
	for seed := range uint64(100) {
		v := newViewer(t, crowd(7)...)
		*v.Rand = *script.Rand(seed, 2)
		for _, q := range v.parents[:5] {
			q.report = func(r *wire.Report) { r.Supply, r.Share = r.Supply/16, r.Share/16 }
		}
		if v.join(0.5).run(time.Minute); len(v.picture) < 50 || v.picture[len(v.picture)-1] < '2' {
			t.Errorf("on seed %d it played %q, and says %v", seed, v.picture, v.reason)
		}
	}
}
