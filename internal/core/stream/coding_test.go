package stream

import (
	"crypto/ed25519"
	"testing"
	"time"
)

// grouped signs a feed's segments of the given indexes. Each has a base, a middle rendition, a top one, and more frames for that.
func grouped(t *testing.T, middle string, indexes ...int64) (all []*Manifest) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	f := Format{Segment: time.Second, Delay: 8 * time.Second, Ladder: []int{400, 600, 2000, 300}}
	var last Heading
	for i, index := range indexes {
		h := Heading{Seq: uint32(i + 1), Due: time.Duration(i+1) * time.Second, Format: f, Filing: Filing{Match: uint32(i % 2)}}
		h = h.After(last, Contents{Coding: Grouped(f, index, Layers(0).With(3))})
		seg, err := h.Sign(key, "final", [][]byte{[]byte("base"), []byte(middle), []byte("top"), []byte("more")})
		if err != nil || seg.Run != h.Run || seg.Filing != h.Filing {
			t.Fatalf("signed %+v as %+v: %v", h, seg.Manifest, err)
		}
		all, last = append(all, seg.Manifest), seg.Heading
	}
	return all
}

func TestAPlayheadShowsOnlyWhatCanBeDecoded(t *testing.T) {
	inOrder := []int64{0, 1, 2, 3}
	for name, c := range map[string]struct {
		middle      string
		indexes     []int64
		held, shown string
	}{
		"it rises at a key frame":            {"middle", inOrder, "1444", "1144"},
		"it falls at any segment":            {"middle", inOrder, "4141", "4141"},
		"in mid-group, only to the base":     {"middle", inOrder, "4222", "4122"},
		"it keeps its rendition":             {"middle", inOrder, "2444", "2244"},
		"the frame rate changes at any time": {"middle", inOrder, "3443", "3443"},
		"a skip loses the rest of the group": {"middle", inOrder, "0444", "0144"},
		"an empty layer is never on top":     {"", inOrder, "2244", "1144"},
		"a feed begins in mid-group":         {"middle", []int64{1, 2, 3}, "444", "144"},
		"a group is cut short":               {"middle", []int64{0, 1, 3, 4}, "4444", "4414"},
	} {
		var p Playhead
		shown := ""
		for i, m := range grouped(t, c.middle, c.indexes...) {
			var layers int
			layers, p = p.Show(m, int(c.held[i]-'0'))
			shown += string(rune('0' + layers))
		}
		if shown != c.shown {
			t.Errorf("%s: of %s it showed %s, want %s", name, c.held, shown, c.shown)
		}
	}
}

func TestGroupsAreCountedAcrossBreaks(t *testing.T) {
	all := grouped(t, "", 1, 2, 3, 4, 6, 7, 9, 10)
	for i, want := range []struct{ breaks, joined uint32 }{{0, 0}, {0, 0}, {0, 1}, {0, 1}, {1, 1}, {1, 2}, {2, 2}, {2, 2}} {
		if m := all[i]; m.Breaks != want.breaks || m.Run.Joined != want.joined {
			t.Errorf("segment %d has %d breaks and %+v, want %+v", m.Seq, m.Breaks, m.Run, want)
		}
	}
}

func TestImpossibleCodingsAreNotSigned(t *testing.T) {
	key, middle := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Group{2, 1}
	for _, c := range []Coding{
		{Group: Group{2, 2}}, {Group: Group{3, 0}}, {Group: Group{2, 0}, Continues: 0b10}, {Continues: 0b10}, {Group: middle, Continues: 0b1}, {Group: middle, Continues: 0b1000},
		{Adds: 0b1}, {Adds: 0b110}, {Group: middle, Continues: 0b10, Adds: 0b10},
	} {
		h := Heading{Seq: 1, Format: Format{Segment: time.Second, Delay: time.Second, Ladder: []int{1, 1, 1}}, Run: Run{Count: 1, Coding: c}}
		if _, err := h.Sign(key, "final", make([][]byte, 3)); err == nil {
			t.Errorf("signed %+v", c)
		}
	}
}
