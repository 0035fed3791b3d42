package rtc

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/core/door"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

// stalling is a tracker's ports, which can be left unread for a while. Each socket seems to come from its caller's own address.
type stalling struct {
	net.Listener
	until   atomic.Int64
	callers sync.Map
	sockets atomic.Int64
}

func (s *stalling) wait() {
	time.Sleep(max(time.Until(time.Unix(0, s.until.Load())), time.Microsecond))
}

type fromElsewhere struct {
	net.Conn
	from net.Addr
}

func (c fromElsewhere) RemoteAddr() net.Addr { return c.from }

func (s *stalling) Accept() (net.Conn, error) {
	c, err := s.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s.wait()
	from, _ := s.callers.Load(c.RemoteAddr().String())
	return fromElsewhere{c, net.TCPAddrFromAddrPort(from.(netip.AddrPort))}, nil
}

// socketOf returns a caller's, which takes as much of the upload as a handshake would.
func (s *stalling) socketOf(t *testing.T, c *Caller) func(string, transport.Events) transport.Pipe {
	return func(_ string, ev transport.Events) transport.Pipe {
		s.sockets.Add(1)
		conn, err := host.Dial(t.Context(), "tcp", s.Addr().String())
		if err != nil {
			return refusedSocket("", ev)
		}
		s.callers.Store(conn.LocalAddr().String(), netip.MustParseAddrPort(c.Local))
		go func() {
			defer ev.Closed()
			fmt.Fprint(conn, "GET / HTTP/1.0\r\n\r\n")
			if reply, _ := io.ReadAll(conn); strings.HasPrefix(string(reply), "HTTP/1.0 200") {
				ev.Message(transport.Control, []byte{1})
			}
		}()
		return newSocket()
	}
}

// dearer charges each visit for the messages that a real one would draw.
type dearer struct{ *httpd.Gate }

func (g dearer) Begin(came time.Duration, bytes int) {
	g.Gate.Begin(came, bytes)
	g.Sent(800, 0)
}

func newStalling(t *testing.T, upload float64) (*stalling, *lobby) {
	s, l := &stalling{Listener: memnet.Listen(t)}, newLobby(t, "127.0.0.1:0", upload)
	log := slog.New(slog.DiscardHandler)
	gate := httpd.NewGate(s, httpd.Limits{Upload: upload, Patience: door.UsualPatience}, log)
	go httpd.Serve(t.Context(), gate, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if httpd.Postponed(r) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		w.Write(make([]byte, 3000))
	}), log)
	socket := certain(udp.Listen("127.0.0.1:0"))
	r := newReception(socket, dearer{gate})
	r.Host(1, []byte("secret"), l.board)
	t.Cleanup(func() { r.Close() })
	go func() {
		defer close(r.closed)
		for err := error(nil); err == nil; r.hasRead() {
			_, err = socket.Read(func(packet []byte, from udp.Path) {
				s.wait()
				r.take(packet, from)
			})
		}
	}()
	l.link.Direct[l.link.Trackers[0]] = streamlink.NewDirect(Fingerprint([]byte("secret")), r.Addr())
	return s, l
}

// This is part of `make stalls` in virtual time, at a tenth of its rate, and with no want of CPU.
func TestADoorGetsBackToItsRateAfterEachStall(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const upload, offered = 100_000, 90
		s, l := newStalling(t, upload)
		var in atomic.Int64
		go func() {
			for i := 0; t.Context().Err() == nil; i++ {
				c := callerAt(i)
				c.Fallback = s.socketOf(t, c)
				go func() {
					queueUp(t.Context(), c, l.direct())
					in.Add(1)
				}()
				time.Sleep(time.Second/offered/2 + rand.N(time.Second/offered))
			}
		}()
		rate := func(after time.Duration) float64 {
			time.Sleep(after)
			before := in.Load()
			time.Sleep(5 * time.Second)
			return float64(in.Load()-before) / 5
		}
		usual := rate(15 * time.Second)
		for _, stall := range []time.Duration{5, 3} {
			s.sockets.Store(0)
			s.until.Store(time.Now().Add(stall * time.Second).UnixNano())
			got := rate(stall*time.Second + 3*time.Second)
			if t.Logf("after %d s: %.0f a second of %.0f, and %d sockets", stall, got, usual, s.sockets.Load()); got < 0.85*usual {
				t.Fail()
			}
		}
	})
}
