package demux

import (
	"cmp"
	"slices"
	"testing"

	"layermesh/internal/video/timed"
)

func TestAGapMovesNoSoundHoweverTheTracksAreInterleaved(t *testing.T) {
	type unit struct {
		kind Kind
		at   int64
	}
	const second, block = timed.Second, 6 * timed.Second
	for name, place := range map[string]func(at, later int64) int64{
		"closely":   func(at, later int64) int64 { return at + later },
		"far apart": func(at, later int64) int64 { return at + later*5*second/2 },
		"in blocks": func(at, later int64) int64 { return at/block*2 + later },
	} {
		for _, kinds := range [][2]Kind{{Picture, Picture}, {Picture, Sound}, {Sound, Picture}, {Sound, Sound}} {
			missing, later := kinds[0], map[Kind]int64{kinds[1]: 1}
			for from := int64(13); from < 19; from++ {
				var units []unit
				for at := int64(0); at < 40*second; at += second / 10 {
					units = append(units, unit{Picture, at}, unit{Sound, at})
				}
				units = slices.DeleteFunc(units, func(u unit) bool { return u.kind == missing && u.at >= from*second && u.at < (from+4)*second })
				slices.SortStableFunc(units, func(a, b unit) int { return cmp.Compare(place(a.at, later[a.kind]), place(b.at, later[b.kind])) })
				c, coding, got := new(clocks), new(Coding), new(taken)
				to := got.sink(t, 0)
				for _, u := range units {
					if u.kind == Picture {
						c.picture(u.at, to)
					} else {
						c.sound(u.at, func() {})
						c.put(coding, []byte("."), to)
					}
				}
				if len(got.inputs[Sound]) != 1 || got.codings[Sound].Start != 0 {
					t.Errorf("%s, with track %v later and a gap in %v at %d s: the sound was moved by %v", name, kinds[1], missing, from, got.codings[Sound].Start)
				}
			}
		}
	}
}
