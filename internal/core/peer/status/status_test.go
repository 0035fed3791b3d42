package status

import (
	"testing"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/peer/timetable"
)

// everyCase calls f with every reason and every set of facts.
func everyCase(f func(Reason, Facts)) {
	for r := range Reason(len(reasons)) {
		for e := Waited; e <= Stalled; e++ {
			for feed := timetable.Unknown; feed <= timetable.Paused; feed++ {
				for bits := range 1 << 8 {
					bit := func(i int) bool { return bits>>i&1 == 1 }
					f(r, Facts{e, feed, bit(0), bit(1), bit(2), bit(3), bit(4), bit(5), bit(6), bit(7)})
				}
			}
		}
	}
}

func TestWhatAViewerIsToldIsTrueInEveryCase(t *testing.T) {
	everyCase(func(r Reason, f Facts) {
		next := r.Next(f)
		told := next.State()
		picture := told == mesh.Playing || told == mesh.BaseOnly
		for broken, is := range map[string]bool{
			"a picture in another state":         f.Event == Played && !picture,
			"playing without a picture":          f.Event != Played && picture && next != r,
			"off air without a promise":          told == mesh.OffAir && f.Feed != timetable.Paused,
			"stalled in silence":                 f.Event == Stalled && told != mesh.Queued && told != mesh.OffAir,
			"failing in silence":                 f.Event == Skipped && f.Failing && told != mesh.Queued && told != mesh.OffAir,
			"unsure of the time in silence":      f.Vague && f.Event != Played && next != ClockUnsure && next != Paused,
			"unsure of the time, when it is not": !f.Vague && next == ClockUnsure,
		} {
			if is {
				t.Fatalf("%s: %v and %+v gave %v", broken, r, f, next)
			}
		}
	})
}
