package httpd

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/host"
	"layermesh/internal/network/node"
	"layermesh/internal/network/servertoken"
)

// street is a listener whose calls seem to come from whichever address was last set.
type street struct {
	net.Listener
	from atomic.Uint32
}

type disguised struct {
	net.Conn
	from net.Addr
}

func (d disguised) RemoteAddr() net.Addr { return d.from }

func (s *street) Accept() (net.Conn, error) {
	c, err := s.Listener.Accept()
	from := s.from.Load()
	return disguised{c, &net.TCPAddr{IP: net.IPv4(198, 18, byte(from>>8), byte(from))}}, err
}

// fullPort is a tracker's, whose door has a long queue and no gaps.
type fullPort struct {
	*Gate
	street *street
	scheme string
	key    ed25519.PrivateKey // that it trusts
}

func newFullPort(t *testing.T, scheme string) *fullPort {
	public, key, _ := ed25519.GenerateKey(nil)
	p := &fullPort{street: &street{Listener: memnet.Listen(t)}, scheme: scheme, key: key}
	trusts := func(shown ed25519.PublicKey) bool { return public.Equal(shown) }
	p.Gate = NewGate(p.street, Limits{Upload: 1e5, Patience: door.UsualPatience, Trusts: trusts, PullPath: "/pull/"}, quiet)
	var l net.Listener = p.Gate
	if scheme == "https" {
		l = p.Secure(&tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(issue(1)))}})
	}
	go Serve(t.Context(), l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/pull/secret" {
			NotePuller(r)
		} else if Postponed(r) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}), quiet)
	for i := range 10_000 {
		p.Reserve(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), node.Now()+time.Hour/10)
	}
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			p.mu.Lock()
			p.door.Behind(node.Now(), 1000, 0)
			p.mu.Unlock()
		}
	}()
	time.Sleep(time.Second)
	return p
}

// plain makes a new connection for each request, and names the protocols that it is given.
func plain(protocols ...string) *http.Transport {
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: protocols}
	return &http.Transport{DialContext: host.Dial, DisableKeepAlives: true, TLSClientConfig: config}
}

// status returns 0 if there is no answer within a tenth of a second, in which a handshake and a half have been paid for.
func (p *fullPort) status(from uint32, by http.RoundTripper, path string) int {
	p.street.from.Store(from)
	client := http.Client{Transport: by, Timeout: 100 * time.Millisecond}
	defer time.Sleep(50 * time.Millisecond)
	reply, err := client.Get(fmt.Sprint(p.scheme, "://", p.Addr(), path))
	if err != nil {
		return 0
	}
	reply.Body.Close()
	return reply.StatusCode
}

func eachScheme(t *testing.T, test func(*testing.T, *fullPort)) {
	for _, scheme := range []string{"http", "https"} {
		memnet.Run(t, scheme, func(t *testing.T) { test(t, newFullPort(t, scheme)) })
	}
}

func TestAServerPassesAFullDoorAndAStrangerAtItsAddressDoesNot(t *testing.T) {
	eachScheme(t, func(t *testing.T, p *fullPort) {
		_, unknown, _ := ed25519.GenerateKey(nil)
		server := servertoken.NewTransport(p.key, plain())
		for range 100 {
			if got := p.status(1, server, "/visit"); got != http.StatusOK {
				t.Fatalf("the server had %d", got)
			}
		}
		for _, stranger := range []http.RoundTripper{plain(), plain("http/1.1"), servertoken.NewTransport(unknown, plain())} {
			if p.status(1, stranger, "/visit") == http.StatusOK {
				t.Error("a stranger had a visit")
			}
		}
	})
}

// tapped hands over a copy of each write.
type tapped struct {
	net.Conn
	copies chan<- []byte
}

func (c tapped) Write(b []byte) (int, error) {
	c.copies <- bytes.Clone(b)
	return c.Conn.Write(b)
}

func TestATokenThatIsOverheardIsOfNoUse(t *testing.T) {
	eachScheme(t, func(t *testing.T, p *fullPort) {
		line, copies := plain(), make(chan []byte, 100)
		line.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			return tapped{must(host.Dial(ctx, network, address)), copies}, nil
		}
		p.status(1, servertoken.NewTransport(p.key, line), "/visit")
		heard := <-copies
		if !servertoken.IsIn(heard) {
			t.Fatal("none was heard")
		}
		replay := must(http.NewRequest(http.MethodGet, "/", nil))
		replay.Header.Set(servertoken.Header, string(heard))
		if p.tokenChecker.Call(heard) || p.tokenChecker.Request(replay) {
			t.Error("it was taken again")
		}
	})
}

func TestACDNPassesAFullDoorAndAVisitFromItsAddressDoesNot(t *testing.T) {
	eachScheme(t, func(t *testing.T, p *fullPort) {
		if got := p.status(1, plain(), "/pull/secret"); got != http.StatusOK {
			t.Fatalf("from a new address, it had %d", got)
		}
		next := newFullPort(t, p.scheme)
		next.limits.PullPath = "" // so that it goes by the address alone
		next.RecallPullers(p.NewPullers())
		for range 3 * mostUnproved {
			if got := next.status(1, plain("http/1.1"), "/pull/secret"); got != http.StatusOK {
				t.Fatalf("after a restart, it had %d", got)
			}
		}
		if got := next.status(1, plain("http/1.1"), "/visit"); got != http.StatusServiceUnavailable {
			t.Errorf("a visit from there had %d", got)
		}
		if got := next.status(2, plain("http/1.1"), "/pull/secret"); got != 0 {
			t.Errorf("the door is not full: %d", got)
		}
	})
}

func TestACDNThatOffersOnlyHTTP1PassesAFullDoorFromANewAddress(t *testing.T) {
	eachScheme(t, func(t *testing.T, p *fullPort) {
		if got := p.status(1, plain("http/1.1"), "/pull/secret"); got != http.StatusOK {
			t.Errorf("it had %d", got)
		}
	})
}

func TestABrowsersWebSocketIsNotTakenForACDN(t *testing.T) {
	hello, err := os.ReadFile("testdata/chromium-websocket.hello")
	if err != nil || mayPull(hello, "/pull/") {
		t.Errorf("it may be one, or %v", err)
	}
}

func TestCallsThatOnlyLookLikeACDNsHaveASmallShare(t *testing.T) {
	eachScheme(t, func(t *testing.T, p *fullPort) {
		began, answered := time.Now(), 0
		for i := range uint32(400) {
			if p.status(i, plain(), "/pull/guess") != 0 {
				answered++
			}
		}
		if most := leastTrials + trialShare*p.Upload()*time.Since(began).Seconds()/handshakeCost; float64(answered) > most {
			t.Errorf("%d had a handshake, where %.0f may", answered, most)
		}
	})
}

func TestSilentCallsDoNotKeepAServerOut(t *testing.T) {
	eachScheme(t, func(t *testing.T, p *fullPort) {
		p.SetUpload(1e8) // which their resets would take
		for i := range uint32(4 * mostPeeked) {
			p.street.from.Store(100 + i)
			defer must(host.Dial(t.Context(), "tcp", p.Addr().String())).Close()
			time.Sleep(time.Microsecond)
		}
		if got := p.status(1, servertoken.NewTransport(p.key, plain()), "/visit"); got != http.StatusOK {
			t.Errorf("it had %d", got)
		}
	})
}
