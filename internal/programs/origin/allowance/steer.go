// Package allowance keeps what an audience takes from the CDN within the operator's cap, and checks that the CDN works.
package allowance

import (
	"context"
	"log/slog"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/tracker"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/chore"
)

// postEvery is how soon a new leader puts its allowance in the ledger.
const postEvery = 250 * time.Millisecond

// Ledger is where the allowance is signed.
type Ledger interface {
	Status() ledger.Status
	Bulletin(stream.Topic) ledger.Bulletin
	Amend(ledger.Amendment) error
}

// Audience is what the tracker knows of the viewers.
type Audience interface {
	Census() tracker.Census
	Claims() []tracker.Claim
}

// Policy is the operator's.
type Policy struct {
	Cap   float64 // in bytes a second, or 0 for none
	Upper bool    // the CDN may give more than the base
}

// Steer keeps the signed allowance in step with a policy and the census, until the context ends.
// Every member keeps the accounts, and the leader signs.
func Steer(ctx context.Context, p Policy, l Ledger, audience Audience, log *slog.Logger) {
	g := &governor{cap: p.Cap, upper: p.Upper}
	last, read := audience.Census(), time.Now()
	chore.Every(ctx, postEvery, func() {
		signed, st := l.Bulletin(stream.Allowance), l.Status()
		standing := servers.DecodeAllowance(signed.Body)
		wanted := g.first(standing)
		if elapsed := time.Since(read); elapsed >= steerEvery {
			before, f := last.Drawn, ledger.WithLadder(st.Format)
			last, read = audience.Census(), time.Now()
			wanted = g.next(standing, last.Drawn.RateSince(before, elapsed), elapsed, last.Audience, f.Rate(stream.MaxLayers)-f.Rate(1), audience.Claims()...)
		}
		if wanted == standing || !st.Leads || st.Problem != nil {
			return
		}
		err := l.Amend(ledger.Amendment{Topic: stream.Allowance, Body: wanted.Encode(), Replaces: signed.Version})
		if err != nil {
			log.Debug("the CDN's allowance stays as it was for now", "error", err)
		}
	})
}
