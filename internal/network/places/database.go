package places

// A database in MaxMind's format that gives each network's autonomous system, as GeoLite2 ASN, DB-IP's ASN Lite and IPinfo's do.

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"github.com/oschwald/maxminddb-golang/v2"
)

const (
	// mostDatabaseBytes is many times the largest that has only providers.
	mostDatabaseBytes = 1 << 30
	// A database is of the right kind if any of its first samples networks has a provider.
	samples = 1000
)

type database struct{ *maxminddb.Reader }

// entry has each of the places in which publishers put the number.
type entry struct {
	Number uint32 `maxminddb:"autonomous_system_number"`
	Text   string `maxminddb:"asn"`
	Traits struct {
		Number uint32 `maxminddb:"autonomous_system_number"`
	} `maxminddb:"traits"`
}

func providerIn(r maxminddb.Result) uint64 {
	var e entry
	if r.Decode(&e) != nil {
		return 0
	}
	number, _ := strconv.ParseUint(strings.TrimPrefix(e.Text, "AS"), 10, 32) // or 0
	return cmp.Or(uint64(e.Number), uint64(e.Traits.Number), number)
}

// openDatabase reads the whole file, so that it may be replaced while the tracker runs.
func openDatabase(path string) (*database, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > mostDatabaseBytes {
		return nil, errors.New("it is over 1 GB; use one that has only providers, such as GeoLite2-ASN.mmdb")
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	reader, err := maxminddb.OpenBytes(data)
	if err != nil {
		return nil, fmt.Errorf("it is not a whole .mmdb file; unpack the download, and give the file that ends in .mmdb (%w)", err)
	}
	if err := verify(reader); err != nil {
		return nil, fmt.Errorf("it is damaged; download it again (%w)", err)
	}
	seen := 0
	for r := range reader.Networks() {
		if providerIn(r) != 0 {
			return &database{reader}, nil
		} else if seen++; seen == samples {
			break
		}
	}
	return nil, fmt.Errorf("it is of the type %q, which names no providers; use one of autonomous systems, such as GeoLite2-ASN.mmdb", reader.Metadata.DatabaseType)
}

// verify checks the whole structure. The format has no checksum, so damage that leaves a valid number or pointer passes.
func verify(reader *maxminddb.Reader) error {
	// The library insists on a description, which the format does not, and some publishers give none.
	reader.Metadata.Description = map[string]string{"en": "providers"}
	return reader.Verify()
}

// find returns an address's provider, or 0.
func (d *database) find(ip netip.Addr) uint64 {
	if d == nil || !ip.IsValid() {
		return 0
	}
	return providerIn(d.Lookup(ip))
}
