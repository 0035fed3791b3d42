package dashboard

import (
	"context"
	"log/slog"
	"slices"
	"time"
)

// overAfter is how long a finding must be gone before the log says so. One that comes and goes is logged once.
const overAfter = 5 * time.Second

// topic tells one finding from another, whatever its figures are just now.
type topic struct {
	cause   Cause
	subject string
}

type logged struct {
	level Level
	seen  time.Time
}

var logLevels = map[Level]slog.Level{Idle: slog.LevelInfo, Warn: slog.LevelWarn, Bad: slog.LevelError}

// log says what the page does: each finding when it begins or grows graver, and again when it is over.
func (d *Dashboard) log(now time.Time, v Verdict) {
	for _, f := range v.Findings {
		t := topic{f.Cause, f.Subject}
		was := d.logged[t]
		if slices.Index(levels, f.Level) > slices.Index(levels, was.level) {
			d.Log.Log(context.Background(), logLevels[f.Level], f.Text, "cause", f.Cause, "remedy", f.Remedy, "status", d.latest.Status, "seq", d.latest.Seq)
			was.level = f.Level
		}
		d.logged[t] = logged{was.level, now}
	}
	hadFindings := len(d.logged) > 0
	for t, was := range d.logged {
		if now.Sub(was.seen) >= overAfter {
			if delete(d.logged, t); was.level != Idle {
				d.Log.Info("that problem is over", "cause", t.cause, "of", t.subject, "verdict", v.Level)
			}
		}
	}
	if hadFindings && len(d.logged) == 0 {
		d.Log.Info("all is well", "verdict", v.Level, "audience", d.facts.Audience.Total)
	}
}
