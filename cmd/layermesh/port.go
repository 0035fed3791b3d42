package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
)

// portFlags describe the public port of a server other than the origin.
type portFlags struct {
	// Host and Proxies are off by default for the reasons given in origin.Config. See journal/certificates.md and journal/public-port.md.
	Host    string        `xor:"certificate" placeholder:"NAME" help:"Serve https under this name, with a certificate from Let's Encrypt, whose terms you thereby accept. The name's port 443 must lead here."`
	Listen  string        `placeholder:"ADDR" help:"The address to serve (default: :443 with --host, or else ${port})."`
	Address string        `placeholder:"URL" help:"This server's own address in the link, if --host or --listen does not show which that is."`
	Proxies []httpd.Proxy `placeholder:"ADDR" help:"Believe X-Forwarded-For from these addresses or ranges."`

	Data          string `default:"layermesh-data" placeholder:"DIR" help:"Where the certificate for --host is kept, a relay's key and a tracker's queue (default: ${default})."`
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

// own picks this server's address out of those that the link has for its kind. A visitor's proof names the server
// that it is for, so one that answered to another's address would let that one pass its own visitors off here.
func (f *portFlags) own(listed []string, plain string) ([]string, error) {
	if f.Address != "" {
		address, err := streamlink.ParseAddress(f.Address)
		if err != nil {
			return nil, fmt.Errorf("--address: %w", err)
		}
		return []string{address}, nil
	}
	evident := "http://" + f.Listen
	if f.Host != "" {
		evident = "https://" + f.Host
	}
	if len(listed) == 0 || slices.ContainsFunc(listed, func(a string) bool { return streamlink.ServerName(a) == streamlink.ServerName(evident) }) {
		return []string{evident}, nil
	}
	if len(listed) == 1 {
		return listed, nil
	}
	if mine := slices.DeleteFunc(slices.Clone(listed), func(a string) bool { return !leadsTo(a, f.address(plain)) }); len(mine) > 0 {
		return mine, nil
	}
	return nil, fmt.Errorf("cannot tell which of the link's servers this is; give --address one of %s", strings.Join(listed, ", "))
}

// leadsTo reports whether an address in the link can only be that of a listener on this machine.
// A name is not looked up, since its owner could point it here for just that moment.
func leadsTo(address, listen string) bool {
	name := streamlink.ServerName(address)
	colon := strings.LastIndex(name, ":")
	host, port := name[:max(colon, 0)], name[colon+1:]
	ownHost, ownPort, _ := net.SplitHostPort(listen)
	if host == "localhost" {
		host = "127.0.0.1"
	}
	ip, own := net.ParseIP(host), net.ParseIP(ownHost)
	if ip == nil || port != ownPort {
		return false
	} else if ownHost != "" && !own.IsUnspecified() {
		return ip.Equal(own)
	}
	interfaces, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(interfaces, func(a net.Addr) bool {
		network, ok := a.(*net.IPNet)
		return ok && network.IP.Equal(ip)
	})
}

// open returns a listener behind a gate, with TLS if the flags ask for it. A certificate
// by ACME is kept fresh until the context ends.
func (f *portFlags) open(ctx context.Context, plain string, limits httpd.Limits, log *slog.Logger) (l net.Listener, gate *httpd.Gate, err error) {
	var secure *tls.Config
	var manager *httpd.Manager
	if f.Host != "" {
		if manager, err = httpd.NewManager(httpd.ACME{Host: f.Host, Directory: f.ACMEDirectory, Email: f.ACMEEmail, Data: f.Data}, log); err != nil {
			return nil, nil, err
		}
		secure = manager.TLS()
	} else if f.TLSCert != "" {
		if secure, err = httpd.TLS(f.TLSCert, f.TLSKey, log); err != nil {
			return nil, nil, fmt.Errorf("%w; give --tls-cert and --tls-key a matching pair of PEM files", err)
		}
	}
	if l, err = net.Listen("tcp", f.address(plain)); err != nil {
		return nil, nil, fmt.Errorf("%w; choose another address with --listen", err)
	}
	limits.Proxies, limits.Fronted = f.Proxies, secure == nil && strings.HasPrefix(f.Address, "https:")
	gate = httpd.NewGate(l, limits, log)
	if manager != nil {
		go manager.Run(ctx)
	}
	if secure != nil {
		return gate.Secure(secure), gate, nil
	}
	return gate, gate, nil
}
