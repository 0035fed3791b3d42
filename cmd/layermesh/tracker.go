package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"

	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/replica"
)

type trackerCmd struct {
	Link       string        `arg:"" help:"The stream's link, in quotes."`
	Listen     string        `default:":8082" placeholder:"ADDR" help:"The address to serve (default: ${default})."`
	UploadMbps float64       `default:"60" placeholder:"N" help:"This computer's upload (default: ${default})."`
	Proxies    []httpd.Proxy `placeholder:"ADDR" help:"Believe X-Forwarded-For from these addresses or ranges."`
	TLSCert    string        `name:"tls-cert" and:"tls" placeholder:"FILE" help:"Serve https with this certificate. A renewal needs no restart."`
	TLSKey     string        `name:"tls-key" and:"tls" placeholder:"FILE" help:"The certificate's key."`
}

func (c *trackerCmd) Run(ctx context.Context) error {
	link, linkErr := streamlink.Parse(c.Link)
	upload, uploadErr := bytesPerSecond("--upload-mbps", &c.UploadMbps)
	if err := cmp.Or(linkErr, uploadErr); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return fmt.Errorf("%w; choose another address with --listen", err)
	}
	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	gate := httpd.NewGate(listener, httpd.Limits{Upload: upload, Proxies: c.Proxies}, log)
	defer gate.Close()
	listener = gate
	if c.TLSCert != "" {
		secure, err := httpd.TLS(c.TLSCert, c.TLSKey, log)
		if err != nil {
			return fmt.Errorf("%w; give --tls-cert and --tls-key a matching pair of PEM files", err)
		}
		listener = gate.Secure(secure)
	}

	r := replica.New(link, upload, log)
	defer r.Close()
	log.Info("waiting for the origin", "stream", link.Stream.Name, "listen", listener.Addr())
	return httpd.Serve(ctx, listener, r, log)
}
