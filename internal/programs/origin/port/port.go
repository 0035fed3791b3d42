// Package port opens an origin's TCP ports, and says who may use the operator's.
package port

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"

	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
)

// Port is a TCP address that the origin listens on.
type Port struct {
	net.Listener
	URL      string // as reached from this machine
	Loopback bool
	Gate     *httpd.Gate  // if it is the public one
	guard    *httpd.Guard // if others can reach it, and it has no gate
}

// Listen opens the address of a setting. With limits it has a gate, and otherwise a guard. With a certificate it speaks TLS.
func Listen(setting, address string, limits *httpd.Limits, secure *tls.Config, log *slog.Logger) (*Port, error) {
	l, err := host.Listen(address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another address with --%s", err, setting)
	}
	at := l.Addr().(*net.TCPAddr)
	p, u := &Port{Listener: l, Loopback: at.IP.IsLoopback()}, url.URL{Scheme: "http", Host: at.String()}
	if limits != nil {
		p.Gate = httpd.NewGate(l, *limits, log)
		p.Listener = p.Gate
	} else if !p.Loopback {
		p.guard = httpd.NewGuard(l)
		p.Listener = p.guard
	}
	if at.IP.IsUnspecified() {
		u.Host = fmt.Sprint("localhost:", at.Port)
	}
	// No certificate names 127.0.0.1, and nothing sent there leaves the machine.
	if p.Gate != nil && secure != nil {
		p.Listener, u.Scheme = p.Gate.Secure(secure), "https"
	} else if secure != nil && !p.Loopback {
		p.Listener, u.Scheme = tls.NewListener(p.Listener, secure), "https"
	}
	p.URL = u.String()
	return p, nil
}

// Guarded has those who give no token wait their turn.
func (p *Port) Guarded(ingestToken, adminToken string, next http.Handler) http.Handler {
	if p.guard == nil {
		return next
	}
	p.guard.Expect(ingestToken)
	return p.guard.Handler(func(r *http.Request) bool {
		return isLocal(r) || HasToken(r, ingestToken) || HasToken(r, adminToken) || isScrape(r, adminToken)
	}, next)
}
