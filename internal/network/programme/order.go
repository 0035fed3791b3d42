package programme

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"layermesh/internal/core/mesh"
)

// Limits, which keep the ledger's state and the bulletin small.
const (
	MaxTitle     = 120 // characters
	MaxScheduled = 100
	MaxEnded     = 500 // the oldest are then forgotten

	// A start time further off than these is a slip of the finger.
	furthestAhead = 2 * 366 * 24 * time.Hour
	furthestBack  = time.Hour
)

// Action is what an order does.
type Action string

// The actions.
const (
	Schedule Action = "schedule" // adds a match, with a Title and a Planned time
	Change   Action = "change"   // gives a match another Title, or if it has not started, another Planned time
	Cancel   Action = "cancel"   // removes a scheduled match
	Start    Action = "start"    // puts a match on air: the one named, or the next that has any Title given, or else a new one
	End      Action = "end"      // takes the live match off air; if one is named, it must be that one
)

// Order is one of the operator's changes.
type Order struct {
	Action  Action
	Match   uint32    `json:",omitzero"`
	Title   string    `json:",omitzero"`
	Planned mesh.Time `json:",omitzero"`

	// WasTitle and WasPlanned, if set, are what the operator saw of the match that is named. The order is refused if that has changed.
	WasTitle   *string   `json:",omitzero"`
	WasPlanned mesh.Time `json:",omitzero"`
}

// Aim returns an order with the number of the match that it would act on now, so that it can act on no other later.
func (p Programme) Aim(o Order) Order {
	if o.Match != 0 || o.WasTitle != nil || o.WasPlanned != 0 {
		return o
	}
	if m, is := p.Live(); is && o.Action == End {
		o.Match = m.ID
	} else if m, is := p.at(p.startable(strings.TrimSpace(o.Title))); is && o.Action == Start {
		o.Match, o.Title = m.ID, ""
	}
	return o
}

// startable returns the place of the match that a Start with no number means, or -1.
func (p Programme) startable(title string) int {
	if p.Held && title == "" && p.first(Scheduled) >= 0 {
		return -1 // it could mean either
	}
	return slices.IndexFunc(p.Matches, func(m Match) bool {
		return (m.State == Scheduled || m.State == Live && p.Held) && (title == "" || m.Title == title)
	})
}

// Obey returns the programme after an order, or says in a sentence for the operator why that cannot be.
func (p Programme) Obey(o Order, air Air) (Programme, error) {
	air.Now, o.Planned, o.Title = air.Now.Truncate(time.Millisecond), o.Planned.Truncate(time.Millisecond), strings.TrimSpace(o.Title)
	if err := o.check(air.Now); err != nil {
		return p, err
	} else if p.Count == 0 && p.Held && o == (Order{Action: Start}) {
		return Programme{}, nil
	}
	next := Programme{slices.Clone(p.Matches), max(p.Count, air.Used), p.Held && (p.Count > 0 || air.Last > 0), max(air.Now, p.Changed+1)}
	if p.Count == 0 && air.Last > 0 {
		next.addUnplanned(o, air)
	}
	if err := next.apply(o, air); err != nil {
		return p, err
	}
	next.tidy()
	return next, nil
}

// addUnplanned makes a match of whatever went out before there was a programme. If that is still being fed, only an End stops it.
func (p *Programme) addUnplanned(o Order, air Air) {
	i := p.add(Match{State: Live, Start: air.Began, End: air.Until, First: 1, Last: air.Last, Restored: air.Restored, Unplanned: true})
	if (air.IsQuiet() || air.Until <= air.Now) && o.Action != End {
		p.end(i, air)
		p.Matches[i].End, p.Matches[i].Closing = air.Until, false
	}
}

// tidy puts the matches in order, and forgets the oldest.
func (p *Programme) tidy() {
	p.sort()
	p.Matches = p.Matches[max(p.ended()-MaxEnded, 0):]
}

func (p *Programme) sort() {
	slices.SortFunc(p.Matches, func(a, b Match) int {
		return cmp.Or(cmp.Compare(b.State, a.State), cmp.Compare(a.Begins(), b.Begins()), cmp.Compare(a.Stop, b.Stop), cmp.Compare(a.ID, b.ID))
	})
}

func (o Order) check(now mesh.Time) error {
	titled, timed := o.Title != "", o.Planned != 0
	switch {
	case !slices.Contains([]Action{Schedule, Change, Cancel, Start, End}, o.Action):
		return fmt.Errorf("%.40q is not an action; use schedule, change, cancel, start or end", o.Action)
	case utf8.RuneCountInString(o.Title) > MaxTitle:
		return fmt.Errorf("the title has %d characters; keep it to %d", utf8.RuneCountInString(o.Title), MaxTitle)
	case !isLine(o.Title):
		return errors.New("the title must be one line of UTF-8 text, with no control characters")
	case o.Action == Schedule && (!titled || !timed || o.Match != 0):
		return errors.New("to schedule a match, give its title and its start time, and no number")
	case o.Action == Change && (o.Match == 0 || !titled && !timed):
		return errors.New("to change a match, give its number, and a new title or start time")
	case o.Action == Cancel && (o.Match == 0 || titled || timed):
		return errors.New("to cancel a match, give only its number")
	case o.Action == Start && (timed || titled && o.Match != 0):
		return errors.New("to start a match, give either its number or a title, and no start time")
	case o.Action == End && (titled || timed):
		return errors.New("to end a match, give no title or start time")
	case o.Match == 0 && (o.WasTitle != nil || o.WasPlanned != 0):
		return errors.New("to say how a match was, give its number")
	case timed && o.Planned < now-furthestBack:
		return errors.New("that start time has passed; check its date and its time zone")
	case timed && o.Planned > now+furthestAhead:
		return errors.New("that start time is over two years away; check its date")
	}
	return nil
}

// isLine reports whether text is safe to print: it can neither move a terminal's cursor nor begin another line.
// A decoder leaves U+FFFD for bytes that were not UTF-8, so that is refused too.
func isLine(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool {
		return unicode.IsControl(r) || r == utf8.RuneError || r == '\u2028' || r == '\u2029'
	})
}

func (p *Programme) apply(o Order, air Air) error {
	named, live := slices.IndexFunc(p.Matches, func(m Match) bool { return m.ID == o.Match }), p.first(Live)
	if o.Match != 0 && named < 0 {
		return fmt.Errorf("there is no match %d", o.Match)
	}
	renames := o.Action == Change && o.Planned == 0
	if m, _ := p.at(named); m.State == Ended && !renames {
		return fmt.Errorf("match %d has already ended", m.ID)
	} else if m.State == Live && !renames && o.Action != End && !(p.Held && o.Action == Start) {
		return fmt.Errorf("match %d has already started", m.ID)
	} else if o.WasTitle != nil && *o.WasTitle != m.Title || o.WasPlanned != 0 && o.WasPlanned != m.Planned {
		return fmt.Errorf("match %d has been changed meanwhile; look at it, and try again", m.ID)
	}
	switch o.Action {
	case Schedule:
		if next := p.first(Scheduled); next >= 0 && len(p.Matches)-next >= MaxScheduled {
			return fmt.Errorf("%d matches are scheduled, which is the most; add this one once another has been played", MaxScheduled)
		}
		p.add(Match{Title: o.Title, State: Scheduled, Planned: o.Planned})
	case Change:
		m := &p.Matches[named]
		m.Title, m.Planned, m.Changed = cmp.Or(o.Title, m.Title), cmp.Or(o.Planned, m.Planned), p.Changed
		m.replan(o.Planned)
	case Cancel:
		p.Matches = slices.Delete(p.Matches, named, named+1)
	case Start:
		p.leaveUnsealed(air)
		return p.start(named, o.Title, air)
	case End:
		if live < 0 || named >= 0 && named != live {
			return errors.New("only a match that is live can be ended")
		}
		p.end(live, air)
	}
	return nil
}

// start puts on air the match in a place, or if that is -1, the one that has a title. That ends one which is held, or has no title.
func (p *Programme) start(named int, title string, air Air) error {
	live := p.first(Live)
	if named < 0 {
		named = p.startable(title)
	}
	switch m, _ := p.at(live); {
	case m.Title != "" && !p.Held:
		return fmt.Errorf("match %d is live; end it first", m.ID)
	case named < 0 && title != "":
		named = p.add(Match{Title: title})
	case named < 0 && p.Held:
		return fmt.Errorf("match %d may still be going on; give its number to go on with it, or another's", m.ID)
	case named < 0:
		return errors.New("no match is scheduled; give a title to start one now")
	}
	if named != live {
		if live >= 0 {
			p.end(live, air)
		}
		p.Matches[named].State, p.Matches[named].Start = Live, air.Now
	}
	p.Matches[named].Changed, p.Held = p.Changed, false
	return nil
}

// leaveUnsealed gives up on the matches that are closing, if the leader is of a release that would never close them.
func (p *Programme) leaveUnsealed(air Air) {
	for i, m := range p.Matches {
		if m.Closing && air.Abrupt {
			p.Matches[i].Closing, p.Matches[i].Stop = false, 0
		}
	}
}

// add returns the new match's place.
func (p *Programme) add(m Match) int {
	p.Count++
	m.ID, m.Changed = p.Count, p.Changed
	p.Matches = append(p.Matches, m)
	return len(p.Matches) - 1
}

// replan takes a new start time as the operator's word that the match has yet to be played.
func (m *Match) replan(planned mesh.Time) { m.Restored = m.Restored && planned == 0 }

// end ends the match in a place. One that is held ends where it was last known to be.
func (p *Programme) end(i int, air Air) {
	m := &p.Matches[i]
	m.State, m.Changed = Ended, p.Changed
	if p.Held {
		m.End, m.Restored, p.Held = max(m.End, m.Start), true, false
		return
	}
	m.End = max(m.End, air.Now, air.Until)
	if !air.Abrupt {
		m.Stop, m.Closing = air.Now, m.First == 0 || air.Reached < air.Now
	}
}
