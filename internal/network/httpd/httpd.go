// Package httpd runs a web server that is fit to face strangers for weeks: no
// client can hold a connection for ever, a renewed certificate needs no restart, and
// behind a [Gate] no crowd or flood can take more than it has been allowed.
package httpd

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"
)

const (
	// These keep slow or idle clients from holding connections for ever. A
	// WebSocket is free of them once it is open.
	headerTimeout  = 5 * time.Second
	requestTimeout = time.Minute
	longestHeader  = 16 << 10
	// shutdownGrace lets a segment that is being saved be acknowledged.
	shutdownGrace = 2 * time.Second
)

// Serve answers requests until the context ends, when it returns nil, or until
// the listener fails. Either way it closes the listener.
func Serve(ctx context.Context, l net.Listener, h http.Handler, log *slog.Logger) error {
	server := &http.Server{
		Handler: attributed(h), ErrorLog: slog.NewLogLogger(log.Handler(), slog.LevelDebug), MaxHeaderBytes: longestHeader,
		ReadHeaderTimeout: headerTimeout, ReadTimeout: requestTimeout, WriteTimeout: requestTimeout,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, gated(c))
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			if c := gated(c); c != nil && state == http.StateIdle {
				c.end()
			}
		},
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(l) }()
	select {
	case err := <-failed:
		return fmt.Errorf("cannot go on serving %s: %w", l.Addr(), err)
	case <-ctx.Done():
	}
	grace, cancel := context.WithTimeout(context.Background(), shutdownGrace)
	defer cancel()
	_ = server.Shutdown(grace) // whoever is left is cut off by Close
	<-failed
	return nil
}
