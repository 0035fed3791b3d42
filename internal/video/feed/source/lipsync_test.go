package source

import (
	"testing"
	"time"
)

func TestReportsMoveTheSoundOnlyIfTheyCanBeBelieved(t *testing.T) {
	const ms = time.Millisecond
	noon := time.Date(2026, 1, 1, 12, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct {
		at   time.Duration
		made time.Time
		want time.Duration
	}{
		"no report yet":          {1000 * ms, time.Time{}, 1000 * ms},
		"sound that came late":   {1000 * ms, noon.Add(-600 * ms), 400 * ms},
		"jitter":                 {1000 * ms, noon.Add(20 * ms), 1000 * ms},
		"an unrelated clock":     {1000 * ms, noon.Add(time.Hour), 1000 * ms},
		"its own time has leapt": {-time.Hour, noon, 1000 * ms},
	} {
		var l lipSync
		l.picture(1000*ms, noon)
		if got := l.sound(c.at, c.made); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
