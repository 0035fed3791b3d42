package httpd

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"
)

// TestAutocert measures the usual library behind the gate. It wants a name with a dot, which
// leads nowhere here, so every order fails: what counts is who causes them.
func TestAutocert(t *testing.T) {
	s := newSite(t)
	const name = "live.localhost"
	m := &autocert.Manager{
		Prompt: autocert.AcceptTOS, HostPolicy: autocert.HostWhitelist(name), Cache: autocert.DirCache(t.TempDir()),
		Client: &acme.Client{DirectoryURL: s.Directory, HTTPClient: s.Client},
	}
	gate := NewGate(must(net.Listen("tcp", s.Address)), Limits{Upload: 1e6}, quiet)
	background(t, func(ctx context.Context) { Serve(ctx, gate.Secure(m.TLSConfig()), http.NotFoundHandler(), quiet) })
	t.Logf("before any visitor: %d orders", s.Orders.Load())
	for _, suite := range []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256, tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256} {
		began := time.Now()
		_, err := tls.Dial("tcp", s.Address, &tls.Config{ServerName: name, RootCAs: s.Roots, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{suite}})
		t.Logf("%s: %d orders so far, after a wait of %v (%v)", tls.CipherSuiteName(suite), s.Orders.Load(), time.Since(began), err)
	}
}
