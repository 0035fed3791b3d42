package servertoken

import (
	"bytes"
	"crypto/ed25519"
	"net/http"
	"testing"
)

// Only the very bytes that were signed will do, and only once.
func FuzzTokens(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	genuine := []byte((&Transport{key: key}).token(forHandshake))
	f.Add(genuine)
	f.Add(genuine[:len(genuine)-1])
	f.Add(bytes.Replace(genuine, []byte("AAAA"), []byte("AAAB"), 1))
	f.Fuzz(func(t *testing.T, first []byte) {
		c := Checker{Trusts: func(shown ed25519.PublicKey) bool { return shown.Equal(key.Public()) }}
		if c.Request(&http.Request{Header: http.Header{Header: {string(first)}}}) {
			t.Error("a handshake's token did for a request")
		}
		if c.Call(first) != bytes.Equal(find(first), find(genuine)) || c.Call(first) {
			t.Errorf("%q was misjudged", first)
		}
	})
}
