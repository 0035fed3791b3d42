// Package rtc is the native [transport.Stack]: WebRTC data channels,
// all on one UDP port, and WebSockets to and from trackers.
package rtc

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/logging"
	"github.com/pion/stun/v4"
	"github.com/pion/transport/v5/stdnet"

	"layermesh/internal/network/streamlink"
)

const (
	// pion by default waits seconds in case a better path turns up. A viewer is
	// waiting for a picture, so only TURN, which costs the broadcaster, waits.
	relayWait = time.Second

	// flightTimeout is how soon a part of the DTLS handshake is first sent again. It is usually a second.
	flightTimeout = 300 * time.Millisecond

	// drainWait is how long a closing pipe waits for its last words to leave.
	drainWait = 500 * time.Millisecond
	drainPoll = drainWait / 20 // how often it looks
)

// Config says how a node may be reached.
type Config struct {
	// Listen is the UDP address, such as ":0" or "192.0.2.1:7000".
	Listen string
	// ICE lists STUN and TURN servers.
	ICE []streamlink.ICEServer
	// Public lists addresses, such as a router's, that forward the port.
	Public []netip.Addr
	// Loopback offers 127.0.0.1 too when listening on every interface, for a
	// mesh on one computer that may have no network.
	// It is off because a distant peer would try that address in vain. Turn it on for a link to this computer; an origin always does. Nothing
	// was measured, and it has no journal entry.
	Loopback bool
	// Upload, if positive, is the most that may leave, in bytes of IP packets a second.
	Upload float64
	// Capacity is the upload of a node that keeps to it by other means. It sizes how many neighbours it may have, and what they may draw.
	Capacity float64
	// Door, if set, gives the port a [Reception].
	Door Door
}

// Stack implements [transport.Stack]. A pair of ports carries one connection,
// so each endpoint needs a stack of its own, or a [Share] of one.
type Stack struct {
	*Caller
	mux         *mux
	budget      *budget
	finder      *finder
	certificate tls.Certificate
	fingerprint [sha256.Size]byte
	turn        []*stun.URI
	dialer      *dialer
	key         atomic.Pointer[ed25519.PrivateKey] // see [Stack.Identify]
	clients     sync.Map                           // see [Stack.clientOf]
	made        atomic.Int64                       // connections
	pipes       sync.WaitGroup
	shares      shares
}

// quiet discards pion's logs, since failed handshakes are routine.
var quiet = &logging.DefaultLoggerFactory{Writer: io.Discard}

// Listen opens the UDP port.
func Listen(cfg Config) (*Stack, error) {
	certificate, err := longLivedCertificate()
	if err != nil {
		return nil, err
	}
	m, err := listenMux(cfg.Listen, cfg.Upload, cfg.Capacity, cfg.Door)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for WebRTC: %w; choose another UDP address, such as :0", err)
	}
	s := &Stack{
		mux: m, budget: newBudget(max(cfg.Upload, cfg.Capacity)), finder: &finder{cfg: cfg, mux: m}, dialer: newDialer(),
		certificate: certificate, fingerprint: sha256.Sum256(certificate.Certificate[0]),
	}
	s.Caller = &Caller{Local: ":0", Fallback: s.Socket, pipes: &s.pipes, sent: m.uplink.spend}
	for _, server := range cfg.ICE {
		// pion would ask STUN from a port of its own. The finder asks from ours.
		if uri, err := stun.ParseURI(server.URL); err == nil && uri.Scheme != stun.SchemeTypeSTUN {
			uri.Username, uri.Password = server.Username, server.Password
			s.turn = append(s.turn, uri)
		}
	}
	go s.finder.reflexive(stunFresh) // so that the first offer need not wait
	return s, nil
}

// longLivedCertificate outlasts any broadcast.
func longLivedCertificate() (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	now := time.Now()
	template := &x509.Certificate{
		// Firefox refuses a second certificate with the same issuer and serial number.
		SerialNumber: new(big.Int).SetBytes([]byte(rand.Text()[:16])),
		Subject:      pkix.Name{CommonName: "WebRTC"},
		NotBefore:    now.AddDate(-1, 0, 0),
		NotAfter:     now.AddDate(10, 0, 0),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

func (s *Stack) iceOptions() []ice.AgentOption {
	return []ice.AgentOption{
		ice.WithLoggerFactory(quiet),
		ice.WithUDPMux(s.mux),
		ice.WithUrls(s.turn),
		ice.WithNet(turnNet{&stdnet.Net{}, &s.mux.uplink}), // which lists no interfaces: the finder does that
		ice.WithNetworkTypes([]ice.NetworkType{ice.NetworkTypeUDP4, ice.NetworkTypeUDP6}),
		ice.WithMulticastDNSMode(ice.MulticastDNSModeDisabled),
		// The agent does not see a link's packets, so the link keeps itself alive.
		ice.WithDisconnectedTimeout(0),
		ice.WithFailedTimeout(0),
		ice.WithKeepaliveInterval(0),
		ice.WithSrflxAcceptanceMinWait(0),
		ice.WithPrflxAcceptanceMinWait(0),
		ice.WithRelayAcceptanceMinWait(relayWait),
	}
}

func (s *Stack) dtlsOptions() []dtls.Option {
	return []dtls.Option{
		dtls.WithLoggerFactory(quiet),
		dtls.WithCertificates(s.certificate),
		dtls.WithInsecureSkipVerify(true), // a certificate is known by its fingerprint
		dtls.WithCipherSuites(chaCha, aesGCM),
		// No media is sent, but a browser expects to agree on how it would be.
		dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_256_GCM, dtls.SRTP_AEAD_AES_128_GCM, dtls.SRTP_AES128_CM_HMAC_SHA1_80),
		dtls.WithFlightInterval(flightTimeout),
	}
}

// Addr returns the UDP address that the stack is listening on.
func (s *Stack) Addr() netip.AddrPort { return s.mux.addr }

// Reception returns the port's, if it has a door.
func (s *Stack) Reception() *Reception { return s.mux.reception }

// Capacity implements [transport.Server].
func (s *Stack) Capacity() float64 { return s.finder.cfg.Capacity }

// SetUpload replaces [Config.Upload].
func (s *Stack) SetUpload(limit float64) {
	s.mux.uplink.limit(limit)
	s.budget.setUpload(max(limit, s.Capacity()))
}

// Sent returns the bytes of all packets sent so far, headers included, but for those of sockets that others opened.
func (s *Stack) Sent() int64 { return s.mux.uplink.sent.Load() }

// Resent returns the part of that which repeated what the node had chosen to send.
func (s *Stack) Resent() int64 { return s.budget.resent.Load() }

// Close waits a moment for closed pipes to say goodbye, and frees the port.
// Close the endpoint first.
func (s *Stack) Close() error {
	for _, client := range s.clients.Range {
		client.(*http.Client).CloseIdleConnections()
	}
	done := make(chan struct{})
	go func() {
		s.pipes.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(2 * drainWait):
	}
	return s.mux.Close()
}
