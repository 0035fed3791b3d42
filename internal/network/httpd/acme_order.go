package httpd

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/mholt/acmez/v3"
	"github.com/mholt/acmez/v3/acme"
	"golang.org/x/sync/semaphore"
)

// order gets a new certificate, serves it and saves it.
func (m *Manager) order(ctx context.Context, replaces *x509.Certificate) error {
	if err := m.solver.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.solver.turn.Release(1)
	account, err := m.account(ctx)
	if err != nil {
		return err
	}
	key, keyPEM := newKey()
	request, err := acmez.NewCSR(key, []string{m.cfg.Host})
	if err != nil {
		return err
	}
	chains, err := m.client.ObtainCertificate(ctx, acmez.OrderParameters{
		Account: account, Identifiers: []acme.Identifier{{Type: "dns", Value: m.cfg.Host}}, CSR: acmez.StaticCSR(request), Replaces: replaces,
	})
	if err != nil {
		return err
	} else if len(chains) == 0 {
		return errors.New("the authority sent no certificate")
	}
	// Another chain may be shorter, but the first is the one that most televisions trust.
	chain := chains[0].ChainPEM
	pair, err := tls.X509KeyPair(chain, keyPEM)
	if err != nil {
		return err
	}
	// The key goes last, so that a file which is cut short anywhere is of no use, and is replaced.
	if err := save(m.cfg.File(), slices.Concat(chain, []byte("\n"), keyPEM)); err != nil {
		m.log.Error("cannot save the certificate, so a restart will order another; free some space", "error", err)
	}
	m.current.Store(&pair)
	m.log.Info("got a certificate", "expires", pair.Leaf.NotAfter)
	return nil
}

// account registers the folder's key with the authority, which does nothing if it is known.
func (m *Manager) account(ctx context.Context) (acme.Account, error) {
	account := acme.Account{TermsOfServiceAgreed: true}
	if m.cfg.Email != "" {
		account.Contact = []string{"mailto:" + m.cfg.Email}
	}
	file := filepath.Join(m.cfg.folder(), "account.key")
	if account.PrivateKey = readKey(file); account.PrivateKey == nil { // an account holds nothing that a new one cannot get
		key, text := newKey()
		if err := save(file, text); err != nil {
			return account, fmt.Errorf("cannot save the account's key: %w", err)
		}
		account.PrivateKey = key
	}
	return m.client.NewAccount(ctx, account)
}

// newKey makes a P-256 key. Its chain is shorter than an RSA key's, and its handshake far cheaper.
func newKey() (crypto.Signer, []byte) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // the system's randomness cannot fail
	der, _ := x509.MarshalECPrivateKey(key)                   // nor can this, on a known curve
	return key, pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der})
}

// readKey returns nil if the file is missing or damaged.
func readKey(file string) crypto.Signer {
	text, _ := os.ReadFile(file)
	if block, _ := pem.Decode(text); block != nil {
		if key, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
			return key
		}
	}
	return nil
}

// save replaces a secret file whole, or not at all.
func save(file string, text []byte) error {
	f, err := os.CreateTemp(filepath.Dir(file), "new-")
	if err != nil {
		return err
	}
	defer os.Remove(f.Name())
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(f.Name(), file)
}

// Solver holds the answer to a TLS-ALPN-01 challenge, while there is one.
type Solver struct {
	answer atomic.Pointer[tls.Config]
	turn   *semaphore.Weighted // one order at a time, since two challenges for one name look alike
}

// NewSolver returns one that has no challenge.
func NewSolver() *Solver { return &Solver{turn: semaphore.NewWeighted(1)} }

func (s *Solver) Present(_ context.Context, challenge acme.Challenge) error {
	key, _ := newKey()
	c, err := acmez.TLSALPN01ChallengeCertWithSigner(challenge, key)
	if err == nil {
		s.answer.Store(&tls.Config{Certificates: []tls.Certificate{*c}, NextProtos: []string{acmez.ACMETLS1Protocol}})
	}
	return err
}

func (s *Solver) CleanUp(context.Context, acme.Challenge) error {
	s.answer.Store(nil)
	return nil
}
