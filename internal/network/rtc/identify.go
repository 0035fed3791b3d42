package rtc

// An origin or a relay shows a token whenever it calls another of the broadcast's servers: see package servertoken.

import (
	"crypto/ed25519"
	"net/http"
	"net/netip"

	"layermesh/internal/core/servers"
	"layermesh/internal/network/servertoken"
	"layermesh/internal/network/transport"
)

// Identify gives the stack a server's key. It must come before any socket or fetch.
func (s *Stack) Identify(key ed25519.PrivateKey) { s.key.Store(&key) }

// Call implements [transport.Caller]. A server calls only by socket, since a knock has no room for a token.
func (s *Stack) Call(url string, d servers.Direct, ev transport.Events) transport.Pipe {
	if s.key.Load() != nil {
		return s.Socket(url, ev)
	}
	return s.Caller.Call(url, d, ev)
}

// NewClient returns a client for calls to the broadcast's other servers. It keeps connections of its own, and what it sends is in [Stack.Sent].
func (s *Stack) NewClient() *http.Client { return s.newClient(netip.Addr{}) }

// NewTransport is like NewClient, but shows no token.
func (s *Stack) NewTransport() *http.Transport {
	return meteredTransport(&s.mux.uplink, s.dialer, netip.Addr{})
}

func (s *Stack) newClient(first netip.Addr) *http.Client {
	t := meteredTransport(&s.mux.uplink, s.dialer, first)
	if key := s.key.Load(); key != nil {
		return &http.Client{Transport: servertoken.NewTransport(*key, t)}
	}
	return &http.Client{Transport: t}
}
