// Package memnet runs a test of real servers and viewers under testing/synctest, on a network in memory.
//
// Time passes only while every goroutine waits, so the test takes only what it computes, and no slow or busy machine
// can make anything in it late. The disk is real, and seems to take no time. Other processes cannot take part.
package memnet

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"layermesh/internal/network/host"
	"layermesh/internal/network/node"
)

// variable is set while a test is on the network in memory.
const variable = "LAYERMESH_MEMNET"

// lingering is longer than any goroutine should outlive its server or viewer, as it waits for a timeout.
const lingering = 3 * time.Minute

// Test runs a test with packages host and node, and [http.DefaultTransport], on a fresh network and the bubble's clock.
// Those belong to the whole process, so the test must not be parallel, nor a subtest of one that is.
//
//	func TestIt(t *testing.T) { memnet.Test(t, testIt) }
//
// If it hangs, a goroutine waits for a mutex that another holds while it sleeps, or on a real socket.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Setenv(variable, "1") // which a parallel test may not do
	// A bubble's timers share one context of the race detector, which crashes if two threads fire them at once (go.dev/issue/78156).
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // since files have the real date
		n := newNetwork()
		t.Cleanup(node.UseGoClock())
		t.Cleanup(host.Replace(n))
		t.Cleanup(replaceTransport())
		t.Cleanup(func() {
			n.cutAll()
			time.Sleep(lingering)
		})
		test(t)
	})
}

// Run is [Test] as a subtest, since a bubble can have none inside it.
func Run(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) { Test(t, test) })
}

// Parallel makes a test parallel, unless it is inside [Test]. It is for fixtures that serve both kinds.
func Parallel(t *testing.T) {
	if os.Getenv(variable) == "" {
		t.Parallel()
	}
}

func replaceTransport() (restore func()) {
	was := http.DefaultTransport
	transport := was.(*http.Transport).Clone()
	transport.DialContext, transport.Proxy = host.Dial, nil
	http.DefaultTransport = transport
	return func() { http.DefaultTransport = was }
}

// NewServer is [httptest.NewServer] on whichever network is in use. It closes at the end of the test.
func NewServer(t *testing.T, h http.Handler) *httptest.Server {
	t.Helper()
	s := &httptest.Server{Listener: Listen(t), Config: &http.Server{Handler: h}}
	s.Start()
	s.Client().Transport = http.DefaultTransport
	t.Cleanup(s.Close)
	return s
}

// Listen opens a free port of loopback, on whichever network is in use.
func Listen(t *testing.T) net.Listener {
	t.Helper()
	l, err := host.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}
