package doctor

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/ports"
	"layermesh/internal/programs/origin/settings"
)

// issue returns the PEM of a key and its certificate of 90 days for 127.0.0.1, and roots that trust it.
func issue(key crypto.Signer, daysLeft int) ([]byte, *x509.CertPool) {
	end := time.Now().AddDate(0, 0, daysLeft)
	template := &x509.Certificate{NotBefore: end.AddDate(0, 0, -90), NotAfter: end, IPAddresses: []net.IP{{127, 0, 0, 1}}, DNSNames: []string{"live.example.org"}}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))})
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(text)
	return append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))})...), roots
}

var p256 = must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))

func TestServedCertificate(t *testing.T) {
	check := func(key crypto.Signer, daysLeft int, trusted bool) Finding {
		text, roots := issue(key, daysLeft)
		if !trusted {
			roots = x509.NewCertPool()
		}
		server := httptest.NewUnstartedServer(nil)
		server.TLS = &tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(text, text))}}
		server.StartTLS()
		defer server.Close()
		return checkServed(t.Context(), must(url.Parse(server.URL)), roots)
	}
	want(t, check(p256, 60, true), OK, "in a chain of")
	want(t, check(p256, 20, true), Warn, "should have been renewed")
	want(t, check(p256, 1, true), Fail, "Renew it")
	want(t, check(p256, -1, true), Fail, "Renew it")
	want(t, check(p256, 60, false), Fail, "unknown authority")
	want(t, check(must(rsa.GenerateKey(rand.Reader, 1024)), 60, true), Warn, "ECDSA")
	want(t, checkServed(t.Context(), &url.URL{Scheme: "https", Host: ports.Loopback()}, nil), Fail, "shows none")
	want(t, checkServed(t.Context(), &url.URL{Scheme: "http", Host: ports.Loopback()}, nil), Warn, "has none")
}

func TestARunningOriginsCertificateIsListedOnce(t *testing.T) {
	cfg := someSettings(t)
	text, _ := issue(p256, 1)
	cfg.Listen, cfg.TLSCert = ports.Loopback(), filepath.Join(t.TempDir(), "own.pem")
	cfg.URL, cfg.TLSKey = "https://"+cfg.Listen, cfg.TLSCert
	os.WriteFile(cfg.TLSCert, text, 0o600)
	broadcast(t, cfg)
	checks := slices.DeleteFunc(ForOrigin(t.Context(), cfg, "ffmpeg", machineChecks), func(c Check) bool { return c.Topic != "certificate" })
	var report strings.Builder
	if failed := Run(t.Context(), checks, &report); len(checks) != 2 || failed != 1 || strings.Count(report.String(), "good only until") != 1 {
		t.Errorf("%d of %d failed in\n%s", failed, len(checks), &report)
	}
}

func TestSavedCertificate(t *testing.T) {
	text, roots := issue(p256, 60)
	authority := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer authority.Close()
	check := func(cfg settings.Config) Finding {
		return checkSaved(t.Context(), cfg.Resolved(), roots, authority.Client())
	}

	managed := settings.Config{Host: "live.example.org", Data: t.TempDir(), ACMEDirectory: authority.URL}
	want(t, check(managed), OK, "will order one")
	managed.ACMEDirectory = "https://" + ports.Loopback()
	want(t, check(managed), Fail, "acme_directory")
	file := managed.ACME().File()
	os.MkdirAll(filepath.Dir(file), 0o700)
	os.WriteFile(file, text, 0o600)
	want(t, check(managed), OK, "good until")

	want(t, check(settings.Config{URL: "https://live.example.org", TLSCert: file, TLSKey: file}), OK, "good until")
	want(t, check(settings.Config{URL: "https://other.example.org", TLSCert: file, TLSKey: file}), Fail, "not other.example.org")
	want(t, check(settings.Config{TLSCert: file, TLSKey: os.DevNull}), Fail, "matching pair")
	want(t, check(settings.Config{Proxies: []httpd.Proxy{{}}}), OK, "proxy")
	want(t, check(settings.Config{}), Warn, "Set host")
}
