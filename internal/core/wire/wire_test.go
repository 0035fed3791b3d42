package wire_test

import (
	"bytes"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/future"
	"layermesh/internal/lab/script"
)

// encode returns a message as it travels, with a body if it needs one.
func encode(m script.Message) []byte {
	b := m.Append(nil)
	if _, ok := m.(*wire.Piece); ok {
		b = append(b, "base"...)
	}
	return b
}

func frame(m script.Message) mesh.Frame { return wire.Split(encode(m)) }

func wantBack(t *testing.T, f mesh.Frame, want script.Message) {
	t.Helper()
	if got, err := script.Decode(f); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("%x decodes as %+v (%v), want %+v", f.Head, got, err, want)
	}
}

var (
	lastRef  = wire.Ref{Seq: math.MaxUint32, Piece: stream.MaxPieces - 1}
	everyone = slices.Repeat([]mesh.Addr{math.MaxUint64}, wire.MaxContacts)

	// extremes has each message at its emptiest and its fullest.
	extremes = []script.Message{
		&wire.Piece{}, &wire.Advert{}, &wire.Request{}, &wire.Refusal{}, &wire.Subscribe{},
		&wire.Invite{}, &wire.Contacts{}, &wire.Hello{}, &wire.Introduction{},
		&wire.Advert{HasReport: true, HasGrant: true, Grant: wire.Grant{Turn: 255, Stripes: math.MaxUint16, Room: 255, Load: 1, Ages: wire.ByStripe{0: 1, stream.MaxStripes - 1: 255}}},
		&wire.Request{
			Patience: 127 * 16 * time.Millisecond,
			HasLanes: true, Lanes: wire.Lanes{Turn: 255, Stripes: math.MaxUint16, From: math.MaxUint32, Reach: wire.ByStripe{stream.MaxStripes - 1: 255}},
			Wants: []wire.Want{{Ref: lastRef, Cancel: true}},
		},
		&wire.Piece{Ref: lastRef, Sent: math.MaxUint16, Wait: 2032 * time.Millisecond},
		&wire.Advert{
			HasReport: true, Report: wire.Report{Upload: 1 << 31, Yield: 1, Aim: stream.MaxLayers},
			Holdings: slices.Repeat([]wire.Holding{{Seq: math.MaxUint32, Pieces: math.MaxUint64}}, wire.MaxHoldings),
		},
		&wire.Request{
			Aim: stream.MaxLayers, HasReceipt: true, Receipt: wire.Receipt{Sent: 1, Delay: time.Hour},
			Wants: slices.Repeat([]wire.Want{{Ref: lastRef, Priority: 255}}, wire.MaxWants),
		},
		&wire.Refusal{Refs: slices.Repeat([]wire.Ref{lastRef}, wire.MaxWants)},
		&wire.Subscribe{Stream: math.MaxUint64, Aim: stream.MaxLayers, Unfed: true, Needy: true, Beyond: math.MaxUint32},
		&wire.Contacts{Parents: everyone, Children: everyone},
		&wire.Hello{First: true, Seeded: true, Stranded: true, Parent: math.MaxUint64, Floor: wire.Ranks, State: mesh.OffAir, Layers: stream.MaxLayers, Room: 1},
		&wire.Introduction{Time: script.Start, ComeBack: time.Hour, OnPanel: true, Floor: wire.Ranks, Newest: stream.Mark{Seq: math.MaxUint32, Due: script.Start}, Contacts: everyone},
		&wire.Introduction{Contacts: everyone[3:], Where: wire.Whereabouts{Site: 1, Provider: math.MaxUint64, Mate: 3}}, &wire.Introduction{Where: wire.Whereabouts{Provider: 2}},
		&wire.Introduction{Jumped: 300, Contacts: everyone[1:]},
		&wire.Hello{First: true, Circle: wire.CircleOf(126), Follows: true}, &wire.Hello{Walled: true},
		&wire.Contacts{Far: everyone}, &wire.Badge{Tag: math.MaxUint32, Answer: true},
		&wire.Mate{}, &wire.Mate{Word: wire.Beat, Tag: 1, Shares: true, Lead: wire.Lead{Addr: 2, Since: 3, Fit: true, Count: 4, Layers: stream.MaxLayers, Had: 5}, Named: everyone[:wire.MaxNamed]},
		&wire.Credential{Key: [32]byte{1}, Signature: [64]byte{63: 2}},
		&wire.Needs{Holdings: []wire.Holding{{Seq: 7, Pieces: 0b110}, {Seq: math.MaxUint32, Pieces: math.MaxUint64}}},
		&wire.Panel{Key: [wire.PanelKeyLen]byte{0: 1, 15: 255}, Cutoff: wire.Ranks, Floor: wire.Ranks},
		&wire.Bulletin{Topic: stream.Topics - 1, Version: math.MaxUint64, Body: []byte("news"), Signature: [64]byte{63: 1}},
		&wire.Tally{Cutoff: wire.Ranks, Returns: []wire.Return{{Addr: math.MaxUint64, Source: 1, Floor: wire.Ranks, State: mesh.OffAir, Layers: stream.MaxLayers, Room: 1, Unreached: true}}},
		&wire.Subscribe{Posted: math.MaxUint32}, &wire.Hello{NoRoom: true, Posted: math.MaxUint32},
		&wire.Notice{At: script.Start, Newest: stream.Mark{Seq: math.MaxUint32, Due: script.Start}, Signature: [64]byte{0: 1, 63: 2}},
	}
)

func TestEveryMessageComesBackAsItWent(t *testing.T) {
	for _, m := range extremes {
		wantBack(t, frame(m), m)
	}
}

func TestAValueOutOfRangeIsMalformed(t *testing.T) {
	tooMany := append(slices.Clone(everyone), 1)
	for _, m := range []script.Message{
		&wire.Piece{Ref: wire.Ref{Piece: stream.MaxPieces}},
		&wire.Advert{HasReport: true, Report: wire.Report{Aim: stream.MaxLayers + 1}},
		&wire.Advert{Holdings: make([]wire.Holding, wire.MaxHoldings+1)},
		&wire.Request{Aim: stream.MaxLayers + 1},
		&wire.Request{Wants: make([]wire.Want, wire.MaxWants+1)},
		&wire.Request{Wants: []wire.Want{{Standby: true, Cancel: true}}},
		&wire.Refusal{Refs: make([]wire.Ref, wire.MaxWants+1)},
		&wire.Subscribe{Aim: stream.MaxLayers + 1},
		&wire.Contacts{Children: tooMany},
		&wire.Hello{State: mesh.OffAir + 1},
		&wire.Hello{Layers: stream.MaxLayers + 1},
		&wire.Introduction{Contacts: tooMany},
		&wire.Introduction{Contacts: everyone, Where: wire.Whereabouts{Site: 1}},
		&wire.Mate{Lead: wire.Lead{Layers: stream.MaxLayers + 1}},
		&wire.Mate{Named: tooMany[:wire.MaxNamed+1]},
		&wire.Introduction{Time: -time.Second},
	} {
		if _, err := script.Decode(frame(m)); err == nil {
			t.Errorf("%+v was accepted", m)
		}
	}
}

func TestAMessageOfFixedShapeMustBeExactlyThat(t *testing.T) {
	for _, m := range []script.Message{&wire.Subscribe{}, &wire.Invite{}, &wire.Hello{}, &wire.Introduction{}, &wire.Contacts{}, &wire.Notice{}} {
		b := m.Append(nil)
		wrong := [][]byte{append(bytes.Clone(b), 0), slices.Concat(b[:1], []byte{wire.Least - 1}, b[2:])}
		if kind := wire.Kind(b[0]); kind == wire.KindIntroduction || kind == wire.KindNotice {
			wrong = wrong[:1] // it names no version
		} else if kind == wire.KindHello {
			wrong = wrong[1:] // it may have more padding
		}
		for n := range b {
			wrong = append(wrong, b[:n])
		}
		for _, b := range wrong {
			if _, err := script.Decode(wire.Split(b)); err == nil {
				t.Errorf("%x was accepted", b)
			}
		}
	}
}

func TestNoIntroductionIsLongerThanAHello(t *testing.T) {
	if question, answer := frame(&wire.Hello{}), frame(&wire.Introduction{Contacts: everyone}); answer.Len() > question.Len() {
		t.Errorf("%d bytes draw %d", question.Len(), answer.Len())
	}
}

func TestRatesKeepThreeFiguresAndAreAlwaysFinite(t *testing.T) {
	travel := func(rate float64) float64 {
		var m wire.Invite
		if err := m.Decode(frame(&wire.Invite{Share: rate})); err != nil {
			t.Fatal(err)
		}
		return m.Share
	}
	for rate := 2.0; rate < 4e9; rate *= 1.01 {
		if got := travel(rate); math.Abs(got/rate-1) > 0.0003 {
			t.Fatalf("%g came back as %g", rate, got)
		}
	}
	for _, rate := range []float64{0, -1, math.Inf(-1), math.NaN()} {
		if got := travel(rate); got != 0 {
			t.Errorf("%g came back as %g", rate, got)
		}
	}
	if got := travel(math.Inf(1)); got < 4e9 || got > 1<<32 {
		t.Errorf("infinity came back as %g", got)
	}
}

func TestStampsSubtractAcrossTheirWrap(t *testing.T) {
	a, b := wire.StampAt(65_530*time.Millisecond), wire.StampAt(65_550*time.Millisecond)
	if b.Since(a) != 20*time.Millisecond || a.Since(b) != -20*time.Millisecond {
		t.Errorf("got %v and %v", b.Since(a), a.Since(b))
	}
}

func TestOnlyBlocksAreBulk(t *testing.T) {
	for _, m := range extremes {
		piece, _ := m.(*wire.Piece)
		if wire.Bulk(frame(m)) != (piece != nil && piece.Piece != stream.ManifestPiece) {
			t.Errorf("the verdict on %+v is wrong", m)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range extremes {
		f.Add(encode(m))
		f.Add(future.Message(encode(m)))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if m, err := script.Decode(wire.Split(b)); err == nil {
			wantBack(t, frame(m), m)
		}
	})
}
