package places

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"layermesh/internal/lab/known"
)

func FuzzDatabase(f *testing.F) {
	f.Add(mmdb("GeoLite2-ASN", []byte("\xe1\x58autonomous_system_number\xc2\xfb\xf0")))
	f.Add(mmdb("ipinfo", []byte("\xe1\x43asn\x47AS64496")))
	path := filepath.Join(f.TempDir(), "a.mmdb")
	f.Fuzz(func(t *testing.T, content []byte) {
		os.WriteFile(path, content, 0o600)
		if m, err := Load("", path); err == nil {
			m.Of(netip.MustParseAddr("100.0.0.1"))
			m.Of(netip.MustParseAddr("2001:db8::1"))
		}
	})
}

// Known issue strict-database (sites): A valid database of providers is refused as damaged if its records point to values that stand
// by themselves. No publisher is known to write such a file.

// The format lets a record point to values that stand by themselves, and that the tree does not point to.
func TestADatabaseWhoseValuesStandApartIsRead(t *testing.T) {
	if known.Bug(t, "strict-database", `it is damaged`) {
		return
	}
	key, value := []byte("\x58autonomous_system_number"), []byte("\xc2\xfb\xf0")
	record := []byte{0xe1, 0x20, 5, 0x20, byte(5 + len(key))}
	m, err := Load("", file(t, mmdb("ASN", slices.Concat(record, key, value))))
	if err != nil {
		t.Fatal(err)
	} else if got := at(m, "100.0.0.1").Provider; got != 64496 {
		t.Errorf("the provider is %d", got)
	}
}
