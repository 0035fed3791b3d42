// Package when reads and writes times as an operator does.
package when

import (
	"errors"
	"fmt"
	"strings"
	"time"
)

// ErrSyntax is for a text that is no date and time at all.
var ErrSyntax = errors.New("that is not a date and time")

// Parse reads one such as "2030-05-18 15:00" or "2030-05-18T15:00:30+01:00". It is in the given zone unless it names one.
func Parse(text string, zone *time.Location) (time.Time, error) {
	text = strings.ToUpper(strings.TrimSpace(text))
	if i := strings.IndexAny(text, " T"); i >= 0 && i < len(time.DateOnly) { // the day would take a digit from the hour
		return time.Time{}, ErrSyntax
	}
	text = strings.NewReplacer(" ", "", "UTC", "Z", "T", "").Replace(text)
	for _, clock := range []string{"15:04", "15:04:05", "15:04Z07:00", "15:04:05Z07:00", "15:04Z0700", "15:04:05Z0700"} {
		if t, err := time.ParseInLocation(time.DateOnly+clock, text, zone); err == nil {
			return t, checkSummerTime(t, clock, text)
		}
	}
	return time.Time{}, ErrSyntax
}

// checkSummerTime refuses a time that was read with no zone, if the clocks pass over it, or show it twice.
func checkSummerTime(t time.Time, clock, text string) error {
	if strings.Contains(clock, "Z") {
		return nil
	} else if written, _ := time.Parse(time.DateOnly+clock, text); written.Format(clock) != t.Format(clock) {
		return errors.New("the clocks go forward over that time; choose another")
	}
	_, before := t.Add(-12 * time.Hour).Zone()
	_, after := t.Add(12 * time.Hour).Zone()
	for _, shift := range []int{before - after, after - before} {
		if twin := t.Add(time.Duration(shift) * time.Second); shift != 0 && twin.Format(clock) == t.Format(clock) {
			const layout = "2006-01-02T15:04Z07:00"
			return fmt.Errorf("the clocks show that time twice; write %s or %s", t.Format(layout), twin.Format(layout))
		}
	}
	return nil
}

// Span returns a length of time in round words.
func Span(d time.Duration) string {
	const day = 24 * time.Hour
	switch minutes := int(d.Round(time.Minute).Minutes()); {
	case d < 2*time.Minute:
		return fmt.Sprintf("%.0f s", d.Seconds())
	case minutes < 120:
		return fmt.Sprintf("%d min", minutes)
	case d < 2*day:
		return fmt.Sprintf("%d h %d min", minutes/60, minutes%60)
	}
	return fmt.Sprintf("%d days", d.Round(day)/day)
}
