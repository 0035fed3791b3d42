// Package fair shares out what strangers compete for: places, turns and rates.
//
// Identities and connections cost nothing to make, so shares go by [mesh.Source].
// Each part treats all alike while there is enough, so a carrier's NAT
// with thousands of viewers behind it is held back only in a shortage. None has a
// clock or a lock of its own.
package fair

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"layermesh/internal/core/mesh"
)

// SourceOf returns the source of an IP address: itself for IPv4, and for IPv6 its /56,
// which is what one home is given. All invalid addresses share a source. The top
// byte is never zero, which leaves callers the keys below for their own use.
func SourceOf(ip netip.Addr) mesh.Source {
	b := ip.As16()
	if ip.Unmap().Is4() {
		return 4<<56 | mesh.Source(binary.BigEndian.Uint32(b[12:]))
	}
	return 6<<56 | mesh.Source(binary.BigEndian.Uint64(b[:])>>8)
}

// inside holds what netip calls global, and is not: this network, carriers' NATs,
// translators and tunnels that embed any IPv4 address, and ranges retired or reserved.
var inside = []netip.Prefix{
	block("0.0.0.0", 8), block("100.64.0.0", 10), block("192.0.0.0", 24), block("240.0.0.0", 4), block("::", 96), block("64:ff9b::", 32), block("2002::", 16), block("fec0::", 10),
}

// block keeps the parser of prefixes out of the page.
func block(first string, bits int) netip.Prefix {
	return netip.PrefixFrom(netip.MustParseAddr(first), bits)
}

// IsPublic reports whether an address is one that the whole internet can reach.
func IsPublic(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !slices.ContainsFunc(inside, func(p netip.Prefix) bool { return p.Contains(ip) })
}
