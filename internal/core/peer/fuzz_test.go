package peer_test

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/script"
)

// Among honest parents and a true tracker, every check on what is played holds.
// Alone, the story plays the tracker too, and so the viewer may be told any time.
func fuzz(t *testing.T, alone bool, upload int8, story []byte) *viewer {
	v := newViewer(t, ann, bob, mesh.Origin)
	if alone {
		v.Hear, v.deceived, v.parents = nil, true, nil
	}
	v.join(float64(upload))
	script.Fuzzer{Scene: v.Scene, Show: v.show, Pass: v.run}.Play(story)
	return v
}

func FuzzPeer(f *testing.F) {
	for seed := range byte(12) {
		f.Add(seed%2 == 0, int8(seed/2)-1, script.Noise(seed, 10_000))
	}
	f.Fuzz(func(t *testing.T, alone bool, upload int8, story []byte) {
		v := fuzz(t, alone, upload, story)
		v.Leave(v.Now)
	})
}

func FuzzPiggybacksAndSlices(f *testing.F) {
	for seed := range byte(12) {
		f.Add(seed%2 == 0, script.Noise(seed, 10_000))
	}
	f.Fuzz(func(t *testing.T, withheld bool, story []byte) {
		v := newViewer(t, ann, bob, mesh.Origin)
		for _, q := range v.parents {
			q.serve = func(seg stream.Segment, piece int) []byte {
				if withheld && piece != stream.ManifestPiece { // so that the story's slices find requests open
					return nil
				}
				return seg.Pieces[piece]
			}
		}
		v.join(10).run(3 * time.Second)
		script.Fuzzer{Scene: v.Scene, Show: v.show, Pass: v.run, Packed: true}.Play(story)
	})
}

// The viewer's tracker puts it in a site. A short delay and a low cover have it take lanes too.
func FuzzMatesAndLanes(f *testing.F) {
	const site = wire.Label(77)
	for seed := range byte(24) {
		f.Add(seed%3 != 0, script.Noise(seed, 20_000))
	}
	f.Fuzz(func(t *testing.T, short bool, story []byte) {
		v := newViewer(t, ann, bob, mesh.Origin)
		if short {
			v.show.Format.Delay, v.show.Format.Ladder, v.cover = 3*time.Second, []int{400, 100}, 1.3
		}
		v.where = wire.Whereabouts{Site: site, Provider: site, Mate: cat}
		v.join(10).run(3 * time.Second)
		script.Fuzzer{Scene: v.Scene, Show: v.show, Pass: v.run, Site: site}.Play(story)
		v.Leave(v.Now)
	})
}

func TestALongRiotLeavesNoMark(t *testing.T) {
	fuzz(t, true, 0, script.Noise(0, 300_000))

	for seed := range byte(12) {
		v := fuzz(t, false, 10, script.Noise(1+seed, 120_000))
		v.parents = newViewer(t, script.Crowd+2000).parents
		v.run(time.Minute)
		v.wantLately("333")
	}
}
