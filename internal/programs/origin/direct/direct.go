// Package direct works out what the list of servers says of each tracker's UDP port, so that viewers can call it there.
//
// A browser cannot be given a name for that, so the list has IP addresses. One that has gone stale only sends viewers to the socket.
package direct

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/network/host"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/programs/origin/settings"
)

const (
	// A name has lookUpWithin to be found. It is looked up again after foundFor, or after missingFor if it was not.
	lookUpWithin = 2 * time.Second
	foundFor     = 10 * time.Minute
	missingFor   = 10 * time.Second
)

// Own is what a member knows of its own port.
type Own struct {
	ID     uint64       // in the list
	Port   uint16       // of UDP, or 0 if that changes with every start
	Public []netip.Addr // that lead to it, if the settings say
	// Fronted says that its name may lead to a proxy. Only the addresses that are this machine's are then listed.
	Fronted bool
}

// OwnOf returns that of a member with these settings, whose TCP port has some URL on its own machine.
func OwnOf(cfg settings.Config, local string, udp netip.AddrPort) Own {
	own := Own{Port: udp.Port(), Public: cfg.PublicIPs}
	if _, asked, _ := net.SplitHostPort(cfg.UDP); asked == "0" {
		own.Port = 0
	}
	scheme, _, _ := strings.Cut(local, ":")
	own.Fronted = len(cfg.Proxies) > 0 || cfg.URL != "" && (portOf(cfg.URL) != portOf(local) || !strings.HasPrefix(cfg.URL, scheme+":"))
	return own
}

// portOf returns an address's TCP port.
func portOf(address string) uint16 {
	name := streamlink.ServerName(address)
	number, _ := strconv.ParseUint(name[strings.LastIndexByte(name, ':')+1:], 10, 16) // one that has none is not listed
	return uint16(number)
}

// Publisher fills in a member's part of the list. Its methods may be called from any goroutine.
type Publisher struct {
	key    ed25519.PrivateKey
	stream stream.Identity
	own    Own

	mu       sync.Mutex
	trackers map[string]*tracker // by address
}

// tracker is what is known of one.
type tracker struct {
	fingerprint [sha256.Size]byte
	ports       []netip.AddrPort
	found       bool
	next        time.Time // of its next look-up
}

// New returns once it has looked up the trackers of a list, so that a first link is whole.
func New(key ed25519.PrivateKey, id stream.Identity, own Own, first servers.List) *Publisher {
	p := &Publisher{key: key, stream: id, own: own, trackers: map[string]*tracker{}}
	var lookUps sync.WaitGroup
	for _, s := range first.Servers {
		if isTracker(s) {
			p.recall(s, lookUps.Go)
		}
	}
	lookUps.Wait()
	return p
}

func isTracker(s servers.Server) bool {
	return s.Address != "" && (s.Role == servers.Member || s.Role == servers.Tracker)
}

// Fill returns a draft of the list with each tracker's [servers.Direct], given the list that it is to replace. It never waits.
// Members may get different answers for a name, and must not undo each other's work. So only one that leads changes what is said of a lone tracker.
func (p *Publisher) Fill(draft, listed servers.List, leads bool) servers.List {
	draft.Servers = slices.Clone(draft.Servers)
	for i, s := range draft.Servers {
		if !isTracker(s) || s.Role == servers.Member && s.ID != p.own.ID {
			continue
		}
		_, was := streamlink.OpenDirect(directOf(listed, s))
		t := p.recall(s, func(lookUp func()) { go lookUp() })
		if !t.found || s.Role == servers.Tracker && len(was) > 0 && !leads {
			t.ports = was
		}
		draft.Servers[i].Direct = streamlink.NewDirect(t.fingerprint, t.ports...)
	}
	return draft
}

func directOf(l servers.List, s servers.Server) servers.Direct {
	for _, other := range l.Servers {
		if other.Role == s.Role && other.ID == s.ID && other.Address == s.Address {
			return other.Direct
		}
	}
	return ""
}

// recall returns what is known of a tracker, and starts a look-up if one is due.
func (p *Publisher) recall(s servers.Server, start func(lookUp func())) tracker {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.trackers[s.Address]
	if t == nil {
		t = &tracker{fingerprint: rtc.Fingerprint(transport.TrackerSecret(p.key, p.stream, s))}
		p.trackers[s.Address] = t
		t.ports, t.found = p.locate(s, literally)
	}
	if now := time.Now(); now.After(t.next) {
		t.next = now.Add(missingFor)
		start(func() { p.refresh(s, t) })
	}
	return *t
}

func (p *Publisher) refresh(s servers.Server, t *tracker) {
	ports, found := p.locate(s, byName)
	p.mu.Lock()
	defer p.mu.Unlock()
	if found {
		t.ports, t.found, t.next = ports, true, time.Now().Add(foundFor)
	}
}

// locate returns a tracker's UDP ports. A lone one's have the number of its TCP port.
func (p *Publisher) locate(s servers.Server, resolve func(name string) []netip.Addr) (ports []netip.AddrPort, found bool) {
	u, err := url.Parse(s.Address)
	if err != nil {
		return nil, true
	}
	member := s.Role == servers.Member
	switch {
	case member && p.own.Port == 0:
		return nil, true
	case member && len(p.own.Public) > 0:
		return at(p.own.Public, p.own.Port), true
	}
	ips := resolve(u.Hostname())
	found = len(ips) > 0
	if !member {
		return at(ips, portOf(s.Address)), found
	}
	if p.own.Fronted {
		ips = slices.DeleteFunc(ips, func(ip netip.Addr) bool { return !isLocal(ip) })
	}
	return at(ips, p.own.Port), found
}

func at(ips []netip.Addr, port uint16) (ports []netip.AddrPort) {
	for _, ip := range ips {
		ports = append(ports, netip.AddrPortFrom(ip.Unmap(), port))
	}
	return ports
}

func literally(name string) []netip.Addr {
	if ip, err := netip.ParseAddr(name); err == nil {
		return []netip.Addr{ip}
	}
	return nil
}

func byName(name string) []netip.Addr {
	ctx, cancel := context.WithTimeout(context.Background(), lookUpWithin)
	defer cancel()
	ips, _ := host.LookUp(ctx, "ip", name) // it is tried again
	return ips
}

func isLocal(ip netip.Addr) bool {
	addrs, _ := net.InterfaceAddrs() // without them, viewers use the socket
	return slices.ContainsFunc(addrs, func(addr net.Addr) bool {
		prefix, err := netip.ParsePrefix(addr.String())
		return err == nil && prefix.Addr() == ip.Unmap()
	})
}
