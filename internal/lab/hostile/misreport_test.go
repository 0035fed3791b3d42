package hostile

import (
	"reflect"
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// framesOut counts the frames that leave, piggybacks apart.
type framesOut struct {
	*script.Scene
	n int
}

func (o *framesOut) Send(to mesh.Addr, f mesh.Frame) { o.n++; o.Scene.Send(to, f) }

func TestLiarsFalsifyEveryReportOfTheMeshAloneOrRiding(t *testing.T) {
	honest := wire.Advert{HasReport: true, Report: wire.Report{Upload: 1 << 20, Share: 1 << 15, Supply: 1 << 18, Yield: 0.875, Aim: 3}, Holdings: []wire.Holding{{Seq: 7, Pieces: 6}}}
	piece := wire.Piece{Ref: wire.Ref{Seq: 7, Piece: 1}}
	for _, c := range []struct {
		said   float64
		layers int
		room   float64
	}{{leastSaid, 1, 0}, {mostSaid, stream.MaxLayers, 1}} {
		net := &framesOut{Scene: script.NewScene(t)}
		out := &bundler{Network: net}
		liar := unbundler{&misreporter{&host{Network: out}, c.said, c.layers}, out}
		liar.Send(script.Ann, mesh.Frame{Head: honest.Append(nil)})
		liar.Send(script.Ann, mesh.Frame{Head: piece.Append(wire.AppendPiggyback(nil, honest.Append(nil))), Body: []byte("video")})
		liar.Send(mesh.Tracker(0), mesh.Frame{Head: (&wire.Hello{Room: 0.5}).Append(nil)})

		lie := honest
		lie.Report.Supply, lie.Report.Yield, lie.Report.Aim = c.said, c.said/wire.YieldScale, c.layers
		lie.Report.Lateness = 1 - c.room
		want, _ := script.Decode(mesh.Frame{Head: lie.Append(nil)})
		if r := want.(*wire.Advert).Report; r.Supply*r.Yield == 0 {
			t.Errorf("%+v is no opinion at all", r)
		}
		if got := script.Heard[*wire.Advert](net.Scene, script.Ann); !reflect.DeepEqual(got, []*wire.Advert{want.(*wire.Advert), want.(*wire.Advert)}) {
			t.Errorf("it said %+v, not %+v twice", got, want)
		}
		if hello := script.Heard[*wire.Hello](net.Scene, mesh.Tracker(0))[0]; hello.Room != c.room || net.n != 3 || len(net.Blocks(script.Ann)) != 1 {
			t.Errorf("it told the tracker of room %v, in %d frames: %v", hello.Room, net.n, net.Sent)
		}
	}
}
