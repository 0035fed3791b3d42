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
		{1, Contents{Breaks: true}, 0, Run{Count: 1, Vacant: 0, Due: 1 * s}},
		{2, Contents{}, 0, Run{Count: 2, Vacant: 0, Due: 1 * s}},
		{3, Contents{Breaks: true}, 1, Run{Count: 1, Vacant: 0, Due: 3 * s}},
		{4, Contents{Empty: true}, 1, Run{Count: 0, Vacant: 1, Due: 4 * s}},
		{5, Contents{Empty: true}, 1, Run{Count: 0, Vacant: 2, Due: 5 * s}},
		{6, Contents{}, 2, Run{Count: 1, Vacant: 2, Due: 6 * s}},
		{7, Contents{Long: true}, 3, Run{Count: 1, Vacant: 2, Due: 7 * s, Long: true}},
		{8, Contents{Long: true}, 3, Run{Count: 2, Vacant: 2, Due: 7 * s, Long: true}},
		{20, Contents{Long: true}, 4, Run{Count: 1, Vacant: 13, Due: 20 * s, Long: true}},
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
