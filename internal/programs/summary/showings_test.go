package summary

import (
	"io"
	"strings"
	"testing"
	"time"
)

func TestAShowingOutlastsABreakAndOwnsUpToAnOutage(t *testing.T) {
	var b Showings
	now := time.Unix(1e9, 0)
	pass := func(d time.Duration, each Rendition) {
		for end := now.Add(d); now.Before(end); now = now.Add(time.Second) {
			b.Add(now, 3, []Rendition{each}, false)
		}
	}
	playing := Rendition{Name: "720p", Files: 1e6, Ranges: 0.9e6, Encoders: 0.2e6}
	pass(time.Minute, playing)
	pass(15*time.Minute, Rendition{Name: "720p"})
	now = now.Add(19 * time.Second)
	pass(time.Minute, playing)
	now = now.Add(time.Hour)
	pass(time.Minute, playing)

	first, _ := b.Sum(1, now)
	if said := strings.Join(first.Sentences(), " "); first.Live || first.BytesSaved != -12e6 || !strings.Contains(said, "For 20 seconds") || !strings.Contains(said, "12 MB more than") {
		t.Errorf("the first: %s", said)
	}
	if last, _ := b.Sum(0, now); last.Match != 2 || !last.Live || last.Doubts != nil || last.WritePage(io.Discard, nil) != nil {
		t.Errorf("the last: %+v", last)
	}
	if _, err := b.Sum(3, now); err == nil {
		t.Error("there is a third")
	}
}
