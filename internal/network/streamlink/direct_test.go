package streamlink

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
)

var (
	port4 = netip.MustParseAddrPort("192.0.2.1:443")
	port6 = netip.MustParseAddrPort("[2001:db8::1]:7000")
)

func TestALinkAndAListSayHowEachTrackerIsCalledByUDP(t *testing.T) {
	list := servers.List{Servers: []servers.Server{
		{Slot: 2, Role: servers.Member, ID: 1, Address: "https://a.example.org"},
		{Slot: 3, Role: servers.Member, ID: 2, Address: "https://b.example.org", Direct: NewDirect([32]byte{1}, port6)},
		{Slot: 4, Role: servers.Member, ID: 3, Address: "https://b.example.org", Direct: NewDirect([32]byte{1}, port4)},
		{Slot: 5, Role: servers.Tracker, Address: "https://c.example.org"},
	}}
	decoded, err := servers.Decode(list.Encode())
	if err != nil || !reflect.DeepEqual(decoded, list) {
		t.Fatalf("the list came back as %v, %v", decoded, err)
	}
	text := Link{Stream: stream.Identity{Key: make([]byte, 32), Name: "final"}, Page: "https://example.org"}.With(list).String()
	link, err := Parse(text)
	fingerprint, ports := OpenDirect(link.Direct["https://b.example.org"])
	if err != nil || len(link.Direct) != 1 || fingerprint != [32]byte{1} || !slices.Equal(ports, []netip.AddrPort{port4, port6}) {
		t.Errorf("%s gives %x at %v, %v", text, fingerprint, ports, err)
	}
	if short, err := Parse(text[:len(text)-3]); err != nil || short.Direct != nil {
		t.Errorf("one that is cut short gives %v, %v", short.Direct, err)
	}
}

func FuzzDirects(f *testing.F) {
	f.Add(string(NewDirect([32]byte{1}, port4, port6)))
	f.Fuzz(func(t *testing.T, d string) {
		fingerprint, ports := OpenDirect(servers.Direct(d))
		if _, again := OpenDirect(NewDirect(fingerprint, ports...)); len(again) > len(ports) || len(ports) > 0 && len(again) == 0 {
			t.Errorf("%v came back as %v", ports, again)
		}
	})
}
