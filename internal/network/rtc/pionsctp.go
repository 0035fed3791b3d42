package rtc

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"time"

	pion "github.com/pion/sctp"

	"layermesh/internal/core/mesh"
	"layermesh/internal/network/sctp"
	"layermesh/internal/network/transport"
)

// pionSCTP puts pion's SCTP behind the methods that a link uses, to measure it on the batched path.
// It has no screen, so it flatters pion.
type pionSCTP struct {
	net.Conn
	link    *link
	in, out chan []byte
	streams atomic.Pointer[[2]*pion.Stream]
}

func newPionSCTP(l *link, mtu int) *pionSCTP {
	p := &pionSCTP{link: l, in: make(chan []byte, 512), out: make(chan []byte, 512)}
	go func() {
		a, err := pion.ClientContext(context.Background(), pion.WithLoggerFactory(quiet), pion.WithNetConn(p), pion.WithMTU(uint32(mtu)),
			pion.WithRTOMin(300), pion.WithRTOMax(3000), pion.WithMinCwnd(18_000), pion.WithEnableZeroChecksum(true))
		if err != nil {
			return
		}
		var streams [2]*pion.Stream
		for i := range streams {
			streams[i], _ = a.OpenStream(uint16(i), pion.PayloadTypeWebRTCBinary)
		}
		p.streams.Store(&streams)
		l.ev.Opened()
		for i, s := range streams {
			go func() {
				buffer := make([]byte, transport.MaxMessage)
				for n, err := s.Read(buffer); err == nil; n, err = s.Read(buffer) {
					l.ev.Message(transport.Lane(i), bytes.Clone(buffer[:n]))
				}
			}()
		}
	}()
	return p
}

func (p *pionSCTP) Read(b []byte) (int, error) { return copy(b, <-p.in), nil }

func (p *pionSCTP) Write(b []byte) (int, error) {
	offerTo(p.out, bytes.Clone(b))
	p.link.writer.want(p.link)
	return len(b), nil
}

func (p *pionSCTP) Receive(_ mesh.Time, packet []byte, m []sctp.Message) ([]sctp.Message, error) {
	offerTo(p.in, bytes.Clone(packet))
	return m, nil
}

func (p *pionSCTP) Poll(_ mesh.Time, buffer []byte) ([]byte, bool) {
	if len(p.out) == 0 {
		return nil, false
	}
	return append(buffer, <-p.out...), true
}

func (p *pionSCTP) Send(stream int, head, body []byte) {
	if s := p.streams.Load(); s != nil {
		_, _ = s[stream].WriteSCTP(append(head, body...), pion.PayloadTypeWebRTCBinary)
	}
}

func (p *pionSCTP) Buffered(stream int) int {
	if s := p.streams.Load(); s != nil {
		return int(s[stream].BufferedAmount())
	}
	return 0
}

func (*pionSCTP) Close() error                    { return nil }
func (*pionSCTP) SetReadDeadline(time.Time) error { return nil }
func (*pionSCTP) Established() bool               { return false }
func (*pionSCTP) Held() int                       { return 0 }
func (*pionSCTP) Ping()                           {}
func (*pionSCTP) NextWake() mesh.Time             { return mesh.Never }
func (*pionSCTP) Abort([]byte) []byte             { return nil }
