package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"layermesh/internal/network/programme"
	"layermesh/internal/programs/dashboard"
	"layermesh/internal/programs/origin/control"
	"layermesh/internal/programs/when"
)

// matchCmd changes the programme of this machine's origin. Its subcommands are given it, for the settings.
type matchCmd struct {
	originFlags `embed:""`

	List     matchListCmd     `cmd:"" default:"1" help:"List the matches: past, live and scheduled."`
	Schedule matchScheduleCmd `cmd:"" help:"Announce a match. Viewers see a countdown until you start it. Video that is already on air stays on air."`
	Start    matchStartCmd    `cmd:"" help:"Put a match on air: the next that is scheduled, unless you name another."`
	End      matchEndCmd      `cmd:"" help:"Take the live match off air. Viewers see it to its last picture, and then that it is over."`
	Change   matchChangeCmd   `cmd:"" help:"Give a match another title or start time."`
	Cancel   matchCancelCmd   `cmd:"" help:"Remove a scheduled match."`
}

// order has one carried out, and prints the programme from the last match that has ended.
func (c *matchCmd) order(ctx context.Context, stdout io.Writer, o control.Order) error {
	client, err := c.client()
	if err != nil {
		return err
	}
	l, err := client.Order(ctx, o)
	if err != nil {
		return err
	}
	for len(l.Matches) > 1 && l.Matches[1].State == programme.Ended.String() && l.Matches[0].ID != o.Match {
		l.Matches = l.Matches[1:]
	}
	return printProgramme(stdout, l)
}

func printProgramme(stdout io.Writer, l dashboard.Listing) error {
	table, summary := tabwriter.NewWriter(stdout, 0, 0, 2, ' ', 0), "No match is live, so no video goes out until `layermesh match start`."
	if l.OnAir {
		summary = "There is no programme, so whatever the encoder sends goes out."
	}
	if len(l.Matches) > 0 {
		fmt.Fprintln(table, "MATCH\tSTATE\tSTART\t\tSEGMENTS\tTITLE")
	}
	for _, m := range l.Matches {
		var note, segments string
		switch left := m.Planned.Sub(l.Now); {
		case m.State == programme.Ended.String():
			note = "until " + m.End.Local().Format("15:04")
		case m.State == programme.Live.String() && !l.OnAir:
			note, summary = "held", fmt.Sprintf("Match %d may have ended, so no video goes out until `layermesh match start %[1]d`.", m.ID)
		case m.State == programme.Live.String():
			note, summary = "for "+when.Span(l.Now.Sub(m.Start)), fmt.Sprintf("Match %d is on air until `layermesh match end`.", m.ID)
		case left > 0:
			note = "in " + when.Span(left)
		default:
			note = "due now"
		}
		if m.Last > 0 {
			segments = fmt.Sprint(m.First, " to ", m.Last)
		} else if m.First > 0 {
			segments = fmt.Sprint("from ", m.First)
		}
		start := cmp.Or(m.Start, m.Planned).Local().Format("Mon 2006-01-02 15:04 MST")
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\n", m.ID, m.State, start, note, cmp.Or(segments, "-"), cmp.Or(m.Title, "(untitled)"))
	}
	fmt.Fprintln(table, summary)
	advise(table, l.Matches)
	return table.Flush()
}

// advise says what the operator must do for a match to be sealed with all its video.
func advise(out io.Writer, matches []dashboard.Match) {
	if i := slices.IndexFunc(matches, func(m dashboard.Match) bool { return m.Closing }); i >= 0 {
		fmt.Fprintf(out, "Match %d is still taking the video from before its end, so leave the encoder running until `layermesh match list` gives its last segment.\n", matches[i].ID)
	}
	if i := slices.IndexFunc(matches, func(m dashboard.Match) bool { return m.Restored && m.State == programme.Scheduled.String() }); i >= 0 {
		fmt.Fprintf(out, "Match %d was scheduled before a restore. If it has not been played, give it its time again with `layermesh match change %[1]d --at TIME`, or it cannot be proved whole.\n", matches[i].ID)
	}
}

// startFlags say when a match is to start.
type startFlags struct {
	At string         `xor:"start" placeholder:"TIME" help:"When it starts, by this machine's time zone unless you add one: 19:45, 'YYYY-MM-DD 15:00' or YYYY-MM-DDT15:00+01:00."`
	In *time.Duration `xor:"start" placeholder:"SPAN" help:"How soon it starts, such as 90m."`
}

// planned returns the zero time if neither flag was given. A time with no date is the next such.
func (f startFlags) planned(now time.Time) (time.Time, error) {
	if f.In != nil {
		return now.Add(*f.In), nil
	} else if f.At == "" {
		return time.Time{}, nil
	}
	if t, err := when.Parse(f.At, now.Location()); !errors.Is(err, when.ErrSyntax) {
		return t, err
	}
	for days := -1; days <= 2; days++ { // in another zone, it may be another day
		if t, err := when.Parse(now.AddDate(0, 0, days).Format(time.DateOnly)+f.At, now.Location()); !t.Before(now.Truncate(time.Minute)) {
			return t, err
		}
	}
	return time.Time{}, fmt.Errorf("--at is %.40q; use a time such as 19:45, '%s 15:00' or %[2]sT15:00+01:00", f.At, now.AddDate(0, 0, 1).Format(time.DateOnly))
}

type matchListCmd struct{}

func (matchListCmd) Run(ctx context.Context, match *matchCmd, stdout io.Writer) error {
	client, err := match.client()
	if err != nil {
		return err
	}
	l, err := client.Programme(ctx)
	if err != nil {
		return err
	}
	return printProgramme(stdout, l)
}

type matchScheduleCmd struct {
	Title string     `arg:"" help:"What viewers are told is on, in quotes."`
	When  startFlags `embed:""`
}

func (c *matchScheduleCmd) Run(ctx context.Context, match *matchCmd, stdout io.Writer) error {
	planned, err := c.When.planned(time.Now())
	if err != nil || planned.IsZero() {
		return cmp.Or(err, errors.New("say when it starts, with --at or --in"))
	}
	return match.order(ctx, stdout, control.Order{Action: programme.Schedule, Title: c.Title, Planned: planned})
}

// errNoMatchZero is for the number that in an order stands for none.
var errNoMatchZero = errors.New("there is no match 0")

type matchStartCmd struct {
	Which string `arg:"" optional:"" help:"The number or title of a scheduled match, or the title of a new one."`
}

func (c *matchStartCmd) Run(ctx context.Context, match *matchCmd, stdout io.Writer) error {
	if number, err := strconv.ParseUint(c.Which, 10, 32); err == nil && number == 0 {
		return errNoMatchZero
	} else if err == nil {
		return match.order(ctx, stdout, control.Order{Action: programme.Start, Match: uint32(number)})
	}
	return match.order(ctx, stdout, control.Order{Action: programme.Start, Title: c.Which})
}

type matchEndCmd struct {
	Number *uint32 `arg:"" optional:"" help:"End it only if it has this number."`
}

func (c *matchEndCmd) Run(ctx context.Context, match *matchCmd, stdout io.Writer) error {
	o := control.Order{Action: programme.End}
	if override(&o.Match, c.Number); c.Number != nil && o.Match == 0 {
		return errNoMatchZero
	}
	return match.order(ctx, stdout, o)
}

type matchChangeCmd struct {
	Number uint32     `arg:"" help:"The match's number."`
	Title  string     `placeholder:"TEXT" help:"Its new title."`
	When   startFlags `embed:""`
}

func (c *matchChangeCmd) Run(ctx context.Context, match *matchCmd, stdout io.Writer) error {
	planned, err := c.When.planned(time.Now())
	if err != nil {
		return err
	}
	return match.order(ctx, stdout, control.Order{Action: programme.Change, Match: c.Number, Title: c.Title, Planned: planned})
}

type matchCancelCmd struct {
	Number uint32 `arg:"" help:"The match's number."`
}

func (c *matchCancelCmd) Run(ctx context.Context, match *matchCmd, stdout io.Writer) error {
	return match.order(ctx, stdout, control.Order{Action: programme.Cancel, Match: c.Number})
}
