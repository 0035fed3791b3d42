package rtc

// A process that has restarted takes up a connection from its keys and addresses alone. DTLS goes on with later record
// numbers, and SCTP starts afresh inside it (RFC 9260, 5.2.4), so the far end's data channels stay open.

import (
	"encoding/json"
	"net"
	"time"

	"github.com/pion/stun/v4"

	"layermesh/internal/network/fair"
	"layermesh/internal/network/transport"
	"layermesh/internal/network/udp"
)

const (
	// No record's number may be used twice, and nobody knows the last one used. But a connection uses far fewer than
	// recordRate in a second, which is 600 Mbps. recordMargin allows for a clock that is set back by a minute meanwhile.
	// Both are small enough for Firefox, which takes no number over 2³⁴, to see thousands of restarts.
	recordRate   = 1 << 16
	recordMargin = 60 * recordRate
)

// keepsake is a connection as it was at one time.
type keepsake struct {
	At              time.Time
	Path            udp.Path
	Ufrag, Password string
	Keys            agreement
}

// Keep implements [transport.Keepable]. A connection through this end's TURN server dies with its socket.
func (c *conn) Keep() []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.sctp == nil || c.turn != nil {
		return nil
	}
	k := keepsake{At: time.Now(), Path: c.to, Ufrag: c.ufrag, Password: c.password, Keys: c.keys.agreed}
	k.Keys.SequenceNumber = c.keys.next
	kept, _ := json.Marshal(k) // all its types can be
	return kept
}

// Leave implements [transport.Keepable].
func (c *conn) Leave() { c.left.Store(true) }

// AllowRestart implements [transport.Keepable].
func (c *conn) AllowRestart() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mayRestart = true
}

// Revive implements [transport.Reviver].
func (s *Stack) Revive(kept []byte, ev transport.Events) transport.Conn {
	var k keepsake
	err := json.Unmarshal(kept, &k)
	age := time.Since(k.At)
	if err != nil || age < 0 || age > silence {
		return nil
	}
	k.Keys.SequenceNumber += recordMargin + uint64(age.Seconds()*recordRate)
	keys, err := newKeys(k.Keys)
	if err != nil {
		return nil
	}
	c := s.newConn(true, ev)
	c.ufrag, c.password, c.remote = k.Ufrag, k.Password, k.Path.Far.Addr()
	c.account.locate(fair.SourceOf(c.remote))
	c.roaming.moved = true // no agent chooses its path
	c.steer(k.Path, nil)
	c.closers = append(c.closers, s.mux.enrol(c.ufrag, &c.link))
	p := s.mux.reopen(c.ufrag, k.Path)
	c.closers = append(c.closers, func() { _ = p.Close() }, func() { c.sayLast(func(packet []byte) { s.mux.write(packet, k.Path) }) })
	c.start(keys)
	s.supervise(c, func() error { return c.answerChecks(p) })
	return c
}

// reopen returns a port that has the packets of a far end whose address an earlier process had checked.
func (m *mux) reopen(ufrag string, path udp.Path) *port {
	p := m.open(ufrag, net.UDPAddrFromAddrPort(path.Far))
	m.mu.Lock()
	defer m.mu.Unlock()
	p.routes[path.Far] = true
	m.askers[path.Far] = append(m.askers[path.Far], p)
	m.owners[path.Far] = append(m.owners[path.Far], p)
	return p
}

// answerChecks does all that an agent would still have to do: a browser sends only while its checks are answered.
func (c *conn) answerChecks(p *port) error {
	for {
		select {
		case in := <-p.packets:
			request := &stun.Message{Raw: in.data}
			if stunType(in.data) != stun.BindingRequest || request.Decode() != nil {
				continue
			}
			if answer := answerCheck(request, in.from, c.password); answer != nil {
				_, _ = p.WriteTo(answer, net.UDPAddrFromAddrPort(in.from)) // it never fails
			}
		case <-c.ctx.Done():
			return nil
		}
	}
}
