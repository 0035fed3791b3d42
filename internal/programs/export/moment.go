package export

import (
	"errors"
	"fmt"
	"regexp"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/programs/when"
)

// Moment is a time as an operator gives it: so long into a match, or by the clock. The zero Moment stands for none.
type Moment struct {
	given bool
	into  time.Duration
	at    time.Time
}

var onAPlayer = regexp.MustCompile(`^(?:(\d+):)?(\d+):([0-5]\d)$`)

// UnmarshalText reads "45m30s", "45:30", "1:02:03", or a date and time, which is local unless it has a zone.
func (m *Moment) UnmarshalText(text []byte) error {
	if into, err := time.ParseDuration(onAPlayer.ReplaceAllString(string(text), "0${1}h${2}m${3}s")); err == nil && into >= 0 && into <= stream.MaxAge {
		*m = Moment{given: true, into: into}
		return nil
	}
	if at, err := when.Parse(string(text), time.Local); err == nil && at.Year() > 1970 && at.Year() < 2200 {
		*m = Moment{given: true, at: at}
		return nil
	} else if err != nil && !errors.Is(err, when.ErrSyntax) {
		return err
	}
	return fmt.Errorf(`%.40q is not a time; use minutes and seconds into the match, like 45:30, or a date and time, like "2027-03-06 15:45"`, text)
}

func (m Moment) isOffset() bool { return m.given && m.at.IsZero() }

// due returns when the video of that moment was due, given when the match's first was. The camera saw it a segment and the delay earlier.
func (m Moment) due(began mesh.Time, f stream.Format) mesh.Time {
	if m.at.IsZero() {
		return began + m.into
	}
	return mesh.Time(m.at.UnixNano()) + f.Segment + f.Delay
}
