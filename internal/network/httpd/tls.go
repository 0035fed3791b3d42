package httpd

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"layermesh/internal/network/textfile"
)

// renewEvery is how stale a certificate may be. Renewals come weeks before they
// are needed, so this only has to be short enough for an operator to check one.
const renewEvery = time.Minute

// renewWithin is how long handshakes wait for the disk to give a new one.
const renewWithin = 50 * time.Millisecond

// Secure puts TLS on top of the gate. It declines post-quantum key exchange, which would
// add 1.1 kB to every visit to keep secret what anyone with the link can ask for.
func (g *Gate) Secure(config *tls.Config) net.Listener {
	config = config.Clone()
	config.CurvePreferences = []tls.CurveID{tls.X25519, tls.CurveP256, tls.CurveP384}
	return tls.NewListener(g, config)
}

// TLS returns a configuration that serves the certificate in a pair of PEM
// files, and follows changes to them. While they are unusable, as when a renewal
// has written only one of them, the certificate stays as it was.
func TLS(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		chain, chainErr := os.ReadFile(certFile)
		key, keyErr := os.ReadFile(keyFile)
		chain, key = textfile.Decode(chain), textfile.Decode(key) // not Read: what surrounds a PEM block may be in any encoding
		if err := cmp.Or(chainErr, keyErr); err != nil {
			return err
		} else if cutShort(chain) && current.Load() != nil { // with no other, even that is better than none
			return fmt.Errorf("the chain in %s is cut short", certFile)
		}
		pair, err := tls.X509KeyPair(chain, key)
		if err == nil {
			current.Store(&pair)
		}
		return err
	}
	if err := load(); err != nil {
		return nil, err
	}
	renewal := &rate.Sometimes{Interval: renewEvery}
	var renewing sync.Mutex
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		renewal.Do(func() {
			if !renewing.TryLock() {
				return // the disk has hung
			}
			done := make(chan struct{})
			go func() {
				defer close(done)
				defer renewing.Unlock()
				if err := load(); err != nil {
					log.Warn("keeping the old certificate", "error", err)
				}
			}()
			select {
			case <-done:
			case <-time.After(renewWithin):
			}
		})
		return current.Load(), nil
	}}, nil
}

// cutShort reports whether a text ends within a block of PEM, which package tls would pass over.
func cutShort(text []byte) bool {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(text) {
		text = rest
	}
	return bytes.Contains(text, []byte("-----BEGIN"))
}
