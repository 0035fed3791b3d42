package control

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/ledger"
	"layermesh/internal/ledger/ingest"
	"layermesh/internal/network/programme"
	"layermesh/internal/programs/origin/seat"
)

const (
	// changeWithin is how long a change is tried, through elections and other members' changes.
	changeWithin = 10 * time.Second
	// AnswerWithin is how long a command waits for the origin.
	AnswerWithin = 2*changeWithin + 10*time.Second
	// glanceEvery is how often the ledger is looked at while a change waits for it.
	glanceEvery = 50 * time.Millisecond
)

// Order is a [programme.Order] as the operator sends it.
type Order struct {
	Action  programme.Action `json:"action"`
	Match   uint32           `json:"match,omitzero"`
	Title   string           `json:"title,omitzero"`
	Planned time.Time        `json:"planned,omitzero"`
	Was     struct {
		Title   *string   `json:"title,omitzero"`
		Planned time.Time `json:"planned,omitzero"`
	} `json:"was,omitzero"`
	// Expires, if set, is a time on the broadcast's clock after which it is not to be carried out.
	Expires time.Time `json:"expires,omitzero"`
}

// instant returns a time as the ledger counts it, or 0 for none.
func instant(t time.Time) mesh.Time {
	if t.IsZero() {
		return 0
	}
	return t.Sub(time.Unix(0, 0)) // which, unlike UnixNano, cannot wrap round
}

// errand is one of the operator's changes, while it is being carried out.
type errand struct {
	desk   *Desk
	ctx    context.Context
	once   ledger.Once
	limit  time.Time     // as once.Until
	found  ledger.Status // how the group stood when it was given
	waited bool          // or rather, when this member was next in touch
}

// begin ties a change to the present time, and to the group's present state.
func (d *Desk) begin(ctx context.Context, expires time.Time) (*errand, error) {
	e := &errand{desk: d, ctx: ctx, limit: time.Now().Add(changeWithin)}
	err := e.insist(func() error {
		err := d.Seat.Confirm()
		e.waited = e.waited || err != nil
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("nothing has been changed: %w", err)
	}
	st := d.Seat.Status()
	left := time.Until(e.limit)
	if !expires.IsZero() {
		left = min(left, max(instant(expires), 0)-st.Time)
	}
	e.once, e.limit, e.found = ledger.Once{ID: rand.Uint64(), Until: st.Time + left}, time.Now().Add(left), st
	if time.Sleep(ingest.HangUpWithin); left <= 0 || ctx.Err() != nil {
		return nil, fmt.Errorf("nothing has been changed: %w", ledger.ErrExpired)
	}
	return e, nil
}

// insist repeats a step until it is done, or is refused for good, or nobody is waiting for it any longer.
func (e *errand) insist(step func() error) error {
	err := step()
	for ; err != nil && !errors.Is(err, ledger.ErrInvalid); err = step() {
		if time.Sleep(glanceEvery); time.Now().After(e.limit) || e.ctx.Err() != nil || e.desk.Running.Err() != nil {
			break
		}
	}
	return err
}

// amend has the group make a change once, and waits until this member can see that it has. Each try drafts it anew.
func (e *errand) amend(draft func() (ledger.Amendment, error)) error {
	d := e.desk
	err := e.insist(func() error {
		a, err := draft()
		if a.Once = e.once; err != nil {
			return err
		}
		return d.Seat.Amend(a)
	})
	if errors.Is(err, ledger.ErrInvalid) {
		return err
	} else if err != nil {
		return fmt.Errorf("the change is not confirmed: %w; see how things stand before you try again", err)
	}
	return e.await(func() error {
		if err := d.Seat.Confirm(); !errors.Is(err, ledger.ErrOutside) { // it may have retired itself
			return err
		}
		return nil
	})
}

// await waits for a sign that a change which has been made has taken effect.
func (e *errand) await(sign func() error) error {
	if err := e.insist(sign); err != nil {
		return fmt.Errorf("the change has been made, but has not taken effect here yet: %w", err)
	}
	return nil
}

// awaitTail gives a match that has been ended a moment to take its last segment, so that the answer can name that.
func (e *errand) awaitTail() {
	for began := time.Now(); time.Now().Before(e.limit) && e.ctx.Err() == nil; time.Sleep(glanceEvery) {
		st := e.desk.Seat.Status()
		open, _ := st.Programme.Open()
		if moment := 2 * st.Format.Segment; !open.Closing || time.Since(began) > moment || st.Time > st.Fed+moment {
			return
		}
	}
}

// Obey has the group carry out an order.
func (d *Desk) Obey(ctx context.Context, given Order) error {
	if d.Swarms.IsFed() || d.Swarms.IsInUse() && d.Seat.Status().Programme.OnAir() { // off air, only a match lets layers in again
		return errNoMatches
	}
	meant := programme.Order{
		Action: given.Action, Match: given.Match, Title: given.Title, Planned: instant(given.Planned), WasTitle: given.Was.Title, WasPlanned: instant(given.Was.Planned),
	}
	seen := d.Seat.Status().Programme
	e, err := d.begin(ctx, given.Expires)
	if err != nil {
		return err
	}
	if err := e.recallFirst(); err != nil {
		return fmt.Errorf("nothing has been changed: %w", err)
	}
	order := e.found.Programme.Aim(meant)
	if e.waited && order.Match != seen.Aim(meant).Match {
		return errors.New("nothing has been changed: the programme moved on while this member was out of touch; look at it, and try again")
	}
	if order.Match == 0 { // one that fits nothing now must not wait for a state that it does fit
		if _, err := e.found.Programme.Obey(order, programme.Air{Now: e.found.Time, Last: e.found.Last.Seq}); err != nil && !errors.Is(e.found.Problem, ledger.ErrLost) {
			return seat.Invalid("%v", err)
		}
	}
	if err := e.amend(func() (ledger.Amendment, error) { return ledger.Amendment{Order: &order}, nil }); err != nil {
		return err
	}
	if order.Action == programme.End {
		e.awaitTail()
	}
	p := d.Seat.Status().Programme
	live, _ := p.Live()
	next, _ := p.Next()
	d.Log.Info("the operator has changed the programme", "action", given.Action, "on_air", p.OnAir(), "live", live.Title, "next", next.Title)
	return nil
}

// recallFirst has a ledger that is in doubt catch up with the archive before an order is judged. Any other waits for no archive.
func (e *errand) recallFirst() error {
	d := e.desk
	if !e.found.Lost && !d.Seat.Catalogue().InDoubt() {
		return nil
	}
	err := e.insist(d.Archive.Recall)
	e.found = d.Seat.Status()
	return err
}
