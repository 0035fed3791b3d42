package main

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"strings"
	"testing"
	"time"

	"layermesh/internal/network/httpd/acmetest"
)

func TestServersGivenAHostGetTheirOwnCertificates(t *testing.T) {
	link := "http://127.0.0.1:1/#name=final&key=" + strings.Repeat("A", 43)
	for _, args := range [][]string{
		{"origin", "--admin", "127.0.0.1:0", "--udp", "127.0.0.1:0"},
		{"relay", link, "--udp", "127.0.0.1:0"},
		{"tracker", link},
	} {
		t.Run(args[0], func(t *testing.T) {
			t.Parallel()
			pebble := acmetest.Start(t)
			server := program(t, append(args, "--host", acmetest.Host, "--listen", pebble.Address, "--data", t.TempDir())...)
			if server.Env = append(server.Env, "SSL_CERT_FILE="+pebble.RootsFile); args[0] == "origin" {
				server.Env = append(server.Env, "LAYERMESH_ORIGIN_ACME_DIRECTORY="+pebble.Directory)
			} else {
				server.Args = append(server.Args, "--acme-directory", pebble.Directory)
			}
			var log bytes.Buffer
			server.Stderr = &log
			if err := server.Start(); err != nil {
				t.Fatal(err)
			}
			visitor := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pebble.Roots, ServerName: acmetest.Host}}}
			reply, err := visitor.Head("https://" + pebble.Address)
			for end := time.Now().Add(time.Minute); err != nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				reply, err = visitor.Head("https://" + pebble.Address)
			}
			server.Process.Kill()
			if server.Wait(); err != nil {
				t.Fatalf("%v; the server said:\n%s", err, &log)
			}
			if curve := reply.TLS.CurveID; curve != tls.X25519 {
				t.Errorf("the handshake used %v, and so went around the gate's settings", curve)
			}
		})
	}
}
