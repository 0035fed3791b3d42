package rtc

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/core/door"
	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/lab/memnet"
	"layermesh/internal/network/host"
	"layermesh/internal/network/httpd"
	"layermesh/internal/network/knock"
	"layermesh/internal/network/node"
	"layermesh/internal/network/streamlink"
	"layermesh/internal/network/transport"
)

func certain[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// parrot is a machine that keeps the frames that it gets. A tracker's sends each back.
type parrot struct {
	net    mesh.Network // or nil
	heard  [][]byte
	closed int
}

func (p *parrot) Receive(_ mesh.Time, from mesh.Addr, f mesh.Frame) {
	p.heard = append(p.heard, append(bytes.Clone(f.Head), f.Body...))
	if p.net != nil {
		p.net.Send(from, f)
	}
}
func (*parrot) Connected(mesh.Time, mesh.Addr) {}
func (p *parrot) Closed(mesh.Time, mesh.Addr)  { p.closed++ }
func (*parrot) Wake(mesh.Time)                 {}
func (*parrot) NextWake() mesh.Time            { return mesh.Never }

// countedGate notes what a reception sends.
type countedGate struct {
	*httpd.Gate
	bytes, packets, begun atomic.Int64
}

func (g *countedGate) Sent(bytes, paid int) {
	g.bytes.Add(int64(bytes))
	g.packets.Add(1)
	g.Gate.Sent(bytes, paid)
}

func (g *countedGate) Begin(came mesh.Time, bytes int) {
	g.begun.Add(1)
	g.Gate.Begin(came, bytes)
}

// lobby is a tracker with both ways in.
type lobby struct {
	t         testing.TB
	gate      *countedGate
	reception *Reception
	port      netip.AddrPort
	link      streamlink.Link
	loop      *node.Loop
	board     *transport.SignalServer
	machine   parrot
}

func newLobby(t testing.TB, address string, upload float64) *lobby {
	log := slog.New(slog.DiscardHandler)
	l := &lobby{t: t, loop: node.NewLoop()}
	l.gate = &countedGate{Gate: httpd.NewGate(certain(host.Listen(address)), httpd.Limits{Upload: upload, Patience: door.UsualPatience}, log)}
	l.port = netip.MustParseAddrPort(l.gate.Addr().String())
	l.reception = certain(Receive(l.port.String(), l.gate))
	key, _, _ := ed25519.GenerateKey(nil)
	l.link = streamlink.Link{Stream: stream.Identity{Key: key, Name: "final"}, Trackers: []string{"http://" + l.port.String()}}
	l.loop.Do(func(mesh.Time) {
		l.board = transport.NewSite(l.loop, l.link).SignalServer(0)
		l.machine.net = l.board
		l.board.Serve(&l.machine)
	})
	l.reception.Stamp([]byte("stamp"))
	l.reception.Host(1, []byte("secret"), l.board)
	l.publish(Fingerprint([]byte("secret")), l.port)
	go httpd.Serve(t.Context(), l.gate, Handler(l.board), log)
	t.Cleanup(func() {
		l.loop.Do(func(mesh.Time) { l.board.Close() })
		l.loop.Stop()
		l.reception.Close()
	})
	return l
}

func (l *lobby) publish(fingerprint [32]byte, ports ...netip.AddrPort) {
	l.link.Direct = map[string]servers.Direct{l.link.Trackers[0]: streamlink.NewDirect(fingerprint, ports...)}
}

func (l *lobby) direct() servers.Direct { return l.link.Direct[l.link.Trackers[0]] }

func (l *lobby) visitors() (n int) {
	l.loop.Do(func(mesh.Time) { n = l.board.Visitors() })
	return n
}

// newcomer is a viewer's endpoint.
type newcomer struct {
	loop     *node.Loop
	endpoint *transport.Endpoint
	machine  parrot
	sockets  atomic.Int32
}

func (l *lobby) newcomer() *newcomer {
	n := &newcomer{loop: node.NewLoop()}
	stack := certain(Listen(Config{Listen: "127.0.0.1:0"}))
	stack.Fallback = func(url string, ev transport.Events) transport.Pipe {
		n.sockets.Add(1)
		return stack.Socket(url, ev)
	}
	n.loop.Do(func(mesh.Time) {
		n.endpoint = transport.NewSite(n.loop, certain(streamlink.Parse(l.link.String()))).Endpoint(stack, transport.Anonymous())
		n.endpoint.Serve(&n.machine)
	})
	l.t.Cleanup(func() {
		n.loop.Do(func(mesh.Time) { n.endpoint.Close() })
		n.loop.Stop()
		stack.Close()
	})
	return n
}

func (n *newcomer) say(frame []byte) {
	n.loop.Do(func(mesh.Time) { n.endpoint.Send(mesh.FirstTracker, mesh.Frame{Head: frame}) })
}

func (n *newcomer) state() (heard [][]byte, closed int) {
	n.loop.Do(func(mesh.Time) { heard, closed = n.machine.heard, n.machine.closed })
	return heard, closed
}

// isEchoed says something, and reports whether it has come back after some time.
func (n *newcomer) isEchoed(length int, within time.Duration) bool {
	frame := bytes.Repeat([]byte{byte(wire.KindHello)}, length)
	n.say(frame)
	time.Sleep(within)
	heard, _ := n.state()
	return len(heard) > 0 && bytes.Equal(heard[len(heard)-1], frame)
}

func TestAVisitByUDPCostsItsTrackerLittle(t *testing.T) {
	for address, most := range map[string]int64{"127.0.0.1:0": 1030, "[::1]:0": 1160} {
		memnet.Run(t, address, func(t *testing.T) {
			l := newLobby(t, address, 1e6)
			n := l.newcomer()
			if !n.isEchoed(44, time.Second) || n.sockets.Load() != 0 {
				t.Fatalf("it was not answered by UDP: %d sockets", n.sockets.Load())
			}
			n.loop.Do(func(mesh.Time) { n.endpoint.Hangup(mesh.FirstTracker) })
			time.Sleep(time.Second)
			if l.gate.bytes.Load() > most || l.gate.packets.Load() != 5 || l.visitors() != 0 {
				t.Errorf("it cost %d bytes in %d packets, and %d visitors are left", l.gate.bytes.Load(), l.gate.packets.Load(), l.visitors())
			}
			t.Log(l.gate.bytes.Load(), "bytes")
		})
	}
}

func TestAChannelCarriesTheLongestMessageAndLasts(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		n := l.newcomer()
		if !n.isEchoed(transport.MaxSocketMessage, 5*time.Minute) || !n.isEchoed(10, time.Millisecond) || l.gate.begun.Load() != 1 || n.sockets.Load() != 0 {
			t.Errorf("it took %d channels and %d sockets", l.gate.begun.Load(), n.sockets.Load())
		}
	})
}

func TestACallFallsBackOnTheSocket(t *testing.T) {
	right := Fingerprint([]byte("secret"))
	impostor := right
	impostor[31]++
	for name, c := range map[string]struct {
		fingerprint [32]byte
		shift       uint16
		within      time.Duration
	}{
		"no UDP":                       {right, 1, knockHedge},
		"another stream's certificate": {Fingerprint(nil), 0, knockHedge},
		"a false certificate":          {impostor, 0, 0},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			l := newLobby(t, "127.0.0.1:0", 1e6)
			l.publish(c.fingerprint, netip.AddrPortFrom(l.port.Addr(), l.port.Port()+1000*c.shift))
			n := l.newcomer()
			if !n.isEchoed(10, c.within+20*time.Millisecond) || n.sockets.Load() != 1 {
				t.Errorf("it was not answered, with %d sockets", n.sockets.Load())
			}
		})
	}
}

func TestAViewerWithNoUDPWaitsForItOnlyOnce(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		l.reception.Close()
		n := l.newcomer()
		n.isEchoed(10, 2*time.Second)
		n.loop.Do(func(mesh.Time) { n.endpoint.Hangup(mesh.FirstTracker) })
		if !n.isEchoed(11, 20*time.Millisecond) {
			t.Error("its second call waited too")
		}
	})
}

func TestACallGoesOnToAPortThatAnswers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "[::1]:0", 1e6)
		l.publish(Fingerprint([]byte("secret")), l.port, netip.MustParseAddrPort("127.0.0.1:9"))
		n := l.newcomer()
		if !n.isEchoed(10, 200*time.Millisecond) || n.sockets.Load() != 0 {
			t.Errorf("it was not answered by IPv6: %d sockets", n.sockets.Load())
		}
	})
}

func TestAViewerSoonFindsThatItsTrackerHasDied(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		n := l.newcomer()
		n.isEchoed(10, 10*time.Second)
		l.reception.Close()
		n.isEchoed(11, 2*time.Second)
		if _, closed := n.state(); closed != 1 {
			t.Errorf("it was told of %d failures", closed)
		}
	})
}

// callerAt returns the i'th of a crowd, each of whom has an address of its own, and no socket that ever opens.
func callerAt(i int) *Caller {
	return &Caller{
		Local:    netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(i >> 8), byte(i)}), 0).String(),
		Fallback: func(string, transport.Events) transport.Pipe { return newSocket() },
	}
}

// rush has so many knock at once, each from its own address, and then do what they are told. It returns how long after its turn each was in, and the longest wait.
func (l *lobby) rush(size int) (late []time.Duration, longest time.Duration) {
	var mu sync.Mutex
	var all sync.WaitGroup
	for i := range size {
		time.Sleep(time.Millisecond)
		c := callerAt(i)
		call := func() bool {
			in := make(chan bool, 2)
			pipe := c.Call("", l.direct(), transport.Events{Opened: func() { in <- true }, Message: func(transport.Lane, []byte) {}, Closed: func() { in <- false }})
			defer pipe.Close()
			select {
			case ok := <-in:
				return ok
			case <-time.After(8 * time.Second):
				return false
			}
		}
		all.Go(func() {
			wait, turn := time.Duration(0), time.Now()
			if !call() {
				told := make(chan time.Duration)
				c.Reserve(l.direct(), func(wait time.Duration) { told <- wait })
				wait = <-told
				time.Sleep(wait)
				turn = time.Now()
				if !call() {
					return
				}
			}
			mu.Lock()
			defer mu.Unlock()
			late, longest = append(late, time.Since(turn)), max(longest, wait)
		})
	}
	all.Wait()
	return late, longest
}

func TestACrowdComesInByUDPWhenItWasTold(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const size, upload = 300, 50_000
		l := newLobby(t, "127.0.0.1:0", upload)
		late, longest := l.rush(size)
		if len(late) != size || longest < 5*time.Second || longest > 14*time.Second {
			t.Errorf("%d came in, the last after %v", len(late), longest)
		}
		for _, d := range late {
			if d > time.Second {
				t.Fatalf("one came in %v after its turn", d)
			}
		}
	})
}

func TestATurnOutlastsARestart(t *testing.T) {
	for name, down := range map[string]time.Duration{"before it": 0, "that it falls in": 20 * time.Second} {
		memnet.Run(t, name, func(t *testing.T) {
			l, c, told := newLobby(t, "127.0.0.1:0", 50_000), callerAt(0), make(chan time.Duration)
			fill := func(n int) {
				for i := range n {
					ip := netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)})
					wait, _ := l.gate.Queue()
					l.gate.Reserve(ip, node.Now()+wait)
					l.gate.Come(ip, door.Pass{}, 100) // so that nobody walks in
				}
			}
			fill(80)
			c.Reserve(l.direct(), func(wait time.Duration) { told <- wait })
			wait, in := <-told, make(chan bool, 10)
			old := l.direct()
			l.reception.Close()
			l.gate.Close()
			time.AfterFunc(wait, func() {
				for range 15 {
					pipe := c.Call("", old, transport.Events{Opened: func() { in <- true }, Message: func(transport.Lane, []byte) {}, Closed: func() {}})
					time.Sleep(2 * time.Second)
					if pipe.Close(); len(in) > 0 {
						return
					}
					c.Reserve(old, func(wait time.Duration) { t.Errorf("it is told to wait for another %v", wait) })
					time.Sleep(time.Second / 10)
				}
			})
			time.Sleep(time.Second + down)
			l = newLobby(t, l.port.String(), 50_000)
			fill(1000)
			if time.Sleep(wait + 30*time.Second); len(in) == 0 || wait < 5*time.Second || wait > 15*time.Second {
				t.Errorf("its turn was in %v, and it came in %d times", wait, len(in))
			}
		})
	}
}

// exchange sends packets from an address, and returns the bytes that went and came, with their headers.
func exchange(from string, to netip.AddrPort, packets ...[]byte) (sent, drawn int) {
	conn := certain(host.ListenUDP(from))
	time.AfterFunc(10*time.Second, func() { conn.Close() })
	for _, packet := range packets {
		sent += certain(conn.WriteToUDPAddrPort(packet, to)) + headersIPv4
		time.Sleep(time.Millisecond)
	}
	for buffer := make([]byte, 2048); ; {
		n, _, err := conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return sent, drawn
		}
		drawn += n + headersIPv4
	}
}

func TestAnAddressThatHasNotAnsweredGetsNothing(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 50_000)
		fingerprint, _ := streamlink.OpenDirect(l.direct())
		own, _ := (knock.Knocker{Local: "127.0.0.9:0"}).Ask(l.port)
		var cards, knocks [][]byte
		for i := range 100 {
			cards = append(cards, checkFor(card{reserves: i%2 == 0, pass: own.Pass, desk: deskOf(fingerprint)}))
			knocks = append(knocks, stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw)
		}
		if _, drawn := exchange("127.0.0.10:0", l.port, cards...); drawn != 0 {
			t.Errorf("another's pass drew %d bytes", drawn)
		}
		if _, drawn := exchange("127.0.0.9:0", l.port, cards...); drawn != 0 {
			t.Errorf("an old pass drew %d bytes", drawn)
		}
		if sent, drawn := exchange("127.0.0.10:0", l.port, knocks...); drawn > sent || drawn == 0 {
			t.Errorf("knocks of %d bytes drew %d", sent, drawn)
		}
		if wait, _ := l.gate.Queue(); wait != 0 || l.gate.begun.Load() != 0 {
			t.Errorf("there is a wait of %v, and %d handshakes were begun", wait, l.gate.begun.Load())
		}
	})
}

func TestARepeatedCheckIsOneCall(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		fingerprint, _ := streamlink.OpenDirect(l.direct())
		reply, _ := (knock.Knocker{Local: "127.0.0.9:0"}).Ask(l.port)
		check := checkFor(card{pass: reply.Pass, desk: deskOf(fingerprint)})
		go exchange("127.0.0.9:0", l.port, check, check, check)
		exchange("127.0.0.9:0", l.port, check, check, check)
		l.reception.mu.Lock()
		defer l.reception.mu.Unlock()
		if l.gate.begun.Load() != 1 || l.reception.pending.Len() != 0 || len(l.reception.guests) != 0 {
			t.Errorf("%d handshakes were begun, and %d visits are remembered", l.gate.begun.Load(), len(l.reception.guests))
		}
	})
}

func FuzzCards(f *testing.F) {
	f.Add([]byte(card{}.String() + ":x"))
	f.Fuzz(func(t *testing.T, username []byte) {
		if c, ok := parseCard(username); ok && !bytes.EqualFold([]byte(c.String()), username[:len(c.String())]) {
			t.Errorf("%q was read as %v", username, c)
		}
	})
}

func TestAViewerDoesNotWaitBehindAnotherStreamsCrowd(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e5)
		for i := range 5000 {
			l.gate.Reserve(netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), 1}), node.Now())
		}
		wait := func(caller *Caller) time.Duration {
			for i := range 50 { // or it would walk in for one of the crowd who has not come
				l.gate.Come(netip.AddrFrom4([4]byte{10, 0, byte(i), 1}), door.Pass{}, 0)
			}
			told := make(chan time.Duration)
			caller.Reserve(l.direct(), func(wait time.Duration) { told <- wait })
			return <-told
		}
		if alone := wait(&Caller{Local: "127.0.0.1:0"}); alone < 30*time.Second {
			t.Errorf("with one stream, it waits only %v", alone)
		}
		l.reception.Host(2, []byte("another"), new(transport.SignalServer))
		time.Sleep(time.Second)
		if beside := wait(&Caller{Local: "127.0.0.1:0"}); beside > time.Second {
			t.Errorf("beside another, it waits %v", beside)
		}
	})
}

// pathTo returns a port that leads to a lobby's, after a delay each way. It loses the packets that a function picks, by their number from 1 in each direction.
func (l *lobby) pathTo(delay time.Duration, loses func(toTracker bool, n int) bool) netip.AddrPort {
	return l.pathThat(delay, func(toTracker bool, n int, _ []byte) bool { return loses(toTracker, n) })
}

// pathThat is pathTo for a function that also looks at each packet.
func (l *lobby) pathThat(delay time.Duration, loses func(toTracker bool, n int, packet []byte) bool) netip.AddrPort {
	near, far := certain(host.ListenUDP("127.0.0.1:0")), certain(host.ListenUDP("127.0.0.1:0"))
	var visitor atomic.Pointer[netip.AddrPort]
	carry := func(from, to host.UDPConn) {
		for n := 1; ; n++ {
			buffer := make([]byte, 2048)
			length, sender, err := from.ReadFromUDPAddrPort(buffer)
			if err != nil {
				return
			}
			destination := &l.port
			if from == near {
				visitor.Store(&sender)
			} else {
				destination = visitor.Load()
			}
			if !loses(from == near, n, buffer[:length]) {
				time.AfterFunc(delay+time.Duration(n), func() { to.WriteToUDPAddrPort(buffer[:length], *destination) })
			}
		}
	}
	go carry(near, far)
	go carry(far, near)
	l.t.Cleanup(func() { near.Close(); far.Close() })
	return near.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestAVisitByUDPTakesNoMoreRoundTripsThanAWebSocket(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const trip, overTLS = 80 * time.Millisecond, 4
		l := newLobby(t, "127.0.0.1:0", 1e6)
		l.publish(Fingerprint([]byte("secret")), l.pathTo(trip/2, func(bool, int) bool { return false }))
		n := l.newcomer()
		if !n.isEchoed(44, overTLS*trip+10*time.Millisecond) || n.sockets.Load() != 0 {
			t.Error("it was not answered in time")
		}
	})
}

func TestAVisitByUDPOutlivesTheLossOfAnyPacket(t *testing.T) {
	for lost := range 12 {
		memnet.Run(t, fmt.Sprint(lost), func(t *testing.T) {
			l := newLobby(t, "127.0.0.1:0", 1e6)
			l.gate.Close() // so that no socket can stand in
			l.publish(Fingerprint([]byte("secret")), l.pathTo(20*time.Millisecond, func(toTracker bool, n int) bool { return toTracker == (lost%2 == 0) && n == 2+lost/2 }))
			if !l.newcomer().isEchoed(44, 1500*time.Millisecond) {
				t.Error("it was not answered")
			}
		})
	}
}

func TestAViewerTurnsToTheSocketIfAFirewallPassesOnlyHandshakes(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		l.publish(Fingerprint([]byte("secret")), l.pathThat(time.Millisecond, func(_ bool, _ int, packet []byte) bool { return isProtected(packet) }))
		n := l.newcomer()
		n.isEchoed(10, 5*time.Second)
		n.isEchoed(10, 2*time.Second) // as a viewer repeats its Hello, and so finds that the channel is dead
		if !n.isEchoed(11, 3*time.Second) {
			t.Errorf("its second call was not answered either, with %d sockets", n.sockets.Load())
		}
	})
}

func TestAViewerIsGivenNoTurnWhereThereIsNoQueue(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		l := newLobby(t, "127.0.0.1:0", 1e6)
		callerAt(1).Reserve(l.direct(), func(wait time.Duration) { t.Errorf("it was told to wait %v", wait) })
		time.Sleep(time.Second)
	})
}
