package origin

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/ledger/upgrade"
	"layermesh/internal/network/node"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
)

// condition is how the origin is faring.
type condition struct {
	status  dashboard.Status
	cause   string // a word for programs, if the status is recovering or failing. It gives nothing away, so it needs no token.
	problem string // a sentence for the operator
	seq     uint32
	current bool // the member is known to be up to date
}

// ledgerStatus returns the ledger's own account. It never waits for the disk.
func (s *Server) ledgerStatus() ledger.Status { return s.keeper.Status() }

func (s *Server) condition() condition {
	doubt := s.fresh.doubt() // first, so that the status is no older
	st := s.ledgerStatus()
	st.Problem = cmp.Or(st.Problem, doubt)
	// Once it has the others' archives and summaries, it keeps up by itself. A member that comes later must not make this one seem unwell.
	if st.Problem != nil || !s.copied.Load() {
		st.Problem = cmp.Or(st.Problem, copying(s))
		s.copied.Store(st.Problem == nil)
	}
	c := condition{status: dashboard.Recovering, seq: st.Last.Seq, current: doubt == nil}
	if st.Problem != nil {
		c.problem = st.Problem.Error()
	}
	is := func(kind error) bool { return errors.Is(st.Problem, kind) }
	live, _ := st.Programme.Live()
	switch quiet := ledger.QuietSegments * st.Format.Segment; {
	case is(ledger.ErrRival):
		c.status, c.cause = dashboard.Failing, "rival"
	case is(ledger.ErrDisk):
		c.status, c.cause, c.problem = dashboard.Failing, "disk", c.problem+"; check the disk"
	case is(ledger.ErrFormat):
		c.status, c.cause = dashboard.Failing, "settings"
	case is(ledger.ErrNoMajority):
		c.status, c.cause, c.problem = dashboard.Failing, "no_majority", c.problem+s.missing(st)
	case is(ledger.ErrOutside):
		c.status, c.cause = dashboard.Failing, "not_a_member"
		c.problem += "; if it has been retired, stop it, and if it is new, run `layermesh group add member " + s.cfg.Member + "` on a member"
	case is(ledger.ErrCatchingUp):
		c.cause, c.problem = "catching_up", c.problem+s.missing(st)
	case is(ledger.ErrLost) && s.isAlone(st):
		c.cause, c.problem = "lost", "the data folder has no trace of this broadcast: "+c.problem+"; if it is a new one, start with --new"
	case is(ledger.ErrLost):
		c.cause, c.problem = "lost", "no member has any trace of this broadcast: "+c.problem+"; to begin a new one, "+shareSecrets
	case is(ledger.ErrDoubt):
		c.cause, c.problem = "doubt", c.problem+"; "+afterRestore(st.Programme)
	case st.Problem != nil:
		c.cause = "stopping"
	case !st.Programme.OnAir():
		c.status = dashboard.OffAir
	case st.Fed != 0 && st.Time-st.Fed < quiet:
		if c.status = dashboard.OnAir; st.Reused > 0 {
			c.problem = reuse(st.Reused)
		} else if err := upgrade.SameSettings(st.Format, s.broadcast.Format); err != nil { // an empty disk has taken the broadcast's
			c.problem = err.Error() + "; correct the settings, or this origin will not start again"
		}
	case node.Now()-time.Duration(s.intake.overdue.Load()) < quiet:
		c.cause, c.problem = "overdue", "segments are overdue by the time they arrive, so viewers have no picture; if this lasts, the disk or the encoder's line is too slow"
	case st.Time-live.Start < quiet, st.Programme.Between() && len(st.Feeds) > 0 && st.Time-st.Feeds[len(st.Feeds)-1].Heard < quiet: // the match's first segment is on its way
		c.status = dashboard.OnAir
	default:
		c.status, c.problem = dashboard.NoFeed, "no segments are arriving; start the encoder, or see its log"
	}
	c.problem = cmp.Or(c.problem, s.roster.withheld(st))
	return c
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

// copying says what this member has yet to copy from the others, apart from the log, or returns nil.
func copying(s *Server) error {
	lack := s.library.lacks()
	if lack == nil && s.clerk.Lacking() {
		lack = errors.New("it has yet to copy their summaries")
	} else if lack == nil {
		return nil
	}
	return fmt.Errorf("%w: %w; replace no other member until it has", ledger.ErrCatchingUp, lack)
}

// missing ends a sentence with the members that cannot help, and why.
func (s *Server) missing(st ledger.Status) string {
	var all []string
	unfit := ""
	for _, m := range st.Members {
		if !m.InTouch {
			all = append(all, fmt.Sprintf("%s (%s)", m.Address, s.whyUnreachable(m.Address)))
		} else if m.Unfit != nil {
			unfit += "; " + m.Unfit.Error()
		}
	}
	if len(all) == 0 {
		return unfit
	}
	return unfit + "; no word from " + strings.Join(all, ", ")
}

func (s *Server) whyUnreachable(member string) string {
	if err := s.group.Problem(member); err != nil {
		return err.Error()
	}
	return "it has sent nothing lately"
}

func reuse(seq uint32) string {
	return fmt.Sprintf("number %d, and perhaps those near it, was signed twice, after a disk image or by a second origin; see \"A lost disk\" in the guide", seq)
}
