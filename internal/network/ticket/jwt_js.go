package ticket

import (
	"crypto/ed25519"
	"encoding/base64"
	"math"
	"strings"
	"syscall/js"
)

// open returns a token's claims, if the issuer signed it. A JWT library would add 427 kB to the
// page (journal/tickets.md), so this checks the signature first, and has the browser read the JSON.
// The tests hold it to the same verdicts as the library's.
func open(token string, issuer ed25519.PublicKey) (c claims, ok bool) {
	// syscall/js panics at JSON that is malformed or of the wrong type, and only the issuer's gets that far.
	defer func() { ok = recover() == nil && ok }()
	header, rest, _ := strings.Cut(token, ".")
	body, signature, _ := strings.Cut(rest, ".")
	signed := strings.TrimSuffix(token, "."+signature)
	if !ed25519.Verify(issuer, []byte(signed), decode(signature)) || parse(header).Get("alg").String() != "EdDSA" {
		return c, false
	}
	p := parse(body)
	c = claims{notBefore: seconds(p.Get("nbf")), expires: seconds(p.Get("exp")), until: seconds(p.Get("until")), scope: p.Get("scope").String()}
	audience := js.Global().Call("Array").Call("concat", p.Get("aud")) // one name, or a list
	for i := range audience.Length() {
		c.audience = append(c.audience, audience.Index(i).String())
	}
	cnf := p.Get("cnf")
	if c.bound = cnf.Truthy(); c.bound && cnf.Get("jwk").Truthy() {
		c.holder = cnf.Get("jwk").Get("x").String()
	}
	return c, true
}

func decode(part string) []byte {
	b, err := base64.RawURLEncoding.DecodeString(part)
	if err != nil {
		return nil
	}
	return b
}

func parse(part string) js.Value { return js.Global().Get("JSON").Call("parse", string(decode(part))) }

func seconds(v js.Value) float64 {
	if !v.Truthy() {
		return 0
	}
	return math.Floor(v.Float())
}
