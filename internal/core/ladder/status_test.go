package ladder_test

import (
	"testing"
	"time"

	"layermesh/internal/core/ladder"
)

func TestTheUploadsAreBlamedOnlyWhileTheLadderFillsThem(t *testing.T) {
	rested := false
	for supply := 1900.0; supply <= 2400; supply += 100 {
		for _, growth := range []float64{1, 1.2} {
			m := newMatch(t, 15, supply)
			m.run(2 * time.Minute)
			m.join(4, phone)
			m.supply = 0.9 * supply
			m.run(25 * time.Second)
			m.supply = growth * supply
			for second := range 200 {
				m.run(time.Second)
				s := m.Status()
				if rested = rested || s.Why == ladder.Resting; s.Why == ladder.Supply && float64(s.Advice.Total()) < 0.8*m.supply {
					t.Fatalf("%d s after the supply came back: %+v", second, s)
				}
			}
		}
	}
	if !rested {
		t.Error("it never said that it was resting")
	}
}

func TestDownloadsAreNotBlamedWhereNoneIsNarrow(t *testing.T) {
	m := newMatch(t, 100, 1800)
	for range 40 {
		m.supply *= 1.02
		for range 20 {
			if m.run(time.Second); m.Status().Why == ladder.Downloads {
				t.Fatalf("%+v", m.Status())
			}
		}
	}
}
