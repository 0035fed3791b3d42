package rtc

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/dtls/v3/pkg/crypto/elliptic"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"

	"layermesh/internal/network/transport"
)

const (
	// A visit's handshake is given up after visitHandshake. A flight is first sent again after visitFlightTimeout, which few round trips outlast.
	visitHandshake     = 4 * time.Second
	visitFlightTimeout = 500 * time.Millisecond
	// mostVisitFlights bounds the bytes of one that are taken. It is eight tries.
	mostVisitFlights = 8 << 10
	// mostRepeats bounds how often its last flight is sent again.
	mostRepeats = 4
	// pion may write mostWrites packets, each with one protected record at most. The channel numbers its own from there.
	mostWrites = 16
)

// visitOptions offers as little as every browser will take, since each visit is sent the list.
func visitOptions(certificate tls.Certificate) []dtls.Option {
	return []dtls.Option{
		dtls.WithLoggerFactory(quiet),
		dtls.WithCertificates(certificate),
		dtls.WithInsecureSkipVerify(true), // a tracker is known by its fingerprint, and a visitor by its Proof
		dtls.WithCipherSuites(chaCha),     // given a choice, Firefox takes one with longer records
		dtls.WithSignatureSchemes(tls.ECDSAWithP256AndSHA256),
		dtls.WithEllipticCurves(elliptic.X25519, elliptic.P256),
		dtls.WithFlightInterval(visitFlightTimeout),
	}
}

// flights carries a visit's DTLS handshake for pion, as a net.PacketConn.
type flights struct {
	write  func([]byte)
	in     chan []byte
	closed chan struct{}

	mu              sync.Mutex
	taken           int    // bytes
	last            []byte // packet to be written
	writes, repeats int
	agreed          agreement
	over            bool
}

func newFlights(write func([]byte)) *flights {
	return &flights{write: write, in: make(chan []byte, mostMail), closed: make(chan struct{})}
}

// shake runs the handshake of a connection that was made on f, with f for its key log, and returns its keys.
func (f *flights) shake(secure *dtls.Conn, isClient bool) (*keys, error) {
	defer secure.Close()
	defer time.AfterFunc(visitHandshake, func() { f.Close() }).Stop()
	err := secure.Handshake()
	f.Close() // pion would number its records as the channel does, and no number may be used twice
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	a := f.agreed
	a.CipherSuiteID, a.IsClient, a.SequenceNumber = uint16(chaCha), isClient, mostWrites
	if !isClient {
		a.LocalRandom, a.RemoteRandom = a.RemoteRandom, a.LocalRandom
	}
	return newKeys(a)
}

// nonceOf returns the end of the random bytes in the tracker's ClientHello.
func nonceOf(k *keys) transport.Nonce {
	random := k.agreed.RemoteRandom
	if k.agreed.IsClient {
		random = k.agreed.LocalRandom
	}
	return transport.Nonce(random[len(random)-len(transport.Nonce{}):])
}

// Write takes the line of pion's key log. To have pion export its state, as a [conn] does, was a tenth of a visit's work.
func (f *flights) Write(line []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var clientRandom []byte
	_, err := fmt.Sscanf(string(line), "CLIENT_RANDOM %x %x", &clientRandom, &f.agreed.MasterSecret)
	copy(f.agreed.LocalRandom[:], clientRandom)
	return len(line), err
}

// overhear takes what the log lacks from a ServerHello, either way. A forged one could only spoil the keys. It needs mu.
func (f *flights) overhear(packet []byte) {
	if len(packet) <= recordHeader || packet[0] != handshakeRecord || packet[recordHeader] != byte(handshake.TypeServerHello) || be.Uint16(packet[3:]) != 0 {
		return
	}
	const randomAt = recordHeader + handshake.HeaderLength + 2 // after the version
	copy(f.agreed.RemoteRandom[:], packet[min(randomAt, len(packet)):])
}

// post takes a packet of the handshake.
func (f *flights) post(packet []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.taken += len(packet) + headersIPv4
	if !f.over && f.taken <= mostVisitFlights {
		f.overhear(packet)
		offerTo(f.in, bytes.Clone(packet))
	}
}

// repeat sends the last packet again, if pion no longer can. It is for the end that has the handshake's last word.
func (f *flights) repeat() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.over && f.last != nil && f.repeats < mostRepeats {
		f.repeats++
		f.write(f.last)
	}
}

func (f *flights) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case packet := <-f.in:
		return copy(b, packet), nil, nil
	case <-f.closed:
		return 0, nil, net.ErrClosed
	}
}

func (f *flights) WriteTo(b []byte, _ net.Addr) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.writes++
	if !f.over && f.writes <= mostWrites {
		f.overhear(b)
		f.last = bytes.Clone(b)
		f.write(b)
	}
	return len(b), nil
}

// Close loses all that pion writes from now on.
func (f *flights) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.over {
		f.over = true
		close(f.closed)
	}
	return nil
}

// SetReadDeadline is called only to interrupt a read, when the handshake has failed.
func (f *flights) SetReadDeadline(time.Time) error { return f.Close() }

func (*flights) SetDeadline(time.Time) error      { return nil }
func (*flights) SetWriteDeadline(time.Time) error { return nil }
func (*flights) LocalAddr() net.Addr              { return nil }
