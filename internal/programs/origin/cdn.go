package origin

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/ledger"
	"layermesh/internal/programs/dashboard"
)

const (
	// pullFolder is where the public port serves the objects, under a secret name. pullFile, in the data folder, has the whole address.
	pullFolder = "/pull/"
	pullFile   = "pull.url"
	// postEvery is how soon a new leader puts its allowance in the ledger.
	postEvery = 250 * time.Millisecond
)

// pullPath returns the secret path under which the operator's CDN and relays ask for objects. It follows
// from the key alone, so it is the same at every member, and a CDN's settings outlast the broadcast.
func pullPath(key ed25519.PrivateKey) string {
	mac := hmac.New(sha256.New, key.Seed())
	fmt.Fprint(mac, "layermesh pull")
	return fmt.Sprintf("%s%.16x", pullFolder, mac.Sum(nil))
}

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
			wanted = g.next(standing, last.Census.Drawn.RateSince(before, elapsed), elapsed, last.Census.Audience, f.Rate(stream.MaxLayers)-f.Rate(1))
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
