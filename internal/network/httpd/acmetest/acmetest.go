// Package acmetest runs Pebble, Let's Encrypt's authority for tests, on loopback.
package acmetest

import (
	"crypto/x509"
	"encoding/pem"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"layermesh/internal/network/ports"

	"github.com/letsencrypt/pebble/v2/ca"
	"github.com/letsencrypt/pebble/v2/db"
	"github.com/letsencrypt/pebble/v2/va"
	"github.com/letsencrypt/pebble/v2/wfe"
)

// Host is the one name that leads to this machine everywhere.
const Host = "localhost"

// hurry stops Pebble from dawdling and failing at random, and has it check every order afresh.
var hurry = sync.OnceFunc(func() {
	os.Setenv("PEBBLE_VA_NOSLEEP", "1")
	os.Setenv("PEBBLE_WFE_NONCEREJECT", "0")
	os.Setenv("PEBBLE_AUTHZREUSE", "0")
})

// Authority is a running Pebble.
type Authority struct {
	Directory string
	// Address is where it looks for Host, in place of port 443.
	Address string
	// Client trusts the authority, and the certificates that it issues. So does a
	// process that has RootsFile as its SSL_CERT_FILE.
	Client    *http.Client
	Roots     *x509.CertPool
	RootsFile string

	Down   atomic.Bool  // while set, it answers 404 to everything
	Orders atomic.Int32 // how many have been placed

	store *db.MemoryStore
}

// Start runs an authority until the test ends.
func Start(t testing.TB) *Authority {
	t.Helper()
	hurry()
	ips, err := net.LookupHost(Host)
	if err != nil {
		t.Fatal(err)
	}
	free, err := ports.Reserve(ips[0])
	if err != nil {
		t.Fatal(err)
	}

	a := &Authority{Address: free, RootsFile: filepath.Join(t.TempDir(), "roots.pem"), store: db.NewMemoryStore()}
	quiet := log.New(io.Discard, "", 0)
	issuer := ca.New(quiet, a.store, "", "ecdsa", 0, 1, map[string]ca.Profile{"default": {}})
	validator := va.New(quiet, 0, int(netip.MustParseAddrPort(free).Port()), true, "", a.store)
	front := wfe.New(quiet, a.store, validator, issuer, []string{"pebble.letsencrypt.org"}, true, false, 0, 0)
	handler := front.Handler()
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if a.Down.Load() {
			http.NotFound(w, r)
			return
		} else if strings.HasSuffix(r.URL.Path, "/order-plz") {
			a.Orders.Add(1)
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)

	a.Directory, a.Client = server.URL+wfe.DirectoryPath, server.Client()
	a.Roots = a.Client.Transport.(*http.Transport).TLSClientConfig.RootCAs
	a.Roots.AddCert(issuer.GetRootCert(0).Cert)
	roots := append(issuer.GetRootCert(0).PEM(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})...)
	if err := os.WriteFile(a.RootsFile, roots, 0o644); err != nil {
		t.Fatal(err)
	}
	return a
}

// Recall has the authority advise that a certificate be renewed at once.
func (a *Authority) Recall(c *x509.Certificate) error {
	return a.store.SetARIResponse(c.SerialNumber, `{"suggestedWindow": {"start": "2020-01-01T00:00:00Z", "end": "2020-01-02T00:00:00Z"}}`)
}
