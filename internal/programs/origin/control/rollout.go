package control

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"layermesh/internal/ledger"
	"layermesh/internal/programs/origin/seat"
)

// RolloutPath is where the operator reads and changes the share of viewers who use the mesh, for a stream that is carried as it is.
const RolloutPath = "/rollout"

// Rollout is that share.
type Rollout struct {
	Percent *int `json:"percent"`
	// InUse says, in an answer, that the channel has such a stream.
	InUse bool `json:"in_use"`
}

// Swarms is what the desk needs of [swarms.Keeper].
type Swarms interface {
	IsInUse() bool
	IsFed() bool
	Rollout() int
	Roll(percent int) ledger.Amendment
	Witness()
}

var errNoMatches = seat.Invalid("this channel carries a stream as it is, which your own player starts and ends, so it has no matches; use `layermesh rollout` to turn the mesh on and off")

// Rollouts is the handler of [RolloutPath].
func (d *Desk) Rollouts() http.Handler {
	return control(RolloutPath, `{"percent": 25}`, d.Roll, func() Rollout { return Rollout{new(d.Swarms.Rollout()), d.Swarms.IsInUse()} })
}

// Roll changes it.
func (d *Desk) Roll(ctx context.Context, r Rollout) error {
	if r.Percent == nil || *r.Percent < 0 || *r.Percent > 100 {
		return seat.Invalid("give the rollout as a percentage from 0 to 100")
	}
	e, err := d.begin(ctx, time.Time{})
	if err == nil {
		err = e.amend(func() (ledger.Amendment, error) { return d.Swarms.Roll(*r.Percent), nil })
	}
	if err == nil {
		d.Swarms.Witness()
		d.Log.Info("the operator has changed the rollout", "percent", *r.Percent)
	}
	return err
}

// Rollout sets it, unless the percentage is nil, and returns it.
func (c *Client) Rollout(ctx context.Context, percent *int) (Rollout, error) {
	if percent == nil {
		return call[Rollout](ctx, c, http.MethodGet, RolloutPath, nil)
	}
	body, _ := json.Marshal(Rollout{Percent: percent}) // it has nothing that can fail
	return call[Rollout](ctx, c, http.MethodPatch, RolloutPath, body)
}
