package direct

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/programs/origin/settings"
)

var (
	key = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	id  = stream.Identity{Key: key.Public().(ed25519.PublicKey), Name: "final"}
)

func listOf(role servers.Role, address string) servers.List {
	return servers.List{Servers: []servers.Server{{Role: role, Address: address}}}
}

func portsIn(l servers.List) string {
	_, ports := streamlink.OpenDirect(l.Servers[0].Direct)
	return fmt.Sprint(ports)
}

func TestAMemberListsOnlyAPortThatViewersCanReach(t *testing.T) { memnet.Test(t, testOwnPort) }

func testOwnPort(t *testing.T) {
	public := []netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("198.51.100.1")}
	for name, c := range map[string]struct {
		cfg  settings.Config
		want string
	}{
		"an address":               {settings.Config{URL: "https://203.0.113.7"}, "[203.0.113.7:7000]"},
		"a name":                   {settings.Config{URL: "https://localhost"}, "[127.0.0.1:7000]"},
		"a name that is not found": {settings.Config{URL: "https://live.example.org"}, "[]"},
		"a port that changes":      {settings.Config{URL: "https://203.0.113.7", UDP: ":0"}, "[]"},
		"a proxy elsewhere":        {settings.Config{URL: "https://203.0.113.7", Proxies: make([]httpd.Proxy, 1)}, "[]"},
		"a proxy here":             {settings.Config{URL: "https://127.0.0.1:8443"}, "[127.0.0.1:7000]"},
		"another port elsewhere":   {settings.Config{URL: "https://203.0.113.7:8443"}, "[]"},
		"public addresses":         {settings.Config{URL: "https://203.0.113.7:8443", PublicIPs: public}, "[198.51.100.1:7000 [2001:db8::1]:7000]"},
	} {
		list, own := listOf(servers.Member, c.cfg.URL), OwnOf(c.cfg, "https://localhost:443", netip.MustParseAddrPort("[::]:7000"))
		if got := portsIn(New(key, id, own, list).Fill(list, servers.List{}, true)); got != c.want {
			t.Errorf("with %s, it lists %s", name, got)
		}
	}
}

func TestOnlyTheLeaderChangesALoneTrackersPorts(t *testing.T) { memnet.Test(t, testLoneTracker) }

func testLoneTracker(t *testing.T) {
	p := New(key, id, Own{}, servers.List{})
	list, listed := listOf(servers.Tracker, "http://localhost:8082"), listOf(servers.Tracker, "http://localhost:8082")
	listed.Servers[0].Direct = streamlink.NewDirect([32]byte{}, netip.MustParseAddrPort("192.0.2.1:8082"))
	if got := portsIn(p.Fill(list, listed, true)); got != "[192.0.2.1:8082]" {
		t.Errorf("before it has looked the name up, it lists %s", got)
	}
	synctest.Wait()
	got := portsIn(p.Fill(list, listed, false)) + portsIn(p.Fill(list, listed, true)) + portsIn(p.Fill(list, servers.List{}, false))
	if got != "[192.0.2.1:8082][127.0.0.1:8082][127.0.0.1:8082]" {
		t.Errorf("a follower, the leader, and a follower that finds none list %s", got)
	}
}

// Links hold these hashes, so no release may change them.
func TestEachLoneTrackerAndEachStreamHasACertificateForGood(t *testing.T) {
	hash := func(id stream.Identity, role servers.Role, address string) string {
		list := listOf(role, address)
		return fmt.Sprintf("%.4x ", New(key, id, Own{Port: 1}, list).Fill(list, list, true).Servers[0].Direct)
	}
	got := hash(id, servers.Member, "https://192.0.2.1") + hash(id, servers.Member, "https://192.0.2.2") + hash(stream.Identity{Key: id.Key}, servers.Member, "https://192.0.2.1") +
		hash(id, servers.Tracker, "https://192.0.2.1") + hash(id, servers.Tracker, "https://192.0.2.2")
	if got != "b8dee5f0 b8dee5f0 7d95267f fec7e618 9f8828f2 " {
		t.Errorf("the hashes begin %q", got)
	}
}
