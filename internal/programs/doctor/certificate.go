package doctor

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/textfile"
	"layermesh/internal/programs/origin/settings"
)

const (
	// A certificate must outlast lastsFor, which covers a check on the eve of a match.
	lastsFor = 48 * time.Hour
	// overdue is how long past its usual time a renewal may be, since authorities spread them out.
	overdue = 3 * 24 * time.Hour

	renewIt = "Renew it. If the server has a host, its log says why it could not: the name must lead to it, with TCP 443 open to all."
)

// checkServed judges the certificate that a visitor is shown. Nil roots are the system's.
func checkServed(ctx context.Context, u *url.URL, roots *x509.CertPool) Finding {
	if u.Scheme != "https" {
		return warn("%s has none, so a page that is served over https cannot use it", u.Host).so("Give that server a host, or put it behind a proxy that has a certificate.")
	}
	dialer := tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}} // judgeChain verifies it, and can say more
	c, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "443")))
	if err != nil {
		return fail("%s shows none: %v", u.Host, err).
			so("See that the server is running, that the name leads to it, and that its TCP port is open to all. Its log says if an order has failed.")
	}
	defer c.Close()
	return judgeChain(u.Hostname(), c.(*tls.Conn).ConnectionState().PeerCertificates, roots)
}

// checkSaved judges the certificate that an origin would serve, or else whether it could order one.
func checkSaved(ctx context.Context, cfg settings.Config, roots *x509.CertPool, client *http.Client) Finding {
	load := func() (tls.Certificate, error) {
		chain, chainErr := os.ReadFile(cfg.TLSCert)
		key, keyErr := os.ReadFile(cfg.TLSKey)
		pair, err := tls.X509KeyPair(textfile.Decode(chain), textfile.Decode(key))
		return pair, cmp.Or(chainErr, keyErr, err)
	}
	switch {
	case cfg.Host != "":
		load = cfg.ACME().Saved
	case cfg.TLSCert == "" && len(cfg.Proxies) > 0:
		return ok("it is left to the proxy")
	case cfg.TLSCert == "":
		return warn("the origin has none, so a page that is served over https cannot use it").so("Set host, and it gets its own.")
	}
	pair, err := load()
	switch {
	case errors.Is(err, os.ErrPermission):
		return fail("%v", err).so("Run this with sudo.")
	case cfg.Host != "" && (err != nil || time.Now().After(httpd.RenewalTime(pair.Leaf))):
		if _, err := expect(ctx, client, cfg.ACMEDirectory); err != nil {
			return fail("one must be ordered, and the authority cannot be reached: %v", err).so("Let this machine make https requests, and check acme_directory.")
		}
		return ok("the origin will order one for %s when it starts", cfg.Host)
	case err != nil:
		return fail("%v", err).so("Set tls_cert and tls_key to a matching pair of PEM files, or set host in their place.")
	}
	var chain []*x509.Certificate
	for _, der := range pair.Certificate {
		if c, err := x509.ParseCertificate(der); err == nil { // a chain with a gap will not verify
			chain = append(chain, c)
		}
	}
	name := ""
	if u, err := url.Parse(cfg.URL); err == nil {
		name = u.Hostname()
	}
	return judgeChain(name, chain, roots)
}

func judgeChain(name string, chain []*x509.Certificate, roots *x509.CertPool) Finding {
	leaf, bytes := chain[0], 0
	options := x509.VerifyOptions{DNSName: name, Roots: roots, Intermediates: x509.NewCertPool()}
	for _, c := range chain {
		options.Intermediates.AddCert(c)
		bytes += len(c.Raw)
	}
	_, err := leaf.Verify(options)
	name, end := cmp.Or(name, "the origin"), leaf.NotAfter.UTC().Format("2006-01-02 15:04 UTC")
	switch {
	case time.Until(leaf.NotAfter) < lastsFor:
		return fail("%s's is good only until %s", name, end).so(renewIt)
	case err != nil:
		return fail("browsers will refuse %s's: %v", name, err).so("Serve one for that name from a public authority, with its whole chain, or give the server a host.")
	case time.Since(httpd.RenewalTime(leaf)) > overdue:
		return warn("%s's is good until %s, and should have been renewed by now", name, end).so(renewIt)
	case leaf.PublicKeyAlgorithm == x509.RSA:
		return warn("%s's is RSA, in a chain of %d bytes, which slows a crowd's arrival", name, bytes).so("Use an ECDSA one, as a server that has a host does.")
	}
	return ok("%s's is good until %s, in a chain of %d bytes", name, end, bytes)
}
