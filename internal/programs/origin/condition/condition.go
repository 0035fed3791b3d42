// Package condition says how a member is faring with a broadcast, and what the operator should do about it.
package condition

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/upgrade"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/folder"
	"layermesh/internal/programs/origin/seat"
	"layermesh/internal/programs/origin/seeding"
)

// Condition is how it is faring.
type Condition struct {
	Status  dashboard.Status
	Cause   string // a word for programs, if the status is recovering or failing. It gives nothing away, so it needs no token.
	Problem string // a sentence for the operator
	Seq     uint32
	Current bool // the member is known to be up to date
}

// Judge finds that from the parts that it is given. It never waits for a disk.
type Judge struct {
	Seat   *seat.Seat
	Format stream.Format // by the settings

	Doubt          func() error // why the member may be out of date
	LacksVideo     func() error // what it has yet to copy from the others' archives
	LacksSummaries func() bool
	SinceOverdue   func() time.Duration         // how long ago a new segment was refused as too late
	Withheld       func(ledger.Status) []string // the relays that wait for a command

	copied atomic.Bool // it has had all of the others' archives, and has been well since
}

// Now returns the present condition.
func (j *Judge) Now() Condition {
	doubt := j.Doubt() // first, so that the status is no older
	st := j.Seat.Status()
	st.Problem = cmp.Or(st.Problem, doubt)
	// Once it has the others' archives and summaries, it keeps up by itself. A member that comes later must not make this one seem unwell.
	if st.Problem != nil || !j.copied.Load() {
		st.Problem = cmp.Or(st.Problem, j.copying())
		j.copied.Store(st.Problem == nil)
	}
	var c Condition
	if st.Problem != nil {
		c = j.unwell(st)
	} else {
		c = j.well(st)
	}
	c.Seq, c.Current, c.Problem = st.Last.Seq, doubt == nil, cmp.Or(c.Problem, withheld(j.Withheld(st)))
	return c
}

// unwell explains a problem of the ledger's.
func (j *Judge) unwell(st ledger.Status) Condition {
	problem := st.Problem.Error()
	is := func(kind error) bool { return errors.Is(st.Problem, kind) }
	switch {
	case is(ledger.ErrRival):
		return failing("rival", problem)
	case is(ledger.ErrDisk):
		return failing("disk", problem+"; check the disk")
	case is(ledger.ErrOutdated):
		return failing("outdated", problem)
	case is(ledger.ErrFormat):
		return failing("settings", problem)
	case is(ledger.ErrNoMajority):
		return failing("no_majority", problem+j.missing(st))
	case is(ledger.ErrOutside):
		return failing("not_a_member", problem+"; if it has been retired, stop it, and if it is new, run `layermesh group add member "+j.Seat.Self()+"` on a member")
	case is(ledger.ErrCatchingUp):
		return recovering("catching_up", problem+j.missing(st))
	case is(ledger.ErrLost) && j.Seat.IsAlone(st):
		return recovering("lost", "the data folder has no trace of this broadcast: "+problem+"; if it is a new one, start with --new")
	case is(ledger.ErrLost):
		return recovering("lost", "no member has any trace of this broadcast: "+problem+"; to begin a new one, "+folder.ShareSecrets)
	case is(ledger.ErrDoubt):
		return recovering("doubt", problem+"; "+afterRestore(st.Programme))
	}
	return recovering("stopping", problem)
}

func failing(cause, problem string) Condition {
	return Condition{Status: dashboard.Failing, Cause: cause, Problem: problem}
}

func recovering(cause, problem string) Condition {
	return Condition{Status: dashboard.Recovering, Cause: cause, Problem: problem}
}

// well says how the feed is, when the ledger has no problem.
func (j *Judge) well(st ledger.Status) Condition {
	live, _ := st.Programme.Live()
	switch quiet := ledger.QuietSegments * st.Format.Segment; {
	case !st.Programme.OnAir():
		return Condition{Status: dashboard.OffAir}
	case st.Fed != 0 && st.Time-st.Fed < quiet:
		return Condition{Status: dashboard.OnAir, Problem: j.blemish(st)}
	case j.SinceOverdue() < quiet:
		return recovering("overdue", "segments are overdue by the time they arrive, so viewers have no picture; if this lasts, the disk or the encoder's line is too slow")
	case st.Time-live.Start < quiet, st.Programme.Between() && len(st.Feeds) > 0 && st.Time-st.Feeds[len(st.Feeds)-1].Heard < quiet: // the match's first segment is on its way
		return Condition{Status: dashboard.OnAir}
	}
	return Condition{Status: dashboard.NoFeed, Problem: "no segments are arriving; start the encoder, or see its log"}
}

// blemish says what is wrong with a broadcast that is on air, or returns "".
func (j *Judge) blemish(st ledger.Status) string {
	if st.Reused > 0 {
		return seeding.Reuse(st.Reused)
	} else if err := upgrade.SameSettings(st.Format, j.Format); err != nil { // an empty disk has taken the broadcast's
		return err.Error() + "; correct the settings, or this origin will not start again"
	}
	return ""
}

// withheld tells the operator of the relays that wait for a command, or returns "".
func withheld(relays []string) string {
	if len(relays) == 0 {
		return ""
	}
	return fmt.Sprintf("a lost or restored disk cannot tell which relays were retired, so these are not listed: %s; "+
		"run `layermesh group add relay URL` for each that is in use, and `group retire` for the rest", strings.Join(relays, ", "))
}

// copying says what this member has yet to copy from the others, apart from the log, or returns nil.
func (j *Judge) copying() error {
	lack := j.LacksVideo()
	if lack == nil && j.LacksSummaries() {
		lack = errors.New("it has yet to copy their summaries")
	} else if lack == nil {
		return nil
	}
	return fmt.Errorf("%w: %w; replace no other member until it has", ledger.ErrCatchingUp, lack)
}

// afterRestore says what the operator of a ledger that is in doubt is to do.
func afterRestore(p programme.Programme) string {
	if live, is := p.Live(); is && p.Held {
		return fmt.Sprintf("match %d may have ended; go on with `layermesh match start %[1]d`, or end it", live.ID)
	} else if p.Held {
		return "check the machine's clock, and go on with `layermesh match start`, with a title if this is a match"
	}
	return "start the encoder"
}

// missing ends a sentence with the members that cannot help, and why.
func (j *Judge) missing(st ledger.Status) string {
	var all []string
	unfit := ""
	for _, m := range st.Members {
		if !m.InTouch {
			all = append(all, fmt.Sprintf("%s (%s)", m.Address, j.Seat.WhySilent(m.Address)))
		} else if m.Unfit != nil {
			unfit += "; " + m.Unfit.Error()
		}
	}
	if len(all) == 0 {
		return unfit
	}
	return unfit + "; no word from " + strings.Join(all, ", ")
}
