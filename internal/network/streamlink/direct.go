package streamlink

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"

	"layermesh/internal/core/servers"
)

// mostPorts bounds those of one tracker. A viewer would not get to any more before it tried a socket.
const mostPorts = 4

// NewDirect returns a tracker's, which is empty if there is no port. The ports' order does not matter.
func NewDirect(fingerprint [sha256.Size]byte, ports ...netip.AddrPort) servers.Direct {
	ports = slices.Compact(slices.SortedFunc(slices.Values(ports), netip.AddrPort.Compare))
	if len(ports) == 0 {
		return ""
	}
	if len(ports) > mostPorts { // IPv6 comes last, and keeps a place
		ports = append(ports[:mostPorts-1], ports[len(ports)-1])
	}
	b := fingerprint[:]
	for _, p := range ports {
		ip := p.Addr().AsSlice()
		b = binary.BigEndian.AppendUint16(append(append(b, byte(len(ip))), ip...), p.Port())
	}
	return servers.Direct(b)
}

// OpenDirect returns no ports for one that is empty or malformed.
func OpenDirect(d servers.Direct) (fingerprint [sha256.Size]byte, ports []netip.AddrPort) {
	for rest := []byte(d[copy(fingerprint[:], d):]); len(rest) > 0; {
		end := 1 + int(rest[0])
		if len(rest) < end+2 || len(ports) == mostPorts {
			return fingerprint, nil
		}
		ip, ok := netip.AddrFromSlice(rest[1:end])
		if !ok {
			return fingerprint, nil
		}
		ports, rest = append(ports, netip.AddrPortFrom(ip, binary.BigEndian.Uint16(rest[end:]))), rest[end+2:]
	}
	return fingerprint, ports
}

// Directs returns each listed tracker's, by its address, or nil. Members that share an address have all their ports in one.
func Directs(l servers.List) (all map[string]servers.Direct) {
	for _, s := range l.Servers {
		fingerprint, ports := OpenDirect(s.Direct)
		if len(ports) == 0 {
			continue
		}
		if all == nil {
			all = map[string]servers.Direct{}
		}
		_, others := OpenDirect(all[s.Address])
		all[s.Address] = NewDirect(fingerprint, append(others, ports...)...)
	}
	return all
}

// DirectText returns one as a link has it.
func DirectText(d servers.Direct) string { return base64.RawURLEncoding.EncodeToString([]byte(d)) }

// readDirect takes a field for each tracker, in their order. One that is empty or garbled leaves its tracker to sockets.
func (l *Link) readDirect(fields []string) {
	list := servers.List{}
	for i, field := range fields[:min(len(fields), len(l.Trackers))] {
		if d, err := base64.RawURLEncoding.DecodeString(field); err == nil {
			list.Servers = append(list.Servers, servers.Server{Address: l.Trackers[i], Direct: servers.Direct(d)})
		}
	}
	l.Direct = Directs(list)
}

// writeDirect leaves out the empty fields at the end.
func (l Link) writeDirect() (s string) {
	const name = "&direct="
	for _, tracker := range l.Trackers {
		s += name + DirectText(l.Direct[tracker])
	}
	for strings.HasSuffix(s, name) {
		s = strings.TrimSuffix(s, name)
	}
	return s
}
