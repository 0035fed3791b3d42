package ingest

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"layermesh/internal/ledger"
)

// Two encoders have the same match. The first stops in the middle of it.
func TestATakeOverKeepsTheMatchWholeWhateverTheClocksAndTheLag(t *testing.T) {
	const seconds = 40
	for name, c := range map[string]struct {
		clocks [2]string
		ahead  int64 // the standby's, in seconds
		lags   [2]time.Duration
		dated  bool
	}{
		"another clock, ahead":        {[2]string{"a,b", "c,d"}, 4, [2]time.Duration{1000, 1300}, true},
		"another clock, behind":       {[2]string{"a,b", "c,d"}, -4, [2]time.Duration{1000, 1300}, true},
		"a quicker standby":           {[2]string{}, 0, [2]time.Duration{4200, 1100}, true},
		"a slower standby":            {[2]string{}, 0, [2]time.Duration{1100, 3700}, true},
		"one clock, by a name of two": {[2]string{"a,b", "b,c"}, 0, [2]time.Duration{4200, 1100}, false},
	} {
		withStation(t, func(s *station) {
			var encoders sync.WaitGroup
			began := time.Now().Add(time.Second)
			for e, part := range [][2]int64{{0, 20}, {10, seconds}} {
				f := s.feed()
				encoders.Go(func() { f.Run(s.Context()) })
				encoders.Go(func() {
					defer f.Close()
					for i := part[0]; i < part[1]; i++ {
						lag, source := c.lags[e]*time.Millisecond, ledger.Source{Name: c.clocks[e], Ticks: (i + int64(e)*c.ahead) * 90_000}
						if time.Sleep(time.Until(began) + time.Duration(i)*time.Second + lag); c.dated {
							source.Making = lag
						}
						f.AddFrom([][]byte{{byte(i)}}, source)
					}
				})
			}
			encoders.Wait()
			s.with(func(*ledger.Ledger) {
				var shown []byte
				for _, seq := range slices.Sorted(maps.Keys(s.video)) {
					shown = append(shown, s.video[seq]...)
				}
				if len(shown) != seconds || !slices.IsSorted(shown) || len(slices.Compact(slices.Clone(shown))) != seconds {
					t.Errorf("with %s, the match went out as %v", name, shown)
				}
			})
		})
	}
}
