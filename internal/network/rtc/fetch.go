package rtc

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"layermesh/internal/network/transport"
)

const (
	// A viewer has a few requests open at once, and should not shake hands again for each.
	idleConns = 8
	// An HTTP/2 connection outlives the requests that are given up on it. So one that has been silent for this long is pinged, and has as long to answer.
	pingAfter = 3 * time.Second
	// longestHeader is far more than any CDN adds.
	longestHeader = 16 << 10
	// mostBehind bounds the servers of one name.
	mostBehind = 16
)

// Fetch implements [transport.Stack].
func (s *Stack) Fetch(address, byteRange string, limit int, done func(transport.Reply)) (cancel func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		done(s.fetch(ctx, address, byteRange, limit))
	}()
	return cancel
}

func (s *Stack) fetch(ctx context.Context, address, byteRange string, limit int) transport.Reply {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return transport.Reply{}
	}
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	server, _ := netip.ParseAddr(request.URL.Fragment) // with none, any will do
	reply, err := s.clientOf(server).Do(request)
	if err != nil {
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return transport.Reply{Untrusted: untrusted}
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(io.LimitReader(reply.Body, int64(limit)+1))
	switch {
	case reply.StatusCode != http.StatusOK && reply.StatusCode != http.StatusPartialContent:
		return transport.Reply{Status: reply.StatusCode}
	case err != nil || len(body) > limit:
		return transport.Reply{}
	}
	return transport.Reply{Status: reply.StatusCode, Body: body}
}

// clientOf returns the client that calls a server before any other of its name. Each keeps connections of its own.
func (s *Stack) clientOf(server netip.Addr) *http.Client {
	client, ok := s.clients.Load(server)
	if !ok {
		client, _ = s.clients.LoadOrStore(server, s.newClient(server))
	}
	return client.(*http.Client)
}

// Servers implements [transport.Resolver]. A server may have an address of each family, so it goes by the family that has more.
func (s *Stack) Servers(address string, done func([]string)) {
	go func() {
		u, err := url.Parse(address)
		if err != nil {
			return
		}
		ips, err := s.dialer.lookUp(context.Background(), "ip", u.Hostname())
		if err != nil {
			return
		}
		families := map[bool][]string{}
		for _, ip := range ips {
			ip = ip.Unmap()
			families[ip.Is4()] = append(families[ip.Is4()], address+"#"+ip.String())
		}
		all := families[len(families[true]) >= len(families[false])]
		if slices.Sort(all); len(all) < 2 {
			all = nil
		}
		done(all[:min(len(all), mostBehind)])
	}()
}
