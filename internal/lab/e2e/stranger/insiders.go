package main

// Floods of the origin's UDP port, by strangers who first make real connections to it.

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/core/mesh"
	"layermesh/internal/core/servers"
	"layermesh/internal/core/stream"
	"layermesh/internal/core/wire"
	"layermesh/internal/network/node"
	"layermesh/internal/network/rtc"
	"layermesh/internal/network/transport"
)

const udpHeaders = 28

// insider has a connection to the origin. It is its own stack and machine, so that it can send anything there.
type insider struct {
	*rtc.Stack
	run       *run
	from      source
	connected chan struct{}
	counted   int64 // of what the stack has sent

	// These are set once it has connected.
	transport.Conn
	local, remote transport.Description
	heard         atomic.Pointer[func(wire.Advert)]
}

// inside connects up to n insiders, as fast as the origin answers, and has each play.
func (r *run) inside(n int, play func(*insider)) string {
	var in atomic.Int64
	r.many(n, 40, func(_ int, from source) {
		s := &insider{Stack: must(rtc.Listen(rtc.Config{Listen: from.ip.String() + ":0"})), run: r, from: from, connected: make(chan struct{})}
		loop := node.NewLoop()
		defer s.Stack.Close()
		defer loop.Stop()
		loop.Do(func(mesh.Time) {
			endpoint := transport.NewSite(loop, r.link).Endpoint(s, transport.Anonymous())
			endpoint.Serve(s)
			endpoint.Dial(mesh.Origin, mesh.Tracker(0))
		})
		select {
		case <-s.connected:
			in.Add(1)
			play(s)
			s.Conn.Close()
		case <-r.Done():
		}
	})
	return fmt.Sprint(r.spent(), ", by ", in.Load(), " who connected")
}

// send queues messages, once the run's uplink has paid for all that has left so far.
func (s *insider) send(lane transport.Lane, msgs ...[]byte) bool {
	for s.Buffered(lane) > transport.MaxMessage && s.run.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	for _, msg := range msgs {
		s.Send(lane, msg)
	}
	time.Sleep(time.Millisecond)
	owed := s.Sent() - s.counted
	s.counted += owed
	return s.run.spend(int(owed))
}

func (s *insider) socket() *net.UDPConn {
	to := s.remote.Candidates[0]
	return must(net.DialUDP("udp", &net.UDPAddr{IP: s.from.ip}, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to.IP, to.Port))))
}

// pour sends packets from a socket of its own, and counts what comes back.
func (s *insider) pour(packet func() []byte) {
	socket := s.socket()
	defer socket.Close()
	go func() {
		buf := make([]byte, 2048)
		for n, err := socket.Read(buf); err == nil; n, err = socket.Read(buf) {
			s.run.drawn.Add(int64(n + udpHeaders))
		}
	}()
	const batch = 20
	for p := packet(); s.run.spend(batch * (len(p) + udpHeaders)); p = packet() {
		for range batch {
			socket.Write(p)
		}
	}
}

// junk sends the shortest packets that look like STUN answers, STUN checks and DTLS records, while it holds many connections.
func (r *run) junk() string {
	record := append([]byte{22, 0xfe, 0xfd}, rand.Text()...)
	packets := [][]byte{stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw, record}
	packets = append(packets, slices.Repeat([][]byte{stun.MustBuild(stun.TransactionID, stun.BindingSuccess).Raw}, 8)...)
	return r.inside(600, func(s *insider) { s.pour(func() []byte { return packets[mathrand.N(len(packets))] }) })
}

// check sends ICE checks that are authentic, so that each draws an answer.
func (r *run) check() string {
	return r.inside(100, func(s *insider) {
		s.pour(func() []byte {
			return stun.MustBuild(stun.TransactionID, stun.BindingRequest,
				stun.NewUsername(s.remote.Ufrag+":"+s.local.Ufrag), stun.NewShortTermIntegrity(s.remote.Password)).Raw
		})
	})
}

// whileDownloading adds to a flood a download, which takes all the upload that can be lent.
func whileDownloading(flood func(*run) string) func(*run) string {
	return func(r *run) string {
		var downloads sync.WaitGroup
		defer downloads.Wait()
		downloads.Go(func() { r.download() })
		return flood(r)
	}
}

// revolve says goodbye and comes back, over and over. Each time it subscribes, or shows a false manifest, and is answered.
func (r *run) revolve() string {
	subscribe := (&wire.Subscribe{Stream: r.link.Stream.Tag(), Aim: 1}).Append(nil)
	forged := append((&wire.Piece{}).Append(nil), rand.Text()...)
	round := [][]byte{{msgBye}, {msgResume}, subscribe, {msgBye}, {msgResume}, forged}
	round = slices.Concat(round, slices.Repeat([][]byte{{msgBye}, {msgResume}, {byte(wire.KindAskContacts)}}, 20))
	return r.inside(100, func(s *insider) {
		for s.send(transport.Control, round...) {
		}
	})
}

// pester is children that ask for no block, and send what costs no debt: the longest Needs, empty Requests, Piggybacks,
// and stray bytes on the bulk lane. They claim to need the first blocks of the segments from so far beyond the newest.
func pester(beyond int) func(*run) string {
	request := (&wire.Request{Aim: 1, Upload: mesh.Mbps}).Append(nil)
	requests := append(slices.Repeat([][]byte{request}, 40), append(wire.AppendPiggyback(nil, request), request...))
	return func(r *run) string {
		var newest atomic.Int64
		return r.inside(400, func(s *insider) {
			part := []byte{0}
			s.onAdvert(func(m wire.Advert) {
				for _, h := range m.Holdings {
					newest.Store(max(newest.Load(), int64(h.Seq)))
				}
			})
			s.send(transport.Control, (&wire.Subscribe{Stream: r.link.Stream.Tag(), Aim: 1, Upload: mesh.Mbps}).Append(nil))
			for s.send(transport.Control, requests...) && s.send(transport.Bulk, part, part) {
				var needs wire.Needs
				for i := range uint32(240) {
					needs.Holdings = append(needs.Holdings, wire.Holding{Seq: uint32(max(newest.Load()+int64(beyond), 0)) + i, Pieces: 0x7e})
				}
				s.Send(transport.Control, needs.Append(nil))
			}
		})
	}
}

// swallow is children that claim top speed, take all that they are offered, twice, and pass nothing on.
func (r *run) swallow() string {
	const upload = 100 * mesh.Mbps
	return r.inside(600, func(s *insider) {
		s.onAdvert(func(m wire.Advert) {
			request := wire.Request{Aim: 5, Upload: upload}
			for _, h := range m.Holdings {
				for piece := range (h.Pieces &^ stream.Only(stream.ManifestPiece)).All() {
					want := wire.Want{Ref: wire.Ref{Seq: h.Seq, Piece: piece}}
					request.Wants = append(request.Wants, want, want)
				}
			}
			request.Wants = request.Wants[:min(len(request.Wants), 16)]
			s.Send(transport.Control, request.Append(nil))
		})
		s.send(transport.Control, (&wire.Subscribe{Stream: r.link.Stream.Tag(), Aim: 5, Upload: upload}).Append(nil))
		for s.send(transport.Control) {
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func (s *insider) Receive(_ mesh.Time, _ mesh.Addr, f mesh.Frame) {
	var m wire.Advert
	piggyback, rest := wire.SplitPiggyback(f)
	if heard := s.heard.Load(); heard != nil && (m.Decode(piggyback) == nil || m.Decode(rest) == nil) {
		(*heard)(m)
	}
}

func (s *insider) onAdvert(heard func(wire.Advert)) { s.heard.Store(&heard) }

func (s *insider) Connected(mesh.Time, mesh.Addr) { close(s.connected) }
func (s *insider) Closed(mesh.Time, mesh.Addr)    {}
func (s *insider) Wake(mesh.Time)                 {}
func (s *insider) NextWake() mesh.Time            { return mesh.Never }

// Call keeps to the socket, which comes from its own source.
func (s *insider) Call(url string, _ servers.Direct, ev transport.Events) transport.Pipe {
	return s.Socket(url, ev)
}

func (s *insider) Socket(url string, ev transport.Events) transport.Pipe { return s.from.pipe(url, ev) }

// Connect keeps the origin's goodbyes from the endpoint, which would answer them.
func (s *insider) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	described, message := ev.Described, ev.Message
	ev.Described = func(d transport.Description, complete bool) {
		s.local = d
		described(d, complete)
	}
	ev.Message = func(lane transport.Lane, msg []byte) {
		if s.run.drawn.Add(int64(len(msg))); len(msg) > 0 && msg[0] != msgBye {
			message(lane, msg)
		}
	}
	s.Conn = s.Stack.Connect(offer, ev)
	return answered{s.Conn, &s.remote}
}

// answered is a connection that notes the answer to its offer.
type answered struct {
	transport.Conn
	answer *transport.Description
}

func (a answered) Accept(answer transport.Description) {
	*a.answer = answer
	a.Conn.Accept(answer)
}
