// Package places says in which site and which provider an IP address is, for a tracker's labels.
//
// With no set-up, each public IPv4 address and each IPv6 /56 is a site. An operator's list of subnets overrules that.
package places

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net/netip"
	"strings"

	"golang.org/x/text/unicode/norm"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/fair"
)

// Map is what an operator has said of addresses. A nil Map knows only the rule. It is safe for concurrent use.
type Map struct {
	subnets   subnets
	providers *database
}

// Load reads a list of subnets and a database of providers. Either path may be empty.
func Load(subnetsPath, providersPath string) (*Map, error) {
	var m Map
	var err error
	if subnetsPath != "" {
		if m.subnets, err = readSubnets(subnetsPath); err != nil {
			return nil, fmt.Errorf("the list of sites, %s: %w", subnetsPath, err)
		}
	}
	if providersPath != "" {
		if m.providers, err = openDatabase(providersPath); err != nil {
			return nil, fmt.Errorf("the database of providers, %s: %w", providersPath, err)
		}
	}
	return &m, nil
}

// Open is Load for a server, which logs what it has read.
func Open(subnetsPath, providersPath string, log *slog.Logger) (*Map, error) {
	m, err := Load(subnetsPath, providersPath)
	if err == nil && subnetsPath+providersPath != "" {
		log.Info("read where viewers are", "found", m.String())
	}
	return m, err
}

// String says what it holds.
func (m *Map) String() string {
	sites := map[uint64]bool{}
	for _, site := range m.subnets.sites {
		sites[site] = true
	}
	providers := "no database of providers"
	if m.providers != nil {
		providers = "providers from " + m.providers.Metadata.DatabaseType
	}
	return fmt.Sprintf("%d sites in %d subnets, and %s", len(sites), len(m.subnets.sites), providers)
}

// Of returns where an address is.
func (m *Map) Of(ip netip.Addr) (p mesh.Place) {
	ip = ip.Unmap().WithZone("")
	if m != nil {
		p = mesh.Place{Site: m.subnets.find(ip), Provider: m.providers.find(ip)}
	}
	if p.Site == 0 && fair.IsPublic(ip) {
		p.Site = uint64(fair.SourceOf(ip))
	}
	return p
}

// keyOf returns the key of a name, whatever its case and spacing. It is the same on every tracker, and is never that of a source.
func keyOf(name string) uint64 {
	sum := sha256.Sum256([]byte(strings.ToLower(strings.Join(strings.Fields(strings.TrimRight(norm.NFKC.String(name), ".")), " "))))
	return binary.BigEndian.Uint64(sum[:]) | 1<<63
}
