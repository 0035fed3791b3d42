package swarms

import (
	"slices"
	"strconv"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/origin/decision"
	"layermesh/internal/programs/origin/roster"
	"layermesh/internal/programs/origin/settings"
)

// The rollout in the terms of package decision.
const (
	subject = "rollout"
	// forgotten is its value once the last decision may have been lost. The mesh is then off.
	forgotten = "forgotten"
	// noteFile, in the channel's folder, is this member's [decision.Witness].
	noteFile = "seen-rollout"
)

// decided returns the plan's decision, if it has one.
func (p plan) decided() decision.Set {
	switch {
	case p.Forgotten:
		return decision.Set{subject: {Value: forgotten, At: p.Decided}}
	case len(p.Settings) > 0:
		return decision.Set{subject: {Value: strconv.Itoa(p.Rollout), At: p.Decided}}
	}
	return decision.Set{}
}

func (p *plan) decide(d decision.Decision) {
	p.Rollout, _ = strconv.Atoi(d.Value)
	p.Decided, p.Forgotten = d.At, d.Value == forgotten
}

func (p *plan) roll(value string, now mesh.Time) {
	p.decide(decision.Decision{Value: value, At: decision.Decision{At: p.Decided}.Next(now)})
}

// doubt turns the mesh off if the ledger has been lost or restored. No encoder or viewer need have heard the last rollout,
// so only the operator can say what it is.
func (p *plan) doubt(doubts uint32) {
	if doubts > p.Doubts {
		p.Doubts = doubts
		p.decide(decision.Decision{Value: forgotten, At: p.Decided + uint64(doubts)})
	}
}

// begin gives a plan its first rollout: the last broadcast's, or else a member's setting.
func (p *plan) begin(h roster.Heritage, percent int) {
	switch {
	case h.Doubted != 0:
		p.decide(decision.Decision{Value: forgotten, At: h.Doubted})
	case h.Decided:
		p.decide(h.Decision)
	default:
		p.Rollout = percent
	}
}

// Decisions returns what a ledger that is not running had decided of the rollout.
func Decisions(remains ledger.Remains) decision.Set {
	p := readPlan(remains.Bulletin(stream.Tracks))
	p.doubt(remains.Doubts)
	return p.decided()
}

// said returns what some settings say of it.
func said(now settings.Current) decision.Settings {
	s := decision.Settings{Written: now.Written}
	if now.RolloutDepth > 0 {
		s.Values = map[string]decision.Setting{subject: {Value: strconv.Itoa(now.RolloutPercent), Depth: now.RolloutDepth}}
	}
	return s
}

// assume stands in for the note that release 0.5 did not keep, by a plan on this member's own disk.
func (k *Keeper) assume(b ledger.Bulletin) {
	p := readPlan(b)
	if was, known := p.Settings[k.cfg.Seat.Self()]; known {
		k.witness.Assume(p.decided(), decision.Settings{Values: map[string]decision.Setting{subject: {Value: strconv.Itoa(was), Depth: 1}}})
	}
}

// draft is a plan on its way to the log.
type draft struct {
	plan
	from   ledger.Bulletin
	status ledger.Status

	settings  settings.Current
	judged    bool // against the latest decision, which may have yet to be inherited
	edited    bool // they have made a new one
	overruled bool
}

// draft returns the plan with any later edit of this member's settings. Those are read last, so they are no older than the plan.
func (k *Keeper) draft() draft {
	d := draft{from: k.cfg.Seat.Bulletin(stream.Tracks), status: k.cfg.Seat.Status()}
	d.plan, d.settings = readPlan(d.from), k.cfg.Settings()
	d.doubt(d.status.Doubts)
	isFirst := len(d.decided()) == 0
	if isFirst {
		h := k.cfg.Roster.Inherited(subject)
		if h.Pending {
			return d
		}
		d.begin(h, d.settings.RolloutPercent)
		isFirst = !h.Decided && !d.Forgotten
	}
	d.Settings[k.cfg.Seat.Self()] = d.settings.RolloutPercent
	decided := d.decided()
	if isFirst {
		clear(decided)
	}
	raises, agreed := d.settings.RolloutPercent > d.Rollout, d.isAgreed()
	disputed := func(string, string) bool { return !isFirst && raises && !agreed }
	later, overruled := k.witness.Judge(decided, said(d.settings), disputed, func(string, string) bool { return !raises && agreed })
	if value, edited := later[subject]; edited {
		d.roll(value, d.status.Time)
	}
	d.judged, d.edited, d.overruled = true, len(later) > 0, len(overruled) > 0
	return d
}

// isAgreed reports whether every member's settings have the same rollout as this one's.
func (d draft) isAgreed() bool {
	return !slices.ContainsFunc(d.status.Members, func(m ledger.Member) bool { return d.Settings[m.Address] != d.settings.RolloutPercent })
}

// witnessed notes a draft that the ledger has confirmed, or that changes nothing.
func (k *Keeper) witnessed(d draft) {
	if !d.judged || d.settings.Edited {
		return
	}
	if d.overruled {
		k.cfg.Log.Warn("rollout_percent has changed, but may be older than the rollout, so that stands; use `layermesh rollout`",
			"rollout", d.Rollout, "rollout_percent", d.settings.RolloutPercent)
	}
	_ = k.witness.Saw(d.decided(), said(d.settings), func() bool { return false }) // the ledger reports a disk that fails
}

// Witness takes any edit of rollout_percent, and notes that any further one is later than the rollout as it stands.
func (k *Keeper) Witness() {
	_, _ = k.change(false, func(*plan, ledger.Status) error { return nil }) // the next look tries again
}

// Roll drafts the operator's change of the rollout.
func (k *Keeper) Roll(percent int) ledger.Amendment {
	d := k.draft()
	d.roll(strconv.Itoa(percent), d.status.Time)
	d.Settings[k.cfg.Seat.Self()] = d.settings.RolloutPercent
	return d.amendment(d.from, d.status.Time)
}

// Rollout returns the percentage of viewers that are to use the mesh.
func (k *Keeper) Rollout() int { return k.draft().Rollout }
