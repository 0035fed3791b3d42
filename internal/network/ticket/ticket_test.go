package ticket

import (
	"bytes"
	"crypto/ed25519"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/streamlink"
)

// `make test-tickets` runs these as WebAssembly too, where the browser's JSON reads the claims.

func keyOf(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func public(key ed25519.PrivateKey) ed25519.PublicKey { return key.Public().(ed25519.PublicKey) }

var (
	site, forger = keyOf(1), keyOf(2)
	ann, bob     = public(keyOf(3)), public(keyOf(4))
	rule         = Rule{public(site), "KEY/final"}
)

// with is changes to a good ticket for ann. A nil leaves a claim out.
type with = jwt.MapClaims

func boundTo(key ed25519.PublicKey) with {
	return with{"jwk": with{"kty": "OKP", "crv": "Ed25519", "x": KeyText(key)}}
}

func signedBy(method jwt.SigningMethod, key any, changes with) string {
	claims := with{"aud": rule.Audience, "exp": 1000, "cnf": boundTo(ann)}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, v any) bool { return v == nil })
	token, err := jwt.NewWithClaims(method, claims).SignedString(key)
	if err != nil {
		panic(err)
	}
	return token
}

func signed(changes with) string { return signedBy(jwt.SigningMethodEdDSA, site, changes) }

func TestATicketIsGoodForOneViewerAtOneBroadcastForAWhile(t *testing.T) {
	good, longer := strings.Split(signed(nil), "."), strings.Split(signed(with{"exp": 9000}), ".")
	for name, c := range map[string]struct {
		token string
		want  error
	}{
		"good":                        {signed(nil), nil},
		"with the site's own claims":  {signed(with{"iat": 400, "jti": "x", "plan": with{"a": 1}}), nil},
		"with those of any type":      {signed(with{"sub": 42, "jti": 7, "iss": 1, "iat": "today", "scope": []string{"watch"}}), nil},
		"for a season":                {signed(with{"aud": []string{"KEY/semi", "KEY/final"}}), nil},
		"from a clock a little ahead": {signed(with{"nbf": 530.5}), nil},
		"none":                        {"", ErrMissing},
		"expired":                     {signed(with{"exp": 500}), ErrExpired},
		"for later":                   {signed(with{"nbf": 900}), ErrEarly},
		"endless":                     {signed(with{"exp": nil}), ErrEndless},
		"in milliseconds":             {signed(with{"exp": 1.8e12}), ErrEndless},
		"for another broadcast":       {signed(with{"aud": "KEY/semi"}), ErrOtherBroadcast},
		"for no broadcast":            {signed(with{"aud": nil}), ErrOtherBroadcast},
		"copied":                      {signed(with{"cnf": boundTo(bob)}), ErrOtherViewer},
		"bound to no key":             {signed(with{"cnf": with{}}), ErrOtherViewer},
		"a television's":              {signed(with{"cnf": nil, "scope": "hls"}), ErrOtherViewer},
		"forged":                      {signedBy(jwt.SigningMethodEdDSA, forger, nil), ErrForged},
		"altered":                     {good[0] + "." + longer[1] + "." + good[2], ErrForged},
		"unsigned":                    {signedBy(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, nil), ErrForged},
		"HMAC with the public key":    {signedBy(jwt.SigningMethodHS256, []byte(rule.Issuer), nil), ErrForged},
		"with a fourth part":          {signed(nil) + "." + good[2], ErrForged},
		"of the wrong types":          {signed(with{"exp": "soon"}), ErrForged},
		"too long":                    {signed(with{"x": strings.Repeat("x", MaxLen)}), ErrForged},
	} {
		term, err := rule.Check(c.token, ann)
		if err == nil {
			err = term.At(500 * time.Second)
		}
		if err != c.want {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
	}
}

func TestOnlyATokenMadeForHLSIsGoodForWhoeverBearsIt(t *testing.T) {
	for name, c := range map[string]struct {
		changes with
		until   mesh.Time
		want    error
	}{
		"to the end":               {with{"cnf": nil, "scope": "hls"}, mesh.Never, nil},
		"for an hour":              {with{"cnf": nil, "scope": "hls", "until": 3600}, time.Hour, nil},
		"a neighbour's ticket":     {nil, 0, ErrNotForHLS},
		"one that names the scope": {with{"scope": "hls"}, 0, ErrNotForHLS},
		"one that lacks its key":   {with{"cnf": nil}, 0, ErrNotForHLS},
	} {
		if _, until, err := rule.CheckBearer(signed(c.changes)); err != c.want || until != c.until {
			t.Errorf("%s: until %v, and %v", name, until, err)
		}
	}
}

func FuzzCheck(f *testing.F) {
	f.Add(signed(nil))
	f.Fuzz(func(t *testing.T, token string) {
		if _, err := rule.Check(token, bob); err == nil {
			t.Fatal("bob got in")
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	token := signed(nil)
	for b.Loop() {
		rule.Check(token, ann)
	}
}

func TestAStreamsTicketOpensItsTracksAndNoOtherStreams(t *testing.T) {
	link := func(name string) (l streamlink.Link) {
		l.Stream.Name = name
		return l
	}
	if track := RuleOf(link("final~track_a")).Audience; track != RuleOf(link("final")).Audience || track == RuleOf(link("semi~track_a")).Audience {
		t.Errorf("a track's audience is %q", track)
	}
}
