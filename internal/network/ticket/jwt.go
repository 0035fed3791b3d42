//go:build !js

package ticket

import (
	"crypto/ed25519"
	"crypto/rand"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// payload is a token's claims as JSON.
type payload struct {
	jwt.RegisteredClaims
	Confirmation *confirmation    `json:"cnf,omitempty"` // RFC 7800
	Scope        any              `json:"scope,omitempty"`
	Until        *jwt.NumericDate `json:"until,omitempty"`

	// These hide the library's, which would refuse a token for the type of a claim that nobody reads.
	ID       any `json:"jti,omitempty"`
	Subject  any `json:"sub,omitempty"`
	Issuer   any `json:"iss,omitempty"`
	IssuedAt any `json:"iat,omitempty"`
}

type confirmation struct {
	Key jwk `json:"jwk"`
}

// jwk is an Ed25519 public key, as RFC 8037 writes it.
type jwk struct {
	Type  string `json:"kty"`
	Curve string `json:"crv"`
	X     string `json:"x"`
}

// The library would judge times by the wall clock, so that is left to [Term.At].
var parser = jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodEdDSA.Alg()}), jwt.WithoutClaimsValidation())

// open returns a token's claims, if the issuer signed it.
func open(token string, issuer ed25519.PublicKey) (c claims, ok bool) {
	var p payload
	if _, err := parser.ParseWithClaims(token, &p, func(*jwt.Token) (any, error) { return issuer, nil }); err != nil {
		return c, false
	}
	c = claims{audience: p.Audience, notBefore: seconds(p.NotBefore), expires: seconds(p.ExpiresAt), until: seconds(p.Until)}
	c.scope, _ = p.Scope.(string)
	if p.Confirmation != nil {
		c.bound, c.holder = true, p.Confirmation.Key.X
	}
	return c, true
}

func seconds(d *jwt.NumericDate) float64 {
	if d == nil {
		return 0
	}
	return float64(d.Unix())
}

// Issuer signs tickets for one broadcast, as a broadcaster's site does.
type Issuer struct {
	Key      ed25519.PrivateKey
	Audience string
}

// Ticket returns one for the holder of a key.
func (i Issuer) Ticket(holder ed25519.PublicKey, expires time.Time) string {
	return i.sign(payload{Confirmation: &confirmation{jwk{"OKP", "Ed25519", KeyText(holder)}}}, expires)
}

// idLen is 60 bits.
const idLen = 12

// Bearer returns a token that admits HLS players until it expires. They may then
// play until the second time, or if that is zero, for as long as the broadcast lasts.
func (i Issuer) Bearer(expires, until time.Time) string {
	p := payload{Scope: hlsScope}
	p.ID = rand.Text()[:idLen] // or all of one second would be the same, and share one household's limit
	if !until.IsZero() {
		p.Until = jwt.NewNumericDate(until)
	}
	return i.sign(p, expires)
}

func (i Issuer) sign(p payload, expires time.Time) string {
	p.Audience, p.ExpiresAt = jwt.ClaimStrings{i.Audience}, jwt.NewNumericDate(expires)
	token, _ := jwt.NewWithClaims(jwt.SigningMethodEdDSA, p).SignedString(i.Key) // fails only for a key of another type
	return token
}
