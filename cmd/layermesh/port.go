package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"

	"layermesh/internal/network/httpd"
)

// portFlags describe the public port of a server other than the origin.
type portFlags struct {
	Host    string        `xor:"certificate" placeholder:"NAME" help:"Serve https under this name, with a certificate from Let's Encrypt, whose terms you thereby accept. The name's port 443 must lead here."`
	Listen  string        `placeholder:"ADDR" help:"The address to serve (default: :443 with --host, or else ${port})."`
	Proxies []httpd.Proxy `placeholder:"ADDR" help:"Believe X-Forwarded-For from these addresses or ranges."`

	Data          string `default:"layermesh-data" placeholder:"DIR" help:"Where the certificate for --host is kept (default: ${default})."`
	ACMEDirectory string `name:"acme-directory" default:"${acme}" placeholder:"URL" help:"The ACME directory of another authority."`
	ACMEEmail     string `name:"acme-email" placeholder:"ADDRESS" help:"Where the authority may write to you."`
	TLSCert       string `name:"tls-cert" and:"tls" xor:"certificate" placeholder:"FILE" help:"Serve https with a certificate of your own. A renewal needs no restart."`
	TLSKey        string `name:"tls-key" and:"tls" placeholder:"FILE" help:"The certificate's key."`
}

// address is the one to listen on, given the command's own default.
func (f *portFlags) address(plain string) string {
	if f.Host != "" {
		return cmp.Or(f.Listen, ":443")
	}
	return cmp.Or(f.Listen, plain)
}

// open returns a listener behind a gate, with TLS if the flags ask for it. A certificate
// by ACME is kept fresh until the context ends.
func (f *portFlags) open(ctx context.Context, plain string, limits httpd.Limits, log *slog.Logger) (l net.Listener, err error) {
	var secure *tls.Config
	var manager *httpd.Manager
	if f.Host != "" {
		if manager, err = httpd.NewManager(httpd.ACME{Host: f.Host, Directory: f.ACMEDirectory, Email: f.ACMEEmail, Data: f.Data}, log); err != nil {
			return nil, err
		}
		secure = manager.TLS()
	} else if f.TLSCert != "" {
		if secure, err = httpd.TLS(f.TLSCert, f.TLSKey, log); err != nil {
			return nil, fmt.Errorf("%w; give --tls-cert and --tls-key a matching pair of PEM files", err)
		}
	}
	if l, err = net.Listen("tcp", f.address(plain)); err != nil {
		return nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	limits.Proxies = f.Proxies
	gate := httpd.NewGate(l, limits, log)
	if manager != nil {
		go manager.Run(ctx)
	}
	if secure != nil {
		return gate.Secure(secure), nil
	}
	return gate, nil
}
