package httpd

import (
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"layermesh/internal/network/httpd/acmetest"
)

// site is a gated port whose certificate comes from Pebble.
type site struct {
	*acmetest.Authority
	cfg ACME
}

func newSite(t *testing.T) site {
	t.Parallel()
	a := acmetest.Start(t)
	return site{a, ACME{Host: acmetest.Host, Directory: a.Directory, Email: "ops@example.org", Data: t.TempDir(), Client: a.Client}}
}

// open serves until stop is called. The manager is not yet running.
func (s site) open(t *testing.T) (m *Manager, stop func()) {
	m = must(NewManager(s.cfg, quiet))
	m.retry = 20 * time.Millisecond
	gate := NewGate(must(net.Listen("tcp", s.Address)), Limits{Upload: 1e6}, quiet)
	return m, background(t, func(ctx context.Context) { Serve(ctx, gate.Secure(m.TLS()), http.NotFoundHandler(), quiet) })
}

func background(t *testing.T, f func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { f(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// visit returns the certificate that a visitor verifies, or nil.
func (s site) visit(protocols ...string) *x509.Certificate {
	c, err := tls.Dial("tcp", s.Address, &tls.Config{ServerName: acmetest.Host, RootCAs: s.Roots, NextProtos: protocols})
	if err != nil {
		return nil
	}
	defer c.Close()
	return c.ConnectionState().PeerCertificates[0]
}

// await returns the first certificate that is not old.
func (s site) await(t *testing.T, old *x509.Certificate) *x509.Certificate {
	t.Helper()
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		if c := s.visit(); c == nil && old != nil {
			t.Fatal("a visitor was turned away during a renewal")
		} else if c != nil && !c.Equal(old) {
			return c
		}
	}
	t.Fatal("no new certificate came")
	return nil
}

func TestACertificateIsOrderedThroughTheGateAndOutlivesARestart(t *testing.T) {
	s := newSite(t)
	m, stop := s.open(t)
	if s.visit() != nil || s.visit("acme-tls/1") != nil || s.Orders.Load() != 0 {
		t.Fatal("a visitor caused an order")
	}
	stopManager := background(t, m.Run)
	first := s.await(t, nil)
	if _, ok := first.PublicKey.(*ecdsa.PublicKey); !ok || !s.visit("acme-tls/1").Equal(first) {
		t.Errorf("the key is %T, or the challenge is still being answered", first.PublicKey)
	}
	stopManager()
	stop()

	m, _ = s.open(t)
	if !s.visit().Equal(first) {
		t.Error("a restart did not serve the saved certificate at once")
	}
	if wait, err := m.renew(t.Context(), true); wait != adviceEvery || err != nil || s.Orders.Load() != 1 {
		t.Errorf("after a restart there are %d orders, and the next look is in %v (%v)", s.Orders.Load(), wait, err)
	}
}

func TestARecalledCertificateIsRenewedWithNoBreakEvenByANewAccount(t *testing.T) {
	s := newSite(t)
	m, _ := s.open(t)
	must(m.renew(t.Context(), true))
	for _, loseAccount := range []bool{false, true} {
		old := s.visit()
		if err := s.Recall(old); err != nil {
			t.Fatal(err)
		}
		if loseAccount {
			os.Remove(s.cfg.folder() + "/account.key")
		}
		stop := background(t, m.Run)
		renewed := s.await(t, old)
		if stop(); !must(tls.LoadX509KeyPair(s.cfg.File(), s.cfg.File())).Leaf.Equal(renewed) {
			t.Error("the renewal was not saved")
		}
	}
}

func TestAFailedRenewalKeepsTheOldCertificate(t *testing.T) {
	s := newSite(t)
	expired, key := issue(1)
	os.MkdirAll(s.cfg.folder(), 0o700)
	os.WriteFile(s.cfg.File(), append(key, expired...), 0o600)
	m, _ := s.open(t)
	s.Down.Store(true)
	if _, err := m.renew(t.Context(), true); err == nil || must(m.TLS().GetCertificate(nil)).Leaf.SerialNumber.Int64() != 1 {
		t.Fatalf("with the authority down: got %v, or lost the old certificate", err)
	}
	s.Down.Store(false)
	background(t, m.Run)
	s.await(t, nil)
}

func TestWithNoAdviceTheDatesDecide(t *testing.T) {
	s := newSite(t)
	s.Down.Store(true)
	m, _ := s.open(t)
	for daysLeft, due := range map[time.Duration]bool{31: false, 29: true} {
		end := time.Now().Add(daysLeft * 24 * time.Hour)
		m.current.Store(&tls.Certificate{Leaf: &x509.Certificate{NotBefore: end.AddDate(0, 0, -90), NotAfter: end}})
		if _, err := m.renew(t.Context(), true); (err != nil) != due {
			t.Errorf("with %d days of 90 left: got %v", daysLeft, err)
		}
	}
}

func TestOrdersGoOnUntilThePortIsReachable(t *testing.T) {
	s := newSite(t)
	os.MkdirAll(s.cfg.folder(), 0o700)
	os.WriteFile(s.cfg.File(), []byte("damaged"), 0o600)
	m := must(NewManager(s.cfg, quiet))
	m.retry = 20 * time.Millisecond
	background(t, m.Run)
	for end := time.Now().Add(time.Minute); s.Orders.Load() < 2; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("a failed order was not tried again")
		}
	}
	l := tls.NewListener(must(net.Listen("tcp", s.Address)), m.TLS())
	background(t, func(ctx context.Context) { Serve(ctx, l, http.NotFoundHandler(), quiet) })
	s.await(t, nil)
}

func TestABadHostOrDirectoryIsNamed(t *testing.T) {
	for _, a := range []ACME{
		{Host: "https://live.example.org", Directory: LetsEncrypt},
		{Host: "live.example.org:443", Directory: LetsEncrypt},
		{Host: "../up", Directory: LetsEncrypt},
		{Host: "192.0.2.1", Directory: LetsEncrypt},
		{Host: "live.example.org", Directory: "letsencrypt"},
	} {
		if err := a.Validate(); err == nil || !strings.Contains(err.Error(), "; use ") {
			t.Errorf("%+v: got %v", a, err)
		}
	}
}

func TestAPortThatTheAuthorityNeverVisitsGetsItsCertificateThroughAnother(t *testing.T) {
	s := newSite(t)
	s.cfg.Solver = NewSolver()
	visited, _ := s.open(t)
	s.cfg.Data = t.TempDir()
	var both sync.WaitGroup
	for _, m := range []*Manager{visited, must(NewManager(s.cfg, quiet))} {
		both.Go(func() {
			if _, err := m.renew(t.Context(), true); err != nil || m.current.Load() == nil {
				t.Errorf("no certificate came: %v", err)
			}
		})
	}
	both.Wait()
}
