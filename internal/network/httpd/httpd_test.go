package httpd

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"layermesh/internal/lab/bubble"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// issue returns the files of a new certificate and its key.
func issue(serial int64) (cert, key []byte) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial)}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(nil, template, template, public, private))}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))})
}

func TestARenewedCertificateIsServedOnceItIsWhole(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		certFile, keyFile := filepath.Join(t.TempDir(), "cert.pem"), filepath.Join(t.TempDir(), "key.pem")
		cert, key := issue(1)
		os.WriteFile(certFile, cert, 0o600)
		os.WriteFile(keyFile, key, 0o600)
		config := must(TLS(certFile, keyFile, quiet))
		served := func() int64 {
			time.Sleep(renewEvery)
			return must(config.GetCertificate(nil)).Leaf.SerialNumber.Int64()
		}

		cert, key = issue(2)
		if os.WriteFile(certFile, cert, 0o600); served() != 1 {
			t.Error("half of a renewal replaced the old certificate")
		}
		if os.WriteFile(keyFile, key, 0o600); served() != 2 {
			t.Error("the renewal went unnoticed")
		}

		cert, key = issue(3)
		issuer, _ := issue(4)
		os.WriteFile(keyFile, key, 0o600)
		if os.WriteFile(certFile, slices.Concat(cert, issuer[:len(issuer)/2]), 0o600); served() != 2 {
			t.Error("a chain that was cut short replaced the old certificate")
		}
		if os.WriteFile(certFile, slices.Concat(cert, issuer, key, []byte("a remark\n")), 0o600); served() != 3 {
			t.Error("a whole chain was refused, for what came after it")
		}
	})
}

func TestARequestInProgressIsAnsweredBeforeTheEnd(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	l, ended := must(net.Listen("tcp", "127.0.0.1:0")), make(chan error)
	go func() {
		ended <- Serve(ctx, l, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			stop()
			time.Sleep(shutdownGrace / 20)
			io.WriteString(w, "saved")
		}), quiet)
	}()
	reply := must(http.Get("http://" + l.Addr().String()))
	defer reply.Body.Close()
	if body, err := must(io.ReadAll(reply.Body)), <-ended; string(body) != "saved" || err != nil {
		t.Errorf("got %q, and the server ended with %v", body, err)
	}
}

func TestAListenerThatFailsIsNamed(t *testing.T) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	l.Close()
	if err := Serve(t.Context(), l, nil, quiet); err == nil || !strings.Contains(err.Error(), l.Addr().String()) {
		t.Errorf("got %v", err)
	}
}
