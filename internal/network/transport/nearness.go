package transport

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/streamlink"
)

// nearness is how close the sender of a signal is known to be. It decides which of
// its candidates may be probed: an offer can name any address, and a stranger's must
// not reach what only this machine, or its network, can.
//
// A tracker sees both addresses, and says. A neighbour passes on what it knows, but
// nobody is taken to be nearer than the neighbour that vouches for it.
type nearness uint8

const (
	far         nearness = iota // anywhere on the internet
	sameAddress                 // behind the same public one, as a household is, and so are strangers at a carrier
	sameNetwork                 // on a private network
	sameMachine
)

// firstPassingPort is where systems begin the ports that they hand out, as to a viewer. A network's own services are below it.
const firstPassingPort = 1 << 15

// reach returns how near one must be to have any business with an address.
func reach(ip netip.Addr) nearness {
	switch b := ip.As16(); {
	case ip.IsLoopback(), ip.Is4() && b[12] == 0, ip.Is6() && [12]byte(b[:]) == [12]byte{}:
		return sameMachine
	case !fair.IsPublic(ip):
		return sameNetwork // and so is a name in .local, which has no address
	}
	return far
}

// here is the address of a tracker's own process, as the tracker sees it.
var here = netip.IPv6Loopback()

// between returns the nearness of two nodes, from their addresses as a tracker sees them.
// Two at one private address may be anyone at all, since a proxy or port mapping can give its own to every visitor.
func between(a, b netip.Addr) nearness {
	switch {
	case !a.IsValid() || !b.IsValid():
		return far
	case reach(a) == far && fair.SourceOf(a) == fair.SourceOf(b), reach(a) == sameNetwork && a == b:
		return sameAddress
	}
	return min(reach(a), reach(b))
}

// believe returns how near a sender is, given what the line's tracker says.
func (l *line) believe(from mesh.Addr, said nearness) nearness {
	most := l.credence()
	switch {
	case said == sameMachine && most != sameMachine && from != mesh.Origin:
		return sameAddress // the tracker takes this node for one on its own machine, so something hides addresses from it
	case l.trusted():
		return said
	}
	return min(said, most)
}

// located returns the address at which the tracker was reached. A browser does not say.
func (l *line) located() (ip netip.Addr) {
	if s, ok := l.pipe.(Located); !inBrowser && ok {
		return s.RemoteIP()
	}
	return ip
}

// trusted reports whether the tracker has only a name to be judged by, and is a member or the page's own host. Those are trusted with everything.
func (l *line) trusted() bool {
	link, srv := l.e.site.link, l.e.site.serverAt(l.addr)
	own := streamlink.ServerName(l.url) == streamlink.ServerName(cmp.Or(link.Page, cmp.Or(link.Trackers...)))
	return !l.located().IsValid() && (own || srv != nil && srv.Role == servers.Member)
}

// credence returns the nearest that the tracker can truly have seen anyone to be, by its address or else its URL.
// One on the internet sees only this node's public address.
func (l *line) credence() nearness {
	if ip := l.located(); ip.IsValid() {
		return max(reach(ip), sameAddress)
	}
	name := streamlink.ServerName(l.url)
	host := name[:max(strings.LastIndexByte(name, ':'), 0)]
	if ip, err := netip.ParseAddr(host); err == nil {
		return max(reach(ip.Unmap()), sameAddress)
	}
	switch host[strings.LastIndexByte(host, '.')+1:] {
	case "localhost":
		return sameMachine
	case host, "local", "internal", "lan", "arpa":
		return sameNetwork
	}
	return sameAddress
}

// within returns the candidates that a node so near may name.
func within(near nearness, candidates []Candidate) []Candidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool {
		need := reach(c.IP)
		if need == sameNetwork && (c.Name == "" || isAlias(c.Name)) && c.Port >= firstPassingPort {
			need = sameAddress
		}
		return need > near
	})
}

// isAlias reports whether a name in .local is a UUID, such as a browser makes up for itself. A stranger cannot guess one that any other device answers to.
func isAlias(name string) bool {
	return len(name) == len("00000000-0000-0000-0000-000000000000.local") && strings.Count(name, "-") == 4
}

// sharePublicAddress reports whether two nodes claim to be behind the same one.
func sharePublicAddress(a, b Description) bool {
	return slices.ContainsFunc(within(far, a.Candidates), func(c Candidate) bool {
		return slices.ContainsFunc(b.Candidates, func(d Candidate) bool { return c.IP == d.IP })
	})
}
