package node

import (
	"testing"
	"time"
)

func TestAnAlarmRingsAtTheLastTimeSetAndEndsAWaitWhenClosed(t *testing.T) {
	for _, a := range []Alarm{NewAlarm(), newGoAlarm()} {
		for _, d := range []time.Duration{-time.Second, 0, 3 * Beat} {
			a.Set(time.Hour)
			set := time.Now()
			if a.Set(d); !a.Wait() || time.Since(set) < d {
				t.Errorf("%T was set for %v, and rang after %v", a, d, time.Since(set))
			}
		}
		if time.AfterFunc(3*Beat, a.Close); a.Wait() {
			t.Errorf("%T rang again", a)
		}
	}
}
