package rtc

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"layermesh/internal/network/transport"
)

// twoServers returns a stack for which a name has two addresses, always in the same order. Only the second is well.
func twoServers(t *testing.T, first func(context.Context) (net.Conn, error)) *Stack {
	t.Parallel()
	well := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ws, err := websocket.Accept(w, r, nil); err == nil {
			ws.CloseNow()
		}
	}))
	t.Cleanup(well.Close)
	s, err := Listen(Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	s.dialer.lookUp = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")}, nil
	}
	s.dialer.call = func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "192.0.2.1:") {
			return first(ctx)
		}
		return net.Dial(network, well.Listener.Addr().String())
	}
	return s
}

// opens gives a socket 2 s.
func opens(s *Stack) bool {
	opened := make(chan struct{})
	defer s.Socket("ws://localhost/tracker", transport.Events{Opened: func() { close(opened) }, Closed: func() {}}).Close()
	select {
	case <-opened:
		return true
	case <-time.After(2 * time.Second):
		return false
	}
}

func TestAServerWithNoPowerKeepsNobodyFromAnotherOfItsName(t *testing.T) {
	s := twoServers(t, func(ctx context.Context) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	if !opens(s) {
		t.Error("it waited for the first")
	}
}

func TestAFrozenServerIsNotCalledAgainBeforeAnotherOfItsName(t *testing.T) {
	s := twoServers(t, func(context.Context) (net.Conn, error) {
		c, unread := net.Pipe()
		context.AfterFunc(t.Context(), func() { unread.Close() })
		return c, nil
	})
	if opens(s) || !opens(s) || !opens(s) {
		t.Error("it should have called the first once, and then kept to the second")
	}
}

func TestASocketEndsWithTheAddressThatItIsFrom(t *testing.T) {
	t.Parallel()
	if isLost(netip.MustParseAddr("127.0.0.1")) {
		t.Error("it has lost its loopback")
	}
	tracker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if ws, err := websocket.Accept(w, r, nil); err == nil {
			defer ws.CloseNow()
			for err == nil {
				_, _, err = ws.Read(t.Context())
			}
		}
	}))
	defer tracker.Close()
	s, err := Listen(Config{Listen: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.dialer.lost = func(netip.Addr) bool { return true }
	opened, closed := make(chan struct{}), make(chan struct{})
	socket := s.Socket(tracker.URL, transport.Events{Opened: func() { close(opened) }, Closed: func() { close(closed) }})
	defer socket.Close()
	<-opened
	time.Sleep(mute + time.Millisecond)
	socket.Send(transport.Control, []byte("hello"))
	select {
	case <-closed:
	case <-time.After(3 * time.Second):
		t.Error("it is still open")
	}
}

// Here the resolver has turned its list round by the time of the second call.
func TestAFrozenServerIsPassedOverInWhateverOrderItsNameListsIt(t *testing.T) {
	s := twoServers(t, func(context.Context) (net.Conn, error) {
		c, unread := net.Pipe()
		context.AfterFunc(t.Context(), func() { unread.Close() })
		return c, nil
	})
	var asked atomic.Int32
	lookUp := s.dialer.lookUp
	s.dialer.lookUp = func(ctx context.Context, network, host string) ([]netip.Addr, error) {
		ips, err := lookUp(ctx, network, host)
		if asked.Add(1)%2 == 0 {
			slices.Reverse(ips)
		}
		return ips, err
	}
	if opens(s) || !opens(s) || !opens(s) {
		t.Error("it should have called the first once, and then kept to the second")
	}
}

// The frozen server is the only one with an address of the family that the resolver prefers.
func TestAFrozenServerIsPassedOverForOneOfTheOtherFamily(t *testing.T) {
	frozen, well := netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr("192.0.2.2")
	d := newDialer()
	d.passOver(frozen)
	if got := d.order([]netip.Addr{frozen, well}); got[0] != well {
		t.Error("it calls", got)
	}
}
