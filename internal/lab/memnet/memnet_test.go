package memnet

import (
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"layermesh/internal/network/host"
	"layermesh/internal/network/node"
	"layermesh/internal/network/udp"
)

func TestAConnectionBehavesAsAnyOther(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		n := newNetwork()
		l, _ := n.Listen(":80")
		near, _ = n.Dial(t.Context(), "tcp", "localhost:80")
		far, err = l.Accept()
		return near, far, n.cutAll, err
	})
}

func TestAServerThatTakesAnHourTakesNoTime(t *testing.T) {
	Test(t, func(t *testing.T) {
		server := NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			alarm := node.NewAlarm()
			defer alarm.Close()
			alarm.Set(time.Hour)
			alarm.Wait()
			io.WriteString(w, "at last")
		}))
		began := node.Now()
		reply, err := http.Get(server.URL)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(reply.Body)
		if took := node.Now() - began; string(body) != "at last" || took != time.Hour+node.Beat {
			t.Errorf("got %q after %v", body, took)
		}
	})
}

func TestAPortIsTakenUntilItIsClosed(t *testing.T) {
	Test(t, func(t *testing.T) {
		l := Listen(t)
		if _, err := host.Listen(l.Addr().String()); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a second listener got %v", err)
		}
		l.Close()
		if _, err := host.Dial(t.Context(), "tcp", l.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a call to a closed port got %v", err)
		}
	})
}

func TestAPacketComesWithItsSendersAddress(t *testing.T) {
	Test(t, func(t *testing.T) {
		a, _ := udp.Listen("127.0.0.2:0")
		b, _ := udp.Listen("127.0.0.3:0")
		batch := a.NewBatch()
		batch.Queue([]byte("hello"), udp.Path{Far: b.Addr()})
		batch.Flush()
		got := ""
		b.Read(func(packet []byte, from udp.Path) { got = string(packet) + " from " + from.Far.String() })
		if got != "hello from "+a.Addr().String() {
			t.Errorf("got %q", got)
		}
	})
}
