package places

import (
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"layermesh/internal/core/mesh"
)

func file(t testing.TB, content []byte) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func at(m *Map, ip string) mesh.Place { return m.Of(netip.MustParseAddr(ip)) }

func TestOnePublicAddressIsASiteWithNoSetUp(t *testing.T) {
	for _, c := range []struct {
		a, b     string
		together bool
	}{
		{"203.0.113.7", "::ffff:203.0.113.7", true},
		{"203.0.113.7", "203.0.113.8", false},
		{"2001:db8:1:200::1", "2001:db8:1:2ff::9", true},
		{"2001:db8:1:200::1", "2001:db8:1:300::1", false},
		{"127.0.0.1", "127.0.0.1", false},
		{"10.0.0.1", "10.0.0.1", false},     // as a proxy of the operator's own would be
		{"100.64.0.1", "100.64.0.1", false}, // inside a carrier
	} {
		if a, b := at(nil, c.a), at(nil, c.b); (a.Site != 0 && a.Site == b.Site) != c.together {
			t.Errorf("%s is in %v, and %s in %v", c.a, a, c.b, b)
		}
	}
}

func TestAListOfSitesIsReadAsSpreadsheetsSaveIt(t *testing.T) {
	for name, text := range map[string]string{
		"bare":           "203.0.113.0/24,Leeds\n10.1.0.0/16,Leeds\n203.0.113.128/25,York\n2001:db8::/32,York",
		"from Excel":     "\ufeffsep=;\r\nOur offices;;\r\n;;\r\nSubnet;Site;Owner\r\n203.0.113.0/24;Leeds;Ann\r\n10.1.0.0/16; LEEDS ;Bo, Jr\r\n\r\n203.0.113.128/25;York;\r\n2001:DB8::/32;York;\r\nTotal;4;\r\n",
		"names first":    "Office\tNotes\tCIDR\nLeeds\t\t\"203.0.113.0/24, 10.1.0.0/16\"\nYork\tnew\t203.0.113.128/25 2001:db8::/32\n",
		"masks apart":    "NetworkIP,NetworkName,NetworkRange,BuildingName\n203.0.113.0,a,24,Leeds\n10.1.0.0,b,255.255.0.0,Leeds\n203.0.113.128,c,25,York\n2001:db8::,d,32,York\n",
		"look-alikes":    "Gateway,Subnet,Site type,On-site contact,Site\n203.0.113.2,203.0.113.0/24,Office,Ann,Leeds\n,10.1.0.0/16,Office,Ann,Leeds\n,203.0.113.128/25,Office,Ann,York\n,2001:db8::/32,Office,Ann,York\nSaved on 2026-01-02\n",
		"some masks":     "Subnet,Mask,Site\n203.0.113.0/24,,Leeds\n10.1.0.0,16,Leeds\n203.0.113.128,25,York\n2001:db8::/32,,York\n",
		"masks as sizes": "Network,Size,Site\n203.0.113.0,24,Leeds\n10.1.0.0,16,Leeds\n203.0.113.128,25,York\n2001:db8::,32,York\n",
		"other numbers":  "Address,Desks,Site\n203.0.113.1,24,Leeds\n10.1.2.3,16,Leeds\n203.0.113.200,29,York\n2001:db8:ffff::1,300,York\n",
		"other sizes":    "Subnet,Size,Site\n203.0.113.0/24,256,Leeds\n10.1.0.0/16,65536,Leeds\n203.0.113.128/25,128,York\n2001:db8::/32,,York\n",
		"numbered sites": "# ours\n203.0.113.9/24,1\n10.1.0.0/255.255.0.0,1\n203.0.113.128/25,2\n2001:db8::/32,2\n",
	} {
		m, err := Load(file(t, []byte(text)), "")
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		leeds, york := at(m, "203.0.113.1"), at(m, "203.0.113.200")
		if leeds == york || at(m, "10.1.2.3") != leeds || at(m, "2001:db8:ffff::1") != york || at(m, "10.2.0.1").Site != 0 || at(m, "198.51.100.1") != at(nil, "198.51.100.1") {
			t.Errorf("%s: it was read as %v: %v", name, m, m.subnets)
		}
	}
}

func TestAMistakeInTheListIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		"Subnet,Site\n":                                     "no subnet",
		"10.0.0.0/8,A\n10.0.0.256/24,B\n":                   `line 2: "10.0.0.256/24" is not a subnet`,
		"10.0.0/24,B\n10.0.0.0/8,A\n":                       `line 1: "10.0.0/24" is not a subnet`,
		"10.0.0.0/33,A\n":                                   "line 1",
		"10.0.0.0/8,A\n10.1.0.1 - 10.1.0.9,B\n":             "line 2",
		"10.0.0.0/8,A\n10.0.0.0/8,B\n":                      "lines 1 and 2",
		"10.0.0.0/8,A\n10.1.0.0/16,\n":                      "line 2 names no site",
		"10.0.0.0/8,A\n10.1.0.300/16,\n":                    "line 2",
		"10.0.0.0/8,A\n2O3.0.114.0/24,B\n":                  "line 2",
		"10.0.0.0/8;A\n1,98151E+11;B\n":                     "line 2",
		"198151100208\n10.0.0.0/8\n":                        "line 1",
		"10.0.0.0/8,A\n\u200b11.0.0.0/8,B\n":                `line 2: "\u200b11.0.0.0/8"`,
		"Site,IPv4,IPv6\nA,10.0.0.0/8,2001:db8::/32\n":      "line 2 has addresses in two columns",
		"10.0.0.1,10.0.0.9\n":                               "line 1 has addresses in two columns",
		"10.0.0.0/8,A,B\n":                                  "which column",
		"Subnet,Desks\n10.0.0.0/8,40\n":                     "which column",
		"10.0.0.0/8,A\n10.1.0.0/16,\"B\n10.2.0.0/16,C":      "line 2",
		"Network,Size,Site\n10.0.0.0,256,A\n":               `line 2: "256"`,
		"Network,Size,Site\n10.0.0.0,16,A\n":                `line 2: "16"`, // addresses, or bits
		"Network,Size,Site\n10.0.0.0,24,A\n10.1.0.7,25,B\n": `line 2: "24"`, // perhaps people
		"Network,Mask,Site\n10.0.0.0,0xffffff00,A\n":        `line 2: "0xffffff00"`,
		"Network,Hosts,Site\n10.0.0.0,254,A\n":              `line 2: "254"`,
		"Network,Netmask,Site\n10.0.0.0,24.0,A\n":           `line 2: "24.0"`,
		"Network,Slash,Site\n10.0.0.0,24,A\n":               `line 2: "24"`,
		"10.0.0.0,24\n10.1.0.0,16\n":                        `line 1: "24"`,
		"10.0.0.0/8,K\xf6ln\n":                              "UTF-8",
	} {
		if _, err := Load(file(t, []byte(text)), ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func FuzzListOfSites(f *testing.F) {
	f.Add("Subnet;Mask;Site\n10.0.0.0;8;A\n::ffff:1.2.3.4;120;B")
	f.Fuzz(func(t *testing.T, text string) {
		if m, err := Load(file(t, []byte(text)), ""); err == nil {
			for prefix := range m.subnets.sites {
				if m.Of(prefix.Addr()).Site == 0 {
					t.Errorf("%v is listed, but in no site", prefix)
				}
			}
		}
	})
}

// mmdb returns a database of IPv4 in which 0.0.0.0/1 has one record, and the rest none.
func mmdb(kind string, record []byte) []byte {
	text := func(s string) []byte { return append([]byte{0x40 | byte(len(s))}, s...) }
	short := func(n byte) []byte { return []byte{0xa1, n} }
	const nodes, gap = 1, 16
	return slices.Concat([]byte{0, 0, nodes + gap, 0, 0, nodes}, make([]byte, gap), record, []byte("\xab\xcd\xefMaxMind.com\xe5"),
		text("node_count"), short(nodes), text("record_size"), short(24), text("ip_version"), short(4),
		text("binary_format_major_version"), short(2), text("database_type"), text(kind))
}

func TestADatabaseGivesProviders(t *testing.T) {
	for kind, record := range map[string]string{"GeoLite2-ASN": "\xe1\x58autonomous_system_number\xc2\xfb\xf0", "ipinfo": "\xe1\x43asn\x47AS64496"} {
		m, err := Load("", file(t, mmdb(kind, []byte(record))))
		if err != nil {
			t.Fatal(kind, err)
		}
		if at(m, "100.0.0.1").Provider != 64496 || at(m, "::ffff:1.2.3.4").Provider != 64496 || at(m, "203.0.113.1").Provider != 0 || at(m, "2001:db8::1").Provider != 0 {
			t.Errorf("%s: 100.0.0.1 is in %v", kind, at(m, "100.0.0.1"))
		}
	}
	for want, content := range map[string][]byte{"GeoLite2-Country": mmdb("GeoLite2-Country", []byte("\xe1\x47country\x42GB")), "unpack": []byte("\x1f\x8b")} {
		if _, err := Load("", file(t, content)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestADamagedDatabaseIsRefused(t *testing.T) {
	const record = "\xe1\x58autonomous_system_number\xc2\xfb\xf0"
	// The first half of the addresses still has its provider, so a sample would find nothing wrong.
	for name, damage := range map[string]struct{ at, to byte }{"a pointer past the end": {3, 0x40}, "a loop": {5, 0}, "a pointer into a record": {5, 20}} {
		content := mmdb("GeoLite2-ASN", []byte(record))
		content[damage.at] = damage.to
		if _, err := Load("", file(t, content)); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
