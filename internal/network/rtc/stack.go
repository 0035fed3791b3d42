// Package rtc is the native [transport.Stack]: WebRTC data channels from pion,
// all on one UDP port, and WebSockets to and from trackers.
package rtc

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/ice/v4"
	"github.com/pion/interceptor"
	"github.com/pion/logging"
	"github.com/pion/transport/v5/stdnet"
	"github.com/pion/webrtc/v4"

	"layermesh/internal/core/wire"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

const (
	// A keepalive and its reply are 250 bytes for each of dozens of neighbours,
	// so they are rare. The mesh notices a silent neighbour long before ICE
	// does; these only free what it left behind.
	keepalive = 5 * time.Second
	silence   = 15 * time.Second

	// pion by default waits seconds in case a better path turns up. A viewer is
	// waiting for a picture, so only TURN, which costs the broadcaster, waits.
	relayWait = time.Second

	// A block has seconds to live, so a lost packet cannot wait out SCTP's usual
	// timeouts, which start at a second and grow to a minute.
	leastRetransmit = 300 * time.Millisecond
	mostRetransmit  = 3 * time.Second
	// leastWindow lets an ordinary block leave in one flight. The mesh paces its
	// own upload over all its links; one of them is too quiet for SCTP to judge.
	leastWindow = 18_000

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
	Loopback bool
	// Upload, if positive, is the most that may leave, in bytes of IP packets a second.
	Upload float64
}

// Stack implements [transport.Stack]. A pair of ports carries one connection,
// so each endpoint needs a stack of its own.
type Stack struct {
	mux    *mux
	finder *finder
	api    *webrtc.API
	config webrtc.Configuration
	client *http.Client
	pipes  sync.WaitGroup
}

// Listen opens the UDP port.
func Listen(cfg Config) (*Stack, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	certificate, err := longLivedCertificate(key)
	if err != nil {
		return nil, err
	}
	m, err := listenMux(cfg.Listen, cfg.Upload)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for WebRTC: %w; choose another UDP address, such as :0", err)
	}
	s := &Stack{mux: m, finder: &finder{cfg: cfg, mux: m}, api: newAPI(m), client: meteredClient(&m.uplink)}
	s.config.Certificates = []webrtc.Certificate{*certificate}
	for _, server := range cfg.ICE {
		// pion would ask STUN from a port of its own. The finder asks from ours.
		if !strings.HasPrefix(server.URL, "stun:") {
			s.config.ICEServers = append(s.config.ICEServers,
				webrtc.ICEServer{URLs: []string{server.URL}, Username: server.Username, Credential: server.Password})
		}
	}
	go s.finder.reflexive() // so that the first offer need not wait
	return s, nil
}

// longLivedCertificate outlasts any broadcast; pion's own expire in a month.
func longLivedCertificate(key *ecdsa.PrivateKey) (*webrtc.Certificate, error) {
	now := time.Now()
	return webrtc.NewCertificate(key, x509.Certificate{
		// Firefox refuses a second certificate with the same issuer and serial number.
		SerialNumber: new(big.Int).SetBytes([]byte(rand.Text()[:16])),
		Subject:      pkix.Name{CommonName: "WebRTC"},
		NotBefore:    now.AddDate(-1, 0, 0),
		NotAfter:     now.AddDate(10, 0, 0),
	})
}

func newAPI(m *mux) *webrtc.API {
	var e webrtc.SettingEngine
	e.LoggerFactory = &logging.DefaultLoggerFactory{Writer: io.Discard} // failed handshakes are routine
	e.SetICEUDPMux(m)
	e.SetNet(turnNet{&stdnet.Net{}, &m.uplink}) // which lists no interfaces: the finder does that
	e.SetNetworkTypes([]webrtc.NetworkType{webrtc.NetworkTypeUDP4, webrtc.NetworkTypeUDP6})
	e.SetICEMulticastDNSMode(ice.MulticastDNSModeDisabled)
	e.SetICETimeouts(silence/2, silence/2, keepalive)
	e.SetSrflxAcceptanceMinWait(0)
	e.SetPrflxAcceptanceMinWait(0)
	e.SetRelayAcceptanceMinWait(relayWait)
	e.SetDTLSInsecureSkipHelloVerify(true) // ICE has already checked the address
	// ChaCha20 has no nonce in the packet, which saves 8 bytes in each: 1% of all upload.
	e.SetDTLSCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256, dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)
	e.SetDTLSRetransmissionInterval(leastRetransmit)
	e.SetSCTPRTOMin(leastRetransmit)
	e.SetSCTPRTOMax(mostRetransmit)
	e.SetSCTPMinCwnd(leastWindow)
	e.SetSCTPMaxMessageSize(transport.MaxMessage)
	e.SetSCTPMaxReceiveBufferSize(wire.MaxFrame)
	e.EnableSCTPZeroChecksum(true) // DTLS has a better one
	e.DetachDataChannels()
	return webrtc.NewAPI(webrtc.WithSettingEngine(e),
		webrtc.WithMediaEngine(&webrtc.MediaEngine{}), webrtc.WithInterceptorRegistry(&interceptor.Registry{}))
}

// Addr returns the UDP address that the stack is listening on.
func (s *Stack) Addr() netip.AddrPort { return s.mux.addr }

// Sent returns the bytes of all packets sent so far, headers included, but for those of sockets that others opened.
func (s *Stack) Sent() int64 { return s.mux.uplink.sent.Load() }

// Close waits a moment for closed pipes to say goodbye, and frees the port.
// Close the endpoint first.
func (s *Stack) Close() error {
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
