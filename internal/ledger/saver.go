package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger/store"
)

const (
	// saveAgain is how soon a save that failed is tried again.
	saveAgain = 250 * time.Millisecond
	// stuckAfter is how long a save may take before the disk counts as failing.
	stuckAfter = 2 * time.Second
	// slowSave is the least that a save must take for its disk to count as slow, unless a segment is shorter.
	slowSave = 400 * time.Millisecond
	// A save has hung once it has also taken hungBy times as long as the last.
	hungBy = 3
	// One that is waiting to be added has nothing to save, so it writes trialFile every tryEvery.
	tryEvery  = time.Second
	trialFile = "trial"
)

// saver gives a member's disk one job at a time, and knows how it is faring.
type saver struct {
	job     func() func(store.FS) error
	dirty   bool              // the book has something that no job has been given
	waiting []func(mesh.Time) // for that to be saved
	inJob   []func(mesh.Time) // and for the job that is running

	saving, trying bool      // a job is running, and it is only a trial
	saveBegan      mesh.Time // or that of the first of a run that have failed
	saveTook       [2]time.Duration
	saveError      error
	nextSave       mesh.Time
	nextTrial      mesh.Time
}

// save starts a job, if one is due.
func (s *saver) save(now mesh.Time, host Host) {
	if s.dirty && !s.saving && now >= s.nextSave {
		s.dirty, s.inJob, s.waiting = false, s.waiting, nil
		s.start(now, host, s.job())
	}
}

// try finds out, now and then, whether the disk would take so many bytes.
func (s *saver) try(now mesh.Time, host Host, bytes int) {
	if !s.saving && now >= s.nextTrial {
		s.trying, s.nextTrial = true, now+tryEvery
		s.start(now, host, func(fs store.FS) error {
			finish, err := store.Draft(fs, trialFile, make([]byte, bytes))
			if err == nil {
				err = finish()
			}
			return cmp.Or(err, fs.Remove(trialFile))
		})
	}
}

func (s *saver) start(now mesh.Time, host Host, job func(store.FS) error) {
	if s.saving = true; s.saveError == nil {
		s.saveBegan = now
	}
	host.Save(job)
}

// afterSaving puts off a step until all that the book has now is on the disk.
func (s *saver) afterSaving(step func(mesh.Time)) { s.waiting = append(s.waiting, step) }

func release(now mesh.Time, steps *[]func(mesh.Time)) {
	taken := *steps
	*steps = nil
	for _, step := range taken {
		step(now)
	}
}

// saved takes the result of a job. One that failed is made again from the start, so nothing rests on a sync that has failed once.
func (s *saver) saved(now mesh.Time, err error) {
	trial := s.trying
	switch s.saving, s.trying, s.saveError = false, false, err; {
	case trial:
	case err != nil:
		s.dirty, s.waiting, s.inJob, s.nextSave = true, append(s.inJob, s.waiting...), nil, now+saveAgain
	default:
		s.saveTook = [...]time.Duration{now - s.saveBegan, s.saveTook[0]}
		release(now, &s.inJob)
	}
}

// stalled returns for how long the disk has been asked to save something, and has not.
func (s *saver) stalled(now mesh.Time) time.Duration {
	if !s.saving && s.saveError == nil {
		return 0
	}
	return now - s.saveBegan
}

// hung reports whether the disk has stopped just now, whatever its usual pace.
func (s *saver) hung(now mesh.Time) bool {
	return s.saveError != nil || s.stalled(now) > max(slowSave, hungBy*s.saveTook[0])
}

// diskFault returns why the disk counts as failing, or nil.
func (s *saver) diskFault(now mesh.Time) error {
	if s.saveError != nil {
		return fmt.Errorf("%w: %w", ErrDisk, s.saveError)
	} else if s.stalled(now) > stuckAfter {
		return fmt.Errorf("%w: a write has taken over %v", ErrDisk, stuckAfter)
	}
	return nil
}

// pace returns the least and the most that a save is likely to take.
func (s *saver) pace(now mesh.Time) (least, most time.Duration) {
	return max(slices.Min(s.saveTook[:]), s.stalled(now)), max(slices.Max(s.saveTook[:]), s.stalled(now))
}
