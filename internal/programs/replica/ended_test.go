package replica

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

// asker is a slowPath that keeps the age of an answer's word.
type asker struct {
	slowPath
	unheard chan time.Duration
}

func (a *asker) Receive(_ mesh.Time, _ mesh.Addr, f mesh.Frame) {
	var m wire.Introduction
	if m.Decode(f) == nil {
		a.unheard <- m.Unheard
	}
}

// vouchesAfter reports whether a replica says that its word is fresh, once a fault on the path has ended the origin's socket.
func vouchesAfter(t *testing.T, fault func(toOrigin, toReplica *net.TCPConn)) bool {
	t.Parallel()
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	path, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	public, key, _ := ed25519.GenerateKey(nil)
	link := streamlink.Link{Stream: stream.Identity{Key: public, Name: "final"}, Trackers: []string{"http://" + path.Addr().String()}}
	r, closed := New(link, 60*mesh.Mbps, slog.New(slog.DiscardHandler)), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		r.ServeHTTP(w, req)
		close(closed)
	}))
	defer server.Close()
	defer r.Close()

	stack, err := rtc.Listen(rtc.Config{Listen: "127.0.0.1:0"})
	check(err)
	defer stack.Close()
	loop, a := node.NewLoop(), &asker{slowPath{replica: r}, make(chan time.Duration, 1)}
	defer loop.Stop()
	var origin *transport.Endpoint
	loop.Do(func(mesh.Time) {
		origin = transport.NewSite(loop, link).Endpoint(stack, transport.Vouched(key, mesh.Origin))
		origin.Serve(&slowPath{})
	})
	defer loop.Do(func(mesh.Time) { origin.Close() })
	toOrigin, err := path.Accept()
	check(err)
	defer toOrigin.Close()
	path.Close()
	toReplica, err := net.Dial("tcp", server.Listener.Addr().String())
	check(err)
	defer toReplica.Close()
	go io.Copy(toOrigin, toReplica)
	go func() {
		if _, err := io.Copy(toReplica, toOrigin); err == nil {
			toReplica.(*net.TCPConn).CloseWrite()
		}
	}()
	for known := false; !known; time.Sleep(10 * time.Millisecond) {
		r.loop.Do(func(mesh.Time) { known = r.machine.clock.Known() })
	}

	time.Sleep(200 * time.Millisecond) // for the pong
	fault(toOrigin.(*net.TCPConn), toReplica.(*net.TCPConn))
	<-closed
	loop.Do(func(mesh.Time) {
		viewer := transport.NewSite(loop, link).Endpoint(a, transport.Anonymous())
		viewer.Serve(a)
		viewer.Send(mesh.Tracker(0), mesh.Frame{Head: (&wire.Hello{Stream: link.Stream.Tag()}).Append(nil)})
	})
	return <-a.unheard == 0
}

func TestATrackerVouchesForAPauseOnceTheOriginHasHungUp(t *testing.T) {
	if !vouchesAfter(t, func(_, toReplica *net.TCPConn) { toReplica.CloseWrite() }) {
		t.Error("its viewers would not be told that it is off air")
	}
}

func TestAFirewallsResetDoesNotPassForTheEndOfTheOrigin(t *testing.T) {
	if vouchesAfter(t, func(_, toReplica *net.TCPConn) {
		toReplica.SetLinger(0)
		toReplica.Close()
	}) {
		t.Error("it says that its news is fresh")
	}
}
