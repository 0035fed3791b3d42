package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"layermesh/internal/replica"
	"layermesh/internal/streamlink"
)

type trackerCmd struct {
	Link       string  `arg:"" help:"The stream's link, in quotes."`
	Listen     string  `default:":8082" placeholder:"ADDR" help:"The address to serve (default: ${default})."`
	UploadMbps float64 `default:"60" placeholder:"N" help:"This computer's upload (default: ${default})."`
	TLSCert    string  `name:"tls-cert" and:"tls" placeholder:"FILE" help:"Serve https with this certificate."`
	TLSKey     string  `name:"tls-key" and:"tls" placeholder:"FILE" help:"The certificate's key."`
}

// requestTimeout drops clients that connect and then dawdle.
const requestTimeout = 10 * time.Second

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
	defer listener.Close()
	if c.TLSCert != "" {
		certificate, err := tls.LoadX509KeyPair(c.TLSCert, c.TLSKey)
		if err != nil {
			return fmt.Errorf("%w; give --tls-cert and --tls-key a matching pair of PEM files", err)
		}
		listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}})
	}

	log := slog.New(slog.NewTextHandler(os.Stderr, nil))
	r := replica.New(link, upload, log)
	defer r.Close()
	server := &http.Server{
		Handler: r, ReadHeaderTimeout: requestTimeout, IdleTimeout: requestTimeout,
		ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	log.Info("waiting for the origin", "stream", link.Stream.Name, "listen", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
