package origin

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
)

const (
	// changeWithin is how long a change is tried, through elections and other members' changes.
	changeWithin = 10 * time.Second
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

// orders carries out the operator's changes.
type orders struct{ server *Server }

func invalid(format string, a ...any) error {
	return fmt.Errorf("%w: %s", ledger.ErrInvalid, fmt.Sprintf(format, a...))
}

// errand is one of the operator's changes, while it is being carried out.
type errand struct {
	server *Server
	ctx    context.Context
	once   ledger.Once
	limit  time.Time     // as once.Until
	found  ledger.Status // how the group stood when it was given
	waited bool          // or rather, when this member was next in touch
}

// begin ties a change to the present time, and to the group's present state.
func (o orders) begin(ctx context.Context, expires time.Time) (*errand, error) {
	s := o.server
	e := &errand{server: s, ctx: ctx, limit: time.Now().Add(changeWithin)}
	err := e.insist(func() error {
		err := s.keeper.Confirm()
		e.waited = e.waited || err != nil
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("nothing has been changed: %w", err)
	}
	st := s.keeper.Status()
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
		if time.Sleep(followEvery); time.Now().After(e.limit) || e.ctx.Err() != nil || e.server.ctx.Err() != nil {
			break
		}
	}
	return err
}

// amend has the group make a change once, and waits until this member can see that it has. Each try drafts it anew.
func (e *errand) amend(draft func() (ledger.Amendment, error)) error {
	s := e.server
	err := e.insist(func() error {
		a, err := draft()
		if a.Once = e.once; err != nil {
			return err
		}
		return s.keeper.Amend(a)
	})
	if errors.Is(err, ledger.ErrInvalid) {
		return err
	} else if err != nil {
		return fmt.Errorf("the change is not confirmed: %w; see how things stand before you try again", err)
	}
	return e.await(func() error {
		if err := s.keeper.Confirm(); !errors.Is(err, ledger.ErrOutside) { // it may have retired itself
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
	for began := time.Now(); time.Now().Before(e.limit) && e.ctx.Err() == nil; time.Sleep(followEvery) {
		st := e.server.keeper.Status()
		open, _ := st.Programme.Open()
		if moment := 2 * st.Format.Segment; !open.Closing || time.Since(began) > moment || st.Time > st.Fed+moment {
			return
		}
	}
}

// obey has the group carry out an order.
func (o orders) obey(ctx context.Context, given Order) error {
	s := o.server
	meant := programme.Order{
		Action: given.Action, Match: given.Match, Title: given.Title, Planned: instant(given.Planned), WasTitle: given.Was.Title, WasPlanned: instant(given.Was.Planned),
	}
	seen := s.keeper.Status().Programme
	e, err := o.begin(ctx, given.Expires)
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
			return invalid("%v", err)
		}
	}
	if err := e.amend(func() (ledger.Amendment, error) { return ledger.Amendment{Order: &order}, nil }); err != nil {
		return err
	}
	if order.Action == programme.End {
		e.awaitTail()
	}
	p := s.keeper.Status().Programme
	live, _ := p.Live()
	next, _ := p.Next()
	s.log.Info("the operator has changed the programme", "action", given.Action, "on_air", p.OnAir(), "live", live.Title, "next", next.Title)
	return nil
}
