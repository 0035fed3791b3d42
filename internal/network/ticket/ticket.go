// Package ticket decides who may watch a broadcast that is not open to all, as
// docs/operators/tickets.md specifies.
//
// A ticket is a JSON Web Token, signed by the broadcaster's site over a viewer's public
// key. A [Rule] checks one offline, and a [Holder] keeps a viewer's own fresh. Nothing
// here reads a clock: every time is the origin's, and is passed in.
package ticket

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/streamlink"
)

const (
	// MaxLen leaves a site room for claims of its own, and a proof with its ticket in one packet.
	MaxLen = 1024
	// skew is how far a site's clock may be ahead of the origin's. Many libraries
	// set "nbf" to the present, and such a ticket must not be refused for it.
	skew = time.Minute
	// hlsScope marks a token as good for whoever bears it.
	hlsScope = "hls"
)

// Reasons to refuse a ticket.
var (
	ErrMissing        = errors.New("there is no ticket")
	ErrForged         = errors.New("the ticket is not a JWT signed with EdDSA by this broadcast's issuer")
	ErrOtherBroadcast = errors.New("the ticket is for another broadcast")
	ErrOtherViewer    = errors.New("the ticket was made out to another viewer")
	ErrNotForHLS      = errors.New("the ticket is not one for HLS")
	ErrEndless        = errors.New("the ticket does not say when it expires")
	ErrExpired        = errors.New("the ticket has expired")
	ErrEarly          = errors.New("the ticket is not valid yet")
)

// Term is when a ticket is valid, on the origin's clock.
type Term struct{ From, Expires mesh.Time }

// Forever is the term of those who need no ticket.
var Forever = Term{Expires: mesh.Never}

// At says why the term does not cover an instant, if it does not.
func (t Term) At(origin mesh.Time) error {
	switch {
	case origin >= t.Expires:
		return ErrExpired
	case origin < t.From-skew:
		return ErrEarly
	}
	return nil
}

// Rule is what makes a ticket good for one broadcast.
type Rule struct {
	Issuer   ed25519.PublicKey // nil if the broadcast is open to all
	Audience string
}

// RuleOf returns the rule of a link's broadcast.
func RuleOf(l streamlink.Link) Rule {
	name, _, _ := strings.Cut(l.Stream.Name, streamlink.TrackMark) // one ticket opens all of a stream's tracks
	return Rule{l.Issuer, KeyText(l.Stream.Key) + "/" + name}
}

// KeyText writes a public key as links, tickets and JWKs do.
func KeyText(key ed25519.PublicKey) string { return base64.RawURLEncoding.EncodeToString(key) }

// Check returns the term of a ticket shown by someone who has proved that it holds a key.
func (r Rule) Check(token string, holder ed25519.PublicKey) (Term, error) {
	c, err := r.read(token)
	if err != nil {
		return Term{}, err
	}
	if c.holder != KeyText(holder) {
		return Term{}, ErrOtherViewer
	}
	return c.term(), nil
}

// CheckBearer returns the term in which a token admits an HLS player, and when that player must stop.
// It refuses a viewer's ticket, of which every neighbour has a copy.
func (r Rule) CheckBearer(token string) (admits Term, until mesh.Time, err error) {
	c, err := r.read(token)
	switch {
	case err != nil:
		return Term{}, 0, err
	case c.scope != hlsScope || c.bound:
		return Term{}, 0, ErrNotForHLS
	case c.until == 0:
		return c.term(), mesh.Never, nil
	}
	return c.term(), instant(c.until), nil
}

// claims is what an issuer has signed. A time that it left out is 0.
type claims struct {
	audience                  []string
	notBefore, expires, until float64 // in seconds from 1970
	scope                     string
	bound                     bool   // it has a "cnf"
	holder                    string // the key in that
}

func (r Rule) read(token string) (claims, error) {
	if token == "" {
		return claims{}, ErrMissing
	}
	if len(token) > MaxLen || len(r.Issuer) != ed25519.PublicKeySize {
		return claims{}, ErrForged
	}
	switch c, ok := open(token, r.Issuer); {
	case !ok:
		return c, ErrForged
	case !slices.Contains(c.audience, r.Audience):
		return c, ErrOtherBroadcast
	case c.expires == 0 || instant(c.expires) == mesh.Never:
		return c, ErrEndless
	default:
		return c, nil
	}
}

func (c claims) term() Term { return Term{instant(c.notBefore), instant(c.expires)} }

// instant converts seconds from 1970. It gives Never from the year 2106 on, where a time
// lands that was written in milliseconds by mistake.
func instant(seconds float64) mesh.Time {
	if seconds >= 1<<32 {
		return mesh.Never
	}
	return mesh.Time(max(seconds, 0)*1000) * time.Millisecond
}
