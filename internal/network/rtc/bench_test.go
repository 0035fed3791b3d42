package rtc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

const oneWay = 30 * time.Millisecond

// path is a long, lossy way between two stacks. Its tracker is still close by.
type path struct {
	fronts [2]*net.UDPConn // what each end seems to be to the other
	ends   [2]atomic.Pointer[Stack]
	sent   [2]atomic.Int64
	loss   atomic.Int64 // percent
	delay  time.Duration
	lose   atomic.Pointer[func(to int, packet []byte) bool] // if set, it picks more to be lost
}

type distant struct {
	*Stack
	front netip.AddrPort
}

func (s distant) Connect(offer *transport.Description, ev transport.Events) transport.Conn {
	described := ev.Described
	ev.Described = func(d transport.Description, complete bool) {
		d.Candidates = []transport.Candidate{{IP: s.front.Addr(), Port: s.front.Port()}}
		described(d, complete)
	}
	return s.Stack.Connect(offer, ev)
}

func newPath(b testing.TB, w *world, delay time.Duration) (p *path, ann, bob *party) {
	p = &path{delay: delay}
	var ends [2]*party
	for i := range p.fronts {
		front, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { front.Close() })
		w.wrap = func(s *Stack) transport.Stack {
			p.ends[i].Store(s)
			return distant{s, front.LocalAddr().(*net.UDPAddr).AddrPort()}
		}
		p.fronts[i], ends[i] = front, w.viewer()
	}
	go p.carry(0)
	go p.carry(1)
	return p, ends[0], ends[1]
}

func (p *path) carry(to int) {
	previous := make(chan struct{})
	close(previous)
	for buf := make([]byte, udp.MaxPacket); ; {
		n, err := p.fronts[to].Read(buf)
		if err != nil {
			return
		}
		if p.sent[1-to].Add(int64(n + headersIPv4)); rand.Int64N(100) < p.loss.Load() {
			continue
		}
		if lose := p.lose.Load(); lose != nil && (*lose)(to, buf[:n]) {
			continue
		}
		packet, turn, done := bytes.Clone(buf[:n]), previous, make(chan struct{})
		previous = done
		time.AfterFunc(p.delay, func() {
			<-turn
			p.fronts[1-to].WriteToUDPAddrPort(packet, p.ends[to].Load().Addr())
			close(done)
		})
	}
}

func BenchmarkHandshake(b *testing.B) {
	w := newWorld(b)
	var took time.Duration
	var sent [2]int64
	for b.Loop() {
		p, ann, bob := newPath(b, w, oneWay)
		began := time.Now()
		ann.dial(bob.addr, w.tracker.addr)
		ann.want("connected", bob.addr)
		took += time.Since(began)
		time.Sleep(4 * oneWay)
		sent[0], sent[1] = sent[0]+p.sent[0].Load(), sent[1]+p.sent[1].Load()
	}
	b.ReportMetric(float64(took)/float64(2*oneWay)/float64(b.N), "round-trips")
	b.ReportMetric(float64(sent[0])/float64(b.N), "dialler-B")
	b.ReportMetric(float64(sent[1])/float64(b.N), "answerer-B")
}

// BenchmarkBlock sends one block at a time, as a link in the mesh mostly does.
func BenchmarkBlock(b *testing.B) {
	for _, loss := range []int64{0, 2} {
		b.Run(fmt.Sprintf("loss=%d%%", loss), func(b *testing.B) {
			w, f := newWorld(b), block(14*1200)
			p, ann, bob := newPath(b, w, oneWay)
			ann.meet(bob, w.tracker.addr)
			p.loss.Store(loss)
			p.sent[0].Store(0)
			p.sent[1].Store(0)
			var took []time.Duration
			for b.Loop() {
				began := time.Now()
				ann.send(bob.addr, f)
				bob.want("frame", ann.addr)
				took = append(took, time.Since(began))
				bob.send(ann.addr, hello) // the next request
				ann.want("frame", bob.addr)
			}
			slices.Sort(took)
			for _, percentile := range []int{50, 90, 99} {
				b.ReportMetric(took[len(took)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
			}
			b.ReportMetric(float64(p.sent[0].Load())/float64(b.N*f.Len()), "sent/B")
			b.ReportMetric(float64(p.sent[1].Load())/float64(b.N*f.Len()), "returned/B")
		})
	}
}
