package group

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"layermesh/internal/network/httpd"
)

// ErrOtherKey says that whatever answered does not hold the broadcaster's key.
var ErrOtherKey = errors.New("it does not have this broadcaster's key")

// identity is how a member proves itself. Every member derives the same TLS key from the broadcaster's, so there
// is nothing more to hand out. Its certificate says which member it is, and of which broadcast. A certificate's dates
// are never looked at, since the members must be able to reach each other in order to agree on the time.
type identity struct {
	public      ed25519.PublicKey
	name, alias string
	certificate tls.Certificate
	token       string // by which it gets past a flood of the others' ports
}

func newIdentity(key ed25519.PrivateKey, name, self string) (identity, error) {
	// The key that signs video signs nothing else.
	seed, err := hkdf.Key(sha256.New, key.Seed(), nil, "layermesh group link", ed25519.SeedSize)
	if err != nil {
		return identity{}, err
	}
	private := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: self, Organization: []string{name}}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	return identity{private.Public().(ed25519.PublicKey), name, name, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}, string(seed)}, err
}

// member returns the address of the member at the other end. TLS makes it prove that it holds its certificate's key.
func (id identity) member(c tls.ConnectionState) (string, error) {
	if len(c.PeerCertificates) == 0 || !id.public.Equal(c.PeerCertificates[0].PublicKey) {
		return "", ErrOtherKey
	}
	subject := c.PeerCertificates[0].Subject
	if name := strings.Join(subject.Organization, ""); name != id.name && name != id.alias {
		return "", fmt.Errorf("it is running the broadcast %q, and this member %q", name, id.name)
	}
	return subject.CommonName, nil
}

// config is for either end. If want is not empty, the other end must be that member.
func (id identity) config(want string, protocols ...string) *tls.Config {
	if want != "" {
		protocols = append(slices.Clone(protocols), httpd.Knock(id.token))
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{id.certificate}, NextProtos: protocols,
		ClientAuth: tls.RequireAnyClientCert, SessionTicketsDisabled: true,
		InsecureSkipVerify: true, // there is no authority: VerifyConnection checks the key itself
		VerifyConnection: func(c tls.ConnectionState) error {
			got, err := id.member(c)
			if err == nil && want != "" && got != want {
				return fmt.Errorf("it calls itself %s; spell each member's address the same way in every setting", got)
			}
			return err
		},
	}
}
