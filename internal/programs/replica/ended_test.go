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
	"layermesh/internal/lab/known"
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

// cable is the path from an origin to a replica.
type cable struct {
	toOrigin, toReplica *net.TCPConn
	stop                func() // the origin, in good order
}

// vouchesAfter reports whether a replica says that its word is fresh, once a fault on the path has ended the origin's socket.
// Unless the path is a proxy, the replica sees the origin's own address.
func vouchesAfter(t *testing.T, proxy bool, fault func(cable)) bool {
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
	dialler := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if !proxy {
			req.RemoteAddr = <-dialler
		}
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
	stop := func() { loop.Do(func(mesh.Time) { origin.Close() }) }
	defer stop()
	toOrigin, err := path.Accept()
	check(err)
	defer toOrigin.Close()
	path.Close()
	dialler <- toOrigin.RemoteAddr().String()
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
	fault(cable{toOrigin.(*net.TCPConn), toReplica.(*net.TCPConn), stop})
	<-closed
	loop.Do(func(mesh.Time) {
		viewer := transport.NewSite(loop, link).Endpoint(a, transport.Anonymous())
		viewer.Serve(a)
		viewer.Send(mesh.Tracker(0), mesh.Frame{Head: (&wire.Hello{Stream: link.Stream.Tag()}).Append(nil)})
	})
	return <-a.unheard == 0
}

func TestATrackerVouchesForAPauseOnceTheOriginHasHungUp(t *testing.T) {
	if t.Parallel(); !vouchesAfter(t, false, func(c cable) { c.toReplica.CloseWrite() }) {
		t.Error("its viewers would not be told that it is off air")
	}
}

func TestAFirewallsResetDoesNotPassForTheEndOfTheOrigin(t *testing.T) {
	if t.Parallel(); vouchesAfter(t, false, func(c cable) {
		c.toReplica.SetLinger(0)
		c.toReplica.Close()
	}) {
		t.Error("it says that its news is fresh")
	}
}

// The proxy's own socket is reset, and it closes that to the tracker in the usual way.
func TestATrackerBehindAProxyDoesNotTakeAResetForTheEndOfTheOrigin(t *testing.T) {
	if t.Parallel(); vouchesAfter(t, true, func(c cable) { c.toReplica.CloseWrite() }) {
		t.Error("it says that its news is fresh")
	}
}

func TestATrackerBehindAProxyVouchesForAPauseOnceTheOriginHasSaidGoodbye(t *testing.T) {
	if t.Parallel(); !vouchesAfter(t, true, func(c cable) { c.stop() }) {
		t.Error("its viewers would not be told that it is off air")
	}
}

// The proxy does just what it does after a reset.
func TestATrackerBehindAProxyVouchesForAPauseOnceTheOriginIsKilled(t *testing.T) {
	if t.Parallel(); known.Bug(t, "time-15", `would not be told`) {
		return
	}
	if !vouchesAfter(t, true, func(c cable) { c.toReplica.CloseWrite() }) {
		t.Error("its viewers would not be told that it is off air")
	}
}
