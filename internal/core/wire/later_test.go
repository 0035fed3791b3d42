package wire_test

import (
	"bytes"
	"reflect"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/future"
	"layermesh/internal/lab/script"
)

func TestEveryMessageOfTheNextVersionReadsAsTodays(t *testing.T) {
	for _, m := range append([]script.Message{wire.KindDismiss}, extremes...) {
		today := frame(m)
		rider, next := wire.SplitPiggyback(wire.Split(future.Ridden(encode(m))))
		wantBack(t, next, m)
		if !wire.Unknown(rider) || wire.Unknown(next) || wire.Bulk(next) != wire.Bulk(today) || !bytes.Equal(next.Body, today.Body) {
			t.Errorf("%x, behind %x, is not handled as %x is", next, rider, today)
		}
	}
	for sent, read := range map[script.Message]interface{ Decode(mesh.Frame) error }{
		&wire.Badge{Tag: 7}: &wire.Badge{}, &wire.Mate{Word: wire.Beat}: &wire.Mate{}, &wire.Turn{Wait: wire.TurnUnit}: &wire.Turn{},
	} {
		if err := read.Decode(wire.Split(future.Message(encode(sent)))); err != nil || !reflect.DeepEqual(read, sent) {
			t.Errorf("%+v was read as %+v: %v", sent, read, err)
		}
	}
}

func TestAPiggybackAndBothItsMessagesMayHaveAdditions(t *testing.T) {
	advert, piece := &wire.Advert{Sent: 1}, &wire.Piece{Ref: lastRef}
	rider, rest := wire.SplitPiggyback(wire.Split(future.Message(append(wire.AppendPiggyback(nil, encode(advert)), encode(piece)...))))
	wantBack(t, rider, advert)
	if wantBack(t, rest, piece); string(rest.Body) != "base" {
		t.Errorf("the block is %q", rest.Body)
	}
}

func TestAMessageThatEndsWithinItsAdditionsIsMalformed(t *testing.T) {
	today := encode(&wire.Invite{})
	next := future.Message(today)
	for n := range len(next) - len(today) + 1 {
		if _, err := script.Decode(wire.Split(next[:n])); err == nil || len(wire.Plain(next[:n])) > 0 {
			t.Errorf("%x was accepted", next[:n])
		}
	}
}

// Otherwise a short Hello could draw a longer Introduction, at a tracker that knew its additions no better.
func TestAdditionsDoNotCountAsAHellosPadding(t *testing.T) {
	if _, err := script.Decode(wire.Split(future.Message(encode(&wire.Hello{}))[:wire.HelloLen])); err == nil {
		t.Error("it was accepted")
	}
}
