package httpd

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// port is a gated server. A path is the length of the reply that is wanted.
type port struct {
	*Gate
	t     *testing.T
	spent atomic.Int64
}

const (
	proxy = 250
	large = 1 << 21 // a reply that a visit needs only once
)

func newPort(t *testing.T, limits Limits) *port {
	t.Parallel()
	p := &port{t: t}
	limits.Spent = func(bytes int) { p.spent.Add(int64(bytes)) }
	limits.Proxies = []Proxy{{netip.MustParsePrefix(fmt.Sprintf("127.0.%d.0/24", proxy))}}
	p.Gate = NewGate(must(net.Listen("tcp", "127.0.0.1:0")), limits, quiet)
	go Serve(t.Context(), p.Gate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n := must(strconv.Atoi(r.URL.Path[1:]))
		if n >= large {
			NoteDownload(r)
		}
		w.Header().Set("Client", Client(r).String())
		w.Header().Set("Forecast", Forecast(r, 1e6).String())
		w.Write(make([]byte, n))
	}), quiet)
	return p
}

type client struct {
	*net.TCPConn
	forwarded string
}

// dial connects from the n'th source, or through the proxy on behalf of an address.
func (p *port) dial(source int, forwarded string) client {
	d := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, byte(source), 1)}}
	c := must(d.Dial("tcp", p.Addr().String()))
	c.SetDeadline(time.Now().Add(time.Minute))
	p.t.Cleanup(func() { c.Close() })
	return client{c.(*net.TCPConn), forwarded}
}

func (c client) ask(bytes int) {
	header := ""
	if c.forwarded != "" {
		header = "X-Forwarded-For: " + c.forwarded + "\r\n"
	}
	fmt.Fprintf(c, "GET /%d HTTP/1.1\r\nHost: a\r\n%s\r\n", bytes, header)
}

// get returns nil if the connection has been ended.
func (c client) get(bytes int) http.Header {
	c.ask(bytes)
	reply, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err != nil {
		return nil
	}
	if _, err := io.Copy(io.Discard, reply.Body); err != nil {
		return nil
	}
	return reply.Header
}

func (p *port) await(what string, done func() bool) {
	for began := time.Now(); ; time.Sleep(settleEvery) {
		p.mu.Lock()
		ok := done()
		if p.mu.Unlock(); ok {
			return
		} else if time.Since(began) > time.Minute {
			p.t.Fatal("gave up waiting for", what)
		}
	}
}

func TestOneSourceMayHaveEveryPlaceUntilAnotherWantsOne(t *testing.T) {
	p := newPort(t, Limits{Upload: 1e9, Conns: 40})
	var hog []client
	for range 30 {
		hog = append(hog, p.dial(1, ""))
		hog[len(hog)-1].get(1)
	}
	for _, c := range hog {
		if c.get(1) == nil {
			t.Fatal("a connection was ended while there was room")
		}
	}
	other := p.dial(2, "")
	other.get(1)
	for range 100 {
		p.dial(1, "").get(1)
	}
	if other.get(1) == nil || hog[0].get(1) != nil {
		t.Error("the wrong source gave way")
	}
}

func TestUploadIsSharedBySourceAndNotByConnection(t *testing.T) {
	for name, from := range map[string]func(p *port, n int) client{
		"direct":  func(p *port, n int) client { return p.dial(n, "") },
		"proxied": func(p *port, n int) client { return p.dial(proxy, fmt.Sprint("192.0.2.1, 203.0.113.", n)) },
	} {
		t.Run(name, func(t *testing.T) {
			const upload, size, hogs = 1e6, 200_000, 20
			p, began := newPort(t, Limits{Upload: upload}), time.Now()
			var downloads sync.WaitGroup
			var finished atomic.Int32
			for range hogs {
				c := from(p, 1)
				downloads.Go(func() { c.get(size); finished.Add(1) })
			}
			p.await("the downloads", func() bool { return p.spent.Load() > 2*size })
			if from(p, 2).get(size) == nil || finished.Load() > 0 {
				t.Errorf("the other source came after %d of the hog's downloads", finished.Load())
			}
			hog, other := from(p, 1).get(0).Get("Forecast"), from(p, 2).get(0).Get("Forecast")
			if must(time.ParseDuration(hog)) < 5*must(time.ParseDuration(other)) {
				t.Errorf("the hog is told %s, and the other %s", hog, other)
			}
			downloads.Wait()
			took := time.Since(began) + burst
			p.await("the account", func() bool { return p.spent.Load() > (hogs+1)*size })
			if float64(p.spent.Load()) > 1.03*upload*took.Seconds() {
				t.Errorf("%d bytes were sent in %v", p.spent.Load(), took)
			}
		})
	}
}

func TestThoseWhoAskTwiceForThePlayerAreNotTakenForACrowd(t *testing.T) {
	const sources = 40
	for asks, crowd := range map[int]bool{1: true, 2: false} {
		t.Run(fmt.Sprint(asks), func(t *testing.T) {
			p := newPort(t, Limits{Upload: 1e6})
			for i := range sources * asks {
				go p.dial(1+i%sources, "").get(large)
			}
			p.await("the downloads", func() bool { return p.spent.Load() > 6*sources*quantum })
			// Alone, a megabyte would take a second.
			if told := must(time.ParseDuration(p.dial(100, "").get(0).Get("Forecast"))); told > sources/4*time.Second != crowd {
				t.Errorf("a newcomer is told %v", told)
			}
		})
	}
}

func TestWhatNeverLeftCostsNothing(t *testing.T) {
	const asked, readers = 1 << 20, 20
	p := newPort(t, Limits{Upload: 1e9})
	for range readers {
		p.dial(1, "").ask(asked)
	}
	p.await("the replies", func() bool { return p.spent.Load() > 0 })
	p.await("the stalled to be ended", func() bool { return p.conns.Len() == 0 })
	// What did leave is in the far ends' buffers.
	if p.spent.Load() > readers*asked/4 {
		t.Errorf("%d bytes were charged", p.spent.Load())
	}
}

func TestTheLastOfAReplyOutlivesItsConnection(t *testing.T) {
	const size = 300_000
	c := newPort(t, Limits{Upload: 1e9}).dial(1, "")
	fmt.Fprintf(c, "GET /%d HTTP/1.0\r\n\r\n", size)
	got := int64(0)
	for err := error(nil); err == nil; time.Sleep(settleEvery) {
		var n int64
		n, err = io.CopyN(io.Discard, c, 8000)
		got += n
	}
	if got < size {
		t.Errorf("%d bytes came", got)
	}
}

func TestOnlyAListedProxyIsBelieved(t *testing.T) {
	p := newPort(t, Limits{Upload: 1e9})
	for _, c := range []struct {
		source          int
		forwarded, want string
	}{
		{1, "", "127.0.1.1"},
		{1, "203.0.113.1", "invalid IP"},
		{proxy, "", "invalid IP"},
		{proxy, "127.0.0.1, 203.0.113.1", "203.0.113.1"},
		{proxy, "127.0.0.1, [2001:db8::1]:443, 127.0.250.9", "2001:db8::1"},
		{proxy, "127.0.0.1, unknown", "invalid IP"},
	} {
		if got := p.dial(c.source, c.forwarded).get(0).Get("Client"); got != c.want {
			t.Errorf("%q from source %d is taken for %s", c.forwarded, c.source, got)
		}
	}
}

func TestAHandshakeIsSparedPostQuantumKeys(t *testing.T) {
	g := NewGate(must(net.Listen("tcp", "127.0.0.1:0")), Limits{Upload: 1e9}, quiet)
	go Serve(t.Context(), g.Secure(&tls.Config{Certificates: []tls.Certificate{must(tls.X509KeyPair(issue(1)))}}), http.NotFoundHandler(), quiet)
	c := must(tls.Dial("tcp", g.Addr().String(), &tls.Config{InsecureSkipVerify: true}))
	defer c.Close()
	if curve := c.ConnectionState().CurveID; curve != tls.X25519 {
		t.Errorf("the keys were agreed by %v", curve)
	}
}

// A relay finds by this that its link is too small, and then frees it of those that it puts out.
func TestWhatAClientHasNotTakenIsUndeliveredAndIsLostByAnAbort(t *testing.T) {
	p, asked := &port{t: t, Gate: NewGate(must(net.Listen("tcp", "127.0.0.1:0")), Limits{Upload: 1e9}, quiet)}, make(chan *Transfer, 1)
	go Serve(t.Context(), p.Gate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked <- Track(r, 32<<20)
		Send(w, r, make([]byte, 32<<20))
	}), quiet)
	c := p.dial(1, "")
	c.ask(1)
	reply := <-asked
	p.await("the client's buffer to fill", func() bool { u := reply.conn.usage(); return u.unsent > 0 && u.acked > 0 })
	if bytes, ended := reply.Progress(); ended || bytes == 0 || int64(bytes) > reply.conn.usage().acked {
		t.Errorf("%d bytes count as delivered, of %+v", bytes, reply.conn.usage())
	}
	reply.Abort()
	if _, err := io.Copy(io.Discard, c); !errors.Is(err, syscall.ECONNRESET) {
		t.Error("it ended with", err)
	}
}
