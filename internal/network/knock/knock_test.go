package knock

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/udp"
)

const (
	home  = 7
	today = 1000 * time.Hour
)

// doorWith opens one that gives every knock the same pass, or with a zero one, nothing.
func doorWith(t *testing.T, p Pass) netip.AddrPort {
	socket, err := udp.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	answer := func(packet []byte, from udp.Path) {
		if m := (&stun.Message{Raw: packet}); m.Decode() == nil && p != (Pass{}) {
			socket.Write(Answer(m, from.Far.Addr(), p), from)
		}
	}
	go func() {
		for err == nil {
			_, err = socket.Read(answer)
		}
	}()
	return socket.Addr()
}

func TestAKnockIsToldTheWaitByTheDoorThatHasOne(t *testing.T) { memnet.Test(t, testKnock) }

func testKnock(t *testing.T) {
	s := NewStamper()
	silent, idle, refuser := doorWith(t, Pass{}), doorWith(t, s.Issue(today, home, 0, false)), doorWith(t, s.Issue(today, home, 90*time.Second, true))
	if r, ok := (Knocker{Local: "127.0.0.1:0"}).AskRefuser(silent, idle, refuser); !ok || r.Wait() != 90*time.Second {
		t.Errorf("it was told %v, %v", r.Wait(), ok)
	}
	if r, ok := (Knocker{Local: "127.0.0.1:0"}).Ask(silent, idle, refuser); !ok || r.Door != idle || r.Booked() {
		t.Errorf("it was told %v, %v", r, ok)
	}
	if _, ok := (Knocker{Local: "127.0.0.1:0"}).Ask(silent); ok {
		t.Error("a door with nothing to say answered")
	}
}

func TestAnAnswerIsShortAndCarriesAnyWait(t *testing.T) {
	request := stun.MustBuild(stun.TransactionID, stun.BindingRequest)
	for from, most := range map[string]int{"192.0.2.1": 32, "2001:db8::1": 44} {
		for _, wait := range []time.Duration{0, wire.TurnUnit, wire.LongestTurn, 24 * time.Hour} {
			reply := Answer(request, netip.MustParseAddr(from), NewStamper().Issue(today, home, wait, false))
			if got, ok := read(reply, request.TransactionID); !ok || got.Wait() != min(wait, wire.LongestTurn) || len(reply) > most {
				t.Errorf("%v to %s was read as %v, from %d bytes", wait, from, got, len(reply))
			}
		}
	}
}

func TestAnICECheckIsNoKnockAndAnAddressIsNoTurn(t *testing.T) {
	if Is(stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername("a:b"))) {
		t.Error("a check was taken for a knock")
	}
	plain := stun.MustBuild(stun.TransactionID, stun.BindingSuccess, stun.XORMappedAddress{IP: []byte{192, 0, 2, 1}, Port: 5000})
	if _, ok := read(plain.Raw, plain.TransactionID); ok {
		t.Error("an address was taken for a turn")
	}
}

func TestAPassIsGoodOnlyForItsSourceAndItsTurn(t *testing.T) {
	const wait = 10 * time.Minute
	s := &Stamper{}
	p := s.Issue(today, home, wait, false)
	sooner := p
	sooner[4]--
	admits := func(now, back mesh.Time, from mesh.Source, p Pass) bool {
		_, ok := s.Admits(now, back, from, p)
		return ok
	}
	if late := today + wait + LongestLife; !admits(late, late-Life/2, home, p) || admits(late, late-Life, home, p) {
		t.Error("a host that was away at its turn is to honour it just after its return")
	}
	for after := time.Duration(0); after < 2*wait; after += tick {
		now := today + after
		if got, want := admits(now, today, home, p), after >= wait-early && after < wait+Life; got != want {
			t.Fatalf("after %v, it admits: %v", after, got)
		}
		if at, ok := s.Turn(now, home, p); ok != (after < Life) || ok && at != today+wait {
			t.Fatalf("after %v, it reserves %v: %v", after, at-today, ok)
		}
		if admits(now, today, home+1, p) || admits(now, today, home, sooner) {
			t.Fatalf("after %v, a forgery is admitted", after)
		}
	}
}

func FuzzPackets(f *testing.F) {
	f.Add(Answer(new(stun.Message), netip.IPv6Loopback(), NewStamper().Issue(today, home, 0, true)))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if p, ok := read(packet, [stun.TransactionIDSize]byte{}); ok && p.Wait() < 0 {
			t.Errorf("a wait of %v", p.Wait())
		}
	})
}

func TestAnAnswerThatIsOverASecondLateIsHeard(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		socket, err := udp.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		go socket.Read(func(packet []byte, from udp.Path) {
			if m := (&stun.Message{Raw: packet}); m.Decode() == nil {
				answer := Answer(m, from.Far.Addr(), NewStamper().Issue(today, home, time.Minute, true))
				time.AfterFunc(1500*time.Millisecond, func() { socket.Write(answer, from) })
			}
		})
		if _, ok := (Knocker{Local: "127.0.0.1:0"}).Ask(socket.Addr()); !ok {
			t.Error("it had stopped listening")
		}
	})
}
