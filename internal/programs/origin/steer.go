package origin

import (
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/dashboard"
)

// postEvery is how soon a new leader puts its allowance in the ledger.
const postEvery = 250 * time.Millisecond

// steerCDN keeps the signed allowance in step with the settings and the census, until the server closes.
// Every member keeps the accounts, and the leader signs.
func (s *Server) steerCDN() {
	g := &governor{cap: s.cfg.CDNMbps * mesh.Mbps, upper: s.cfg.CDNFill == fillAll}
	var last dashboard.Snapshot
	s.measure(&last)
	for ticks, read := time.Tick(postEvery), time.Now(); ; {
		signed, st := s.roster.allowance(), s.keeper.Status()
		standing := servers.DecodeAllowance(signed.Body)
		wanted := g.first(standing)
		if elapsed := time.Since(read); elapsed >= steerEvery {
			before, f := last.Census.Drawn, ledger.WithLadder(st.Format)
			s.measure(&last)
			wanted = g.next(standing, last.Census.Drawn.RateSince(before, elapsed), elapsed, last.Census.Audience, f.Rate(stream.MaxLayers)-f.Rate(1), claimsAt(s)...)
			read = time.Now()
		}
		if wanted != standing && st.Leads && st.Problem == nil {
			if err := s.keeper.Amend(ledger.Amendment{Topic: stream.Allowance, Body: wanted.Encode(), Replaces: signed.Version}); err != nil {
				s.log.Debug("the CDN's allowance stays as it was for now", "error", err)
			}
		}
		select {
		case <-ticks:
		case <-s.ctx.Done():
			return
		}
	}
}
