package cdn

import (
	"testing"
	"time"

	"layermesh/internal/core/mesh"
)

// press asks as often as a brake allows, each millisecond for a while, and returns how often that was.
func press(b *brake, from, d time.Duration, l lane, refunded bool) (asked int) {
	for now := from; now < from+d; now += time.Millisecond {
		if !b.allows(now, l, Object{Kind: Video, Seq: uint32(asked)}) {
			continue
		}
		asked++
		b.spend(now)
		if refunded {
			b.refund()
		}
	}
	return asked
}

func TestRequestsThatBringNothingKeepToABudgetWithReserves(t *testing.T) {
	var b brake
	now := mesh.Time(time.Hour)
	if n := press(&b, now, time.Minute, topLane, false); n != 64+599 {
		t.Errorf("in a minute it made %d requests", n)
	}
	now += time.Minute - time.Millisecond
	for _, l := range []lane{signedLane, baseLane} {
		if n := press(&b, now, 50*time.Millisecond, l, false); n < 16 || n > 17 {
			t.Errorf("lane %d had %d requests in reserve", l, n)
		}
	}
}

func TestRequestsThatBringPiecesAreNotHeldBack(t *testing.T) {
	if n := press(new(brake), time.Hour, time.Second, topLane, true); n != 1000 {
		t.Errorf("it made %d requests of 1,000", n)
	}
}
