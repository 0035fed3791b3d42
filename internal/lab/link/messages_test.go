package link

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
)

func TestAFrameCountsForTheMessageThatCarriesIt(t *testing.T) {
	advert := new(wire.Advert).Append(nil)
	block := wire.Piece{Ref: wire.Ref{Piece: 1}}
	for want, f := range map[Purpose]mesh.Frame{
		Adverts:    {Head: advert},
		Slices:     {Head: block.Append(wire.AppendPiggyback(nil, advert)), Body: []byte{1}},
		Manifests:  {Head: new(wire.Piece).Append(nil), Body: []byte{1}},
		Requests:   {Head: new(wire.Request).Append(wire.AppendPiggyback(nil, advert))},
		Refusals:   {Head: new(wire.Refusal).Append(nil)},
		Membership: {Head: wire.KindDismiss.Append(nil)},
	} {
		if got := purposeOf(f); got != want {
			t.Errorf("one of the %v was counted among the %v", want, got)
		}
	}
}
