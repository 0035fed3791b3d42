package rtc

// A router may give a viewer a new address at any time, and ICE would find that only by a new offer. So, as in QUIC, a packet from
// a strange address is known by its keys, and the connection moves there once a challenge that was sent there has been answered.

import (
	"maps"
	"net/netip"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
	"layermesh/internal/network/node"
	"layermesh/internal/network/udp"
)

const (
	// searchRate bounds the links that are tried for strangers' packets in a second. It is shared by source.
	searchRate = 20_000
	// A far end may have sent mostUnheard records that were lost as it moved. Keys are tried only on a number within that.
	mostUnheard = 1024
	// challengeEvery is how soon one that may have been lost is repeated.
	challengeEvery = 100 * time.Millisecond
)

// roaming is a link's doubt about where its far end is.
type roaming struct {
	moved  bool // it is not where ICE found it
	to     udp.Path
	secret uint64 // that was sent there, if not 0
	again  mesh.Time
}

// byKeys returns the link, if any, of a packet from an address that ICE has not checked.
func (m *mux) byKeys(in packet) *link {
	m.mu.Lock()
	found, n := m.roamers[in.from], float64(len(m.links))
	var links map[string]*link
	if found == nil && m.searches.Spend(node.Now(), fair.SourceOf(in.from.Addr()), n, searchRate, searchRate+4*n) {
		links = maps.Clone(m.links)
	}
	m.mu.Unlock()
	for ufrag, l := range links {
		if l.owns(in.data) {
			m.mu.Lock()
			defer m.mu.Unlock()
			if m.forgetRoamer(l); m.links[ufrag] == l {
				m.roamers[in.from] = l
			}
			return l
		}
	}
	return found
}

// forgetRoamer needs mu.
func (m *mux) forgetRoamer(l *link) {
	maps.DeleteFunc(m.roamers, func(_ netip.AddrPort, other *link) bool { return other == l })
}

// owns reports whether a packet that [isProtected] is the far end's newest. A copy of an old one proves nothing.
func (l *link) owns(packet []byte) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sctp == nil || numberOf(packet)-l.keys.newest-1 >= mostUnheard {
		return false
	}
	_, genuine := l.keys.decipher(nil, packet[:min(len(packet), recordLen(packet))])
	return genuine
}

// track follows a genuine packet that is the far end's newest. It needs mu.
func (l *link) track(now mesh.Time, from arrival) {
	r := &l.roaming
	if r.secret != 0 && l.sctp.Echoed() == r.secret {
		l.to, *r = r.to, roaming{moved: true}
	}
	if !from.strange && !r.moved || from.Far == l.to.Far || !from.Far.IsValid() || l.turn != nil || now < r.again {
		return
	}
	if r.secret == 0 || r.to != from.Path {
		r.to, r.secret = from.Path, newSecret()
	}
	r.again = now + challengeEvery
	if record := l.keys.seal(nil, applicationData, l.sctp.Challenge(r.secret)); l.account.afford(len(record) + headersIPv4) {
		l.mux.write(record, r.to)
	}
}

// arrival is the way that a packet came, unless that was through TURN.
type arrival struct {
	udp.Path
	strange bool // to ICE
}
