package stream

import (
	"crypto/ed25519"
	"testing"
	"time"
)

func TestARunEndsAtEachKindOfBreak(t *testing.T) {
	const s = time.Second
	key, f := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Format{Segment: s, Delay: 8 * s, Ladder: []int{400}}
	var last Heading
	for _, c := range []struct {
		seq      uint32
		contents Contents
		breaks   uint32
		run      Run
	}{
		{1, Contents{Breaks: true}, 0, Run{1, 0, 1 * s, false}},
		{2, Contents{}, 0, Run{2, 0, 1 * s, false}},
		{3, Contents{Breaks: true}, 1, Run{1, 0, 3 * s, false}},
		{4, Contents{Empty: true}, 1, Run{0, 1, 4 * s, false}},
		{5, Contents{Empty: true}, 1, Run{0, 2, 5 * s, false}},
		{6, Contents{}, 2, Run{1, 2, 6 * s, false}},
		{7, Contents{Long: true}, 3, Run{1, 2, 7 * s, true}},
		{8, Contents{Long: true}, 3, Run{2, 2, 7 * s, true}},
		{20, Contents{Long: true}, 4, Run{1, 13, 20 * s, true}},
	} {
		signed, err := Heading{Seq: c.seq, Due: time.Duration(c.seq) * s, Format: f}.After(last, c.contents).Sign(key, "final", [][]byte{nil})
		if err != nil {
			t.Fatal(err)
		}
		if last = signed.Heading; last.Breaks != c.breaks || last.Run != c.run {
			t.Errorf("segment %d has %d breaks and %+v", c.seq, last.Breaks, last.Run)
		}
	}
}
