// Package doctor checks a set-up before match day, and says what to do about each failure.
//
// [ForOrigin] lists the checks of an origin's machine, and [ForLink] those of a broadcast
// as a viewer finds it. None changes anything, so they may be run during a match.
package doctor

import (
	"context"
	"fmt"
	"io"
	"time"
)

// patience is how long a check may take. A viewer that is getting nowhere has worked out why by then.
const patience = 20 * time.Second

// lastWords is how long a check that has run out of time has to say so itself.
const lastWords = 3 * time.Second

// Verdict is how a check came out.
type Verdict string

// The verdicts.
const (
	OK   Verdict = "ok"
	Warn Verdict = "warn" // the broadcast can go on, but not at its best, or the check could not tell
	Fail Verdict = "FAIL"
)

// Finding is what a check saw. Unless that is OK, it has a remedy.
type Finding struct {
	Verdict      Verdict
	Text, Remedy string
}

func ok(format string, args ...any) Finding {
	return Finding{Verdict: OK, Text: fmt.Sprintf(format, args...)}
}

func warn(format string, args ...any) Finding {
	return Finding{Verdict: Warn, Text: fmt.Sprintf(format, args...)}
}

func fail(format string, args ...any) Finding {
	return Finding{Verdict: Fail, Text: fmt.Sprintf(format, args...)}
}

// so adds the remedy.
func (f Finding) so(format string, args ...any) Finding {
	f.Remedy = fmt.Sprintf(format, args...)
	return f
}

// Check is one question about a set-up.
type Check struct {
	Topic string // one of [Topics]
	Run   func(context.Context) Finding
}

// Topics lists what is checked, in the order of a report.
var Topics = []string{"origin", "stream", "group", "ports", "address", "certificate", "stun", "turn", "clock", "disk", "files", "ffmpeg", "page", "tracker", "relay"}

// known is a check whose answer is already in.
func known(topic string, f Finding) Check {
	return Check{topic, func(context.Context) Finding { return f }}
}

var unfinished = fail("the check did not finish").so("If the disk hangs, set data to a folder on another. Otherwise run this again.")

// inTime returns what do does, or late if that goes on for long after ctx is done. Nothing can interrupt a call to a disk.
func inTime[T any](ctx context.Context, do func() T, late T) T {
	done := make(chan T, 1)
	go func() { done <- do() }()
	select {
	case v := <-done:
		return v
	case <-ctx.Done():
	}
	select {
	case v := <-done:
		return v
	case <-time.After(lastWords):
		return late
	}
}

// Run makes all the checks at once, reports each finding once, by topic, and returns how many failed.
func Run(ctx context.Context, checks []Check, w io.Writer) (failed int) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	findings := map[string][]chan Finding{}
	for _, c := range checks {
		found := make(chan Finding, 1)
		findings[c.Topic] = append(findings[c.Topic], found)
		go func() {
			found <- inTime(ctx, func() Finding { return c.Run(ctx) }, unfinished)
		}()
	}
	for _, topic := range Topics {
		said := map[Finding]bool{}
		for _, found := range findings[topic] {
			f := <-found
			if said[f] { // as of a certificate that is both saved and served
				continue
			}
			said[f] = true
			fmt.Fprintf(w, "%-4s  %-11s  %s\n", f.Verdict, topic, f.Text)
			if f.Remedy != "" {
				fmt.Fprintf(w, "%17s  %s\n", "->", f.Remedy)
			}
			if f.Verdict == Fail {
				failed++
			}
		}
	}
	return failed
}
