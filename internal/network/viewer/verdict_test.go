package viewer

import (
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

func TestOneServersDenialIsNotBelievedWhileAnotherIsSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := absences{of: map[string]absence{}}
		for range 2 {
			began := time.Now()
			for verdict([]error{a.weigh("cache", ErrGone), a.weigh("relay", ErrUnavailable)}, true) != ErrGone && time.Since(began) < time.Hour {
				time.Sleep(time.Second)
			}
			if waited := time.Since(began); waited != longestAbsence {
				t.Errorf("the replay gives the segment up after %v", waited)
			}
			a.weigh("relay", nil)
		}
	})
}
