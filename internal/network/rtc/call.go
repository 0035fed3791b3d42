package rtc

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/stun/v4"

	"layermesh/internal/core/door"
	"layermesh/internal/core/servers"
	"layermesh/internal/network/host"
	"layermesh/internal/network/sctp"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

// A check is sent up to checkTries times, checkEvery apart, which outlasts a second knock. A reservation seldom has an answer, and is sent bookTries times at once.
const (
	checkTries, checkEvery = 12, 250 * time.Millisecond
	bookTries              = 2
)

// Chromium checks its path every firstChecks until some have been answered, which takes settlesWithin, and then every laterChecks.
const (
	firstChecks, laterChecks = 900 * time.Millisecond, 2500 * time.Millisecond
	settlesWithin            = 9 * time.Second
)

// visitorCertificate is for DTLS's sake. No tracker looks at it.
var visitorCertificate = sync.OnceValue(func() tls.Certificate { return trackerCertificate([]byte("any visitor")) })

// call is the viewer's end of a visit, at a port of its own, as a browser's is.
type call struct {
	channel
	conn     host.UDPConn
	to       netip.AddrPort
	flights  *flights
	answered atomic.Bool // a check
}

// checkFor returns an ICE check that shows a card. The tracker needs no more of one than that.
func checkFor(c card) []byte {
	username := stun.NewUsername(fmt.Sprintf("%v:%x", c, rand.Uint64()))
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, username, stun.NewShortTermIntegrity(trackerPassword), stun.Fingerprint).Raw
}

// charge pays for a packet.
func (c *Caller) charge(bytes int, to netip.AddrPort) {
	if c.sent != nil {
		c.sent(bytes + headers(to.Addr().Is4()))
	}
}

func (c *Caller) writer(conn host.UDPConn, to netip.AddrPort) func([]byte) {
	return func(packet []byte) {
		c.charge(len(packet), to)
		_, _ = conn.WriteToUDPAddrPort(packet, to) // silence covers failure too
	}
}

// book reserves a turn that was quoted. If that is lost, the viewer will very likely be let in all the same.
// It reports whether the door has answered, as it does if it has an earlier turn for this stream.
func (c *Caller) book(d servers.Direct, t appointment) (favoured bool) {
	conn, err := host.ListenUDP(c.Local)
	if err != nil {
		return false
	}
	defer conn.Close()
	fingerprint, _ := streamlink.OpenDirect(d)
	write, check := c.writer(conn, t.Door), checkFor(card{reserves: true, pass: t.Pass, desk: deskOf(fingerprint)})
	for range bookTries {
		write(check)
	}
	if t.Wait() < door.LeastGain {
		return false
	}
	defer time.AfterFunc(knockHedge+2*t.trip, func() { conn.Close() }).Stop()
	_, from, err := conn.ReadFromUDPAddrPort(make([]byte, udp.MaxPacket))
	return err == nil && udp.Unmapped(from) == t.Door
}

// visit enters a data channel in a race, and returns when that has closed.
func (c *Caller) visit(r *race, d servers.Direct, t appointment) {
	conn, err := host.ListenUDP(c.Local)
	if err != nil {
		return
	}
	defer conn.Close()
	write := c.writer(conn, t.Door)
	v := &call{channel: channel{write: write}, conn: conn, to: t.Door, flights: newFlights(write)}
	ev, ok := r.enter(v)
	if !ok {
		return
	}
	defer ev.Closed()
	fingerprint, _ := streamlink.OpenDirect(d)
	r.plan(knockHedge+2*t.trip, func() { c.knockAgain(r, d, v, t) })
	go v.listen(func() { r.hedge(openHedge) })
	check := checkFor(card{pass: t.Pass, desk: deskOf(fingerprint)})
	v.ring(check, checkTries)
	k, err := v.secure(fingerprint)
	if err != nil {
		return
	}
	ended := make(chan struct{})
	v.deliver, v.ended = func(msg []byte) { ev.Message(transport.Control, msg) }, func() { close(ended) }
	c.open(v, k)
	if c.AsBrowser {
		v.recheck(check, ended)
	}
	<-ended
}

// knockAgain finds out why a check has had no answer. If the door has put the visit off, a socket would only be refused too.
func (c *Caller) knockAgain(r *race, d servers.Direct, v *call, shown appointment) {
	shown.unheard = true
	c.keep(d, shown)
	t, ok := c.ask(d)
	if ok || v.answered.Load() {
		c.recall(d)
	}
	switch {
	case v.answered.Load():
	case ok && (t.Booked() || t.Wait() > turnEarly):
		c.keep(d, t)
		r.refuse()
	case !ok && shown.reserved && (card{pass: shown.Pass}).hasTurn(): // UDP has worked, so the door is away, and must not come back to a pile of sockets
		r.refuse()
	default:
		r.trySocket()
	}
}

// open begins SCTP. The tracker's Challenge is known already, so the channel opens a round trip early, which makes up for the knock.
// But it then wins its race on the handshake alone, and a firewall may pass no more. So after one that brought nothing, it waits.
func (c *Caller) open(v *call, k *keys) {
	doubted, deliver := c.unheard.Swap(true), v.deliver
	begin, early := sctp.NewVisitor, []byte(nil)
	if !c.AsBrowser && !doubted {
		begin, early = sctp.NewHastyVisitor, transport.Challenge(nonceOf(k))
		deliver(early)
	}
	v.deliver = func(msg []byte) {
		c.unheard.Store(false)
		if !bytes.Equal(msg, early) { // as the Challenge is, unless the tracker has another version
			deliver(msg)
		}
	}
	v.start(k, begin(visitPacket, rand.Uint64()))
}

// recheck goes on until the channel has ended.
func (v *call) recheck(check []byte, ended <-chan struct{}) {
	for began, pause := time.Now(), firstChecks; ; v.write(check) {
		if time.Since(began) > settlesWithin {
			pause = laterChecks
		}
		select {
		case <-time.After(pause):
		case <-ended:
			return
		}
	}
}

// ring sends a check until it is answered. If it never is, that ends the handshake.
func (v *call) ring(check []byte, tries int) {
	switch {
	case v.answered.Load():
	case tries == 0:
		v.flights.Close()
	default:
		v.write(check)
		time.AfterFunc(checkEvery, func() { v.ring(check, tries-1) })
	}
}

// listen reads until the port is closed.
func (v *call) listen(answered func()) {
	for buffer := make([]byte, udp.MaxPacket); ; {
		n, from, err := v.conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		if udp.Unmapped(from) != v.to {
			continue
		}
		if !v.answered.Swap(true) {
			answered()
		}
		switch packet := buffer[:n]; {
		case stun.IsMessage(packet):
		case isProtected(packet):
			v.post(packet)
		default:
			v.flights.repeat() // a tracker that is still shaking hands has lost the last packet
			v.flights.post(packet)
		}
	}
}

func (v *call) secure(fingerprint [sha256.Size]byte) (*keys, error) {
	options := []dtls.ServerOption{
		dtls.WithKeyLogWriter(v.flights),
		dtls.WithClientAuth(dtls.RequireAnyClientCert),
		dtls.WithInsecureSkipVerifyHello(true), // this end chose the address
		dtls.WithVerifyPeerCertificate(func(chain [][]byte, _ [][]*x509.Certificate) error {
			if len(chain) == 0 || sha256.Sum256(chain[0]) != fingerprint {
				return errors.New("the certificate is not the tracker's")
			}
			return nil
		}),
	}
	for _, option := range visitOptions(visitorCertificate()) {
		options = append(options, option)
	}
	secure, err := dtls.ServerWithOptions(v.flights, net.UDPAddrFromAddrPort(v.to), options...)
	if err != nil {
		return nil, err
	}
	return v.flights.shake(secure, false)
}

func (v *call) Close() {
	v.flights.Close()
	v.channel.Close()
}

// RemoteIP implements [transport.Located].
func (v *call) RemoteIP() netip.Addr { return v.to.Addr() }
