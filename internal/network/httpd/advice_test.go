package httpd

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/big"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

// adviceAuthority serves its directory, leaves renewal advice to a function, and counts attempts to order.
type adviceAuthority struct {
	advise func(*http.Request) (string, error)
	orders atomic.Int32
}

func (a *adviceAuthority) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := "", r.Context().Err()
	switch base := "https://" + r.URL.Host; {
	case err != nil:
	case r.URL.Path == "/dir":
		body = `{"newNonce":"` + base + `/nonce","newAccount":"` + base + `/account","newOrder":"` + base + `/order","renewalInfo":"` + base + `/advice"}`
	case strings.HasPrefix(r.URL.Path, "/advice"):
		body, err = a.advise(r)
	default:
		a.orders.Add(1)
		err = errors.New("the attempt is all that counts")
	}
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/json"}}, Body: io.NopCloser(strings.NewReader(body)), Request: r}, nil
}

func TestACertificateIsRenewedInTimeWhateverTheAdvice(t *testing.T) {
	const day = 24 * time.Hour
	for name, advise := range map[string]func(*http.Request) (string, error){
		"absent": func(*http.Request) (string, error) { return "", errors.New("refused") },
		"hanging": func(r *http.Request) (string, error) {
			<-r.Context().Done()
			return "", r.Context().Err()
		},
		"too-late": func(*http.Request) (string, error) { // the bubble's clock starts on 1 January 2000
			return `{"suggestedWindow":{"start":"2000-06-01T00:00:00Z","end":"2000-06-02T00:00:00Z"}}`, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				a := &adviceAuthority{advise: advise}
				m := must(NewManager(ACME{Host: "live.example.org", Directory: "https://" + name + ".invalid/dir", Data: t.TempDir(), Client: &http.Client{Transport: a}}, quiet))
				end := time.Now().Add(29 * day)
				m.current.Store(&tls.Certificate{Leaf: &x509.Certificate{NotBefore: end.Add(-90 * day), NotAfter: end, SerialNumber: big.NewInt(1), AuthorityKeyId: []byte{1}}})
				ctx, cancel := context.WithDeadline(t.Context(), end)
				defer cancel()
				if m.Run(ctx); a.orders.Load() == 0 {
					t.Error("the certificate was due for 29 days and has expired, and the authority was never asked for another")
				}
			})
		})
	}
}

func TestASavedChainThatIsCutShortIsReplaced(t *testing.T) {
	s := newSite(t)
	m, stop := s.open(t)
	must(m.renew(t.Context(), true))
	stop()
	saved := must(os.ReadFile(s.cfg.File()))
	if err := os.WriteFile(s.cfg.File(), saved[:len(saved)-200], 0o600); err != nil {
		t.Fatal(err)
	}
	m, _ = s.open(t)
	if wait, err := m.renew(t.Context(), true); s.visit() == nil {
		t.Errorf("no visitor can verify the certificate, and nothing is ordered; the next look is in %v (%v)", wait, err)
	}
}

func TestASavedFileThatIsCutBetweenItsBlocksIsOfNoUse(t *testing.T) {
	s := newSite(t)
	m, stop := s.open(t)
	must(m.renew(t.Context(), true))
	stop()
	must(s.cfg.Saved())
	saved := must(os.ReadFile(s.cfg.File()))
	for cut := range saved {
		if !strings.HasPrefix(string(saved[cut:]), "-----BEGIN") {
			continue
		}
		if err := os.WriteFile(s.cfg.File(), saved[:cut], 0o600); err != nil {
			t.Fatal(err)
		}
		if pair, err := s.cfg.Saved(); err == nil {
			t.Errorf("cut at %d of %d bytes, it passes as a chain of %d", cut, len(saved), len(pair.Certificate))
		}
	}
}
