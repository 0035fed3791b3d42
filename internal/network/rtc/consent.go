package rtc

// That genuine packets keep coming does not show that they come from where this end sends, or that anyone there still wants
// what it sends. Only the return of a secret does (RFC 7675). The secret goes in a heartbeat of SCTP and not in
// a check of ICE, since the agent knows nothing of a far end that has moved.

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"time"

	"layermesh/internal/core/mesh"
)

const (
	// A far end is asked about askAfter after its last answer, and again every askAgain. Its consent lapses after
	// consentLasts. All but the second are from RFC 7675, 5.1. The questions also keep routers' mappings alive.
	askAfter, askSpread = 5 * time.Second, 2 * time.Second
	askAgain            = 2 * time.Second
	consentLasts        = 30 * time.Second
)

// consent is a far end's leave to send to it.
type consent struct {
	secret       uint64 // that renews it, once
	askAt, until mesh.Time
}

func (c *consent) renew(now mesh.Time) {
	c.secret = newSecret()
	c.askAt = now + askAfter - askSpread/2 + mathrand.N(askSpread)
	c.until = now + consentLasts
}

func newSecret() uint64 {
	var secret [8]byte
	rand.Read(secret[:])
	return be.Uint64(secret[:])
}
