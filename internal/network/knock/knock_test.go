package knock

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/core/wire"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/udp"
)

func waiting(wait time.Duration, ok bool) Door {
	return func(netip.Addr) (time.Duration, bool) { return wait, ok }
}

func TestAKnockIsToldTheWaitByTheDoorThatHasOne(t *testing.T) { memnet.Test(t, testKnock) }

func testKnock(t *testing.T) {
	var doors []netip.AddrPort
	for _, door := range []Door{waiting(0, false), waiting(90*time.Second, true)} {
		socket, err := udp.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		go door.Serve(socket)
		doors = append(doors, socket.Addr())
	}
	if wait, ok := Ask("127.0.0.1:0", doors...); !ok || wait != 90*time.Second {
		t.Errorf("it was told %v, %v", wait, ok)
	}
	if _, ok := Ask("127.0.0.1:0", doors[0]); ok {
		t.Error("a door with nothing to say answered")
	}
}

func TestAnAnswerIsShortAndCarriesAnyWait(t *testing.T) {
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest)
	for from, most := range map[string]int{"192.0.2.1": 32, "2001:db8::1": 44} {
		for _, wait := range []time.Duration{0, wire.TurnUnit, wire.LongestTurn, 24 * time.Hour} {
			reply := waiting(wait, true).Answer(request.Raw, netip.MustParseAddr(from))
			if got, ok := read(reply, request.TransactionID); !ok || got != min(wait, wire.LongestTurn) || len(reply) > most {
				t.Errorf("%v to %s was read as %v, from %d bytes", wait, from, got, len(reply))
			}
		}
	}
}

func TestAnICECheckIsNoKnockAndAnAddressIsNoTurn(t *testing.T) {
	check := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername("a:b"))
	if waiting(0, true).Answer(check.Raw, netip.IPv6Loopback()) != nil {
		t.Error("a check was answered")
	}
	plain := stun.MustBuild(stun.TransactionID, stun.BindingSuccess, stun.XORMappedAddress{IP: []byte{192, 0, 2, 1}, Port: 5000})
	if _, ok := read(plain.Raw, plain.TransactionID); ok {
		t.Error("an address was taken for a turn")
	}
}

func FuzzPackets(f *testing.F) {
	f.Add(stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw)
	f.Fuzz(func(t *testing.T, packet []byte) {
		read(packet, [stun.TransactionIDSize]byte{})
		if reply := waiting(0, true).Answer(packet, netip.IPv4Unspecified()); len(reply) > len(packet)+12 {
			t.Errorf("%d bytes drew %d", len(packet), len(reply))
		}
	})
}
