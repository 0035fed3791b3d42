package web

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/node"
)

func certain[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// crowdedPage serves it behind a door that has a queue, and whose gaps are being filled.
func crowdedPage(t *testing.T, scheme string) (address string) {
	quiet := slog.New(slog.DiscardHandler)
	gate := httpd.NewGate(certain(host.Listen("127.0.0.1:0")), httpd.Limits{Upload: 1e6, Patience: door.UsualPatience}, quiet)
	public, key, _ := ed25519.GenerateKey(nil)
	leaf := certain(x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, key))
	if scheme == "https" {
		go httpd.Serve(t.Context(), gate.Secure(&tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{leaf}, PrivateKey: key}}}), Handler(), quiet)
	} else {
		go httpd.Serve(t.Context(), gate, Handler(), quiet)
	}
	for i := range 3000 {
		ip := netip.AddrFrom4([4]byte{192, 0, byte(i >> 8), byte(i)})
		if !gate.Come(ip, door.Pass{}, i) {
			gate.Reserve(ip, node.Now())
		}
	}
	return scheme + "://" + gate.Addr().String()
}

// call makes a request on a new connection, as a browser does for a page or else for a WebSocket.
func call(address string, forPage bool) (*http.Response, string, error) {
	transport := &http.Transport{DialContext: host.Dial, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: forPage, DisableKeepAlives: true}
	request := certain(http.NewRequestWithContext(context.Background(), http.MethodGet, address, nil))
	if forPage {
		request.Header.Set("Accept", "text/html")
	}
	reply, err := transport.RoundTrip(request)
	if err != nil {
		return nil, "", err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	return reply, string(body), err
}

func TestACallForThePageIsToldItsTurnInAQueue(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		memnet.Run(t, scheme, func(t *testing.T) {
			address := crowdedPage(t, scheme)
			if _, _, err := call(address, false); err == nil {
				t.Error("a call for something else was let in")
			}
			reply, body, err := call(address, true)
			if err != nil {
				t.Fatal(err)
			}
			wait, _ := strconv.Atoi(reply.Header.Get("Refresh"))
			if reply.StatusCode != http.StatusServiceUnavailable || wait < 10 || !strings.Contains(body, "Your turn comes in about") || !strings.Contains(body, fmt.Sprint("(", wait, " + 1)")) {
				t.Fatalf("it was sent %v: %s", reply, body)
			}
			time.Sleep(time.Duration(wait+1) * time.Second)
			if reply, _, err = call(address, true); err != nil || reply.StatusCode != http.StatusOK {
				t.Errorf("at its turn it was sent %v, %v", reply, err)
			}
		})
	}
}
