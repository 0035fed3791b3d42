package main

// These are the floods of a tracker's UDP port that need no connection to the origin.

import (
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/network/knock"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

// door returns the first tracker's certificate hash, and its UDP port.
func (r *run) door() ([32]byte, netip.AddrPort) {
	fingerprint, ports := streamlink.OpenDirect(r.link.Direct[r.link.Trackers[0]])
	return fingerprint, ports[0]
}

// spray sends a packet from a new port, and counts what comes back to it in a second.
func (r *run) spray(from source, copies int, packet []byte) {
	_, door := r.door()
	socket := must(net.DialUDP("udp", &net.UDPAddr{IP: from.ip}, net.UDPAddrFromAddrPort(door)))
	socket.SetReadDeadline(time.Now().Add(time.Second))
	for range copies {
		socket.Write(packet)
	}
	go func() {
		defer socket.Close()
		buf := make([]byte, 2048)
		for n, err := socket.Read(buf); err == nil; n, err = socket.Read(buf) {
			r.drawn.Add(int64(n + udpHeaders))
		}
	}()
}

// knockAndRun asks for passes that it never uses.
func (r *run) knockAndRun() string {
	const batch = 50
	packet := stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw
	r.many(100, 100, func(_ int, from source) {
		for r.spend(batch * (len(packet) + udpHeaders)) {
			r.spray(from, batch, packet)
		}
	})
	return r.spent()
}

// callInVain shows each pass many times, to book turns or else to begin handshakes, and never goes on.
func (r *run) callInVain() string {
	const uses, checkLen = 100, 150
	fingerprint, door := r.door()
	r.many(100, 100, func(_ int, from source) {
		for r.Err() == nil {
			reply, ok := (knock.Knocker{Local: from.ip.String() + ":0"}).Ask(door)
			verb := "call"
			if ok && reply.Wait() > time.Second {
				verb = "book"
			}
			for i := 0; ok && i < uses && r.spend(checkLen); i++ {
				name := stun.NewUsername(fmt.Sprintf("%s%x%x:%s", verb, reply.Pass[:], fingerprint[:8], rand.Text()))
				r.spray(from, 1, stun.MustBuild(stun.TransactionID, stun.BindingRequest, name, stun.NewShortTermIntegrity("layermeshlayermeshlayermesh")).Raw)
			}
		}
	})
	return r.spent()
}

// openChannels finishes handshakes, and then says nothing until the tracker hangs up.
func (r *run) openChannels() string {
	const handshakeLen = 1200
	r.many(2000, 1000, func(_ int, from source) {
		caller := &rtc.Caller{Local: from.ip.String() + ":0", Fallback: func(_ string, ev transport.Events) transport.Pipe {
			go ev.Closed()
			return &socket{cancel: func() {}}
		}}
		for r.spend(handshakeLen) {
			closed := make(chan struct{})
			pipe := caller.Call("", r.link.Direct[r.link.Trackers[0]], transport.Events{Opened: func() {}, Message: func(transport.Lane, []byte) {}, Closed: func() { close(closed) }})
			select {
			case <-closed:
			case <-r.Done():
			}
			pipe.Close()
		}
	})
	return r.spent()
}
