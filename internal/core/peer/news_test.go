package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// The covers at which a mesh could send everyone all the slices several times over, and hardly once.
const plentifulCover, bareCover = 50, 6

// withChild returns a viewer of eight layers, whose child is cat. Its parents gain each segment block by block, from some age on.
func withChild(t *testing.T, sliced bool, cover float64, from time.Duration, parents ...mesh.Addr) *viewer {
	v := newViewer(t, parents...)
	v.show.Format.Ladder, v.show.Format.Sliced, v.cover = stream.SlicedLadder(800), sliced, cover
	for _, q := range v.parents {
		q.holds = func(seg stream.Segment) stream.Set {
			age := v.originTime() - (seg.Due - seg.Format.Delay)
			blocks := max(age-from, 0) * time.Duration(seg.Manifest.Pieces()) / seg.Format.Segment
			return stream.Only(1+int(min(blocks, stream.MaxPieces-2))) - 1
		}
	}
	v.join(cover).run(20 * time.Second)
	v.Say(cat, v.show.Subscribe(1e6))
	return v
}

func TestInASlicedStreamOnlyAFirstHolderOrAHurryIsWorthALoneAdvert(t *testing.T) {
	const span, late = 10 * time.Second, 4200 * time.Millisecond
	for _, c := range []struct {
		why     string
		sliced  bool
		cover   float64
		from    time.Duration
		parents []mesh.Addr
		prompt  bool
	}{
		{"young blocks amid plenty", true, plentifulCover, 0, []mesh.Addr{ann}, false},
		{"the same in layers", false, plentifulCover, 0, []mesh.Addr{ann}, true},
		{"the same from the origin", true, plentifulCover, 0, []mesh.Addr{mesh.Origin}, true},
		{"old blocks amid plenty", true, plentifulCover, late, []mesh.Addr{ann}, true},
		{"young blocks with no upload to spare", true, bareCover, 0, []mesh.Addr{ann}, true},
		{"the same, which two parents have", true, bareCover, 0, []mesh.Addr{ann, bob}, false},
	} {
		v := withChild(t, c.sliced, c.cover, c.from, c.parents...)
		asked := map[wire.Ref]bool{}
		v.refuses = func(w wire.Want) bool { // once, so that all the parents' adverts come before the block
			first := !asked[w.Ref] && w.Piece != stream.ManifestPiece
			asked[w.Ref] = true
			return first
		}
		v.wipe()
		for end := v.Now + span; v.Now < end; v.run(time.Second) {
			v.Say(cat, &wire.Request{Aim: stream.Slices, Upload: 2e4})
		}
		perSecond := float64(len(script.Heard[*wire.Advert](v.Scene, cat))) / span.Seconds()
		if perSecond < 1 || (perSecond > 2.5) != c.prompt {
			t.Errorf("%s: the child had %.1f adverts a second", c.why, perSecond)
		}
	}
}

func TestAPieceThatCameOnAStandingRequestIsWorthNoLoneAdvert(t *testing.T) {
	for _, standing := range []bool{true, false} {
		v := withChild(t, true, bareCover, 0, ann, bob)
		sender := ann
		if told := script.Heard[*wire.Request](v.Scene, ann); (len(told[len(told)-1].Standing) > 0) != standing {
			sender = bob
		}
		v.Run(time.Second) // with no news, so that the child has been told of all
		v.Say(cat, v.show.Subscribe(2e4))
		v.wipe()

		v.Give(sender, v.live(), stream.ManifestPiece)
		v.Run(400 * time.Millisecond)
		if told := v.Told(cat, wire.KindAdvert); told == standing {
			t.Errorf("of a manifest that came on a standing request (%v), the child was told at once: %v", standing, told)
		}
	}
}
