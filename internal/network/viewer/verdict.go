package viewer

import (
	"slices"
	"sync"
	"time"
)

// longestAbsence is how long a replay waits for a server that does not answer, when the others deny a segment. It outlasts a restart.
const longestAbsence = 20 * time.Second

// absences knows for how long each server has been asked for a segment in vain.
type absences struct {
	mu sync.Mutex
	of map[string]absence
}

type absence struct{ since, last time.Time }

// weigh takes the outcome of a request. It returns [errBusy] for a server that may yet come back with the segment.
func (a *absences) weigh(server string, err error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err != ErrUnavailable {
		delete(a.of, server)
		return err
	}
	run, now := a.of[server], time.Now()
	if now.Sub(run.last) > 3*longestAbsence { // it may have been back meanwhile
		run.since = now
	}
	if a.of[server] = (absence{run.since, now}); now.Sub(run.since) < longestAbsence {
		return errBusy
	}
	return err
}

// verdict returns what the failures of all the servers amount to. One that has not answered has no say, unless none has.
func verdict(failures []error, listed bool) error {
	switch {
	case slices.Contains(failures, errBusy), !listed:
	case slices.Contains(failures, ErrDamaged):
		return ErrDamaged
	case slices.Contains(failures, ErrGone), len(failures) == 0:
		return ErrGone
	}
	return ErrUnavailable
}
